"""The range of the labels that a validation report can describe."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from mtfed.data.features.arrays import Dataset
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type

REPORTED_VALUE_LIMIT = 5.0
"""A report clips standardized labels and predictions to this magnitude, which bounds a subject's term."""

_MAXIMUM_CLIPPED_FRACTION = 1 / REPORTED_VALUE_LIMIT**2
"""By Chebyshev's inequality, labels with the task's `mean` and `std` have no higher one."""
_MINIMUM_CLIPPED_SUBJECT_COUNT = 3


def count_clipped_subjects(dataset: Dataset, name: str, task: TaskSettings) -> int:
    """Return the number of subjects that have a label of task `name` beyond the range."""
    if not create_task_type(task).is_continuous:
        return 0
    return len(np.unique(dataset.subject_ids[_find_clipped_rows(dataset, name, task)]))


def find_unreportable_tasks(training: Dataset, tasks: Mapping[str, TaskSettings]) -> dict[str, str]:
    """Return a message for each regression task whose metrics would mostly measure the clipping."""
    messages = {}
    for name, task in tasks.items():
        if not create_task_type(task).is_continuous or name not in training.labels:
            continue
        masks = _find_clipped_rows(training, name, task), ~np.isnan(training.labels[name])
        clipped_counts, counts = map(training.subject_index.count_rows, masks)
        # All subjects count equally, because a missing report would otherwise show one long stay.
        if (
            np.sum(clipped_counts / counts.clip(min=1)) > _MAXIMUM_CLIPPED_FRACTION * np.count_nonzero(counts)
            and np.count_nonzero(clipped_counts) >= _MINIMUM_CLIPPED_SUBJECT_COUNT
        ):
            messages[name] = (
                f"{clipped_counts.sum()} of its {counts.sum()} labels are over {REPORTED_VALUE_LIMIT:g} std "
                f"from the task's mean (mean = {task.mean:g}, std = {task.std:g}), so this site reports no "
                "metrics for it; ask the administrator for a task with their mean and std"
            )
    return messages


def _find_clipped_rows(dataset: Dataset, name: str, task: TaskSettings) -> NDArray[np.bool_]:
    labels, limit = dataset.labels[name], np.float64(REPORTED_VALUE_LIMIT * task.std)
    return np.logical_or(labels < task.mean - limit, labels > task.mean + limit)
