"""The scales of a head and of its linear path, and their bias, from subjects that neither has trained on.

A finished output is `coefficients @ (1, path output, head output)`. Validation subjects show both scales.
A training subject shows only the path's, through the fold model that omits it. All subjects show the bias.
Each round measures gradients and curvatures at the current coefficients, which then move to their
posterior mean. See journal/finishing-rounds.md.
"""

import dataclasses
import math
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from mtfed.learning.budget_weights import BudgetWeights
from mtfed.learning.linear_algebra import (
    approximate_exponential,
    clip_eigenvalues,
    compute_dot,
    factorize_matrix,
    invert_matrix,
    multiply_arrays,
    sum_rows,
)
from mtfed.learning.linear_path import FOLD_COUNT, get_row_gain
from mtfed.learning.row_weights import estimate_largest_weight
from mtfed.protocol.finishing import FinishingState, Lender, Matrix, Triple
from mtfed.protocol.learning import TaskState
from mtfed.tasks import TaskType
from mtfed.tasks.statistics import CONSTANT_NOISE_VARIANCE, NOISE_RATIO, Doubles, TaskStatistics

ROUND_COUNT = 5
MINIMUM_EVIDENCE = 4.0
"""The `evidence` of about 1 in 20 tasks without a signal exceeds this."""

FIELDS = {
    "validation_gradient": 3,
    "fold_gradient": 2,
    "finishing_curvature": 9,
    "finishing_mean": 6,
    "fold_variance": 2,
    "fold_lender": 2,
}
"""The gradients of the validation subjects, and then of the training subjects. The upper triangles of the
curvature of all subjects, and then of the training subjects. The six sums of `MEAN_WEIGHTS`. The squares of
a training subject's standardized path output, and of its fold model's deviation from that. Its fold model's
gradient and curvature along the standardized output of the `Lender`, with `LENDER_WEIGHTS`."""
FULL_WEIGHT_NORM = 1.5
"""A row whose two standardized outputs have a larger norm gets a lower weight, whatever its label."""
INPUT_WEIGHTS = np.array([0.5, 1.0, 1.0])
"""On the standardized values in a gradient and a curvature."""
GRADIENT_BOUND = 1.6
CURVATURE_BOUND = 4.0
MEAN_WEIGHTS = np.array([1.0, 0.4, 0.7, 0.4, 0.2, 0.5])
"""On a subject's error and curvature, its squared error and curvature without the head's memory of it, its
rows, and its rows if it is a validation subject."""
MEAN_BOUND = 1.5
LENDER_WEIGHTS = np.array([1.0, 0.25])

