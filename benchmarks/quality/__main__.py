"""`python -m benchmarks.quality run | report | boosting | local`."""

import fnmatch
import logging
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.quality.boosting_gap import format_gaps, plan_gap_jobs
from benchmarks.quality.central import LOCAL_SETTINGS, score_local_training
from benchmarks.quality.cohort import load_cohort
from benchmarks.quality.federation import Run
from benchmarks.quality.jobs import Job, plan_jobs, run_jobs
from benchmarks.quality.plots import plot_results
from benchmarks.quality.report import format_report
from benchmarks.quality.results import read_groups
from benchmarks.quality.suite import SUITE_PATH, read_suite
from mtfed.cli.output import print_json
from mtfed.protocol.definition import DEFINITION_VERSION
from mtfed.runtime.concurrency import count_usable_cpus

_MAXIMUM_ROUND_COUNT = 100
"""It exceeds the length of every cycle."""

app = typer.Typer(no_args_is_help=True, add_completion=False)


@app.command("run")
def run_experiments(
    patterns: Annotated[list[str], typer.Argument(help="Glob patterns of experiment names.")],
    *,
    cohorts_directory: Annotated[Path, typer.Option(help="Holds the cohorts, about 400 MB each.")],
    output_directory: Annotated[Path, typer.Option(help="Holds the results, targets and checkpoints.")],
    physionet_directory: Annotated[Path | None, typer.Option(help="PhysioNet 2019 as MEDS.")] = None,
    only: Annotated[
        list[str] | None, typer.Option(help="A glob pattern of COHORT.SEED, such as '*-1.1'. Repeatable.")
    ] = None,
    job_count: Annotated[int, typer.Option(help="The number of cores to use.")] = count_usable_cpus(),
    suite: Path = SUITE_PATH,
) -> None:
    """Run the unfinished runs of the matching experiments, with their parents and targets."""
    _prepare_workers()
    experiments, names = read_suite(suite), []
    for pattern in patterns:
        if not (matches := fnmatch.filter(experiments, pattern)):
            raise typer.BadParameter(f"no experiment in {suite} matches {pattern!r}")
        names += matches
    jobs = plan_jobs(
        experiments,
        names,
        cohorts_directory=cohorts_directory,
        output_directory=output_directory,
        physionet_directory=physionet_directory,
        is_selected=lambda cohort, seed: any(
            fnmatch.fnmatch(f"{cohort}.{seed}", item) for item in only or ["*"]
        ),
    )
    _run_jobs(jobs, job_count)


def _prepare_workers() -> None:
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", POLARS_MAX_THREADS="1")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")


def _run_jobs(jobs: Mapping[Path, Job], job_count: int) -> None:
    if unfinished := run_jobs(jobs, job_count=job_count):
        typer.echo(
            f"These jobs or their dependencies failed: {', '.join(sorted(map(str, unfinished)))}", err=True
        )
        raise typer.Exit(1)


@app.command("report")
def report_results(
    results_directory: Path, plots_directory: Path | None = None, suite: Path = SUITE_PATH
) -> None:
    """Print the tables of docs/quality.md, and optionally draw its plots. Partial runs are included."""
    groups = read_groups(read_suite(suite), results_directory)
    print(format_report(groups))
    if plots_directory is not None:
        plot_results(groups, plots_directory)


@app.command("boosting")
def compare_with_boosting(
    cohort_directory: Path,
    results_directory: Path,
    *,
    seeds: Annotated[list[int], typer.Option("--seed", help="Repeatable.")],
    encoder: str = "small",
    encoder_version: int = DEFINITION_VERSION,
    job_count: Annotated[int, typer.Option(help="The number of cores to use.")] = count_usable_cpus(),
) -> None:
    """Print each task's gap to pooled LightGBM after a cycle in which a tenth of the sites is absent."""
    _prepare_workers()
    options = {"encoder": encoder, "encoder_version": encoder_version, "absent_fraction": 0.1}
    options |= {"round_count": _MAXIMUM_ROUND_COUNT, "first_scored_version": _MAXIMUM_ROUND_COUNT}
    run = msgspec.convert(options | {"stops_at_cycle_end": True}, Run)
    _run_jobs(plan_gap_jobs(cohort_directory, results_directory, run, seeds), job_count)
    print("\n".join(format_gaps(cohort_directory, results_directory, run, seeds)))


@app.command("local")
def score_local_only(cohort_directory: Path) -> None:
    """Print each task's test score when every site trains alone."""
    print_json(score_local_training(load_cohort(cohort_directory), LOCAL_SETTINGS))


if __name__ == "__main__":
    app()
