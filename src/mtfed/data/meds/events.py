"""Streaming the stored events of a MEDS directory, in frames that have all rows of their subjects."""

import io
import json
import os
import tempfile
from collections.abc import Collection, Iterable, Iterator, Sequence
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
import pyarrow as pa

from mtfed.data.meds.directory import METADATA_FILE
from mtfed.data.meds.foreign_columns import FACT_TYPES, ForeignColumns, fill_columns, list_fact_columns
from mtfed.data.meds.parquet import ParquetReader, translate_errors
from mtfed.data.pipeline import map_ahead
from mtfed.data.rules.normalization import STORED_SCHEMA
from mtfed.data.rules.zones import compute_offsets
from mtfed.data.store.facts import DATE, TIME_TYPE, is_birth, select_period_end
from mtfed.protocol.errors import DataError
from mtfed.storage.files import translate_write_errors

FRAME_ROW_COUNT = 500_000
"""A frame has about this many rows, unless one subject has more."""
VALUE_COLUMNS = ("numeric_value", "numerical_value")  # Early MEDS tools wrote the second.
_KEY_COLUMNS = ("subject_id", "time", "code")
TIME_RANGE = (datetime(1, 1, 1), datetime(9999, 12, 29))
"""Databases write `infinity` as the largest integer, which no library can print or convert to a zone."""


class TimeZoneCheck:
    """Refuses a mixture of times with and without a time zone, which cannot be ordered."""

    def __init__(self) -> None:
        self._first_columns: dict[bool, str] = {}

    @property
    def has_zone(self) -> bool:
        return True in self._first_columns

    def observe_column(self, description: str, *, has_zone: bool) -> None:
        self._first_columns.setdefault(has_zone, description)
        if len(self._first_columns) > 1:
            raise DataError(
                f"{self._first_columns[True]} has a time zone, but {self._first_columns[False]} has none; "
                "give both a time zone, or neither. Spark writes its timestamps in UTC"
            )

    def convert_times(self, file: ParquetReader, times: pl.Series) -> pl.Series:
        """Return a column of `file` as `TIME_TYPE`. A DATE, which has no zone, becomes its start."""
        if not times.count():
            return pl.repeat(None, len(times), dtype=TIME_TYPE, eager=True).alias(times.name)
        if not isinstance(times.dtype, pl.Datetime | pl.Date):
            raise DataError(
                f"{file.path}: column {times.name} has type {times.dtype}, but MEDS requires a timestamp"
            )
        if times.dtype != pl.Date:
            has_zone = file.get_zone(times.name) is not None
            self.observe_column(f"column {times.name} of {file.path}", has_zone=has_zone)
        if times.dtype == TIME_TYPE and _is_in_range(times):  # The test is 15 times faster than clipping.
            return times
        return (times if times.dtype == pl.Datetime("ns") else times.clip(*TIME_RANGE)).cast(TIME_TYPE)


def _is_in_range(times: pl.Series) -> bool:
    minimum, maximum = np.array(TIME_RANGE, "datetime64[us]").view(np.int64)
    integers = times.to_physical()
    return bool(minimum <= integers.min() and integers.max() <= maximum)


class _DatasetMetadata(msgspec.Struct):
    code_modifier_columns: list[str] | None = None


def read_modifier_columns(directory: Path) -> list[str]:
    """Read the columns that MEDS declares as parts of the code, other than those with their own meaning."""
    try:
        text = (path := directory / METADATA_FILE).read_text(encoding="utf-8-sig")
        names = msgspec.convert(json.loads(text), _DatasetMetadata).code_modifier_columns or []
    except FileNotFoundError:
        return []
    except ValueError as error:
        raise DataError(f"cannot read {path}: {error}") from error
    return [name for name in names if name == "modifier" or name not in STORED_SCHEMA]


def iterate_file_events(
    file: ParquetReader,
    zone_check: TimeZoneCheck,
    modifier_columns: Sequence[str],
    ignored_columns: Collection[str],
    text_columns: Sequence[str] = (),
) -> Iterator[pl.DataFrame]:
    """Yield those columns of `STORED_SCHEMA` that `file` has, or that its other columns and types imply.

    A frame also has those of `text_columns` that `file` has.
    """
    value_columns = _list_value_columns(file)
    fact_columns = list_fact_columns(file.column_types)
    foreign = ForeignColumns(file.column_types, modifier_columns, ignored_columns)
    optional_columns = [*value_columns, *fact_columns, *foreign.names, *text_columns]
    for batch in file.iterate_batches(_KEY_COLUMNS, list(dict.fromkeys(optional_columns))):
        values = (pl.col(name).cast(pl.Float32).fill_nan(None) for name in value_columns)
        with translate_errors(file.path):
            batch = foreign.remove_false_facts(batch)
            events = batch.select(
                "subject_id",
                zone_check.convert_times(file, batch["time"]),
                pl.col("code").cast(pl.String),
                *(pl.col(name).cast(FACT_TYPES[name]) for name in fact_columns if name in batch),
                *(name for name in text_columns if name in batch),
                numeric_value=pl.coalesce(*values, pl.lit(None, pl.Float32)),
            )
            events = foreign.add_facts(events, batch, lambda times: zone_check.convert_times(file, times))
            if batch["time"].dtype == pl.Date:
                time, kind = pl.col("time"), pl.when(pl.col("time").is_not_null()).then(pl.lit(DATE))
                events = fill_columns(events, local_time=time, time_kind=kind).with_columns(
                    time=pl.when(is_birth(pl.col("code"))).then(time).otherwise(select_period_end(time, kind))
                )
            elif (zone := file.get_zone("time")) and zone != "UTC":
                is_foreign = pl.col("time_kind").is_null() if "time_kind" in events else pl.lit(True)
                offsets = pl.when(is_foreign).then(compute_offsets(events["time"], zone))
                events = fill_columns(events, utc_offset_seconds=offsets)
        yield events.drop_nulls(["subject_id", "code"])


