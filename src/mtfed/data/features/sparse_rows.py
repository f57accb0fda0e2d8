"""The features of some rows, in a size that follows their events and not the schema."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from mtfed.data.features import CHANNEL_COUNT, ENTRY_CHANNEL_COUNT


@dataclass(frozen=True, eq=False)
class SparseRows:
    """Compressed sparse rows. An *entry* has the channels of one code that has events in one row."""

    code_count: int
    offsets: NDArray[np.int64]
    """The index of each row's first entry, followed by the entry count."""
    codes: NDArray[np.int32]
    channels: NDArray[np.float32]
    """`[entry_count, ENTRY_CHANNEL_COUNT]`"""

    @classmethod
    def from_dense(cls, features: NDArray[np.float32]) -> "SparseRows":
        row_indexes, codes = np.nonzero(features.any(axis=2))
        offsets = row_indexes.searchsorted(np.arange(len(features) + 1))
        channels = np.zeros((len(codes), ENTRY_CHANNEL_COUNT), np.float32)
        channels[:, :CHANNEL_COUNT] = features[row_indexes, codes]
        return cls(features.shape[1], offsets, codes.astype(np.int32), channels)

    @classmethod
    def concatenate(cls, parts: list["SparseRows"]) -> "SparseRows":
        entry_counts = np.concatenate([[0], *(np.diff(part.offsets) for part in parts)])
        codes, channels = zip(*((part.codes, part.channels) for part in parts), strict=True)
        return cls(
            parts[0].code_count, entry_counts.cumsum(), np.concatenate(codes), np.concatenate(channels)
        )

    @property
    def row_indexes(self) -> NDArray[np.int64]:
        """The row of each entry."""
        return np.repeat(np.arange(len(self)), np.diff(self.offsets))

    def to_dense(self) -> NDArray[np.float32]:
        features = np.zeros((len(self), self.code_count, CHANNEL_COUNT), np.float32)
        features[self.row_indexes, self.codes] = self.channels[:, :CHANNEL_COUNT]
        return features

    def gather_rows(self, rows: NDArray[np.intp]) -> "SparseRows":
        entry_counts = self.offsets[rows + 1] - self.offsets[rows]
        offsets = np.concatenate([[0], entry_counts.cumsum()])
        entries = np.repeat(self.offsets[rows] - offsets[:-1], entry_counts) + np.arange(offsets[-1])
        return SparseRows(self.code_count, offsets, self.codes[entries], self.channels.take(entries, axis=0))

    def select_entries(self, is_selected: NDArray[np.bool_]) -> "SparseRows":
        entries = np.flatnonzero(is_selected)
        offsets, channels = entries.searchsorted(self.offsets), self.channels.take(entries, axis=0)
        return SparseRows(self.code_count, offsets, self.codes[entries], channels)

    def __len__(self) -> int:
        return len(self.offsets) - 1


class SparseFeatures(Protocol):
    def __len__(self) -> int: ...

    def gather_rows(self, rows: NDArray[np.intp], /) -> SparseRows: ...


RowFeatures = SparseFeatures | NDArray[np.float32]
"""A dataset's features, or a view of them."""


def gather_rows(features: RowFeatures, rows: NDArray[np.intp]) -> SparseRows:
    if isinstance(features, np.ndarray):
        return SparseRows.from_dense(features[rows])
    return features.gather_rows(rows)
