"""Hides the codes that few subjects have. See journal/subject-exposure.md.

The gradient of a code's weights is a sum over the subjects that have the code, and an observer can separate
it by task. So a row keeps a code only if enough subjects have it in each task that the row is labelled for.
"""

import numpy as np
from numpy.typing import NDArray

from mtfed.data.dataset import Dataset
from mtfed.data.features import LOG_COUNT

_BLOCK_ROW_COUNT = 256


class MaskedFeatures:
    """The features of `dataset`, in which a code of under `minimum_subject_count` subjects has no events."""

    def __init__(self, dataset: Dataset, minimum_subject_count: int) -> None:
        self._dataset = dataset
        self._rare_codes = {
            task: counts < minimum_subject_count for task, counts in _count_subjects(dataset).items()
        }

    def __len__(self) -> int:
        return self._dataset.row_count

    def __getitem__(self, rows: NDArray[np.intp]) -> NDArray[np.float32]:
        features = self._dataset.features[rows]
        is_masked = np.zeros(features.shape[:2], bool)
        for task, is_rare in self._rare_codes.items():
            is_masked[~np.isnan(self._dataset.labels[task][rows])] |= is_rare
        features[is_masked & (features[..., LOG_COUNT] != 0)] = 0
        return features


def _count_subjects(dataset: Dataset) -> dict[str, NDArray[np.intp]]:
    """Return each task's subject count by code. A subject's last row has every code of its earlier rows."""
    newest_first = np.argsort(dataset.prediction_times, kind="stable")[::-1]
    is_last_row = np.zeros((len(dataset.labels), dataset.row_count), bool)
    for index, labels in enumerate(dataset.labels.values()):
        rows = newest_first[~np.isnan(labels[newest_first])]
        is_last_row[index, rows[np.unique(dataset.subject_ids[rows], return_index=True)[1]]] = True
    counts = np.zeros((len(dataset.labels), dataset.features.shape[1]), np.intp)
    rows = np.flatnonzero(is_last_row.any(0))
    for start in range(0, len(rows), _BLOCK_ROW_COUNT):
        block = rows[start : start + _BLOCK_ROW_COUNT]
        counts += is_last_row[:, block].astype(np.intp) @ (dataset.features[block][..., LOG_COUNT] != 0)
    return dict(zip(dataset.labels, counts, strict=True))
