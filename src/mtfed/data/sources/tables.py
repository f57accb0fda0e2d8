"""Reading a CSV or Parquet table as frames of text cells, so that one parser serves both."""

import contextlib
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

import polars as pl
import pyarrow as pa
from pyarrow import parquet

from mtfed.data.importing.records import ImportOptions
from mtfed.data.meds.parquet import ParquetReader, translate_errors
from mtfed.data.rules.zones import compute_offsets, format_offset
from mtfed.data.sources.csv.frames import iterate_cell_frames
from mtfed.data.sources.csv.table import (
    CsvTable,
    MissingColumnError,
    QuotingError,
    normalize_column_name,
    open_table,
)
from mtfed.data.sources.roles import ColumnRoles
from mtfed.protocol.errors import DataError

BATCH_CELL_COUNT = 1_000_000

_PARQUET_SUFFIXES = (".parquet", ".parq", ".pq")
_TIME_FORMAT = "%Y-%m-%d %H:%M:%S%.f"
PADDING = "\0\ufeff\u200b" + "".join(filter(str.isspace, map(chr, range(0x3001))))
"""Fixed-width exports pad with NUL, and concatenated files have a byte-order mark inside."""


class SourceTable(ABC):
    def __init__(self, path: Path, header: Sequence[str], roles: ColumnRoles) -> None:
        self.path, self.header = path, [name.strip() for name in header]
        self.rules = roles.resolve_header(header)
        self.column_names = roles.rename_columns(header)[: len(header)]
        """Each column's role, or else its name. That of an ignored column is empty."""
        self.csv: CsvTable | None = None
        self.empty_row_count = 0

    def find_columns(self, role: str) -> list[int]:
        key = normalize_column_name(role)
        return [index for index, name in enumerate(self.column_names) if normalize_column_name(name) == key]

    def find_column(self, role: str) -> int | None:
        if len(indexes := self.find_columns(role)) > 1:
            names = " and ".join(repr(self.header[index]) for index in indexes)
            raise DataError(f"{self.path}: column {role} appears {len(indexes)} times, as {names}")
        return indexes[0] if indexes else None

    def has_text_type(self, index: int) -> bool:
        """Decide whether the cells of a column are as a person or a program spelled them."""
        return True

    @abstractmethod
    def iterate_frames(self, indexes: Sequence[int], other_indexes: Sequence[int]) -> Iterator[pl.DataFrame]:
        """Yield `line` and the stripped cells, named by index. A row needs a cell at one of `indexes`."""

    @abstractmethod
    def measure_progress(self) -> tuple[int, int] | None:
        """Return how much has been read, and the total, if that is known."""

    def _remove_empty_rows(self, frame: pl.DataFrame, indexes: Sequence[int]) -> pl.DataFrame:
        frame = frame.with_columns(pl.exclude("line").str.strip_chars(PADDING))
        rows = frame.filter(pl.any_horizontal(pl.col(str(index)) != "" for index in indexes))
        self.empty_row_count += frame.height - rows.height
        return rows


class _CsvSource(SourceTable):
    def __init__(self, table: CsvTable, file: BinaryIO, roles: ColumnRoles) -> None:
        super().__init__(table.path, table.header, roles)
        self.csv, self._table, self._file = table, table, file

    def iterate_frames(self, indexes: Sequence[int], other_indexes: Sequence[int]) -> Iterator[pl.DataFrame]:
        is_header = pl.all_horizontal(pl.col(str(index)) == self.header[index] for index in indexes)
        row_count = _count_batch_rows(self._table.width)
        for frame in iterate_cell_frames(self._table, indexes, other_indexes, row_count):
            yield self._remove_empty_rows(frame, indexes).remove(is_header)

    def measure_progress(self) -> tuple[int, int] | None:
        return (self._file.tell(), self.path.stat().st_size) if self._file.seekable() else None


