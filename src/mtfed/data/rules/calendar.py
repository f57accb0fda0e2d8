"""Times with a special meaning: midnights, origins of relative times, and placeholders for unknown times."""

from datetime import datetime, timedelta

import polars as pl

END_OF_DAY = timedelta(days=1, microseconds=-1)
MICROSECONDS_PER_HOUR = 3_600_000_000
EPOCH_YEARS = (1960, 1970)
OFFSET_LIMIT = datetime(2010, 1, 1)
"""A later offset from 2000-01-01 is a calendar date, in Unix time or in a spreadsheet's days."""

_MINIMUM_DATE_YEARS = (1800, 1841, 1900, 1901, 1904)
_MINIMUM_DATE_LIMIT = datetime(1921, 1, 1)
_EPOCH_LIMIT = datetime(1991, 1, 1)
_FUTURE_TIME = datetime(2900, 1, 1)


def is_midnight(time: pl.Expr) -> pl.Expr:
    return time.dt.epoch("us") % (24 * MICROSECONDS_PER_HOUR) == 0


def is_origin(time: pl.Expr) -> pl.Expr:
    """Select the first day of a decade, such as 2000-01-01, on which relative times start."""
    return (time.dt.ordinal_day() == 1) & (time.dt.year() % 10 == 0)


def is_offset_range(time: pl.Expr) -> pl.Expr:
    """Select the times within a year of 2000-01-01, at which `--time-unit` and most tools put offset 0."""
    return time.is_between(datetime(1999, 1, 1), datetime(2001, 1, 1), closed="left")


def is_near_offset_zero(time: pl.Expr) -> pl.Expr:
    return time.is_between(datetime(1999, 12, 29), datetime(2000, 1, 4))


def is_minimum_date(time: pl.Expr) -> pl.Expr:
    return time < datetime(1904, 1, 2)


def is_epoch(time: pl.Expr) -> pl.Expr:
    """Select day 0 of SAS and Stata, or of Unix, in any time zone."""
    return pl.any_horizontal(
        time.is_between(datetime(year - 1, 12, 31, 10), datetime(year, 1, 2, 12)) for year in EPOCH_YEARS
    )


def is_maximum_date(time: pl.Expr) -> pl.Expr:
    """An open stay ends at a date such as 2999-12-31 or 9999-12-31."""
    return time >= _FUTURE_TIME


def is_placeholder_birth(time: pl.Expr) -> pl.Expr:
    """Select the minimum dates of databases and spreadsheets. Other births before 1904 may be real."""
    return (time < datetime(1753, 1, 3)) | pl.any_horizontal(
        time.is_between(datetime(year - 1, 12, 29), datetime(year, 1, 2, 12)) for year in _MINIMUM_DATE_YEARS
    )


def is_past_placeholder(time: pl.Expr, last_time: pl.Expr) -> pl.Expr:
    """Select the placeholder dates of a subject whose record reaches `last_time`, decades after them.

    In a record that ends earlier, such a date is the origin of relative times. A null `last_time` is late.
    """
    return (is_minimum_date(time) & (last_time >= _MINIMUM_DATE_LIMIT).fill_null(True)) | (
        is_epoch(time) & (last_time >= _EPOCH_LIMIT).fill_null(True)
    )


def is_placeholder_date(time: pl.Expr) -> pl.Expr:
    """Select every date that may stand for an unknown time."""
    return (is_minimum_date(time) | is_epoch(time) | is_maximum_date(time)).fill_null(False)
