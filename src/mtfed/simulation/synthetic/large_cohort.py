"""The large variant: about 200 events a stay, Zipf codes and an hourly task, written shard by shard."""

import functools
import json
import operator
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.meds.directory import HELD_OUT_SPLIT, TRAIN_SPLIT, TUNING_SPLIT
from mtfed.data.meds_writer import write_events, write_labels, write_metadata
from mtfed.data.output import format_site_name, write_federation_files
from mtfed.data.pipeline import map_ahead
from mtfed.data.rules.records import RULES_FILE, DataRules, StatedRules, write_rules
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.site_sizes import draw_site_sizes
from mtfed.simulation.synthetic import stays
from mtfed.simulation.synthetic.allocation import allocate_labels
from mtfed.simulation.synthetic.catalog import COHORT_FORMAT_VERSION, MINIMUM_SITE_SIZE, TASKS, Variant

VARIANT_NAME = "large"
DEFAULT_STAY_COUNT = 1_000_000
DEFAULT_CODE_COUNT = 50_000
MINIMUM_CODE_COUNT = 1024
SHARD_STAY_COUNT = 2500
HOURLY_TASK = "sepsis_hourly"

_OUTCOMES: dict[str, tuple[float | None, float]] = {
    "mortality": (0.04, 2.0),
    "length_of_stay": (None, 0.9),
    HOURLY_TASK: (0.02, 1.6),
    "readmission": (0.12, 1.0),
    "kidney_injury": (0.10, 1.6),
    "icu_transfer": (0.05, 1.6),
    "respiratory_failure": (0.04, 1.8),
    "delirium": (0.06, 1.3),
    "peak_lactate": (None, 1.2),
    "discharge_home": (0.6, 1.4),
    "hypoglycemia": (0.03, 1.4),
    "drug_reaction": (0.04, 1.4),
    "pulmonary_embolism": (0.03, 1.6),
    "septic_shock": (0.2, 1.8),
}
"""In the order of `TASKS`: the prevalence, or None for a regression, and the std of the logit."""
TASK_NAMES = tuple(_OUTCOMES)
_VARIANCE_FRACTIONS = (0.28, 0.15, 0.14, 0.16, 0.19, 0.08)
"""Of each component of `stays`, and of an interaction between the levels and the common codes."""
_SITE_SIZE_SIGMA = 1.45
"""The largest of 240 sites then has a tenth of the stays."""
_PREDICTION_HOUR, _MAXIMUM_HOUR_COUNT = 24, 240
_FIRST_ADMISSION = np.datetime64("2022-01-01", "m")
_ADMISSION_PERIOD_MINUTES = 3 * 365 * 24 * 60
_REFERENCE_STAY_COUNT, _MAXIMUM_TEST_STAY_COUNT = 20_000, 60_000
TUNING_PERIOD = 10
_FILE_STAY_COUNT = 500
"""An event file then has the size of an imported one, so that an append rewrites as little."""
_SITE_ID_RANGE = 10**9


class Shard(NamedTuple):
    events: pl.DataFrame
    labels: Mapping[str, pl.DataFrame]
    """By task: `subject_id`, `prediction_time`, `label`, and the true logit or mean in `output`."""


