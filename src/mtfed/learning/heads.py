"""A head's step, from the sum of its sites' terms. See journal/summed-heads.md.

The sum has the gradient over all rows, so the head's fixed point is that of pooled training, however the
subjects are split. It also has the curvature along the bias and a few *probes*: the head, its training
head and its last steps. The step is a Newton step in their span, and a gradient step outside it.

Inside this module, embeddings are divided by their mean norm, and weights are multiplied by it.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from mtfed.codec import Model, Vector, get_head, get_training_head, split_head
from mtfed.codec.outputs import split_model
from mtfed.learning.attendance import track_attendance
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.lending import Prior, create_prior
from mtfed.learning.linear_algebra import (
    clip_eigenvalues,
    compute_dot,
    invert_matrix,
    multiply_arrays,
    orthonormalize_vectors,
)
from mtfed.learning.row_weights import estimate_largest_weight, estimate_noisy_row_ratio
from mtfed.learning.schedule import RESTART_PEAK_RATE, compute_head_rate
from mtfed.learning.training_heads import compute_training_gains, step_training_head
from mtfed.protocol.definition import Layout
from mtfed.protocol.learning import Attendance, TaskSettings, TaskState
from mtfed.protocol.outputs import get_task_name
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import (
    BIAS_INPUT,
    CLIPPED_FACTOR,
    ERROR_LIMIT,
    NOISE_SCALE,
    NORM_FACTOR,
    OMITTED_INPUT,
    PROBE_COUNT,
    Doubles,
    TaskStatistics,
    compute_noise_scale,
)

WARMUP_ROUND_COUNT = 2
"""A new head follows its training head for this many rounds. Newton's method diverges from further away."""

_HALF_KEPT_EVENT_COUNT = 100
"""With this many events, a new head has half the weights of its training head."""
_MINIMUM_SQUARED_ERROR = 1e-4
"""The sites divide by a task's squared error, so it must be positive."""
_MINIMUM_ERROR_FRACTION = 0.4
"""Of an outcome's `label_variance`. The squared error counts its events, and so sets its weight and its
noise. Neither must vanish when the encoder separates the classes."""
_DAMPING = 0.03
"""The addition to the Hessian's diagonal, relative to its mean eigenvalue."""
_NOISE_DAMPING = 2.0
"""A further addition, relative to the noise in the gradient."""
_TRACE_FRACTION = 0.25
"""Outside the probes, no direction is assumed to have more than this fraction of the remaining curvature."""
_MEAN_SHRINKAGE = 1.5
HALF_GAIN_ABSENT_FRACTION = 0.03
"""With this fraction of the subjects absent, a bias keeps half of its gain beyond the head's rate."""
_OMITTED_ERROR_VARIANCE = 0.005
"""The expected square of the part of a bias's error that `omitted_error` has."""
_EXCESS_ERROR_LIMIT = 9.0
"""In standardized labels. A higher one adds more noise to a small federation's mean than it removes bias."""
_MAXIMUM_CURVATURE_RATIO = 1.5
"""Of all of a regression's subjects to their bounded terms, unless the head is far from its labels."""
_ORDINARY_NOISE_VARIANCE = 1.5
"""The constants here suit the noise of all of a task's sites, if two thirds of them add `NOISE_SCALE`."""
_CLIPPED_NOISE_RATIO = 2.0
"""The target of a task's `clipped_sum`, relative to its noise."""
_BUDGET_NOISE_FRACTION = 0.3
"""The part of the budgets' noise that counts in that target. All of it would clip a fifth of a risk."""
_BUDGET_PRIOR_WEIGHT = 0.3
"""The damping of a budget's noise regularizes a head too."""
_UNIT_CHANGE_RANGE = (0.9, 2.0)
_MAXIMUM_UNIT_FACTOR = 8.0
"""At this factor, a regression's bound is about that of the standardized labels themselves."""
_MAXIMUM_OUTCOME_FACTOR = 16.0
_NORM_CHANGE_VARIANCE = 0.06
"""The expected square of the relative change of the embeddings' mean norm in one round."""
_MAXIMUM_NORM_RATIO = 2.0
"""No head steps while the embeddings are this much longer than the plan assumes. The step would overshoot."""


