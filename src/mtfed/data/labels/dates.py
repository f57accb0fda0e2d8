"""Recording which prediction times are the start of a date.

MEDS allows no further column in a label file, so the record is in the file's footer.
"""

from typing import Literal

import msgspec
import numpy as np
import polars as pl
from blake3 import blake3

from mtfed.data.meds.parquet import ParquetReader
from mtfed.data.rules.dates import is_midnight
from mtfed.protocol.base import Count, Struct
from mtfed.protocol.errors import DataError

DATE_FLAG_COLUMN = "mtfed_is_date"
"""In memory only: whether a prediction time is a date, or null if that is not recorded."""

_IS_MIDNIGHT = is_midnight(pl.col("prediction_time"))
_MAY_BE_LOCAL_MIDNIGHT = ~_IS_MIDNIGHT & (pl.col("prediction_time").dt.epoch("us") % 1_000_000 == 0)
_ROWS_BY_FOOTER_KEY = {b"mtfed.label_dates": _IS_MIDNIGHT, b"mtfed.label_local_dates": _MAY_BE_LOCAL_MIDNIGHT}

RECORDED_DATE_FLAG = pl.when(_IS_MIDNIGHT | (_MAY_BE_LOCAL_MIDNIGHT & pl.col(DATE_FLAG_COLUMN))).then(
    DATE_FLAG_COLUMN
)
"""What a footer keeps of `DATE_FLAG_COLUMN`."""


class _DateRecord(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    row_hash: str
    """Of the entry's rows. Another tool may change the rows and keep the footer."""
    runs: list[tuple[Count, bool | None]]
    """The run-length encoding of their `DATE_FLAG_COLUMN`."""


def encode_date_flags(rows: pl.DataFrame) -> dict[bytes, bytes]:
    """Return the footer entries for a label file with `rows`."""
    entries = {}
    for key, is_selected in _ROWS_BY_FOOTER_KEY.items() if DATE_FLAG_COLUMN in rows else ():
        selected = rows.filter(is_selected).with_columns(RECORDED_DATE_FLAG)
        if selected[DATE_FLAG_COLUMN].count():
            runs = selected[DATE_FLAG_COLUMN].rle().struct.unnest().rows()
            entries[key] = msgspec.json.encode(_DateRecord(row_hash=_hash_rows(selected), runs=runs))
    return entries


def read_date_flags(file: ParquetReader, rows: pl.DataFrame) -> pl.Series:
    """Return `DATE_FLAG_COLUMN`. `rows` are all rows of the label `file`, with their stored types."""
    is_date = rows["prediction_time"].dtype == pl.Date or None
    flags = pl.repeat(is_date, rows.height, dtype=pl.Boolean, eager=True).alias(DATE_FLAG_COLUMN)
    for key, is_selected in _ROWS_BY_FOOTER_KEY.items():
        if key not in file.footer_entries:
            continue
        try:
            record = msgspec.json.decode(file.footer_entries[key], type=_DateRecord)
        except msgspec.DecodeError as error:
            raise DataError(f"cannot read {file.path}: footer entry {key.decode()}: {error}") from error
        selected = rows.select("subject_id", "prediction_time").with_row_index().filter(is_selected)
        if record.row_hash == _hash_rows(selected):
            lengths, values = zip(*record.runs, strict=True)
            run_indexes = np.repeat(np.arange(len(lengths)), lengths)
            flags = flags.scatter(selected["index"], pl.Series(values, dtype=pl.Boolean).gather(run_indexes))
    return flags


def _hash_rows(rows: pl.DataFrame) -> str:
    keys = rows.select("subject_id", pl.col("prediction_time").dt.epoch("us"))
    return blake3(keys.to_numpy().astype("<i8").tobytes()).hexdigest()
