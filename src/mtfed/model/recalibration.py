"""Shifting a head's bias, so that its mean prediction equals a hospital's prevalence or mean label."""

import numpy as np
import torch
from numpy.typing import NDArray

from mtfed.model.metrics import Values
from mtfed.model.task_types import BinaryTask, TaskType

MINIMUM_SUBJECT_COUNT = 5
"""In each class. The standard error of a logit offset is about one over the count's square root."""

_OUTPUT_LIMIT = 40.0
"""No prevalence's logit and no standardized label exceeds this."""
_BISECTION_COUNT = 50


def fit_offset(task_type: TaskType, outputs: Values, labels: Values) -> float:
    """Return the constant whose addition to `outputs` minimizes their loss. No label may be NaN."""
    values = torch.tensor(outputs, dtype=torch.float64)
    mean_target = task_type.scale_labels(torch.tensor(labels, dtype=torch.float64)).mean()
    offset, radius = 0.0, float(values.abs().max()) + _OUTPUT_LIMIT
    for _ in range(_BISECTION_COUNT):
        radius /= 2
        offset += radius if task_type.compute_means(values + offset).mean() < mean_target else -radius
    return offset


def count_minority_subjects(task_type: TaskType, labels: Values, subject_ids: NDArray[np.int64]) -> int:
    """Return the number of subjects in the rarer class, or for a regression task that of all subjects."""
    masks = [labels == 0, labels == 1] if isinstance(task_type, BinaryTask) else [~np.isnan(labels)]
    return min(len(np.unique(subject_ids[mask])) for mask in masks)
