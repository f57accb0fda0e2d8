"""Whether a round may still expect something from one process of a site. Pure functions.

At the fixed pace a process is present until it times out. At continuous pace, where every second of a wait
delays training, it is present only until its next request is overdue. See journal/early-sealing.md.
"""

import math

from mtfed.coordinator.rounds.liveness import (
    DOWNLOAD_PHASES,
    Backoff,
    LivenessTable,
    ProcessRecord,
    RoundContext,
    is_running,
)
from mtfed.protocol.site_api import SLOWEST_BYTES_PER_SECOND, Phase

READINESS_TOLERANCE_SECONDS = 3.0
"""A process that is ready this long after the start of a round delays it by at most as much."""
REPEATED_MISS_COUNT = 2
"""The status names a site that has this many misses since its last update."""

_OVERDUE_SECONDS = 1.75
"""It covers a new connection over a long distance, and the report to the leader."""
_RECONNECTION_SECONDS = 1.0
"""The same after a closed connection, which a working site notices at once."""
_FAILOVER_SECONDS = 8.0
"""A site leaves a replica that has not answered its request for 7 s."""
_STARTUP_SECONDS = 5.0
"""Rounds that open after a process's first request wait for it until this long after that request."""
_BACKOFF_FACTORS = (2, 8, 32, 128)
"""The backoff as a multiple of the wait, by the number of misses since the site's last update."""
_MAXIMUM_BACKOFF_SECONDS = 3600.0
"""A repaired site is awaited again after this time, or after the first multiple of the wait if longer."""


def can_deliver(process: ProcessRecord, context: RoundContext) -> bool:
    """Whether a running `process` may still send the open round an update, even if it is not ready."""
    return not _has_answered(process, context) and process.phase is not Phase.STALLED


def is_working(process: ProcessRecord, context: RoundContext, *, cutoff_time: float) -> bool:
    """Whether a running `process` owes the open round an update. It must have been ready by `cutoff_time`."""
    if not can_deliver(process, context):
        return False
    if process.first_seen_at <= context.round_opened_at and _is_starting(process, context.now):
        return True
    is_ready = process.ready_at <= cutoff_time or process.phase is Phase.UPLOADING
    return is_ready and process.phase is not Phase.CATCHING_UP


def get_download_deadline(process: ProcessRecord, context: RoundContext, *, deadline_seconds: float) -> float:
    """Return the round's age until which a head can wait for `process` because of its download, or else 0.

    A download that takes over half of the time until the deadline is followed by the whole time.
    """
    round_number, ended_at = process.download
    if round_number != context.round_number or _has_answered(process, context):
        return 0.0
    if process.phase is Phase.STALLED or not is_running(process, context):
        return 0.0
    if process.phase in DOWNLOAD_PHASES:
        ended_at = context.now - context.round_opened_at
    seconds = deadline_seconds + (ended_at if ended_at > deadline_seconds / 2 else 0.0)
    return min(seconds, get_longest_round_seconds(context, deadline_seconds=deadline_seconds))


def get_longest_round_seconds(context: RoundContext, *, deadline_seconds: float) -> float:
    """It covers a snapshot on the slowest link, so that an endless download cannot stop the training."""
    return 2 * deadline_seconds + context.snapshot_size / SLOWEST_BYTES_PER_SECOND


def _has_answered(process: ProcessRecord, context: RoundContext) -> bool:
    return process.handled_round >= context.round_number or process.declined_round == context.round_number


def is_responsive(process: ProcessRecord, context: RoundContext) -> bool:
    """Whether `process` is connected, and its next request is not overdue."""
    is_on_time = context.now < min(process.expires_at, process.due_at + _OVERDUE_SECONDS)
    return is_on_time and not process.is_disconnected


def is_lost(process: ProcessRecord, context: RoundContext) -> bool:
    """Whether `process` would have made its next request by now, even by way of another replica."""
    return (
        _has_regular_requests(process)
        and context.now >= process.due_at + _FAILOVER_SECONDS
        and not context.may_hide_sites
    )


