"""Dates that are stored as days of UTC, although the directory has another offset.

Those are the values of a DATE column, and the dates that were imported before the offset was stated. Features
are computed from the hospital's days. The stored times still identify the rows, and are inspected.
"""

from dataclasses import dataclass
from datetime import timedelta

import polars as pl

from mtfed.data.dates import is_birth, is_day_end, is_midnight
from mtfed.data.label_dates import DATE_FLAG_COLUMN
from mtfed.data.local_times import localize_times

_IS_DATE = pl.col(DATE_FLAG_COLUMN)


def localize_day_end(time: pl.Expr, offset: timedelta) -> pl.Expr:
    return pl.when(is_day_end(time)).then(time - offset).otherwise(time)


def _localize_event_time(time: pl.Expr, is_birth_event: pl.Expr, offset: timedelta) -> pl.Expr:
    """A birth at 00:00 UTC may be a date or a time, and must precede the rows of its day in both cases."""
    birth_time = time - max(offset, timedelta())
    return (
        pl.when(is_birth_event, is_midnight(time)).then(birth_time).otherwise(localize_day_end(time, offset))
    )


def resolve_date_flags(rows: pl.DataFrame, offset: timedelta, daylight_zone: str | None) -> pl.DataFrame:
    """Make `DATE_FLAG_COLUMN` true for a date at 00:00 UTC, null if a day may start there, or else false."""
    time = pl.col("prediction_time")
    flag = _IS_DATE & is_midnight(time)
    if daylight_zone and offset < timedelta():  # A summer midnight precedes the end of the standard day.
        daylight_time = pl.lit(localize_times(rows["prediction_time"], daylight_zone, offset))
        flag = pl.when(~is_midnight(daylight_time) | is_midnight(time + offset)).then(flag)
    return rows.with_columns(flag)


def merge_date_flags(rows: pl.DataFrame) -> pl.DataFrame:
    """Give the copies of a row in one task's files the flag that they record, or null if they disagree."""
    key = ["subject_id", "prediction_time"]
    midnights = rows.with_row_index().filter(is_midnight(pl.col("prediction_time")))
    lowest, highest = _IS_DATE.min().over(key), _IS_DATE.max().over(key)
    flags = midnights.select(pl.when(lowest == highest).then(lowest)).to_series()
    return rows.with_columns(rows[DATE_FLAG_COLUMN].clone().scatter(midnights["index"], flags))


def select_feature_time(offset: timedelta) -> pl.Expr:
    time = pl.col("prediction_time")
    return pl.when(_IS_DATE).then(time - offset).otherwise(localize_day_end(time, offset))


@dataclass(frozen=True)
class DateAlignment:
    """Gives each row a timeline: its subject's events, with dates that end at `offset` or in UTC.

    A row whose `DATE_FLAG_COLUMN` is null gets the latter. If it starts a day, it then has the previous day's
    results, and if it does not, it has no later timed result.
    """

    offset: timedelta
    timelines: pl.DataFrame
    """`subject_id`, `is_in_utc` and `timeline_id`, which is odd if `is_in_utc`. Empty if `offset` is 0."""

    @classmethod
    def from_rows(cls, rows: pl.DataFrame, offset: timedelta) -> "DateAlignment":
        if not offset:
            return cls(offset, pl.DataFrame())
        timeline_id = 2 * pl.col("subject_id").rank("dense").cast(pl.Int64) + pl.col("is_in_utc")
        timelines = rows.select("subject_id", is_in_utc=_IS_DATE.is_null()).unique()
        return cls(offset, timelines.with_columns(timeline_id=timeline_id))

    def assign_events(self, events: pl.DataFrame) -> pl.DataFrame:
        """Repeat `events` for each timeline of their subject, with its ID as `subject_id`."""
        if not self.offset:
            return events
        return events.join(self.timelines, "subject_id").with_columns(subject_id="timeline_id")

    def select_event_time(self, time: pl.Expr, is_birth_event: pl.Expr) -> pl.Expr:
        """Return when each event of `assign_events` is known."""
        if not self.offset:
            return time
        is_in_utc = pl.col("subject_id") % 2 == 1
        return (
            pl.when(is_in_utc).then(time).otherwise(_localize_event_time(time, is_birth_event, self.offset))
        )

    def assign_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Replace `subject_id` with the timeline's ID, and `prediction_time` with the features' time."""
        rows = rows.select("subject_id", select_feature_time(self.offset), is_in_utc=_IS_DATE.is_null())
        rows = rows.join(self.timelines, ["subject_id", "is_in_utc"], maintain_order="left")
        return rows.with_columns(subject_id="timeline_id")


def localize_tables(
    events: pl.DataFrame, labels: dict[str, pl.DataFrame], offset: timedelta
) -> tuple[pl.DataFrame, dict[str, pl.DataFrame]]:
    """Convert the dates to instants for a new directory, except in the subjects that need a UTC timeline."""
    if not offset:
        return events, labels
    subject_ids = pl.concat(table.filter(_IS_DATE.is_null())["subject_id"] for table in labels.values())
    if_localized = pl.when(~pl.col("subject_id").is_in(subject_ids.implode()))
    time = if_localized.then(_localize_event_time(pl.col("time"), is_birth("code"), offset)).otherwise("time")
    prediction_time = if_localized.then(select_feature_time(offset)).otherwise("prediction_time")
    return events.with_columns(time), {
        # Of a date that is stored twice, the row with the local time is the later import.
        task: table.sort(prediction_time != pl.col("prediction_time"), maintain_order=True)
        .with_columns(prediction_time)
        .unique(["subject_id", "prediction_time"], keep="first", maintain_order=True)
        for task, table in labels.items()
    }
