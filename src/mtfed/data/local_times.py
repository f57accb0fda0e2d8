"""The local time of events that are stored in UTC. It shows which of them have only a date."""

from datetime import timedelta
from pathlib import Path

import polars as pl
import pyarrow as pa
from pyarrow import compute

from mtfed.data.dates import END_OF_DAY, is_midnight
from mtfed.data.directory import IMPORT_FILE
from mtfed.data.import_records import ZoneRecord, read_record

OFFSET_COLUMN = "utc_offset_seconds"
"""Not part of MEDS: the offset with which an event was imported, where it is not the directory's."""
_DAYLIGHT_ZONES = {
    -9: "America/Anchorage",
    -8: "America/Los_Angeles",
    -7: "America/Denver",
    -6: "America/Chicago",
    -5: "America/New_York",
    -4: "America/Halifax",
    -3.5: "America/St_Johns",
    0: "Europe/London",
    1: "Europe/Berlin",
    2: "Europe/Athens",
    9.5: "Australia/Adelaide",
    10: "Australia/Sydney",
    12: "Pacific/Auckland",
}
"""By standard offset in hours, a zone with the most common rule of daylight saving time."""


def read_zone_record(directory: Path) -> ZoneRecord:
    return read_record(directory / IMPORT_FILE, ZoneRecord) or ZoneRecord(utc_offset_seconds=None)


def read_utc_offset(directory: Path) -> timedelta:
    return timedelta(seconds=read_zone_record(directory).utc_offset_seconds or 0)


def read_daylight_zone(directory: Path) -> str | None:
    """Return the zone that a hospital with the offset of `directory` has if it changes its clocks."""
    seconds = read_zone_record(directory).utc_offset_seconds
    return None if seconds is None else _DAYLIGHT_ZONES.get(seconds / 3600)


def localize_times(times: pl.Series, zone: str | None, utc_offset: timedelta) -> pl.Series:
    """Convert UTC `times` to their column's `zone` or, without one, to the directory's `utc_offset`."""
    if zone is None:
        return times + utc_offset
    return pl.Series(times.name, compute.local_timestamp(times.to_arrow().cast(pa.timestamp("us", zone))))


def select_local_time(events: pl.DataFrame, zone: str | None, utc_offset: timedelta) -> pl.Expr:
    """Return the `time` of `events` as its source wrote it."""
    offset = pl.duration(seconds=OFFSET_COLUMN if OFFSET_COLUMN in events else pl.lit(None, pl.Int32))
    return pl.coalesce(pl.col("time") + offset, pl.lit(localize_times(events["time"], zone, utc_offset)))


def is_utc_day_end(time: pl.Expr) -> pl.Expr:
    """Select the dates of a DATE column, and those that were imported before the offset was stated."""
    return is_midnight(time - END_OF_DAY)


def find_utc_date_subjects(rows: pl.DataFrame, utc_offset: timedelta) -> pl.Series | None:
    """Find the subjects whose `rows` all have only a date, and one that starts in UTC.

    West of Greenwich, such a row would precede the local end of the previous day, and lose its results.
    """
    if utc_offset >= timedelta():
        return None
    time = pl.col("prediction_time")
    has_dates = is_midnight(time).any() & (is_midnight(time) | is_midnight(time + utc_offset)).all()
    return rows.group_by("subject_id").agg(has_dates=has_dates).filter("has_dates")["subject_id"]


def localize_day_ends(
    events: pl.DataFrame, utc_offset: timedelta, exempt_subject_ids: pl.Series | None = None
) -> pl.DataFrame:
    """Let a date that ends in UTC end at `utc_offset` instead. `events` have `time` and `local_time`."""
    if not utc_offset:
        return events
    time = pl.col("time")
    is_moved = is_utc_day_end(time) & (OFFSET_COLUMN not in events or pl.col(OFFSET_COLUMN).is_null())
    if exempt_subject_ids is not None:
        is_moved &= ~pl.col("subject_id").is_in(exempt_subject_ids.implode())
    return events.with_columns(
        time=pl.when(is_moved).then(time - utc_offset).otherwise(time),
        local_time=pl.when(is_moved).then(time).otherwise("local_time"),
    )


def may_be_utc_in_winter(utc_offset: timedelta) -> bool:
    return timedelta() <= utc_offset <= timedelta(hours=1)


def localize_midnights(events: pl.DataFrame, utc_offset: timedelta) -> pl.DataFrame:
    """Give the hospital's midnight as `local_time` to the events that have that instant written in UTC."""
    time = pl.col("time")
    is_utc = (pl.col("local_time") == time) & (
        pl.col(OFFSET_COLUMN).is_null() | (not may_be_utc_in_winter(utc_offset))
    )
    site_time = pl.when(is_utc, is_midnight(time + utc_offset)).then(time + utc_offset)
    return events.with_columns(local_time=site_time.otherwise("local_time"))
