"""The statistics by which release 0.4.3 took 00:00 for a date.

Each function reads frames with `subject_id`, `code`, `time` and the named columns of local times.
"""

from collections.abc import Callable, Iterable
from datetime import datetime, timedelta

import polars as pl

from mtfed.data.store.facts import is_birth

END_OF_DAY = timedelta(days=1, microseconds=-1)
SERIES_KEY = ["code", "subject_id"]
Frames = Callable[[], Iterable[pl.DataFrame]]

_MICROSECONDS_PER_HOUR = 3_600_000_000
_OTHER_MINUTE_COUNT = 24 * 59
_MINIMUM_DATE_COUNT = 5
_MINIMUM_SUBJECT_COUNT = 20
_OFFSET_LIMIT = datetime(2010, 1, 1)
_IS_BIRTH = is_birth(pl.col("code"))


def is_midnight(time: pl.Expr) -> pl.Expr:
    return time.dt.epoch("us") % (24 * _MICROSECONDS_PER_HOUR) == 0


def is_origin(time: pl.Expr) -> pl.Expr:
    return (time.dt.ordinal_day() == 1) & (time.dt.year() % 10 == 0)


def _is_date(time: pl.Expr) -> pl.Expr:
    return is_midnight(time) | is_midnight(time - END_OF_DAY)


def _select_whole_hour(time: pl.Expr) -> pl.Expr:
    return pl.when(time.dt.epoch("us") % _MICROSECONDS_PER_HOUR == 0).then(time.dt.hour())


def _compute_peak_limit(count: pl.Expr) -> pl.Expr:
    """Return the largest count at one hour that chance explains, beside `count` at another hour."""
    return pl.min_horizontal(3 * count, count + 4 * count.sqrt())


def _has_midnight_peak(column: str) -> pl.Expr:
    minute_count = pl.when(pl.col("hour").is_null()).then(_OTHER_MINUTE_COUNT).otherwise(1)
    peak = (pl.sum(column).over("code", "hour") / minute_count).ceil().max().over("code")
    return pl.sum(f"midnight_{column}").over("code") > _compute_peak_limit(peak)


def list_date_codes(iterate_frames: Frames, column: str) -> tuple[list[str], bool]:
    """List the codes whose events pile up at 00:00. Also return whether nearly all events are at 00:00."""
    time, subject_id, count = map(pl.col, (column, "subject_id", "count"))
    tables = []
    for events in iterate_frames():
        dates = events.filter(_is_date(time)).filter(~is_origin(time), ~_IS_BIRTH)
        tables += [
            events.group_by("code", hour=_select_whole_hour(time)).agg(
                count=(~_is_date(time)).sum(), subject_count=subject_id.filter(~_is_date(time)).n_unique()
            ),
            dates.group_by("code").agg(
                midnight_count=is_midnight(time).sum(),
                midnight_subject_count=subject_id.filter(is_midnight(time)).n_unique(),
                dates=pl.struct("subject_id", time).hash().unique().head(_MINIMUM_DATE_COUNT),
            ),
        ]
    counts = pl.concat(tables, how="diagonal")
    has_peak = _has_midnight_peak("count") | _has_midnight_peak("subject_count")
    hourly_count = count.filter(pl.col("hour").is_not_null()).sum()
    is_hourly = counts.select(hourly_count > 0.25 * count.sum()).item()
    is_mostly_dated = (hourly_count == 0) & (pl.sum("midnight_count") >= count.sum()) & (not is_hourly)
    dated = counts.filter(has_peak | ((count.sum() == 0) | is_mostly_dated).over("code"))
    dated = dated.drop_nulls("dates")
    is_systematic = not is_hourly or dated["dates"].explode().n_unique() >= _MINIMUM_DATE_COUNT
    codes = dated.filter(pl.col("midnight_count") > 0)["code"].unique().to_list() if is_systematic else []
    return codes, counts.select(count.sum() <= 0.01 * pl.sum("midnight_count")).item()