@dataclass(frozen=True, kw_only=True)
class FreshHead:
    head: Vector
    training_head: Vector
    state: TaskState
    squared_error: float
    lending_tasks: tuple[str, ...]


def get_excess_limit(squared_error: float | None) -> float:
    """Return the largest error beyond a regression's bound that counts toward its bias, in error units.

    `squared_error` is that of clipped errors, so a long tail has a low one, and needs more units.
    """
    return min(max(_EXCESS_ERROR_LIMIT / ERROR_LIMIT / math.sqrt(squared_error or 1), 2.5), 12)


def create_probes(head: Vector | Doubles, training_head: Vector, state: TaskState) -> Doubles:
    """Return `PROBE_COUNT` rows, each of which is orthonormal or zero."""
    size = len(head) - 1
    steps = [np.frombuffer(step, np.int8).astype(np.float64) for step in state.steps if len(step) == size]
    vectors = [
        split_head(head).weights[0].astype(np.float64),
        split_head(training_head).weights[0].astype(np.float64),
        *steps,
        *[np.zeros(size)] * PROBE_COUNT,
    ]
    return orthonormalize_vectors(vectors[:PROBE_COUNT])


def update_heads(
    layout: Layout,
    plan: RoundPlan,
    parent: Model,
    sums: Mapping[str, TaskStatistics],
    delivered: Mapping[str, float],
) -> dict[str, FreshHead]:
    """Return the next state of each output in `sums`. `delivered` has each task's fraction of subjects."""
    fractions = {output: delivered[get_task_name(output)] for output in sums}
    sums = {
        output: add_surplus_noise(plan, get_task_name(output), terms, fractions[output])
        for output, terms in sums.items()
    }
    pooled_row = sum(
        (sums[output]["head"]["bias_curvatures"] for output in sorted(sums)), np.zeros(layout.head_size)
    )
    pooled_mean = BIAS_INPUT * pooled_row[:-1] / max(pooled_row[-1], 2 * _get_largest_noise_scale(sums))
    assumed_norm = get_state(plan).embedding_norm or 0
    has_norm = (measure_embedding_norm(plan, sums) or 0) < _MAXIMUM_NORM_RATIO * assumed_norm
    base, gains = split_model(parent), compute_training_gains(plan)
    return {
        output: _update_head(
            layout,
            plan,
            base,
            output,
            terms,
            pooled_mean,
            fractions[output],
            task_heads=parent.heads,
            has_norm=has_norm,
            training_gain=gains.get(get_task_name(output), 1.0),
        )
        for output, terms in sums.items()
    }


def add_surplus_noise(
    plan: RoundPlan, task: str, terms: TaskStatistics, delivered_fraction: float
) -> TaskStatistics:
    """Return `terms` with the `excess_noise_variance` of the sites beyond the few that share the noise."""
    site_count = sum(
        task in member.label_counts and member.noise_scope != "none" for member in plan.members.values()
    )
    variance = delivered_fraction * site_count / plan.noise_site_counts[task]
    terms = terms.copy()
    terms["excess_noise_variance"] += max(variance / _ORDINARY_NOISE_VARIANCE - 1, 0)
    return terms


def measure_embedding_norm(plan: RoundPlan, sums: Mapping[str, TaskStatistics]) -> float | None:
    """Return the posterior mean norm of the embeddings. With 100 subjects, its noise is half of it."""
    previous = get_state(plan).embedding_norm or None
    if not sums:
        return previous
    norm_sum = math.fsum(float(terms["head"]["norm_sum"]) for terms in sums.values()) / NORM_FACTOR
    count = max(math.fsum(max(float(terms["subject_count"]), 0) for terms in sums.values()), 1)
    noise_scales = [compute_noise_scale(terms) / NORM_FACTOR / count for terms in sums.values()]
    noise_variance = _ORDINARY_NOISE_VARIANCE * math.fsum(scale * scale for scale in noise_scales)
    change = norm_sum / count - 1
    # A change beyond 3 standard deviations of the noise widens its own prior.
    variance = (_NORM_CHANGE_VARIANCE if previous else 1) + max(change * change - 9 * noise_variance, 0)
    return (previous or 1) * min(max(1 + change * variance / (variance + noise_variance), 0.25), 4)


