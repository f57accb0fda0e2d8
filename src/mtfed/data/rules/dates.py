"""Events that have only a date. Such an event is unknown until its day ends."""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta

import polars as pl

from mtfed.data.features import BIRTH_CODE

END_OF_DAY = timedelta(days=1, microseconds=-1)
"""The time of day that stands for a date."""
OTHER_MINUTE_COUNT = 24 * 59
"""The minutes of a day that are no whole hour."""

_MICROSECONDS_PER_HOUR = 3_600_000_000
_MIDNIGHT_RATIO = 3
_STANDARD_ERROR_LIMIT = 4
"""A code's 00:00 is a date if it exceeds every other whole hour by that ratio or these standard errors."""
_MINIMUM_DATE_COUNT = 5
"""Fewer distinct pairs of a subject and a time may be at 00:00 by chance in hourly data."""
_HOURLY_FRACTION = 0.25
_STRAY_TIME_FRACTION = 0.01
_MIDNIGHT_FRACTION = 0.9


@dataclass(frozen=True)
class TimeSurvey:
    codes: list[str]
    date_codes: list[str]
    """The codes whose 00:00 stands for a date, as databases and most MEDS tools write it."""
    has_only_whole_days: bool = False


def is_birth(column: str) -> pl.Expr:
    return pl.col(column).str.contains(rf"(?i)^\s*{BIRTH_CODE}")


def select_event_date_time() -> pl.Expr:
    """Convert the column `time` of type DATE to the end of each day, or to its start for a birth."""
    start_time = pl.col("time").cast(pl.Datetime("us"))
    return pl.when(is_birth("code")).then(start_time).otherwise(start_time + END_OF_DAY)


def is_midnight(local_time: pl.Expr) -> pl.Expr:
    return local_time.dt.epoch("us") % (24 * _MICROSECONDS_PER_HOUR) == 0


def is_day_end(time: pl.Expr) -> pl.Expr:
    return is_midnight(time - END_OF_DAY)


def is_date(local_time: pl.Expr) -> pl.Expr:
    return is_midnight(local_time) | is_day_end(local_time)


def select_whole_hour(time: pl.Expr) -> pl.Expr:
    """Return the hour, or null between whole hours."""
    return pl.when(time.dt.epoch("us") % _MICROSECONDS_PER_HOUR == 0).then(time.dt.hour())


def is_origin(local_time: pl.Expr) -> pl.Expr:
    """Select the first day of a decade, such as 2000-01-01, on which relative times start."""
    return (local_time.dt.ordinal_day() == 1) & (local_time.dt.year() % 10 == 0)


def is_relative(time: pl.Expr) -> pl.Expr:
    """Select the times within a year of 2000-01-01, at which `--time-unit` and most tools put offset 0."""
    return time.is_between(datetime(1999, 1, 1), datetime(2001, 1, 1), closed="left")


def is_near_offset_zero(time: pl.Expr) -> pl.Expr:
    """Select the times within three days of 2000-01-01."""
    return time.is_between(datetime(1999, 12, 29), datetime(2000, 1, 4))


def _has_midnight_peak(column: str) -> pl.Expr:
    """Compare `midnight_<column>` with the largest sum of `column` at another whole hour of the same code."""
    # The events between whole hours count as spread over those minutes.
    minute_count = pl.when(pl.col("hour").is_null()).then(OTHER_MINUTE_COUNT).otherwise(1)
    peak = (pl.sum(column).over("code", "hour") / minute_count).ceil().max().over("code")
    return pl.sum(f"midnight_{column}").over("code") > compute_peak_limit(peak)


def compute_peak_limit(count: pl.Expr) -> pl.Expr:
    """Return the largest count at one hour that chance explains, beside `count` at another hour."""
    return pl.min_horizontal(_MIDNIGHT_RATIO * count, count + _STANDARD_ERROR_LIMIT * count.sqrt())


