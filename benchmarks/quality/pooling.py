"""Concatenating the sites' rows for the baselines."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from benchmarks.quality.scoring import standardize_labels
from mtfed.data.dataset import Dataset
from mtfed.protocol.learning import TaskSettings


@dataclass(frozen=True)
class PooledRows:
    features: np.ndarray
    targets: dict[str, np.ndarray]
    """The standardized labels of each task that has any, with NaN for an unlabelled row."""
    subject_counts: dict[str, int]
    """The number of labelled subjects by task. It is less than the label count for an hourly task."""


def pool_datasets(datasets: Sequence[Dataset], tasks: Mapping[str, TaskSettings]) -> PooledRows:
    targets, subject_counts = {}, {}
    for name, task in tasks.items():
        labels = [data.labels.get(name, np.full(data.row_count, np.nan, np.float32)) for data in datasets]
        subject_count = sum(
            len(np.unique(data.subject_ids[~np.isnan(values)]))
            for data, values in zip(datasets, labels, strict=True)
        )
        if subject_count:
            targets[name] = standardize_labels(np.concatenate(labels), task)
            subject_counts[name] = subject_count
    return PooledRows(np.concatenate([data.features for data in datasets]), targets, subject_counts)
