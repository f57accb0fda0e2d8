"""The rows of one class of a task's labels, by subject."""

import numpy as np
from numpy.typing import NDArray

from mtfed.data.dataset import Dataset
from mtfed.data.features.subject_index import Rows, SubjectIndex
from mtfed.data.labels.classes import split_classes


class LabelClass:
    """The rows whose label is `value`, or all labelled rows if that is None."""

    def __init__(self, index: SubjectIndex, labels: NDArray[np.float32], value: float | None) -> None:
        self._index, self._labels, self._value = index, labels, value
        self.row_counts = index.count_rows(self.contains_rows(slice(None)))
        """By subject index."""
        self.row_count, self.subject_count = (
            int(self.row_counts.sum()),
            int(np.count_nonzero(self.row_counts)),
        )

    def contains_rows(self, rows: Rows | slice) -> NDArray[np.bool_]:
        labels = self._labels[rows]
        return ~np.isnan(labels) if self._value is None else np.equal(labels, self._value)

    def draw_subjects(self, count: int, generator: np.random.Generator) -> Rows:
        """Return one row each of `count` distinct subjects."""
        subjects = generator.choice(np.flatnonzero(self.row_counts), count, replace=False)
        rows, row_counts = self._index.list_rows(subjects)[0], self.row_counts[subjects]
        rows = rows[self.contains_rows(rows)]
        drawn_rows: Rows = rows[row_counts.cumsum() - row_counts + generator.integers(row_counts)]
        return drawn_rows

    def compute_probabilities(self, count: int, rows: Rows) -> NDArray[np.float64]:
        """Return the probability that `draw_subjects` returns each of `rows`."""
        row_counts = self.row_counts[self._index.find_subjects(rows)].clip(min=1)
        return np.where(self.contains_rows(rows), count / self.subject_count / row_counts, 0.0)


def list_label_classes(dataset: Dataset, task: str) -> list[LabelClass]:
    """Return those of `split_classes` that have a row."""
    labels = dataset.labels[task]
    parts = [part for part in split_classes(labels) if part.any()]
    values = [labels[part.argmax()] if len(parts) > 1 else None for part in parts]
    return [LabelClass(dataset.subject_index, labels, value) for value in values]
