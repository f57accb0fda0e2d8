"""The training rounds of "40m" in a cycle that starts from its initial weights, with ample data.

Its first rounds take longer steps with less momentum. Its later rounds regularize the small tasks, whose
labels the block would otherwise memorize. See journal/rounds-to-target.md.
"""

import math

from msgspec.structs import replace

from mtfed.learning.directive import Directive
from mtfed.learning.learner import PlanningContext
from mtfed.learning.schedule import REFERENCE_EVENT_COUNT, RESTART_PEAK_RATE
from mtfed.learning.weights import normalize_weights

_FIRST_WIDE_DEFINITION_VERSION = 3
_RADIUS_FACTOR = 2.0
_MOMENTUM_RETENTION = 0.45
_HASHED_GAIN_EVENT_COUNT = 21_000
_MAXIMUM_HASHED_GAIN = 1.7
_MAXIMUM_DECAY_FACTOR = 2.0
_FULL_WEIGHT_ANNEALING = 0.8
"""Below this fraction of the peak rate, the weight of a task with few events falls like the rate."""
_HALF_EXPONENT_EVENT_COUNT = 500
"""With this many events, it falls like the rate's root."""


def plan_wide_round(directive: Directive, context: PlanningContext, *, annealing: float) -> Directive:
    """Return `directive` for a round at the fraction `annealing` of its cycle's peak rate.

    It stays unchanged for another encoder, fewer than `REFERENCE_EVENT_COUNT` events without a privacy
    budget, a cycle that continues a trained model, and a `step_factor` above 1.
    """
    definition, event_counts = context.definition, directive.event_counts
    event_count = math.fsum(event_counts.get(task, 0) for task in context.exact_tasks)
    if (
        definition.encoder != "40m"
        or definition.format_version < _FIRST_WIDE_DEFINITION_VERSION
        or event_count < REFERENCE_EVENT_COUNT
        or directive.cycle.peak_rate <= RESTART_PEAK_RATE
        or directive.state.step_factor > 1
    ):
        return directive
    fraction = min(annealing / _FULL_WEIGHT_ANNEALING, 1.0)
    weights = {
        task: weight * math.pow(fraction, 1 / (1 + event_counts[task] / _HALF_EXPONENT_EVENT_COUNT))
        for task, weight in directive.task_weights.items()
    }
    return replace(
        directive,
        task_weights=normalize_weights(weights),
        whitens_block=True,
        radius_factor=_RADIUS_FACTOR,
        momentum_retention=_MOMENTUM_RETENTION,
        hashed_gain=min(event_count / _HASHED_GAIN_EVENT_COUNT, _MAXIMUM_HASHED_GAIN),
        projection_decay_factor=min(1 / annealing, _MAXIMUM_DECAY_FACTOR),
    )