TRANSIENT_ROUND_COUNT = 2
"""The running means start with the last of these rounds. The earlier ones have provisional units."""
_PATH_LIMITS = {False: 3.0, True: 10.0}
"""By `is_continuous`, in standard deviations of the path's output. A long stay's counts can be extreme."""
_MAXIMUM_TAIL_FACTOR = 4.0
_MAXIMUM_HEAD_SCALE = 1.5
_MAXIMUM_SCALE_STEP = 1.0
"""The largest rise of an outcome's standardized coefficient in a round. From a small scale, a Newton step
overshoots a rare outcome's, and the sums at that point would then outweigh all later ones."""
_PRIOR_SCALES = (0.2, 0.1)
"""Of the Cauchy priors of the path's and the head's standardized coefficient, times the root of the mean
curvature. The square of that product is about the fraction of a constant's loss that it removes."""
_DEFAULT_HEAD_SCALE = 0.75
_HARMLESS_SCALE = 0.04
"""A head that few validation subjects can judge keeps the first of these, or the second in the units of
`_PRIOR_SCALES` if that is less. A rare outcome's ranking gains from it, and no loss is noticeable."""
_MEMORIZING_WEIGHT, _MEMORIZING_EVENTS_PER_CODE = 0.03, 80
"""The encoder hardly memorizes a task with less weight, or with more events per code and unit of weight. The
default of such a head can be as large as its path."""
_TRUSTED_EVENTS_PER_CODE, _TRUSTED_EVENT_COUNT = 10, 400
"""With the larger of these counts, half of the default's odds go to a head that keeps all of its scale."""
_MAXIMUM_TRUSTED_SCALE = 1.25
_RARE_CURVATURE = 0.1
"""Below it, an outcome with many rows per subject has more positive subjects than events."""
_DEFAULT_ODDS = 1.5
_RANGE_ODDS = 0.5
"""The prior odds of a coefficient's default, and their rise with each prior scale in its range. A head that
explains much of its training labels does the most harm if it has only memorized them."""
_NULL_ODDS = 6.0
"""The prior odds that a task with a path has no signal at all, so that both coefficients are 0."""
_LENDER_PENALTY = 6.0
"""The part of a lender's squared z-score that is no evidence, because the same labels have selected it."""
_FOLD_ERROR = 0.11
"""The relative deviation of the path's best scale from the one that its fold models imply."""
_FOLD_DEVIATION_WEIGHT = 0.75
"""A fold model deviates more from the path on a subject that the other folds have trained on."""
_FOLD_VARIANCE_FACTOR = 1.5
"""The folds predict each other, so their errors are correlated."""
_WEIGHTED_VARIANCE_RATIO = 0.8
"""Of a gradient's variance to its curvature, under the rows' weights."""
_FITTED_DIRECTION_COUNT = 16
_FITTED_ERROR_RATIO = 0.2
"""Under a privacy budget, a head fits the sampling error in about this many directions. That error's variance
over the noise's is there this fraction of what it is in the finishing sums."""
_GRID_SIZE = 48
_SCALE_RANGE = (1e-4, 1e3)
_MAXIMUM_VALUE = 1e12
"""These two keep the state finite after faulty sums."""


def compute_output_deviation(head: TaskState) -> float:
    """Return the standard deviation of the head's output, with a floor."""
    return math.sqrt(head.output_variance + 0.01 * head.label_unit * head.label_unit)


def start_finishing(
    cycle_version: int,
    task_type: TaskType,
    head: TaskState,
    *,
    squared_error: float,
    event_count: float,
    has_path: bool,
    is_noisy: bool = False,
    lender: Lender | None = None,
) -> FinishingState:
    """Return the state with half of the head's scale, and with units from its training rounds.

    `is_noisy` means that all of the task's sites have a privacy budget.
    """
    mean, deviation = head.output_mean, compute_output_deviation(head)
    curvature = task_type.estimate_curvature(max(squared_error, head.label_variance))
    error_scale = math.sqrt(squared_error + curvature * curvature * head.output_variance)
    state = FinishingState(
        cycle_version=cycle_version,
        coefficients=(mean / 2, 0.0, 0.5),
        fold_coefficients=(mean, 0.5 * has_path, 0.0),
        basis=((1.0, 0.0, 0.0), (0.0, 2.0, 0.0), (-mean / deviation, 0.0, 1 / deviation)),
        path_limit=3.0 * has_path,
        error_scale=error_scale,
        error_limit=1.0,
        mean_error_limit=1.0,
        curvature_unit=min(4 * curvature, task_type.maximum_curvature),
        lender=lender if has_path else None,
        constant_noise_variance=CONSTANT_NOISE_VARIANCE,
    )
    return _set_limits(state, task_type, head, event_count, is_noisy=is_noisy)


