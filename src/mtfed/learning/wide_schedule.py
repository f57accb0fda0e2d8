"""The later training rounds of "40m" in a cycle at the full rate, with ample data.

A small task has learned its features while the rate was near its peak. Further steps fit its training labels,
mostly in the block's projection. So its weight falls with the rate, and the projection's decay falls later
than the rate. See journal/rounds-to-target.md.
"""

import math

from msgspec.structs import replace

from mtfed.learning.directive import Directive
from mtfed.learning.learner import PlanningContext
from mtfed.learning.schedule import REFERENCE_EVENT_COUNT, RESTART_PEAK_RATE
from mtfed.learning.weights import normalize_weights

_FIRST_WIDE_DEFINITION_VERSION = 3
_MAXIMUM_DECAY_FACTOR = 2.0
_FULL_WEIGHT_ANNEALING = 0.8
"""Below this fraction of the peak rate, the weight of a task with few events falls like the rate."""
_HALF_EXPONENT_EVENT_COUNT = 500
"""With this many events, it falls like the rate's root."""


def regularize_small_tasks(directive: Directive, context: PlanningContext, *, annealing: float) -> Directive:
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
        projection_decay_factor=min(1 / annealing, _MAXIMUM_DECAY_FACTOR),
    )