def _get_largest_noise_scale(sums: Mapping[str, TaskStatistics]) -> float:
    return max(map(compute_noise_scale, sums.values()), default=NOISE_SCALE)


def _get_settings(plan: RoundPlan, output: str) -> TaskSettings:
    return plan.settings.tasks[get_task_name(output)]


def _adapt_unit_factor(plan: RoundPlan, output: str, state: TaskState, terms: TaskStatistics) -> float:
    """Return the next `unit_factor`, at which the bound biases the gradient about as much as the noise does.

    A binary error is at most 1, so only a subject with several rows can exceed the bound.
    """
    settings, noise_scale = _get_settings(plan, output), compute_noise_scale(terms)
    is_continuous = create_task_type(settings).is_continuous
    if not is_continuous and get_task_name(output) in plan.budget_only_tasks:
        noise_scale = max(_BUDGET_NOISE_FRACTION * noise_scale, NOISE_SCALE)
    target = _CLIPPED_NOISE_RATIO * noise_scale
    excess = float(terms["clipped_sum"])
    change = math.sqrt(math.sqrt((abs(excess) if is_continuous else max(excess, 0)) / target))
    factor = (state.unit_factor or 1.0) * min(max(change, _UNIT_CHANGE_RANGE[0]), _UNIT_CHANGE_RANGE[1])
    outcome_limit = min(estimate_largest_weight(state.row_ratio), _MAXIMUM_OUTCOME_FACTOR)
    return max(min(factor, _MAXIMUM_UNIT_FACTOR if is_continuous else outcome_limit), 1.0)


