"""How much of a restart's targets are labels. See journal/distilled-restarts.md.

The encoder's sums of each cycle reveal something about its subjects' labels, and cycles add up. A restart
therefore takes most of a target from the served model's prediction, which is public, at unchanged noise.
"""

import math

from mtfed.learning.drift import list_shifted_tasks
from mtfed.learning.fits import is_finished_on_encoder, list_redefined_tasks
from mtfed.learning.learner import PlanningContext
from mtfed.learning.state import Cycle, LearnerState
from mtfed.protocol.learning import CycleReason

MINIMUM_LABEL_WEIGHT = 0.3
"""That of a task without new subjects. A cycle reveals its square times as much as the first."""


def compute_label_weights(state: LearnerState, cycle: Cycle, context: PlanningContext) -> dict[str, float]:
    """Return the `label_weights` of `cycle`, which follows that of `state`.

    A task's squared weight is the fraction of its subjects that have come or gone. A task is omitted, and so
    trains on its labels alone, unless the served head has been fitted to them and has evidence.
    """
    previous = state.cycle
    if previous is None or cycle.reason is CycleReason.SETTINGS:
        return {}
    unfitted_tasks = {*list_shifted_tasks(state), *list_redefined_tasks(state.served, context.settings.tasks)}
    is_abandoned = state.incumbent is not None or previous.outcome == "incomplete"
    known_counts: dict[str, float] = {**previous.label_counts}
    if not is_abandoned:  # The sites that have started the cycle by their return were registered before.
        known_counts |= {task: previous.trained_counts.get(task, 0) for task in cycle.changed_tasks}
    weights = {}
    for task, count in cycle.label_counts.items():
        head = context.base.heads.get(task)
        is_fitted = task not in unfitted_tasks and is_finished_on_encoder(state.served, task)
        if head and head.changed_version and not head.lacks_evidence and is_fitted:
            minimum = previous.label_weights.get(task, 1) if is_abandoned else MINIMUM_LABEL_WEIGHT
            weights[task] = max(math.sqrt(abs(1 - known_counts.get(task, 0) / count)), minimum)
    return {task: weight for task, weight in weights.items() if weight < 1}
