"""The task-affinity matrix, and the tasks that it selects for lending. See journal/affinity.md."""

import itertools
from collections.abc import Mapping
from statistics import fmean

import numpy as np

from mtfed.codec import Vector, split_head
from mtfed.learning.directive import get_state
from mtfed.learning.linear_algebra import compute_dot, normalize_vector, sum_rows
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import Doubles

AFFINITY_RATE = 0.3
"""In each round, a pair's affinity moves this fraction of the way toward its measurement."""
MINIMUM_LENDING_AFFINITY = 0.1
MINIMUM_LENDER_COUNT_RATIO = 0.5
DECLARATION_LABEL_COUNT = 1000
"""A declared relation has the weight of a measurement on tasks with this many labels."""
UNDECLARED_LABEL_COUNT = 200
"""The weight of the prior 0 of any other pair. A head with few labels correlates with others by chance."""

Affinity = Mapping[str, Mapping[str, float]]


def plan_affinity(
    previous: Affinity, base: Manifest, tasks: Mapping[str, TaskSettings]
) -> dict[str, dict[str, float]]:
    """Return the symmetric matrix `previous` for `tasks`. A new or newly declared pair takes its prior."""
    affinity = {task: {task: 1.0} for task in tasks}
    for first, second in itertools.combinations(tasks, 2):
        value = previous.get(first, {}).get(second)
        declared = get_declared_affinity(tasks, first, second)
        if value is None or declared != get_declared_affinity(base.settings.tasks, first, second):
            value = declared or 0.0
        affinity[first][second] = affinity[second][first] = value
    return affinity


def compute_direction(settings: TaskSettings, head: Vector) -> Doubles:
    """Return the weights that stand for `head`, which may have several outputs."""
    factors = np.array(create_task_type(settings).direction_weights)
    return sum_rows(factors[:, None] * split_head(head).weights.astype(np.float64))


def update_affinity(plan: RoundPlan, fresh_heads: Mapping[str, Vector]) -> dict[str, dict[str, float]]:
    """Move each pair of `fresh_heads` toward the cosine of their weights.

    A pair stays near its prior while one of its tasks has few labels.
    """
    affinity = {task: dict(row) for task, row in get_state(plan).affinity.items()}
    directions = {
        task: normalize_vector(compute_direction(plan.settings.tasks[task], head))
        for task, head in fresh_heads.items()
    }
    for first, second in itertools.combinations(directions, 2):
        cosine = compute_dot(directions[first], directions[second])
        declared = get_declared_affinity(plan.settings.tasks, first, second)
        label_count = min(plan.total_label_counts[first], plan.total_label_counts[second])
        prior_count = UNDECLARED_LABEL_COUNT if declared is None else DECLARATION_LABEL_COUNT
        target = fmean([cosine, declared or 0.0], weights=[label_count, prior_count])
        value = affinity[first][second]
        affinity[first][second] = affinity[second][first] = value + AFFINITY_RATE * (target - value)
    return affinity


def get_declared_affinity(tasks: Mapping[str, TaskSettings], first: str, second: str) -> float | None:
    """Return the mean of what the two tasks declare about each other, or None if neither does."""
    values = [
        tasks[task].related[other]
        for task, other in ((first, second), (second, first))
        if task in tasks and other in tasks[task].related
    ]
    return fmean(values) if values else None


def select_lending_tasks(task: str, affinity: Affinity, event_counts: Mapping[str, float]) -> tuple[str, ...]:
    """Return the tasks that lend to `task`: related, with either sign, and with over half its events."""
    minimum_count = MINIMUM_LENDER_COUNT_RATIO * event_counts.get(task, 0)
    return tuple(
        other
        for other, value in sorted(affinity.get(task, {}).items())
        if other != task
        and abs(value) > MINIMUM_LENDING_AFFINITY
        and event_counts.get(other, 0) > minimum_count
    )
