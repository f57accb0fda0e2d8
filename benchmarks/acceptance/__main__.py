"""`python -m benchmarks.acceptance run | report`."""

import multiprocessing
import os
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.acceptance.report import POOLED, format_report, read_results
from benchmarks.acceptance.runs import run_case
from mtfed.runtime.concurrency import count_usable_cpus

app = typer.Typer(no_args_is_help=True, add_completion=False)


@app.command("run")
def run_cases(
    results_directory: Path,
    cases: Annotated[list[str], typer.Argument(help="START:STOP of random seeds, or COHORT.SEED.")],
    *,
    label: Annotated[str, typer.Option(help="The name of this commit's results.")] = "current",
    cohorts_directory: Path = Path("cohorts"),
    job_count: int = count_usable_cpus(),
) -> None:
    """Run one cycle of each case that has no result yet, and fit the pooled linear models."""
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", POLARS_MAX_THREADS="1")
    names: list[str] = []
    for case in cases:
        names += map(str, range(*map(int, case.split(":")))) if ":" in case else [case]
    with multiprocessing.get_context("spawn").Pool(job_count) as pool:
        pool.map(partial(run_case, results_directory, label, cohorts_directory), names, chunksize=1)


@app.command("report")
def report_results(results_directory: Path, label: str = "current", baseline: str = POOLED) -> None:
    """Print the acceptance rule's counts for the cases of `label`, and the heads that break it.

    `baseline` can be another label, such as that of an earlier release.
    """
    print(format_report(read_results(results_directory), label=label, baseline=baseline))


if __name__ == "__main__":
    app()
