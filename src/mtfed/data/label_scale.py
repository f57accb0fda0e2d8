"""The check that a regression task's labels fit its `mean` and `std`."""

from collections.abc import Mapping

import numpy as np

from mtfed.data.arrays import Dataset
from mtfed.protocol.learning import TaskSettings

STANDARDIZED_LABEL_LIMIT = 20.0
"""Training clips standardized labels to this magnitude, so that an impossible one does not destabilize it."""

_MAXIMUM_CLIPPED_FRACTION = 0.25


def find_misscaled_tasks(dataset: Dataset, tasks: Mapping[str, TaskSettings]) -> dict[str, str]:
    """Return a message for each task whose head would learn the clipping limit instead of the labels."""
    messages = {}
    for name, labels in dataset.labels.items():
        if (task := tasks[name]).type != "regression":
            continue
        values = labels[~np.isnan(labels)].astype(np.float64)
        clipped_count = np.count_nonzero(np.abs(values - task.mean) > STANDARDIZED_LABEL_LIMIT * task.std)
        if clipped_count > _MAXIMUM_CLIPPED_FRACTION * len(values):
            messages[name] = (
                f"{clipped_count} of its {len(values)} labels are over {STANDARDIZED_LABEL_LIMIT:g} std from "
                f"the task's mean (mean = {task.mean:g}, std = {task.std:g}); convert their unit, or ask the "
                "administrator for a task with their mean and std"
            )
    return messages
