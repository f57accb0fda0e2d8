"""Promoting a challenger during its training. See journal/early-promotion.md.

A served model that is clearly worse than an unfinished challenger is wrong for the current data. The
challenger then replaces it at once, and its cycle continues like a first one.
"""

import dataclasses
import math
from collections.abc import Mapping

from msgspec.structs import replace

from mtfed.learning.challenger import (
    TOLERATED_LOSS,
    add_comparison_bounds,
    add_comparison_fields,
    estimate_gains,
    list_replaced_tasks,
    prefers_challenger,
    promote_challenger,
)
from mtfed.learning.directive import Directive
from mtfed.learning.fits import has_outage, is_lagging
from mtfed.learning.learner import Phase, PlanningContext, SealedRound, Step
from mtfed.learning.schedule import compute_annealed_peak
from mtfed.learning.state import LearnerState
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.validation import PairedGain

_COMPARED_RATES = (0.6, 0.25, 0.08)
"""One round compares the models when the rate has fallen to each of these fractions of the peak. Before the
first, a rare task is far below its final score, and has too few validation subjects to show that."""
_GAIN_ERROR_COUNT = 3
_LOSS_ERROR_COUNT = 1


def is_clearly_ahead(gains: Mapping[str, PairedGain]) -> bool:
    """Return whether one task certainly gains more than `TOLERATED_LOSS`, and none probably loses as much."""
    return (
        any(gain.value - _GAIN_ERROR_COUNT * gain.standard_error > TOLERATED_LOSS for gain in gains.values())
        and all(
            gain.value + _LOSS_ERROR_COUNT * gain.standard_error > -TOLERATED_LOSS for gain in gains.values()
        )
        and prefers_challenger(gains, changed_tasks=(), new_task_count=0)
    )


class EarlyPromotion:
    """The phase `training`, with a comparison in a few of a restarted challenger's rounds."""

    def __init__(self, training: Phase) -> None:
        self.name = training.name
        self._training = training

    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive | None:
        directive = self._training.plan_training(state, context)
        if directive is None or state.incumbent is None:
            return directive
        cycle, event_count = directive.cycle, math.fsum(directive.event_counts.values())
        rate = compute_annealed_peak(cycle, context.base.version, event_count)
        due_count = sum(rate <= fraction * cycle.peak_rate for fraction in _COMPARED_RATES)
        is_forgetting = cycle.forgetting_count != state.forgotten_count
        if is_forgetting or not cycle.is_restart or due_count <= cycle.early_comparison_count:
            return directive
        state = replace(directive.state, cycle=replace(cycle, early_comparison_count=due_count))
        return add_comparison_fields(replace(directive, state=state), context)

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
        return add_comparison_bounds(plan, self._training.direct_site(plan, directive))

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]:
        gains = estimate_gains(state, sealed)
        step, state = self._training.apply_sums(state, sealed)
        assert state.cycle is not None
        if not is_clearly_ahead(gains) or not all(
            task in step.changed_heads
            and (task in gains or not state.get_served_record(task).fit)
            and not is_lagging(state.get_record(task).fit, state.cycle)
            and not has_outage(state, sealed, task)
            for task in list_replaced_tasks(sealed)
        ):
            return step, state
        promotion, state = promote_challenger(state, sealed)
        assert state.cycle is not None
        return dataclasses.replace(step, data=promotion + step.data), replace(
            state,
            cycle=replace(state.cycle, gains=gains, outcome="promoted"),
            incomplete_count=0,
        )
