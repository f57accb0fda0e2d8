"""The input of a built-in encoder."""

from dataclasses import dataclass, replace

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from mtfed.data.features import CHANNEL_COUNT, ENTRY_CHANNEL_COUNT
from mtfed.data.features.sparse_rows import RowFeatures, SparseRows, gather_rows


@dataclass(frozen=True, kw_only=True, eq=False)
class Batch:
    """`SparseRows` on a device. The entries are sorted by row."""

    row_count: int
    code_count: int
    row_indexes: Tensor
    codes: Tensor
    channels: Tensor
    """`[entry_count, ENTRY_CHANNEL_COUNT]`"""
    is_frozen: Tensor | None = None
    """Where it is true, the entry adds no gradient to the weights of its code."""

    @classmethod
    def from_rows(cls, rows: SparseRows, device: torch.device) -> "Batch":
        return cls(
            row_count=len(rows),
            code_count=rows.code_count,
            row_indexes=torch.from_numpy(rows.row_indexes).to(device),
            codes=torch.from_numpy(rows.codes).to(device, torch.int64),
            channels=torch.from_numpy(rows.channels).to(device),
        )

    @classmethod
    def from_dense(cls, features: Tensor) -> "Batch":
        row_indexes, codes = features.any(2).nonzero(as_tuple=True)
        return cls(
            row_count=len(features),
            code_count=features.shape[1],
            row_indexes=row_indexes,
            codes=codes,
            channels=functional.pad(features[row_indexes, codes], (0, ENTRY_CHANNEL_COUNT - CHANNEL_COUNT)),
        )

    @property
    def dense_channels(self) -> Tensor:
        """`[entry_count, CHANNEL_COUNT]`"""
        return self.channels[:, :CHANNEL_COUNT]

    def to_dense(self) -> Tensor:
        """Return `[row_count, code_count, CHANNEL_COUNT]`."""
        return self.scatter_entries(self.dense_channels)

    def scatter_entries(self, values: Tensor) -> Tensor:
        """Map `[entry_count, size]` to `[row_count, code_count, size]`, with zeros for the absent codes."""
        output = values.new_zeros(self.row_count * self.code_count, values.shape[1])
        output.index_copy_(0, self.row_indexes * self.code_count + self.codes, values)
        return output.view(self.row_count, self.code_count, values.shape[1])

    def select_entries(self, entries: Tensor) -> "Batch":
        """Keep the entries that have the ascending indexes `entries`."""
        return replace(
            self,
            row_indexes=self.row_indexes.index_select(0, entries),
            codes=self.codes.index_select(0, entries),
            channels=self.channels.index_select(0, entries),
            is_frozen=None if self.is_frozen is None else self.is_frozen.index_select(0, entries),
        )

    def __len__(self) -> int:
        return self.row_count


def gather_features(features: RowFeatures, rows: NDArray[np.intp], device: torch.device) -> Batch:
    return Batch.from_rows(gather_rows(features, rows), device)
