"""`mtfed status`."""

from collections import Counter
from collections.abc import Sequence
from datetime import timedelta
from typing import TYPE_CHECKING, Annotated

import typer
from rich import filesize
from rich.text import Text

from mtfed.cli.access import DEFAULT_ADMIN_DIRECTORY, AdminDirectoryOption, run_with_client
from mtfed.cli.output import JsonOption, format_time, print_json, print_line, print_table, print_warning
from mtfed.protocol.admin_api import ClusterStatus, CycleStatus, SiteStatus, TaskStatus, format_names
from mtfed.protocol.cluster import Service
from mtfed.protocol.learning import CycleReason
from mtfed.protocol.site_api import ExclusionReason

if TYPE_CHECKING:
    from mtfed.admin.client import AdminClient

_MAXIMUM_DEFAULT_SITE_COUNT = 20
_CYCLE_REASONS = {
    CycleReason.START: "the federation is new or was upgraded",
    CycleReason.REQUEST: "`mtfed admin retrain` asked for it",
    CycleReason.MIGRATION: "the model was changed",
    CycleReason.FORGET: "a site was revoked with --forget",
    CycleReason.SETTINGS: "the training settings were changed",
    CycleReason.NEW_TASK: "a task began to train",
    CycleReason.GROWTH: "a task's labels grew",
    CycleReason.RETURN: "a task's sites returned or joined",
    CycleReason.SHIFT: "the labels, their definition or the features changed",
    CycleReason.WITHHOLDING: "a site withholds labels that the last cycle trained on",
}
_CHALLENGER_STATES = {
    "training": "It trains a challenger. Until that is promoted, every version predicts as before.",
    "promoted": "Its challenger was promoted.",
    "discarded": "Its challenger was discarded, so the model is that of an earlier cycle.",
    "incomplete": "Its challenger was discarded, because a head lacked its quorum.",
}


