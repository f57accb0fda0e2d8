"""The rows that the codes have in the input layer of a built-in encoder."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import torch
from torch import Tensor

from mtfed.model.encoders.batches import Batch


class CodeRows:
    """Code i has `row_counts[i]` consecutive rows, which multiply that many of the first values of its entry.

    A code without rows is not *primary*. Only the tail layer reads it.
    """

    def __init__(self, row_counts: Sequence[int]) -> None:
        self.row_counts = counts = torch.tensor(row_counts)
        self.row_count = int(counts.sum())
        self.first_rows = counts.cumsum(0) - counts
        self._is_uniform = bool((counts == counts[0]).all())
        self._is_primary = counts > 0
        self.primary_count = int(self._is_primary.sum())
        self._primary_indexes = self._is_primary.cumsum(0) - 1
        offsets, primary = torch.arange(int(counts.max())), self._is_primary
        self._columns = (self.first_rows[primary, None] + offsets).where(
            offsets < counts[primary, None], self.row_count
        )
        """`[primary_count, value_count]`. The unused values go to one column beyond the last row."""

    def pair_rows(self, target: "CodeRows", target_indexes: Mapping[int, int]) -> list[tuple[int, int]]:
        """Return the rows with one meaning here and in `target`, whose codes `target_indexes` gives."""
        counts, target_counts = self.row_counts.tolist(), target.row_counts.tolist()
        starts, target_starts = self.first_rows.tolist(), target.first_rows.tolist()
        return [
            (starts[code] + offset, target_starts[target_code] + offset)
            for code, target_code in sorted(target_indexes.items())
            for offset in range(min(counts[code], target_counts[target_code]))
        ]

    def select_primary(self, batch: Batch) -> Batch:
        """Return the entries of the primary codes, which are numbered from 0 in the order of the schema."""
        if self.primary_count == batch.code_count:
            return batch
        device = batch.codes.device
        batch = batch.select_entries(self._is_primary.to(device).take(batch.codes).nonzero()[:, 0])
        codes = self._primary_indexes.to(device).take(batch.codes)
        return replace(batch, codes=codes, code_count=self.primary_count)

    def scatter_values(self, primary: Batch, values: Tensor) -> Tensor:
        """Map the `[entry_count, value_count]` values of `primary` to `[len(primary), row_count]`."""
        if self._is_uniform:
            return primary.scatter_entries(values).flatten(1)
        width = self.row_count + 1
        indexes = self._columns.to(values.device).index_select(0, primary.codes)
        indexes += width * primary.row_indexes[:, None]
        inputs = values.new_zeros(len(primary) * width).scatter_(0, indexes.flatten(), values.flatten())
        return inputs.view(len(primary), width)[:, :-1]
