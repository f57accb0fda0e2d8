"""What the replicas know about the sites' processes. Pure: the caller supplies the time.

A process is ready from its first poll until it falls behind or is absent when a round opens.

This affects only when a round seals, when a cycle is repeated and what the status shows, so it is kept
outside the metadata store. journal/liveness.md explains the constants.
"""

import itertools
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Self

from msgspec.structs import replace

from mtfed.protocol.base import Name, Struct
from mtfed.protocol.masking import KeyOffer
from mtfed.protocol.site_api import (
    FIRST_HEARTBEAT_SECONDS,
    Caller,
    DeclineReason,
    Phase,
    PollRequest,
    compute_transfer_seconds,
)

SILENCE_TIMEOUT_SECONDS = 13.0
"""A site is absent this long after its last request."""
RECONNECT_TIMEOUT_SECONDS = 3.0
"""A site is absent this long after its connection closed, unless it has reached any replica again."""
_CATCH_UP_PHASES = (Phase.IDLE, Phase.DOWNLOADING, Phase.CATCHING_UP)
DOWNLOAD_PHASES = (Phase.DOWNLOADING, Phase.CATCHING_UP)
_SHORT_DOWNLOAD_SECONDS = 3.0
_STARTUP_PHASES = (Phase.CONNECTING, Phase.LOADING, Phase.LONG_LOAD)
_ROUND_PHASES = (Phase.TRAINING, Phase.UPLOADING)
_TRAINING_DECLINE_REASONS = (
    DeclineReason.POLICY,
    DeclineReason.TRAINING_ERROR,
    DeclineReason.OUT_OF_TIME,
    DeclineReason.UPDATE_REFUSED,
)
"""A site that delivers every validation round can give these in every training round."""
_MAXIMUM_TRANSFER_SECONDS = 30.0
_ASSUMED_KILOBITS_PER_SECOND = 1000
_PEAK_RATE_HALF_LIFE_SECONDS = 600.0
_MAXIMUM_INSTANCE_COUNT = 3
_DUPLICATE_OVERLAP_SECONDS = 5.0
"""The last request of a process that has exited can arrive this long after its successor's first."""
_MAXIMUM_CLOCK_RATIO = 2
"""A replica's clock may run this many times as fast as a site's, which also stops during a suspension."""


class Backoff(Struct, frozen=True, kw_only=True, array_like=True):
    missed_round: int = 0
    """The last round that waited for the site and got no update."""
    miss_count: int = 0
    ends_at: float = -math.inf
    overrun_seconds: float = math.inf
    """If that miss did not count: for how much of its round the site still worked on an earlier one."""
    is_slow: bool = False
    """Whether a round was sealed while the site worked, and no finishing round has timed out on it since."""


