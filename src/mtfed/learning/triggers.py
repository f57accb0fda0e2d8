"""When a cycle starts. See journal/challenger-cycles.md."""

import math
from collections.abc import Mapping

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.learning.drift import list_shifted_tasks
from mtfed.learning.finishing_phase import FinishingPhase
from mtfed.learning.fits import MAXIMUM_UNFITTED_SHARE
from mtfed.learning.learner import PlanningContext
from mtfed.learning.state import Attempt, CappedCount, Cycle, LearnerState
from mtfed.protocol.learning import CycleReason
from mtfed.protocol.manifest import HeadRecord, Manifest

_GROWTH_FACTOR = 1.2
"""A cycle starts when a task delivers this multiple of the count that it had at the last start."""
_RETURN_FACTOR = 2
"""The encoder lacks labels if a task has this multiple of the mean count that the cycle trained on."""
_HEAD_RETURN_FACTOR = 1.25
"""Or the head, at this multiple of the count that it was fitted to. Absences of a tenth stay below it."""
_OUTAGE_BACKOFFS = (0, 0, 0, 36, 144, 576, 2304)
"""In versions, from the start of each failed attempt to the next one. Training itself can crash a site."""
_SLOW_SITE_BACKOFFS = (1008, 4032)
"""Those if the labels are at sites that validate but do not train: a week at the default pace, then four."""


def find_reason(state: LearnerState, context: PlanningContext) -> CycleReason | None:
    """Return why the round on `context.base` starts a cycle, if it does."""
    cycle, base = state.cycle, context.base
    if context.forgetting_count != (cycle.forgetting_count if cycle else state.forgotten_count):
        return CycleReason.FORGET
    if base.is_migration:
        return CycleReason.MIGRATION
    if cycle is None:
        return CycleReason.START
    if context.retraining_count != cycle.retraining_count:
        return CycleReason.REQUEST
    if cycle.phase == FinishingPhase.name:  # Its rounds show no more than a validation round would.
        return None
    if cycle.has_ended and has_outdated_settings(cycle, context):
        return CycleReason.SETTINGS
    if cycle.next_reason and (cycle.has_ended or state.is_migrating):
        return cycle.next_reason
    deferred_tasks = _list_deferred_tasks(cycle, context)
    due_tasks = _list_lacking_tasks(cycle, context) - deferred_tasks
    if _list_new_tasks(state, context) or any(not base.heads[task].changed_version for task in due_tasks):
        return CycleReason.NEW_TASK
    if _list_grown_tasks(cycle, context):
        return CycleReason.GROWTH
    # A site that has missed a `shift` cycle reports its revision again, which must not bypass the backoff.
    repeated_tasks = deferred_tasks.intersection(
        cycle.changed_tasks if cycle.reason is CycleReason.SHIFT else ()
    )
    if list_shifted_tasks(state) - repeated_tasks or any(
        "definition" in (base.heads[task].mismatches or ()) for task in due_tasks
    ):
        return CycleReason.SHIFT
    return CycleReason.RETURN if due_tasks or _can_restart_again(cycle, context) else None


def create_cycle(state: LearnerState, context: PlanningContext, reason: CycleReason) -> Cycle:
    """Return a cycle for `reason` at the full rate, with what it takes over from the cycle of `state`."""
    cycle = Cycle(
        base_version=context.base.version,
        peak_rate=1.0,
        reason=reason,
        retraining_count=context.retraining_count,
        forgetting_count=context.forgetting_count,
        label_counts=count_trainable_labels(state, context),
        capped_counts=_sum_capped_counts(context),
    )
    if (previous := state.cycle) is None:
        return cycle
    lacking_tasks = _list_lacking_tasks(previous, context)
    attempts = {
        task: attempt
        for task, attempt in previous.attempts.items()
        if context.retraining_count == previous.retraining_count and _has_failed(previous, context.base, task)
    }
    for task in lacking_tasks:
        count = attempts[task].count + 1 if task in attempts else 1
        attempts[task] = Attempt(count=count, label_count=previous.delivered_counts[task])
    for task in _list_new_tasks(state, context) - lacking_tasks:
        attempts[task] = Attempt(count=1, label_count=cycle.label_counts[task])
    changed_tasks = {*list_shifted_tasks(state), *_list_grown_tasks(previous, context), *lacking_tasks}
    if previous.next_reason or state.incumbent:
        changed_tasks.update(previous.changed_tasks)
    return replace(cycle, attempts=attempts, changed_tasks=tuple(sorted(changed_tasks)))


def remove_successful_attempts(cycle: Cycle, base: Manifest) -> Cycle:
    """Return `cycle` without the attempts that have succeeded, so that a later cause has no backoff."""
    attempts = {
        task: attempt
        for task, attempt in cycle.attempts.items()
        if not cycle.has_ended or _has_failed(cycle, base, task) or _awaits_repair(base.heads[task])
    }
    return replace(cycle, attempts=attempts)


def _awaits_repair(head: HeadRecord) -> bool:
    """No attempt removes a `mean` mismatch."""
    return head.is_stale or bool(head.is_outdated or {*(head.mismatches or ())} - {"mean"})


def has_outdated_settings(cycle: Cycle, context: PlanningContext) -> bool:
    """Return whether `cycle` has trained with other settings. More noise alone is no reason for a cycle."""
    old, new = context.base.settings, context.settings
    old_noise, new_noise = (
        1.0 if item.training.encoder_noise is UNSET else item.training.encoder_noise for item in (old, new)
    )
    has_changed = (
        new_noise < old_noise
        or replace(new.training, encoder_noise=UNSET) != replace(old.training, encoder_noise=UNSET)
        or (new.aggregation, new.codec) != (old.aggregation, old.codec)
    )
    return cycle.has_outdated_settings or has_changed


