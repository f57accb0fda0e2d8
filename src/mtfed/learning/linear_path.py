"""Training a task's linear path: a ridge model of the filtered features. See journal/finishing-rounds.md.

Each of `FOLD_COUNT` models omits one fold of the training subjects, so every subject is held out from one of
them. They train beside the encoder, on sums of their own, and predict nothing until the finishing rounds.
The first two rounds measure the inputs' norm and mean, and the third the direction of the first step.
"""

import math

import numpy as np
from msgspec.structs import replace

from mtfed.codec import Vector
from mtfed.codec.linear_paths import (
    BIAS_INDEX,
    FILTER_COUNT,
    WEIGHT_INDEXES,
    count_codes,
    create_path,
)
from mtfed.learning.linear_algebra import approximate_exponential, compute_dot, normalize_vector, sum_rows
from mtfed.protocol.finishing import PathState
from mtfed.protocol.learning import TaskState
from mtfed.tasks import TaskType
from mtfed.tasks.statistics import BIAS_INPUT, Doubles, TaskStatistics

FOLD_COUNT = 3
FOLD_ROWS = slice(1, 1 + FOLD_COUNT)
CENTER_ROW, DIRECTION_ROW = FOLD_ROWS.stop, FOLD_ROWS.stop + 1
"""The mean input, and the unit vector along the last gradient."""
RESIDUAL_ROW, RESIDUAL_DIRECTION_ROW = DIRECTION_ROW + 1, DIRECTION_ROW + 2
"""See `mtfed.learning.residual_path`."""
NORM_ROUND, CENTER_ROUND, DIRECTION_ROUND = range(3)
CENTER_FIELD, GRADIENT_FIELD, RESIDUAL_FIELD = "path_center", "path_gradient", "residual_gradient"
CENTER_BOUND = 1.3
"""Of a subject's inputs in the `CENTER_ROUND`, relative to their RMS norm."""

_SCARCE_EVENT_COUNT = 400
"""A task with fewer events has too few validation subjects to show a moderate signal."""
_SMALL_FEDERATION_EVENT_COUNT = 8000
_SMALL_FEDERATION_EVENTS_PER_CODE = 100
"""With more events in all tasks than these two give, a path and its residual gain little."""
_MAXIMUM_STEP_NOISE = 0.15
"""The RMS by which one round's noise may move the outputs, in units of the labels' standard deviation."""
_CONSTANT_STEP_COUNT = 4
"""Later steps shrink as the inverse of their number, which averages the noise."""
_CURVATURE_GROWTH = 1.5
"""An outcome's mean curvature can exceed its squared error by this factor."""
_NULL_VARIANCE_RATIO = 1.25
"""The variance of a fold model's weight without a signal, over its variance between the folds."""
_NULL_WEIGHT_FACTOR = 0.1
_MIXTURE_ITERATION_COUNT = 20
_MAXIMUM_VALUE = 1e6
"""It keeps a path finite after faulty sums."""


def needs_path(event_count: float, *, total_event_count: float, code_count: int) -> bool:
    """Return whether a task with `event_count` gains more from a path than it costs."""
    small_count = _SMALL_FEDERATION_EVENT_COUNT + _SMALL_FEDERATION_EVENTS_PER_CODE * code_count
    return event_count < _SCARCE_EVENT_COUNT or total_event_count < small_count


def start_path(cycle_version: int, code_count: int) -> PathState:
    return PathState(cycle_version=cycle_version, input_norm=math.sqrt(code_count))


def list_path_fields(state: PathState, code_count: int) -> dict[str, int]:
    """Return the lengths of the round's sums. A gradient has each fold's weights and bias."""
    input_size = FILTER_COUNT * code_count
    if state.round_count == NORM_ROUND:
        return {"path_moment": 1}
    if state.round_count == CENTER_ROUND:
        return {CENTER_FIELD: input_size}
    fields = {"path_moment": 1, GRADIENT_FIELD: FOLD_COUNT * (input_size + 1)}
    residual_fields = {RESIDUAL_FIELD: input_size, "residual_moment": 1}
    return fields | residual_fields if state.residual_annealing else fields


