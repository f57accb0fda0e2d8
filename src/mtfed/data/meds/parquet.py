"""Reading a Parquet file in batches, with the column types of MEDS.

PyArrow decodes the file, because it verifies page checksums and reads a fixed offset such as +05:30.
"""

import contextlib
import copy
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

import polars as pl
import pyarrow as pa
from blake3 import blake3
from pyarrow import parquet

from mtfed.data.meds.delta import DeltaSource
from mtfed.data.meds.partitions import (
    DELTA_LOG_DIRECTORY,
    are_wards,
    has_ward_directories,
    read_partition_values,
)
from mtfed.data.sources.csv.table import normalize_column_name
from mtfed.data.sources.roles import RETRACTED, STATUS, propose_role
from mtfed.protocol.errors import DataError

BATCH_ROW_COUNT = 500_000
_MAXIMUM_EXACT_FLOAT = 2**53
_CHECKSUM_MARKER = b"mtfed footer checksum 1"
_PARTITION_TYPES = {
    **dict.fromkeys(["code", "unit", "text_value"], pa.string()),
    **dict.fromkeys(["subject_id", "integer_value"], pa.int64()),
    **dict.fromkeys(["numeric_value", "float_value"], pa.float64()),
    "boolean_value": pa.bool_(),
}
_DICTIONARY_COLUMNS = ("code", "unit", "time_kind", "known_time_kind", "status", "modifier")
"""They repeat few texts, so only their dictionaries are decoded and validated."""
_TRAILER_SIZE = 8
"""A Parquet file ends with its footer, the footer's size in 4 bytes, and `PAR1`."""


@contextlib.contextmanager
def translate_errors(path: Path) -> Iterator[None]:
    """Translate a failure of PyArrow or Polars while reading `path` to `DataError`."""
    try:
        yield
    except MemoryError as error:
        raise DataError(f"{path} needs more memory than this process may use") from error
    except (
        pa.ArrowException,
        pl.exceptions.PolarsError,
        pl.exceptions.PanicException,
        OSError,
        UnicodeError,
    ) as error:
        first_line = str(error).strip().partition("\n")[0]
        raise DataError(f"cannot read {path}: {first_line}") from error


def read_table(path: Path, schema: pl.Schema) -> pl.DataFrame:
    """Read the columns of `schema` from the Parquet file at `path`, or raise `DataError`."""
    with translate_errors(path):
        batches = ParquetReader(path).iterate_batches(schema.names())
        return pl.concat([schema.to_frame(), *(batch.cast(schema) for batch in batches)])


def insert_footer_checksum(file: BinaryIO) -> None:
    """Protect the footer, which page checksums omit, with a hash in the unreferenced bytes before it.

    Other readers skip those bytes, and a tool that rewrites the file drops them.
    """
    file.seek(offset := _find_footer_offset(file))
    footer = file.read()
    file.seek(offset)
    file.write(_CHECKSUM_MARKER + blake3(footer).digest() + footer)


def _has_corrupt_footer(file: BinaryIO) -> bool:
    file.seek(max(_find_footer_offset(file) - len(_CHECKSUM_MARKER) - blake3.digest_size, 0))
    marker, checksum = file.read(len(_CHECKSUM_MARKER)), file.read(blake3.digest_size)
    return marker == _CHECKSUM_MARKER and checksum != blake3(file.read()).digest()


def _has_instants(metadata: parquet.FileMetaData) -> bool:
    """Tell Spark and Hive, whose INT96 is in UTC, from Impala and Trino, whose INT96 is a local time."""
    return any(key.startswith((b"org.apache.spark.", b"writer.time.zone")) for key in metadata.metadata or {})


def _is_text(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_string(data_type) or pa.types.is_large_string(data_type))


def _find_footer_offset(file: BinaryIO) -> int:
    return file.seek(-_TRAILER_SIZE, os.SEEK_END) - int.from_bytes(file.read(4), "little")


def is_status_name(name: str) -> bool:
    return propose_role(normalize_column_name(name), {"code"}) in (STATUS, RETRACTED)


