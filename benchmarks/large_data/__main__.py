"""`python -m benchmarks.large_data site | target | federation`. docs/data.md has the figures."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli.output import show_progress

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

CohortArgument = Annotated[Path, typer.Argument(help="From `mtfed data synthesize --variant large`.")]
OutputOption = Annotated[Path, typer.Option(help="A new directory.")]


@app.command("site")
def measure_site(
    output_directory: OutputOption,
    stay_count: int = 1_000_000,
    code_count: int = 50_000,
    night_count: int = 3,
    imports: Annotated[
        bool, typer.Option(help="Import the stays. Else they are another tool's MEDS.")
    ] = True,
    thread_count: Annotated[int, typer.Option(help="Of the running large site.")] = 8,
    port: int = 8443,
    program: str = "mtfed",
) -> None:
    """Time each command of one large site, through nightly appends, on a running cluster."""
    from benchmarks.large_data.site import SiteBenchmark

    with SiteBenchmark(output_directory.absolute(), program, stay_count, code_count) as benchmark:
        benchmark.write_data(imports=imports)
        benchmark.start_federation(port, thread_count)
        for night in range(night_count):
            benchmark.append_night(night)
        benchmark.measure_scoring()


@app.command("target")
def write_target(
    cohort_directory: CohortArgument,
    output: Annotated[Path, typer.Option(help="The file for `federation` or `benchmarks.time_to_target`.")],
    task: Annotated[list[str] | None, typer.Option(help="Repeatable. The default is every task.")] = None,
    row_count: Annotated[int, typer.Option(help="About the most training rows of one task.")] = 400_000,
    leaf_count: Annotated[list[int] | None, typer.Option(help="Repeatable. The default is 4 and 12.")] = None,
    thread_count: int = 8,
) -> None:
    """Fit LightGBM on the sites' pooled rows, and add its test scores minus the tolerance to --output.

    The rows are drawn again in memory, so the cohort needs no site: `--only 0` is enough.
    """
    from benchmarks.large_data.boosting import LEAF_COUNTS, record_boosting_target

    record_boosting_target(
        cohort_directory,
        output,
        task_names=task or (),
        row_count=row_count,
        leaf_counts=leaf_count or LEAF_COUNTS,
        thread_count=thread_count,
    )


@app.command("federation")
def run_federation(
    cohort_directory: CohortArgument,
    output_directory: OutputOption,
    target: Annotated[Path | None, typer.Option(help="From `target`.")] = None,
    encoder: str = "small",
    minutes: float = 15.0,
    round_count: int = 60,
    replica_count: int = 3,
    kilobits_per_second: float = 1000.0,
    scoring_interval: Annotated[int, typer.Option(min=1, help="Between the scored versions.")] = 1,
) -> None:
    """Train with a process for each site on this machine, and score the versions."""
    from benchmarks.large_data.federation import FederationBenchmark

    benchmark = FederationBenchmark(
        cohort_directory.absolute(), output_directory.absolute(), encoder, scoring_interval
    )
    with show_progress():
        asyncio.run(benchmark.run_rounds(minutes, round_count, replica_count, kilobits_per_second))
    benchmark.print_report(target)


if __name__ == "__main__":
    app()