def _update_head(
    layout: Layout,
    plan: RoundPlan,
    parent: Model,
    output: str,
    terms: TaskStatistics,
    pooled_mean: Doubles,
    delivered_fraction: float,
    *,
    task_heads: Mapping[str, Vector],
    has_norm: bool,
    training_gain: float,
) -> FreshHead:
    settings, subject_count = _get_settings(plan, output), max(float(terms["subject_count"]), 1)
    mean_embedding = (get_state(plan).embedding_norm or 1) * pooled_mean
    training_head = step_training_head(
        get_training_head(layout, parent, output),
        terms["training_delta"] / subject_count,
        gain=training_gain,
        mean_embedding=mean_embedding,
    )
    # Without a decay the training head grows as the encoder shrinks, which cancels the regularization.
    split_head(training_head).weights[0] *= (
        1 - plan.settings.aggregation.unquantized_decay_ratio * get_directive(plan).weight_decay
    )
    state = (
        get_state(plan).get_task(output)
        if output in parent.heads
        else TaskState(warmup_round_count=WARMUP_ROUND_COUNT)
    )
    head: Vector | Doubles = get_head(layout, parent, output)
    prior = create_prior(layout, plan, parent, task_heads, output).scale_precision(
        _compute_prior_weight(plan, get_task_name(output), subject_count / delivered_fraction)
    )
    squared_error_sum = max(float(terms["squared_error_sum"]), compute_noise_scale(terms))
    squared_error = _estimate_squared_error(plan, output, state, squared_error_sum / subject_count)
    if state.warmup_round_count and state.label_deviation:
        split_head(training_head).bias[0] = state.label_mean or 0.0
    if state.warmup_round_count:
        state = replace(state, label_variance=min(state.label_variance or math.inf, squared_error))
        # The training head of a task with few events is mostly noise, which the steps would remove slowly.
        kept_fraction = squared_error_sum / (squared_error_sum + _HALF_KEPT_EVENT_COUNT)
        mean_output = (get_state(plan).embedding_norm or 1) * compute_dot(
            pooled_mean, split_head(training_head).weights[0]
        )
        head = np.append(
            kept_fraction * split_head(training_head).weights[0],
            split_head(training_head).bias[0] + (1 - kept_fraction) * mean_output,
        )
        state = replace(state, warmup_round_count=state.warmup_round_count - 1)
    elif state.row_ratio and has_norm:  # Else the terms had provisional units.
        step, output_variance = _compute_step(
            plan,
            output,
            head,
            create_probes(head, get_training_head(layout, parent, output), state),
            terms,
            prior,
            pooled_mean,
        )
        head = head + compute_head_rate(settings, get_directive(plan).rate) * delivered_fraction * step
        state = _record_attendance(plan, output, state, terms, squared_error, delivered_fraction)
        split_head(head).bias[0] += _compute_bias_step(plan, output, state, terms, delivered_fraction)
        direction = np.rint(127 * step[:-1] / (np.abs(step[:-1]).max() or 1)).astype(np.int8).tobytes()
        steps = (direction, *state.steps)[: PROBE_COUNT - 2]
        state = replace(state, steps=steps, output_variance=output_variance)
    elif not state.steps and (cycle := get_state(plan).cycle) and cycle.peak_rate > RESTART_PEAK_RATE:
        # The head would lag an encoder that still moves fast. Sites with a budget train no training head.
        head = training_head if split_head(training_head).weights[0].any() else head
    if output in parent.heads:
        state = replace(state, unit_factor=_adapt_unit_factor(plan, output, state, terms))
    state = replace(
        state,
        output_mean=compute_dot(mean_embedding, split_head(head).weights[0].astype(np.float64))
        + float(split_head(head).bias[0]),
    )
    if not create_task_type(settings).is_continuous:
        squared_error = max(squared_error, _MINIMUM_ERROR_FRACTION * state.label_variance)
    row_ratio = float(terms["row_count"]) / subject_count
    if settings.horizons_days and get_task_name(output) not in plan.budget_only_tasks:
        row_ratio = estimate_noisy_row_ratio(float(terms["row_count"]), subject_count)
    return FreshHead(
        head=head.astype(np.float32),
        training_head=training_head.astype(np.float32),
        state=replace(state, row_ratio=max(row_ratio, 1.0)),
        squared_error=squared_error,
        lending_tasks=prior.lending_tasks,
    )


def _estimate_squared_error(plan: RoundPlan, output: str, state: TaskState, measurement: float) -> float:
    """Under privacy budgets, late rounds are noisy, and the noise can exceed a narrow label's variance."""
    squared_error = max(measurement, _MINIMUM_SQUARED_ERROR)
    if get_task_name(output) in plan.budget_only_tasks and not state.warmup_round_count:
        previous = get_state(plan).squared_errors.get(output, squared_error)
        rate = compute_head_rate(_get_settings(plan, output), get_directive(plan).rate)
        squared_error = previous + rate * (squared_error - previous)
    if not state.label_deviation:
        return squared_error
    return min(squared_error, max(state.label_deviation * state.label_deviation, _MINIMUM_SQUARED_ERROR))


def _compute_prior_weight(plan: RoundPlan, task: str, weight_sum: float) -> float:
    """Under privacy budgets, a subject's weight falls with the round's cost, and so does the prior's."""
    if task not in plan.budget_only_tasks:
        return 1.0
    subject_count = sum(plan.noisy_counts.get(site_id, {}).get(task, 0) for site_id in plan.members)
    return _BUDGET_PRIOR_WEIGHT * min(weight_sum / subject_count, 1)


