"""Which sites are running, and which of them a round waits for. Pure: the caller supplies the time.

This decides only when a round seals and what the status shows, so it is kept outside the metadata store.
journal/liveness.md explains the rules and their constants.
"""

import itertools
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Self

from msgspec.structs import replace

from mtfed.protocol.base import Name, Struct
from mtfed.protocol.site_api import Caller, DeclineReason, Phase, PollRequest

SILENCE_TIMEOUT_SECONDS = 13.0
"""A site is absent this long after its last request."""
RECONNECT_TIMEOUT_SECONDS = 3.0
"""A site is absent this long after its connection closed, unless it has reached any replica again."""
_MAXIMUM_TRANSFER_SECONDS = 30.0
_ASSUMED_KILOBITS_PER_SECOND = 1000
_MAXIMUM_MISS_COUNT = 7
_MAXIMUM_INSTANCE_COUNT = 3
_DUPLICATE_OVERLAP_SECONDS = 5.0
"""The last request of a process that has exited can arrive this long after its successor's first."""


class Observation(Struct, frozen=True, kw_only=True, array_like=True):
    """What the replicas know about one process of a site. Times are on the holder's monotonic clock."""

    site_id: Name
    instance_id: int
    first_seen_at: float
    seen_at: float
    quiet_at: float
    """The timeout starts here: at the last request, the end of a poll or the closing of the connection."""
    transfer_ends_at: float = -math.inf
    """A transfer can delay the site's requests until then, so the timeout starts no earlier."""
    is_disconnected: bool = False
    phase: Phase = Phase.IDLE
    failure_reason: DeclineReason | None = None
    installed_version: int | None = None
    handled_round: int = 0
    uplink_kilobits_per_second: int | None = None
    observer_id: int = 0
    """Identifies the replica process that received the last request."""
    sequence: int = 0
    """Orders the changes that the observer has made."""

    # Any replica can raise these round numbers.
    delivered_round: int = 0
    late_round: int = 0
    """The last round that the process joined after the round's first receipt."""
    declined_round: int = 0
    decline_reason: DeclineReason | None = None
    missed_round: int = 0
    """The last round that waited for the process and got no update."""
    miss_count: int = 0
    skipped_until: float = -math.inf

    @property
    def expires_at(self) -> float:
        timeout_seconds = RECONNECT_TIMEOUT_SECONDS if self.is_disconnected else SILENCE_TIMEOUT_SECONDS
        return max(self.quiet_at, self.transfer_ends_at) + timeout_seconds

    def shift_times(self, seconds: float) -> Self:
        """Return a copy for a clock that is `seconds` ahead."""
        names = ("first_seen_at", "seen_at", "quiet_at", "transfer_ends_at", "skipped_until")
        return replace(self, **{name: getattr(self, name) + seconds for name in names})


@dataclass(frozen=True)
class Moment:
    """The time, and the state of the round and of this replica at that time."""

    now: float
    round_number: int
    round_opened_at: float
    has_receipts: bool
    outage_started_at: float
    outage_ended_at: float
    """The last period in which this replica was down or cut off from the majority."""

    @property
    def is_recovering(self) -> bool:
        """Whether running sites may not have reached a replica yet since the outage."""
        return self.now < self.outage_ended_at + SILENCE_TIMEOUT_SECONDS


