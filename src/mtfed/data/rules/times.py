"""When an event is known. Each function reads only the event's row, and other rows of its subject."""

from datetime import timedelta

import polars as pl

from mtfed.data.rules import calendar
from mtfed.data.rules.calendar import END_OF_DAY, is_midnight
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.store.facts import (
    OFFSET,
    PERIOD_LENGTHS,
    TIME_TYPE,
    select_period_end,
    subtract_offset,
)

SCHEDULE_HOURS = (1, 2, 3, 4)
"""00:00 is a time of day if the subject has the same code this many hours before it."""

_MICROSECOND = timedelta(microseconds=1)
_MICROSECONDS_PER_QUARTER_HOUR = calendar.MICROSECONDS_PER_HOUR // 4
_ORDINARY_TIME_LIMIT = 48 * calendar.MICROSECONDS_PER_HOUR
"""Since the epoch. No later time is a past placeholder."""
_TIME, _KIND, _OFFSET = map(pl.col, ("time", "time_kind", "utc_offset_seconds"))
IS_PERIOD = _KIND.is_in(list(PERIOD_LENGTHS)).fill_null(False)


def summarize_subjects(events: pl.DataFrame, is_birth: pl.Expr) -> pl.DataFrame:
    """Return each subject's `birth_time`, and the span of its other times."""
    times = events.lazy().select(
        "subject_id",
        birth_time=pl.when(is_birth).then(select_start_time()),
        time=pl.when(~is_birth & ~calendar.is_maximum_date(_TIME)).then(_TIME),
    )
    times = times.with_columns(has_offset_zero=calendar.is_near_offset_zero(_TIME))
    return (
        times.group_by("subject_id")
        .agg(
            pl.min("birth_time"),
            first_time=_TIME.min(),
            last_time=_TIME.max(),
            has_offset_zero=pl.col("has_offset_zero").any(),
        )
        .collect()
    )


def select_start_time() -> pl.Expr:
    """Return the local start of an event's period, or else its `time`."""
    return pl.when(IS_PERIOD).then("local_time").otherwise(_TIME)


def is_at_birth(birth_time: pl.Expr) -> pl.Expr:
    """Select the events at `birth_time`, or at the end of a day that starts then."""
    return (select_start_time() - birth_time).is_in([timedelta(), END_OF_DAY]).fill_null(False)


def is_relative(has_offset_zero: pl.Expr) -> pl.Expr:
    """Select the times that count from 2000-01-01. Their 00:00 is a whole number of days."""
    is_stated = (_KIND == OFFSET) & (_TIME < calendar.OFFSET_LIMIT)
    return (is_stated | (has_offset_zero & calendar.is_offset_range(_TIME))).fill_null(False)


def find_midnight_days(events: pl.DataFrame, zones: HospitalZones) -> pl.Series:
    """Return the local day that each time may stand for, because it is 00:00 as written or locally."""
    written_time = _TIME + pl.duration(seconds=_OFFSET.fill_null(0)) if zones.names else _TIME
    days = events.select(day=pl.when(is_midnight(written_time), ~IS_PERIOD).then(written_time)).to_series()
    if not zones.names:
        return days
    is_candidate = (_OFFSET.fill_null(0) == 0) & (_TIME.dt.epoch("us") % _MICROSECONDS_PER_QUARTER_HOUR == 0)
    times = events.select(pl.when(is_candidate, ~IS_PERIOD).then(_TIME)).to_series()
    return days.fill_null(zones.find_days(times))


def is_unusual(subjects: pl.DataFrame) -> pl.Expr:
    """Select every event with `day` that may not have an ordinary time of day, and some that do."""
    births = subjects["birth_time"].drop_nulls()
    is_near_birth = _TIME.is_in(pl.concat([births, births + END_OF_DAY]).implode()) if len(births) else False
    is_early = _TIME.dt.epoch("us") < _ORDINARY_TIME_LIMIT
    return (is_early | pl.col("day").is_not_null() | IS_PERIOD | is_near_birth).fill_null(True)


