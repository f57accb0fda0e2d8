"""The rows that the codes have in a matrix of a built-in encoder."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import cast

import numpy as np
import torch
from torch import Tensor

from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.sparse_product import Entries, SparseProduct

_DENSE_FRACTION = 0.25


class RowRanges:
    """Code i has `row_counts[i]` consecutive rows of a matrix, for its values from `first_values[i]` on."""

    def __init__(self, row_counts: Sequence[int], first_values: Sequence[int] = ()) -> None:
        self.first_values = list(first_values) or [0] * len(row_counts)
        self.row_counts = torch.tensor(row_counts, dtype=torch.int64)
        self.row_count = int(self.row_counts.sum())
        self.first_rows = self.row_counts.cumsum(0) - self.row_counts

    def pair_rows(self, target: "RowRanges", target_indexes: Mapping[int, int]) -> list[tuple[int, int]]:
        """Return the rows with one meaning here and in `target`, whose codes `target_indexes` gives."""
        rows, target_rows = self.list_value_rows(), target.list_value_rows()
        return [
            (row, target_rows[target_code][value])
            for code, target_code in sorted(target_indexes.items())
            for value, row in rows[code].items()
            if value in target_rows[target_code]
        ]

    def list_value_rows(self) -> list[dict[int, int]]:
        """Return, for each code, the row of each of its values."""
        ranges = zip(self.first_rows.tolist(), self.row_counts.tolist(), self.first_values, strict=True)
        return [dict(enumerate(range(start, start + count), value)) for start, count, value in ranges]


class CodeRows(RowRanges):
    """The rows of a code multiply the first values of its entry. Codes without rows are skipped."""

    def __init__(self, row_counts: Sequence[int], first_values: Sequence[int] = ()) -> None:
        super().__init__(row_counts, first_values)
        counts = self.row_counts
        self._is_uniform = bool((counts == counts[0]).all())
        self._has_rows = counts > 0
        self.code_count = int(self._has_rows.sum())
        self._code_indexes = self._has_rows.cumsum(0) - 1
        self._ranges = self.first_rows[self._has_rows].numpy(), counts[self._has_rows].numpy()
        offsets, selected = torch.arange(int(counts.max())), self._has_rows
        self._columns = (self.first_rows[selected, None] + offsets).where(
            offsets < counts[selected, None], self.row_count
        )
        """`[code_count, value_count]`. The unused values go to one column beyond the last row."""

    def select_codes(self, batch: Batch) -> Batch:
        """Return the entries of the codes that have rows, and renumber those codes from 0, in their order."""
        if self.code_count == batch.code_count:
            return batch
        device = batch.codes.device
        batch = batch.select_entries(self._has_rows.to(device).take(batch.codes).nonzero()[:, 0])
        codes = self._code_indexes.to(device).take(batch.codes)
        return replace(batch, codes=codes, code_count=self.code_count)

    def multiply_weights(self, selected: Batch, values: Tensor, weights: Tensor) -> Tensor:
        """Return `scatter_values(selected, values) @ weights`. A frozen entry does not train `weights`.

        It is that dense product for a dense batch, on a GPU, and for a `TorchFunctionMode` that records it.
        """
        is_frozen, is_sparse = (
            selected.is_frozen,
            len(values) < _DENSE_FRACTION * len(selected) * self.code_count,
        )
        if is_sparse and values.is_cpu and not torch.overrides.has_torch_function((values,)):
            flags = np.zeros(len(values), np.bool_) if is_frozen is None else is_frozen.numpy()
            rows, codes = (tensor.contiguous().numpy() for tensor in (selected.row_indexes, selected.codes))
            entries = Entries(rows, codes, flags, *self._ranges)
            return cast(Tensor, SparseProduct.apply(values, weights, entries, len(selected)))  # type: ignore[no-untyped-call]
        if is_frozen is None:
            return self.scatter_values(selected, values) @ weights
        frozen = values.detach() * is_frozen[:, None]
        frozen_outputs = self.scatter_values(selected, frozen) @ weights.detach()
        return torch.addmm(frozen_outputs, self.scatter_values(selected, values - frozen), weights)

    def find_entry_rows(self, selected: Batch) -> Tensor:
        """Return the row that each value of each entry multiplies, or `row_count` for an unused value."""
        return self._columns.to(selected.codes.device).index_select(0, selected.codes)

    def scatter_values(self, selected: Batch, values: Tensor) -> Tensor:
        """Map the `[entry_count, value_count]` values of `selected` to `[len(selected), row_count]`."""
        if self._is_uniform:
            return selected.scatter_entries(values).flatten(1)
        width = self.row_count + 1
        indexes = self.find_entry_rows(selected)
        indexes += width * selected.row_indexes[:, None]
        inputs = values.new_zeros(len(selected) * width).scatter_(0, indexes.flatten(), values.flatten())
        return inputs.view(len(selected), width)[:, :-1]