class LivenessTable:
    def __init__(self, observer_id: int) -> None:
        self.observer_id = observer_id
        self._sites: dict[str, dict[int, Observation]] = {}
        self._changed_sites: set[str] = set()
        self._sequences = itertools.count(1)

    def record_request(
        self,
        caller: Caller,
        phase: Phase,
        moment: Moment,
        *,
        poll: PollRequest | None = None,
        transfer_size: int = 0,
        uplink_kilobits_per_second: int | None = None,
    ) -> None:
        """Record a request, which may be a `poll`, and after which `transfer_size` bytes move."""
        now = moment.now
        previous = self._sites.get(caller.site_id, {}).get(caller.instance_id)
        was_absent = previous is None or previous.expires_at < moment.round_opened_at
        is_late = phase is Phase.CATCHING_UP or (was_absent and not moment.is_recovering)
        previous = previous or Observation(
            site_id=caller.site_id,
            instance_id=caller.instance_id,
            first_seen_at=now,
            seen_at=now,
            quiet_at=now,
        )
        rate = uplink_kilobits_per_second or previous.uplink_kilobits_per_second
        transfer_ends_at = previous.transfer_ends_at
        if transfer_size or phase is not previous.phase:
            transfer_seconds = transfer_size / (125 * (rate or _ASSUMED_KILOBITS_PER_SECOND))
            transfer_ends_at = now + min(transfer_seconds, _MAXIMUM_TRANSFER_SECONDS)
        self._change_observation(
            previous,
            seen_at=now,
            quiet_at=now + (poll.wait_seconds if poll else 0.0),
            handled_round=poll.handled_round if poll else previous.handled_round,
            transfer_ends_at=transfer_ends_at,
            is_disconnected=False,
            phase=phase,
            failure_reason=caller.failure_reason,
            installed_version=caller.known_version.version if caller.known_version else None,
            uplink_kilobits_per_second=rate,
            observer_id=self.observer_id,
            sequence=next(self._sequences),
            late_round=moment.round_number if is_late and moment.has_receipts else previous.late_round,
        )

    def start_timeout(self, site_id: str, instance_id: int, now: float, *, is_disconnected: bool) -> None:
        """Record that the poll has been answered, or that the connection of the last request has closed."""
        previous = self._sites.get(site_id, {}).get(instance_id)
        if previous is not None and previous.observer_id == self.observer_id and not previous.is_disconnected:
            changed = replace(previous, quiet_at=now, is_disconnected=is_disconnected)
            if changed.expires_at < previous.expires_at:
                self._change_observation(changed, sequence=next(self._sequences))

    def end_transfer(self, site_id: str, instance_id: int, now: float) -> None:
        """Record that the connection of the last transfer has closed."""
        previous = self._sites.get(site_id, {}).get(instance_id)
        if previous and previous.observer_id == self.observer_id and previous.transfer_ends_at > now:
            self._change_observation(previous, transfer_ends_at=now, sequence=next(self._sequences))

    def record_delivery(self, caller: Caller, round_number: int) -> None:
        if (previous := self._find_instance(caller)) and previous.delivered_round < round_number:
            self._change_observation(previous, delivered_round=round_number)

    def record_decline(self, caller: Caller, round_number: int, reason: DeclineReason) -> None:
        if (previous := self._find_instance(caller)) and previous.declined_round <= round_number:
            self._change_observation(previous, declined_round=round_number, decline_reason=reason)

    def record_miss(self, site_id: str, moment: Moment, *, weight: int, round_seconds: float) -> None:
        """Record that the round waited in vain. Rounds then skip the site, with exponential backoff."""
        for previous in self.list_observations([site_id]):
            count = previous.miss_count if previous.missed_round > previous.delivered_round else 0
            count = min(count + weight, _MAXIMUM_MISS_COUNT)
            self._change_observation(
                previous,
                missed_round=moment.round_number,
                miss_count=count,
                skipped_until=moment.now + (2**count - 2) * round_seconds,
            )

    def is_awaited(self, site_id: str, moment: Moment) -> bool:
        """Whether the open round waits for a member that has no receipt."""
        if site_id not in self._sites:
            return moment.is_recovering
        return any(_is_working(observation, moment) for observation in self._sites[site_id].values())

    def is_copy(self, caller: Caller, now: float) -> bool:
        """Whether another running process of the site has precedence: the earliest without a failure."""
        running = [item for item in self.list_observations([caller.site_id]) if now < item.expires_at]
        running.sort(key=lambda item: (item.failure_reason is not None, item.first_seen_at))
        return caller.instance_id != 0 and bool(running) and running[0].instance_id != caller.instance_id

    def list_duplicated_sites(self, *, since: float) -> list[str]:
        """Return the sites of which two processes were running at the same time, at `since` or later."""

        def is_overlapping(first: Observation, second: Observation) -> bool:
            start, end = max(first.first_seen_at, second.first_seen_at), min(first.seen_at, second.seen_at)
            are_sites = first.instance_id != 0 and second.instance_id != 0
            return are_sites and end >= since and end - start > _DUPLICATE_OVERLAP_SECONDS

        return sorted(
            site_id
            for site_id, instances in self._sites.items()
            if any(itertools.starmap(is_overlapping, itertools.combinations(instances.values(), 2)))
        )

    def iterate_site_ids(self) -> Iterator[str]:
        return iter(self._sites)

    def list_observations(self, site_ids: Iterable[str]) -> list[Observation]:
        return [observation for site_id in site_ids for observation in self._sites.get(site_id, {}).values()]

    def take_changed_sites(self) -> set[str]:
        """Return the sites about which this replica has recorded something since the last call."""
        changed_sites, self._changed_sites = self._changed_sites, set()
        return changed_sites

    def merge_observation(self, other: Observation) -> None:
        """Add what another replica has recorded. The order and the repetition of calls do not matter."""
        own = self._sites.get(other.site_id, {}).get(other.instance_id, other)
        pair = (own, other)
        if own.observer_id == other.observer_id:
            newer = max(pair, key=lambda observation: observation.sequence)
        else:
            newer = max(pair, key=lambda observation: observation.seen_at)
        declined = max(pair, key=lambda observation: observation.declined_round)
        missed = max(pair, key=lambda observation: observation.missed_round)
        self._store_observation(
            replace(
                newer,
                first_seen_at=min(own.first_seen_at, other.first_seen_at),
                delivered_round=max(own.delivered_round, other.delivered_round),
                late_round=max(own.late_round, other.late_round),
                declined_round=declined.declined_round,
                decline_reason=declined.decline_reason,
                missed_round=missed.missed_round,
                miss_count=missed.miss_count,
                skipped_until=missed.skipped_until,
            )
        )

    def _find_instance(self, caller: Caller) -> Observation | None:
        """A request without a known instance is attributed to the process that was seen last."""
        instances = self._sites.get(caller.site_id, {})
        latest = max(instances.values(), key=lambda observation: observation.seen_at, default=None)
        return instances.get(caller.instance_id, latest)

    def _change_observation(self, observation: Observation, **changes: object) -> None:
        self._store_observation(replace(observation, **changes))
        self._changed_sites.add(observation.site_id)

    def _store_observation(self, observation: Observation) -> None:
        instances = self._sites.setdefault(observation.site_id, {})
        instances[observation.instance_id] = observation
        if len(instances) > _MAXIMUM_INSTANCE_COUNT:
            del instances[min(instances.values(), key=lambda other: other.expires_at).instance_id]


def _is_working(observation: Observation, moment: Moment) -> bool:
    may_be_reconnecting = (
        moment.is_recovering
        and observation.seen_at < moment.outage_ended_at
        and observation.expires_at > moment.outage_started_at
    )
    if moment.now >= observation.expires_at and not may_be_reconnecting:
        return False
    has_answered = observation.handled_round >= moment.round_number
    if observation.failure_reason or has_answered or observation.declined_round == moment.round_number:
        return False
    if observation.missed_round > observation.delivered_round and moment.now < observation.skipped_until:
        return False
    if observation.late_round == moment.round_number:
        return observation.phase is Phase.UPLOADING
    return observation.phase not in (Phase.CATCHING_UP, Phase.STALLED)
