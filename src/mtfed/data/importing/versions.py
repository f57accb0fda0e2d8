"""Keeping what a correction or a retraction replaces, for the prediction times before it was known."""

from collections.abc import Sequence

import polars as pl

from mtfed.data.importing.history import ImportHistory
from mtfed.data.store.versions import (
    VERSION_SCHEMA,
    VERSIONS_COLUMN,
    attach_versions,
    has_versions,
    list_versions,
)


def fold_versions(rows: pl.DataFrame, is_superseded: pl.Series, key: Sequence[pl.Expr]) -> pl.DataFrame:
    """Turn the superseded `rows` of one batch into versions of the last remaining row with their `key`."""
    if not is_superseded.any():
        return rows
    superseded, rows = rows.filter(is_superseded).drop_nulls("known_time"), rows.remove(is_superseded)
    if not superseded.height:
        return rows
    targets = rows.select(key=pl.struct(key), known_time="known_time").with_row_index("target")
    targets = targets.group_by("key").agg(pl.col("target").sort_by("known_time", "target").last())
    superseded = superseded.with_columns(key=pl.struct(key)).join(targets, "key", maintain_order="left")
    return attach_versions(rows, _list_all_versions(superseded))


def keep_replaced_versions(
    rows: pl.DataFrame, stored: pl.DataFrame, pairs: pl.DataFrame, history: ImportHistory
) -> pl.DataFrame:
    """In each of `pairs`, the one of `rows` at `index` replaces the `stored` one at `stored_index`.

    An equal result from a file with other column roles is the same version, with a more complete time. A
    corrected `end_time` starts no version, because the result was not known at the wrong one.
    """
    if not pairs.height:
        return rows
    is_changed = pl.any_horizontal(
        pl.col(name).ne_missing(pl.col(f"stored_{name}")) for name in ("result", "status")
    )
    is_version = pairs.select(is_changed | history.has_same_columns(pairs)).to_series()
    replaced = stored[pairs["stored_index"]].with_columns(target=pairs["index"])
    versions = [
        list_versions(replaced, "target"),
        replaced.filter(is_version).remove(pl.col("has_end_time")).select("target", *VERSION_SCHEMA),
    ]
    return attach_versions(rows, pl.concat(versions))


def insert_late_versions(
    rows: pl.DataFrame, stored: pl.DataFrame, pairs: pl.DataFrame
) -> tuple[pl.Series, pl.DataFrame]:
    """In each of `pairs`, the one of `rows` at `index` is an earlier version of that at `stored_index`.

    Return the indexes of the `stored` rows that lacked their version, and this batch's copies that have it.
    """
    if not pairs.height:
        return pairs["stored_index"], rows.clear()
    earlier, current = rows[pairs["index"]].with_row_index("target"), stored[pairs["stored_index"]]
    copies = attach_versions(current, _list_all_versions(earlier))
    is_extended = _count_versions(copies) > _count_versions(current)
    copies = copies.with_columns(earlier.select("batch", "source_index", "source_line"))
    return pairs["stored_index"].filter(is_extended), copies.filter(is_extended)


def _list_all_versions(rows: pl.DataFrame) -> pl.DataFrame:
    return pl.concat([list_versions(rows, "target"), rows.select("target", *VERSION_SCHEMA)])


def _count_versions(rows: pl.DataFrame) -> pl.Series:
    if not has_versions(rows):
        return pl.zeros(rows.height, pl.get_index_type(), eager=True)
    return rows[VERSIONS_COLUMN].list.len().fill_null(0)
