"""The decisions of one round: when to seal it, and when to finish it.

`RoundMachine` has no clock, socket or disk. The driver passes it the time, the receipts and the answers, and
does the I/O. No decision affects safety, so a new leader starts with a new machine.
See journal/liveness.md and journal/early-sealing.md.
"""

import enum
import itertools
import math
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

from msgspec.structs import replace

from mtfed.coordinator.cluster.schedule import get_seconds_remaining
from mtfed.coordinator.rounds import presence
from mtfed.coordinator.rounds.key_holders import compute_answer_timeout, needs_answers
from mtfed.coordinator.rounds.liveness import Backoff, LivenessTable, ProcessRecord, RoundContext, is_running
from mtfed.coordinator.rounds.pace import PaceHistory, RoundPace
from mtfed.learning.directive import get_directive
from mtfed.protocol.masking import REQUIRED_ANSWER_COUNT, KeyHolder
from mtfed.protocol.rounds import Receipt, RoundPlan

_RARE_SITE_COUNT = 10
_RARE_SITE_FRACTION = 0.25
"""A rare task has at most this many sites, and at most this fraction of the members."""
_SCAN_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True, kw_only=True)
class Seal:
    backoffs: dict[str, Backoff]
    """Those of the sites for which the round has waited in vain."""
    seconds_since_last_receipt: float


class Finish(enum.Enum):
    """What to do with a sealed round."""

    WAIT = enum.auto()
    TRY = enum.auto()
    """Commit it, but do not refuse it for a reason that another key holder's answer may remove."""
    FORCE = enum.auto()
    """Commit or refuse it."""


