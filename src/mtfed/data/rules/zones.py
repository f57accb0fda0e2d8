"""Where a hospital's days start in UTC. `zoneinfo` is evaluated once per distinct date, not per event."""

import functools
import zoneinfo
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta, tzinfo

import numpy as np
import polars as pl

from mtfed.data.rules.arrays import NULL_TIME, Times, find_indexes, select_where
from mtfed.data.rules.records import DataRules, parse_zone
from mtfed.data.store.facts import TIME_TYPE

EXTREME_ZONES = ("-12:00", "+14:00")
"""Every day starts between its starts in these zones."""

_DAY = timedelta(days=1)
_TIME_RANGE = (datetime(1, 1, 9), datetime(9999, 12, 20))
_REGIONS = ("Africa", "America", "Asia", "Atlantic", "Australia", "Europe", "Indian", "Pacific")
_REFERENCE_YEAR = 2024
_SCHEDULE_DAYS = range(-2 * 365, 4 * 365)
"""Zones are equal if these days around the start of a year start at the same instants."""

_load_zone = functools.lru_cache(maxsize=1024)(parse_zone)
"""`zoneinfo` retains only 8 zones."""


@dataclass(frozen=True)
class HospitalZones:
    """The zones in which a hospital may be. There are none if its times are local."""

    names: tuple[str, ...] = ()
    is_stated: bool = False

    @classmethod
    def from_rules(cls, rules: DataRules) -> "HospitalZones":
        """Return the zones for data in UTC."""
        if rules.stated.time_zone:
            return cls((rules.stated.time_zone,), is_stated=True)
        if (seconds := rules.stated.standard_offset_seconds) is not None:
            return cls(list_standard_zones(seconds))
        return cls(
            tuple(dict.fromkeys(name for item in rules.proposed for name in item.time_zones)) or ("UTC",)
        )

    @classmethod
    def from_events(cls, events: pl.DataFrame, rules: DataRules) -> "HospitalZones":
        has_offsets = "utc_offset_seconds" in events and events["utc_offset_seconds"].count()
        return cls.from_rules(rules) if rules.stated.times_in_utc or has_offsets else cls()

    def compute_starts(self, days: Times, *, is_latest: bool) -> Times:
        """Return the earliest or the latest instant at which each local 00:00 in `days` may be."""
        if not self.names:
            return days
        choose = max if is_latest else min
        days = days.clip(*np.array(_TIME_RANGE, days.dtype))  # The day after 9999-12-31 is no `datetime`.
        starts = {day: choose(_find_start(day, name) for name in self.names) for day in _list_distinct(days)}
        return _replace_times(days, starts)

    def find_days(self, times: Times) -> Times:
        """Return the local 00:00 that each instant is in one of the zones, or else null."""
        return _replace_times(times, {start: day for start, day, _ in self._list_days(times)})

    def find_day_ends(self, times: Times) -> Times:
        """Return the latest start of the next day among the zones in which each instant is 00:00."""
        return _replace_times(times, dict(sorted((start, end) for start, _, end in self._list_days(times))))

    def _list_days(self, times: Times) -> list[tuple[datetime, datetime, datetime]]:
        """List the start, the local 00:00 and the end of each zone's days around `times`."""
        names = () if self.names == EXTREME_ZONES else self.names
        dates = times[~np.isnat(times)].clip(*np.array(_TIME_RANGE, times.dtype)).astype("M8[D]")
        days = sorted({day + step * _DAY for day in _list_distinct(dates) for step in (0, 1)})
        return [
            (_find_start(day, name), day, _find_start(day + _DAY, name)) for day in days for name in names
        ]


def _list_distinct(times: Times) -> list[datetime]:
    distinct: list[datetime] = (
        np.unique(times[~np.isnat(times)].view(np.int64)).view(times.dtype).astype(NULL_TIME.dtype).tolist()
    )
    return distinct


def _replace_times(times: Times, replacements: Mapping[datetime, datetime]) -> Times:
    if not replacements:
        return np.full(len(times), NULL_TIME)
    old, new = np.array(sorted(replacements.items()), NULL_TIME.dtype).T
    indexes, is_found = find_indexes(old.view(np.int64), times.view(np.int64))
    return select_where(is_found, new[indexes])