def get_gradient_bound(state: PathState) -> float:
    return state.error_limit * math.hypot(1, BIAS_INPUT) * math.sqrt(FOLD_COUNT - 1)


def get_vector_bounds(state: PathState) -> dict[str, float]:
    """Return the largest norm of one subject's term, for each field that has a value for each input."""
    return {
        CENTER_FIELD: CENTER_BOUND,
        GRADIENT_FIELD: get_gradient_bound(state),
        RESIDUAL_FIELD: state.residual_bound,
    }


def get_row_gain(head: TaskState) -> float:
    """Return the factor on a subject's gradient for its several rows."""
    return math.sqrt(math.sqrt(max(head.row_ratio, 1)))


def advance_path(
    state: PathState,
    path: Vector | None,
    sums: TaskStatistics,
    *,
    task_type: TaskType,
    head: TaskState,
    squared_error: float,
    subject_count: float,
    noise_ratio: float,
    code_count: int,
) -> tuple[PathState, Vector]:
    """Return the state and the path after a round in which `subject_count` subjects gave `sums`.

    Each sum's noise has a standard deviation of `noise_ratio` times its bound.
    """
    rows = create_path(RESIDUAL_DIRECTION_ROW + 1, code_count).astype(np.float64)
    if state.round_count > NORM_ROUND and path is not None:
        rows[:] = path
    noise_scale = noise_ratio / subject_count
    if state.round_count == NORM_ROUND:
        # A row's term is s / (1 + s), where s is its squared norm over that of `state`.
        mean = min(max(float(sums["path_moment"][0]) / subject_count, noise_scale, 1e-3), 0.9)
        state = replace(state, input_norm=state.input_norm * math.sqrt(mean / (1 - mean)))
    elif state.round_count == CENTER_ROUND:
        center = _shrink_center(sums[CENTER_FIELD] / subject_count, CENTER_BOUND * noise_scale)
        rows[CENTER_ROW, WEIGHT_INDEXES] = state.input_norm * center
        rows[RESIDUAL_DIRECTION_ROW, WEIGHT_INDEXES] = normalize_vector(center)
        rows[FOLD_ROWS, BIAS_INDEX] = head.output_mean
        curvature = task_type.estimate_curvature(_CURVATURE_GROWTH * squared_error)
        # A tight bound lowers the noise, and a wide one the bias against long stays.
        width = min(math.sqrt(subject_count * min(squared_error, 0.25) / code_count), 2)
        width = max(width * get_row_gain(head), 1)
        state = replace(
            state,
            input_norm=state.input_norm * math.sqrt(max(1 - compute_dot(center, center), 0.1)),
            error_limit=width * math.sqrt(squared_error),
            curvature=curvature,
        )
        noise = math.sqrt(task_type.estimate_curvature(squared_error)) * get_gradient_bound(state)
        state = replace(state, step_size=_MAXIMUM_STEP_NOISE / (noise_ratio * noise))
    else:
        # The prior gives the output a variance of 1 for an outcome, and twice the errors' for a regression.
        penalty = squared_error / 2 if task_type.is_continuous else 1.0
        curvature = get_row_gain(head) * subject_count * state.curvature * (1 - 1 / FOLD_COUNT)
        variance = max(float(sums["path_moment"][0]) / subject_count, 0) * get_moment_unit(code_count)
        state = _take_step(state, rows, sums[GRADIENT_FIELD], curvature, variance, min(penalty, 1.0))
    return replace(state, round_count=state.round_count + 1), limit_values(rows)


def limit_values(rows: Doubles) -> Vector:
    return rows.clip(-_MAXIMUM_VALUE, _MAXIMUM_VALUE).astype(np.float32)


