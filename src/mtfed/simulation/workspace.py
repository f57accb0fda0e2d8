"""The output directory of a simulation, and the data and federation file that a run starts from."""

import contextlib
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from mtfed.data.meds.directory import list_tasks, select_labelled_tasks
from mtfed.data.output import SITES_DIRECTORY, TEST_DIRECTORY
from mtfed.protocol.configuration import FederationConfiguration, format_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.task_definitions.federation import read_federation
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.runtime.progress import ProgressCallback
from mtfed.simulation.scenario import Scenario
from mtfed.storage.files import lock_directory, remove_path

DEFAULT_SITE_COUNT = 24
_OWNERSHIP_FILE_NAME = "created-by-mtfed-simulate"


class Workspace:
    def __init__(self, root: Path) -> None:
        self.report_path = root / "report.json"
        self.history_path = root / "history.jsonl"
        self.model_directory = root / "model"
        self.run_directory = root / "run"
        """The replicas' and sites' directories and logs."""


@dataclass(frozen=True, kw_only=True)
class Cohort:
    federation_path: Path
    """With the scenario's overrides."""
    federation: FederationConfiguration
    site_directories: dict[str, Path]
    site_tasks: dict[str, list[str]]
    test_directory: Path | None


@contextlib.contextmanager
def open_workspace(output_directory: Path, scenario: Scenario) -> Iterator[Workspace]:
    """Lock `output_directory`, and remove the results of an earlier simulation, but no other file."""
    workspace = Workspace(output_directory.absolute())
    ownership_path = workspace.run_directory / _OWNERSHIP_FILE_NAME
    outputs = (
        workspace.report_path,
        workspace.history_path,
        workspace.model_directory,
        workspace.run_directory,
    )
    inputs = [scenario.federation, *(msgspec.structs.astuple(scenario.data) if scenario.data else ())]
    with lock_directory(output_directory.absolute()):
        for path in outputs:
            if path.exists() and not ownership_path.exists():
                raise ConfigurationError(
                    f"{path} exists and is not from a simulation; choose another --output-directory"
                )
            if any(item and item.resolve().is_relative_to(path.resolve()) for item in inputs):
                raise ConfigurationError(f"the scenario reads from {path}; choose another --output-directory")
        for path in outputs:
            remove_path(path)
        workspace.run_directory.mkdir(mode=0o700)
        ownership_path.touch()
        yield workspace


def prepare_cohort(scenario: Scenario, directory: Path, report_progress: ProgressCallback) -> Cohort:
    """Synthesize the data if the scenario names none, and write the effective federation.toml."""
    if scenario.federation is None or scenario.data is None:
        from mtfed.simulation.synthetic import synthesize_cohort  # Imports Polars.

        root = directory / "cohort"
        site_count = scenario.site_count or DEFAULT_SITE_COUNT
        synthesize_cohort(root, site_count=site_count, seed=scenario.seed, report_progress=report_progress)
        source_path, sites_directory = root / "federation.toml", root / SITES_DIRECTORY
        test_directory: Path | None = root / TEST_DIRECTORY
    else:
        source_path = scenario.federation
        sites_directory, test_directory = scenario.data.sites_directory, scenario.data.test_directory
    site_directories = _list_site_directories(sites_directory, scenario.site_count)
    if test_directory is not None:
        list_tasks(test_directory)  # Fails now, instead of after the training, if it is not MEDS.
    federation_path = directory / "federation.toml"
    federation = _override_settings(scenario, source_path, site_ids=list(site_directories))
    federation_path.write_bytes(format_toml(federation))
    return Cohort(
        federation_path=federation_path,
        federation=federation,
        site_directories=site_directories,
        site_tasks={
            name: select_labelled_tasks(path, federation.tasks) for name, path in site_directories.items()
        },
        test_directory=test_directory,
    )


def _list_site_directories(directory: Path, site_count: int | None) -> dict[str, Path]:
    paths = sorted(path for path in directory.glob("[!._]*") if path.is_dir())
    if not paths:
        raise ConfigurationError(f"sites_directory {directory} must hold one MEDS directory per site")
    if len(paths) < (site_count or 0):
        raise ConfigurationError(f"site_count is {site_count}, but {directory} has {len(paths)} sites")
    return {path.name: path for path in paths[:site_count]}


def _override_settings(
    scenario: Scenario, source_path: Path, *, site_ids: list[str]
) -> FederationConfiguration:
    site_count = len(site_ids)
    source = read_federation(source_path)
    source_keys = tomllib.loads(source_path.read_text(encoding="utf-8-sig")).keys()
    overrides: dict[str, Any] = {
        "pace": scenario.pace,
        "last_version": scenario.last_version or 10**9,  # Without one, a converged federation idles.
        "minimum_site_count": min(source.minimum_site_count, site_count),
    }
    if "seed" not in source_keys:
        overrides["seed"] = scenario.seed
    if scenario.round_seconds is not None:
        overrides["round_seconds"] = scenario.round_seconds
    elif "round_seconds" not in source_keys and scenario.faults and source.model.encoder == "small":
        overrides["round_seconds"] = estimate_round_seconds(scenario, site_count)
    if scenario.region_count is not None:
        overrides["sites"] = {
            site_id: {"region": f"region-{index % scenario.region_count + 1}"}
            for index, site_id in enumerate(site_ids)
        }
    document = _merge_tables(
        msgspec.to_builtins(source, enc_hook=str), _merge_tables(overrides, scenario.settings)
    )
    try:
        return msgspec.convert(
            document, FederationConfiguration, dec_hook=lambda _, path: source_path.parent / path
        )
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"[settings] of the scenario: {error}") from error


def estimate_round_seconds(scenario: Scenario, site_count: int) -> float:
    """A round waits for its deadline when a site crashes, so a run with faults needs a short one."""
    training_seconds = max((site_class.training_seconds for site_class in scenario.sites), default=0.0)
    return round(15 + 0.3 * site_count / count_usable_cpus() + 1.5 * training_seconds)


def _merge_tables(base: dict[str, Any], overrides: dict[str, Any]) -> dict[str, Any]:
    return base | {
        key: _merge_tables(base[key], value)
        if isinstance(value, dict) and isinstance(base.get(key), dict)
        else value
        for key, value in overrides.items()
    }
