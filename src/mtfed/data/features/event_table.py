"""Features that are computed from the events on demand, so that their size follows the event count."""

import mmap
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import DTypeLike, NDArray

from mtfed.data.features import CHANNEL_COUNT
from mtfed.data.features.channels import EventArrays, compute_entries
from mtfed.data.features.sparse_rows import SparseRows
from mtfed.protocol.errors import DataError

Rows = slice | NDArray[np.integer] | NDArray[np.bool_]

RESIDENT_SIZE_LIMIT = 2**30
"""Mapped events of up to this many bytes stay resident. Releasing them costs page faults in every row."""
_BLOCK_ROW_COUNT = 64
BLOCK_SIZE = 2**26


@dataclass(frozen=True)
class EventTable:
    arrays: EventArrays
    memory_maps: tuple[mmap.mmap, ...] = ()
    """The read-only file mappings that hold some or all of `arrays`."""

    def compute_rows(self, subject_ids: NDArray[np.int64], times: NDArray[np.int64]) -> SparseRows:
        if any(memory_map.size() < len(memory_map) for memory_map in self.memory_maps):
            raise DataError("the feature cache was truncated while in use; restart the site to rebuild it")
        code_count = len(self.arrays.means)
        if not len(times) or sum(map(len, self.memory_maps)) <= RESIDENT_SIZE_LIMIT:
            return SparseRows(code_count, *compute_entries(self.arrays, subject_ids, times))
        parts = []
        for start in range(0, len(times), _BLOCK_ROW_COUNT):
            block = slice(start, start + _BLOCK_ROW_COUNT)
            parts.append(
                SparseRows(code_count, *compute_entries(self.arrays, subject_ids[block], times[block]))
            )
            self._release_pages()
        return SparseRows.concatenate(parts)

    def iterate_bytes(self, array: NDArray[np.generic]) -> Iterator[memoryview]:
        """Yield the bytes of `array` in blocks, without keeping the mapped ones resident."""
        content = np.ascontiguousarray(array).view(np.uint8)
        for start in range(0, len(content), BLOCK_SIZE):
            yield content[start : start + BLOCK_SIZE].data
            self._release_pages()

    def _release_pages(self) -> None:
        for memory_map in self.memory_maps:
            memory_map.madvise(mmap.MADV_DONTNEED)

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