def count_trainable_labels(state: LearnerState, context: PlanningContext) -> dict[str, int]:
    """Return the totals of the tasks, but for those that are below their quorum and have no head."""
    untrained_tasks = {
        task for task, head in context.base.heads.items() if head.is_untrained and not state.has_head(task)
    }
    return {task: total for task, total in context.uncapped_totals.items() if task not in untrained_tasks}


def get_retry_version(cycle: Cycle, base: Manifest, task: str) -> int | None:
    """Return the version until which a cycle is deferred that would fail for `task` like the last one."""
    if not (_lacks_labels(cycle, base, task) and _has_failed(cycle, base, task)):
        return None
    head = base.heads[task]
    site_ids = {*head.site_weights, *head.withheld_sites}.difference(cycle.slow_sites)
    count = cycle.delivered_counts[task] * math.fsum(
        head.site_weights.get(site_id, 0) for site_id in site_ids
    )
    shares = {site: share for site, share in cycle.unfitted_shares.get(task, {}).items() if site in site_ids}
    able = replace(cycle, unfitted_shares={task: shares})
    can_succeed = len(site_ids) >= head.quorum and _exceeds_trained_count(able, base, task, count)
    backoffs = _OUTAGE_BACKOFFS if can_succeed and not cycle.is_encoder_incomplete else _SLOW_SITE_BACKOFFS
    version = cycle.base_version + backoffs[: cycle.attempts[task].count][-1]
    return version if base.version < version else None


def _can_restart_again(cycle: Cycle, context: PlanningContext) -> bool:
    """Return whether `cycle` continued from the incumbent for the sake of heads that it then trained."""
    if not (cycle.has_ended and cycle.outcome) or cycle.is_restart or _list_lacking_tasks(cycle, context):
        return False
    return not any(head.is_stale and head.changed_version for head in context.base.heads.values())


def _list_new_tasks(state: LearnerState, context: PlanningContext) -> set[str]:
    """A task interrupts a cycle only once. Later attempts wait for the cycle's end."""
    assert state.cycle is not None
    return count_trainable_labels(state, context).keys() - {*state.cycle.label_counts, *state.cycle.attempts}


def _list_deferred_tasks(cycle: Cycle, context: PlanningContext) -> set[str]:
    """A longer round or another quorum may let the next attempt succeed."""
    base, settings = context.base, context.settings
    if settings.deadline_seconds > base.settings.deadline_seconds or settings.tasks != base.settings.tasks:
        return set()
    return {task for task in base.heads if get_retry_version(cycle, base, task)}


def _has_failed(cycle: Cycle, base: Manifest, task: str) -> bool:
    attempt = cycle.attempts.get(task)
    return attempt is not None and _exceeds_trained_count(cycle, base, task, attempt.label_count)


def _list_lacking_tasks(cycle: Cycle, context: PlanningContext) -> set[str]:
    tasks = cycle.delivered_counts.keys() & context.uncapped_totals.keys()
    if cycle.is_encoder_incomplete and not context.can_train_encoder:
        cycle = replace(cycle, withheld_rate_sum=0)
    return {task for task in tasks if _lacks_labels(cycle, context.base, task)}


def _lacks_labels(cycle: Cycle, base: Manifest, task: str) -> bool:
    """Return whether `task` had its quorum in `base`, with labels on which the ended cycle did not train."""
    count = cycle.delivered_counts.get(task)
    return cycle.has_ended and count is not None and _exceeds_trained_count(cycle, base, task, count)


def _exceeds_trained_count(cycle: Cycle, base: Manifest, task: str, count: float) -> bool:
    head = base.heads.get(task)
    return (
        not (head and head.changed_version)
        or bool(head.is_outdated or "definition" in (head.mismatches or ()))
        or cycle.is_encoder_incomplete
        or math.fsum(cycle.unfitted_shares.get(task, {}).values()) > MAXIMUM_UNFITTED_SHARE
        or count > _RETURN_FACTOR * cycle.trained_counts.get(task, 0)
        or count > _HEAD_RETURN_FACTOR * cycle.fitted_counts.get(task, count)
    )


def _list_grown_tasks(cycle: Cycle, context: PlanningContext) -> set[str]:
    """Compare the counts of the sites of `base`, also under the cycle's cap, so no large count hides that."""

    def has_grown(task: str, initial: CappedCount) -> bool:
        site_ids = context.base.heads[task].site_weights
        counts = (context.label_counts.get(site_id, {}).get(task, 0) for site_id in site_ids)
        return sum(min(count, initial.cap) for count in counts) > _GROWTH_FACTOR * initial.total

    return {
        task
        for task in cycle.label_counts.keys() & cycle.delivered_counts.keys() & context.uncapped_totals.keys()
        if cycle.registered_counts.get(task, 0) > _GROWTH_FACTOR * cycle.label_counts[task]
        or (task in cycle.capped_counts and has_grown(task, cycle.capped_counts[task]))
    }


def _sum_capped_counts(context: PlanningContext) -> dict[str, CappedCount]:
    caps: Mapping[str, int] = {
        task: count
        for site_id, counts in context.capped_counts.items()
        for task, count in counts.items()
        if count < context.label_counts[site_id][task]
    }
    return {task: CappedCount(cap=cap, total=context.capped_totals[task]) for task, cap in caps.items()}