def is_overdue(process: ProcessRecord, context: RoundContext, *, transfer_seconds: float) -> bool:
    """Whether its next request is late although every replica responds. A transfer can hold that back."""
    due_at, tolerated_seconds = process.due_at + transfer_seconds, _OVERDUE_SECONDS
    if process.is_disconnected:
        due_at = process.timeout_started_at
        if process.phase is not Phase.IDLE:  # Otherwise its first heartbeat may not be due yet.
            tolerated_seconds = _RECONNECTION_SECONDS
    return (
        _has_regular_requests(process)
        and context.now >= max(due_at, process.transfer_ends_at, context.disturbed_at) + tolerated_seconds
        and not context.may_hide_sites
    )


def is_starved(backoff: Backoff) -> bool:
    """Whether the site has missed so often that the round after its `backoff` waits as at the fixed pace."""
    return backoff.miss_count == len(_BACKOFF_FACTORS)


def compute_backoff(
    table: LivenessTable,
    site_id: str,
    context: RoundContext,
    *,
    wait_seconds: float,
    is_slow: bool = False,
    is_past_deadline: bool = False,
) -> Backoff | None:
    """Return the backoff of a site that a round awaited in vain for `wait_seconds` after its last receipt.

    A wait for a catch-up or a startup is no miss, because a backoff would put the site further behind.
    Neither is a wait, after an outage of this replica, for a site that was already absent. A first miss
    does not count the time in which the site was silent, so one absence or stall costs no round after its
    end. A site that `is_slow` has already delayed earlier rounds.

    A site that began the round late, because it could not interrupt its work on a closed one, has not had
    the time until the deadline. It gets the next round too, for as long as that delay shrinks.
    """
    processes, wait_started_at = table.list_processes([site_id]), context.now - wait_seconds
    if all(item.expires_at < wait_started_at for item in processes) or (
        not is_slow and any(_is_preparing(item, context) for item in processes)
    ):
        return None
    previous = table.get_backoff(site_id)
    overrun_seconds = max(_get_overrun_seconds(item, context) for item in processes)
    tolerance = READINESS_TOLERANCE_SECONDS
    if is_past_deadline and tolerance < overrun_seconds < previous.overrun_seconds - tolerance:
        return Backoff(
            missed_round=context.round_number, miss_count=previous.miss_count, overrun_seconds=overrun_seconds
        )
    miss_count = max(previous.miss_count + 1, REPEATED_MISS_COUNT * is_slow)
    miss_count = min(miss_count, len(_BACKOFF_FACTORS))
    if miss_count == 1:
        awaited = [item for item in processes if item.first_seen_at <= wait_started_at]
        wait_seconds -= min((_get_silent_seconds(item, context.now) for item in awaited), default=0.0)
    limit_seconds = max(_MAXIMUM_BACKOFF_SECONDS, _BACKOFF_FACTORS[0] * wait_seconds)
    return Backoff(
        missed_round=context.round_number,
        miss_count=miss_count,
        ends_at=context.now + min(_BACKOFF_FACTORS[miss_count - 1] * max(wait_seconds, 0), limit_seconds),
    )


def _has_regular_requests(process: ProcessRecord) -> bool:
    """Imports, compilation and reads of the data can block a site's event loop."""
    return process.delivered_round > 0 and process.phase not in (Phase.LOADING, Phase.LONG_LOAD)


def _is_starting(process: ProcessRecord, time: float) -> bool:
    return process.first_seen_at <= time < process.first_seen_at + _STARTUP_SECONDS


def _is_preparing(process: ProcessRecord, context: RoundContext) -> bool:
    """Whether the running `process` has spent the current round on a catch-up or on its startup."""
    was_ready = process.ready_at <= context.round_opened_at + READINESS_TOLERANCE_SECONDS
    was_starting = _is_starting(process, context.round_opened_at) and not was_ready
    return is_running(process, context) and (was_starting or process.catch_up_round == context.round_number)


def _get_overrun_seconds(process: ProcessRecord, context: RoundContext) -> float:
    round_number, seconds = process.overrun
    return seconds if round_number == context.round_number and is_running(process, context) else 0.0


def _get_silent_seconds(process: ProcessRecord, now: float) -> float:
    """Return the time since the last request of an overdue process. A stall has no known start."""
    if process.is_disconnected or now >= process.due_at:
        return now - process.seen_at
    return math.inf if process.phase is Phase.STALLED else 0.0
