"""The experiments of suite.toml, their cohorts, and the paths of their results."""

import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import asdict

from benchmarks.quality.cohort import load_cohort
from benchmarks.quality.federation import Run, merge_tables
from mtfed.protocol.errors import ConfigurationError
from mtfed.simulation.dataset_partition import partition_dataset
from mtfed.simulation.synthetic import synthesize_cohort

SUITE_PATH = Path(__file__).with_name("suite.toml")

_PHYSIONET_NAME = re.compile(r"(?P<variant>p19h?|natural|tiny)-(?P<site_count>\d+)")
_SYNTHETIC_NAME = re.compile(r"(?P<variant>[a-z-]+)(?P<site_count>\d*)-(?P<seed>\d+)")
_UNINHERITED_KEYS = ("tables", "reference", "task", "requests_retraining")

Table = Literal["split", "speed", "stability", "events", "affinity", "robustness", "tuning"]


class Experiment(Run, frozen=True, kw_only=True):
    name: str
    cohorts: tuple[str, ...]
    seeds: tuple[int, ...] = (1,)
    parent: str | None = None
    """The run continues from this experiment's last version, so the keys that it overrides are an event."""
    tables: tuple[Table, ...] = ()
    """The tables of the report that list this experiment."""
    reference: str | None = None
    """The experiment whose scores the affinity and robustness tables subtract."""
    task: str | None = None
    """The task whose difference those tables show, besides the worst one."""

    @property
    def has_target(self) -> bool:
        return bool({"split", "speed", "events", "tuning"}.intersection(self.tables))


@dataclass(frozen=True)
class CohortName:
    """`<variant>[<site count>]-<seed>` for a synthetic cohort, or `<variant>-<site count>` for PhysioNet.

    The variants "p19" and "p19h", which adds the hourly task, are dealt at random. "natural" and "tiny" are
    split by hospital system and ICU type, and their directories must exist.
    """

    variant: str
    site_count: int
    seed: int | None
    """It is None for PhysioNet."""

    @classmethod
    def parse(cls, name: str) -> "CohortName":
        if match := _PHYSIONET_NAME.fullmatch(name):
            return cls(match["variant"], int(match["site_count"]), None)
        if match := _SYNTHETIC_NAME.fullmatch(name):
            return cls(match["variant"], int(match["site_count"] or 240), int(match["seed"]))
        raise ConfigurationError(
            f"cohort {name!r} is not named like default-1, default24-1, p19h-6 or natural-12"
        )

    @property
    def is_physionet(self) -> bool:
        return self.seed is None

    @property
    def is_random_partition(self) -> bool:
        return self.variant in ("p19", "p19h")


def read_suite(path: Path) -> dict[str, Experiment]:
    """Read one experiment per table. It inherits from the earlier one that `extends` or `parent` names."""
    tables: dict[str, dict[str, Any]] = {}
    for name, table in tomllib.loads(path.read_text(encoding="utf-8")).items():
        base = {}
        if "extends" in table:
            base = tables[table.pop("extends")]
        elif "parent" in table:
            base = {
                key: value for key, value in tables[table["parent"]].items() if key not in _UNINHERITED_KEYS
            }
        tables[name] = merge_tables(base, table | {"name": name})
    return msgspec.convert(tables, dict[str, Experiment])


def get_curve_path(results_directory: Path, experiment_name: str, cohort: str, seed: int) -> Path:
    return results_directory / experiment_name / f"{cohort}.{seed}.jsonl"


def get_target_cohort(cohort: str) -> str:
    """Return the cohort that defines the target. All random partitions of PhysioNet pool to the same rows."""
    name = CohortName.parse(cohort)
    return f"{name.variant}-6" if name.is_random_partition else cohort


def get_target_path(results_directory: Path, experiment: Experiment, cohort: str) -> Path:
    changes = [
        key if value is True else f"{key}={value}" for key, value in asdict(experiment.data).items() if value
    ]
    return results_directory / "targets" / ".".join([get_target_cohort(cohort), *changes, "json"])


def prepare_cohort(directory: Path, physionet_directory: Path | None) -> None:
    """Create the cohort if it is missing, and fill its feature cache."""
    name = CohortName.parse(directory.name)
    if not directory.exists():
        if name.seed is not None:
            synthesize_cohort(directory, variant=name.variant, seed=name.seed, site_count=name.site_count)
        elif not name.is_random_partition:
            raise ConfigurationError(f"{directory} is missing; a cohort of natural sites must already exist")
        elif physionet_directory is None:
            raise ConfigurationError(f"{directory} is missing; pass --physionet-directory to create it")
        else:
            partition_dataset(
                physionet_directory,
                directory,
                site_count=name.site_count,
                is_uniform=True,
                omitted_tasks=() if name.variant == "p19h" else ("sepsis_hourly",),
            )
    load_cohort(directory)
