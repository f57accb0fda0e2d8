"""The codes that moved a prediction most: how it changes if the patient had no event of one code.

That needs no gradient, and is exact for any encoder. It costs one more row for each of a row's codes.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from mtfed.data.features.sparse_rows import RowFeatures, SparseRows, gather_rows
from mtfed.runtime.progress import ProgressCallback
from mtfed.tasks.statistics import Doubles

_BLOCK_ROW_COUNT = 256


@dataclass(frozen=True)
class _OccludedRows:
    """One row for each entry of `rows`: the entry's own row without it."""

    rows: SparseRows

    def __len__(self) -> int:
        return len(self.rows.codes)

    def gather_rows(self, entries: NDArray[np.intp], /) -> SparseRows:
        row_indexes = self.rows.offsets.searchsorted(entries, "right") - 1
        copies = self.rows.gather_rows(row_indexes)
        is_kept = np.ones(len(copies.codes), np.bool_)
        is_kept[copies.offsets[:-1] + entries - self.rows.offsets[row_indexes]] = False
        return copies.select_entries(is_kept)


def explain_predictions(
    predict_rows: Callable[[RowFeatures], Doubles],
    features: RowFeatures,
    predictions: Doubles,
    codes: Sequence[str],
    *,
    code_count: int,
    report_progress: ProgressCallback,
) -> pl.Series:
    """Return up to `code_count` codes for each row of the first column of `predictions`, then of the next.

    A code's effect is the prediction minus that of `predict_rows` without the code. The largest is first.
    """
    row_count, column_count = predictions.shape
    indexes, found_codes, found_effects = [np.empty(0, np.intp)], [np.empty(0, np.int32)], [np.empty(0)]
    for start in range(0, row_count, _BLOCK_ROW_COUNT):
        rows = gather_rows(features, np.arange(start, min(start + _BLOCK_ROW_COUNT, row_count)))
        row_indexes = rows.row_indexes
        is_first = np.arange(len(row_indexes)) - rows.offsets[row_indexes] < code_count
        for column, effects in enumerate(
            (predictions[start + row_indexes] - predict_rows(_OccludedRows(rows))).T
        ):
            entries = np.lexsort((-np.abs(effects), row_indexes))[is_first]
            indexes.append(column * row_count + start + row_indexes[entries])
            found_codes.append(rows.codes[entries])
            found_effects.append(effects[entries])
        report_progress("Explaining rows", start + len(rows), row_count)
    all_indexes = np.concatenate(indexes)
    order = np.argsort(all_indexes, kind="stable")
    items = pa.StructArray.from_arrays(
        [
            pa.array(
                [codes[index] for index in np.concatenate(found_codes)[order].tolist()], pa.large_string()
            ),
            np.concatenate(found_effects, dtype=np.float32)[order],
        ],
        ["code", "effect"],
    )
    offsets = all_indexes[order].searchsorted(np.arange(row_count * column_count + 1))
    return pl.Series("explanation", pa.LargeListArray.from_arrays(offsets, items))
