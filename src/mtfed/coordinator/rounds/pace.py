"""Which working sites a round at continuous pace stops waiting for. Pure; see journal/early-sealing.md."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from functools import cached_property

from mtfed.coordinator.rounds.liveness import ProcessRecord, RoundContext, is_running
from mtfed.protocol.rounds import Receipt, RoundPlan
from mtfed.protocol.site_api import compute_transfer_seconds

_REFERENCE_FRACTION = 0.8
"""The time in which this fraction of the running members delivers is the round's reference time."""
_SLOW_FACTOR = 2.0
_MARGIN_SECONDS = 0.5
"""A site is slow beyond that multiple of the reference site's computation, this margin and its transfers."""
_SLOW_GAP_FRACTION, _STRAGGLER_GAP_FRACTION = 0.25, 0.05
"""Of the time until the last receipt: how long after it a slow site, and a straggler, is still awaited."""
_MINIMUM_GAP_SECONDS = 0.35
_MINIMUM_COMPUTATION_FRACTION = 1 / 3
"""Of the reference time. The rest is at most taken for transfers, whose time is only an estimate."""
_TOLERATED_SLOW_ROUND_COUNT = 2
"""A site that was slow in fewer of its last rounds is awaited until the round's target time at least."""
_TRANSFER_FACTOR = 1.5
_LONGEST_TRANSFER_FACTOR = 2.0
"""A step and an update take these multiples of the time of an update: usually, and with a margin."""
_SLOWEST_KILOBITS_PER_SECOND = 500
"""A slower link gets only the time of this one."""
_STRAGGLER_INTERVAL = 100
"""A round leaves out one of this many members as a straggler, and a site one of this many rounds, at most."""
_MAXIMUM_STRAGGLER_SHARE = 0.05
"""A site that has more of the subjects is never left out as a straggler."""


@dataclass
class PaceHistory:
    """What one round passes to the next. A new leader starts without it."""

    slow_round_counts: Counter[str] = field(default_factory=Counter)
    """By site, its slow rounds since it last delivered in time."""
    straggler_rounds: dict[str, int] = field(default_factory=dict)
    """By site, the last round that left it out as a straggler."""


