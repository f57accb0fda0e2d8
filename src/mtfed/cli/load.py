"""`mtfed load`: load tests against a running cluster."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from mtfed.cli.output import JsonOption, OutputDirectoryOption, print_json, print_line, print_table
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.errors import FormatError

if TYPE_CHECKING:
    from mtfed.simulation.load_generator.report import Distribution, LoadReport

app = typer.Typer(help="Put a test cluster under the load of many sites.", no_args_is_help=True)


@app.command("run")
def run_load(
    workload_path: Annotated[Path, typer.Argument(metavar="WORKLOAD.toml", help="See docs/simulation.md.")],
    admin_directory: Annotated[Path, typer.Option(help="From `mtfed init`. It has the replicas' addresses.")],
    output_directory: OutputDirectoryOption,
    sites_directory: Annotated[Path | None, typer.Option(help="One MEDS directory per real site.")] = None,
    shard_index: Annotated[int, typer.Option(min=0, help="This machine's index, from 0.")] = 0,
    shard_count: Annotated[int, typer.Option(min=1, help="The machines that share the workload.")] = 1,
) -> None:
    """Enroll sites that upload noise. Never use it on a federation whose model you want to keep."""
    from mtfed.simulation.load_generator.generator import Shard, generate_load
    from mtfed.simulation.load_generator.report import summarize_runs
    from mtfed.simulation.load_generator.workload import Workload

    run = asyncio.run(
        generate_load(
            read_toml(workload_path, Workload),
            admin_directory=admin_directory,
            output_directory=output_directory,
            sites_directory=sites_directory,
            shard=Shard(shard_index, shard_count),
            report_round=lambda result: print_line(
                f"round {result.round_number}: {result.update_count} updates"
            ),
        )
    )
    print_load_report(summarize_runs([run]))


@app.command("report")
def report_load(
    directories: Annotated[list[Path], typer.Argument(help="The output directory of each shard.")],
    first_round: Annotated[int, typer.Option(help="Leave earlier rounds out of the statistics.")] = 1,
    shows_phases: Annotated[bool, typer.Option("--phases", help="Also time phases and requests.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Print sync time, upload time and inclusion. The machines' clocks must agree."""
    from mtfed.simulation.load_generator.phases import format_phases
    from mtfed.simulation.load_generator.records import RUN_FILE_NAME, LoadRun
    from mtfed.simulation.load_generator.report import summarize_runs

    runs = []
    for path in (directory / RUN_FILE_NAME for directory in directories):
        try:
            runs.append(msgspec.json.decode(path.read_bytes(), type=LoadRun))
        except msgspec.DecodeError as error:
            raise FormatError(f"{path} is not from `mtfed load run`: {error}") from error
    (print_json if as_json else print_load_report)(summarize_runs(runs, first_round=first_round))
    for line in format_phases(runs, first_round=first_round) if shows_phases and not as_json else ():
        print_line(line)


def print_load_report(report: "LoadReport") -> None:
    print_table(
        ["Round", "Updates", "MB up", "Step MB", "To seal", "Deadline wait", "Seal to commit", "Max sync"],
        [
            [
                entry.round_number,
                entry.update_count,
                f"{entry.upload_megabytes:.0f}",
                f"{entry.step_megabytes:.2f}",
                f"{entry.training_to_seal_seconds:.1f}",
                f"{entry.deadline_wait_seconds:.1f}",
                f"{entry.seal_to_commit_seconds:.2f}",
                f"{entry.maximum_sync_seconds:.1f}",
            ]
            for entry in report.rounds
        ],
        title="Rounds (seconds)",
    )
    print_table(
        ["Sites", "Included", "Sync", "Upload"],
        [
            [
                group.name,
                f"{group.included_count} of {group.eligible_count}",
                _format_distribution(group.sync_seconds),
                _format_distribution(group.upload_seconds),
            ]
            for group in report.groups
        ],
        title="Eligible site-rounds (seconds: median / p99 / maximum)",
    )


def _format_distribution(seconds: "Distribution") -> str:
    return f"{seconds.median:.1f} / {seconds.percentile_99:.1f} / {seconds.maximum:.1f}"
