"""Decides when a stopped member may start. Pure; journal/safe-rejoin.md gives the safety argument.

Fault model: any number of replicas crash, but at most a minority have a faulty (empty, rolled-back or
corrupt) disk at one time. A disk is faulty until its replica has rejoined.
"""

import collections
import enum
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from mtfed.protocol.base import Digest, Name, Struct, encode, hash_bytes
from mtfed.protocol.cluster import get_majority
from mtfed.storage.etcd.wal import LogState

_BOOTSTRAP_TERM = 1
"""The term of the entries that list the initial members. The first leader has a higher term."""


class Role(enum.StrEnum):
    STOPPED = "stopped"
    LEARNER = "learner"
    VOTER = "voter"
    LEADER = "leader"
    DRAINED = "drained"
    """Stopped, and the others have since committed a write. The member does not start in this attempt."""

    @property
    def is_voting(self) -> bool:
        return self in (Role.VOTER, Role.LEADER)


class Attempt(Struct, frozen=True, kw_only=True):
    """One try at starting a member. It begins with etcd stopped, and etcd starts at most once in it."""

    name: Name
    attempt_id: str
    log: LogState | None
    """The log at the beginning of the attempt. None if the disk is known to be faulty."""
    is_marked_for_bootstrap: bool
    failure_count: int
    """The consecutive earlier attempts that failed before the member had caught up."""
    applied_index: int = 0
    """That of the database, if there is a `log`."""
    database_digests: tuple[tuple[int, bytes], ...] = ()
    """`DatabaseState.digests`, at its own revision and those of the peers' earlier attempts."""
    log_without_database: LogState | None = None
    """The log of a disk whose only known fault is a corrupt database. `log` is then None."""
    is_log_trusted: bool = False
    """Whether `log_without_database` lost its database through a snapshot, and not by a fault of its disk."""

    @property
    def is_unused(self) -> bool:
        return self.is_marked_for_bootstrap and (self.log is None or self.log.last_term <= _BOOTSTRAP_TERM)


class ReplicaReport(Struct, frozen=True, kw_only=True):
    attempt: Attempt
    role: Role = Role.STOPPED
    view: Digest | None = None
    """The hash of all replicas' attempts, as last seen while this member was stopped."""
    snapshot_index: int = 0
    """The current `LogState.snapshot_index` of a running member."""
    has_unconfirmed_copy: bool = False
    """Whether the running member has received a database that no majority of the others has confirmed."""
    drain_markers: dict[Name, str] = {}
    """The `DrainMarkers.attempt_ids` of this replica."""


class DatabaseCopy(NamedTuple):
    source: Attempt
    receiver_name: str


class LogReplay(NamedTuple):
    """The member `name` applies its log to its database, up to the entry at `commit_index` of `term`."""

    name: str
    term: int
    commit_index: int


def create_drained_attempt(name: str, attempt_id: str) -> Attempt:
    return Attempt(name=name, attempt_id=attempt_id, log=None, is_marked_for_bootstrap=False, failure_count=0)


def create_drained_report(name: str, attempt_id: str) -> ReplicaReport:
    """Return the report of a drained replica, for which a marker stands while the replica does not answer."""
    return ReplicaReport(attempt=create_drained_attempt(name, attempt_id), role=Role.DRAINED)


def list_drained_names(reports: Sequence[ReplicaReport]) -> list[str]:
    return sorted(report.attempt.name for report in reports if report.role is Role.DRAINED)


def select_confirmed_markers(
    peer_reports: Sequence[ReplicaReport], replica_count: int
) -> dict[str, str] | None:
    """Return the markers that a running majority of all replicas has, or None if no majority runs.

    A stopped member replaces its own by these: a rollback may have brought back some, and it may have
    missed a drain.
    """
    voters = [report for report in peer_reports if report.role.is_voting]
    if len(voters) < (majority := get_majority(replica_count)):
        return None
    counts = collections.Counter(marker for report in voters for marker in report.drain_markers.items())
    return {name: drain_id for (name, drain_id), count in counts.items() if drain_id and count >= majority}


def is_drain_ended(
    name: str, earlier_reports: Sequence[ReplicaReport], reports: Sequence[ReplicaReport], replica_count: int
) -> bool:
    """Whether two consecutive collections prove that a majority ran without a marker for `name` at once.

    Only then may that member start beside a quorum. One of those disks stays intact, and prevents every cold
    start without it. One collection is not enough: between two answers, the first peer can restart and adopt
    the marker again. A running member adopts none, so equal attempts rule that out.
    """

    def select_attempt_ids(items: Sequence[ReplicaReport]) -> set[str]:
        return {
            item.attempt.attempt_id
            for item in items
            if item.role.is_voting and name not in item.drain_markers
        }

    return len(select_attempt_ids(earlier_reports) & select_attempt_ids(reports)) >= get_majority(
        replica_count
    )


