"""A dataset's rows by subject, so that a round reads only the rows of the subjects that it draws."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from mtfed.runtime.compilation import compile_kernel

Rows = NDArray[np.intp]


class SubjectIndex:
    """A *subject index* is the position of a subject's ID in `subject_ids`, which ascend."""

    def __init__(self, ids: NDArray[np.int64], times: NDArray[np.datetime64]) -> None:
        is_sorted = ((ids[1:] > ids[:-1]) | ((ids[1:] == ids[:-1]) & (times[1:] >= times[:-1]))).all()
        self._row_ids, self._order = ids, None if is_sorted else np.lexsort((times, ids))
        ids = ids if self._order is None else ids[self._order]
        self._starts = np.flatnonzero(np.r_[True, ids[1:] != ids[:-1]][: len(ids)])
        self.subject_ids, self.row_counts = ids[self._starts], np.diff(self._starts, append=len(ids))

    def list_rows(self, subjects: Rows) -> tuple[Rows, Rows]:
        """Return the rows of each of `subjects` by time, and each row's position in `subjects`."""
        counts = self.row_counts[subjects]
        positions = np.repeat(np.arange(len(subjects)), counts)
        rows = np.arange(len(positions)) + (self._starts[subjects] - counts.cumsum() + counts)[positions]
        return rows if self._order is None else self._order[rows], positions

    def list_labelled_rows(self, subjects: Rows, labels: NDArray[np.float32]) -> tuple[Rows, Rows]:
        """Like `list_rows`, without the rows whose label is NaN."""
        rows, positions = self.list_rows(subjects)
        is_labelled = ~np.isnan(labels[rows])
        return rows[is_labelled], positions[is_labelled]

    def find_last_rows(self, subjects: Rows, labels: NDArray[np.float32]) -> Rows:
        """Return the latest labelled row of each of `subjects` that has one."""
        rows, positions = self.list_labelled_rows(subjects, labels)
        return rows[np.flatnonzero(np.diff(positions, append=len(subjects)))]

    def find_subjects(self, rows: Rows) -> Rows:
        return self.subject_ids.searchsorted(self._row_ids[rows])

    def count_rows(self, is_counted: NDArray[np.bool_]) -> NDArray[np.int32]:
        """Return each subject's number of the rows where `is_counted` is true."""
        values = is_counted if self._order is None else is_counted[self._order]
        return _sum_runs(np.ascontiguousarray(values).view(np.uint8), self.row_counts)

    def sample_subjects(self, labels: NDArray[np.float32], limit: int) -> Rows:
        """Return the first `limit` labelled subjects by a hash of their IDs.

        Tasks thus share their samples, and a sample changes little as the data grows.
        """
        subjects = np.flatnonzero(self.count_rows(~np.isnan(labels)))
        return subjects[hash_integers(self.subject_ids[subjects]).argsort()[:limit]]

    def __len__(self) -> int:
        return len(self.subject_ids)


@compile_kernel
def _sum_runs(values: NDArray[np.uint8], lengths: Rows) -> NDArray[np.int32]:
    """`np.add.reduceat` is ten times slower, because it converts the values first."""
    sums, start = np.empty(len(lengths), np.int32), 0
    for index, length in enumerate(lengths):
        sums[index] = values[start : start + length].sum()
        start += length
    return sums


def merge_indexes(parts: Iterable[Rows]) -> Rows:
    """Return the ascending union. At a million indexes, the hash table of `np.unique` is far slower."""
    indexes = np.sort(np.concatenate([np.empty(0, np.intp), *parts]))
    return indexes[np.diff(indexes, prepend=-1) > 0]


def hash_integers(values: NDArray[np.integer], key: int = 0) -> NDArray[np.uint64]:
    """Return SplitMix64's outputs, which are uniform but not cryptographic."""
    hashes = values.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + np.uint64(key)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        hashes = (hashes ^ hashes >> np.uint64(shift)) * np.uint64(multiplier)
    return hashes
