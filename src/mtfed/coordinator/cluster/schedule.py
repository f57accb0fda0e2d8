"""The time until the next round, and until the end of the open one. Pure functions."""

from mtfed.protocol.rounds import RoundPlan
from mtfed.storage.records import RoundRecord, SettingsRecord

_IDLE_ROUND_SECONDS = 600.0
"""An idle federation has rounds this far apart at least. They show absences, and end a cycle's deferral."""


def get_seconds_to_next_round(
    previous: RoundRecord, record: SettingsRecord, *, age_seconds: float, changed_revision: int = 0
) -> float | None:
    """Return when a round follows the finished round `previous`, which opened `age_seconds` ago, if ever.

    `changed_revision` is that of the last change of the settings or of a site.
    """
    settings = record.settings
    has_ended = settings.last_version is not None and previous.latest.version >= settings.last_version
    if record.is_paused or has_ended:
        return None
    if previous.plan_hash and previous.is_idle and changed_revision <= previous.planned_revision:
        return max(0.0, max(settings.round_seconds, _IDLE_ROUND_SECONDS) - age_seconds)
    if previous.plan_hash is None or settings.pace == "continuous":
        return 0.0
    return max(0.0, settings.round_seconds - age_seconds)


def get_idle_seconds(previous: RoundRecord, record: SettingsRecord, *, age_seconds: float) -> float:
    """Return the time for which the schedule needs no leader after the finished round `previous`."""
    if previous.is_idle:  # A change can end that at any time.
        return 0.0
    seconds = get_seconds_to_next_round(previous, record, age_seconds=age_seconds)
    return 0.0 if seconds is None or record.migration_hash else seconds


def get_seconds_remaining(plan: RoundPlan, *, age_seconds: float, minimum_extension_seconds: float) -> float:
    """Return the time until the deadline or, after it, until the end of the extension.

    A round that lacks its encoder quorum at the deadline is extended by one `round_seconds`, and by at
    least `minimum_extension_seconds`, so that a failover delays it instead of getting it refused.
    """
    remaining_seconds = plan.settings.deadline_seconds - age_seconds
    if remaining_seconds <= 0:
        remaining_seconds += max(plan.settings.round_seconds, minimum_extension_seconds)
    return max(remaining_seconds, 0.0)
