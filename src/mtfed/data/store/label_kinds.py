"""The `time_kind` of a label file's rows. MEDS allows no further column, so it is in the file's footer."""

from typing import Literal

import msgspec
import numpy as np
import polars as pl
from blake3 import blake3

from mtfed.data.meds.parquet import ParquetReader
from mtfed.data.store.facts import DATE, TIME_TYPE
from mtfed.protocol.base import Count, Struct
from mtfed.protocol.errors import DataError

_FOOTER_KEY = b"mtfed.time_kinds"


class _KindRecord(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    row_hash: str
    """Another tool may change the rows and keep the footer."""
    runs: list[tuple[Count, str | None]]
    """The run-length encoding of `time_kind`."""


def encode_label_kinds(rows: pl.DataFrame) -> dict[bytes, bytes]:
    """Return the footer entries of a label file with `rows`, which have `time_kind`."""
    record = _KindRecord(row_hash=_hash_rows(rows), runs=rows["time_kind"].rle().struct.unnest().rows())
    return {_FOOTER_KEY: msgspec.json.encode(record)}


def has_label_kinds(file: ParquetReader) -> bool:
    return _FOOTER_KEY in file.footer_entries


def read_label_kinds(file: ParquetReader, rows: pl.DataFrame) -> pl.Series:
    """Return `time_kind`, which is null for another tool's timestamps.

    `rows` are all rows of the label `file`, in its order and with their stored types.
    """
    if has_label_kinds(file):
        try:
            record = msgspec.json.decode(file.footer_entries[_FOOTER_KEY], type=_KindRecord)
        except msgspec.DecodeError as error:
            raise DataError(f"cannot read {file.path}: footer entry {_FOOTER_KEY!r}: {error}") from error
        if record.runs and record.row_hash == _hash_rows(rows):
            lengths, kinds = zip(*record.runs, strict=True)
            return pl.Series("time_kind", kinds, pl.String).gather(np.repeat(np.arange(len(kinds)), lengths))
    kind = DATE if rows["prediction_time"].dtype == pl.Date else None
    return pl.repeat(kind, rows.height, dtype=pl.String, eager=True).alias("time_kind")


def _hash_rows(rows: pl.DataFrame) -> str:
    keys = rows.select("subject_id", pl.col("prediction_time").cast(TIME_TYPE).dt.epoch("us"))
    return blake3(keys.fill_null(0).to_numpy().astype("<i8").tobytes()).hexdigest()