def _set_limits(
    state: FinishingState, task_type: TaskType, head: TaskState, event_count: float, *, is_noisy: bool
) -> FinishingState:
    """More events afford wider limits, which bias less against outliers and long stays."""
    root, row_gain = math.sqrt(event_count), get_row_gain(head)
    largest_weight = estimate_largest_weight(head.row_ratio)
    limit = 2 * min(max(math.sqrt(root / 10), 1), 4) * row_gain * state.error_scale
    if task_type.is_continuous:  # A long tail's clipped errors are far below its standard deviation of 1.
        tail_factor = min(max(1 / state.error_scale / state.error_scale, 1), _MAXIMUM_TAIL_FACTOR)
        mean_limit = min(max(0.35 * root, 2.5), 20) * tail_factor * row_gain * state.error_scale
    elif is_noisy:  # The training rounds have balanced the noise against the clipped stays.
        limit = mean_limit = min(max((head.unit_factor or 1) / row_gain, 1), largest_weight)
    else:  # No row's error exceeds 1.
        limit = min(max(limit, (head.unit_factor or 1) / row_gain), largest_weight)
        mean_limit = min(max(0.6 * root, 2.5), 20) * row_gain * state.error_scale
        mean_limit = min(max(mean_limit, limit, 1), largest_weight)
    return replace(state, error_limit=limit, mean_error_limit=mean_limit)


@dataclass(frozen=True)
class _Measurement:
    """A quadratic model of the loss, in the coordinates of `FinishingState.coefficients`."""

    values: Doubles
    """Two curvature matrices, each followed by its linear term. Then `fold_variance`, `fold_lender`, and the
    last four `MEAN_WEIGHTS`."""

    def get_model(self, index: int, basis: Doubles) -> tuple[Doubles, Doubles]:
        """Return the curvature and the linear term of all or, for `index` 1, of the training subjects."""
        rows = self.values[12 * index : 12 * index + 12].reshape(4, 3)
        return multiply_arrays(basis, rows[:3], basis.T), multiply_arrays(basis, rows[3])

    def compute_fold_gain(self) -> float:
        """Return the path's best scale over that of one fold model.

        Both have the same covariance with new labels, so this is the ratio of their variances. It is
        `FOLD_COUNT` if the fold models are independent noise.
        """
        path_variance, deviation_variance = self.values[24:26].tolist()
        ratio = max(deviation_variance, 0) / max(path_variance, _SCALE_RANGE[0])
        return min(1 + _FOLD_DEVIATION_WEIGHT * ratio, FOLD_COUNT)


@dataclass(frozen=True, kw_only=True)
class _Posterior:
    """Of one standardized coefficient."""

    mean: float
    evidence: float
    """Twice the log likelihood ratio of the best value against 0."""
    null_ratio: float
    """The likelihood of 0 over the mean likelihood under the prior."""


def _expand_triangle(values: Doubles, size: int) -> Doubles:
    matrix, (rows, columns) = np.zeros((3, 3)), np.triu_indices(size)
    matrix[rows, columns] = matrix[columns, rows] = values
    return matrix


def _measure_round(state: FinishingState, sums: TaskStatistics, noise_ratio: float) -> _Measurement:
    *_, squared_error, curvature, count, held_out_count = (sums["finishing_mean"] / MEAN_WEIGHTS).tolist()
    count = max(count, noise_ratio * MEAN_BOUND / MEAN_WEIGHTS[-2])
    # The validation subjects are too few for their own curvature, so they get their share of everyone's.
    held_out_fraction = min(max(held_out_count, 1) / count, 1)
    gradients = state.error_limit * np.r_[sums["validation_gradient"], sums["fold_gradient"]]
    curvatures = sums["finishing_curvature"]
    models = [
        (_expand_triangle(curvatures[:6], 3), gradients[:3] / held_out_fraction, state.coefficients),
        (_expand_triangle(curvatures[6:], 2), np.append(gradients[3:], 0), state.fold_coefficients),
    ]
    inverse, parts = invert_matrix(INPUT_WEIGHTS[:, None] * np.array(state.basis)), []
    for matrix, gradient, coefficients in models:
        # The floor is the noise, and keeps each step short in a direction that the sums do not resolve.
        matrix = clip_eigenvalues(matrix) + noise_ratio * CURVATURE_BOUND / 2 * np.diag(
            INPUT_WEIGHTS * INPUT_WEIGHTS
        )
        gradient = gradient.copy()
        if not state.path_limit:  # The path's sums are then only noise.
            matrix[1] = matrix[:, 1] = gradient[1] = 0
            matrix[1, 1] = matrix[0, 0] / INPUT_WEIGHTS[0] / INPUT_WEIGHTS[0]
        matrix = state.curvature_unit * multiply_arrays(inverse, matrix, inverse.T)
        term = multiply_arrays(matrix, np.array(coefficients)) - multiply_arrays(inverse, gradient)
        parts += [*matrix, term]
    parts.append(sums["fold_variance"] + [noise_ratio * CURVATURE_BOUND, 0])
    gradient, lender_curvature = (sums["fold_lender"] / LENDER_WEIGHTS).tolist() if state.lender else (0, 0)
    lender_curvature = max(lender_curvature, noise_ratio * GRADIENT_BOUND / LENDER_WEIGHTS[1])
    parts.append([lender_curvature * state.curvature_unit, gradient * state.error_limit])
    squared_error_sum = squared_error * state.error_limit * state.error_limit
    return _Measurement(
        np.r_[*parts, squared_error_sum, curvature * state.curvature_unit, count, held_out_fraction]
    )


