"""Whether the served model's validation loss has drifted since its cycle ended. See journal/drift-check.md.

Each site sends the change of its own loss, so an absence is no drift.
"""

import math

from msgspec.structs import replace

from mtfed.learning.learner import PlanningContext, SealedRound
from mtfed.learning.state import LearnerState, LossCheck, TaskValidation
from mtfed.tasks import create_task_type

_DRIFT_FRACTION = 0.02
"""A check's threshold is this fraction of the reported loss, plus two standard errors."""
_DRIFTED_CHECK_COUNT = 3
"""A cycle starts after this many consecutive checks beyond the threshold."""
_MAXIMUM_CHECK_INTERVAL = 144
"""A day at the default pace. The interval doubles up to this, which bounds the sums that can be averaged."""
_SHARED_NOISE_VARIANCE = 6
"""In squares of one site's constant noise, if all of a task's sites add their share."""
_UNMASKED_NOISE_VARIANCE = 3
"""The same for each site of a round without masks. It has a margin, because half of the noise is constant."""


def plan_loss_checks(state: LearnerState, context: PlanningContext) -> LearnerState:
    """A check is due after its interval if the task's label count has changed, and otherwise once a day."""
    version, validations = context.base.version, dict(state.validations)
    for task, item in state.validations.items():
        if not item.is_current or (count := context.uncapped_totals.get(task)) is None:
            continue
        check = item.loss_check or LossCheck(version=version, label_count=count)
        interval = check.interval if count != check.label_count else _MAXIMUM_CHECK_INTERVAL
        if check.drifted_count or version >= check.version + interval:
            check = replace(check, is_due=True, label_count=count)
        validations[task] = replace(item, loss_check=check)
    return replace(state, validations=validations)


def record_loss_check(item: TaskValidation, sealed: SealedRound, task: str) -> TaskValidation:
    """Return `item` with the result of the round's check of `task`, if it had one."""
    check, summary, settings = item.loss_check, item.summary, sealed.plan.settings.tasks.get(task)
    if not (check and check.is_due and settings and task in sealed.sums.tasks):
        return item
    loss = summary.subject_count * (summary.log_loss or (summary.squared_error or 0) / settings.std**2)
    noise_scale = create_task_type(settings).validation_noise_scales["loss_sum"]
    site_count = len(sealed.task_sites[task])
    variance = _SHARED_NOISE_VARIANCE if sealed.plan.masking else _UNMASKED_NOISE_VARIANCE * site_count
    error = math.sqrt(loss + summary.site_count + variance * noise_scale * noise_scale)
    sums = sealed.sums.tasks[task]["validation"]
    change = 0.0 if sums["site_count"] else float(sums["loss_sum"])  # A whole report's loss is no change.
    check = replace(
        check,
        is_due=False,
        version=sealed.plan.base_version,
        interval=min(2 * check.interval, _MAXIMUM_CHECK_INTERVAL),
        drifted_count=check.drifted_count + 1 if abs(change) > _DRIFT_FRACTION * loss + 2 * error else 0,
    )
    return replace(item, loss_check=check)


def list_shifted_tasks(state: LearnerState) -> set[str]:
    """Return the tasks whose data the sites have revised, or whose loss has drifted."""
    return set(state.cycle.revised_tasks if state.cycle else ()) | {
        task
        for task, item in state.validations.items()
        if item.loss_check and item.loss_check.drifted_count >= _DRIFTED_CHECK_COUNT
    }