def find_dated_series(iterate_frames: Frames, column: str) -> pl.DataFrame:
    """Return `SERIES_KEY` of the subjects that have a code only at 00:00, if those are beyond chance."""
    time, candidates, counts = pl.col(column), [], []
    for events in iterate_frames():
        series = (
            events.drop_nulls(column)
            .with_columns(clock=time.dt.time())
            .group_by(SERIES_KEY)
            .agg(time.max(), has_one_time=pl.min("clock") == pl.max("clock"))
        )
        candidates.append(series.filter("has_one_time", is_midnight(time), ~is_origin(time), ~_IS_BIRTH))
        counts.append(
            series.remove(pl.col("has_one_time") & _is_date(time))
            .group_by("code", hour=_select_whole_hour(time))
            .agg(subject_count=pl.len(), single_count=pl.sum("has_one_time"), last_time=time.max())
        )
    minute_count = pl.when(pl.col("hour").is_null()).then(_OTHER_MINUTE_COUNT).otherwise(1)
    limit = _compute_peak_limit(pl.max_horizontal((pl.col("single_count") / minute_count).max(), 1))
    limits = (
        pl.concat(counts)
        .group_by("code", "hour")
        .agg(pl.sum("subject_count", "single_count"), pl.max("last_time"))
        .group_by("code")
        .agg(pl.sum("subject_count"), pl.max("last_time"), limit=limit)
        .filter(pl.col("subject_count") >= _MINIMUM_SUBJECT_COUNT)
    )
    is_peak = pl.len().over("code") > pl.col("limit")
    series = pl.concat(candidates).join(limits, "code").filter(time < pl.col("last_time"))
    series = series.unique(SERIES_KEY).filter(is_peak)
    for events in iterate_frames() if series.height else ():  # Another frame may have a time of day.
        series = series.join(events.filter(~_is_date(time)), SERIES_KEY, "anti")
    return series.filter(is_peak).select(SERIES_KEY)


def list_daylight_codes(iterate_frames: Frames, standard_codes: list[str]) -> list[str]:
    """List the codes whose dates are at 00:00 of `daylight_time`.

    `standard_codes` have dates at 00:00 of `site_time`. They are listed unless their summer dates are too.
    """
    time, is_summer, hour, count = map(pl.col, ("daylight_time", "is_summer", "hour", "count"))
    site_time = pl.col("site_time")
    keys = [(time != site_time).alias("is_summer"), _select_whole_hour(site_time).alias("hour")]
    tables = (
        events.group_by("code", *keys).agg(count=time.count(), midnight_count=is_midnight(time).sum())
        for events in iterate_frames()
    )

    def count_events(*conditions: pl.Expr) -> pl.Expr:
        return count.filter(*conditions).sum()

    peak = count.filter(is_summer, hour.is_between(1, 22)).max().fill_null(0)
    winter_fraction = (count_events(~is_summer, hour == 23) / count_events(~is_summer)).fill_nan(0)
    expected = pl.max_horizontal(peak, winter_fraction * count_events(is_summer), 1)
    codes = (
        pl.concat(tables)
        .group_by("code", is_summer, hour)
        .sum()
        .group_by("code")
        .agg(
            is_dated=pl.sum("midnight_count") >= pl.max_horizontal(0.9 * count.sum(), _MINIMUM_DATE_COUNT),
            is_fixed=(count_events(is_summer, hour == 0) > _compute_peak_limit(peak))
            & (count_events(is_summer, hour == 23) <= _compute_peak_limit(expected)),
        )
    )
    is_standard = pl.col("code").is_in(standard_codes) & ~pl.col("is_fixed")
    return codes.filter((pl.col("is_dated") & ~_IS_BIRTH) | is_standard)["code"].to_list()


def has_common_offsets(iterate_frames: Frames, *, has_relative_times: bool) -> bool:
    """Decide whether the times of most subjects count from 2000-01-01."""
    time, first_time, last_time = map(pl.col, ("time", "first_time", "last_time"))
    is_near_zero = time.is_between(datetime(1999, 12, 29), datetime(2000, 1, 4))
    tables = (
        events.filter(time < datetime(2900, 1, 1), ~_IS_BIRTH)
        .group_by("subject_id")
        .agg(first_time=time.min(), last_time=time.max(), has_zero=is_near_zero.any())
        for events in iterate_frames()
    )
    spans = (
        pl.concat(tables).group_by("subject_id").agg(first_time.min(), last_time.max(), pl.any("has_zero"))
    )
    has_common_start = first_time.is_between(datetime(1999, 1, 1), datetime(2001, 1, 1), closed="left") & (
        2 * pl.len().over(first_time.dt.date()) > pl.len()
    )
    has_offsets = (pl.col("has_zero") | has_common_start) & (last_time < _OFFSET_LIMIT)
    has_offsets |= (first_time < _OFFSET_LIMIT) & has_relative_times
    return bool(spans.select(has_offsets.mean() > 0.5).item())