def get_moment_unit(code_count: int) -> float:
    """Return the largest square of a subject's scaled inputs along the path's direction that counts."""
    return min(0.25 + 5 / code_count, 2.0)


def _shrink_center(center: Doubles, noise_scale: float) -> Doubles:
    """Return the James-Stein estimate of each filter's means over the codes."""
    means = center.reshape(-1, FILTER_COUNT)
    filter_means = sum_rows(means) / len(means)
    deviations = means - filter_means
    variances = np.maximum(sum_rows(deviations * deviations) / len(means), noise_scale * noise_scale)
    shrunk: Doubles = filter_means + (1 - noise_scale * noise_scale / variances) * deviations
    return shrunk.ravel()


def _take_step(
    state: PathState, rows: Doubles, sums: Doubles, curvature: float, variance: float, penalty: float
) -> PathState:
    """Change `rows` in place. `variance` is that of the inputs along their direction, and limits the step."""
    gradients, step_number = sums.reshape(FOLD_COUNT, -1), state.round_count - DIRECTION_ROUND
    bias_steps = np.clip(gradients[:, -1] / BIAS_INPUT / curvature, -1, 1)
    decay = min(_CONSTANT_STEP_COUNT / max(step_number, 1), 1)
    rows[FOLD_ROWS, BIAS_INDEX] -= 0.7 * decay * bias_steps
    gradients = gradients[:, :-1] + penalty * state.input_norm * rows[FOLD_ROWS, WEIGHT_INDEXES]
    rows[DIRECTION_ROW, WEIGHT_INDEXES] = normalize_vector(sum_rows(gradients))
    if not step_number:
        return state
    step_size = min(state.step_size, 1 / (curvature * variance + penalty))
    rows[FOLD_ROWS, WEIGHT_INDEXES] -= decay * step_size / state.input_norm * gradients
    return replace(state, step_size=step_size)


def create_fold_models(path: Vector) -> Doubles:
    """Return a row of a path for each fold, whose mean output is about 0. Its limit is not set.

    If a filter's weights are a few large ones among noise, the noise is shrunk.
    """
    weights = path[FOLD_ROWS, WEIGHT_INDEXES].astype(np.float64)
    deviations = (weights - sum_rows(weights) / FOLD_COUNT).reshape(-1, FILTER_COUNT)
    null_variances = _NULL_VARIANCE_RATIO * sum_rows(deviations * deviations) / (FOLD_COUNT - 1)
    weights_by_code = weights.reshape(FOLD_COUNT, -1, FILTER_COUNT).swapaxes(0, 1)
    squares = weights_by_code * weights_by_code / (null_variances / count_codes(path) + 1e-30)
    factors = _NULL_WEIGHT_FACTOR + (1 - _NULL_WEIGHT_FACTOR) * _estimate_signal_probabilities(squares)
    models = create_path(FOLD_COUNT, count_codes(path)).astype(np.float64)
    models[:, WEIGHT_INDEXES] = (factors * weights_by_code).swapaxes(0, 1).reshape(FOLD_COUNT, -1)
    models[:, BIAS_INDEX] = [-compute_dot(model, path[CENTER_ROW].astype(np.float64)) for model in models]
    return models


def _estimate_signal_probabilities(squares: Doubles) -> Doubles:
    """Fit a mixture of a standard normal distribution and a wider one along the first axis, by EM."""
    fractions = np.full(squares.shape[1:], 0.1)
    variances = np.maximum(1 + (sum_rows(squares) / len(squares) - 1) / fractions, 2)
    for _ in range(_MIXTURE_ITERATION_COUNT):
        null_ratios = np.sqrt(variances) * approximate_exponential(squares / 2 * (1 / variances - 1))
        probabilities: Doubles = fractions / (fractions + (1 - fractions) * null_ratios)
        fractions = (sum_rows(probabilities) + 0.5) / (len(squares) + 1)
        variances = np.maximum(sum_rows(probabilities * squares) / sum_rows(probabilities), 2)
    return probabilities