class RoundMachine:
    """A decision takes constant time while receipts arrive, because one awaited site suffices to wait.

    `history` is passed from each round's machine to the next, which changes it.
    """

    def __init__(
        self,
        plan: RoundPlan,
        table: LivenessTable,
        *,
        is_revoked: Callable[[str], bool],
        minimum_extension_seconds: float,
        history: PaceHistory,
    ) -> None:
        self.plan = plan
        self._table = table
        self._is_revoked = is_revoked
        self._minimum_extension_seconds = minimum_extension_seconds
        self._history, self._pace = history, RoundPace(plan, history)
        self._is_continuous = plan.settings.pace == "continuous"
        self._delivered_sites: set[str] = set()
        self._missing_sites = deque(plan.members)
        """The first was awaited at the last decision. A delivered site is removed when it becomes that."""
        self._head_receipt_counts = Counter[str]()
        self._last_receipt_at = -math.inf
        self._wait_seconds: dict[str, float] = {}
        """How long the round has waited for each site since its last receipt or this replica's outage."""
        self._slow_sites: set[str] = set()
        self._downloading_sites: set[str] = set()
        """Those for whose download the round has stayed open."""
        self._scanned_at = -math.inf
        self._cutoff_time = self._running_count = math.inf
        """They are known from the encoder quorum on."""
        self._batch_count, self._batch_received_at = 0, -math.inf

    def record_receipts(self, receipts: dict[str, Receipt], context: RoundContext) -> None:
        """`receipts` has all of the round's receipts by site, and the new ones last."""
        count, slow_round_counts = len(receipts), self._history.slow_round_counts
        for receipt in itertools.islice(reversed(receipts.values()), count - len(self._delivered_sites)):
            self._delivered_sites.add(receipt.site_id)
            self._head_receipt_counts.update(receipt.summary.tasks)
            self._pace.record_receipt(receipt)
            self._last_receipt_at, self._wait_seconds = context.now, {}
            if receipt.site_id in slow_round_counts and not self._is_slow(receipt.site_id, context):
                del slow_round_counts[receipt.site_id]
        if count >= self.plan.quorums.encoder and self._running_count == math.inf:
            self._measure_members(context)
        self._pace.measure_reference(receipts.values(), context, running_count=self._running_count)

    def decide_seal(self, context: RoundContext, *, has_outdated_quorums: Callable[[], bool]) -> Seal | None:
        """Return None while the round stays open.

        Without its encoder quorum it stays open for sites that may return, unless the administrator has
        changed something, so that the next round would have a lower one or a migrated model. An outage
        or an overload of this replica postpones its end. So does a download, if a head needs its site.
        """
        age_seconds = context.now - context.round_opened_at
        started_at = max(self._last_receipt_at, context.outage_ended_at, context.round_opened_at)
        is_scan_due = context.now >= max(started_at, self._scanned_at) + _SCAN_INTERVAL_SECONDS
        self._scanned_at = context.now if is_scan_due else self._scanned_at
        if len(self._delivered_sites) < self.plan.quorums.encoder:
            remaining_seconds = get_seconds_remaining(
                self.plan, age_seconds=age_seconds, minimum_extension_seconds=self._minimum_extension_seconds
            )
            is_obsolete = is_scan_due and not self._find_awaited_site(context) and has_outdated_quorums()
            is_due = is_obsolete or not (remaining_seconds or context.is_recovering)
            return Seal(backoffs={}, seconds_since_last_receipt=context.now - started_at) if is_due else None
        awaited_site = self._find_awaited_site(context)
        if stragglers := self._list_stragglers(context):
            self._history.straggler_rounds |= dict.fromkeys(stragglers, self.plan.round_number)
        elif awaited_site and age_seconds < self.plan.settings.deadline_seconds:
            site_ids = self.list_awaited_sites(context) if is_scan_due else [awaited_site]
            self._wait_seconds |= dict.fromkeys(site_ids, context.now - started_at)
            self._slow_sites.update(site_id for site_id in site_ids if self._is_slow(site_id, context))
            return None
        if (site_ids := self._list_downloading_sites(context)) and not (
            is_scan_due and has_outdated_quorums()
        ):
            self._wait_seconds |= dict.fromkeys(site_ids, context.now - started_at)
            self._downloading_sites.update(site_ids)
            return None
        return self._create_seal(context, context.now - started_at)

    def list_awaited_sites(self, context: RoundContext) -> list[str]:
        """Return the members that the open round waits for. It takes time in proportion to the members."""
        cutoff_time = self._compute_cutoff_time(self._list_running_processes(context), context)
        downloading = set(self._list_downloading_sites(context))
        return [
            site_id
            for site_id in self._missing_sites
            if site_id in downloading or self._is_awaited(site_id, context, cutoff_time)
        ]

    def get_download_extension(self, site_id: str, context: RoundContext) -> float:
        """Return for how much longer the round would wait for the site because of its download."""
        seconds = self._get_download_seconds(site_id, context)
        return seconds if seconds and not get_directive(self.plan).cycle.has_ended else 0.0

    def _get_download_seconds(self, site_id: str, context: RoundContext) -> float:
        if not self._lacks_head_quorum(site_id) or self._is_revoked(site_id):
            return 0.0
        if self._table.get_backoff(site_id).ends_at > context.round_opened_at:
            return 0.0
        deadlines = (
            presence.get_download_deadline(
                item, context, deadline_seconds=self.plan.settings.deadline_seconds
            )
            for item in self._table.list_processes([site_id])
            if not (self._is_continuous and presence.is_lost(item, context))
        )
        return max(max(deadlines, default=0.0) - (context.now - context.round_opened_at), 0.0)

    def _list_downloading_sites(self, context: RoundContext) -> list[str]:
        """Return the sites with a download extension, for each head whose quorum they would complete."""
        site_tasks = {
            site_id: self.plan.members[site_id].label_counts
            for site_id in self._missing_sites
            if site_id not in self._delivered_sites and self._get_download_seconds(site_id, context)
        }
        counts = Counter(task for tasks in site_tasks.values() for task in tasks)
        quorums, receipt_counts = self.plan.quorums.heads, self._head_receipt_counts
        short_tasks = {task for task in counts if 0 < quorums[task] - receipt_counts[task] <= counts[task]}
        if not short_tasks or get_directive(self.plan).cycle.has_ended:
            return []
        return [site_id for site_id, tasks in site_tasks.items() if not short_tasks.isdisjoint(tasks)]

    def decide_finish(
        self,
        context: RoundContext,
        receipts: Mapping[str, Receipt],
        answered_sites: Sequence[str],
        *,
        sealed_at: float,
        unchecked_holders: Collection[str],
    ) -> Finish:
        """The round waits for the answers that it needs, and for those of connected `unchecked_holders`."""
        if (terms := self.plan.masking) is None or len(receipts) < self.plan.quorums.encoder:
            return Finish.FORCE
        # The key holders' work grows with the number of sites, so the timeout starts when it ends.
        batch_count = sum(
            process.envelope_progress[1]
            for holder in terms.key_holders
            for process in self._iterate_holder_processes(holder)
            if process.envelope_progress[0] == terms.round_number
        )
        if batch_count > self._batch_count:
            self._batch_count, self._batch_received_at = batch_count, context.now
        waited_seconds = context.now - max(sealed_at, context.reconnected_at, self._batch_received_at)
        held_receipts = [receipts[site_id] for site_id in terms.holder_ids if site_id in receipts]
        if waited_seconds >= compute_answer_timeout(
            terms, held_receipts, self.plan.settings.deadline_seconds
        ):
            return Finish.FORCE
        silent_holders = [holder for holder in terms.key_holders if holder.site_id not in answered_sites]
        if any(
            holder.site_id in unchecked_holders and self._is_answering(holder, context)
            for holder in silent_holders
        ):
            return Finish.WAIT
        possible_count = sum(self._can_answer(holder, context) for holder in silent_holders)
        if possible_count < max(REQUIRED_ANSWER_COUNT - len(answered_sites), 1):
            return Finish.FORCE
        is_short = needs_answers(self.plan, receipt_count=len(receipts), answer_count=len(answered_sites))
        return Finish.WAIT if is_short else Finish.TRY

    def _create_seal(self, context: RoundContext, elapsed_seconds: float) -> Seal:
        backoffs = {}
        age_seconds, deadline_seconds = (
            context.now - context.round_opened_at,
            self.plan.settings.deadline_seconds,
        )
        is_past_deadline = age_seconds >= deadline_seconds
        is_past_limit = age_seconds >= presence.get_longest_round_seconds(
            context, deadline_seconds=deadline_seconds
        )
        has_timed_out = is_past_deadline and self._pace.awaits_slow_sites
        for site_id, seconds in self._wait_seconds.items():
            is_slow = self._is_slow(site_id, context) and self._pace.is_always_slow(site_id)
            is_slow |= is_past_limit and site_id in self._downloading_sites
            backoff = presence.compute_backoff(
                self._table,
                site_id,
                context,
                wait_seconds=seconds,
                is_slow=is_slow,
                is_past_deadline=is_past_deadline,
            )
            previous = self._table.get_backoff(site_id)
            if has_timed_out and previous.is_slow and backoff is None:  # A catch-up starts no backoff.
                backoff = replace(previous, missed_round=context.round_number)
            if backoff:
                was_working = previous.is_slow or self._can_deliver(site_id, context)
                backoffs[site_id] = replace(backoff, is_slow=was_working and not has_timed_out)
        self._history.slow_round_counts.update(self._slow_sites)
        self._slow_sites = set()  # The seal's write can fail, and the decision is then repeated.
        return Seal(backoffs=backoffs, seconds_since_last_receipt=elapsed_seconds)

    def _find_awaited_site(self, context: RoundContext) -> str | None:
        sites = self._missing_sites
        for _ in range(len(sites)):
            if sites[0] in self._delivered_sites:
                sites.popleft()
            elif self._is_awaited(sites[0], context, self._cutoff_time):
                return sites[0]
            else:
                sites.rotate(-1)
        return None

    def _is_awaited(self, site_id: str, context: RoundContext, cutoff_time: float) -> bool:
        """A member is awaited if it was ready when the round started, for as long as it keeps working."""
        table = self._table
        if site_id in self._delivered_sites or self._is_revoked(site_id):
            return False
        if not (processes := table.list_processes([site_id])) and context.is_recovering:
            return True
        if self._is_continuous and not self._is_starved(site_id):
            processes = [process for process in processes if not self._is_absent(process, context)]
            if table.has_site(site_id) and not processes:
                return False
        if table.is_reconnecting(site_id, context):
            return True
        backoff = table.get_backoff(site_id)
        if backoff.is_slow and self._pace.awaits_slow_sites:  # It is behind because rounds have left it out.
            return self._can_deliver(site_id, context)
        if backoff.ends_at > cutoff_time or self._is_too_slow(site_id, context):
            return False
        return any(
            is_running(process, context) and presence.is_working(process, context, cutoff_time=cutoff_time)
            for process in processes
        )

    def _can_deliver(self, site_id: str, context: RoundContext) -> bool:
        return any(
            is_running(process, context)
            and presence.can_deliver(process, context)
            and (self._is_starved(site_id) or not self._is_absent(process, context))
            for process in self._table.list_processes([site_id])
        )

    def _is_absent(self, process: ProcessRecord, context: RoundContext) -> bool:
        return presence.is_lost(process, context) or (
            presence.is_overdue(process, context, transfer_seconds=self._pace.get_transfer_seconds(process))
            and not self._lacks_head_quorum(process.site_id)
        )

    def _is_too_slow(self, site_id: str, context: RoundContext) -> bool:
        processes = self._table.list_processes([site_id])
        is_slow = self._pace.is_slow(site_id, processes, context, last_receipt_at=self._last_receipt_at)
        if not is_slow or self._is_needed(site_id):
            return False
        is_past_target = context.now - context.round_opened_at >= (self.plan.target_seconds or math.inf)
        return is_past_target or self._pace.is_always_slow(site_id)

    def _is_slow(self, site_id: str, context: RoundContext) -> bool:
        return self._pace.is_slow(site_id, self._table.list_processes([site_id]), context)

    def _list_stragglers(self, context: RoundContext) -> list[str]:
        """Return the awaited sites if the round may leave all of them out, and otherwise none."""
        if not (limit := self._pace.get_straggler_limit(context, last_receipt_at=self._last_receipt_at)):
            return []
        awaited = (item for item in self._missing_sites if self._is_awaited(item, context, self._cutoff_time))
        site_ids = list(itertools.islice(awaited, limit + 1))
        are_optional = all(
            self._pace.may_skip_straggler(item) and not self._is_needed(item) for item in site_ids
        )
        return site_ids if are_optional and len(site_ids) <= limit else []

    def _is_needed(self, site_id: str) -> bool:
        has_rare_task = not self._rare_tasks.isdisjoint(self.plan.members[site_id].label_counts)
        return has_rare_task or self._lacks_head_quorum(site_id) or self._is_starved(site_id)

    def _is_starved(self, site_id: str) -> bool:
        return presence.is_starved(self._table.get_backoff(site_id))

    def _lacks_head_quorum(self, site_id: str) -> bool:
        quorums, tasks = self.plan.quorums.heads, self.plan.members[site_id].label_counts
        return any(
            self._head_receipt_counts[task] < quorums[task] <= self._site_counts[task] for task in tasks
        )

    @cached_property
    def _site_counts(self) -> Counter[str]:
        return Counter(task for member in self.plan.members.values() for task in member.label_counts)

    @cached_property
    def _rare_tasks(self) -> set[str]:
        limit = min(_RARE_SITE_COUNT, _RARE_SITE_FRACTION * len(self.plan.members))
        return {task for task, count in self._site_counts.items() if count <= limit}

    def _measure_members(self, context: RoundContext) -> None:
        running = self._list_running_processes(context)
        self._cutoff_time = self._compute_cutoff_time(running, context)
        self._running_count = len(self._delivered_sites.union(process.site_id for process in running))

    def _list_running_processes(self, context: RoundContext) -> list[ProcessRecord]:
        return [item for item in self._table.list_processes(self.plan.members) if is_running(item, context)]

    def _compute_cutoff_time(self, running: Collection[ProcessRecord], context: RoundContext) -> float:
        """The round starts when it has opened and a quorum is ready, since it cannot end without that."""
        ready_times, quorum = sorted(process.ready_at for process in running), self.plan.quorums.encoder
        ready_at = ready_times[quorum - 1] if len(running) >= quorum else math.inf
        return max(context.round_opened_at, ready_at) + presence.READINESS_TOLERANCE_SECONDS

    def _iterate_holder_processes(self, holder: KeyHolder) -> Iterator[ProcessRecord]:
        processes = self._table.list_processes([holder.site_id])
        return (process for process in processes if process.instance_id == holder.instance_id)

    def _can_answer(self, holder: KeyHolder, context: RoundContext) -> bool:
        """Whether the process that has the key may be running."""
        processes = list(self._iterate_holder_processes(holder))
        if self._is_continuous and any(presence.is_lost(process, context) for process in processes):
            return False
        return (
            context.is_recovering
            or context.has_unreachable_peer
            or any(context.now < process.expires_at for process in processes)
            or self._table.is_silent_since_outage(holder.site_id, context)
        )

    def _is_answering(self, holder: KeyHolder, context: RoundContext) -> bool:
        """Whether the process that has the key is connected and shows no sign of a fault."""
        return any(
            presence.is_responsive(process, context)
            and not (process.failure_reason or process.phase.is_blocked)
            for process in self._iterate_holder_processes(holder)
        )
