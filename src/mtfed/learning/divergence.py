"""Restarting a model that has diverged. See journal/diverging-encoder-step.md.

No bounded step repairs weights that are many times too large. So the first round of a `divergence` cycle only
scales the encoder back to its initial size and clears the heads. The second is like a federation's first.
"""

import math

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.learning.directive import get_state
from mtfed.learning.state import Cycle, LearnerState, read_state
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition, ModelSpecification
from mtfed.protocol.learning import CycleReason, TaskState
from mtfed.protocol.manifest import HeadRecord, Manifest
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.validation import ValidationSummary

_EMBEDDING_NORM_RANGE = (0.1, 40)
"""Healthy built-in encoders measured 0.9 to 15. Release 0.3.1 measured very long embeddings as short."""
_DIVERGED_R2 = -1.0
_DIVERGED_LOG_LOSS = math.log(2)
"""No constant that a head could have learned has a higher one."""
_DIVERGED_RISK_RATIO = 0.05
"""A head that predicts no risk for a rare outcome can have a lower log loss, because logits are clipped."""
_RESTART_SIGNAL = 1.0
"""A cycle starts with at least this signal, because the labels may have changed. A weak task's running mean
falls back within the rounds in which the rate still rises."""
_STANDARD_ERROR_COUNT = 3
_LOG_LOSS_NOISE_SCALE = 10
"""A bound on the standard deviation of the noise in a summed log loss, per root of its site count."""


def has_diverged(
    definition: Definition | ModelSpecification, manifest: Manifest, reason: CycleReason
) -> bool:
    """Return whether a cycle that starts for `reason` must train the model anew.

    A third of the heads must validate far worse than a constant. After an upgrade, whose reason is `START`,
    the embeddings' norm of a built-in encoder suffices, because a task can lack metrics. A request can follow
    a change of labels, which fails heads too, so it keeps an encoder of normal size that a head still uses.
    """
    if reason not in (CycleReason.START, CycleReason.REQUEST) or definition.is_pretrained:
        return False
    norm, (smallest, largest) = read_state(manifest).embedding_norm, _EMBEDDING_NORM_RANGE
    has_wrong_scale = definition.encoder in BUILTIN_ENCODERS and bool(norm and not smallest < norm < largest)
    heads = [head for head in manifest.heads.values() if head.changed_version]
    has_failed = 3 * len(_list_failed_tasks(manifest, _DIVERGED_R2)) >= max(len(heads), 1)
    if reason is CycleReason.START:
        return has_failed or has_wrong_scale
    return has_failed and (has_wrong_scale or not any(map(_may_be_useful, heads)))


def is_restart_pending(definition: Definition | ModelSpecification, manifest: Manifest) -> bool:
    """Return whether the round on `manifest` would start or continue the reset of a diverged model."""
    cycle = read_state(manifest).cycle
    if cycle is None or cycle.head_lags is UNSET:
        return has_diverged(definition, manifest, CycleReason.START)
    if has_upgrade_found_divergence(definition, manifest):
        return True
    return not definition.is_pretrained and _get_restart_age(cycle, manifest.version) in (0, 1)


def has_upgrade_found_divergence(definition: Definition | ModelSpecification, manifest: Manifest) -> bool:
    """Return whether an upgrade's cycle has measured far too long embeddings. Release 0.2.0 had no norm."""
    cycle, norm = read_state(manifest).cycle, read_state(manifest).embedding_norm or 0
    if cycle is None or definition.is_pretrained or definition.encoder not in BUILTIN_ENCODERS:
        return False
    is_upgrading = cycle.reason is CycleReason.START and cycle.base_version > 0 and not cycle.has_ended
    return is_upgrading and norm > _EMBEDDING_NORM_RANGE[1]


def _may_be_useful(head: HeadRecord) -> bool:
    """Return whether the head scores clearly above chance, or is stale and so cannot show that."""
    summary = head.parent_validation
    if summary is None or summary.score is None:
        return head.is_stale
    chance_score = 0.0 if summary.auroc is None else 0.5
    return summary.score - _STANDARD_ERROR_COUNT * (summary.score_standard_error or 0) > chance_score


def _list_failed_tasks(manifest: Manifest, r2_limit: float) -> list[str]:
    return [
        task
        for task, head in manifest.heads.items()
        if head.changed_version and _is_worse_than_constant(head.parent_validation, r2_limit)
    ]


def _is_worse_than_constant(summary: ValidationSummary | None, r2_limit: float) -> bool:
    if summary is None or not summary.subject_count:
        return False
    if summary.log_loss is not None:
        error = _LOG_LOSS_NOISE_SCALE * math.sqrt(summary.site_count) / summary.subject_count
        ratio, z_score = summary.predicted_over_observed, summary.calibration_z_score or 0.0
        predicts_no_risk = (
            ratio is not None and ratio < _DIVERGED_RISK_RATIO and z_score < -_STANDARD_ERROR_COUNT
        )
        return predicts_no_risk or summary.log_loss - _STANDARD_ERROR_COUNT * error > _DIVERGED_LOG_LOSS
    if summary.score is None or summary.score_standard_error is None:
        return False
    return summary.score + _STANDARD_ERROR_COUNT * summary.score_standard_error < r2_limit


def list_diverged_tasks(state: LearnerState) -> tuple[str, ...]:
    """Return the tasks whose diverged head must neither train the encoder nor anchor it."""
    return tuple(task for task, record in state.tasks.items() if record.head.is_diverged)


def is_reset_round(plan: RoundPlan) -> bool:
    return _get_restart_age(get_state(plan).cycle, plan.base_version) == 0


def select_learning_state(
    base: Manifest, cycle: Cycle, *, warmup_round_count: int, has_rate_warmup: bool
) -> LearnerState:
    """Return the state for the round on `base`, without what was measured on a diverged model.

    At the start of any other cycle, a head that is worse than a constant returns to its training head.
    """
    state, new_task = read_state(base), TaskState(warmup_round_count=warmup_round_count)
    if (age := _get_restart_age(cycle, base.version)) in (0, 1):
        tasks = dict.fromkeys(state.tasks, new_task)
        changed_versions = {task: head.changed_version for task, head in base.heads.items()}
        for task, changed_version in (state.removed_heads | changed_versions).items():
            # A head changes only with its quorum, so one that has missed the reset round is cleared later.
            if age and 0 < changed_version <= cycle.base_version:
                tasks[task] = TaskState(is_diverged=True)
        return replace(state, tasks={}, embedding_norm=UNSET, expected_rms=UNSET).replace_task_fields(
            "head", tasks
        )
    if cycle.base_version != base.version:
        return state
    has_ended = state.cycle is not None and state.cycle.has_ended  # Else the rate can still be high.
    # A migration's version already has the new cycle, and all of its heads are stale.
    is_migrated = cycle.reason is CycleReason.MIGRATION and has_rate_warmup
    tasks = {
        task: replace(task_state, signal=max(task_state.signal, _RESTART_SIGNAL))
        for task in state.tasks
        if (task_state := state.get_task(task)).signal is not UNSET
        and (is_migrated or (has_ended and task not in base.stale_tasks))
    } | dict.fromkeys(_list_failed_tasks(base, 0.0), new_task)
    return state.replace_task_fields("head", tasks)


def _get_restart_age(cycle: Cycle | None, base_version: int) -> int | None:
    return base_version - cycle.base_version if cycle and cycle.reason is CycleReason.DIVERGENCE else None
