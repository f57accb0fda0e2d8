"""How many local steps a round asks for. See journal/workload.md.

`training.step_count` suits sites that cover their subjects in as many steps. Larger sites take a multiple, as
far as the round's time allows. A small task would be memorized in those, so its weight falls by that factor.
"""

import math
from collections.abc import Mapping

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.learning.directive import Directive
from mtfed.learning.learner import PlanningContext
from mtfed.learning.weights import compute_row_gain, compute_task_weights, normalize_weights
from mtfed.protocol.code_selection import count_path_codes
from mtfed.protocol.definition import Layout
from mtfed.protocol.learning import MAXIMUM_BATCH_FACTOR, TrainingSettings

MAXIMUM_STEP_FACTOR = 4

_EVENTS_PER_FACTOR = 70_000
"""With fewer events in all tasks for each multiple of the steps, the encoder overfits."""
_BASE_EVENT_COUNT = 1000
"""A task with this many events affords `training.step_count`, and a larger one the root of its multiple."""
_AMPLE_EVENT_COUNT = 30_000
"""In more steps, a task's weight follows its events, up to this many. Beyond, it lacks steps and not data."""
_ROW_SECONDS = 1.5e-4
_PARAMETER_ROWS_PER_SECOND = 4e10
"""One core trains a row in the first, plus the encoder's parameters over the second."""
_CONTINUOUS_SECONDS = 12.5
_DEADLINE_FRACTION = 0.25
"""The time for the steps at continuous pace, and their part of the deadline at the fixed pace."""


def plan_workload(directive: Directive, context: PlanningContext) -> Directive:
    """Return a training round's `directive` with its state's `step_factor`, and with the weights for that.

    The factor rises only in a cycle's first round, because the momentum and the trust region depend on it.
    """
    state, settings = directive.state, context.settings
    task_factors = {
        task: max(math.sqrt(count / _BASE_EVENT_COUNT), 1) if task in context.exact_tasks else 1
        for task, count in directive.event_counts.items()
    }
    limit: float = state.step_factor
    if context.base.version == directive.cycle.base_version:
        site_factor = find_typical_subject_count(context.capped_counts) / _count_rows(settings.training)
        event_count = math.fsum(directive.event_counts.get(task, 0) for task in context.exact_tasks)
        limit = min(site_factor, event_count / _EVENTS_PER_FACTOR, MAXIMUM_STEP_FACTOR)
    is_continuous = settings.pace == "continuous"
    seconds = _CONTINUOUS_SECONDS if is_continuous else _DEADLINE_FRACTION * settings.deadline_seconds
    time_factor = seconds / estimate_step_seconds(context.definition.layout, settings.training)
    if (factor := max(int(min(limit, time_factor)), 1)) != state.step_factor:
        directive = replace(directive, state=replace(state, step_factor=factor, expected_rms=UNSET))
    if factor == 1:
        return directive
    counts = {
        task: min(count * compute_row_gain(state.get_task(task).row_ratio), _AMPLE_EVENT_COUNT)
        for task, count in directive.event_counts.items()
    }
    weights = compute_task_weights(
        counts,
        directive.event_counts,
        settings.aggregation.task_weight_exponent,
        code_count=count_path_codes(context.definition.features),
    )
    weights = {task: value * min(task_factors[task] / factor, 1) for task, value in weights.items()}
    return replace(directive, task_weights=normalize_weights(weights))


def compute_added_seconds(layout: Layout, settings: TrainingSettings, step_factor: int) -> float:
    """Return how much longer a round at continuous pace may take, so that its batches stay full."""
    return 0.0 if step_factor == 1 else step_factor * estimate_step_seconds(layout, settings)


def estimate_step_seconds(layout: Layout, settings: TrainingSettings) -> float:
    """Return one core's time for `step_count` full batches."""
    return _count_rows(settings) * (_ROW_SECONDS + layout.parameter_count / _PARAMETER_ROWS_PER_SECOND)


def _count_rows(settings: TrainingSettings) -> int:
    return MAXIMUM_BATCH_FACTOR * settings.batch_size * max(settings.step_count, 1)


def find_typical_subject_count(label_counts: Mapping[str, Mapping[str, int]]) -> int:
    """Return the size of the median subject's site."""
    counts = sorted(max(counts.values()) for counts in label_counts.values())
    remaining_count = sum(counts) / 2
    for count in counts:
        if (remaining_count := remaining_count - count) <= 0:
            return count
    return 0
