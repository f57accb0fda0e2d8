"""`mtfed site audit`."""

import asyncio
from typing import Annotated

import typer

from mtfed.cli.output import JsonOption, print_json, print_line, show_progress
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption


def audit_site(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    first_version: Annotated[int | None, typer.Option(min=1, help="Default: where the log begins.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Compare the egress log with the signed manifests. Exits 1 on a discrepancy."""
    from mtfed.site.commands import audit

    with show_progress() as report_progress:
        report = asyncio.run(
            audit.audit_site(state_directory, first_version=first_version, report_progress=report_progress)
        )
    if as_json:
        print_json(report)
    else:
        checked_count = max(0, report.last_version + 1 - report.first_version)
        print_line(f"The log has {report.request_count} requests and {report.update_count} updates.")
        print_line(
            f"Checked {checked_count} versions up to {report.last_version}; "
            f"{len(report.included_versions)} contain an update of this site."
        )
        for line in report.discrepancies or ["The log and the manifests agree."]:
            print_line(line, style="red" if report.discrepancies else "green")
    if report.discrepancies:
        raise typer.Exit(1)
