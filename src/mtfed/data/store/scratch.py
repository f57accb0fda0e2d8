"""The temporary files of an import. They omit the columns without a value, which are half of an event's."""

import io
from pathlib import Path

import polars as pl

from mtfed.data.store.facts import add_missing_columns
from mtfed.storage.files import translate_write_errors

_ROW_GROUP_SIZE = 16_384


def drop_empty_columns(rows: pl.DataFrame) -> pl.DataFrame:
    return rows.drop(column.name for column in rows if column.len() and not column.count())


def restore_columns(rows: pl.DataFrame, schema: pl.Schema) -> pl.DataFrame:
    return add_missing_columns(rows, schema).select(schema.names())


def gather_rows(rows: pl.DataFrame, indexes: pl.Series) -> pl.DataFrame:
    """Polars would copy an empty column of text like a full one."""
    return restore_columns(drop_empty_columns(rows)[indexes], rows.schema)


class ScratchFile:
    def __init__(self, path: Path, rows: pl.DataFrame, *, is_filtered: bool = False) -> None:
        """With `is_filtered`, a scan for a range of a sorted column skips the other rows."""
        self.path, self.schema, content = path, rows.schema, io.BytesIO()
        drop_empty_columns(rows).write_parquet(
            content,
            compression="lz4",
            statistics=is_filtered,
            row_group_size=_ROW_GROUP_SIZE if is_filtered else None,
        )
        with translate_write_errors(path):  # Polars would report a full disk without the path.
            path.write_bytes(content.getbuffer())

    def scan_rows(self) -> pl.LazyFrame:
        """The result lacks the empty columns."""
        return pl.scan_parquet(self.path, glob=False)

    def read_rows(self) -> pl.DataFrame:
        return restore_columns(self.scan_rows().collect(), self.schema)