class ProcessRecord(Struct, frozen=True, kw_only=True, array_like=True):
    """What the replicas know about one process of a site. Times are on the holder's monotonic clock."""

    site_id: Name
    instance_id: int
    first_seen_at: float
    seen_at: float
    timeout_started_at: float
    """The time of the last request, the end of a poll or the closing of the connection."""
    ready_at: float = math.inf
    transfer_ends_at: float = -math.inf
    """A transfer can delay the site's requests until then, so the timeout starts no earlier."""
    is_disconnected: bool = False
    phase: Phase = Phase.IDLE
    failure_reason: DeclineReason | None = None
    installed_version: int | None = None
    handled_round: int = 0
    catch_up_round: int = 0
    """The last round during which the process fetched more than one version."""
    uplink_kilobits_per_second: int | None = None
    key_offer: KeyOffer | None = None
    observer_id: int = 0
    """Identifies the replica process that received the last request."""
    sequence: int = 0
    """Orders the changes that the observer has made."""

    # Any replica can raise these round numbers.
    delivered_round: int = 0
    declined_round: int = 0
    decline_reason: DeclineReason | None = None
    backoff: Backoff = Backoff()
    """It belongs to the site, so each new process inherits it."""

    uptime_seconds: int = 0
    """The highest `Caller.uptime_seconds`."""
    delay_seconds: float = 0.0
    """The newest request was sent at least this long before `seen_at`."""
    envelope_progress: tuple[int, int] = (0, 0)
    """The last round in which the process was a key holder, and the full batches that it has received."""
    release: tuple[int, int, int] | None = None
    offered_at: float = -math.inf
    offer_round: int = 0
    """The time and the current round of the poll that brought `key_offer`."""
    heartbeat_ends_at: float = -math.inf
    """When its last heartbeat is answered, at the latest."""
    peak_kilobits_per_second: float = 0.0
    """A decaying maximum of `uplink_kilobits_per_second`, which a busy replica lowers for every site."""
    overrun: tuple[int, float] = (0, 0.0)
    """The last round during which it worked on an earlier one, and that round's age when it last did."""
    download: tuple[int, float] = (0, 0.0)
    """The same for a download, other than a short one of the latest step."""

    @property
    def sent_at(self) -> float:
        return self.seen_at - self.delay_seconds

    @property
    def due_at(self) -> float:
        """When a running process sends its next request, at the latest."""
        first_heartbeat_at = self.timeout_started_at + FIRST_HEARTBEAT_SECONDS
        return max(first_heartbeat_at, self.heartbeat_ends_at, self.transfer_ends_at)

    @property
    def expires_at(self) -> float:
        timeout_seconds = RECONNECT_TIMEOUT_SECONDS if self.is_disconnected else SILENCE_TIMEOUT_SECONDS
        return max(self.timeout_started_at, self.transfer_ends_at) + timeout_seconds

    def shift_times(self, seconds: float) -> Self:
        """Return a copy for a clock that is `seconds` ahead."""
        return replace(
            self,
            first_seen_at=self.first_seen_at + seconds,
            seen_at=self.seen_at + seconds,
            timeout_started_at=self.timeout_started_at + seconds,
            ready_at=self.ready_at + seconds,
            transfer_ends_at=self.transfer_ends_at + seconds,
            offered_at=self.offered_at + seconds,
            heartbeat_ends_at=self.heartbeat_ends_at + seconds,
            backoff=replace(self.backoff, ends_at=self.backoff.ends_at + seconds),
        )


@dataclass(frozen=True)
class RoundContext:
    """The time, and the state of the round and of this replica at that time."""

    now: float
    round_number: int
    round_opened_at: float
    latest_version: int
    outage_started_at: float
    outage_ended_at: float
    """The last period in which this replica was down or cut off from the majority."""
    has_unreachable_peer: bool = False
    """A gateway may keep sending that replica some requests, so a running site can seem absent."""
    reconnected_at: float = -math.inf
    """When the first site returned after the outage. Until then a gateway may not have noticed its end."""
    disturbed_at: float = -math.inf
    """The last time at which a replica was late, so that it may have had requests that this one lacks."""
    snapshot_size: int = 0
    """That of the latest version."""

    @property
    def may_hide_sites(self) -> bool:
        """Whether a running site may be between two retries, which slow down while an outage lasts."""
        retry_seconds = min(SILENCE_TIMEOUT_SECONDS, self.outage_ended_at - self.outage_started_at)
        return self.now < max(self.reconnected_at, self.outage_ended_at) + retry_seconds

    @property
    def is_recovering(self) -> bool:
        """Whether running sites may not have reached a replica yet since the outage."""
        return self.now < self.outage_ended_at + SILENCE_TIMEOUT_SECONDS


