"""Keeps rare codes and extreme rows from standing out of a delta. See journal/subject-exposure.md.

The gradient of a code's weights is a sum over the subjects that have the code, and an observer can separate
it by task. So a row trains a code only if enough subjects have it in each task that the row is labelled for.
"""

import math
from dataclasses import replace

import numpy as np
import torch
from numpy.typing import NDArray

from mtfed.data.dataset import Dataset
from mtfed.data.features.sparse_rows import SparseRows, gather_rows
from mtfed.data.features.subject_index import merge_indexes
from mtfed.data.pipeline import map_ahead
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.encoder import Encoder

CODE_MINIMUM_FRACTION = 0.25
"""A code needs this fraction of `minimum_subject_count` subjects, and at least two."""

_BLOCK_ROW_COUNT = 4096
_MAXIMUM_SUBJECT_COUNT = 2**17
"""A larger task counts a sample of its subjects, so a code must be that much more common."""
_NORM_QUANTILE = 0.8
_NORM_FACTOR = 1.5
"""The limit of a row's norm is this multiple of that quantile over a task's subjects."""


class TrainingFeatures:
    """The features of `dataset` as `encoder` trains on them.

    A built-in encoder reads a rare code, but does not train its weights. Which weights of a custom encoder
    belong to a code is unknown, so it gets no events of a rare code.
    """

    def __init__(self, encoder: Encoder, dataset: Dataset, minimum_subject_count: int) -> None:
        self._encoder = encoder
        self._dataset = dataset
        code_minimum = max(math.ceil(CODE_MINIMUM_FRACTION * minimum_subject_count), 2)
        subject_counts: dict[str, NDArray[np.intp]] = {}
        self._norm_limit = math.inf
        if minimum_subject_count > 1:
            subject_counts, self._norm_limit = _survey_subjects(dataset)
        self._rare_codes = {task: counts < code_minimum for task, counts in subject_counts.items()}

    def __len__(self) -> int:
        return self._dataset.row_count

    def gather_rows(self, rows: NDArray[np.intp]) -> SparseRows:
        features = gather_rows(self._dataset.features, rows)
        if self._rare_codes and not self._encoder.controls.can_freeze_codes:
            return features.select_entries(~self._mark_rare_entries(rows, features))
        return features

    def gather_batch(self, rows: NDArray[np.intp]) -> Batch:
        """Return the input of each forward pass whose inputs or gradients affect the encoder's delta."""
        features, device = self.gather_rows(rows), self._encoder.device
        batch, is_rare = Batch.from_rows(features, device), self._mark_rare_entries(rows, features)
        return replace(batch, is_frozen=torch.from_numpy(is_rare).to(device)) if is_rare.any() else batch

    def compute_weight_factors(self, batch: Batch) -> torch.Tensor:
        """Return each row's factor on its loss, which is below 1 if the norm of its features is extreme.

        It is inversely proportional to the squared norm, as a gradient through a gated unit grows with that.
        """
        squares = batch.channels.new_zeros(len(batch))
        squares.index_add_(0, batch.row_indexes, batch.channels.square().sum(1))
        return (squares.cpu() / self._norm_limit**2).clamp(min=1).reciprocal()

    def select_typical_rows(self, rows: NDArray[np.intp]) -> NDArray[np.intp]:
        """Return those of `rows` that have the highest weight factor, which is 1 unless all are extreme."""
        factors = self.compute_weight_factors(self.gather_batch(rows)).numpy()
        return rows[np.flatnonzero(~(factors < factors.max()))]

    def _mark_rare_entries(self, rows: NDArray[np.intp], features: SparseRows) -> NDArray[np.bool_]:
        result, entry_counts = np.zeros(len(features.codes), bool), np.diff(features.offsets)
        for task, is_rare in self._rare_codes.items():
            result |= is_rare[features.codes] & ~np.isnan(self._dataset.labels[task][rows]).repeat(
                entry_counts
            )
        return result


def _survey_subjects(dataset: Dataset) -> tuple[dict[str, NDArray[np.intp]], float]:
    """Return each task's subject count by code, and the limit of a row's norm.

    A subject's last row has every code of its earlier rows.
    """
    index, last_rows = dataset.subject_index, {}
    for task, labels in dataset.labels.items():
        last_rows[task] = index.find_last_rows(index.sample_subjects(labels, _MAXIMUM_SUBJECT_COUNT), labels)
    rows = merge_indexes(last_rows.values())
    is_last_row = np.array([np.isin(rows, task_rows) for task_rows in last_rows.values()])
    counts, squares = np.zeros((len(last_rows), dataset.features.shape[1]), np.intp), np.zeros(len(rows))

    def survey_block(start: int) -> NDArray[np.intp]:
        block = slice(start, start + _BLOCK_ROW_COUNT)
        features = gather_rows(dataset.features, rows[block])
        entry_squares = np.einsum("ij,ij->i", features.channels, features.channels)
        squares[block] = np.bincount(features.row_indexes, entry_squares, len(features))
        codes = (
            features.codes[is_counted.repeat(np.diff(features.offsets))]
            for is_counted in is_last_row[:, block]
        )
        return np.array([np.bincount(task_codes, minlength=counts.shape[1]) for task_codes in codes])

    starts = range(0, len(rows), _BLOCK_ROW_COUNT)
    for block_counts in map_ahead(survey_block, starts):
        counts += block_counts
    task_squares = (squares[is_counted & (squares > 0)] for is_counted in is_last_row)
    quantiles = [np.quantile(values, _NORM_QUANTILE) for values in task_squares if len(values)]
    norm_limit = _NORM_FACTOR * math.sqrt(max(quantiles, default=math.inf))
    return dict(zip(dataset.labels, counts, strict=True)), norm_limit