def survey_times(batches: Iterable[pl.DataFrame], time_column: str = "local_time") -> TimeSurvey:
    """Summarize events that have `subject_id`, `code` and `time_column`."""
    time, subject_id, count = map(pl.col, (time_column, "subject_id", "count"))
    whole_hour = select_whole_hour(time)
    tables = []
    for batch in batches:
        dates = batch.filter(is_date(time)).filter(~is_origin(time), ~is_birth("code"))
        tables += [
            batch.group_by("code", hour=whole_hour).agg(
                count=(~is_date(time)).sum(), subject_count=subject_id.filter(~is_date(time)).n_unique()
            ),
            dates.group_by("code").agg(
                midnight_count=is_midnight(time).sum(),
                midnight_subject_count=subject_id.filter(is_midnight(time)).n_unique(),
                dates=pl.struct("subject_id", time).hash().unique().head(_MINIMUM_DATE_COUNT),
            ),
        ]
    if not tables:
        return TimeSurvey([], [])
    counts = pl.concat(tables, how="diagonal")
    # Counting subjects finds a few dates beside the long hourly series of other subjects.
    has_peak = _has_midnight_peak("count") | _has_midnight_peak("subject_count")
    hourly_count = count.filter(pl.col("hour").is_not_null()).sum()
    is_hourly = counts.select(hourly_count > _HOURLY_FRACTION * count.sum()).item()
    # Unless the dataset's times are often whole hours, even one 00:00 of a rare code is no chance.
    is_mostly_dated = (hourly_count == 0) & (pl.sum("midnight_count") >= count.sum()) & (not is_hourly)
    dated = counts.filter(has_peak | ((count.sum() == 0) | is_mostly_dated).over("code")).drop_nulls("dates")
    is_systematic = not is_hourly or dated["dates"].explode().n_unique() >= _MINIMUM_DATE_COUNT
    return TimeSurvey(
        codes=counts["code"].drop_nulls().unique().to_list(),
        date_codes=dated["code"].drop_nulls().unique().to_list() if is_systematic else [],
        has_only_whole_days=counts.select(
            count.sum() <= _STRAY_TIME_FRACTION * pl.sum("midnight_count")
        ).item(),
    )


def list_midnight_codes(batches: Iterable[pl.DataFrame], time_column: str) -> list[str]:
    """List the codes that have nearly all of their times in `time_column` at 00:00."""
    time, midnight_count = pl.col(time_column), pl.col("midnight_count")
    tables = [
        batch.group_by("code").agg(count=time.count(), midnight_count=is_midnight(time).sum())
        for batch in batches
    ]
    if not tables:
        return []
    counts = pl.concat(tables).group_by("code").sum().remove(is_birth("code"))
    minimum_count = pl.max_horizontal(_MIDNIGHT_FRACTION * pl.col("count"), _MINIMUM_DATE_COUNT)
    return counts.filter(midnight_count >= minimum_count)["code"].to_list()


def list_fixed_offset_codes(batches: Iterable[pl.DataFrame]) -> list[str]:
    """List the codes whose summer dates are at 00:00 of `site_time`, and whose 23:00 is a time of day.

    A code may also have dates with daylight saving time, from a second source. Its 23:00 is then more common
    in summer than in winter, and than its other hours.
    """
    time, is_summer, hour, count = map(pl.col, ("site_time", "is_summer", "hour", "len"))
    whole_hour = select_whole_hour(time)
    tables = [
        batch.group_by("code", is_summer=pl.col("daylight_time") != time, hour=whole_hour).len()
        for batch in batches
    ]
    if not tables:
        return []

    def count_events(*conditions: pl.Expr) -> pl.Expr:
        return count.filter(*conditions).sum()

    peak = count.filter(is_summer, hour.is_between(1, 22)).max().fill_null(0)
    winter_fraction = (count_events(~is_summer, hour == 23) / count_events(~is_summer)).fill_nan(0)
    expected = pl.max_horizontal(peak, winter_fraction * count_events(is_summer), 1)
    codes = (
        pl.concat(tables)
        .group_by("code", "is_summer", "hour")
        .sum()
        .group_by("code")
        .agg(
            is_fixed=(count_events(is_summer, hour == 0) > compute_peak_limit(peak))
            & (count_events(is_summer, hour == 23) <= compute_peak_limit(expected))
        )
    )
    return codes.filter("is_fixed")["code"].to_list()
