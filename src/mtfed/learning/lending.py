"""The Gaussian prior of a head, through which related tasks lend it strength. See journal/lending.md.

Its covariance is isotropic, plus one rank along the task's training head and one along the base version's
head of each lender. A lender that the administrator has declared as related also moves the mean, and narrows
the isotropic part. A measured affinity does neither, because it comes from this very head, and would confirm
itself.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np

from mtfed.codec import Model, get_training_head
from mtfed.codec.geometry import Vector
from mtfed.learning.affinity import compute_direction, get_declared_affinity, select_lending_tasks
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.linear_algebra import invert_matrix, multiply_arrays
from mtfed.learning.weights import normalize_weights
from mtfed.protocol.definition import Layout
from mtfed.protocol.outputs import get_output_index, get_task_name
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import Doubles

_WEIGHT_VARIANCE = 0.12
"""The prior variance of each weight of a head without lenders, where the embeddings have norm 1."""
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

    def scale_precision(self, factor: float) -> "Prior":
        return replace(self, variance=self.variance / factor, factors=self.factors / math.sqrt(factor))

    def apply_precision(self, values: Doubles) -> Doubles:
        """Multiply by the inverse of the covariance, using the Woodbury identity."""
        inner = multiply_arrays(self.factors, self.factors.T) + self.variance * np.eye(len(self.factors))
        return (
            values - multiply_arrays(self.factors.T, invert_matrix(inner), self.factors, values)
        ) / self.variance


def create_prior(
    layout: Layout, plan: RoundPlan, base: Model, heads: Mapping[str, Vector], output: str
) -> Prior:
    """Return the prior of an output's weights, for embeddings with a mean norm of 1.

    `base` is by output, and `heads` has its heads by task.
    """
    task = get_task_name(output)
    state, tasks, strength = get_state(plan), plan.settings.tasks, plan.settings.training.lending_strength
    lenders = tuple(
        name
        for name in select_lending_tasks(task, state.affinity, get_directive(plan).event_counts)
        if strength and name in heads and state.get_task(name).output_variance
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
    sign = float(np.sign(create_task_type(tasks[task]).direction_weights[get_output_index(output)]))
    for index, (name, affinity, ratio) in enumerate(zip(lenders, affinities, event_ratios, strict=True)):
        deviation = math.sqrt(state.get_task(name).output_variance + _MINIMUM_OUTPUT_VARIANCE)
        direction = compute_direction(tasks[name], heads[name]) * (state.embedding_norm or 1) / deviation
        factors[index] = math.sqrt(strength * max(squares) * shares[name]) * direction
        if get_declared_affinity(tasks, task, name) is not None:
            # Two tasks of one size would pull each other in a loop.
            declared = sign * min(strength, 1) * affinity * max(1 - ratio, 0)
            mean += shares[name] * declared * direction
            reduction = max(reduction, _MAXIMUM_VARIANCE_REDUCTION * declared * declared)
    event_count = get_directive(plan).estimate_output_events(output)
    reliability = event_count / (event_count + _HALF_RELIABLE_EVENT_COUNT)
    own = get_training_head(layout, base, output)[:-1].astype(np.float64) * (state.embedding_norm or 1)
    # A regression's gradient is that of errors with variance 1, which overstates the prior of a good fit.
    is_continuous = create_task_type(tasks[task]).is_continuous
    label_unit = state.get_task(task).label_unit
    dispersion = state.squared_errors.get(task, 1) / label_unit / label_unit if is_continuous else 1
    factors = np.vstack([factors, _TRAINING_HEAD_DEVIATION * reliability * reliability * own])
    # A subject's rows are correlated. For an outcome, the widened unit shows by how much.
    design_effect = max(
        state.get_task(task).row_ratio if is_continuous else state.get_task(output).unit_factor or 1, 1
    )
    variance, scale = (
        _WEIGHT_VARIANCE / design_effect * (1 - reduction) / dispersion,
        1 / math.sqrt(design_effect),
    )
    return Prior(lending_tasks=lenders, mean=scale * mean, variance=variance, factors=scale * factors)
