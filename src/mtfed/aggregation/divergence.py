"""Restarting a model that has diverged. See journal/diverging-encoder-step.md.

No bounded step repairs weights that are many times too large. So the first round of a `divergence` cycle only
scales the encoder back to its initial size and clears the heads. The second is like a federation's first.
"""

import math

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.protocol.learning import Cycle, CycleReason, LearningState, TaskState
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.validation import ValidationSummary

_DIVERGED_R2 = -1.0
_DIVERGED_LOG_LOSS = math.log(2)
"""No constant that a head could have learned has a higher one."""
_DIVERGED_RISK_RATIO = 0.05
"""A head that predicts no risk for a rare outcome can have a lower log loss, because logits are clipped."""
_STANDARD_ERROR_COUNT = 3
_LOG_LOSS_NOISE_SCALE = 10
"""A bound on the standard deviation of the noise in a summed log loss, per root of its site count."""


def has_diverged(manifest: Manifest) -> bool:
    """Return whether the validation shows most trained heads to be far worse than a constant."""
    heads = [head for head in manifest.heads.values() if head.changed_version]
    return 2 * sum(_is_far_worse_than_constant(head.parent_validation) for head in heads) > len(heads)


def _is_far_worse_than_constant(summary: ValidationSummary | None) -> bool:
    if summary is None or not summary.subject_count:
        return False
    if summary.log_loss is not None:
        error = _LOG_LOSS_NOISE_SCALE * math.sqrt(summary.site_count) / summary.subject_count
        ratio, z_score = summary.predicted_over_observed, summary.calibration_z_score or 0.0
        predicts_no_risk = (
            ratio is not None and ratio < _DIVERGED_RISK_RATIO and z_score < -_STANDARD_ERROR_COUNT
        )
        return predicts_no_risk or summary.log_loss - _STANDARD_ERROR_COUNT * error > _DIVERGED_LOG_LOSS
    if summary.r2 is None or summary.score_standard_error is None:
        return False
    return summary.r2 + _STANDARD_ERROR_COUNT * summary.score_standard_error < _DIVERGED_R2


def is_reset_round(plan: RoundPlan) -> bool:
    return _get_restart_age(plan.learning_state.cycle, plan.base_version) == 0


def select_learning_state(base: Manifest, cycle: Cycle, *, warmup_round_count: int) -> LearningState:
    """Return the state for the round on `base`, without what was measured on a diverged model."""
    if _get_restart_age(cycle, base.version) not in (0, 1):
        return base.learning_state
    tasks = dict.fromkeys(base.learning_state.tasks or (), TaskState(warmup_round_count=warmup_round_count))
    return replace(
        base.learning_state, squared_errors={}, tasks=tasks, embedding_norm=UNSET, expected_rms=UNSET
    )


def _get_restart_age(cycle: Cycle | None, base_version: int) -> int | None:
    return base_version - cycle.base_version if cycle and cycle.reason is CycleReason.DIVERGENCE else None
