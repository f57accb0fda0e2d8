"""Finding the subjects that have only dates, stored as 00:00, in a code whose other events have times."""

from collections.abc import Callable, Iterable

import polars as pl

from mtfed.data.inspection.findings import COHORT_SUBJECT_COUNT
from mtfed.data.rules.dates import (
    OTHER_MINUTE_COUNT,
    compute_peak_limit,
    is_birth,
    is_date,
    is_midnight,
    is_origin,
    select_whole_hour,
)

SERIES_KEY = ["code", "subject_id"]


class StrayDateSurvey:
    """Compares the subjects that have a code only at 00:00 with those that have it only at another time.

    Subjects with a series of results do not count, so they hide no dates.
    """

    def __init__(self) -> None:
        self._counts: list[pl.DataFrame] = []
        self._candidates: list[pl.DataFrame] = []

    def observe_events(self, events: pl.DataFrame) -> pl.DataFrame:
        """Record and return `events`, which have `SERIES_KEY` and `local_time`."""
        time = pl.col("local_time")
        series = (
            events.drop_nulls("local_time")
            .with_columns(clock=time.dt.time())
            .group_by(SERIES_KEY)
            .agg(time.max(), has_one_time=pl.min("clock") == pl.max("clock"))
        )
        candidates = series.filter("has_one_time", is_midnight(time), ~is_origin(time), ~is_birth("code"))
        self._candidates.append(candidates.select(*SERIES_KEY, time))
        self._counts.append(
            series.remove(pl.col("has_one_time") & is_date(time))
            .group_by("code", hour=select_whole_hour(time))
            .agg(subject_count=pl.len(), single_count=pl.sum("has_one_time"), last_time=time.max())
        )
        return events

    def find_series(self, iterate_batches: Callable[[], Iterable[pl.DataFrame]]) -> pl.DataFrame:
        """Return `SERIES_KEY` of the dates. `iterate_batches` repeats the observed events."""
        if not self._counts:
            return pl.DataFrame(schema={"code": pl.String, "subject_id": pl.Int64})
        is_whole_hour, subject_count = pl.col("hour").is_not_null(), pl.col("subject_count")
        peak = (pl.col("single_count") / pl.when(is_whole_hour).then(1).otherwise(OTHER_MINUTE_COUNT)).max()
        limits = (
            pl.concat(self._counts)
            .group_by("code", "hour")
            .agg(pl.sum("subject_count", "single_count"), pl.max("last_time"))
            .group_by("code")
            .agg(
                subject_count.sum(),
                pl.max("last_time"),
                limit=compute_peak_limit(pl.max_horizontal(peak, 1)),  # Any time may have one subject.
            )
            .filter(subject_count >= COHORT_SUBJECT_COUNT)
        )
        is_peak = pl.len().over("code") > pl.col("limit")
        # In an export that ends at 00:00, the subjects of that hour have had no time for a second result.
        series = (
            pl.concat(self._candidates)
            .join(limits, "code")
            .filter(pl.col("local_time") < pl.col("last_time"))
        )
        series = series.unique(SERIES_KEY).filter(is_peak)
        for batch in iterate_batches() if series.height else ():  # Another batch may have a time of day.
            timed = batch.filter(
                pl.col("code").is_in(series["code"].unique().implode()), ~is_date(pl.col("local_time"))
            )
            series = series.join(timed, SERIES_KEY, "anti")
        return series.filter(is_peak).select(SERIES_KEY)
