"""A dataset's rows by subject, so that a round reads only the rows of the subjects that it draws."""

import numpy as np
from numpy.typing import NDArray

from mtfed.data.dataset import Dataset
from mtfed.data.labels.classes import split_classes

Rows = NDArray[np.intp]


class SubjectIndex:
    """A *subject index* is the position of a subject's ID in `subject_ids`, which ascend."""

    def __init__(self, dataset: Dataset) -> None:
        self.dataset, ids, times = dataset, dataset.subject_ids, dataset.prediction_times
        is_sorted = ((ids[1:] > ids[:-1]) | ((ids[1:] == ids[:-1]) & (times[1:] >= times[:-1]))).all()
        self._order = None if is_sorted else np.lexsort((times, ids))
        ids = ids if self._order is None else ids[self._order]
        self._starts = np.flatnonzero(np.r_[True, ids[1:] != ids[:-1]][: len(ids)])
        self.subject_ids, self.row_counts = ids[self._starts], np.diff(self._starts, append=len(ids))

    def list_rows(self, subjects: Rows) -> tuple[Rows, Rows]:
        """Return the rows of each of `subjects` by time, and each row's position in `subjects`."""
        counts = self.row_counts[subjects]
        positions = np.repeat(np.arange(len(subjects)), counts)
        rows = np.arange(len(positions)) + (self._starts[subjects] - counts.cumsum() + counts)[positions]
        return rows if self._order is None else self._order[rows], positions

    def find_subjects(self, rows: Rows) -> Rows:
        return self.subject_ids.searchsorted(self.dataset.subject_ids[rows])

    def count_rows(self, is_counted: NDArray[np.bool_]) -> NDArray[np.int32]:
        """Return each subject's number of the rows where `is_counted` is true."""
        values = is_counted if self._order is None else is_counted[self._order]
        return np.add.reduceat(values, self._starts, dtype=np.int32)

    def split_classes(self, task: str) -> list["LabelClass"]:
        labels = self.dataset.labels[task]
        parts = [part for part in split_classes(labels) if len(part)]
        return [LabelClass(self, labels, labels[part[0]] if len(parts) > 1 else None) for part in parts]

    def __len__(self) -> int:
        return len(self.subject_ids)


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
