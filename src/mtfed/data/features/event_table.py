"""Features that are computed from the events on demand, so that their size follows the event count."""

import mmap
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import DTypeLike, NDArray

from mtfed.data.features import CHANNEL_COUNT
from mtfed.data.features.channels import EventArrays, compute_entries
from mtfed.data.features.sparse_rows import SparseRows
from mtfed.protocol.errors import DataError

Rows = slice | NDArray[np.integer] | NDArray[np.bool_]

RESIDENT_SIZE_LIMIT = 2**30
"""Mapped events of up to this many bytes stay resident. Releasing them costs page faults in every row."""
_RESIDENT_SUBJECT_COUNT = 2048
"""Larger ones are released after this many subjects, each of which maps up to about 500 KB."""


@dataclass(frozen=True)
class EventTable:
    arrays: EventArrays
    memory_maps: tuple[mmap.mmap, ...] = ()
    """The read-only file mappings that hold some or all of `arrays`."""
    _visit_counts: list[int] = field(default_factory=list, compare=False)
    """The number of subjects of each call since the last release."""

    def compute_rows(self, subject_ids: NDArray[np.int64], times: NDArray[np.int64]) -> SparseRows:
        if any(memory_map.size() < len(memory_map) for memory_map in self.memory_maps):
            raise DataError("the feature cache was truncated while in use; restart the site to rebuild it")
        code_count = len(self.arrays.means)
        if not len(times) or sum(map(len, self.memory_maps)) <= RESIDENT_SIZE_LIMIT:
            return SparseRows(code_count, *compute_entries(self.arrays, subject_ids, times))
        parts, starts = [], np.flatnonzero(np.diff(subject_ids, prepend=~subject_ids[0]))
        for block in np.split(starts, range(_RESIDENT_SUBJECT_COUNT, len(starts), _RESIDENT_SUBJECT_COUNT)):
            rows = slice(block[0], next(iter(starts[starts > block[-1]]), None))
            parts.append(
                SparseRows(code_count, *compute_entries(self.arrays, subject_ids[rows], times[rows]))
            )
            self._visit_counts.append(len(block))
            if sum(self._visit_counts) >= _RESIDENT_SUBJECT_COUNT:
                self._visit_counts.clear()
                for memory_map in self.memory_maps:
                    memory_map.madvise(mmap.MADV_DONTNEED)
        return parts[0] if len(parts) == 1 else SparseRows.concatenate(parts)

    def __reduce__(self) -> tuple[type["EventTable"], tuple[EventArrays]]:
        return EventTable, (self.arrays,)  # A memory map cannot be pickled, but its arrays can.


@dataclass(frozen=True, eq=False)
class EventFeatures:
    """A read-only array of `shape`. Indexing its first dimension returns a new dense array."""

    table: EventTable
    subject_ids: NDArray[np.int64]
    prediction_times: NDArray[np.datetime64]
    """Both refer to `table`. `Timelines` make them differ from those of the `Dataset`."""

    @property
    def shape(self) -> tuple[int, int, int]:
        return len(self), len(self.table.arrays.means), CHANNEL_COUNT

    def select_rows(self, rows: Rows) -> "EventFeatures":
        return EventFeatures(self.table, self.subject_ids[rows], self.prediction_times[rows])

    def __len__(self) -> int:
        return len(self.subject_ids)

    def gather_rows(self, rows: Rows | int) -> SparseRows:
        subject_ids, times = np.array(self.subject_ids[rows]), np.array(self.prediction_times[rows])
        return self.table.compute_rows(subject_ids.ravel(), times.ravel().view(np.int64))

    def __getitem__(self, rows: Rows | int) -> NDArray[np.float32]:
        return self.gather_rows(rows).to_dense().reshape(np.shape(self.subject_ids[rows]) + self.shape[1:])

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[np.float32]:
        return self[:]
