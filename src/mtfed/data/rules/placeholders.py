"""Dates that software writes for an unknown time. In a dataset of relative times, one is the origin."""

from dataclasses import dataclass
from datetime import datetime

import polars as pl

from mtfed.data.rules.dates import is_birth, is_near_offset_zero, is_relative

EPOCH_YEARS = (1960, 1970)
_MINIMUM_DATE_YEARS = (1800, 1841, 1900, 1901, 1904)
_EPOCH_LIMIT_YEAR = 1990
_FUTURE_TIME = datetime(2900, 1, 1)
"""An open stay ends at a date such as 2999-12-31 or 9999-12-31."""
_OFFSET_LIMIT = datetime(2010, 1, 1)
"""A record that lasts from 2000-01-01 to this time has calendar dates, not offsets."""
_PLACEHOLDER_ONLY_RATIO = 10
"""If this many subjects have only placeholder dates for each one with a later time, those are relative."""


def is_minimum_date(time: pl.Expr) -> pl.Expr:
    return time < datetime(1904, 1, 2)


def is_placeholder_birth(time: pl.Expr) -> pl.Expr:
    """Select the minimum dates of databases and spreadsheets. Other births before 1904 may be real."""
    return (time < datetime(1753, 1, 3)) | pl.any_horizontal(
        time.is_between(datetime(year - 1, 12, 29), datetime(year, 1, 2, 12)) for year in _MINIMUM_DATE_YEARS
    )


def is_epoch(time: pl.Expr) -> pl.Expr:
    """Select day 0 of SAS and Stata, or of Unix, in any time zone."""
    return pl.any_horizontal(
        time.is_between(datetime(year - 1, 12, 31, 10), datetime(year, 1, 2, 12)) for year in EPOCH_YEARS
    )


def is_maximum_date(time: pl.Expr) -> pl.Expr:
    return time >= _FUTURE_TIME


@dataclass(frozen=True)
class Placeholders:
    """The kinds of date that stand for an unknown time in a dataset."""

    has_minimum_date: bool = True
    has_epoch: bool = True
    relative_subject_ids: pl.Series | None = None
    """The subjects for whom such a past date is the origin."""

    def match_times(self, time: pl.Expr) -> pl.Expr:
        is_past = (is_minimum_date(time) & self.has_minimum_date) | (is_epoch(time) & self.has_epoch)
        if self.relative_subject_ids is not None:
            is_past &= ~pl.col("subject_id").is_in(self.relative_subject_ids.implode())
        return (is_past | is_maximum_date(time)).fill_null(False)


class SubjectSpans:
    """The time of each subject's first and last event, other than a birth."""

    def __init__(self, *, has_relative_times: bool = False) -> None:
        """`has_relative_times` states that the times were imported as offsets."""
        self._has_relative_times = has_relative_times
        time_type = pl.Datetime("us")
        times = {"first_time": time_type, "last_time": time_type}
        self._tables = [pl.DataFrame(schema={"subject_id": pl.Int64, **times, "has_offset_zero": pl.Boolean})]

    def observe_events(self, events: pl.DataFrame) -> pl.DataFrame:
        """Record and return `events`, which have `subject_id`, `time` and `code`."""
        time = pl.col("time")
        timed = events.filter(~is_maximum_date(time), ~is_birth("code"))
        self._tables.append(
            timed.group_by("subject_id").agg(
                first_time=time.min(), last_time=time.max(), has_offset_zero=is_near_offset_zero(time).any()
            )
        )
        return events

    def build_table(self) -> pl.DataFrame:
        """`has_offsets` marks a subject whose times count from 2000-01-01, as those of `--time-unit` do."""
        has_offsets = pl.col("has_offset_zero").any() & (pl.max("last_time") < _OFFSET_LIMIT)
        # An offset of decades is a date in Unix time or in a spreadsheet's days.
        has_offsets |= (pl.min("first_time") < _OFFSET_LIMIT) & self._has_relative_times
        subjects = pl.concat(self._tables).group_by("subject_id")
        return subjects.agg(pl.min("first_time"), pl.max("last_time"), has_offsets=has_offsets)

    def has_common_offsets(self) -> bool:
        """Decide whether most subjects have offsets. Those may all start later, such as at hour 72."""
        day = pl.col("first_time").dt.date()
        has_common_start = (
            is_relative(pl.col("first_time"))
            & (pl.col("last_time") < _OFFSET_LIMIT)
            & (2 * pl.len().over(day) > pl.len())
        )
        return bool(self.build_table().select((pl.col("has_offsets") | has_common_start).mean() > 0.5).item())

    def find_placeholders_by_subject(self, rows: pl.DataFrame) -> Placeholders:
        """A subject has relative times if it has events, and neither one of them nor a row is recent."""
        time, limit = pl.col("prediction_time"), datetime(_EPOCH_LIMIT_YEAR + 1, 1, 1)
        early = self.build_table().filter(pl.col("last_time") < limit)
        early = early.join(rows.filter(time >= limit, ~is_maximum_date(time)), "subject_id", "anti")
        return Placeholders(relative_subject_ids=early["subject_id"])

    def find_placeholders(self, prediction_times: pl.Series) -> Placeholders:
        """A date is a placeholder if most subjects' events or most rows are decades later."""
        time, last_times = pl.col("last_time"), self.build_table()
        is_candidate = Placeholders().match_times(time)

        def is_distant(year: int) -> bool:
            is_late = time >= datetime(year + 1, 1, 1)
            late_count, early_count, candidate_count = last_times.select(
                late=is_late.sum(), early=(~is_late & ~is_candidate).sum(), candidate=is_candidate.sum()
            ).row(0)
            rows = prediction_times.to_frame("last_time").remove(is_maximum_date(time))
            has_late_rows = 2 * rows.filter(is_late).height > rows.height
            return has_late_rows or bool(late_count > early_count + candidate_count / _PLACEHOLDER_ONLY_RATIO)

        return Placeholders(has_minimum_date=is_distant(1920), has_epoch=is_distant(_EPOCH_LIMIT_YEAR))