class ParquetReader:
    """One Parquet file, or a whole Delta Lake table if `path` is its log directory."""

    def __init__(self, path: Path, *, is_int96_naive: bool = False) -> None:
        self.path = path
        self.column_types: dict[str, pa.DataType]
        self.footer_entries: dict[bytes, bytes] = {}
        self.partition_values: dict[str, str | None] = {}
        """The columns that a partitioned table keeps outside of its files."""
        self.subject_ids: pl.Series | None = None
        """The only subjects whose rows are yielded."""
        self.delta = DeltaSource(path.parent) if path.name == DELTA_LOG_DIRECTORY else None
        self.is_in_delta_table = self.has_instants = self.delta is not None
        if self.delta:
            self.row_count = self.delta.count_rows()
            self.column_types = {field.name: field.type for field in self.delta.schema}
            if "unit" in self.delta.partition_columns and are_wards(self.delta.list_values("unit")):
                del self.column_types["unit"]
            return
        with self._open_file() as file:
            self._metadata, self.row_count = file.metadata, file.metadata.num_rows
            types = {field.name: field.type for field in file.schema_arrow}
            self.footer_entries = file.metadata.metadata or {}
            self.has_instants = _has_instants(file.metadata)
            if self.has_instants and not is_int96_naive:  # Spark and Hive store UTC in zoneless INT96.
                paths = {column.path for column in file.schema if column.physical_type == "INT96"}
                types |= dict.fromkeys(paths & types.keys(), pa.timestamp("us", "UTC"))
        self.partition_values = {
            name: value or None
            for name, value in read_partition_values(path.parent).items()
            if name not in types and (name in _PARTITION_TYPES or is_status_name(name))
        }
        if "unit" in self.partition_values and has_ward_directories(path):
            del self.partition_values["unit"]
        self.column_types = types | {
            name: _PARTITION_TYPES.get(name, pa.string()) for name in self.partition_values
        }

    def select_subjects(self, subject_ids: pl.Series) -> "ParquetReader":
        """Return a reader that drops the rows of other subjects before it converts them."""
        reader = copy.copy(self)
        reader.subject_ids = subject_ids
        return reader

    def count_values(self, column: str) -> int:
        """Count the values of `column` that are not null, from the footer if it has the statistics."""
        if column not in self.column_types or pa.types.is_null(self.column_types[column]):
            return 0
        if not self.delta and column in (names := self._metadata.schema.names):
            groups = map(self._metadata.row_group, range(self._metadata.num_row_groups))
            statistics = [group.column(names.index(column)).statistics for group in groups]
            if all(item is not None and item.has_null_count for item in statistics):
                return int(self.row_count - sum(item.null_count for item in statistics))
        return sum(batch[column].count() for batch in self.iterate_batches([column]))

    def get_zone(self, column: str) -> str | None:
        return getattr(self.column_types.get(column), "tz", None)

    def select_columns(self, columns: Sequence[str], optional_columns: Sequence[str]) -> list[str]:
        if missing := [name for name in columns if name not in self.column_types]:
            raise DataError(
                f"{self.path} has no column {', '.join(missing)}; it has {', '.join(self.column_types)}"
            )
        return [*columns, *(name for name in optional_columns if name in self.column_types)]

    def iterate_batches(
        self, columns: Sequence[str], optional_columns: Sequence[str] = ()
    ) -> Iterator[pl.DataFrame]:
        """Yield the rows, with `subject_id` as int64 and with times that have a zone as naive UTC.

        A file without rows yields nothing, whichever columns it has.
        """
        if not self.row_count:
            return
        names, row_count = self.select_columns(columns, optional_columns), 0
        for batch in self._iterate_record_batches(
            [name for name in names if name not in self.partition_values]
        ):
            row_count += batch.num_rows
            with translate_errors(self.path):
                batch.validate(full=True)
                rows = self._filter_batch(batch)
                columns_read = [self._convert_column(name, self._get_column(rows, name)) for name in names]
            yield pl.DataFrame(columns_read)
        if row_count != self.row_count:
            raise DataError(f"cannot read {self.path}: it has {row_count} of its {self.row_count} rows")

    def _filter_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        if self.subject_ids is None:
            return batch
        subject_ids = self._convert_column("subject_id", self._get_column(batch, "subject_id"))
        return batch.filter(subject_ids.is_in(self.subject_ids.implode()).to_arrow())

    def _iterate_record_batches(self, columns: list[str]) -> Iterator[pa.RecordBatch]:
        if self.delta:
            yield from self.delta.iterate_batches(columns)
            return
        repetitive = [
            name for name in columns if name in _DICTIONARY_COLUMNS and _is_text(self.column_types[name])
        ]
        with self._open_file(repetitive) as file:
            yield from file.iter_batches(BATCH_ROW_COUNT, columns=columns, use_threads=False)

    @contextlib.contextmanager
    def _open_file(self, dictionary_columns: Sequence[str] = ()) -> Iterator[parquet.ParquetFile]:
        with translate_errors(self.path), self.path.open("rb") as file:
            parquet_file = parquet.ParquetFile(
                file,
                read_dictionary=dictionary_columns,
                pre_buffer=False,
                coerce_int96_timestamp_unit="us",
                page_checksum_verification=True,
            )
            if _has_corrupt_footer(file):
                raise DataError(f"cannot read {self.path}: its footer does not match its checksum")
            yield parquet_file

    def _get_column(self, batch: pa.RecordBatch, name: str) -> pa.Array:
        if name not in self.partition_values:
            return batch[name]
        value = pa.scalar(self.partition_values[name], pa.string()).cast(self.column_types[name])
        return pa.repeat(value, batch.num_rows)

    def _convert_column(self, name: str, column: pa.Array) -> pl.Series:
        if pa.types.is_timestamp(column.type):
            column = column.cast(pa.timestamp(column.type.unit))
        if pa.types.is_dictionary(column.type) and _is_text(self.column_types[name]):
            texts = pl.Series(name, column.dictionary, pl.String).to_frame()
            return texts.select(pl.first().gather(pl.lit(pl.Series(column.indices)))).to_series()
        series = pl.Series(name, column)
        if name != "subject_id":
            return series
        is_exact_float = series.dtype == pl.Float64 and (series.abs() < _MAXIMUM_EXACT_FLOAT).all()
        if series.dtype.is_integer() or series.dtype.is_decimal() or is_exact_float:
            subject_ids = series.cast(pl.Int64)
            if (subject_ids == series).all():
                return subject_ids
        raise DataError(
            f"{self.path}: column subject_id has type {column.type}, but MEDS requires int64; "
            "convert it, or export the table as CSV for `mtfed data import`, which maps any identifier"
        )
