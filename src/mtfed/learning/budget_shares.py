"""How the rounds of a cycle share a privacy budget. See journal/budget-fits-the-cycle.md.

Each round asks for a share of what remains. So a budget lasts until the cycle's end, whatever the cycle's
length, the refused rounds and the site's absences, and the coordinator need not know any site's remainder.
"""

import math

from mtfed.learning.directive import get_directive
from mtfed.learning.heads import WARMUP_ROUND_COUNT
from mtfed.learning.schedule import list_remaining_annealings
from mtfed.learning.stacking import ROUND_COUNT
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.rounds import RoundPlan

_WARMUP_WEIGHT = 0.5
_LOWEST_TRAINING_WEIGHT = 0.2
_FINISHING_WEIGHT = 0.25
_COMPARISON_WEIGHT = 0.5
"""All are relative to a training round at the peak rate."""


def compute_budget_share(plan: RoundPlan, site_directive: TrainingDirective) -> float:
    """Return the `budget_share` of `site_directive`: its round's weight over that of all remaining rounds."""
    directive, weights = get_directive(plan), list[float]()
    if directive.trains_encoder:
        event_count = math.fsum(directive.event_counts.values())
        annealings = list_remaining_annealings(directive.cycle, plan.base_version, event_count)
        weights += [
            _WARMUP_WEIGHT if age < WARMUP_ROUND_COUNT else max(annealing, _LOWEST_TRAINING_WEIGHT)
            for age, annealing in enumerate(annealings, plan.base_version - directive.cycle.base_version)
        ]
        weights += [_FINISHING_WEIGHT] * ROUND_COUNT
    elif states := site_directive.finishing_states.values():
        weights += [_FINISHING_WEIGHT] * max(ROUND_COUNT - min(state.round_count for state in states), 1)
    if directive.state.incumbent or not weights:
        weights.append(_COMPARISON_WEIGHT)
    return weights[0] / math.fsum(weights)
