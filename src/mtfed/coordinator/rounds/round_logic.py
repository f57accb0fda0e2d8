"""When to open and when to seal a round. Pure functions: the driver supplies the time and does the I/O."""

from collections.abc import Iterable

from mtfed.coordinator.cluster.schedule import get_seconds_remaining
from mtfed.coordinator.rounds.liveness import RoundContext
from mtfed.protocol.masking import KEY_HOLDER_COUNT
from mtfed.protocol.rounds import RoundPlan
from mtfed.storage.records import RoundRecord, SettingsRecord


def get_required_site_count(previous: RoundRecord, record: SettingsRecord, *, is_masked: bool) -> int:
    """Return how many sites must have a task before a round opens after `previous`."""
    count = record.settings.minimum_site_count if previous.quorums is None else 1
    return max(count, KEY_HOLDER_COUNT) if is_masked else count


def should_seal_round(
    plan: RoundPlan,
    *,
    receipt_count: int,
    awaited_count: int,
    has_outdated_quorums: bool,
    age_seconds: float,
    minimum_extension_seconds: float,
) -> bool:
    """Whether to seal the open round, for which `awaited_count` sites are still working on an update.

    Without its encoder quorum a round stays open for sites that may return, unless the administrator has
    changed something, so that the next round would have a lower one.
    """
    if receipt_count >= plan.quorums.encoder:
        return awaited_count == 0 or age_seconds >= plan.settings.deadline_seconds
    if has_outdated_quorums and awaited_count == 0:
        return True
    remaining_seconds = get_seconds_remaining(
        plan, age_seconds=age_seconds, minimum_extension_seconds=minimum_extension_seconds
    )
    return remaining_seconds == 0


class WaitTimes:
    """How long one round has waited for each site since its last receipt."""

    def __init__(self) -> None:
        self._period: tuple[object, ...] = ()
        self._started_at = 0.0
        self.seconds: dict[str, float] = {}

    def record_awaited_sites(
        self, site_ids: Iterable[str], context: RoundContext, *, receipt_count: int
    ) -> None:
        period = (context.round_number, receipt_count, context.outage_ended_at)
        if period != self._period:
            self._period, self._started_at, self.seconds = period, context.now, {}
        else:
            self.seconds |= dict.fromkeys(site_ids, context.now - self._started_at)

    def get_elapsed_seconds(self, context: RoundContext) -> float:
        return context.now - self._started_at