class _ParquetSource(SourceTable):
    """Its `line` is the number of the row, from 1."""

    def __init__(self, path: Path, roles: ColumnRoles) -> None:
        self._reader, self._read_row_count = ParquetReader(path), 0
        self._types = list(self._reader.column_types.items())
        super().__init__(path, [name for name, _ in self._types], roles)

    def has_text_type(self, index: int) -> bool:
        data_type = self._types[index][1]
        checks = (pa.types.is_floating, pa.types.is_integer, pa.types.is_decimal)
        return not any(check(data_type) for check in checks)

    def iterate_frames(self, indexes: Sequence[int], other_indexes: Sequence[int]) -> Iterator[pl.DataFrame]:
        names = {index: self._types[index][0] for index in (*indexes, *other_indexes)}
        with translate_errors(self.path), self.path.open("rb") as stream:
            file = parquet.ParquetFile(
                stream, pre_buffer=False, coerce_int96_timestamp_unit="us", page_checksum_verification=True
            )
            stored_names = [name for name in names.values() if name not in self._reader.partition_values]
            for batch in file.iter_batches(_count_batch_rows(len(names)), columns=stored_names):
                start, self._read_row_count = self._read_row_count, self._read_row_count + batch.num_rows
                frame = pl.DataFrame(
                    pl.int_range(start + 1, self._read_row_count + 1, eager=True).alias("line")
                )
                frame = frame.with_columns(
                    self._format_column(batch, name, is_required=index in indexes)
                    .fill_null("")
                    .alias(str(index))
                    for index, name in names.items()
                )
                yield self._remove_empty_rows(frame, indexes)

    def measure_progress(self) -> tuple[int, int] | None:
        return self._read_row_count, self._reader.row_count

    def _format_column(self, batch: pa.RecordBatch, name: str, *, is_required: bool) -> pl.Expr:
        if name in self._reader.partition_values:
            return pl.lit(self._reader.partition_values[name], pl.String)
        column = batch[name]
        if not is_required and pl.Series(column[:0]).dtype == pl.Binary:
            return pl.lit("")
        if pa.types.is_timestamp(column.type):
            times = pl.Series(column.cast(pa.timestamp("us"), safe=False))
            return pl.lit(_format_times(times, self._reader.get_zone(name)))
        if pa.types.is_nested(column.type) or pa.types.is_duration(column.type):
            if is_required:
                raise DataError(
                    f"{self.path}: column {name!r} has type {column.type}; convert it to text, a number or a "
                    f"timestamp, or pass --rename '{name}=' to ignore it"
                )
            return pl.lit("")
        # Arrow writes a large whole number with an exponent, which an identifier must not have.
        if pa.types.is_floating(column.type):
            return pl.lit(pl.Series(column)).cast(pl.String).str.strip_suffix(".0")
        return pl.lit(pl.Series(column.cast(pa.string())))


def _format_times(times: pl.Series, zone: str | None) -> pl.Series:
    """Write UTC `times` as the local times of `zone`, with their offsets."""
    if zone is None:
        return times.dt.to_string(_TIME_FORMAT)
    seconds = compute_offsets(times, zone) // 60 * 60
    local_times = pl.select(pl.lit(times) + pl.duration(seconds=pl.lit(seconds))).to_series()
    offsets = {count: format_offset(count) for count in seconds.drop_nulls().unique()}
    suffixes = seconds.replace_strict(offsets, default=None, return_dtype=pl.String)
    return local_times.dt.to_string(_TIME_FORMAT) + suffixes


def _count_batch_rows(column_count: int) -> int:
    return max(BATCH_CELL_COUNT // max(column_count, 5), 1)


@contextlib.contextmanager
def open_source_table(
    path: Path, required_columns: Sequence[str], roles: ColumnRoles, options: ImportOptions
) -> Iterator[SourceTable]:
    """Each error names the option that resolves it."""
    try:
        if path.suffix.lower() in _PARQUET_SUFFIXES:
            table = _ParquetSource(path, roles)
            keys = set(map(normalize_column_name, roles.rename_columns(table.header)))
            if missing := [name for name in required_columns if normalize_column_name(name) not in keys]:
                message = f"{path} has no column {', '.join(missing)}; it has {str(table.header)[:200]}"
                raise MissingColumnError(message, missing)
            yield table
            return
        with open_table(
            path,
            required_columns,
            encoding=options.encoding,
            encoding_advice="pass its encoding with --encoding, for example gb18030, cp1252 or utf-16",
            rename_columns=roles.rename_columns,
            has_literal_quotes=options.has_literal_quotes,
        ) as (csv_table, file):
            yield _CsvSource(csv_table, file, roles)
    except MissingColumnError as error:
        advice = "For a column with another name, pass --rename OLD=NEW"
        if "code" in error.missing_columns:
            advice += ". For a file with one column per code, pass --wide or write one row per result"
        if "time" in error.missing_columns:
            advice += ". If all of its values are known before every prediction, such as a sex, pass --static"
        raise DataError(f"{error}. {advice}") from error
    except QuotingError as error:
        raise DataError(f"{error}, or pass --literal-quotes if the export quotes no cell") from error
