"""The local time of events that are stored in UTC. It shows which of them have only a date."""

import contextlib
from datetime import datetime, timedelta
from pathlib import Path

import polars as pl
import pyarrow as pa
from msgspec import UNSET
from pyarrow import compute

from mtfed.data.meds.directory import IMPORT_FILE
from mtfed.data.meds.import_records import ZoneRecord, read_record
from mtfed.protocol.errors import DataError

OFFSET_COLUMN = "utc_offset_seconds"
"""Not part of MEDS: the offset with which an event was imported, unless an import recorded it."""
DAYLIGHT_SAVING_SECONDS = 3600
_SEASONS = pl.Series([datetime(year, month, 1) for year in range(2000, 2030) for month in (1, 7)])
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


def read_date_offset(directory: Path) -> timedelta:
    """Return the offset at which to read a date that is stored as a day of UTC.

    It is 0 if UTC may be the local time of another season: an import in London's summer records +01:00.
    """
    record = read_zone_record(directory)
    seconds = record.utc_offset_seconds or 0
    return timedelta(seconds=seconds if record.is_stated or abs(seconds) > DAYLIGHT_SAVING_SECONDS else 0)


def read_daylight_zone(directory: Path) -> str | None:
    """Return the stated zone, or else the most common one with daylight saving time at the offset."""
    record = read_zone_record(directory)
    seconds, zone = record.utc_offset_seconds, record.time_zone
    if zone is UNSET:
        return None if seconds is None else _DAYLIGHT_ZONES.get(seconds / 3600)
    with contextlib.suppress(pa.ArrowException):
        offsets = (localize_times(_SEASONS, zone, timedelta()) - _SEASONS).dt.total_seconds()
        if zone and seconds in offsets.reshape((-1, 2)).arr.min().to_list():
            return zone
    raise DataError(
        f"{directory / IMPORT_FILE}: time_zone {zone!r} must be a name such as 'America/Phoenix' whose "
        f"standard offset is utc_offset_seconds, {seconds}"
    )


def localize_times(times: pl.Series, zone: str | None, utc_offset: timedelta) -> pl.Series:
    """Convert UTC `times` to their column's `zone` or, without one, to the directory's `utc_offset`."""
    if zone is None:
        return times + utc_offset
    return pl.Series(times.name, compute.local_timestamp(times.to_arrow().cast(pa.timestamp("us", zone))))


def select_local_time(events: pl.DataFrame, zone: str | None, utc_offset: timedelta) -> pl.Expr:
    """Return the `time` of `events` as its source wrote it."""
    offset = pl.duration(seconds=OFFSET_COLUMN if OFFSET_COLUMN in events else pl.lit(None, pl.Int32))
    return pl.coalesce(pl.col("time") + offset, pl.lit(localize_times(events["time"], zone, utc_offset)))