class RoundPace:
    """A **slow** site needs far longer than others of its size. A **straggler** is only among the last."""

    def __init__(self, plan: RoundPlan, history: PaceHistory) -> None:
        self._plan, self._history = plan, history
        self._update_size = 0
        self._reference_seconds = self._computation_seconds = math.inf
        """The reference time, and its part without transfers. `measure_reference` sets both."""

    def record_receipt(self, receipt: Receipt) -> None:
        self._update_size = max(self._update_size, receipt.size)

    def measure_reference(
        self, receipts: Collection[Receipt], context: RoundContext, *, running_count: float
    ) -> None:
        is_due = self._reference_seconds == math.inf and len(receipts) >= _REFERENCE_FRACTION * running_count
        if is_due and self._plan.settings.pace == "continuous":
            seconds = self._reference_seconds = context.now - context.round_opened_at
            transfers = [
                _TRANSFER_FACTOR * self._get_upload_seconds(receipt.uplink_kilobits_per_second or math.inf)
                for receipt in receipts
            ]
            self._computation_seconds = max(
                seconds - _select_reference(transfers), _MINIMUM_COMPUTATION_FRACTION * seconds
            )

    def is_slow(
        self,
        site_id: str,
        processes: Sequence[ProcessRecord],
        context: RoundContext,
        *,
        last_receipt_at: float = -math.inf,
    ) -> bool:
        """A site that was not ready at the opening has only the reference time.

        Any other is not slow soon after `last_receipt_at`, because it then delays the round by little.
        No site is slow in an evaluation, for which it reads its events again, however long their history.
        """
        if self._reference_seconds == math.inf or context.may_hide_sites or self._plan.evaluation:
            return False
        seconds = self._reference_seconds
        if any(item.ready_at <= context.round_opened_at and is_running(item, context) for item in processes):
            transfer_seconds = max(map(self.get_transfer_seconds, processes))
            seconds = max(seconds, _SLOW_FACTOR * self._estimate_computation(site_id) + transfer_seconds)
            seconds = max(seconds, (1 + _SLOW_GAP_FRACTION) * (last_receipt_at - context.round_opened_at))
            seconds = max(seconds, self._plan.slow_site_seconds)
        return context.now - max(context.round_opened_at, context.disturbed_at) >= seconds + _MARGIN_SECONDS

    def is_always_slow(self, site_id: str) -> bool:
        return self._history.slow_round_counts[site_id] >= _TOLERATED_SLOW_ROUND_COUNT

    @property
    def awaits_slow_sites(self) -> bool:
        """Whether the round waits until its deadline, even for a site whose slowness has caused a backoff."""
        return self._plan.slow_site_seconds >= self._plan.settings.deadline_seconds

    def get_straggler_limit(self, context: RoundContext, *, last_receipt_at: float) -> int:
        """Return how many stragglers the round may leave out now: none until the receipts have paused."""
        if (
            self._plan.target_seconds is None
            or self._plan.evaluation
            or self.awaits_slow_sites
            or context.may_hide_sites
        ):
            return 0
        target_time = context.round_opened_at + self._plan.target_seconds + _MARGIN_SECONDS
        gap_seconds = max(
            _STRAGGLER_GAP_FRACTION * (last_receipt_at - context.round_opened_at), _MINIMUM_GAP_SECONDS
        )
        if context.now < max(target_time, max(last_receipt_at, context.disturbed_at) + gap_seconds):
            return 0
        return len(self._plan.members) // _STRAGGLER_INTERVAL

    def may_skip_straggler(self, site_id: str) -> bool:
        last_round = self._history.straggler_rounds.get(site_id, -math.inf)
        # A seal whose write has failed is decided again.
        is_recent = 0 < self._plan.round_number - last_round < _STRAGGLER_INTERVAL
        return not is_recent and self._get_subject_share(site_id) <= _MAXIMUM_STRAGGLER_SHARE

    def get_transfer_seconds(self, process: ProcessRecord) -> float:
        return _LONGEST_TRANSFER_FACTOR * self._get_upload_seconds(process.uplink_kilobits_per_second or 0)

    def _get_upload_seconds(self, kilobits_per_second: float) -> float:
        return compute_transfer_seconds(
            self._update_size, max(kilobits_per_second, _SLOWEST_KILOBITS_PER_SECOND)
        )

    def _estimate_computation(self, site_id: str) -> float:
        """A large site has proportionally longer, up to the target time, for which the plan limits its rows.

        Beyond that its time grows with the root of its size, or with its percentage of all subjects.
        """
        seconds, ratio = (
            self._computation_seconds,
            self._subject_counts[site_id] / self._reference_subject_count,
        )
        factor = max(math.sqrt(ratio), 100 * self._get_subject_share(site_id))
        return max(
            seconds, min(ratio * seconds, max(self._plan.target_seconds or math.inf, factor * seconds))
        )

    def _get_subject_share(self, site_id: str) -> float:
        return self._subject_counts[site_id] / self._total_subject_count

    @cached_property
    def _subject_counts(self) -> dict[str, int]:
        return {
            site_id: max([*member.label_counts.values(), *member.uncapped_counts.values()])
            for site_id, member in self._plan.members.items()
        }

    @cached_property
    def _total_subject_count(self) -> int:
        return sum(self._subject_counts.values())

    @cached_property
    def _reference_subject_count(self) -> float:
        return _select_reference(self._subject_counts.values())


def _select_reference(values: Collection[float]) -> float:
    return sorted(values)[math.ceil(_REFERENCE_FRACTION * len(values)) - 1]
