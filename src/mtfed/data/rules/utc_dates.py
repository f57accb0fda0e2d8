"""Dates that are stored as days of UTC, although the directory has another offset.

Those are the values of a DATE column, and the dates that were imported before the offset was stated. Features
are computed from the hospital's days. The stored times still identify the rows, and are inspected.
"""

from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

import polars as pl

from mtfed.data.labels.dates import DATE_FLAG_COLUMN
from mtfed.data.rules.dates import is_birth, is_day_end, is_midnight
from mtfed.data.rules.local_times import (
    DAYLIGHT_SAVING_SECONDS,
    localize_times,
    read_date_offset,
    read_daylight_zone,
    read_zone_record,
)

_IS_DATE = pl.col(DATE_FLAG_COLUMN)
_DAYLIGHT_SAVING = timedelta(seconds=DAYLIGHT_SAVING_SECONDS)
_TIMELINE_KINDS = _STANDARD, _UTC, _DAYLIGHT = range(3)


@dataclass(frozen=True)
class DateZone:
    """Where the hospital's days start. It is false if the stored times need no conversion."""

    offset: timedelta
    daylight_zone: str | None
    is_stated: bool
    """Whether `offset` is known to be the standard one. An import may have recorded that of a summer."""
    is_exact: bool
    """Whether `daylight_zone` is the hospital's, and not only the most common one at `offset`."""

    @classmethod
    def from_directory(cls, directory: Path) -> "DateZone":
        record, zone = read_zone_record(directory), read_daylight_zone(directory)
        return cls(read_date_offset(directory), zone, record.is_stated, bool(record.time_zone))

    def __bool__(self) -> bool:
        return bool(self.offset or (self.is_stated and self.daylight_zone))

    def apply_daylight_saving(self, time: pl.Expr) -> pl.Expr:
        """Move the start or the end of a day at `offset` to that in `daylight_zone`."""
        if not (self.is_stated and self.daylight_zone):
            return time

        def convert_times(times: pl.Series) -> pl.Series:
            earliest = times - _DAYLIGHT_SAVING
            shifts = localize_times(earliest, self.daylight_zone, self.offset) - earliest - self.offset
            return times - shifts.clip(timedelta(), _DAYLIGHT_SAVING)

        return time.map_batches(convert_times, pl.Datetime("us"))


def localize_day_end(time: pl.Expr, offset: timedelta) -> pl.Expr:
    return pl.when(is_day_end(time)).then(time - offset).otherwise(time)


def _localize_event_time(time: pl.Expr, is_birth_event: pl.Expr, offset: timedelta) -> pl.Expr:
    """A birth at 00:00 UTC may be a date or a time, and must precede the rows of its day in both cases."""
    birth_time = time - max(offset, timedelta())
    return (
        pl.when(is_birth_event, is_midnight(time)).then(birth_time).otherwise(localize_day_end(time, offset))
    )


def _select_daylight_time(time: pl.Expr, is_birth_event: pl.Expr, zone: DateZone) -> pl.Expr:
    """Apply daylight saving time to the dates among the results of `_localize_event_time`."""
    has_only_date = is_day_end(time + zone.offset) | (is_birth_event & is_midnight(time + zone.offset))
    return pl.when(has_only_date).then(zone.apply_daylight_saving(time)).otherwise(time)


def resolve_date_flags(rows: pl.DataFrame, zone: DateZone) -> pl.DataFrame:
    """Make `DATE_FLAG_COLUMN` true for a date at 00:00 UTC or in summer, and null where a day may start."""
    time, offset = pl.col("prediction_time"), zone.offset
    boundary = localize_day_end(time, offset)
    is_boundary = is_day_end(boundary + offset) | (_IS_DATE.fill_null(False) & is_midnight(time + offset))
    is_summer_date = is_boundary & (zone.apply_daylight_saving(boundary) != boundary)
    flag = pl.when(is_midnight(time)).then(_IS_DATE).otherwise(is_summer_date)
    if zone.daylight_zone and offset < timedelta() and not zone.is_exact:
        # A summer midnight precedes the end of the standard day.
        daylight_time = pl.lit(localize_times(rows["prediction_time"], zone.daylight_zone, offset))
        flag = pl.when(~is_midnight(daylight_time) | is_midnight(time + offset)).then(flag)
    return rows.with_columns(flag)


def merge_date_flags(rows: pl.DataFrame, offset: timedelta) -> pl.DataFrame:
    """Give the copies of a row in one task's files the flag that they record, or null if they disagree."""
    key, time = ["subject_id", "prediction_time"], pl.col("prediction_time")
    midnights = rows.with_row_index().filter(is_midnight(time) | is_midnight(time + offset))
    lowest, highest = _IS_DATE.min().over(key), _IS_DATE.max().over(key)
    flags = midnights.select(pl.when(lowest == highest).then(lowest)).to_series()
    return rows.with_columns(rows[DATE_FLAG_COLUMN].clone().scatter(midnights["index"], flags))


