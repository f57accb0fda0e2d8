"""Events that have only a date. Such an event is unknown until its day ends."""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import timedelta

import polars as pl

from mtfed.data.features import BIRTH_CODE

END_OF_DAY = timedelta(days=1, microseconds=-1)
"""The time of day that stands for a date."""

_MICROSECONDS_PER_DAY = 86_400_000_000
_MINIMUM_DATE_FRACTION = 0.75
_MINIMUM_MIDNIGHT_COUNT = 5
"""Fewer distinct pairs of a subject and a time may be at 00:00 by chance."""


@dataclass(frozen=True)
class TimeSurvey:
    codes: list[str]
    date_codes: list[str]
    """The codes whose 00:00 stands for a date, as databases and most MEDS tools write it."""
    has_time_of_day: bool


def is_birth(column: str) -> pl.Expr:
    return pl.col(column).str.contains(rf"(?i)^\s*{BIRTH_CODE}")


def is_midnight(local_time: pl.Expr) -> pl.Expr:
    return local_time.dt.epoch("us") % _MICROSECONDS_PER_DAY == 0


def is_date(local_time: pl.Expr) -> pl.Expr:
    return is_midnight(local_time) | is_midnight(local_time - END_OF_DAY)


def survey_times(batches: Iterable[pl.DataFrame]) -> TimeSurvey:
    """Summarize events that have `subject_id`, `code` and `local_time`."""
    time, midnights = pl.col("local_time"), pl.col("midnights")
    tables = []
    for batch in batches:
        # Relative times start on 1 January, so an event at that midnight may be at the offset 0.
        dates = batch.filter(is_date(time)).filter(time.dt.ordinal_day() > 1, ~is_birth("code"))
        tables += [
            batch.with_columns(has_clock=~is_date(time))
            .group_by("code")
            .agg(clock_count=pl.sum("has_clock")),
            dates.group_by("code").agg(
                date_count=pl.len(),
                midnights=pl.struct("subject_id", time).hash().unique().head(_MINIMUM_MIDNIGHT_COUNT),
            ),
        ]
    if not tables:
        return TimeSurvey([], [], has_time_of_day=False)
    counts = pl.concat(tables, how="diagonal")
    date_count = pl.sum("date_count")
    is_date_code = date_count > _MINIMUM_DATE_FRACTION * (date_count + pl.sum("clock_count"))
    dated = counts.filter(is_date_code.over("code"))
    is_systematic = (
        dated.select(midnights.explode().drop_nulls().n_unique()).item() >= _MINIMUM_MIDNIGHT_COUNT
    )
    return TimeSurvey(
        codes=counts["code"].drop_nulls().unique().to_list(),
        date_codes=dated["code"].drop_nulls().unique().to_list() if is_systematic else [],
        has_time_of_day=counts["clock_count"].sum() > 0,
    )