class LargeCohort:
    """Each shard has its own random stream, so that any can be written without the others."""

    def __init__(self, seed: int, site_count: int, subject_count: int, code_count: int) -> None:
        self._seed = seed
        generator = np.random.default_rng([seed, 0])
        self._process = stays.create_process(generator, code_count, len(TASK_NAMES))
        self._stds = np.r_[11, np.exp(generator.uniform(-1, 3, stays.MEASUREMENT_COUNT - 1)).round(1)]
        self._means = np.r_[62, (self._stds[1:] * generator.uniform(5, 9, len(self._stds) - 1)).round(1)]
        self._codes = pl.Series("code", [_format_code(index) for index in range(code_count)])
        hour_counts = _draw_hour_counts(generator, _REFERENCE_STAY_COUNT)
        reference = stays.simulate_stays(generator, self._process, stays.draw_case_mix(None), hour_counts)
        components = reference.components[hour_counts.cumsum() - hour_counts + _PREDICTION_HOUR - 1]
        self._centers, self._scales = components.mean(axis=0), components.std(axis=0)
        self._biases = [
            _find_bias(self._compute_logits(components[:, :, index], index), prevalence)
            for index, (prevalence, _) in enumerate(_OUTCOMES.values())
        ]
        self.site_sizes = draw_site_sizes(
            generator,
            site_count=site_count,
            subject_count=subject_count,
            minimum_size=MINIMUM_SITE_SIZE,
            sigma=_SITE_SIZE_SIGMA,
        )
        self._label_counts = allocate_labels(generator, self.site_sizes, Variant())

    def write_site(self, sites_directory: Path, site_index: int) -> None:
        list(map_ahead(operator.call, self.list_site_jobs(sites_directory, site_index)))

    def write_test_set(self, directory: Path) -> None:
        list(map_ahead(operator.call, self.list_test_jobs(directory)))

    def list_site_jobs(self, sites_directory: Path, site_index: int) -> list[Callable[[], None]]:
        directory = sites_directory / format_site_name(site_index)
        return self.list_jobs(directory, site_index, *self.describe_site(site_index))

    def list_test_jobs(self, directory: Path) -> list[Callable[[], None]]:
        return self.list_jobs(directory, None, *self.describe_site(None))

    def describe_site(self, site_index: int | None) -> tuple[int, dict[str, float]]:
        """Return the stay count and each task's labelled fraction. None stands for the test set."""
        if site_index is None:
            size = min(int(self.site_sizes.sum()) // 4, _MAXIMUM_TEST_STAY_COUNT)
            return size, dict.fromkeys(TASK_NAMES, 1.0)
        size = int(self.site_sizes[site_index])
        return size, dict(zip(TASK_NAMES, (self._label_counts[site_index] / size).tolist(), strict=True))

    def list_jobs(
        self, directory: Path, site_index: int | None, stay_count: int, label_fractions: Mapping[str, float]
    ) -> list[Callable[[], None]]:
        """List the independent calls that write a MEDS directory. Without `site_index`, it is a test set."""

        def write_shard(index: int) -> None:
            shard = self.draw_shard(site_index, index, shard_sizes[index], label_fractions)
            file_index = (pl.col("subject_id") - _get_first_id(site_index)) // _FILE_STAY_COUNT
            for (number,), events in shard.events.group_by(file_index):
                write_events(directory, events, shard_index=number)
            for task, labels in shard.labels.items():
                write_labels(directory, task, labels, is_binary=bool(_OUTCOMES[task][0]), shard_index=index)

        def write_other_files() -> None:
            indexes = np.arange(stay_count)
            names = np.where(indexes % TUNING_PERIOD == 0, TUNING_SPLIT, TRAIN_SPLIT)
            splits = pl.DataFrame({"subject_id": _get_first_id(site_index) + indexes, "split": names})
            splits = splits.with_columns(split=pl.lit(HELD_OUT_SPLIT)) if site_index is None else splits
            write_metadata(directory, name=directory.name, codes=self._codes, splits=splits)
            write_rules(directory / RULES_FILE, DataRules(stated=StatedRules(midnight="time")))

        shard_sizes = list_shard_sizes(stay_count)
        return [
            write_other_files,
            *(functools.partial(write_shard, item) for item in range(len(shard_sizes))),
        ]

    def draw_shard(
        self, site_index: int | None, shard_index: int, stay_count: int, label_fractions: Mapping[str, float]
    ) -> Shard:
        """A test set labels one random hour of a stay on average, and a site labels every hour."""
        first_id = _get_first_id(site_index)
        site_generator = None if site_index is None else np.random.default_rng([self._seed, 1, first_id])
        generator = np.random.default_rng([self._seed, 2, first_id, shard_index])
        hour_counts = _draw_hour_counts(generator, stay_count)
        result = stays.simulate_stays(
            generator, self._process, stays.draw_case_mix(site_generator), hour_counts
        )
        subject_ids = first_id + shard_index * SHARD_STAY_COUNT + np.arange(stay_count)
        admissions = _FIRST_ADMISSION + generator.integers(_ADMISSION_PERIOD_MINUTES, size=stay_count)
        first_rows, row_stays = (
            hour_counts.cumsum() - hour_counts,
            np.repeat(np.arange(stay_count), hour_counts),
        )
        labels = {}
        for task, fraction in label_fractions.items():
            index, is_labelled = TASK_NAMES.index(task), generator.random(stay_count) < fraction
            if task == HOURLY_TASK:
                row_fraction = 1 / hour_counts.mean() if site_index is None else 1.0
                rows = np.flatnonzero(
                    is_labelled[row_stays] & (generator.random(len(row_stays)) < row_fraction)
                )
                quantiles = result.label_quantiles[rows]
            else:
                rows = first_rows[is_labelled] + _PREDICTION_HOUR - 1
                quantiles = generator.random(len(rows), np.float32)
            outputs = self._compute_logits(result.components[rows, :, index], index) + self._biases[index]
            times = admissions[row_stays[rows]] + 60 * (rows - first_rows[row_stays[rows]] + 1)
            labels[task] = pl.DataFrame(
                {
                    "subject_id": subject_ids[row_stays[rows]],
                    "prediction_time": times.astype("datetime64[us]"),
                    "label": quantiles < _compute_risks(outputs)
                    if _OUTCOMES[task][0]
                    else generator.normal(outputs),
                    "output": outputs,
                }
            )
        return Shard(self._create_events(result, subject_ids, admissions), labels)

    def write_description(self, directory: Path) -> None:
        features = [
            FeatureSpec(code=code, mean=float(mean), std=float(std), is_static=index == 0)
            for index, (code, mean, std) in enumerate(zip(self._codes, self._means, self._stds, strict=False))
        ]
        features += [FeatureSpec(code=code, is_static=False) for code in self._codes[len(features) :]]
        tasks = {
            task: TaskSettings(type="binary")
            if prevalence
            else TaskSettings(type="regression", mean=0.0, std=round(float(np.hypot(std, 1)), 3))
            for task, (prevalence, std) in _OUTCOMES.items()
        }
        write_federation_files(
            directory, name=f"synthetic-{VARIANT_NAME}", seed=self._seed, features=features, tasks=tasks
        )
        groups = {task.group: name for task, name in zip(TASKS, TASK_NAMES, strict=True)}
        description = {
            "format_version": COHORT_FORMAT_VERSION,
            "variant": VARIANT_NAME,
            "seed": self._seed,
            "rare_task": groups["rare"],
            "scarce_task": groups["scarce"],
            "subject_counts": {
                format_site_name(index): int(size) for index, size in enumerate(self.site_sizes)
            },
            "label_counts": {
                format_site_name(index): {
                    task: count for task, count in zip(TASK_NAMES, row, strict=True) if count
                }
                for index, row in enumerate(self._label_counts.tolist())
            },
        }
        (directory / "cohort.json").write_text(json.dumps(description, indent=2) + "\n", encoding="utf-8")

    def _create_events(
        self, result: stays.Stays, subject_ids: NDArray[np.int64], admissions: NDArray[np.datetime64]
    ) -> pl.DataFrame:
        codes = result.code_indexes
        times = (admissions[result.stay_indexes] + result.minutes).astype("datetime64[us]")
        scalings = np.minimum(codes, stays.MEASUREMENT_COUNT - 1)
        values = np.where(
            codes == scalings, self._means[scalings] + self._stds[scalings] * result.values, np.nan
        )
        columns = {
            "subject_id": subject_ids[result.stay_indexes],
            "time": pl.Series(times).scatter(np.flatnonzero(codes == 0), None),
            "code": self._codes.gather(codes),
            "numeric_value": values.astype(np.float32),
        }
        return pl.DataFrame(columns, nan_to_null=True)

    def _compute_logits(self, components: NDArray[np.float32], task_index: int) -> NDArray[np.float64]:
        """`components` is [row, component] for one task. The result has no bias."""
        scaled = (components - self._centers[:, task_index]) / self._scales[:, task_index]
        interaction = 2.5 * np.tanh(scaled[:, stays.LEVEL]) * np.tanh(scaled[:, stays.COMMON_CODES])
        weights = np.sqrt(_VARIANCE_FRACTIONS) * _OUTCOMES[TASK_NAMES[task_index]][1]
        return np.asarray((np.column_stack([scaled, interaction]) * weights).sum(axis=1))


def list_shard_sizes(stay_count: int) -> list[int]:
    return [min(SHARD_STAY_COUNT, stay_count - start) for start in range(0, stay_count, SHARD_STAY_COUNT)]


def _get_first_id(site_index: int | None) -> int:
    return 0 if site_index is None else (site_index + 1) * _SITE_ID_RANGE


def _draw_hour_counts(generator: np.random.Generator, stay_count: int) -> NDArray[np.int64]:
    hours = _PREDICTION_HOUR + generator.lognormal(2.7, 1.0, stay_count)
    return np.minimum(hours, _MAXIMUM_HOUR_COUNT).astype(np.int64)


def _find_bias(logits: NDArray[np.float64], prevalence: float | None) -> float:
    bias = 0.0
    for step in 8 / 2 ** np.arange(20) if prevalence else ():
        bias += step if _compute_risks(bias + logits).mean() < prevalence else -step
    return bias


def _compute_risks(logits: NDArray[np.float64]) -> NDArray[np.float64]:
    return np.asarray(1 / (1 + np.exp(-logits)))


def _format_code(index: int) -> str:
    if index < stays.MEASUREMENT_COUNT:
        return f"{'VITAL' if index <= stays.VITAL_COUNT else 'LAB'}//M{index:03d}" if index else "AGE"
    return f"{('DIAGNOSIS', 'MEDICATION', 'PROCEDURE')[index % 3]}//C{index:05d}"