def is_return_deferred(
    report: ReplicaReport, silent_markers: Mapping[str, str], peer_reports: Sequence[ReplicaReport]
) -> bool:
    """Whether a replica keeps its marker for the sender of `report`, which has missed a later drain.

    Without the marker, a cold start would need the sender's view, and so the replica that is still drained.
    The sender stays stopped until it has adopted that drain, which it can unless a peer lacks the marker too.
    `silent_markers` are those of the drained replicas that have not reported a return.
    """
    peers = [item for item in peer_reports if item.role is not Role.DRAINED]
    return report.role is Role.STOPPED and any(
        name != report.attempt.name
        and report.drain_markers.get(name) != drain_id
        and all(item.drain_markers.get(name) == drain_id for item in peers)
        for name, drain_id in silent_markers.items()
    )


def compute_view(reports: Sequence[ReplicaReport]) -> Digest:
    return hash_bytes(encode(sorted(report.attempt.attempt_id for report in reports)))


def is_view_agreed(reports: Sequence[ReplicaReport]) -> bool:
    """Whether the `reports` of all replicas prove that every member was stopped at one instant.

    Each member was stopped when it adopted the view, which was after the last attempt in it began.
    So no process remains that could count an acknowledgement or vote that a faulty disk has lost.
    A replica's view has a drained peer only through its own marker, so all have the same markers.
    """
    view = compute_view(reports)
    return all(report.view == view or report.role is Role.DRAINED for report in reports)


def can_bootstrap(reports: Sequence[ReplicaReport]) -> bool:
    """A cluster that had a leader left a log on a majority, so one of them would have it still."""
    attempts = [report.attempt for report in reports]
    if any(attempt.log and not attempt.is_unused for attempt in attempts):
        return False
    return sum(attempt.is_unused for attempt in attempts) >= get_majority(len(attempts))


def select_usable_logs(reports: Sequence[ReplicaReport]) -> dict[str, LogState]:
    """Return the logs by replica name, without those of another cluster than the most common one."""
    logs = {report.attempt.name: report.attempt.log for report in reports if report.attempt.log}
    counts = collections.Counter(log.cluster_id for log in logs.values())
    cluster_id = max(sorted(counts), key=counts.__getitem__, default=None)
    return {name: log for name, log in logs.items() if log.cluster_id == cluster_id}


def list_current_names(reports: Sequence[ReplicaReport]) -> list[str]:
    """Name the replicas whose log has every entry that any disk shows to be committed.

    Without a faulty disk they are a majority, also beside drained replicas. So an old disk does not vote
    in a cold start that a drained replica's return would make unnecessary.
    """
    logs = select_usable_logs(reports)
    commit_index = max(
        (
            max(logs[report.attempt.name].commit_index, report.attempt.applied_index)
            for report in reports
            if report.attempt.name in logs
        ),
        default=0,
    )
    return [name for name, log in logs.items() if log.last_index >= commit_index]


def needs_database_copy(log: LogState, leader_snapshot_index: int) -> bool:
    """Whether the leader may replace the member's database by its own, which makes them no two witnesses."""
    return log.commit_index < leader_snapshot_index


def list_first_members(reports: Sequence[ReplicaReport]) -> list[str]:
    """Name the members that may start without a running quorum, given the `reports` of all replicas."""
    if not is_view_agreed(reports):
        return []
    if can_bootstrap(reports):
        return sorted(report.attempt.name for report in reports if report.attempt.is_unused)
    return _choose_cold_start(reports)


def _choose_cold_start(reports: Sequence[ReplicaReport]) -> list[str]:
    """Choose no member if too many disks are faulty.

    Exactly a majority starts, so the first quorum needs each of them. One has the newest log, which
    contains every committed entry, and one has the highest term, so that no term is used twice.
    """
    majority = get_majority(len(reports))
    logs = select_usable_logs(reports)
    if len(logs) < majority or (list_drained_names(reports) and len(list_current_names(reports)) < majority):
        return []
    attempts = {report.attempt.name: report.attempt for report in reports}
    names = sorted(logs, key=lambda name: (logs[name].position, name), reverse=True)
    if any(report.attempt.failure_count for report in reports):
        # A disk may be full, or the logs may end in different memberships: try another subset.
        view = compute_view(reports)
        names.sort(key=lambda name: hash_bytes(encode([view, name])))
    newest_name = max(names, key=lambda name: logs[name].position)
    lagging_names = [
        name for name in names if needs_database_copy(logs[name], logs[newest_name].snapshot_index)
    ]
    witnesses = [attempts[name] for name in names if name not in lagging_names]
    candidates = [attempts[name] for name in names if logs[name].position == logs[newest_name].position]
    if lagging_names and all(_count_equal_databases(item, witnesses) >= majority for item in candidates):
        names.sort(key=lambda name: attempts[name].failure_count)
    else:
        # A member that may need a copy of an unconfirmed database is the last resort, however often the
        # others fail. The newest of those logs is the least likely to need one.
        lagging_names.sort(key=lambda name: logs[name].position, reverse=True)
        names = [name for name in names if name not in lagging_names] + lagging_names
    highest_term_name = max(names, key=lambda name: logs[name].current_term)
    return list(dict.fromkeys([newest_name, highest_term_name, *names]))[:majority]