def mark_scheduled_events(
    rows: pl.DataFrame, is_candidate: pl.Expr, events: pl.DataFrame | None = None
) -> pl.Series:
    """Mark the candidates among `rows` that continue their subject's results on the hour, as known then.

    `events`, which defaults to `rows`, has all rows of the subjects. Both have `day` and `result_time`.
    """
    key, known_time = ["subject_id", "code", "time"], pl.max_horizontal(_TIME, "result_time")
    candidates = rows.with_row_index().filter(is_candidate).select("index", *key, known_time=known_time)
    marks = pl.repeat(False, rows.height, eager=True)
    if not candidates.height:
        return marks
    earlier = pl.concat(candidates.with_columns(_TIME - timedelta(hours=hours)) for hours in SCHEDULE_HOURS)
    is_instant = _TIME.is_in(earlier["time"].unique().implode()) & ~IS_PERIOD & pl.col("day").is_null()
    instants = (rows if events is None else events).filter(is_instant).select(*key, known_time=known_time)
    pairs = earlier.join(instants, key).filter(pl.col("known_time_right") <= pl.col("known_time"))
    return marks.scatter(pairs["index"], True)


def convert_local_times(times: pl.Series, zones: HospitalZones, *, is_latest: bool) -> pl.Series:
    """Convert the first or the last microsecond of local days to the earliest or the latest instant."""
    if not zones.names or not times.count():
        return times
    days = (times + _MICROSECOND).dt.truncate("1d")
    return zones.compute_starts(days, is_latest=is_latest) + (times - days)


def compute_result_times(events: pl.DataFrame, zones: HospitalZones, *, is_midnight_time: bool) -> pl.Series:
    """Return `known_time` on the clock of `time`. Its 00:00 is a date unless `is_midnight_time`."""
    if not events["known_time"].count():
        return events["known_time"].alias("result_time")
    results = events.select(
        local_time="known_time", time_kind="known_time_kind", utc_offset_seconds="known_utc_offset_seconds"
    ).with_columns(time=subtract_offset(pl.col("local_time"), _OFFSET))
    is_date = ~is_relative(pl.lit(False)) & (not is_midnight_time)
    results = results.with_columns(day=pl.when(is_date).then(find_midnight_days(results, zones)))
    return select_known_times(results, zones, pl.lit(False))["time"].alias("result_time")


def select_known_times(events: pl.DataFrame, zones: HospitalZones, is_birth: pl.Expr) -> pl.DataFrame:
    """Return `time` and `early_time` for `events` that have `day` where 00:00 is a date.

    A date ends as late as `zones` allow in `time`, and as early in `early_time`. A birth starts its date.
    """
    day = pl.col("day")
    start_time = pl.when(IS_PERIOD).then("local_time").otherwise(day)
    end_time = day + END_OF_DAY
    if events.select(IS_PERIOD.any()).item():
        end_time = pl.coalesce(end_time, pl.when(IS_PERIOD).then(select_period_end(start_time, _KIND)))
    local_times = events.select(pl.when(is_birth).then(start_time).otherwise(end_time)).to_series()
    early, late = (
        pl.lit(convert_local_times(local_times, zones, is_latest=is_latest), TIME_TYPE)
        for is_latest in (False, True)
    )
    if zones.names and not zones.is_stated:
        # The row's own offset is then better evidence, although it may change by an hour during the day.
        own_time = subtract_offset(pl.lit(local_times), _OFFSET)
        late = (
            pl.when(IS_PERIOD, _OFFSET.is_not_null())
            .then(own_time)
            .when(~IS_PERIOD, _OFFSET != 0)
            .then(own_time + timedelta(hours=1))
            .otherwise(late)
        )
        starts = events.select(pl.when(~IS_PERIOD, day.is_not_null()).then(_TIME)).to_series()
        late = pl.coalesce(pl.lit(zones.find_day_ends(starts) - _MICROSECOND), late)
        early = pl.min_horizontal(early, late)
    birth_time = pl.when(IS_PERIOD).then(early).otherwise(pl.min_horizontal(early, _TIME))
    return events.select(
        pl.when(is_birth).then(birth_time).otherwise(pl.coalesce(time, _TIME)).alias(name)
        for name, time in (("time", late), ("early_time", early))
    )
