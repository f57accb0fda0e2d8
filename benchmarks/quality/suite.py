"""A set of experiments, run in parallel, with one result file per experiment and cohort."""

import multiprocessing
import re
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec

from benchmarks.quality.cohort import load_cohort
from benchmarks.quality.runs import Run, execute_run
from mtfed.cli.output import show_progress
from mtfed.data.synthetic import synthesize_cohort
from mtfed.protocol.base import Struct
from mtfed.protocol.errors import ConfigurationError
from mtfed.storage.files import write_atomically

_SYNTHETIC_NAME = re.compile(r"(?P<variant>[a-z]+)(?P<site_count>\d*)-(?P<seed>\d+)")


class Experiment(Run, frozen=True, kw_only=True):
    name: str
    cohorts: tuple[str, ...]
    """Directory names. A missing `<variant>[<site count>]-<seed>` is synthesized."""
    reference: str | None = None
    """The experiment that the report compares this one with."""


class Suite(Struct, frozen=True, kw_only=True):
    experiments: tuple[Experiment, ...]


def run_suite(
    experiments: Sequence[Experiment], cohorts_directory: Path, output_directory: Path, *, process_count: int
) -> None:
    """Run each experiment on each of its cohorts, unless `output_directory` has that result."""
    runs = [
        (experiment, cohorts_directory / cohort, path)
        for experiment in experiments
        for cohort in experiment.cohorts
        if not (path := output_directory / experiment.name / f"{cohort}.jsonl").exists()
    ]
    directories = sorted({(directory,) for _, directory, _ in runs})
    _call_in_parallel("Preparing cohorts", prepare_cohort, directories, process_count)
    _call_in_parallel("Running experiments", record_run, runs, process_count)


def prepare_cohort(directory: Path) -> None:
    """Synthesize the cohort if it is missing, and fill its feature cache."""
    if not directory.exists():
        match = _SYNTHETIC_NAME.fullmatch(directory.name)
        if match is None:
            raise ConfigurationError(
                f"{directory} is missing, and is not named like default-1 or default24-1"
            )
        site_count = int(match["site_count"] or 240)
        synthesize_cohort(directory, variant=match["variant"], seed=int(match["seed"]), site_count=site_count)
    load_cohort(directory)


def record_run(run: Run, cohort_directory: Path, path: Path) -> None:
    write_atomically(
        path, msgspec.json.Encoder().encode_lines(execute_run(run, cohort_directory)), mode=0o644
    )


def _call_in_parallel(
    description: str, function: Callable[..., None], calls: Sequence[tuple], process_count: int
) -> None:
    """Give each call a new process, which reads the thread limits from the environment."""
    context = multiprocessing.get_context("spawn")
    with (
        ProcessPoolExecutor(process_count, context, max_tasks_per_child=1) as executor,
        show_progress() as report_progress,
    ):
        futures = [executor.submit(function, *arguments) for arguments in calls]
        for index, future in enumerate(as_completed(futures), 1):
            future.result()
            report_progress(description, index, len(futures))