@functools.lru_cache(maxsize=2**18)
def _find_start(day: datetime, name: str) -> datetime:
    day = min(max(day, _TIME_RANGE[0]), _TIME_RANGE[1])
    return day.replace(tzinfo=parse_zone(name)).astimezone(UTC).replace(tzinfo=None)


def _get_offset(instant: datetime, zone: tzinfo) -> int:
    return int((instant.replace(tzinfo=UTC).astimezone(zone).utcoffset() or timedelta()).total_seconds())


def compute_offsets(instants: pl.Series, name: str) -> pl.Series:
    """Return the offset of the zone `name` in seconds at each of `instants`."""
    zone, instants = parse_zone(name), instants.clip(*_TIME_RANGE)
    days = instants.dt.truncate("1d")
    transitions = [
        day for day in days.drop_nulls().unique() if _get_offset(day, zone) != _get_offset(day + _DAY, zone)
    ]
    is_transition = days.is_in(pl.Series(transitions, dtype=TIME_TYPE).implode()).fill_null(False)
    keys = instants.dt.truncate("1m").zip_with(is_transition, days)
    distinct = keys.drop_nulls().unique()
    offsets = pl.Series([_get_offset(instant, zone) for instant in distinct], dtype=pl.Int32)
    return keys.replace_strict(distinct, offsets, default=None)


@functools.cache
def list_standard_zones(offset_seconds: int) -> tuple[str, ...]:
    """List one zone for each schedule of daylight saving time whose winter has `offset_seconds`."""
    seasons = [datetime(_REFERENCE_YEAR, month, 1) for month in (1, 7)]
    candidates = (
        name
        for name in _list_zone_names()
        if min(_get_offset(day, parse_zone(name)) for day in seasons) == offset_seconds
    )
    names = _select_distinct_zones(candidates, _REFERENCE_YEAR)
    return names or (format_offset(offset_seconds),)


def list_matching_zones(offsets: Sequence[tuple[date, int]]) -> tuple[str, ...]:
    """List one zone for each schedule that has the `offsets`, in seconds, on their dates in UTC.

    If no zone has all of them, list the extreme offsets.
    """
    seconds = {offset for _, offset in offsets}
    names = (name for name in _list_zone_names() if has_offsets(name, offsets))
    year = min(max(max(offsets)[0].year, _TIME_RANGE[0].year + 3), _TIME_RANGE[1].year - 5)
    fixed_names = tuple(map(format_offset, sorted({min(seconds), max(seconds)})))
    return _select_distinct_zones(names, year) or fixed_names


def has_offsets(name: str, offsets: Iterable[tuple[date, int]]) -> bool:
    return all(offset in _list_day_offsets(name, day) for day, offset in offsets)


@functools.lru_cache(maxsize=2**16)
def _list_day_offsets(name: str, day: date) -> tuple[int, int]:
    """Return the offsets at the start and at the end of a date in UTC."""
    zone, start = _load_zone(name), datetime(day.year, day.month, day.day)
    return _get_offset(start, zone), _get_offset(start + _DAY, zone)


def _select_distinct_zones(names: Iterable[str], year: int) -> tuple[str, ...]:
    schedules: dict[bytes, str] = {}
    for name in names:
        schedules.setdefault(_compute_schedule(name, year), name)
    return tuple(schedules.values())


@functools.lru_cache(maxsize=1024)
def _compute_schedule(name: str, year: int) -> bytes:
    zone, start = _load_zone(name), datetime(year, 1, 1)
    offsets = (zone.utcoffset(start + day * _DAY) or timedelta() for day in _SCHEDULE_DAYS)
    return np.array(list(map(timedelta.total_seconds, offsets)), np.int32).tobytes()


@functools.cache
def _list_zone_names() -> list[str]:
    return sorted(name for name in zoneinfo.available_timezones() if name.partition("/")[0] in _REGIONS)


def format_offset(seconds: int) -> str:
    return f"{'-' if seconds < 0 else '+'}{abs(seconds) // 3600:02}:{abs(seconds) // 60 % 60:02}"