class LivenessTable:
    def __init__(self, observer_id: int) -> None:
        self.observer_id = observer_id
        self.last_seen_at = -math.inf
        """The time of the newest request of any site."""
        self.is_complete = False
        """Whether every site that ran before this replica's start has had time to reconnect."""
        self._sites: dict[str, dict[int, ProcessRecord]] = {}
        self._changed_sites: set[str] = set()
        self._sequences = itertools.count(1)

    def record_request(
        self,
        caller: Caller,
        phase: Phase,
        context: RoundContext,
        *,
        poll: PollRequest | None = None,
        transfer_size: int = 0,
        uplink_kilobits_per_second: int | None = None,
    ) -> None:
        """Record a request, which may be a `poll`, and after which `transfer_size` bytes move."""
        now = context.now
        previous = self._sites.get(caller.site_id, {}).get(caller.instance_id) or ProcessRecord(
            site_id=caller.site_id,
            instance_id=caller.instance_id,
            first_seen_at=now,
            seen_at=now,
            timeout_started_at=now,
            backoff=self.get_backoff(caller.site_id),
        )
        ready_at = previous.ready_at
        if phase is Phase.CATCHING_UP:
            ready_at = math.inf
        elif context.is_recovering or self.is_reconnecting(caller.site_id, context):
            ready_at = min(ready_at, context.round_opened_at)
        elif previous.expires_at < context.round_opened_at:
            ready_at = now
        elif phase not in _STARTUP_PHASES:
            ready_at = min(ready_at, now)
        installed_version = caller.known_version.version if caller.known_version else None
        is_catching_up = phase in _CATCH_UP_PHASES and (installed_version or 0) < context.latest_version - 1
        has_overrun = phase in _ROUND_PHASES and (installed_version or 0) < context.latest_version
        overrun = (context.round_number, now - context.round_opened_at) if has_overrun else previous.overrun
        rate = uplink_kilobits_per_second or previous.uplink_kilobits_per_second
        decay = 0.5 ** (max(now - previous.seen_at, 0) / _PEAK_RATE_HALF_LIFE_SECONDS)
        transfer_ends_at = previous.transfer_ends_at
        if transfer_size or phase is not previous.phase:
            transfer_ends_at = now + _estimate_transfer_seconds(transfer_size, rate)
        self._change_process(
            previous,
            seen_at=now,
            uptime_seconds=max(previous.uptime_seconds, caller.uptime_seconds or 0),
            delay_seconds=_compute_delay_seconds(previous, caller, now),
            timeout_started_at=now + (poll.wait_seconds if poll else 0.0),
            ready_at=ready_at,
            handled_round=poll.handled_round if poll else previous.handled_round,
            key_offer=poll.key_offer if poll else previous.key_offer,
            offered_at=now if poll else previous.offered_at,
            offer_round=context.round_number if poll else previous.offer_round,
            transfer_ends_at=transfer_ends_at,
            is_disconnected=False,
            phase=phase,
            failure_reason=caller.failure_reason,
            release=caller.release,
            installed_version=installed_version,
            catch_up_round=context.round_number if is_catching_up else previous.catch_up_round,
            overrun=overrun,
            download=_update_download(previous, phase, installed_version, context),
            uplink_kilobits_per_second=rate,
            peak_kilobits_per_second=max(decay * previous.peak_kilobits_per_second, rate or 0.0),
            observer_id=self.observer_id,
            sequence=next(self._sequences),
        )

    def start_timeout(self, site_id: str, instance_id: int, now: float, *, is_disconnected: bool) -> None:
        """Record that the poll has been answered, or that the connection of the last request has closed."""
        previous = self._find_observed_process(site_id, instance_id)
        if previous and not previous.is_disconnected:
            changed = replace(previous, timeout_started_at=now, is_disconnected=is_disconnected)
            if changed.expires_at < previous.expires_at:
                self._change_process(changed, sequence=next(self._sequences))

    def start_response(self, site_id: str, instance_id: int, now: float, *, size: int) -> None:
        """Record that the response to a poll has `size` bytes. The first heartbeat follows their transfer."""
        if previous := self._find_observed_process(site_id, instance_id):
            ends_at = now + _estimate_transfer_seconds(size, previous.uplink_kilobits_per_second)
            self._change_process(
                previous, timeout_started_at=ends_at, transfer_ends_at=ends_at, sequence=next(self._sequences)
            )

    def end_transfer(self, site_id: str, instance_id: int, now: float) -> None:
        """Record that the connection of the last transfer has closed."""
        previous = self._find_observed_process(site_id, instance_id)
        if previous and previous.transfer_ends_at > now:
            self._change_process(previous, transfer_ends_at=now, sequence=next(self._sequences))

    def set_heartbeat_end(self, site_id: str, instance_id: int, ends_at: float) -> None:
        if previous := self._find_observed_process(site_id, instance_id):
            self._change_process(previous, heartbeat_ends_at=ends_at, sequence=next(self._sequences))

    def record_delivery(self, caller: Caller, round_number: int) -> None:
        if (previous := self._find_instance(caller)) and previous.delivered_round < round_number:
            self._change_process(previous, delivered_round=round_number)

    def has_delivered(self, caller: Caller, round_number: int) -> bool:
        return (
            process := self._find_instance(caller)
        ) is not None and process.delivered_round >= round_number

    def record_envelope_progress(self, caller: Caller, round_number: int, batch_count: int) -> None:
        progress = (round_number, batch_count)
        if (previous := self._find_instance(caller)) and previous.envelope_progress < progress:
            self._change_process(previous, envelope_progress=progress)

    def record_decline(self, caller: Caller, round_number: int, reason: DeclineReason) -> None:
        if (previous := self._find_instance(caller)) and previous.declined_round <= round_number:
            self._change_process(previous, declined_round=round_number, decline_reason=reason)

    def set_backoff(self, site_id: str, backoff: Backoff) -> None:
        for previous in self.list_processes([site_id]):
            self._change_process(previous, backoff=backoff)

    def get_backoff(self, site_id: str) -> Backoff:
        """An update of any of the site's processes ends its backoff."""
        backoff, delivered_round = Backoff(), 0
        for process in self._sites.get(site_id, {}).values():
            backoff = max(backoff, process.backoff, key=lambda item: item.missed_round)
            delivered_round = max(delivered_round, process.delivered_round)
        return backoff if backoff.missed_round > delivered_round else Backoff()

    def list_offline_sites(self, members: Iterable[str], context: RoundContext) -> list[str]:
        """Return the `members` without a process that has worked since the round of `context` opened."""
        return [
            site_id
            for site_id in members
            if (site_id in self._sites or not context.is_recovering)
            and not any(_has_stayed_online(process, context) for process in self.list_processes([site_id]))
        ]

    def is_silent_since_outage(self, site_id: str, context: RoundContext) -> bool:
        """Whether the site has not been seen since the outage, and is not known to have left before it."""
        if not (processes := self.list_processes([site_id])):
            return not self.is_complete
        return (
            max(item.seen_at for item in processes) < context.outage_ended_at
            and context.outage_started_at < max(item.expires_at for item in processes) <= context.now
        )

    def is_reconnecting(self, site_id: str, context: RoundContext) -> bool:
        """Whether the site is silent since the outage, but not for longer than a timeout after any other."""
        is_early = context.now < context.reconnected_at + SILENCE_TIMEOUT_SECONDS
        return is_early and self.is_silent_since_outage(site_id, context)

    def is_copy(self, caller: Caller, now: float) -> bool:
        """Whether another running process of the site has precedence: the earliest without a failure."""
        running = [item for item in self.list_processes([caller.site_id]) if now < item.expires_at]
        running.sort(key=lambda item: (item.failure_reason is not None, item.first_seen_at))
        return caller.instance_id != 0 and bool(running) and running[0].instance_id != caller.instance_id

    def list_duplicated_sites(self, *, since: float) -> list[str]:
        """Return the sites of which two processes were running at the same time, at `since` or later."""

        def is_overlapping(first: ProcessRecord, second: ProcessRecord) -> bool:
            start, end = max(first.first_seen_at, second.first_seen_at), min(first.sent_at, second.sent_at)
            are_sites = first.instance_id != 0 and second.instance_id != 0
            return are_sites and end >= since and end - start > _DUPLICATE_OVERLAP_SECONDS

        return sorted(
            site_id
            for site_id, instances in self._sites.items()
            if any(itertools.starmap(is_overlapping, itertools.combinations(instances.values(), 2)))
        )

    def has_site(self, site_id: str) -> bool:
        return site_id in self._sites

    def has_process(self, caller: Caller) -> bool:
        return caller.instance_id in self._sites.get(caller.site_id, {})

    def iterate_site_ids(self) -> Iterator[str]:
        return iter(self._sites)

    def list_processes(self, site_ids: Iterable[str]) -> list[ProcessRecord]:
        return [process for site_id in site_ids for process in self._sites.get(site_id, {}).values()]

    def take_changed_sites(self) -> set[str]:
        """Return the sites about which this replica has recorded something since the last call."""
        changed_sites, self._changed_sites = self._changed_sites, set()
        return changed_sites

    def merge_process(self, other: ProcessRecord) -> None:
        """Add what another replica has recorded. The order and the repetition of calls do not matter."""
        own = self._sites.get(other.site_id, {}).get(other.instance_id, other)
        pair = (own, other)
        if own.observer_id == other.observer_id:
            newer = max(pair, key=lambda process: process.sequence)
        else:
            newer = max(pair, key=lambda process: process.seen_at)
        declined = max(pair, key=lambda process: process.declined_round)
        offering = max(pair, key=lambda process: process.offered_at)  # A heartbeat brings no offer.
        self._store_process(
            replace(
                newer,
                first_seen_at=min(own.first_seen_at, other.first_seen_at),
                delivered_round=max(own.delivered_round, other.delivered_round),
                envelope_progress=max(own.envelope_progress, other.envelope_progress),
                key_offer=offering.key_offer,
                offered_at=offering.offered_at,
                offer_round=offering.offer_round,
                declined_round=declined.declined_round,
                decline_reason=declined.decline_reason,
                backoff=max(own.backoff, other.backoff, key=lambda backoff: backoff.missed_round),
            )
        )

    def _find_observed_process(self, site_id: str, instance_id: int) -> ProcessRecord | None:
        """Return the process, if this replica has received its last request."""
        process = self._sites.get(site_id, {}).get(instance_id)
        return process if process and process.observer_id == self.observer_id else None

    def _find_instance(self, caller: Caller) -> ProcessRecord | None:
        """A request without a known instance is attributed to the process that was seen last."""
        instances = self._sites.get(caller.site_id, {})
        latest = max(instances.values(), key=lambda process: process.seen_at, default=None)
        return instances.get(caller.instance_id, latest)

    def _change_process(self, process: ProcessRecord, **changes: object) -> None:
        self._store_process(replace(process, **changes))
        self._changed_sites.add(process.site_id)

    def _store_process(self, process: ProcessRecord) -> None:
        instances = self._sites.setdefault(process.site_id, {})
        instances[process.instance_id] = process
        self.last_seen_at = max(self.last_seen_at, process.seen_at)
        if len(instances) > _MAXIMUM_INSTANCE_COUNT:
            del instances[min(instances.values(), key=lambda other: other.expires_at).instance_id]


