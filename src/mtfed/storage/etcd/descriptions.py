"""What a replica without a quorum waits for, in words for its log and for `mtfed status`. Pure."""

from collections.abc import Sequence

from mtfed.protocol.cluster import get_majority
from mtfed.storage.etcd import decisions
from mtfed.storage.etcd.decisions import ReplicaReport
from mtfed.storage.etcd.exchange import PeerReports


def describe_halt(peers: PeerReports) -> str | None:
    """Name the replicas that the cluster awaits and the remedy, or return None if it needs no operator.

    Every client gets this text, so it has no address and no cause of a failed call.
    """
    majority = get_majority(len(peers.reports) + len(peers.failures))
    if not peers.reports or sum(report.role.is_voting for report in peers.reports) >= majority:
        return None
    if peers.failures:
        names, cause, action = sorted(peers.failures), "", "Start {0}, or repair the network"
    elif _needs_drained_replicas(peers.reports):
        names, action = decisions.list_drained_names(peers.reports), "Restart {0}"
        cause = ", because the disk of a replica that is not drained is empty, old or corrupt"
    else:
        return f"the cluster is {describe_reports(peers)}" if has_lost_majority(peers) else None
    command = "replace` and start the replacement" if len(names) < majority else "recover`"
    # A majority that does not answer may be running beyond a partition.
    state = "the cluster is halted, and awaits" if len(names) < majority else "it awaits"
    pronoun, subject = ("it", "it is") if len(names) == 1 else ("them", "they are")
    return (
        f"{state} {', '.join(names)}{cause}. {action.format(pronoun)}. "
        f"If {subject} permanently lost, run `mtfed coordinator {command}"
    )


def has_lost_majority(peers: PeerReports) -> bool:
    """Whether all replicas answer, and no majority of them has or can repair the metadata."""
    return _describe_wait(peers) is None


def describe_reports(peers: PeerReports) -> str:
    """Describe why a stopped member does not start."""
    if description := _describe_wait(peers):
        return description
    usable_logs = decisions.select_usable_logs(peers.reports)
    names = sorted({report.attempt.name for report in peers.reports} - usable_logs.keys())
    return (
        f"halted: the disks of {', '.join(names)} are empty or corrupt, so no majority has the metadata."
        " If the predecessor of a replacement is intact, start it in its place."
        " Otherwise run `mtfed coordinator recover` on a surviving replica, or `mtfed coordinator restore`"
    )


def _describe_wait(peers: PeerReports) -> str | None:
    if peers.failures:
        missing = "; ".join(f"{name} ({reason})" for name, reason in peers.failures.items())
        return f"waiting for a quorum of the other replicas, or for all to answer. Missing: {missing}"
    if _needs_drained_replicas(peers.reports):
        names = decisions.list_drained_names(peers.reports)
        return f"waiting for a quorum of the other replicas, or for the drained {', '.join(names)} to start"
    if not decisions.is_view_agreed(peers.reports):
        return "every replica answers: waiting for a leader, or for all members to stop for a cold start"
    if names := decisions.list_first_members(peers.reports):
        return f"waiting for {', '.join(names)} to elect a leader"
    if copy := decisions.plan_database_copy(peers.reports):
        return (
            f"waiting for {copy.receiver_name} to replace its corrupt database by that of {copy.source.name}"
        )
    if replay := decisions.plan_log_replay(peers.reports):
        return f"waiting for {replay.name} to apply its log up to index {replay.commit_index}"
    return None


def _needs_drained_replicas(reports: Sequence[ReplicaReport]) -> bool:
    """Whether the other replicas cannot start by themselves, once all of them have stopped."""
    names = decisions.list_drained_names(reports)
    if not names:
        return False
    if any(
        item.drain_markers != reports[0].drain_markers for item in reports if item.attempt.name not in names
    ):
        return True
    return decisions.is_view_agreed(reports) and not (
        decisions.list_first_members(reports)
        or decisions.plan_database_copy(reports)
        or decisions.plan_log_replay(reports)
    )
