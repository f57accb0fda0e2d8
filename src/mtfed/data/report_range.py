"""The range of the labels that a validation report can describe."""

from collections.abc import Mapping

import numpy as np

from mtfed.data.arrays import Dataset
from mtfed.protocol.learning import TaskSettings

REPORTED_VALUE_LIMIT = 5.0
"""A report clips standardized labels and predictions to this magnitude, which bounds a subject's term."""

_MAXIMUM_CLIPPED_FRACTION = 1 / REPORTED_VALUE_LIMIT**2
"""By Chebyshev's inequality, labels with the task's `mean` and `std` have no higher one."""
_MINIMUM_CLIPPED_SUBJECT_COUNT = 3


def find_unreportable_tasks(training: Dataset, tasks: Mapping[str, TaskSettings]) -> dict[str, str]:
    """Return a message for each regression task whose metrics would mostly measure the clipping."""
    messages = {}
    for name, task in tasks.items():
        if task.type != "regression" or name not in training.labels:
            continue
        labels = training.labels[name].astype(np.float64)
        is_clipped = np.abs(labels - task.mean) > REPORTED_VALUE_LIMIT * task.std
        clipped_count, count = np.count_nonzero(is_clipped), np.count_nonzero(~np.isnan(labels))
        subject_count = len(np.unique(training.subject_ids[is_clipped]))
        if (
            clipped_count > _MAXIMUM_CLIPPED_FRACTION * count
            and subject_count >= _MINIMUM_CLIPPED_SUBJECT_COUNT
        ):
            messages[name] = (
                f"{clipped_count} of its {count} labels are over {REPORTED_VALUE_LIMIT:g} std from the "
                f"task's mean (mean = {task.mean:g}, std = {task.std:g}), so this site reports no metrics "
                "for it; ask the administrator for a task with their mean and std"
            )
    return messages
