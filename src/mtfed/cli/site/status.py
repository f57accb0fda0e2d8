"""`mtfed site status`."""

import asyncio
from datetime import datetime

from mtfed.cli.output import JsonOption, print_json, print_line, print_table
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption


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
            "The site has sent counts or updates outside this budget. They had no privacy guarantee.",
            style="yellow",
        )
    for task, explanation in status.excluded_tasks.items():
        print_line(f"Task {task} is left out: {explanation}.")
    for task, explanation in status.miscalibrated_tasks.items():
        print_line(f"Task {task} is miscalibrated: {explanation}.", style="yellow")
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
