"""The readings of the codes as a table, which events index."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import polars as pl

from mtfed.data.rules.arrays import Array, Indexes, Mask, Strings, factorize_integers
from mtfed.data.rules.code_readings import READING_TYPES, CodeResolver
from mtfed.data.store.facts import TIME_TYPE

KEY_SCHEMA = pl.Schema(dict.fromkeys(("code", "unit", "modifier", "suffix"), pl.String()))
_MAXIMUM_KEY_COUNT = 1_000_000
"""Free text gives any number of suffixes, so a larger table is discarded."""
_COLUMN_TYPES = {
    **dict.fromkeys((name for kind in READING_TYPES for name in kind._fields), pl.Boolean()),
    **dict.fromkeys(
        ("mapped_code", "mapped_unit", "static_source", "ignored_modifier", "refusal"), pl.String()
    ),
    **dict.fromkeys(("factor", "offset", "mean", "std", "minimum", "maximum"), pl.Float64()),
    **dict.fromkeys(
        ("date_batch", "time_batch", "timed_batch", "placeholder_batch", "measured_batch", "none_batch"),
        pl.Int64(),
    ),
    **dict.fromkeys(("words", "foreign_words", "misread_numbers"), pl.UInt8()),
    "code_index": pl.UInt16(),
    "placeholder_time": TIME_TYPE,
}


class CodeTable:
    """Python resolves each distinct code, unit, modifier and suffix once."""

    def __init__(self, resolver: CodeResolver, *, keeps_all_codes: bool) -> None:
        self._resolver, self.keeps_all_codes = resolver, keeps_all_codes
        self._clear_table()

    def _clear_table(self) -> None:
        self.table = pl.DataFrame(schema={**KEY_SCHEMA, **_COLUMN_TYPES})
        self._indexes: dict[tuple[Any, ...], int] = {}
        self._arrays: dict[str, Array] = {}

    def get_array(self, name: str) -> Array:
        """Return a column of the key or of `READING_TYPES`. Integers with a null become floats."""
        if name not in self._arrays:
            column = self.table[name]
            self._arrays[name] = (column.is_not_null() if column.dtype == pl.String else column).to_numpy()
        return self._arrays[name]

    def limit_size(self) -> None:
        """Any earlier `Readings` become invalid."""
        if self.table.height > _MAXIMUM_KEY_COUNT:
            self._clear_table()

    def find_readings(self, columns: Sequence[Strings]) -> "Readings":
        """`columns` are those of `KEY_SCHEMA`."""
        distinct, indexes = factorize_integers(columns[0].indexes)
        parts = [distinct]
        for column in columns[1:]:
            if len(column.values) == 1:
                parts.append(np.zeros_like(parts[0]))
                continue
            distinct, indexes = factorize_integers(indexes * len(column.values) + column.indexes)
            earlier, own = np.divmod(distinct, len(column.values))
            parts = [*(part[earlier] for part in parts), own]
        values = (
            map(column.values.__getitem__, part.tolist()) for column, part in zip(columns, parts, strict=True)
        )
        keys = list(zip(*values, strict=True))
        if new_keys := list(dict.fromkeys(key for key in keys if key not in self._indexes)):
            rows = [(*key, *self._resolver.resolve_code(*key)) for key in new_keys]
            self._indexes |= {key: index for index, key in enumerate(new_keys, self.table.height)}
            self.table = pl.concat(
                [self.table, pl.DataFrame(rows, self.table.schema, orient="row")], rechunk=True
            )
            self._arrays = {}
        return Readings(self, np.array([self._indexes[key] for key in keys], np.intp)[indexes])


@dataclass(frozen=True)
class Readings:
    """Each event's row of a `CodeTable`."""

    codes: CodeTable
    key_indexes: Indexes

    def __getitem__(self, name: str) -> Array:
        """Return each event's value in the column `name`. For text, return whether there is any."""
        values: Array = self.codes.get_array(name)[self.key_indexes]
        return values

    def select_rows(self, rows: Indexes | Mask) -> "Readings":
        return Readings(self.codes, self.key_indexes[rows])

    def get_text(self, name: str, row: int) -> str | None:
        text: str | None = self.codes.table[name][int(self.key_indexes[row])]
        return text
