"""Compare derived labels with those of ACES, for fixed and for random definitions in its format.

ACES needs another version of Polars, so it runs in its own environment:

    python -m venv aces && aces/bin/pip install es-aces
    python -m benchmarks.aces_comparison MIMIC_IV_DEMO_MEDS --aces-python aces/bin/python
"""

import argparse
import random
import subprocess
import tempfile
from pathlib import Path

import polars as pl
import yaml

from mtfed.data.labels.derived.derivation import derive_labels
from mtfed.protocol.task_definitions.documents import read_definition

ACES_PROGRAM = """
import sys
from pathlib import Path
from aces import config, predicates, query
from omegaconf import DictConfig

data = DictConfig({"standard": "meds", "path": sys.argv[1]})
for path in sorted(Path(sys.argv[2]).glob("*.yaml")):
    task = config.TaskExtractorConfig.load(path)
    if (result := query.query(task, predicates.get_predicates_df(task, data))).height:
        result.select("subject_id", "index_timestamp", "label").write_parquet(path.with_suffix(".parquet"))
"""
PREDICATES = {
    "admission": {"code": {"regex": "^HOSPITAL_ADMISSION"}},
    "discharge": {"code": {"regex": "^HOSPITAL_DISCHARGE"}},
    "icu": {"code": {"regex": "^ICU_ADMISSION"}},
    "death": {"code": "MEDS_DEATH"},
    "lactate": {"code": {"regex": "^LAB//50813//"}, "value_min": 2, "value_min_inclusive": True},
    "creatinine": {"code": {"any": ["LAB//50912//mg/dL", "LAB//220615//mg/dL"]}, "value_max": 1.5},
    "discharge_or_death": {"expr": "or(discharge, death)"},
    "either_result": {"expr": "or(lactate, creatinine)"},
}
KEY = ["subject_id", "prediction_time"]


def create_window(
    start: str | None, end: str | None, *, is_closed: bool = False, **fields: object
) -> dict[str, object]:
    return {"start": start, "end": end, "start_inclusive": is_closed, "end_inclusive": True, **fields}


def create_fixed_definitions() -> dict[str, dict[str, object]]:
    first_day = create_window(
        "trigger", "start + 24h", has={"discharge_or_death": "(None, 0)"}, index_timestamp="end"
    )
    history = create_window(
        None, "trigger", is_closed=True, has={"_ANY_EVENT": "(5, None)"}, index_timestamp="end"
    )
    tasks = {
        "mortality": (
            "admission",
            first_day,
            create_window("input.end", "start -> discharge_or_death", label="death"),
        ),
        "discharge_in_a_week": (
            "admission",
            first_day,
            create_window("input.end", "start + 6d", label="discharge"),
        ),
        "icu_mortality": ("icu", first_day, create_window("input.end", "start + 30 days", label="death")),
        "readmission": ("discharge", history, create_window("trigger", "start + 30d", label="admission")),
        "lactate_onset": ("creatinine", history, create_window("trigger", "start + 12h", label="lactate")),
    }
    return {
        name: {"trigger": trigger, "windows": {"input": first, "target": second}}
        for name, (trigger, first, second) in tasks.items()
    }


def create_random_definition(generator: random.Random) -> dict[str, object]:
    names, windows, references = list(PREDICATES), dict[str, dict[str, object]](), ["trigger"]
    for index in range(generator.randint(1, 3)):
        is_forward, reference = generator.random() < 0.6, generator.choice(references)
        duration, predicate = generator.choice(["6h", "2d", "90d"]), generator.choice(names)
        choices = (
            [f"start + {duration}", f"start -> {predicate}"]
            if is_forward
            else [f"end - {duration}", f"end <- {predicate}"]
        )
        other = generator.choice([*choices, *choices, None])
        windows[f"w{index}"] = {
            "start": reference if is_forward else other,
            "end": other if is_forward else reference,
            "start_inclusive": generator.random() < 0.5,
            "end_inclusive": generator.random() < 0.5,
            "has": {
                generator.choice([*names, "_ANY_EVENT"]): generator.choice(
                    ["(None, 0)", "(1, None)", "(None, 3)"]
                )
            }
            if generator.random() < 0.4
            else {},
        }
        references += [f"w{index}.{'end' if is_forward else 'start'}"] * bool(other)
    # In a window such as `start: end - 6h`, ACES gives the start for `index_timestamp: end`.
    windows["index"] = create_window("trigger", "start + 1h", index_timestamp="end")
    generator.choice(list(windows.values()))["label"] = generator.choice(names)
    demographics = (
        {"patient_demographics": {"female": {"code": "GENDER//F"}}} if generator.random() < 0.2 else {}
    )
    return {"trigger": generator.choice(names), "windows": windows, **demographics}


def read_labels(path: Path, *columns: pl.Expr | str) -> set[tuple[object, ...]]:
    """ACES adds a row of nulls for each subject that lacks a window's boundary event."""
    paths = [path] if path.is_file() else list(path.glob("*.parquet"))
    return set(pl.read_parquet(paths).select(columns).drop_nulls().rows()) if paths else set()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--aces-python", type=Path, required=True)
    parser.add_argument("--random-count", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    generator, definitions = random.Random(arguments.seed), create_fixed_definitions()
    definitions |= {
        f"random_{index}": create_random_definition(generator) for index in range(arguments.random_count)
    }
    with tempfile.TemporaryDirectory() as name:
        root, events_path = Path(name), Path(name, "meds/data/0.parquet")
        for part in ("data", "metadata"):
            (root / "meds" / part).mkdir(parents=True)
        columns = ["subject_id", "time", "code", "numeric_value"]
        pl.read_parquet(arguments.directory / "data/**/*.parquet", columns=columns).write_parquet(events_path)
        (root / "meds/metadata/rules.toml").write_text('[stated]\nmidnight = "time"\n')  # As in ACES.
        for task, definition in definitions.items():
            (root / f"{task}.yaml").write_text(
                yaml.safe_dump({"predicates": PREDICATES, **definition}, sort_keys=False)
            )
        subprocess.run(
            [arguments.aces_python, "-c", ACES_PROGRAM, events_path, root],
            check=True,
            stderr=subprocess.DEVNULL,
        )
        derive_labels(root / "meds", {task: read_definition(root / f"{task}.yaml") for task in definitions})
        equal_count = 0
        for task, definition in definitions.items():
            expected = read_labels(
                root / f"{task}.parquet", "subject_id", "index_timestamp", pl.col("label") > 0
            )
            actual = read_labels(root / "meds/labels" / task, *KEY, "boolean_value")
            equal_count += actual == expected
            if actual != expected or not task.startswith("random"):
                print(
                    f"{task}: {len(actual)} rows, {sum(row[-1] is True for row in actual)} positive; "
                    f"{len(actual - expected)} only here, {len(expected - actual)} only in ACES"
                )
            if actual != expected:
                print(f"  {definition}")
    print(f"{equal_count} of {len(definitions)} definitions give equal labels")


if __name__ == "__main__":
    main()
