"""Running the cohorts, targets and runs that a set of experiments lacks, in parallel."""

import logging
import multiprocessing
import multiprocessing.connection
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import product
from multiprocessing.process import BaseProcess
from pathlib import Path

from msgspec.structs import replace

from benchmarks.quality.gaps import read_outputs
from benchmarks.quality.runs import read_curve, record_run
from benchmarks.quality.suite import (
    CohortName,
    Experiment,
    get_curve_path,
    get_target_cohort,
    get_target_path,
    prepare_cohort,
)
from benchmarks.quality.targets import record_target

_TARGET_ROUND_COUNT = 40
"""A target has the priority of a run with this many rounds."""
_LARGE_ENCODER_COST_FACTOR = 50

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Job:
    function: Callable[[], None]
    cost: float = 0.0
    dependencies: tuple[Path, ...] = ()
    process_count: int = 1


def get_start_version(suite: Mapping[str, Experiment], name: str) -> int:
    parent = suite[name].parent
    return get_start_version(suite, parent) + suite[parent].round_count if parent else 0


def plan_jobs(
    suite: Mapping[str, Experiment],
    names: Iterable[str],
    *,
    cohorts_directory: Path,
    output_directory: Path,
    physionet_directory: Path | None = None,
    is_selected: Callable[[str, int], bool] = lambda _cohort, _seed: True,
) -> dict[Path, Job]:
    """Return the unfinished jobs of the experiments `names` and of their parents, by output path."""
    jobs: dict[Path, Job] = {}

    def add_cohort(cohort: str) -> Path:
        directory = cohorts_directory / cohort
        jobs[directory] = Job(partial(prepare_cohort, directory, physionet_directory))
        return directory

    def add_run(name: str, cohort: str, seed: int) -> Path:
        experiment, cohort_name = suite[name], CohortName.parse(cohort)
        round_cost = cohort_name.site_count**0.8
        target_path = get_target_path(output_directory, experiment, cohort)
        if experiment.has_target and not target_path.exists():
            directory = add_cohort(get_target_cohort(cohort))
            function = partial(
                record_target,
                directory,
                experiment.data,
                target_path,
                includes_linear=cohort_name.is_physionet,
            )
            jobs[target_path] = Job(function, _TARGET_ROUND_COUNT * round_cost, (directory,))

        path = get_curve_path(output_directory, name, cohort, seed)
        is_parent = any(other.parent == name for other in suite.values())
        checkpoint = path.with_suffix(".pickle") if is_parent else None
        curve, last_version = read_curve(path), get_start_version(suite, name) + experiment.round_count
        has_stopped = experiment.stops_at_cycle_end and read_outputs(path)
        is_finished = curve and (curve[-1].version == last_version or has_stopped)
        if is_finished and (checkpoint is None or checkpoint.exists()):
            return path
        directory = add_cohort(cohort)
        parent_path = add_run(experiment.parent, cohort, seed) if experiment.parent else None
        function = partial(
            record_run,
            replace(experiment, seed=seed),
            directory,
            path,
            initial_checkpoint=parent_path and parent_path.with_suffix(".pickle"),
            final_checkpoint=checkpoint,
        )
        round_cost *= _LARGE_ENCODER_COST_FACTOR if name.startswith("40m") else 1
        jobs[path] = Job(
            function,
            experiment.round_count * round_cost,
            (directory, parent_path or directory),
            experiment.process_count,
        )
        return path

    for name in names:
        for cohort, seed in product(suite[name].cohorts, suite[name].seeds):
            if is_selected(cohort, seed):
                add_run(name, cohort, seed)
    return jobs


def run_jobs(jobs: Mapping[Path, Job], *, job_count: int) -> set[Path]:
    """Run each job in a new process, the longest chain first, and return those that did not succeed."""

    def compute_chain_cost(path: Path) -> float:
        costs = (compute_chain_cost(other) for other, job in jobs.items() if path in job.dependencies)
        return jobs[path].cost + max(costs, default=0)

    pending, unfinished = sorted(jobs, key=compute_chain_cost, reverse=True), set(jobs)
    running: dict[Path, tuple[BaseProcess, float]] = {}
    while True:
        for path in list(pending):
            process_count = sum(jobs[other].process_count for other in running)
            if process_count < job_count and unfinished.isdisjoint(jobs[path].dependencies):
                pending.remove(path)
                process: BaseProcess = multiprocessing.get_context("spawn").Process(
                    target=jobs[path].function
                )
                process.start()
                running[path] = process, time.monotonic()
        if not running:
            return unfinished
        multiprocessing.connection.wait([process.sentinel for process, _ in running.values()])
        for path, (process, start_time) in list(running.items()):
            if process.exitcode is not None:
                _logger.info(
                    "%s: exit code %d after %.0f s", path, process.exitcode, time.monotonic() - start_time
                )
                del running[path]
                if process.exitcode == 0:
                    unfinished.remove(path)
