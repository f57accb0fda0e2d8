"""`mtfed simulate` and `mtfed demo`."""

import asyncio
import statistics
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from mtfed.cli.output import print_line, print_table, print_warning, show_progress
from mtfed.protocol.configuration import read_toml

if TYPE_CHECKING:
    from mtfed.simulation.report import SimulationReport
    from mtfed.simulation.scenario import Scenario

app = typer.Typer()

_OUTPUT_HELP = "Receives report.json, history.jsonl, model/ and run/. An earlier simulation's are replaced."
_PROGRESS_LINE_INTERVAL_SECONDS = 10.0


@app.command("simulate")
def simulate_scenario(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO.toml")],
    output_directory: Annotated[Path, typer.Option(help=_OUTPUT_HELP, show_default=False)],
) -> None:
    """Run a scenario with real replica and site processes on this machine, and check the promises."""
    from mtfed.simulation.runner import select_replica_count
    from mtfed.simulation.scenario import Scenario

    scenario = read_toml(scenario_path, Scenario)
    _explain_embedded_default(scenario.replica_count, select_replica_count(scenario.replica_count))
    _run_scenario(scenario, output_directory)


@app.command("demo")
def run_demo(
    sites: Annotated[int, typer.Option(min=2, max=1000, help="The number of hospitals.")] = 40,
    rounds: Annotated[int, typer.Option(min=1, help="The number of versions to commit.")] = 30,
    replicas: Annotated[
        int | None, typer.Option(help="1, 3 or 5.", show_default="3, or 1 without etcd")
    ] = None,
    output_directory: Annotated[Path, typer.Option(help=_OUTPUT_HELP)] = Path("demo-output"),
) -> None:
    """Train 14 tasks on a synthetic cohort, while the leader and 3 of the 7 rare-task sites are killed."""
    from mtfed.simulation.demo import create_demo_scenario
    from mtfed.simulation.runner import select_replica_count

    if replicas not in (None, 1, 3, 5):
        raise typer.BadParameter(f"{replicas} is not 1, 3 or 5", param_hint="--replicas")
    replica_count = select_replica_count(replicas)
    _explain_embedded_default(replicas, replica_count)
    scenario = create_demo_scenario(site_count=sites, round_count=rounds, replica_count=replica_count)
    _run_scenario(scenario, output_directory)


def _explain_embedded_default(requested_count: int | None, replica_count: int) -> None:
    if requested_count is None and replica_count == 1:
        print_line("etcd is absent or too old, so this run uses the embedded default: one replica on SQLite.")


def _run_scenario(scenario: "Scenario", output_directory: Path) -> None:
    from mtfed.simulation.runner import RunOptions, run_simulation

    with show_progress() as draw_progress:
        line_time = time.monotonic()

        def report_progress(description: str, completed: int, total: int) -> None:
            nonlocal line_time
            draw_progress(description, completed, total)
            if not sys.stderr.isatty() and time.monotonic() > line_time + _PROGRESS_LINE_INTERVAL_SECONDS:
                line_time = time.monotonic()
                report_message(f"{description}: {completed} of {total}")

        def report_message(message: str) -> None:
            print(message, file=sys.stderr, flush=True)  # Rich prints it above the bars.

        options = RunOptions(report_progress=report_progress, report_message=report_message)
        report = asyncio.run(run_simulation(scenario, output_directory, options))
    _print_report(report)
    print_line(f"The model, the history and report.json are in {output_directory}")
    for name, task in report.tasks.items():
        if task.stale_round_count >= report.committed_version_count:
            advice = task.advice or "Too few of its sites delivered an update."
            print_warning(f"no round had a quorum of sites for {name}, so its head is untrained. {advice}")
    for violation in report.violations:
        print_warning(f"{violation.promise} is violated: {violation.description}")
    for fault in report.unfired_faults:
        print_warning(f"the fault `{fault}` did not fire before the run ended")
    if report.violations or report.unfired_faults:
        raise typer.Exit(1)


def _print_report(report: "SimulationReport") -> None:
    def format_score(name: str, value: float | None) -> str | None:
        return None if value is None else f"{name} {value:.3f}"

    print_table(
        ["Task", "Sites", "Test score", "Stale rounds"],
        [
            (
                name,
                task.site_count,
                format_score("AUROC", task.auroc) or format_score("R2", task.r2),
                task.stale_round_count,
            )
            for name, task in report.tasks.items()
        ],
    )
    round_count = len(report.rounds)
    sites = report.sites.values()
    totals = {
        "Upload": [sum(site.uploaded_bytes[1:]) for site in sites],
        "Download": [sum(site.downloaded_bytes[1:]) for site in sites],
    }
    print_table(
        ["Bytes per site and round", "Minimum", "Median", "Maximum"],
        [
            (name, *(f"{function(values) / round_count:,.0f}" for function in (min, statistics.median, max)))
            for name, values in totals.items()
        ],
    )
    print_line(
        f"Sites: {report.site_process_count}. Replicas: {report.replica_count} ({report.metadata_store}). "
        f"Parameters: {report.parameter_count:,}. Versions: {report.committed_version_count}. "
        f"Refused rounds: {report.refused_round_count}. Faults: {len(report.faults)}."
    )
    print_line(f"Violations of P1 to P6: {len(report.violations) or 'none'}.")