def advance_finishing(
    state: FinishingState,
    sums: TaskStatistics,
    *,
    task_type: TaskType,
    head: TaskState,
    event_count: float,
    task_weight: float,
    code_count: int,
    noise_ratio: float,
    subject_counts: tuple[int, int],
    weight: float,
    is_last: bool,
    budgets: BudgetWeights | None = None,
) -> FinishingState:
    """Return the state after a round, which has `weight` in the running means.

    Each sum's noise has a standard deviation of `noise_ratio` times its bound. `subject_counts` has the
    round's subjects without and with a privacy budget, and `budgets` the weights of the latter.
    """
    values, weight_sum = _measure_round(state, sums, noise_ratio).values, weight
    if state.round_count >= TRANSIENT_ROUND_COUNT:
        weight_sum += state.weight_sum
        values = np.array(state.means) + weight / weight_sum * (values - np.array(state.means))
    values = values.clip(-_MAXIMUM_VALUE, _MAXIMUM_VALUE)
    measurement, gain = _Measurement(values), weight / weight_sum
    squared_error_sum, curvature_sum, count, held_out_fraction = values[-4:].tolist()

    # The noise of both sums has the ratio of the last round's, or that of a calibrated outcome.
    mean_noise = noise_ratio * MEAN_BOUND * math.sqrt(gain)
    prior_sum = mean_noise * state.error_limit * state.error_limit / MEAN_WEIGHTS[2]
    prior_dispersion = state.error_scale * state.error_scale if task_type.is_continuous else 1.0
    dispersion = (max(squared_error_sum, 0) + prior_sum) / (
        max(curvature_sum, 0) + prior_sum / prior_dispersion
    )
    mean_curvature = max(curvature_sum, mean_noise * state.curvature_unit) / count

    matrix = measurement.get_model(0, np.eye(3))[0]
    factor = factorize_matrix(matrix / matrix[0, 0], _SCALE_RANGE[0])
    basis = invert_matrix(factor)
    # The running mean does not lower the constant noise of the sites without a privacy budget.
    constant_variance = state.constant_noise_variance * subject_counts[0] / max(sum(subject_counts), 1)
    noise_scale = noise_ratio * GRADIENT_BOUND * state.error_limit * math.sqrt(gain + constant_variance)
    variance_factor = _WEIGHTED_VARIANCE_RATIO * _estimate_variance_factor(
        count, *subject_counts, subject_variance=dispersion * mean_curvature / noise_scale / noise_scale
    )
    events_per_code = max(event_count, 1) * math.sqrt(max(head.row_ratio, 1)) / code_count
    exact_event_count = event_count * subject_counts[0] / max(sum(subject_counts), 1)
    scales, fold_scale, evidence = _estimate_scales(
        measurement,
        factor,
        has_path=state.path_limit > 0,
        held_out_fraction=held_out_fraction,
        dispersion=variance_factor * dispersion,
        noise_variance=noise_scale * noise_scale,
        loss_unit=mean_curvature / dispersion if task_type.is_continuous else mean_curvature,
        memorization=task_weight * min(1 / _MEMORIZING_WEIGHT, _MEMORIZING_EVENTS_PER_CODE / events_per_code),
        trust_odds=_compute_trust_odds(task_type, head, exact_event_count, code_count, mean_curvature),
    )
    if not task_type.is_continuous:
        previous = multiply_arrays(factor.T, np.array(state.coefficients))[1:]
        scales = previous + (scales - previous) / max(max(scales - previous) / _MAXIMUM_SCALE_STEP, 1)
        fold_scale = min(fold_scale, factor[1, 1] * state.fold_coefficients[1] + _MAXIMUM_SCALE_STEP)
    if is_last and evidence < MINIMUM_EVIDENCE:
        scales = np.zeros(2)

    # The first standardized coefficient is the mean output, which the scales leave as it is.
    error, curvature = (sums["finishing_mean"] / MEAN_WEIGHTS)[:2].tolist()
    bias_noise = budgets.compute_noise_scale(state.budget_gain) * math.sqrt(gain) if budgets else mean_noise
    curvature = max(curvature, bias_noise / MEAN_WEIGHTS[1]) * state.curvature_unit
    bias_step = error * state.mean_error_limit / curvature
    if not task_type.is_continuous:
        bias_step = min(max(bias_step, -1), 1)
    mean_output = compute_dot(factor[:, 0], np.array(state.coefficients)) - gain * bias_step
    if budgets:
        step_size = state.mean_error_limit / (mean_curvature * count) / head.label_unit
        state = _weigh_budgets(state, budgets, task_type, step_size=step_size, round_gain=gain)
    fold_matrix, fold_term = measurement.get_model(1, basis)
    fold_mean = compute_dot(factor[:, 0], np.array(state.fold_coefficients))
    fold_step = (fold_term[0] - fold_matrix[0, 1] * fold_scale) / fold_matrix[0, 0] - fold_mean
    state = replace(
        state,
        round_count=state.round_count + 1,
        coefficients=_convert_triple(multiply_arrays(basis.T, np.r_[mean_output, scales])),
        fold_coefficients=_convert_triple(
            multiply_arrays(basis.T, np.array([fold_mean + min(max(fold_step, -2), 2), fold_scale, 0]))
        ),
        basis=_convert_matrix(basis),
        error_scale=min(max(math.sqrt(dispersion * mean_curvature), _SCALE_RANGE[0]), _SCALE_RANGE[1]),
        constant_noise_variance=_compute_constant_variance(noise_ratio),
        weight_sum=weight_sum,
        means=tuple(values.tolist()),
        evidence=min(evidence, _MAXIMUM_VALUE),
    )
    if state.path_limit and state.round_count <= TRANSIENT_ROUND_COUNT:
        limit = abs(factor[1, 0]) + _PATH_LIMITS[task_type.is_continuous] * factor[1, 1]
        state = replace(state, path_limit=min(float(limit), _MAXIMUM_VALUE))
    state = _set_limits(state, task_type, head, event_count, is_noisy=not subject_counts[0])
    ratio = budgets.compute_precision_ratio(state.budget_gain) if budgets else 1.0
    # The limit that suits the exact sums would multiply the budgets' noise.
    narrow = _set_limits(state, task_type, head, event_count * ratio * ratio, is_noisy=not subject_counts[0])
    return replace(state, budget_limit_fraction=narrow.mean_error_limit / state.mean_error_limit)


