"""`python -m benchmarks.quality run | report | local`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.quality.central import LOCAL_SETTINGS, score_local_training
from benchmarks.quality.cohort import load_cohort
from benchmarks.quality.plots import plot_results
from benchmarks.quality.report import format_report
from benchmarks.quality.results import read_results
from benchmarks.quality.suite import Suite, run_suite
from mtfed.cli.output import OutputDirectoryOption, print_json
from mtfed.protocol.concurrency import count_usable_cpus
from mtfed.protocol.configuration import read_toml

SUITE_PATH = Path(__file__).with_name("suite.toml")

app = typer.Typer(no_args_is_help=True, add_completion=False)


@app.command("run")
def run_experiments(
    cohorts_directory: Annotated[Path, typer.Option(help="Holds the cohorts, about 400 MB each.")],
    output_directory: OutputDirectoryOption,
    names: Annotated[list[str] | None, typer.Argument(help="The experiments to run. Default: all.")] = None,
    suite: Path = SUITE_PATH,
    process_count: int = count_usable_cpus(),
) -> None:
    """Run the experiments whose results are missing, each on one core."""
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", POLARS_MAX_THREADS="1")
    experiments = read_toml(suite, Suite).experiments
    if unknown_names := set(names or ()) - {experiment.name for experiment in experiments}:
        raise typer.BadParameter(f"{suite} has no experiment named {', '.join(sorted(unknown_names))}")
    selected = [experiment for experiment in experiments if not names or experiment.name in names]
    run_suite(selected, cohorts_directory, output_directory, process_count=process_count)


@app.command("report")
def report_results(
    results_directory: Path, plots_directory: Path | None = None, suite: Path = SUITE_PATH
) -> None:
    """Print the tables of docs/quality.md, and optionally draw its plots."""
    results = read_results(results_directory)
    print(format_report(results, read_toml(suite, Suite).experiments))
    if plots_directory is not None:
        plot_results(results, plots_directory)


@app.command("local")
def score_local_only(cohort_directory: Path) -> None:
    """Print each task's test score when every site trains alone."""
    print_json(score_local_training(load_cohort(cohort_directory), LOCAL_SETTINGS))


if __name__ == "__main__":
    app()
