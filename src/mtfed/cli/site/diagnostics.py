"""`mtfed site check | status | dry-run | audit`."""

import asyncio
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from mtfed.cli.access import make_synchronous
from mtfed.cli.output import JsonOption, print_json, print_line, print_table, show_progress
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption, limit_threads
from mtfed.storage.files import write_atomically

if TYPE_CHECKING:
    from mtfed.site.commands.audit import SiteAuditReport

_STATUS_STYLES = {"ok": "green", "warning": "yellow", "failed": "bold red"}


@make_synchronous
async def check_site(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Test DNS, proxy, TLS, identity, clock, versions, link, disk, data and model. Exits 1 on a failure."""
    limit_threads(state_directory)
    from mtfed.site.commands import check

    results = []
    async for result in check.check_site(state_directory):
        results.append(result)
        if not as_json:
            print_line(
                f"{result.status:<8}{result.name:<11}{result.detail}", style=_STATUS_STYLES[result.status]
            )
            if result.fix:
                print_line(f"{'':<8}{'fix':<11}{result.fix}")
    if as_json:
        print_json(results)
    if any(result.status == "failed" for result in results):
        raise typer.Exit(1)


def show_status(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Show whether the site runs and whether its last updates counted, and if not, why."""
    from mtfed.site.commands.status import get_site_status
    from mtfed.site.privacy_ledger import INCOMPLETE_LEDGER_MESSAGE

    status = asyncio.run(get_site_status(state_directory))
    if as_json:
        print_json(status)
        return
    print_line(f"Site {status.site_id} is {'running' if status.is_running else 'not running'}.")
    installed = "none" if status.installed_version is None else status.installed_version
    latest = "unknown" if status.latest_version is None else status.latest_version
    print_line(f"Installed version: {installed}. Latest version: {latest}. Epoch: {status.epoch}.")
    budget = status.privacy_budget
    if budget and budget.is_ledger_incomplete:
        print_line(f"Privacy budget: the spent epsilon is unknown, because {INCOMPLETE_LEDGER_MESSAGE}.")
    elif budget:
        print_line(
            f"Privacy budget: epsilon {budget.spent_epsilon:.2f} of {budget.epsilon:g} is spent "
            f"(delta {budget.delta:g}). Updates left: {budget.remaining_round_count}."
        )
    if budget and budget.has_uncovered_releases:
        print_line(
            "The site has sent counts or updates outside this budget, or its records cannot rule that out. "
            "Those had no privacy guarantee.",
            style="yellow",
        )
    for task, explanation in status.excluded_tasks.items():
        print_line(f"Task {task} is left out: {explanation}.")
    for task, explanation in status.masked_only_tasks.items():
        print_line(f"Task {task} trains only in masked rounds: {explanation}.")
    if status.blocking_error:
        print_line(f"Problem: {status.blocking_error}", style="red")
    if status.coordinator_error:
        print_line(f"Coordinator: {status.coordinator_error}. Run `mtfed site check`.", style="red")
    rows = [
        (
            entry.round_number,
            f"{datetime.fromtimestamp(entry.unix_time):%F %T}",
            entry.inclusion,
            entry.explanation,
        )
        for entry in status.rounds
    ]
    if rows:
        print_table(["Round", "Time", "Counted", "Why"], rows)
    else:
        print_line("The site has not taken part in a round yet.")


def show_dry_run(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    output_file: Annotated[
        Path | None, typer.Option(help="Also write the encoded update to this file.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Train one round locally and show what would leave the site. None of it is sent."""
    limit_threads(state_directory)
    from mtfed.site.commands.dry_run import perform_dry_run

    preview, payload = asyncio.run(perform_dry_run(state_directory))
    if output_file is not None:
        write_atomically(output_file, payload)  # Only its owner can read it: it has no masks.
    if as_json:
        print_json(preview)
        return
    print_line(
        f"Site {preview.site_id} would send an update of {preview.update_size:,} bytes in each round. "
        f"It holds an encoder delta of {preview.encoder_delta_size:,} bytes and, for each task:"
    )
    for task, head in preview.heads.items():
        print_line(f"\n{task}", style="bold")
        print_line(f"  label_count: {preview.label_counts[task]} (sent when it changes)")
        if task in preview.masked_only_tasks:
            print_line("  masked_only: true (sent when it changes)")
        print_line(f"  terms: {head.delta_size} bytes, with these scalars")
        for name, value in head.report.items():
            print_line(f"  {name}: {_format_value(value)}")
    for task, reason in preview.excluded_tasks.items():
        print_line(f"\n{task}", style="bold")
        print_line(f"  excluded: {reason} (sent when it changes)")
    print_line()
    print_line(
        "The values come from a new model in its first round, under the default settings, "
        "and without the masks of a federation with 5 or more sites. Nothing was sent."
    )


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return (
            ", ".join(f"{key} {_format_value(item)}" for key, item in value.items() if item is not None)
            or "none"
        )
    return "none" if value is None else f"{value:.4g}" if isinstance(value, float) else str(value)


def audit_site(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    first_version: Annotated[int | None, typer.Option(min=1, help="Default: where the log begins.")] = None,
    manifest_directory: Annotated[
        Path | None,
        typer.Option(help="The output of `mtfed admin export-manifests`. It replaces the coordinator."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Compare the egress log with the signed manifests. Exits 1 on a discrepancy."""
    from mtfed.site.commands import audit

    with show_progress() as report_progress:
        report = asyncio.run(
            audit.audit_site(
                state_directory,
                first_version=first_version,
                manifest_directory=manifest_directory,
                report_progress=report_progress,
            )
        )
    if as_json:
        print_json(report)
    else:
        print_line(f"The log has {report.request_count} requests and {report.update_count} updates.")
        _print_audit_verdict(report)
    if report.discrepancies:
        raise typer.Exit(1)


def _print_audit_verdict(report: "SiteAuditReport") -> None:
    if report.first_version > report.last_version:
        print_line(f"No version was checked: none follows version {report.first_version - 1} so far.")
        return
    print_line(
        f"Checked versions {report.first_version} to {report.last_version}; "
        f"{len(report.included_versions)} contain an update of this site."
    )
    if report.uncovered_versions:
        print_line(
            f"{len(report.uncovered_versions)} of these updates cannot be checked, because the log begins "
            f"after them. The last is in version {report.uncovered_versions[-1]}.",
            style="yellow",
        )
    for line in report.discrepancies or [
        "The log and the manifests agree on the versions that were checked."
    ]:
        print_line(line, style="red" if report.discrepancies else "green")
