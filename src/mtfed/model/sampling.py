"""The weights of a site's labelled rows, and the rows that it draws in a round."""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import Vector
from mtfed.data.dataset import Dataset

SUBJECT_WEIGHT_FACTOR = 3
"""A subject's weight is its row count, up to this multiple of the median subject's."""
EPOCH_COUNT = 2.0
MAXIMUM_BATCH_FACTOR = 8
MAXIMUM_HEAD_ROW_COUNT = 4096
"""A task's Newton step uses all of its rows, or this many draws if it has more."""

_MINIMUM_TASK_SHARE = 0.05

Rows = NDArray[np.intp]


@dataclass(frozen=True)
class Sample:
    rows: Rows
    weights: Vector
    """`[row_count, task_count]`. `weights[:, t] @ losses` estimates the mean loss of task t at the site."""


def compute_row_weights(subject_indexes: Rows) -> NDArray[np.float64]:
    """Return weights that add up to 1, for rows whose subjects are numbered from 0 without a gap."""
    row_counts = np.bincount(subject_indexes)
    limit = SUBJECT_WEIGHT_FACTOR * np.quantile(row_counts, 0.5, method="lower")
    subject_weights = np.minimum(row_counts, limit)
    weights: NDArray[np.float64] = (subject_weights / subject_weights.sum() / row_counts)[subject_indexes]
    return weights


class RowSampler:
    """Draws rows of `dataset`. The columns of a sample's weights are in the order of the given tasks."""

    def __init__(self, dataset: Dataset) -> None:
        self.subject_counts: dict[str, int] = {}
        """It has the tasks with at least one label."""
        self._subject_ids = dataset.subject_ids
        self._weights: dict[str, Vector] = {}
        for task, labels in dataset.labels.items():
            if len(rows := np.flatnonzero(~np.isnan(labels))):
                subjects, subject_indexes = np.unique(dataset.subject_ids[rows], return_inverse=True)
                self.subject_counts[task] = len(subjects)
                self._weights[task] = np.zeros(dataset.row_count, np.float32)
                self._weights[task][rows] = compute_row_weights(subject_indexes)

    def draw_head_sample(self, tasks: Mapping[str, float], generator: np.random.Generator) -> Sample:
        """Return distinct rows for the Newton steps of the heads of `tasks`."""
        selections = []
        for task in tasks:
            rows = np.flatnonzero(self._weights[task])
            weights = self._weights[task][rows]
            if len(rows) > MAXIMUM_HEAD_ROW_COUNT:
                draws = _draw_systematically(self._weights[task], MAXIMUM_HEAD_ROW_COUNT, generator)
                rows, draw_counts = np.unique(draws, return_counts=True)
                weights = (draw_counts / len(draws)).astype(np.float32)
            selections.append((rows, weights))
        all_rows = np.unique(np.concatenate([rows for rows, _ in selections]))
        sample = Sample(all_rows, np.zeros((len(all_rows), len(tasks)), np.float32))
        for index, (rows, weights) in enumerate(selections):
            sample.weights[all_rows.searchsorted(rows), index] = weights
        return sample

    def draw_batches(
        self,
        loss_weights: Mapping[str, float],
        generator: np.random.Generator,
        *,
        step_count: int,
        minimum_batch_size: int,
        minimum_subject_count: int,
    ) -> Iterator[tuple[Sample, bool]]:
        """Yield each step's batch, and whether training may stop after it.

        Rows are drawn in proportion to their weight in the loss. Training may stop once every task has had
        `minimum_subject_count` distinct subjects, or all of its subjects. The batches grow until that holds.
        """
        total_weight = math.fsum(loss_weights.values()) or 1.0
        probabilities = np.zeros(len(self._subject_ids), np.float32)
        for task, weight in loss_weights.items():
            probabilities += max(weight / total_weight, _MINIMUM_TASK_SHARE) * self._weights[task]
        probabilities /= probabilities.sum()
        effective_row_count = 1 / float(probabilities @ probabilities)
        batch_size = max(round(EPOCH_COUNT * effective_row_count / step_count), minimum_batch_size)
        batch_size = min(batch_size, MAXIMUM_BATCH_FACTOR * minimum_batch_size)

        def has_enough_subjects(rows: Rows) -> bool:
            return all(
                len(np.unique(self._subject_ids[rows[self._weights[task][rows] > 0]]))
                >= min(minimum_subject_count, self.subject_counts[task])
                for task in loss_weights
            )

        while not has_enough_subjects(
            rows := _draw_systematically(probabilities, step_count * batch_size, generator)
        ):
            batch_size *= 2
        weights = np.stack([self._weights[task][rows] for task in loss_weights], axis=1)
        weights /= batch_size * probabilities[rows, None]
        may_stop = False
        for stop in range(batch_size, len(rows) + 1, batch_size):
            may_stop = may_stop or has_enough_subjects(rows[:stop])
            yield Sample(rows[stop - batch_size : stop], weights[stop - batch_size : stop]), may_stop


def _draw_systematically(weights: Vector, draw_count: int, generator: np.random.Generator) -> Rows:
    """Return rows in random order. The number of draws of each is its expected number, rounded randomly."""
    rows = generator.permutation(np.flatnonzero(weights))
    boundaries = weights[rows].cumsum(dtype=np.float64)
    points = (generator.permutation(draw_count) + generator.random()) * (boundaries[-1] / draw_count)
    draws: Rows = rows[boundaries[:-1].searchsorted(points)]
    return draws
