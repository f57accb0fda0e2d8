"""Giving the labels of a directory in UTC their `time_kind`, from the footer entries of release 0.4.3."""

from datetime import timedelta

import msgspec
import numpy as np
import polars as pl
from blake3 import blake3

from mtfed.data.legacy.events import select_ended_day
from mtfed.data.legacy.midnights import END_OF_DAY, is_midnight
from mtfed.data.legacy.records import ZoneRecord
from mtfed.data.meds.parquet import ParquetReader
from mtfed.data.store import facts
from mtfed.protocol.errors import DataError

_TIME = pl.col("prediction_time")
_ROWS_BY_FOOTER_KEY = {
    b"mtfed.label_dates": is_midnight(_TIME),
    b"mtfed.label_local_dates": ~is_midnight(_TIME) & (_TIME.dt.epoch("us") % 1_000_000 == 0),
}


class _DateRecord(msgspec.Struct):
    row_hash: str
    runs: list[tuple[int, bool | None]]
    """The run-length encoding of whether each selected row is the start of a date."""


def convert_labels(file: ParquetReader, rows: pl.DataFrame, record: ZoneRecord) -> pl.DataFrame:
    """Store a date at its local time if the zone decided its instant. Any other time stays as it is.

    The kind of such a time is null if it may start or end a day, so that an appended date can replace it.
    """
    flags = pl.lit(_read_date_flags(file, rows))
    is_start = flags | (pl.col("time_kind") == facts.DATE)
    is_utc_day = is_midnight(_TIME) | is_midnight(_TIME - END_OF_DAY)
    start_time = pl.when(is_utc_day).then(_TIME).otherwise(_TIME + record.offset).dt.round("1d")
    end_time = select_ended_day(_TIME, record) + END_OF_DAY
    date_time = pl.when(is_utc_day | record.is_stated).then(
        pl.when(is_start).then(start_time).otherwise(end_time)
    )
    is_near_midnight = is_utc_day | pl.any_horizontal(
        is_midnight(_TIME + record.offset + timedelta(hours=hours)) for hours in (-1, 0, 1)
    )
    is_instant = flags.eq_missing(False) | (~is_near_midnight & end_time.is_null())
    converted = rows.with_columns(
        prediction_time=pl.coalesce(date_time.cast(rows["prediction_time"].dtype), _TIME),
        time_kind=pl.when(date_time.is_not_null())
        .then(pl.lit(facts.DATE))
        .when(is_instant)
        .then(pl.lit(facts.INSTANT)),
    )
    # Of a date that is stored both as a day of UTC and at the stated offset, the latter is the later import.
    is_moved = pl.col("is_moved")
    keys = converted.with_columns(is_moved=rows["prediction_time"] != _TIME)
    is_outdated = ~is_moved & is_moved.any().over("subject_id", "prediction_time", "time_kind")
    return converted.remove(keys.select(is_outdated).to_series())


def _read_date_flags(file: ParquetReader, rows: pl.DataFrame) -> pl.Series:
    flags = pl.repeat(None, rows.height, dtype=pl.Boolean, eager=True)
    for key in _ROWS_BY_FOOTER_KEY.keys() & file.footer_entries.keys():
        try:
            record = msgspec.json.decode(file.footer_entries[key], type=_DateRecord)
        except msgspec.DecodeError as error:
            raise DataError(f"cannot read {file.path}: footer entry {key.decode()}: {error}") from error
        selected = rows.select("subject_id", _TIME).with_row_index().filter(_ROWS_BY_FOOTER_KEY[key])
        keys = selected.select("subject_id", _TIME.dt.epoch("us")).to_numpy().astype("<i8")
        if record.row_hash == blake3(keys.tobytes()).hexdigest():  # Another tool may have changed the rows.
            lengths, values = zip(*record.runs, strict=True)
            run_indexes = np.repeat(np.arange(len(lengths)), lengths)
            flags = flags.scatter(selected["index"], pl.Series(values, dtype=pl.Boolean).gather(run_indexes))
    return flags