def select_feature_time(offset: timedelta) -> pl.Expr:
    time = pl.col("prediction_time")
    return pl.when(_IS_DATE, is_midnight(time)).then(time - offset).otherwise(localize_day_end(time, offset))


def _select_row_alignment(zone: DateZone) -> tuple[pl.Expr, pl.Expr]:
    """Return the time of each row's features, and its kind of timeline."""
    standard_time = select_feature_time(zone.offset)
    time = pl.when(_IS_DATE).then(zone.apply_daylight_saving(standard_time)).otherwise(standard_time)
    kind = (
        pl.when(_IS_DATE.is_null()).then(_UTC).when((time != standard_time) | zone.is_exact).then(_DAYLIGHT)
    )
    return time, kind.otherwise(_STANDARD)


@dataclass(frozen=True)
class DateAlignment:
    """Gives each row a timeline: its subject's events, with dates that end in one of three ways.

    A row whose `DATE_FLAG_COLUMN` is null gets days of UTC. If it starts a day, it then has the previous
    day's results, and if it does not, it has no later timed result. Unless the zone is exact, a row with a
    summer date gets the days that start earliest, with daylight saving time, and any other row those that
    end latest.
    """

    zone: DateZone
    timelines: pl.DataFrame
    """`subject_id`, `kind` and `timeline_id`, which is congruent to `kind`. Empty if `zone` is false."""

    @classmethod
    def from_rows(cls, rows: pl.DataFrame, zone: DateZone) -> "DateAlignment":
        if not zone:
            return cls(zone, pl.DataFrame())
        timeline_id = len(_TIMELINE_KINDS) * pl.col("subject_id").rank("dense").cast(pl.Int64) + pl.col(
            "kind"
        )
        timelines = rows.select("subject_id", kind=_select_row_alignment(zone)[1]).unique()
        return cls(zone, timelines.with_columns(timeline_id=timeline_id))

    def assign_events(self, events: pl.DataFrame) -> pl.DataFrame:
        """Repeat `events` for each timeline of their subject, with its ID as `subject_id`."""
        if not self.zone:
            return events
        return events.join(self.timelines, "subject_id").with_columns(subject_id="timeline_id")

    def select_event_time(self, time: pl.Expr, is_birth_event: pl.Expr) -> pl.Expr:
        """Return when each event of `assign_events` is known."""
        if not self.zone:
            return time
        return _select_timeline_time(
            time, is_birth_event, pl.col("subject_id") % len(_TIMELINE_KINDS), self.zone
        )

    def assign_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Replace `subject_id` with the timeline's ID, and `prediction_time` with the features' time."""
        time, kind = _select_row_alignment(self.zone)
        rows = rows.select("subject_id", time, kind=kind)
        rows = rows.join(self.timelines, ["subject_id", "kind"], maintain_order="left")
        return rows.with_columns(subject_id="timeline_id")


def _select_timeline_time(time: pl.Expr, is_birth_event: pl.Expr, kind: pl.Expr, zone: DateZone) -> pl.Expr:
    standard_time = _localize_event_time(time, is_birth_event, zone.offset)
    daylight_time = _select_daylight_time(standard_time, is_birth_event, zone)
    return (
        pl.when(kind == _UTC).then(time).when(kind == _DAYLIGHT).then(daylight_time).otherwise(standard_time)
    )


def localize_tables(
    events: pl.DataFrame, labels: dict[str, pl.DataFrame], zone: DateZone
) -> tuple[pl.DataFrame, dict[str, pl.DataFrame]]:
    """Convert the dates to instants for a new directory, in which a subject has only one timeline."""
    if not zone:
        return events, labels
    feature_time, row_kind = _select_row_alignment(zone)
    kinds, kind = (
        pl.concat(table.select("subject_id", kind=row_kind) for table in labels.values()),
        pl.lit(_STANDARD),
    )
    for other in (_DAYLIGHT, _UTC):
        has_kind = pl.col("subject_id").is_in(kinds.filter(kind=other)["subject_id"].implode())
        kind = pl.when(has_kind).then(other).otherwise(kind)
    time = _select_timeline_time(pl.col("time"), is_birth("code"), kind, zone)
    prediction_time = pl.when(kind != _UTC).then(feature_time).otherwise("prediction_time")
    return events.with_columns(time), {
        # Of a date that is stored twice, the row with the local time is the later import.
        task: table.sort(prediction_time != pl.col("prediction_time"), maintain_order=True)
        .with_columns(prediction_time)
        .unique(["subject_id", "prediction_time"], keep="first", maintain_order=True)
        for task, table in labels.items()
    }
