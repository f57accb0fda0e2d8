"""Keeping the times of a MEDS directory all local or all in UTC, and finding when a local day ends."""

import functools
from collections import defaultdict
from datetime import date, datetime, timedelta
from pathlib import Path

import polars as pl
from msgspec import UNSET

from mtfed.data.importing.shards import ShardSet
from mtfed.data.meds.directory import IMPORT_FILE
from mtfed.data.meds.import_records import ZoneRecord, read_record
from mtfed.data.meds.reader import TimeZoneCheck
from mtfed.data.rules.local_times import (
    DAYLIGHT_SAVING_SECONDS,
    OFFSET_COLUMN,
    localize_times,
    read_date_offset,
)
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import DataError

_SEASONS = pl.Series([datetime(2020, 1, 1), datetime(2020, 7, 1)])


class ZoneTracker(TimeZoneCheck):
    """Offsets are in seconds. The properties are valid after the last file has been read."""

    def __init__(self, directory: Path, shards: ShardSet) -> None:
        super().__init__()
        self._directory, self._shards = directory, shards
        self._record = read_record(directory / IMPORT_FILE, ZoneRecord)
        self._recorded_offset = (self._record and self._record.utc_offset_seconds) or 0
        has_local_offsets = self._record and self._record.has_local_offsets
        self.date_offset = timedelta() if has_local_offsets else read_date_offset(directory)
        """It is 0 unless an earlier import may have stored a date in UTC instead of at that offset."""
        self.is_stated = bool(self._record and self._record.is_stated)
        self._has_observed_time = False
        self._offsets_by_day: defaultdict[date, set[int]] = defaultdict(set)
        self._first_offsets: dict[bool, int] = {}
        """The first offset other than UTC, by whether a label has it."""
        if shards.zone:
            self.observe_column(f"the data in {directory}", has_zone=True)
        if self._record:
            has_zone = self._record.utc_offset_seconds is not None
            self.observe_column(f"an earlier import into {directory}", has_zone=has_zone)

    def observe_zone(self, description: str, *, has_zone: bool) -> None:
        """Raise `DataError` if some times have a zone and others have none."""
        self.observe_column(description, has_zone=has_zone)
        self._has_observed_time = True
        if has_zone and self._shards.has_times and not (self._record or self._shards.zone):
            raise DataError(
                f"{description} has a time zone, but the times in {self._directory} have none. If they are "
                f"local, export local times without an offset. If they are in UTC, create {IMPORT_FILE} "
                'with the offset of the local time, such as {"utc_offset_seconds": 28800}'
            )

    def observe_offset(self, day: date, offset: int, *, is_label: bool) -> None:
        if offset or not is_label:  # Labels come from a script, which writes UTC in any zone.
            self._offsets_by_day[day].add(offset)
        if offset:
            self._first_offsets.setdefault(is_label, offset)

    @functools.cached_property
    def utc_offset(self) -> timedelta:
        """The directory's offset. It does not change once stored events rely on it."""
        offset = self._recorded_offset
        if not self._shards.has_times:
            offset = self._first_offsets.get(False, offset or self._first_offsets.get(True, 0))
        return timedelta(seconds=offset)

    @functools.cached_property
    def offsets(self) -> set[int]:
        """Every offset of the stored events and the imported rows."""
        offsets = {self._recorded_offset if self._record else int(self.utc_offset.total_seconds())}
        batches = self._shards.iterate_batches([OFFSET_COLUMN])
        stored = (batch[OFFSET_COLUMN].drop_nulls().unique() for batch in batches)
        return offsets.union(*stored, *self._offsets_by_day.values())

    def select_offset(self, local_time: pl.Expr, is_end_of_day: pl.Expr) -> pl.Expr:
        """Return the offset of a time that states none.

        Among the offsets of the adjacent days, or else among all, a day ends at the latest and starts at the
        earliest. No prediction then uses an event too early.
        """
        zone = self._shards.zone
        if zone and not localize_times(_SEASONS, zone, timedelta()).equals(_SEASONS):
            return local_time.map_batches(functools.partial(_find_zone_offsets, zone), pl.Int64)
        # Beside another zone, UTC is how a program writes times, and not the hospital's time.
        is_utc_local = max(map(abs, self.offsets)) <= DAYLIGHT_SAVING_SECONDS and not self.date_offset
        offsets = self.offsets - (set() if is_utc_local else {0})
        if len(offsets) == 1:
            return pl.lit(min(offsets), pl.Int64)
        adjacent: defaultdict[int, set[int]] = defaultdict(set)
        for day, observed in self._offsets_by_day.items():
            for shift in (-1, 0, 1):
                adjacent[(day - date(1970, 1, 1)).days + shift] |= observed & offsets
        lowest, highest = (
            local_time.dt.epoch("d").replace_strict(
                {day: select(values) for day, values in adjacent.items() if values},
                default=select(offsets),
                return_dtype=pl.Int64,
            )
            for select in (min, max)
        )
        return pl.when(is_end_of_day).then(lowest).otherwise(highest)

    def write_record(self, staging_directory: Path, *, has_relative_times: bool) -> None:
        seconds = int(self.utc_offset.total_seconds()) if self.has_zone else None
        stored = self._record or ZoneRecord(utc_offset_seconds=None)
        if not self._has_observed_time or (stored.is_stated and seconds == stored.utc_offset_seconds):
            return
        # Another tool, or a release up to 0.3.1, may have stored times without their offsets.
        has_local_offsets = stored.has_local_offsets if self._shards.has_times else bool(seconds) or UNSET
        has_local_offsets = False if seconds == 0 else has_local_offsets
        has_new_field = has_relative_times or stored.has_relative_times or has_local_offsets is not UNSET
        record = ZoneRecord(
            format_version=2 if has_new_field else 1,
            utc_offset_seconds=seconds,
            has_relative_times=has_relative_times or stored.has_relative_times,
            has_local_offsets=has_local_offsets,
        )
        if record != self._record:
            (staging_directory / IMPORT_FILE).write_bytes(format_json(record))


def _find_zone_offsets(zone: str, local_times: pl.Series) -> pl.Series:
    """The first estimate of the UTC times is wrong only near a change of the offset."""
    times = local_times - (localize_times(local_times, zone, timedelta()) - local_times)
    return (localize_times(times, zone, timedelta()) - times).dt.total_seconds()
