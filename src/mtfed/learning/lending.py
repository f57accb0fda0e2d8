"""The Gaussian prior of a head, through which related tasks lend it strength. See journal/lending.md.

Its covariance is isotropic, plus one rank along the task's training head and one along the base version's
head of each lender. A lender that the administrator has declared as related also moves the mean, and narrows
the isotropic part. A measured affinity does neither, because it comes from this very head, and would confirm
itself.
"""

import math
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET

from mtfed.codec import Model, get_head, get_training_head
from mtfed.learning.affinity import get_declared_affinity, select_lending_tasks
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.linear_algebra import compute_dot, invert_matrix, multiply_arrays
from mtfed.learning.weights import estimate_signal, normalize_weights
from mtfed.protocol.definition import Layout
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import Doubles

_WEIGHT_VARIANCE = 0.12
"""The prior variance of each weight of a head without lenders, where the embeddings have norm 1."""
_MINIMUM_SIGNAL_FACTOR = 0.05
"""The prior of a head without any signal stays this wide, so that the head can still find one."""
_MINIMUM_WEIGHT_FRACTION = 0.5
"""No signal narrows the prior's variance below this fraction of the mean square of the head's weights."""
_CROSS_VALIDATED_SIGNAL_GAIN = 2
"""An outcome's cross-validated signal is a lower bound, so half of a training signal gives the same prior."""
_FINAL_RATE_FRACTION = 0.1
"""Below this fraction of a cycle's peak rate, the prior narrows for a signal that is not confirmed. Earlier,
that would keep the encoder from finding a signal that no linear predictor has."""
_MINIMUM_CONFIRMED_FRACTION = 0.1
_LONG_STAY_EVENT_COUNT = 600
"""Beyond this event count, which is 2,400 subjects, single long stays soon stop deciding a regression."""
_TRAINING_HEAD_DEVIATION = 0.16
"""The prior's standard deviation along the task's training head, as a fraction of that head. The encoder
puts a task's own features there, and an isotropic prior would suppress them."""
_HALF_RELIABLE_EVENT_COUNT = 35
"""With fewer events, the training head has mostly memorized them."""
_MINIMUM_OUTPUT_VARIANCE = 0.01
"""It bounds the factor that scales a nearly constant lender's output to variance 1."""
_MAXIMUM_VARIANCE_REDUCTION = 0.9
"""A declared lender with affinity 1 removes this fraction of the isotropic variance."""


@dataclass(frozen=True, kw_only=True)
class Prior:
    """The covariance is `variance * I + factors.T @ factors`."""

    lending_tasks: tuple[str, ...]
    mean: Doubles
    variance: float
    factors: Doubles
    signal_factor: float
    """The factor by which a weak signal has narrowed the covariance."""

    def apply_precision(self, values: Doubles) -> Doubles:
        """Multiply by the inverse of the covariance, using the Woodbury identity."""
        inner = multiply_arrays(self.factors, self.factors.T) + self.variance * np.eye(len(self.factors))
        return (
            values - multiply_arrays(self.factors.T, invert_matrix(inner), self.factors, values)
        ) / self.variance


