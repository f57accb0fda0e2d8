"""When to open and when to seal a round. Pure functions: the driver supplies the time and does the I/O."""

from collections import Counter
from collections.abc import Iterable, Mapping, Set

from mtfed.protocol.rounds import Receipt, RoundPlan
from mtfed.storage.records import RoundRecord, SettingsRecord


def is_next_round_due(previous: RoundRecord, record: SettingsRecord, *, age_seconds: float) -> bool:
    """Whether to open a round after the finished round `previous`, which opened `age_seconds` ago."""
    settings = record.settings
    has_ended = settings.last_version is not None and previous.latest.version >= settings.last_version
    if record.is_paused or has_ended:
        return False
    is_first_of_epoch = previous.plan_hash is None
    return is_first_of_epoch or settings.pace == "continuous" or age_seconds >= settings.round_seconds


def get_seconds_remaining(plan: RoundPlan, *, age_seconds: float, minimum_extension_seconds: float) -> float:
    """Return the time until the deadline or, after it, until the end of the extension.

    A round that lacks its encoder quorum at the deadline is extended by one `round_seconds`, and by at
    least `minimum_extension_seconds`, so that a failover delays it instead of getting it refused.
    """
    remaining_seconds = plan.settings.deadline_seconds - age_seconds
    if remaining_seconds <= 0:
        remaining_seconds += max(plan.settings.round_seconds, minimum_extension_seconds)
    return max(remaining_seconds, 0.0)


def count_head_receipts(receipts: Iterable[Receipt]) -> Counter[str]:
    return Counter(task for receipt in receipts for task in receipt.summary.tasks)


def should_seal_round(
    plan: RoundPlan,
    receipts: Mapping[str, Receipt],
    *,
    active_sites: Set[str],
    excused_sites: Set[str],
    age_seconds: float,
    minimum_extension_seconds: float,
) -> bool:
    """Whether to seal the open round. `excused_sites` declined it or are revoked, and are not awaited."""
    if len(receipts) < plan.quorums.encoder:
        remaining_seconds = get_seconds_remaining(
            plan, age_seconds=age_seconds, minimum_extension_seconds=minimum_extension_seconds
        )
        return remaining_seconds == 0
    if age_seconds >= plan.settings.deadline_seconds:
        return True
    pending_sites = plan.members.keys() - receipts.keys() - excused_sites
    if not pending_sites.isdisjoint(active_sites):
        return False
    # Only inactive sites are pending. Wait for them if they could still complete a head's quorum.
    received_counts = count_head_receipts(receipts.values())
    pending_counts = Counter(task for site in pending_sites for task in plan.members[site].label_counts)
    return not any(
        received_counts[task] < quorum <= received_counts[task] + pending_counts[task]
        for task, quorum in plan.quorums.heads.items()
    )
