"""Times with a special meaning: midnights, origins of relative times, and placeholders for unknown times.

Each test takes a Polars expression or an array. For a null time, it gives null or false.
"""

import functools
import operator
from collections.abc import Callable, Iterable
from datetime import datetime, timedelta
from typing import Any, Protocol, overload

import numpy as np
import polars as pl
from numpy.typing import NDArray

END_OF_DAY = timedelta(days=1, microseconds=-1)
MICROSECONDS_PER_HOUR = 3_600_000_000
EPOCH_YEARS = (1960, 1970)
OFFSET_LIMIT: Any = np.datetime64("2010-01-01", "us")
"""A later offset from 2000-01-01 is a calendar date, in Unix time or in a spreadsheet's days."""

_MICROSECONDS_PER_DAY = 24 * MICROSECONDS_PER_HOUR
_MINIMUM_DATE_YEARS = (1800, 1841, 1900, 1901, 1904)
_ORIGIN_DAYS = (np.arange(10, 10_000, 10) - 1970).astype("M8[Y]").astype("M8[D]").view(np.int64)


class _TimeTest(Protocol):
    @overload
    def __call__(self, *times: pl.Expr) -> pl.Expr: ...

    @overload
    def __call__(self, *times: NDArray[np.datetime64]) -> NDArray[np.bool_]: ...


def _declare_time_test(function: Callable[..., Any]) -> _TimeTest:
    return function


@functools.cache
def _get_time(year: int, month: int, day: int, hour: int = 0) -> Any:
    return np.datetime64(datetime(year, month, day, hour), "us")


def _count_microseconds(time: Any) -> Any:
    """NaT gives a number that is neither a midnight nor an origin."""
    return time.dt.epoch("us") if isinstance(time, pl.Expr) else time.view(np.int64)


def _is_true(condition: Any) -> Any:
    return condition.fill_null(False) if isinstance(condition, pl.Expr) else condition


def _is_in_any(time: Any, ranges: Iterable[tuple[np.datetime64, np.datetime64]]) -> Any:
    return functools.reduce(operator.or_, ((time >= first) & (time <= last) for first, last in ranges))


@_declare_time_test
def is_midnight(time: Any) -> Any:
    return _count_microseconds(time) % _MICROSECONDS_PER_DAY == 0


@_declare_time_test
def is_origin(time: Any) -> Any:
    """Select the first day of a decade, such as 2000-01-01, on which relative times start."""
    days = _count_microseconds(time) // _MICROSECONDS_PER_DAY
    if isinstance(days, pl.Expr):
        return days.is_in(_ORIGIN_DAYS.tolist())
    return np.equal(_ORIGIN_DAYS.take(_ORIGIN_DAYS.searchsorted(days), mode="clip"), days)


@_declare_time_test
def is_offset_range(time: Any) -> Any:
    """Select the times within a year of 2000-01-01, at which `--time-unit` and most tools put offset 0."""
    return (time >= _get_time(1999, 1, 1)) & (time < _get_time(2001, 1, 1))


@_declare_time_test
def is_near_offset_zero(time: Any) -> Any:
    return _is_in_any(time, [(_get_time(1999, 12, 29), _get_time(2000, 1, 4))])


@_declare_time_test
def is_minimum_date(time: Any) -> Any:
    return time < _get_time(1904, 1, 2)


@_declare_time_test
def is_epoch(time: Any) -> Any:
    """Select day 0 of SAS and Stata, or of Unix, in any time zone."""
    return _is_in_any(
        time, ((_get_time(year - 1, 12, 31, 10), _get_time(year, 1, 2, 12)) for year in EPOCH_YEARS)
    )


@_declare_time_test
def is_maximum_date(time: Any) -> Any:
    """An open stay ends at a date such as 2999-12-31 or 9999-12-31."""
    return time >= _get_time(2900, 1, 1)


@_declare_time_test
def is_placeholder_birth(time: Any) -> Any:
    """Select the minimum dates of databases and spreadsheets. Other births before 1904 may be real."""
    ranges = ((_get_time(year - 1, 12, 29), _get_time(year, 1, 2, 12)) for year in _MINIMUM_DATE_YEARS)
    return (time < _get_time(1753, 1, 3)) | _is_in_any(time, ranges)


@_declare_time_test
def is_past_placeholder(time: Any, last_time: Any) -> Any:
    """Select the placeholder dates of a subject whose record reaches `last_time`, decades after them.

    In a record that ends earlier, such a date is the origin of relative times. A null `last_time` is late.
    """
    return (is_minimum_date(time) & ~_is_true(last_time < _get_time(1921, 1, 1))) | (
        is_epoch(time) & ~_is_true(last_time < _get_time(1991, 1, 1))
    )


@_declare_time_test
def is_placeholder_date(time: Any) -> Any:
    """Select every date that may stand for an unknown time."""
    return _is_true(is_minimum_date(time) | is_epoch(time) | is_maximum_date(time))