def _list_value_columns(file: ParquetReader) -> list[str]:
    """List the columns of `file` that hold the events' numbers, or refuse numbers under another name."""
    if (names := [name for name in VALUE_COLUMNS if name in file.column_types]) or not file.row_count:
        return names
    for name, data_type in file.column_types.items():
        is_fractional = pa.types.is_floating(data_type) or pa.types.is_decimal(data_type)
        is_named_as_value = "value" in name.lower() and "text" not in name.lower()
        if name not in STORED_SCHEMA and (is_named_as_value or (is_fractional and not name.endswith("id"))):
            raise DataError(
                f"{file.path} has column {name}, but MEDS names the events' numbers numeric_value; "
                "rename it, or add a null column numeric_value if these events have no number"
            )
    return []


def group_subjects(
    files: Sequence[ParquetReader], batches: Iterable[pl.DataFrame], temporary_directory: Path | None
) -> Iterator[pl.DataFrame]:
    """Regroup `batches`, which are the rows of `files`, into frames that have all rows of their subjects."""
    row_count = sum(file.row_count for file in files)
    if row_count > FRAME_ROW_COUNT and _has_contiguous_subjects(files):
        return _merge_adjacent_batches(batches)
    return _shuffle_batches(batches, row_count, temporary_directory)


def _has_contiguous_subjects(files: Sequence[ParquetReader]) -> bool:
    """Decide whether each subject's rows are adjacent, as MEDS requires. A partitioned table's are not."""
    if any(file.delta for file in files):  # A query has no fixed order.
        return False
    runs = [pl.Series("subject_id", dtype=pl.Int64)]
    for file_runs in map_ahead(_list_subject_runs, files):
        if file_runs is None:
            return False
        runs += file_runs
    subject_ids = pl.concat(runs)
    return subject_ids.n_unique() == len(subject_ids.rle())


def _list_subject_runs(file: ParquetReader) -> list[pl.Series] | None:
    """Return the `subject_id` of each run of rows of each batch, or None if a batch repeats one."""
    runs = []
    for batch in file.iterate_batches(["subject_id"]):
        runs.append(batch["subject_id"].drop_nulls().rle().struct.field("value").alias("subject_id"))
        if runs[-1].n_unique() < len(runs[-1]):
            return None
    return runs


def _merge_adjacent_batches(batches: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    """Regroup `batches`, in which each subject's rows are adjacent, so that no subject spans two frames."""
    remainder = pl.DataFrame()
    for batch in filter(len, _merge_small_batches(batches)):
        frame = pl.concat([remainder, batch], how="diagonal")
        length = frame.height - int((frame["subject_id"] == frame["subject_id"][-1]).sum())
        if length:
            yield frame[:length].rechunk()
        remainder = frame[length:]
    if remainder.height:
        yield remainder


def _merge_small_batches(batches: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    pending, row_count = [], 0
    for batch in batches:
        pending.append(batch)
        if (row_count := row_count + batch.height) >= FRAME_ROW_COUNT:
            yield pl.concat(pending, how="diagonal", rechunk=True)
            pending, row_count = [], 0
    if pending:
        yield pl.concat(pending, how="diagonal", rechunk=True)


def _shuffle_batches(
    batches: Iterable[pl.DataFrame], row_count: int, temporary_directory: Path | None
) -> Iterator[pl.DataFrame]:
    """Group the `row_count` rows of `batches` by subject, through a temporary file that has no name."""
    buckets: list[list[tuple[int, int]]] = [[] for _ in range(row_count // (4 * FRAME_ROW_COUNT) + 1)]
    if len(buckets) == 1:
        yield from [pl.concat(tables, how="diagonal", rechunk=True)] if (tables := list(batches)) else []
        return
    with tempfile.TemporaryFile(dir=temporary_directory, buffering=0) as file:
        for batch in _merge_small_batches(batches):
            for (index,), part in batch.group_by(pl.col("subject_id").hash() % len(buckets)):
                content = part.write_ipc_stream(None, compression="lz4").getvalue()
                buckets[index].append((file.tell(), len(content)))
                with translate_write_errors(temporary_directory or Path("$TMPDIR")):
                    while content:
                        content = content[file.write(content) :]
        for ranges in filter(None, buckets):
            parts = (io.BytesIO(os.pread(file.fileno(), size, offset)) for offset, size in ranges)
            yield pl.concat(map(pl.read_ipc_stream, parts), how="diagonal", rechunk=True)
