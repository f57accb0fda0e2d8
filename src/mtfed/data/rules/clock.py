"""When an event is known, from its own row and the hospital's zones."""

from dataclasses import dataclass
from typing import Self

import numpy as np
import polars as pl

from mtfed.data.rules import calendar
from mtfed.data.rules.arrays import (
    NULL_TIME,
    Array,
    Indexes,
    Mask,
    Strings,
    Times,
    coalesce,
    read_array,
    select_where,
)
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.store.facts import DATE, EXACT, MONTH, OFFSET, YEAR

END_OF_DAY = np.timedelta64(calendar.END_OF_DAY, "us")
HOUR = np.timedelta64(calendar.MICROSECONDS_PER_HOUR, "us")

_MICROSECOND = np.timedelta64(1, "us")
_MICROSECONDS_PER_QUARTER_HOUR = calendar.MICROSECONDS_PER_HOUR // 4
_PERIOD_TYPES = {DATE: "M8[D]", MONTH: "M8[M]", YEAR: "M8[Y]"}
_KIND_NUMBERS: dict[str | None, int] = {
    kind: index for index, kind in enumerate((*_PERIOD_TYPES, OFFSET, EXACT))
}


@dataclass(frozen=True)
class Clock:
    """The stored facts about one time of each event. See `mtfed.data.store.facts`."""

    time: Times
    local_time: Times
    kind_numbers: Array
    offset: Array
    """From UTC. It is 0 unless `has_offset`."""
    has_offset: Mask

    @classmethod
    def from_events(cls, events: pl.DataFrame) -> Self:
        facts = _read_facts(events, "time_kind", "utc_offset_seconds")
        return cls(read_array(events, "time", NULL_TIME), read_array(events, "local_time", NULL_TIME), *facts)

    @classmethod
    def from_known_times(cls, events: pl.DataFrame) -> Self:
        local_time = read_array(events, "known_time", NULL_TIME)
        kind_numbers, offset, has_offset = _read_facts(events, "known_time_kind", "known_utc_offset_seconds")
        return cls(local_time - offset, local_time, kind_numbers, offset, has_offset)

    def select_rows(self, rows: Indexes | slice) -> "Clock":
        return Clock(*(column[rows] for column in vars(self).values()))

    def has_kind(self, kind: str) -> Mask:
        return np.equal(self.kind_numbers, _KIND_NUMBERS[kind])

    @property
    def is_period(self) -> Mask:
        return self.kind_numbers < len(_PERIOD_TYPES)

    @property
    def start_time(self) -> Times:
        """The local start of an event's period, or else its `time`."""
        return np.where(self.is_period, self.local_time, self.time)

    def is_at_birth(self, birth_time: Times) -> Mask:
        """Select the events at `birth_time`, or at the end of a day that starts then."""
        start_time = self.start_time
        return np.equal(start_time, birth_time) | np.equal(start_time, birth_time + END_OF_DAY)

    def is_relative(self, has_offset_zero: Mask | bool) -> Mask:
        """Select the times that count from 2000-01-01. Their 00:00 is a whole number of days."""
        is_stated: Mask = self.has_kind(OFFSET) & (self.time < calendar.OFFSET_LIMIT)
        return is_stated | (has_offset_zero & calendar.is_offset_range(self.time))

    def find_midnight_days(self, zones: HospitalZones) -> Times:
        """Return the local day that each time may stand for, because it is 00:00 as written or locally."""
        written_time, is_instant = self.time + self.offset if zones.names else self.time, ~self.is_period
        days = select_where(calendar.is_midnight(written_time) & is_instant, written_time)
        if not zones.names:
            return days
        is_round = self.time.view(np.int64) % _MICROSECONDS_PER_QUARTER_HOUR == 0
        return coalesce(
            days, zones.find_days(select_where(~self._is_shifted & is_round & is_instant, self.time))
        )

    def select_known_times(
        self, day: Times, zones: HospitalZones, is_birth: Mask | bool
    ) -> tuple[Times, Times]:
        """Return `time` and `early_time` for events that have `day` where 00:00 is a date.

        A date ends as late as `zones` allow in `time`, and as early in `early_time`. A birth starts its date.
        """
        is_period, end_time = self.is_period, day + END_OF_DAY
        for kind, period_type in _PERIOD_TYPES.items() if is_period.any() else ():
            rows = self.has_kind(kind)
            end_time[rows] = self.local_time[rows].astype(period_type) + 1 - _MICROSECOND
        local_time = np.where(is_birth, np.where(is_period, self.local_time, day), end_time)
        early, late = (
            convert_local_times(local_time, zones, is_latest=is_latest) for is_latest in (False, True)
        )
        if zones.names and not zones.is_stated:
            # The row's own offset is then better evidence, although it may change by an hour during the day.
            own_time = local_time - self.offset
            late = np.where(is_period & self.has_offset, own_time, late)
            late = np.where(~is_period & self._is_shifted, own_time + HOUR, late)
            day_ends = zones.find_day_ends(select_where(~is_period & ~np.isnat(day), self.time))
            late = coalesce(day_ends - _MICROSECOND, late)
            early = np.fmin(early, late)
        birth_time = np.where(is_period, early, np.fmin(early, self.time))
        late, early = (np.where(is_birth, birth_time, coalesce(time, self.time)) for time in (late, early))
        return late, early

    @property
    def _is_shifted(self) -> Mask:
        return np.not_equal(self.offset.view(np.int64), 0)


