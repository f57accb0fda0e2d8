"""Recording which prediction times of 00:00 are dates.

MEDS allows no further column in a label file, so the record is in the file's footer.
"""

from typing import Literal

import msgspec
import numpy as np
import polars as pl
from blake3 import blake3

from mtfed.data.dates import is_midnight
from mtfed.data.parquet import ParquetReader
from mtfed.protocol.base import Count, Struct
from mtfed.protocol.errors import DataError

DATE_FLAG_COLUMN = "mtfed_is_date"
"""In memory only: whether a prediction time is a date, or null if that is not recorded."""

_FOOTER_KEY = b"mtfed.label_dates"
_IS_MIDNIGHT = is_midnight(pl.col("prediction_time"))


class _DateRecord(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    row_hash: str
    """Of the rows at 00:00. Another tool may change the rows and keep the footer."""
    runs: list[tuple[Count, bool | None]]
    """The run-length encoding of their `DATE_FLAG_COLUMN`."""


def encode_date_flags(rows: pl.DataFrame) -> dict[bytes, bytes]:
    """Return the footer entries for a label file with `rows`."""
    if DATE_FLAG_COLUMN not in rows or not (midnights := rows.filter(_IS_MIDNIGHT))[DATE_FLAG_COLUMN].count():
        return {}
    runs = midnights[DATE_FLAG_COLUMN].rle().struct.unnest().rows()
    return {_FOOTER_KEY: msgspec.json.encode(_DateRecord(row_hash=_hash_rows(midnights), runs=runs))}


def read_date_flags(file: ParquetReader, rows: pl.DataFrame) -> pl.Series:
    """Return `DATE_FLAG_COLUMN`. `rows` are all rows of the label `file`, with their stored types."""
    is_date = rows["prediction_time"].dtype == pl.Date or None
    flags = pl.repeat(is_date, rows.height, dtype=pl.Boolean, eager=True).alias(DATE_FLAG_COLUMN)
    if _FOOTER_KEY not in file.footer_entries:
        return flags
    try:
        record = msgspec.json.decode(file.footer_entries[_FOOTER_KEY], type=_DateRecord)
    except msgspec.DecodeError as error:
        raise DataError(f"cannot read {file.path}: footer entry {_FOOTER_KEY.decode()}: {error}") from error
    midnights = rows.select("subject_id", "prediction_time").with_row_index().filter(_IS_MIDNIGHT)
    if record.row_hash != _hash_rows(midnights):
        return flags
    lengths, values = zip(*record.runs, strict=True)
    run_indexes = np.repeat(np.arange(len(lengths)), lengths)
    return flags.scatter(midnights["index"], pl.Series(values, dtype=pl.Boolean).gather(run_indexes))


def _hash_rows(rows: pl.DataFrame) -> str:
    keys = rows.select("subject_id", pl.col("prediction_time").dt.epoch("us"))
    return blake3(keys.to_numpy().astype("<i8").tobytes()).hexdigest()