def _count_equal_databases(attempt: Attempt, witnesses: Sequence[Attempt]) -> int:
    """Count the `witnesses` whose database equals that of `attempt`, at the lower of the two revisions."""
    own = dict(attempt.database_digests)
    count = 0
    for other in (dict(witness.database_digests) for witness in witnesses):
        revision = min(max(own, default=0), max(other, default=0))
        count += revision in own and own[revision] == other.get(revision)
    return count


def plan_database_copy(reports: Sequence[ReplicaReport]) -> DatabaseCopy | None:
    """Choose a corrupt database to replace, if the `reports` of all replicas allow no cold start without it.

    etcd can send one corrupt database to every member that is far behind, so they can be a majority although
    only one disk is faulty. An intact database and the receiver's own log restore all that the receiver had.
    """
    for name, log in _select_receivers(reports).items():
        for source in _list_sources(reports):
            if max(log.snapshot_index, 1) <= source.applied_index:
                return DatabaseCopy(source, name)
    return None


def plan_log_replay(reports: Sequence[ReplicaReport]) -> LogReplay | None:
    """Choose a database to advance, if `plan_database_copy` finds none that reaches a receiver's snapshot.

    etcd flushes a database later than its log. A snapshot's entry is committed, so the newest log has it.
    """
    if plan_database_copy(reports) is not None:
        return None
    logs = select_usable_logs(reports)
    for log in _select_receivers(reports).values():
        name = max(sorted(logs), key=lambda name: logs[name].position)
        if logs[name].last_term >= log.snapshot_term and logs[name].last_index >= log.snapshot_index > 0:
            return LogReplay(name, log.snapshot_term, log.snapshot_index)
    return None


def _list_sources(reports: Sequence[ReplicaReport]) -> list[Attempt]:
    attempts = {report.attempt.name: report.attempt for report in reports}
    return [attempts[name] for name in sorted(select_usable_logs(reports))]


def _select_receivers(reports: Sequence[ReplicaReport]) -> dict[str, LogState]:
    """Return the logs, by replica name, that a cold start needs and may use with a peer's database."""
    logs = select_usable_logs(reports)
    if not logs or not is_view_agreed(reports) or list_first_members(reports):
        return {}
    attempts = sorted((report.attempt for report in reports), key=lambda attempt: attempt.name)
    newest_log = max(logs.values(), key=lambda log: log.position)
    receivers = {
        attempt.name: log
        for attempt in attempts
        if (log := attempt.log_without_database) and log.cluster_id == newest_log.cluster_id
    }
    if not receivers or len(logs) + len(receivers) < get_majority(len(reports)):
        return {}
    # A faulty disk may also have lost the end of its log, which only the other logs can make up for.
    has_all_logs = len(logs) + len(receivers) == len(reports)
    trusted_names = {attempt.name for attempt in attempts if has_all_logs or attempt.is_log_trusted}
    newest_position = max(log.position for log in receivers.values())
    # Any of the disks may be the faulty one, so no log that is left out may be newer than all others.
    return {
        name: log
        for name, log in receivers.items()
        if name in trusted_names and max(log.position, newest_log.position) >= newest_position
    }


def is_blocking_cold_start(own_report: ReplicaReport, reports: Sequence[ReplicaReport]) -> bool:
    """Whether a running member must stop, because the `reports` of all replicas rule out a quorum."""
    voter_count = sum(report.role.is_voting for report in reports)
    return voter_count < get_majority(len(reports)) and own_report.view != compute_view(reports)


def is_log_current(log: LogState, *, recorded_index: int, leader_term: int, acknowledged_index: int) -> bool:
    """Whether `log` has everything that the cluster knows its member to have stored.

    `recorded_index` is the member's applied index at its last start, and `acknowledged_index` the
    highest that it has acknowledged in `leader_term`, or 0.
    """
    if log.last_index < max(recorded_index, acknowledged_index):
        return False
    # Only a log that ends in the leader's term is known to be a prefix of the leader's log.
    return acknowledged_index == 0 or log.last_term == leader_term
