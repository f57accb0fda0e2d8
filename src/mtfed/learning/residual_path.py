"""A linear correction of a head's errors, which a cycle's last rounds add to the task's linear path.

The local steps fit each site's own mean and scale first, so the encoder learns little of what distinguishes
the sites' subjects. And its weight decay suits the tasks only on average. The correction follows one task's
gradient over all subjects. The finishing rounds count it as part of the head. See journal/residual-path.md.
"""

import math

import numpy as np
from msgspec.structs import replace

from mtfed.codec import Vector
from mtfed.codec.linear_paths import BIAS_INDEX, LIMIT_INDEX, WEIGHT_INDEXES
from mtfed.learning.linear_algebra import compute_dot, normalize_vector
from mtfed.learning.linear_path import (
    CENTER_ROW,
    DIRECTION_ROUND,
    RESIDUAL_DIRECTION_ROW,
    RESIDUAL_ROW,
    get_row_gain,
    limit_values,
)
from mtfed.learning.state import TaskRecord
from mtfed.protocol.finishing import PathState
from mtfed.tasks import TaskType
from mtfed.tasks.statistics import TaskStatistics

MOMENT_BOUND = 4.0
"""Of a subject's term of `PathState.residual_moment`. That of a high risk is many times the mean."""

_MINIMUM_EVENT_COUNT = 200
"""With fewer, the noise would allow only steps that gain nothing, and its sums would still add exposure."""
_START_ANNEALING = 0.4
"""The correction trains below this fraction of the peak rate, when the head's errors are stable."""
_FULL_STEP_ANNEALING = 0.1
"""Later steps are shorter, which averages the noise and the absences."""
_OUTCOME_BOUND = 1.2
_REGRESSION_BOUND = 3.0
"""Of a subject's gradient, in error units. A bound that clips most positives would bias the correction."""
_MINIMUM_MOMENT = 0.1
"""The assumed `PathState.residual_moment`, unless more was measured."""
_NOISE_DAMPING = 1200
"""A step's divisor gains this multiple of the noise's variance over the curvature."""
_PENALTY = 0.004
"""The ridge penalty, relative to the trace of the Hessian."""


def plan_residual(
    state: PathState, task_type: TaskType, record: TaskRecord, *, event_count: float, annealing: float
) -> PathState:
    """Return the `state` of a round whose rate is the fraction `annealing` of its cycle's peak."""
    has_events = state.residual_annealing or event_count >= _MINIMUM_EVENT_COUNT
    if annealing >= _START_ANNEALING or state.round_count <= DIRECTION_ROUND + 1 or not has_events:
        return state
    bound = _REGRESSION_BOUND if task_type.is_continuous else _OUTCOME_BOUND
    bound *= _get_error_unit(task_type, record) * math.sqrt(get_row_gain(record.head))
    return replace(state, residual_annealing=annealing, residual_bound=bound)


def advance_residual(
    state: PathState,
    path: Vector,
    sums: TaskStatistics,
    *,
    task_type: TaskType,
    record: TaskRecord,
    subject_count: float,
    noise_ratio: float,
) -> tuple[PathState, Vector]:
    """Return `state` and `path` after one gradient step. `sums` are those of `subject_count` subjects.

    A step that is too long turns the gradient toward the largest curvature, which the next round measures.
    """
    moment = max(float(sums["residual_moment"][0]) / subject_count, state.residual_moment, _MINIMUM_MOMENT)
    moment = min(moment, MOMENT_BOUND)
    curvature = get_row_gain(record.head) * subject_count * state.curvature
    noise_scale = noise_ratio * state.residual_bound / _get_error_unit(task_type, record)
    divisor = curvature * moment
    divisor += _NOISE_DAMPING * noise_scale * noise_scale / curvature
    step_size = min(math.sqrt(state.residual_annealing / _FULL_STEP_ANNEALING), 1) / divisor
    rows = path.astype(np.float64)
    weights = rows[RESIDUAL_ROW, WEIGHT_INDEXES]
    gradient = sums["residual_gradient"] / state.input_norm + _PENALTY * curvature * weights
    weights -= step_size * gradient
    rows[RESIDUAL_DIRECTION_ROW, WEIGHT_INDEXES] = normalize_vector(gradient)
    rows[RESIDUAL_ROW, BIAS_INDEX] = -compute_dot(weights, rows[CENTER_ROW, WEIGHT_INDEXES])
    rows[RESIDUAL_ROW, LIMIT_INDEX] = state.input_norm * math.sqrt(compute_dot(weights, weights))
    return replace(state, residual_moment=moment), limit_values(rows)


def _get_error_unit(task_type: TaskType, record: TaskRecord) -> float:
    return math.sqrt(record.squared_error or 1) if task_type.is_continuous else 1.0