def is_running(process: ProcessRecord, context: RoundContext) -> bool:
    may_be_reconnecting = (
        context.is_recovering
        and process.seen_at < context.outage_ended_at
        and process.expires_at > context.outage_started_at
    )
    return (context.now < process.expires_at or may_be_reconnecting) and not process.failure_reason


def _update_download(
    previous: ProcessRecord, phase: Phase, installed_version: int | None, context: RoundContext
) -> tuple[int, float]:
    """A download lasts until the first request in another phase."""
    age_seconds = context.now - context.round_opened_at
    was_downloading = previous.phase in DOWNLOAD_PHASES and context.now < previous.expires_at
    is_behind = installed_version is None or installed_version < context.latest_version - 1
    if (phase in DOWNLOAD_PHASES or was_downloading) and (is_behind or age_seconds > _SHORT_DOWNLOAD_SECONDS):
        return context.round_number, age_seconds
    return previous.download


def _estimate_transfer_seconds(size: int, kilobits_per_second: int | None) -> float:
    seconds = compute_transfer_seconds(size, kilobits_per_second or _ASSUMED_KILOBITS_PER_SECOND)
    return min(seconds, _MAXIMUM_TRANSFER_SECONDS)


def _has_stayed_online(process: ProcessRecord, context: RoundContext) -> bool:
    if process.delivered_round >= context.round_number:
        return True
    has_failed = process.phase.is_blocked or (
        process.declined_round == context.round_number
        and process.decline_reason not in _TRAINING_DECLINE_REASONS
    )
    started_at = min(process.first_seen_at, process.sent_at - process.uptime_seconds)
    return is_running(process, context) and not has_failed and started_at <= context.round_opened_at


def _compute_delay_seconds(previous: ProcessRecord, caller: Caller, now: float) -> float:
    if caller.uptime_seconds is None:
        return 0.0
    elapsed_seconds = _MAXIMUM_CLOCK_RATIO * max(0, caller.uptime_seconds - previous.uptime_seconds)
    return max(0.0, now - previous.sent_at - elapsed_seconds)