def _read_facts(events: pl.DataFrame, kind_name: str, offset_name: str) -> tuple[Array, Array, Mask]:
    kinds = Strings.from_frame(events, kind_name)
    seconds = read_array(events, offset_name, np.float64("nan"))
    has_offset = ~np.isnan(seconds)
    offset = (np.where(has_offset, seconds, 0).astype(np.int64) * 10**6).view("m8[us]")
    return (
        kinds.map_values(lambda kind: _KIND_NUMBERS.get(kind, len(_KIND_NUMBERS)), np.int8),
        offset,
        has_offset,
    )


def convert_local_times(times: Times, zones: HospitalZones, *, is_latest: bool) -> Times:
    """Convert the first or the last microsecond of local days to the earliest or the latest instant."""
    if not zones.names:
        return times
    days = (times + _MICROSECOND).astype("M8[D]").astype(times.dtype)
    converted: Times = zones.compute_starts(days, is_latest=is_latest) + (times - days)
    return converted


def compute_result_times(events: pl.DataFrame, zones: HospitalZones, *, is_midnight_time: bool) -> Times:
    """Return `known_time` on the clock of `time`. Its 00:00 is a date unless `is_midnight_time`."""
    if "known_time" not in events or not events["known_time"].count():
        return np.broadcast_to(NULL_TIME, events.height)
    clock = Clock.from_known_times(events)
    day = select_where(~clock.is_relative(False) & (not is_midnight_time), clock.find_midnight_days(zones))
    return clock.select_known_times(day, zones, False)[0]


@dataclass(frozen=True)
class Subjects:
    """Each subject's `birth_time`, and the span of its other times."""

    subject_id: Array
    birth_time: Times
    first_time: Times
    last_time: Times
    has_offset_zero: Mask

    @classmethod
    def from_events(cls, subject_ids: Array, indexes: Indexes, clock: Clock, is_birth: Mask) -> Self:
        """`indexes` has each event's index in the distinct `subject_ids`."""

        def reduce_times(function: np.ufunc, rows: Mask, times: Times) -> Times:
            return reduce_by_subject(function, len(subject_ids), indexes[rows], times[rows])

        is_real = ~is_birth & ~calendar.is_maximum_date(clock.time)
        has_offset_zero = np.zeros(len(subject_ids), np.bool_)
        has_offset_zero[indexes[is_real & calendar.is_near_offset_zero(clock.time)]] = True
        first_time, last_time = (
            reduce_times(function, is_real, clock.time) for function in (np.fmin, np.fmax)
        )
        return cls(
            subject_ids,
            reduce_times(np.fmin, is_birth, clock.start_time),
            first_time,
            last_time,
            has_offset_zero,
        )


def reduce_by_subject(function: np.ufunc, subject_count: int, indexes: Indexes, times: Times) -> Times:
    """Apply `np.fmin` or `np.fmax` to each subject's `times`. A subject's rows are mostly adjacent."""
    starts = np.flatnonzero(np.diff(indexes, prepend=-1))
    result = np.full(subject_count, NULL_TIME)
    function.at(result, indexes[starts], function.reduceat(times, starts))
    return result
