"""The columns of events as NumPy arrays, in which NaN and NaT are null.

The reading rules have some 200 operations. Each costs 0.1 ms as a Polars call, whatever the number of rows,
which is too slow for scoring one patient.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Self

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

Array = NDArray[Any]
Times = NDArray[np.datetime64]
Mask = NDArray[np.bool_]
Indexes = NDArray[np.intp]

NULL_TIME = np.datetime64("NaT", "us")
NULL_NUMBER = np.float32("nan")


def read_array(frame: pl.DataFrame, name: str, null: np.generic) -> Array:
    """Return the column with the type of `null`, which also stands for an absent column."""
    if name not in frame or not frame[name].count():
        return np.broadcast_to(null, frame.height)
    return frame[name].to_numpy().astype(null.dtype, copy=False)


def create_series(name: str, values: Array) -> pl.Series:
    return pl.Series(name, pa.array(values, from_pandas=True) if values.dtype.kind in "fM" else values)


def coalesce(first: Array, second: Array) -> Array:
    return np.where(np.isnan(first), second, first)


def select_where(condition: Mask, values: Array) -> Array:
    """Return `values`, with null where `condition` is false."""
    return np.where(condition, values, NULL_TIME if values.dtype.kind == "M" else NULL_NUMBER)


def factorize_integers(values: Array) -> tuple[Array, Indexes]:
    """Return the distinct `values` in any order, and each value's index among them."""
    encoded = pa.array(values).dictionary_encode()
    return encoded.dictionary.to_numpy(), encoded.indices.to_numpy().astype(np.intp)


def find_indexes(sorted_keys: Array, keys: Array) -> tuple[Indexes, Mask]:
    """Return the first index of each of `keys` in `sorted_keys`, and whether it is there at all."""
    if not len(sorted_keys):
        return np.zeros(len(keys), np.intp), np.zeros(len(keys), np.bool_)
    indexes = np.minimum(np.searchsorted(sorted_keys, keys), len(sorted_keys) - 1)
    return indexes, sorted_keys[indexes] == keys


@dataclass(frozen=True)
class Strings:
    """A column of text, so that a rule is evaluated once for each distinct value."""

    values: Sequence[str | None]
    indexes: Indexes

    @classmethod
    def from_frame(cls, frame: pl.DataFrame, name: str) -> Self:
        if name not in frame or not frame[name].count():
            return cls.create_nulls(frame.height)
        column = frame[name].cast(pl.String).to_arrow(compat_level=pl.CompatLevel.newest())
        encoded = column.dictionary_encode()
        indexes = encoded.indices.fill_null(len(encoded.dictionary)) if column.null_count else encoded.indices
        values = encoded.dictionary.to_pylist() + [None] * bool(column.null_count)
        return cls(values, indexes.to_numpy().astype(np.intp))

    @classmethod
    def create_nulls(cls, row_count: int) -> Self:
        return cls([None], np.broadcast_to(np.intp(0), row_count))

    def select_rows(self, rows: Indexes | Mask) -> "Strings":
        return Strings(self.values, self.indexes[rows])

    def replace_rows(self, condition: Mask, other: "Strings | str | None") -> "Strings":
        other = other if isinstance(other, Strings) else Strings([other], np.zeros(1, np.intp))
        indexes = np.where(condition, len(self.values) + other.indexes, self.indexes)
        return Strings([*self.values, *other.values], indexes)

    def map_values(self, function: Callable[[str | None], object], data_type: type = np.bool_) -> Array:
        """Return `function` of each row's value."""
        if len(self.values) == 1:
            return np.full(len(self.indexes), function(self.values[0]), data_type)
        results: Array = np.array([function(value) for value in self.values], data_type)[self.indexes]
        return results


class TextCache:
    """Remembers a Polars function's row for each text, because its regular expressions take milliseconds."""

    _MAXIMUM_TEXT_COUNT = 100_000

    def __init__(self, function: Callable[[pl.Series], pl.DataFrame]) -> None:
        """`function` returns one row for each of its distinct texts, whose first column is the text."""
        self._function = function
        self._rows: dict[str | None, tuple[Any, ...]] = {}
        self._names: list[str] = []

    def get_columns(self, texts: Sequence[str | None]) -> dict[str, tuple[Any, ...]]:
        """Return each column's values for `texts`. All are None for a null."""
        if len(self._rows) > self._MAXIMUM_TEXT_COUNT:
            self._rows = {}
        if (new_texts := set(texts).difference(self._rows, [None])) or None not in self._rows:
            table = self._function(pl.Series(list(new_texts), dtype=pl.String))
            self._rows |= {row[0]: row for row in table.iter_rows()} | {None: (None,) * table.width}
            self._names = table.columns
        return dict(zip(self._names, zip(*map(self._rows.__getitem__, texts), strict=True), strict=True))