def create_prior(layout: Layout, plan: RoundPlan, base: Model, task: str) -> Prior:
    """Return the prior of the weights of `task`, for embeddings that are scaled to a mean norm of 1."""
    state, tasks, strength = get_state(plan), plan.settings.tasks, plan.settings.training.lending_strength
    lenders = tuple(
        name
        for name in select_lending_tasks(task, state.affinity, get_directive(plan).event_counts)
        if strength and name in base.heads and state.get_task(name).output_variance
    )
    affinities = [min(max(state.affinity[task][name], -1), 1) for name in lenders]
    squares = [affinity * affinity for affinity in affinities]
    event_ratios = [
        get_directive(plan).event_counts[task] / get_directive(plan).event_counts[name] for name in lenders
    ]
    # The fourth power gives most of the variance to the most related lenders.
    shares = normalize_weights(
        {
            name: square * square / (1 + ratio)
            for name, square, ratio in zip(lenders, squares, event_ratios, strict=True)
        }
    )
    mean, factors, reduction = (
        np.zeros(layout.head_size - 1),
        np.zeros((len(lenders), layout.head_size - 1)),
        0.0,
    )
    for index, (name, affinity, ratio) in enumerate(zip(lenders, affinities, event_ratios, strict=True)):
        deviation = math.sqrt(state.get_task(name).output_variance + _MINIMUM_OUTPUT_VARIANCE)
        direction = base.heads[name][:-1].astype(np.float64) * (state.embedding_norm or 1) / deviation
        factors[index] = math.sqrt(strength * max(squares) * shares[name]) * direction
        if get_declared_affinity(tasks, task, name) is not None:
            # Two tasks of one size would pull each other in a loop.
            declared = min(strength, 1) * affinity * max(1 - ratio, 0)
            mean += shares[name] * declared * direction
            reduction = max(reduction, _MAXIMUM_VARIANCE_REDUCTION * declared * declared)
    reliability = get_directive(plan).event_counts[task] / (
        get_directive(plan).event_counts[task] + _HALF_RELIABLE_EVENT_COUNT
    )
    own = get_training_head(layout, base, task)[:-1].astype(np.float64) * (state.embedding_norm or 1)
    # A regression's gradient is that of errors with variance 1, which overstates the prior of a good fit.
    dispersion = state.squared_errors.get(task, 1) if create_task_type(tasks[task]).is_continuous else 1
    signal_factor = _compute_signal_factor(layout, plan, base, task, dispersion)
    factors = np.vstack([factors, _TRAINING_HEAD_DEVIATION * reliability * reliability * own])
    variance_factor = min(signal_factor / _compute_design_effect(plan, task, signal_factor), 1)
    variance_factor *= _compute_cross_validation_factor(plan, task)
    variance = _WEIGHT_VARIANCE * variance_factor * (1 - reduction) / dispersion
    scale = math.sqrt(variance_factor)
    return Prior(
        lending_tasks=lenders,
        mean=scale * mean,
        variance=variance,
        factors=scale * factors,
        signal_factor=min(signal_factor, 1),
    )


def _compute_signal_factor(
    layout: Layout, plan: RoundPlan, base: Model, task: str, dispersion: float
) -> float:
    """Return the factor on the prior variance that the task's signal calls for. Only one below 1 applies.

    The signal falls with the prior, so the fixed point shrinks a head the more, the less it explains beyond
    chance (empirical Bayes). The prior stays about as wide as the head's own weights, which can be large in
    directions of low variance.
    """
    state = get_state(plan)
    if state.get_task(task).signal is UNSET:
        return 1.0
    weights = get_head(layout, base, task)[:-1].astype(np.float64) * (state.embedding_norm or 1)
    mean_square = compute_dot(weights, weights) / len(weights)
    weight_factor = _MINIMUM_WEIGHT_FRACTION * mean_square / dispersion / _WEIGHT_VARIANCE
    signal = estimate_signal(state.get_task(task), get_directive(plan).event_counts[task])
    if (result := state.get_task(task).cross_validation) and not create_task_type(
        plan.settings.tasks[task]
    ).is_continuous:
        confirmed_signal = result.minimum_evidence / get_directive(plan).event_counts[task]
        signal = max(signal, min(_CROSS_VALIDATED_SIGNAL_GAIN * confirmed_signal, 1))
    return max(signal, weight_factor, _MINIMUM_SIGNAL_FACTOR)


def _compute_cross_validation_factor(plan: RoundPlan, task: str) -> float:
    """Return a factor on the prior variance: above 1 for several episodes, and below 1 for memorization."""
    result, cycle = get_state(plan).get_task(task).cross_validation, get_state(plan).cycle
    if result is UNSET or cycle is None:
        return 1.0
    factor = 1.0
    if not create_task_type(plan.settings.tasks[task]).is_continuous:
        factor = max(
            result.episode_count * min(result.minimum_evidence / get_directive(plan).event_counts[task], 1), 1
        )
    if get_directive(plan).rate < _FINAL_RATE_FRACTION * cycle.peak_rate:
        fraction = max(result.confirmed_fraction, _MINIMUM_CONFIRMED_FRACTION)
        factor *= fraction * fraction
    return factor


def _compute_design_effect(plan: RoundPlan, task: str, signal_factor: float) -> float:
    """Return the factor by which the correlated rows of a subject overstate the task's signal.

    For an outcome, the widened unit shows that correlation. A regression's rows of one stay err in one
    direction, and in a small federation a few long stays can account for all of a weak signal.
    """
    state = get_state(plan).get_task(task)
    if not create_task_type(plan.settings.tasks[task]).is_continuous:
        return state.unit_factor or 1.0
    row_ratio, size = max(state.row_ratio, 1), get_directive(plan).event_counts[task] / _LONG_STAY_EVENT_COUNT
    long_stay_share = max(1 - signal_factor, 0) / (1 + size * size * size * size)
    return row_ratio * (1 + long_stay_share * (math.sqrt(row_ratio) - 1))