def _compute_step(
    plan: RoundPlan,
    output: str,
    head: Vector | Doubles,
    probes: Doubles,
    task_terms: TaskStatistics,
    prior: Prior,
    pooled_mean: Doubles,
) -> tuple[Doubles, float]:
    """Return a step that keeps the mean output, and the outputs' variance."""
    state, size = get_state(plan), len(head) - 1
    terms, noise_scale = task_terms["head"], compute_noise_scale(task_terms)
    error_unit, curvature_unit = create_task_type(_get_settings(plan, output)).get_units(
        state.squared_errors.get(output), state.get_task(output)
    )
    norm = state.embedding_norm or 1.0
    weights = norm * split_head(head).weights[0].astype(np.float64)
    curvature = curvature_unit * _get_bias_curvature(task_terms)

    # The task's mean embedding, shrunk toward that of all tasks in proportion to its noise.
    offset = curvature_unit * terms["bias_curvatures"][:-1] / curvature - pooled_mean
    noise = noise_scale * curvature_unit / curvature
    noise_energy = _MEAN_SHRINKAGE * size * noise * noise
    mean = pooled_mean + offset * (1 - noise_energy / max(compute_dot(offset, offset), noise_energy))

    # Eliminating the bias centers the embeddings at that mean.
    bias_gradient = error_unit * float(terms["gradient"][-1]) / BIAS_INPUT
    gradient = error_unit * terms["gradient"][:-1] - mean * bias_gradient
    gradient += prior.apply_precision(weights - prior.mean)
    probed_mean, probed_gradient = multiply_arrays(probes, mean), multiply_arrays(probes, gradient)
    hessian = curvature_unit * (terms["probe_curvatures"] + terms["probe_curvatures"].T) / 2
    is_used = probes.any(axis=1)
    hessian = hessian * np.outer(is_used, is_used) - curvature * np.outer(probed_mean, probed_mean)
    hessian = clip_eigenvalues(hessian)

    label_unit = state.get_task(output).label_unit
    damping = _DAMPING * curvature / size + _NOISE_DAMPING * noise_scale * error_unit / label_unit
    damped = (
        hessian + multiply_arrays(probes, prior.apply_precision(probes.T)) + damping * np.eye(PROBE_COUNT)
    )
    step = -multiply_arrays(probes.T, invert_matrix(damped), probed_gradient)
    remaining_curvature = _TRACE_FRACTION * max(curvature - math.fsum(hessian.diagonal().tolist()), 0)
    remaining_gradient = gradient - multiply_arrays(probes.T, probed_gradient)
    step -= remaining_gradient / (remaining_curvature + 1 / prior.variance + damping)

    step = _limit_step(
        step, weights, label_unit * create_task_type(_get_settings(plan, output)).maximum_step_norm
    )

    probed_weights = multiply_arrays(probes, weights)
    output_variance = max(
        compute_dot(probed_weights, multiply_arrays(hessian, probed_weights)) / curvature, 0
    )
    return np.append(step / norm, -compute_dot(mean, step)), output_variance


def _record_attendance(
    plan: RoundPlan,
    output: str,
    state: TaskState,
    terms: TaskStatistics,
    squared_error: float,
    fraction: float,
) -> TaskState:
    """Return `state` with its next `attendance`. Under privacy budgets, the squared error is too noisy."""
    settings = _get_settings(plan, output)
    task_type = create_task_type(settings)
    if get_task_name(output) in plan.budget_only_tasks:
        return replace(state, attendance=UNSET)
    error, noise_variance = _estimate_bias_error(plan, output, terms, next_squared_error=squared_error)
    rate = compute_head_rate(settings, get_directive(plan).rate)
    variance = noise_variance + rate * rate * task_type.bias_drift_variance
    current = Attendance(delivered_fraction=fraction, squared_error=squared_error, bias_error=error)
    attendance = track_attendance(
        state.attendance, current, error_variance=variance, is_continuous=task_type.is_continuous
    )
    return replace(state, attendance=attendance)