def _weigh_budgets(
    state: FinishingState, budgets: BudgetWeights, task_type: TaskType, *, step_size: float, round_gain: float
) -> FinishingState:
    """Return `state` with the deviation after a round that has `round_gain`, and the next round's gain."""
    is_continuous, averaged_count = task_type.is_continuous, ROUND_COUNT + 1 - TRANSIENT_ROUND_COUNT
    budgets = dataclasses.replace(budgets, limit_fraction=state.budget_limit_fraction)
    deviation = budgets.estimate_deviation(
        state.budget_gain, step_size=step_size * math.sqrt(round_gain), is_continuous=is_continuous
    )
    gain = budgets.select_gain(step_size=step_size / math.sqrt(averaged_count), is_continuous=is_continuous)
    return replace(
        state,
        budget_gain=gain,
        bias_deviation=min(deviation, _MAXIMUM_VALUE),
        subject_weight_sum=max(state.subject_weight_sum, budgets.sum_weights(0.0)),
    )


def _compute_constant_variance(noise_ratio: float) -> float:
    """Return the variance at which the rounds' mean has as much noise as with only a quorum of sites."""
    surplus = max(noise_ratio * noise_ratio / (NOISE_RATIO * NOISE_RATIO), 1)
    return max((CONSTANT_NOISE_VARIANCE + 1 / ROUND_COUNT) / surplus - 1 / ROUND_COUNT, 0.0)


