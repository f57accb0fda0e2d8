"""The readings of the codes as a table, which events join."""

from typing import Any

import polars as pl

from mtfed.data.rules.code_readings import READING_TYPES, CodeResolver
from mtfed.data.store.facts import TIME_TYPE

KEY_SCHEMA = pl.Schema(dict.fromkeys(("code", "unit", "modifier", "suffix"), pl.String()))
_MAXIMUM_KEY_COUNT = 1_000_000
"""Free text gives any number of suffixes, so a larger table is discarded."""
_COLUMN_TYPES = {
    **dict.fromkeys((name for kind in READING_TYPES for name in kind._fields), pl.Boolean()),
    **dict.fromkeys(("mapped_code", "mapped_unit", "static_source"), pl.String()),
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
        self._table = pl.DataFrame(schema={**KEY_SCHEMA, **_COLUMN_TYPES})
        self._indexes: dict[tuple[Any, ...], int] = {}
        self._columns: dict[str, pl.Expr] = {}

    def get(self, column: str) -> pl.Expr:
        """Return `column` of the key or of `READING_TYPES` for events with `key_index`."""
        if column not in self._columns:
            self._columns[column] = pl.lit(self._table[column]).gather(pl.col("key_index")).alias(column)
        return self._columns[column]

    def has_any(self, column: str) -> bool:
        return self._table[column].any()

    def limit_size(self) -> None:
        """Any earlier `key_index` becomes invalid."""
        if self._table.height > _MAXIMUM_KEY_COUNT:
            self._clear_table()

    def add_key_indexes(self, events: pl.DataFrame) -> pl.DataFrame:
        """Add `key_index` to `events`, which have the columns of `KEY_SCHEMA`."""
        used = ["code", *(name for name in KEY_SCHEMA.names()[1:] if events[name].count())]
        distinct = events.select(used).unique()
        keys = list(
            zip(
                *(
                    distinct[name].to_list() if name in used else [None] * distinct.height
                    for name in KEY_SCHEMA
                ),
                strict=True,
            )
        )
        if new_keys := [key for key in keys if key not in self._indexes]:
            rows = [(*key, *self._resolver.resolve_code(*key)) for key in new_keys]
            self._indexes |= {key: index for index, key in enumerate(new_keys, self._table.height)}
            self._table = pl.concat(
                [self._table, pl.DataFrame(rows, self._table.schema, orient="row")], rechunk=True
            )
            self._columns = {}
        distinct = distinct.with_columns(key_index=pl.Series(map(self._indexes.get, keys), dtype=pl.UInt32))
        joined = events.select(used).join(distinct, used, "left", nulls_equal=True, maintain_order="left")
        return events.with_columns(joined["key_index"])
