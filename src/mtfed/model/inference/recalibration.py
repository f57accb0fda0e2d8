"""Shifting a head's bias, so that its mean prediction equals a hospital's prevalence or mean label."""

import numpy as np
import torch
from numpy.typing import NDArray

from mtfed.codec import Model
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.model.losses import TaskLoss
from mtfed.tasks import TaskType
from mtfed.tasks.metrics import Values

RECALIBRATION_SUBJECT_COUNT = 5
"""In each class. The standard error of a logit offset is about one over the count's square root."""

_OUTPUT_LIMIT = 200.0
"""No prevalence's logit and no standardized label exceeds this."""
_BISECTION_COUNT = 50


def fit_offset(task_loss: TaskLoss, outputs: Values, labels: Values) -> float:
    """Return the constant whose addition to `outputs` minimizes their loss. No label may be NaN."""
    values = torch.tensor(outputs, dtype=torch.float64)
    mean_target = task_loss.scale_site_labels(torch.tensor(labels, dtype=torch.float64)).mean()
    offset, radius = 0.0, float(values.abs().max()) + _OUTPUT_LIMIT
    for _ in range(_BISECTION_COUNT):
        radius /= 2
        offset += radius if task_loss.compute_means(values + offset).mean() < mean_target else -radius
    return offset


def select_trained_heads(model: Model, dataset: SiteDataset) -> list[str]:
    """Return the tasks that have training labels in `dataset`, and whose head has ever been trained."""
    counts = dataset.training.get_label_counts()
    return [name for name, count in counts.items() if count and np.any(model.heads.get(name, 0))]


def select_labelled_rows(
    dataset: SiteDataset, name: str, *, row_count: int | None = None
) -> list[tuple[Dataset, NDArray[np.intp]]]:
    """Return each part of `dataset` with its rows of task `name`: all, or a fixed sample of `row_count`."""
    training, validation = dataset.training, dataset.validation
    rows = np.flatnonzero(~np.isnan(np.concatenate([training.labels[name], validation.labels[name]])))
    if row_count is not None and len(rows) > row_count:
        rows = np.sort(np.random.default_rng(0).choice(rows, row_count, replace=False))
    is_training = rows < training.row_count
    return [(training, rows[is_training]), (validation, rows[~is_training] - training.row_count)]


def count_minority_subjects(task_type: TaskType, labels: Values, subject_ids: NDArray[np.int64]) -> int:
    """Return the number of subjects in the rarest class, or for a regression task that of all subjects."""
    columns = task_type.split_labels(labels.astype(np.float32))
    masks = (
        [~np.isnan(labels)]
        if task_type.is_continuous
        else [part == value for part in columns for value in (0, 1)]
    )
    return min(len(np.unique(subject_ids[mask])) for mask in masks)