def _compute_trust_odds(
    task_type: TaskType, head: TaskState, event_count: float, code_count: int, mean_curvature: float
) -> float:
    """Return the odds that a task of little weight has too many events for memory to inflate its head."""
    rarity = 1 if task_type.is_continuous else max(_RARE_CURVATURE / mean_curvature, 1)
    ratio = event_count * min(math.sqrt(max(head.row_ratio, 1)), rarity * rarity)
    ratio /= max(_TRUSTED_EVENTS_PER_CODE * code_count, _TRUSTED_EVENT_COUNT)
    return (ratio * ratio) * (ratio * ratio)


def _estimate_variance_factor(
    weight_sum: float, exact_count: int, budget_count: int, *, subject_variance: float
) -> float:
    """Return the factor on the sampling variance of `weight_sum` exact subjects.

    A subject under a privacy budget has a low weight, which lowers that variance. But the head has trained on
    it, and has fitted as much of its sampling error as the noise lets through, which counts as more variance.
    `subject_variance` is that of one exact subject, over that of the noise.
    """
    budget_weight_sum = min(max(weight_sum - exact_count, 1), budget_count)
    squared_sum = budget_weight_sum * budget_weight_sum / max(budget_count, 1)
    odds = _FITTED_ERROR_RATIO * squared_sum * subject_variance
    squared_sum *= 1 + _FITTED_DIRECTION_COUNT * odds / (1 + odds)
    return (exact_count + squared_sum) / (exact_count + budget_weight_sum)


