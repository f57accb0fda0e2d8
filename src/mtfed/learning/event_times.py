"""When the events of a time-to-event task happen within its intervals. See `mtfed.tasks.censoring`."""

import numpy as np
from msgspec.structs import replace

from mtfed.learning.counts import compute_noise_ratio
from mtfed.learning.directive import Directive, get_directive
from mtfed.learning.learner import PlanningContext, SealedRound
from mtfed.learning.state import LearnerState
from mtfed.protocol.learning import EventTimes, SurvivorWeights, TaskState
from mtfed.protocol.outputs import get_output_index, get_task_name
from mtfed.tasks.censoring import TERM_BOUND, TERM_COUNT, estimate_survivor_weights

FIELD_NAME = "event_times"
_MEASURED_ROUND_INDEXES = (0, 5, 9)
"""Of a cycle's training rounds. The later two have a head that can rank the rows, and their mean replaces the
first. One outage then hides no site, and the repeats reveal little more."""
_WEIGHT_DIGIT_COUNT = 4


def request_event_times(directive: Directive, context: PlanningContext) -> Directive:
    is_due = context.base.version - directive.cycle.base_version in _MEASURED_ROUND_INDEXES
    fields = {
        task: directive.extra_fields.get(task, {}) | {FIELD_NAME: TERM_COUNT}
        for task, settings in context.settings.tasks.items()
        if settings.horizons_days and (is_due or not directive.state.get_task(task).event_times)
    }
    return replace(directive, extra_fields=directive.extra_fields | fields)


def record_event_times(state: TaskState, sealed: SealedRound, output: str) -> TaskState:
    """Return `state` with the weights of the sums so far, and with those sums if a later round adds more."""
    plan, task = sealed.plan, get_task_name(output)
    directive, horizons = get_directive(plan), plan.settings.tasks[task].horizons_days
    if not horizons or FIELD_NAME not in directive.extra_fields.get(task, {}):
        return state
    cycle_version = directive.cycle.base_version
    is_averaged = (
        _MEASURED_ROUND_INDEXES[1] <= plan.base_version - cycle_version < _MEASURED_ROUND_INDEXES[-1]
    )
    sums, round_count = sealed.sums.records[output][FIELD_NAME], 1
    if (previous := state.event_times) and previous.sums and previous.cycle_version == cycle_version:
        round_count += previous.round_count
        sums = previous.sums + (sums - np.array(previous.sums)) / round_count
    index = get_output_index(output) if len(horizons) > 1 else 0
    weights = estimate_survivor_weights(
        sums,
        start_days=(0, *horizons)[index],
        end_days=horizons[index],
        noise_scale=TERM_BOUND * compute_noise_ratio(plan, task, sealed.task_sites[task]) / round_count**0.5,
    )
    event_times = EventTimes(
        cycle_version=cycle_version,
        round_count=round_count,
        sums=tuple(sums.tolist()) if is_averaged else (),
        survivor_weights=tuple(round(weight, _WEIGHT_DIGIT_COUNT) for weight in weights),
    )
    return replace(state, event_times=event_times)


def list_survivor_weights(state: LearnerState, outputs: list[str]) -> dict[str, SurvivorWeights]:
    """Return the newest weights of those `outputs` that have any."""
    return {
        output: event_times.survivor_weights
        for output in outputs
        if (
            event_times := state.get_task(output).event_times
            or state.get_served_record(output).head.event_times
        )
    }