def _compute_bias_step(
    plan: RoundPlan, output: str, state: TaskState, terms: TaskStatistics, delivered_fraction: float
) -> float:
    """Return the step toward a mean error of zero, with the steady-state gain of a Kalman filter.

    The encoder and the weights move the mean output in every round. At the head's falling rate, the bias
    would lag them however exact its gradient is. See journal/low-mean-risk.md.
    """
    settings = _get_settings(plan, output)
    error, noise_variance = _estimate_bias_error(plan, output, terms)
    error -= state.attendance.absence_error if state.attendance else 0
    # An error beyond 4 standard deviations shows a larger drift. The noise can be a third above its estimate.
    drift_variance = state.label_unit * state.label_unit * create_task_type(
        settings
    ).bias_drift_variance + max(error * error - 16 * noise_variance, 0)
    rate = compute_head_rate(settings, get_directive(plan).rate)
    gain = 2 / (1 + math.sqrt(1 + 4 * noise_variance / (rate * rate * drift_variance)))
    # An absent site can have most of the positives, so the error may be that of the absence.
    absence = (1 - delivered_fraction) / HALF_GAIN_ABSENT_FRACTION
    gain = min(gain, rate) + max(gain - rate, 0) / (1 + absence * absence)
    return -delivered_fraction * gain * error


def _estimate_bias_error(
    plan: RoundPlan, output: str, terms: TaskStatistics, *, next_squared_error: float | None = None
) -> tuple[float, float]:
    """Return the mean error of all rows over their mean curvature, and the variance of its noise.

    With `next_squared_error`, the divisor is that of the next round.
    """
    settings, state = _get_settings(plan, output), get_state(plan).get_task(output)
    squared_error, noise_scale = get_state(plan).squared_errors.get(output), compute_noise_scale(terms)
    error_unit, curvature_unit = create_task_type(settings).get_units(squared_error, state)
    curvature = curvature_unit * _get_bias_curvature(terms)
    row_gain = math.sqrt(math.sqrt(state.row_ratio))  # About, but bit-exact.
    mean_curvature = (
        1.0
        if create_task_type(settings).is_continuous
        else min(next_squared_error or squared_error or 0, 0.25)
    )
    full_curvature = max(row_gain * float(terms["subject_count"]) * mean_curvature, curvature)
    # All parts of the error need one divisor. Only a head that clips most subjects keeps its lower one.
    curvature_noise = curvature_unit * noise_scale / BIAS_INPUT
    unit = error_unit / min(full_curvature, _MAXIMUM_CURVATURE_RATIO * (curvature + 2 * curvature_noise))
    omitted_noise = noise_scale * unit / OMITTED_INPUT
    omitted_weight = _OMITTED_ERROR_VARIANCE / (_OMITTED_ERROR_VARIANCE + omitted_noise * omitted_noise)
    gains = np.array([unit / BIAS_INPUT, omitted_weight * unit / OMITTED_INPUT, 0])
    if create_task_type(settings).is_continuous:
        gains[-1] = error_unit * get_excess_limit(squared_error) / CLIPPED_FACTOR / full_curvature
    sums = np.array([terms["head"]["gradient"][-1], terms["head"]["omitted_error"], terms["clipped_sum"]])
    return compute_dot(gains, sums), compute_dot(gains, gains) * noise_scale * noise_scale


def _get_bias_curvature(terms: TaskStatistics) -> float:
    """Return the sum of the rows' curvatures, in curvature units, with a floor against its noise."""
    return max(float(terms["head"]["bias_curvatures"][-1]), 2 * compute_noise_scale(terms)) / BIAS_INPUT


def _measure_shrinkage(step: Doubles, weights: Doubles) -> float:
    """Return the fraction of `weights` that `step` removes, from 0 to 1."""
    return min(max(-compute_dot(step, weights) / (compute_dot(weights, weights) or 1), 0), 1)


def _limit_step(step: Doubles, weights: Doubles, limit: float) -> Doubles:
    """Limit the norm of `step`, apart from its component that shrinks `weights` toward a constant head."""
    shrinkage = _measure_shrinkage(step, weights)
    remainder = step + shrinkage * weights
    return (
        remainder * (limit / max(math.sqrt(compute_dot(remainder, remainder)), limit)) - shrinkage * weights
    )