def _estimate_scales(
    measurement: _Measurement,
    factor: Doubles,
    *,
    has_path: bool,
    held_out_fraction: float,
    dispersion: float,
    noise_variance: float,
    loss_unit: float,
    memorization: float,
    trust_odds: float,
) -> tuple[Doubles, float, float]:
    """Return the posterior mean of the two standardized coefficients, the folds' own, and the evidence.

    The second coefficient is that of the part of the head's output that the path does not predict, so both
    have independent likelihoods.
    """

    def estimate_coefficient(curvature: float, term: float) -> tuple[float, float]:
        curvature = max(curvature, _SCALE_RANGE[0])
        return term / curvature, (dispersion * curvature + noise_variance) / (curvature * curvature)

    basis = invert_matrix(factor)
    matrix, term = (held_out_fraction * part for part in measurement.get_model(0, basis))
    path_estimate, path_variance = estimate_coefficient(matrix[1, 1], term[1])
    head_estimate, head_variance = estimate_coefficient(matrix[2, 2], term[2])
    matrix, term = measurement.get_model(1, basis)
    slope = matrix[0, 1] / matrix[0, 0]
    fold_estimate, fold_variance = estimate_coefficient(
        matrix[1, 1] - slope * matrix[0, 1], term[1] - slope * term[0]
    )
    grid, fold_variance = np.arange(_GRID_SIZE) / (_GRID_SIZE - 1), _FOLD_VARIANCE_FACTOR * fold_variance
    path = _Posterior(mean=0.0, evidence=0.0, null_ratio=0.0)
    if has_path:
        gain = measurement.compute_fold_gain()
        largest_scale = gain * max(2 * fold_estimate, 3 * math.sqrt(min(fold_variance, 1)))
        path_scales = grid * max(largest_scale, 2 * factor[2, 1])
        variances = gain * gain * fold_variance + _FOLD_ERROR * _FOLD_ERROR * path_scales * path_scales
        path = _compute_posterior(
            path_scales,
            [(path_estimate, path_variance), (gain * fold_estimate, variances)],
            _PRIOR_SCALES[0] / math.sqrt(loss_unit),
        )
    # The lender shows a signal in the embedding on all training subjects, even if the path has missed it.
    lender_estimate, lender_variance = estimate_coefficient(*measurement.values[26:28].tolist())
    lender_evidence = _WEIGHTED_VARIANCE_RATIO * lender_estimate * lender_estimate / lender_variance
    lender_evidence = max(float(lender_evidence) - _LENDER_PENALTY, 0)
    lender_ratio = float(approximate_exponential(np.array(-lender_evidence / 2)))
    signal_scale = path.mean + (1 - lender_ratio) * abs(lender_estimate)
    limit = _HARMLESS_SCALE / math.sqrt(loss_unit) + signal_scale / (1 + memorization)
    # A head that understates the path's part also understates its own. More of the path would dilute it.
    trusted_scale = min(max(path.mean / max(factor[2, 1], _SCALE_RANGE[0]), 1), _MAXIMUM_TRUSTED_SCALE)
    trust = trust_odds / (trust_odds + max(memorization, 1))
    defaults = min(_DEFAULT_HEAD_SCALE * factor[2, 2], limit), trusted_scale * factor[2, 2]
    head_scales = np.append(grid * _MAXIMUM_HEAD_SCALE * factor[2, 2], defaults)
    head = _compute_posterior(
        head_scales,
        [(head_estimate, head_variance)],
        _PRIOR_SCALES[1] / math.sqrt(loss_unit),
        (1 - trust, trust),
    )
    signal_probability = 1 / (1 + _NULL_ODDS * path.null_ratio * head.null_ratio * lender_ratio)
    path_mean, head_mean = signal_probability * path.mean, signal_probability * head.mean
    fold_scale = min(max(fold_estimate, 0), 3 * path_mean)
    if has_path:  # A noisy path can correlate with the head more than with the labels. It is not subtracted.
        path_mean = max(path_mean, head_mean * factor[2, 1] / factor[2, 2])
    return np.array([path_mean, head_mean]), fold_scale, path.evidence + head.evidence + lender_evidence


def _compute_posterior(
    grid: Doubles,
    estimates: list[tuple[float, float | Doubles]],
    prior_scale: float,
    default_shares: tuple[float, ...] = (),
) -> _Posterior:
    """`grid` has evenly spaced values from 0, and then one default for each of `default_shares`."""
    deviances = sum_rows(np.array([(grid - mean) * (grid - mean) / variance for mean, variance in estimates]))
    weights = 1 / (grid * grid + prior_scale * prior_scale)
    odds = _DEFAULT_ODDS + _RANGE_ODDS * grid[_GRID_SIZE - 1] / prior_scale
    weights[_GRID_SIZE:] = odds * math.fsum(weights[:_GRID_SIZE].tolist()) * np.array(default_shares)
    likelihoods = approximate_exponential((deviances.min() - deviances) / 2)
    total = compute_dot(weights, likelihoods)
    return _Posterior(
        mean=compute_dot(weights * likelihoods, grid) / total,
        evidence=float(deviances[0] - deviances.min()),
        null_ratio=float(likelihoods[0]) * math.fsum(weights.tolist()) / total,
    )


def _convert_triple(values: Doubles) -> Triple:
    first, second, third = values.clip(-_MAXIMUM_VALUE, _MAXIMUM_VALUE).tolist()
    return first, second, third


def _convert_matrix(matrix: Doubles) -> Matrix:
    first, second, third = map(_convert_triple, matrix)
    return first, second, third