def show_status(
    shows_all_sites: Annotated[
        bool, typer.Option("--sites", help=f"List the sites, also beyond {_MAXIMUM_DEFAULT_SITE_COUNT}.")
    ] = False,
    as_json: JsonOption = False,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Show the current round, the tasks, the replicas and the sites."""

    async def fetch_status(client: "AdminClient") -> ClusterStatus:
        if not as_json:  # The retries outlast an election, which a halted cluster resembles.
            client.failover.report_outage = lambda error: print_warning(f"retrying after this error: {error}")
        return await client.get_status()

    status = run_with_client(admin_directory, fetch_status)
    if as_json:
        print_json(status)
        return
    print_line(f"{status.name}: version {status.latest.version}, epoch {status.epoch}", style="bold")
    print_line(_describe_activity(status))
    if status.cycle is not None:
        print_line(_describe_cycle(status.cycle, [task.state for task in status.tasks.values()]))
        _print_challenger(status.cycle)
    if status.has_pending_migration:
        print_line("A change of the model is pending. It is committed before the next round.")
    _print_tasks(status)
    _print_replicas(status)
    outcome_counts = Counter(site.condition for site in status.sites)
    summary = ", ".join(f"{count} {outcome}" for outcome, count in outcome_counts.most_common())
    print_line(f"Sites: {summary or 'none; invite one with `mtfed admin invite`'}")
    if release_counts := Counter(site.release for site in status.sites if site.release):
        summary = ", ".join(f"{count} on {release}" for release, count in release_counts.most_common())
        print_line(f"Releases: {summary}")
    sites = list(status.sites)
    if not shows_all_sites and len(sites) > _MAXIMUM_DEFAULT_SITE_COUNT:
        sites = [site for site in sites if site.state == "enrolled" and not site.is_contributing]
        del sites[_MAXIMUM_DEFAULT_SITE_COUNT:]
    if sites:
        _print_sites(sites)
    for alert in status.alerts:
        print_line(f"Alert: {alert}", style="red")
    for replica in status.replicas:
        for alert in replica.alerts:
            print_line(f"Alert from {replica.address.name}: {alert}", style="red")


def _describe_activity(status: ClusterStatus) -> str:
    if (current := status.current_round) is not None:
        limit = "the end of its extension" if current.is_extended else "the deadline"
        return (
            f"Round {current.round_number} is {current.state}: {current.receipt_count} of "
            f"{current.member_count} updates (quorum {current.quorums.encoder}), "
            f"{max(0, current.seconds_remaining):.0f} s to {limit}."
            + (" The federation is paused after it." if status.is_paused else "")
            + _describe_awaited_sites(status, current.awaited_sites)
        )
    if status.is_paused:
        return "Paused. `mtfed admin resume` opens the next round."
    if status.settings.last_version is not None and status.latest.version >= status.settings.last_version:
        return f"Finished: last_version is {status.settings.last_version}."
    site_count = sum(bool(site.label_counts) for site in status.sites)
    if site_count < status.required_site_count:
        return f"Waiting for sites: {site_count} of {status.required_site_count} have registered a task."
    if status.seconds_to_next_round and status.settings.pace == "continuous":
        return f"Idle: the next round opens at any change, or in {status.seconds_to_next_round:.0f} s."
    if status.seconds_to_next_round:
        return f"The next round opens in {status.seconds_to_next_round:.0f} s."
    return "Waiting for the next round."


def _describe_cycle(cycle: CycleStatus, head_states: Sequence[str]) -> str:
    origin = f"started on version {cycle.base_version}, because {_CYCLE_REASONS[cycle.reason]}."
    if cycle.state == "training":
        description = f"Training: the cycle {origin}"
    elif cycle.state == "incomplete":
        description = (
            f"Incomplete: too few sites could train, and rounds now only validate. The last cycle {origin}"
        )
    elif (count := head_states.count("converged")) < len(head_states):
        description = (
            f"{count} of {len(head_states)} heads converged: rounds only validate. The last cycle {origin}"
        )
    else:
        description = f"Converged: rounds only validate. The last cycle {origin}"
    return description + " The next round starts a new cycle, as requested." * cycle.has_pending_request


def _print_challenger(cycle: CycleStatus) -> None:
    if cycle.challenger:
        print_line(_CHALLENGER_STATES[cycle.challenger])
    if cycle.gains:
        gains = (
            f"{task} {gain.value:+.1%} ± {gain.standard_error:.1%}" for task, gain in cycle.gains.items()
        )
        print_line(f"The squared error that it removed on the validation subjects: {', '.join(gains)}")
    if cycle.is_forgetting:
        print_line("The latest version still has the influence of a site that was revoked with --forget.")


def _describe_awaited_sites(status: ClusterStatus, site_ids: Sequence[str]) -> str:
    phases = {site.site_id: site.phase or "not seen yet" for site in status.sites}
    descriptions = [f"{site_id} ({phases[site_id]})" for site_id in site_ids]
    return f"\nIt waits for {format_names(descriptions)}." if descriptions else ""


def _print_tasks(status: ClusterStatus) -> None:
    current = status.current_round
    rows = [
        [
            name,
            status.settings.tasks[name].type,
            task.site_count,
            f"{sum(site.label_counts.get(name, 0) for site in status.sites):,}",
            current.head_receipt_counts.get(name, 0) if current else None,
            current.quorums.heads.get(name) if current else task.quorum,
            Text(task.state, style="yellow" if task.state == "stale" else ""),
        ]
        for name, task in status.tasks.items()
    ]
    print_table(["Task", "Type", "Sites", "Subjects", "Updates", "Quorum", "Head"], rows)
    _print_exclusions(status)
    for name, task in status.tasks.items():
        if task.state == "stale" or task.advice:
            print_line(f"Task {name}: {_describe_head(task)}", style="yellow")


def _describe_head(task: TaskStatus) -> str:
    sentences = ["its head is untrained."]
    if task.changed_version:
        date = f" ({format_time(task.changed_at)})" if task.changed_at else ""
        sentences = [f"its head last changed in version {task.changed_version}{date}."]
    if descriptions := [
        f"{site.site_id} ({site.reason}{f' since {format_time(site.since)}' if site.since else ''})"
        for site in task.missing_sites
    ]:
        sentences.append(f"Missing: {format_names(descriptions)}.")
    return " ".join(filter(None, [*sentences, task.advice]))


def _print_exclusions(status: ClusterStatus) -> None:
    site_ids: dict[tuple[str, ExclusionReason], list[str]] = {}
    for site in status.sites:
        for task, reason in site.excluded_tasks.items() if site.state == "enrolled" else ():
            site_ids.setdefault((task, reason), []).append(site.site_id)
    for (task, reason), names in sorted(site_ids.items()):
        print_line(f"Sites that leave out {task} ({reason}): {format_names(names)}.")


def _print_replicas(status: ClusterStatus) -> None:
    rows = [
        [
            replica.address.name,
            replica.address.get_url(Service.API),
            Text(
                "leader" if replica.is_leader and replica.state == "ready" else replica.state,
                style={"ready": "green", "drained": "yellow"}.get(replica.state, "red"),
            ),
            replica.version,
            None if replica.free_disk_bytes is None else filesize.decimal(replica.free_disk_bytes),
            None if (days := replica.certificate_days_remaining) is None else f"{days:.0f} days",
        ]
        for replica in status.replicas
    ]
    print_table(["Replica", "URL", "State", "Version", "Free disk", "Certificate"], rows)


def _format_last_seen(site: SiteStatus) -> str | None:
    if site.seconds_since_seen is None:
        return None
    return "now" if site.phase else f"{timedelta(seconds=round(site.seconds_since_seen))} ago"


def _print_sites(sites: Sequence[SiteStatus]) -> None:
    rows = [
        [
            site.site_id,
            site.condition
            + (f" ({site.decline_reason})" if site.decline_reason and site.outcome != "outdated" else ""),
            _format_last_seen(site),
            site.release,
            site.installed_version,
            None if (rate := site.uplink_kilobits_per_second) is None else f"{rate / 1000:.2f} Mbit/s",
            ", ".join(
                [
                    *site.label_counts,
                    *(f"not {task} ({reason})" for task, reason in site.excluded_tasks.items()),
                ]
            ),
        ]
        for site in sites
    ]
    print_table(["Site", "Outcome", "Last seen", "Release", "Version", "Uplink", "Tasks"], rows)
