"""Deciding when each event is known, from its subject's rows and the rules."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from mtfed.data.rules import calendar
from mtfed.data.rules.arrays import (
    Array,
    Indexes,
    Mask,
    Times,
    coalesce,
    factorize_integers,
    find_indexes,
    select_where,
)
from mtfed.data.rules.clock import HOUR, Clock, Subjects, reduce_by_subject
from mtfed.data.rules.code_table import Readings
from mtfed.data.rules.records import DataRules
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.store.facts import EXACT

PLACEHOLDER, NO_TIME = "placeholder", "no_time"
"""The values of `defect`."""
SCHEDULE_HOURS = (1, 2, 3, 4)
"""00:00 is a time of day if the subject has the same code this many hours before it."""

_ORDINARY_TIME_LIMIT = np.datetime64("1970-01-03", "us")
"""No later time is a past placeholder."""


@dataclass(frozen=True)
class TimedEvents:
    subject_ids: Array
    code_numbers: Indexes
    """They are equal for equal local codes."""
    batches: Array
    clock: Clock
    result_time: Times
    readings: Readings


def read_times(
    events: TimedEvents,
    rules: DataRules,
    zones: HospitalZones,
    rows: pl.DataFrame | None,
    *,
    trusts_exact_times: bool,
) -> dict[str, Array]:
    """Return `time`, `early_time`, the flags of `annotate_events`, `is_placeholder` and `lacks_time`."""
    clock, is_birth = events.clock, events.readings["is_birth"]
    subject_ids, subject_indexes = factorize_integers(events.subject_ids)
    subjects = Subjects.from_events(subject_ids, subject_indexes, clock, is_birth)
    day, is_at_birth = (
        clock.find_midnight_days(zones),
        clock.is_at_birth(subjects.birth_time[subject_indexes]),
    )
    # Most events have an ordinary time of day, which needs no decision.
    is_ordinary = (
        (clock.time >= _ORDINARY_TIME_LIMIT) & np.isnat(day) & ~(clock.is_period | is_at_birth | is_birth)
    )
    indexes = np.flatnonzero(~(is_ordinary & np.isnat(events.readings["placeholder_time"])))
    last_time = subjects.last_time
    if rows is not None and calendar.is_placeholder_date(clock.time[indexes]).any():
        last_time = np.fmax(last_time, _find_last_predictions(subject_ids, rows))
    unusual = _UnusualEvents(events, indexes, subjects, subject_indexes, rules, trusts_exact_times)
    own_day, is_assumed = unusual.read_midnights(day)
    is_delayed = ~np.isnat(own_day) & ~unusual.is_birth
    is_placeholder, lacks_time = unusual.find_defects(
        last_time[subject_indexes[indexes]], is_at_birth[indexes]
    )
    columns, result_time = {}, select_where(~is_birth, events.result_time)
    known_times = unusual.clock.select_known_times(own_day, zones, unusual.is_birth)
    for name, known_time in zip(("time", "early_time"), known_times, strict=True):
        time = clock.time.copy()
        time[indexes] = coalesce(known_time, unusual.clock.time)
        columns[name] = np.fmax(time, result_time)
    for name, flags in {
        "is_assumed": is_assumed,
        "is_delayed": is_delayed,
        "is_date": is_delayed | (unusual.clock.is_period & ~unusual.is_birth),
        "is_at_birth": is_at_birth[indexes],
        "is_placeholder": is_placeholder,
        "lacks_time": lacks_time,
    }.items():
        columns[name] = np.zeros(len(is_birth), np.bool_)
        columns[name][indexes] = flags
    return columns


def _find_last_predictions(subject_ids: Array, rows: pl.DataFrame) -> Times:
    """A subject's record lasts at least until its last prediction time."""
    order, times = np.argsort(subject_ids), rows["prediction_time"].to_numpy()
    ranks, is_own = find_indexes(subject_ids[order], rows["subject_id"].to_numpy())
    is_own &= ~calendar.is_maximum_date(times)
    return reduce_by_subject(np.fmax, len(subject_ids), order[ranks[is_own]], times[is_own])


class _UnusualEvents:
    """The `events` at `indexes`."""

    def __init__(
        self,
        events: TimedEvents,
        indexes: Indexes,
        subjects: Subjects,
        subject_indexes: Indexes,
        rules: DataRules,
        trusts_exact_times: bool,
    ) -> None:
        self._events, self._indexes, self._subject_indexes = events, indexes, subject_indexes
        self._stated = rules.stated
        self.clock, self._readings = events.clock.select_rows(indexes), events.readings.select_rows(indexes)
        self.is_birth, self._batches = self._readings["is_birth"], events.batches[indexes]
        self._first_time = subjects.first_time[subject_indexes[indexes]]
        self._has_offset_zero = subjects.has_offset_zero[subject_indexes[indexes]]
        self._is_exact = self.clock.has_kind(EXACT) & trusts_exact_times
        first_batch = min((item.batch for item in rules.proposed if item.times), default=np.inf)
        if rules.stated.times:
            first_batch = -np.inf if rules.stated.times == "calendar" else np.inf
        self._is_calendar = first_batch <= self._batches
        """Whether a rule says that the times are not relative."""

    def read_midnights(self, all_days: Times) -> tuple[Times, Mask]:
        """Return the day where 00:00 is a date, and `is_assumed`."""
        stated, readings, clock, day = self._stated, self._readings, self.clock, all_days[self._indexes]
        is_stated_date = readings["is_stated_date"] | (stated.midnight == "date")
        is_time = (self._is_exact & ~is_stated_date) | readings["is_midnight_time"]
        date_batch = readings["date_batch"]
        is_date = np.where(np.isnan(date_batch), stated.midnight == "date", date_batch <= self._batches)
        is_relative = clock.is_relative(self._has_offset_zero & ~self._is_calendar) | (
            stated.times == "relative"
        )
        is_start = is_relative | (~self._is_calendar & (self._first_time == clock.time))
        is_time |= calendar.is_origin(clock.time) & is_start & ~is_date
        is_open = ~np.isnat(day) & ~is_time & ~is_date & ~self.is_birth
        if stated.midnight:
            return select_where(~is_time & ~is_open, day), np.zeros_like(is_open)
        is_assumed = is_open & (is_relative | (readings["time_batch"] <= self._batches))
        if (is_candidate := is_open & ~is_assumed & ~readings["is_schema_date"]).any():
            is_assumed[is_candidate] = self._find_scheduled_events(self._indexes[is_candidate], all_days)
        return select_where(~is_time & ~is_assumed, day), is_assumed

    def _find_scheduled_events(self, candidates: Indexes, all_days: Times) -> Mask:
        """Return whether each of `candidates` continues its subject's results on the hour, as known then."""
        events, time = self._events, self._events.clock.time
        earlier_times = np.subtract.outer(time[candidates], HOUR * np.array(SCHEDULE_HOURS))
        distinct_times, earlier_ranks = np.unique(earlier_times.ravel(), return_inverse=True)
        ranks, is_earlier = find_indexes(distinct_times.view(np.int64), time.view(np.int64))
        instants = np.flatnonzero(is_earlier & ~events.clock.is_period & np.isnat(all_days))
        if not len(instants):
            return np.zeros(len(candidates), np.bool_)
        series = self._subject_indexes * (events.code_numbers.max() + 1) + events.code_numbers
        keys, known_time = (
            series[instants] * len(distinct_times) + ranks[instants],
            np.fmax(time, events.result_time),
        )
        order = np.lexsort((known_time[instants], keys))
        candidate_keys = series[candidates, None] * len(distinct_times) + earlier_ranks.reshape(
            earlier_times.shape
        )
        matches, is_matched = find_indexes(keys[order], candidate_keys)
        is_known = known_time[instants[order[matches]]] <= known_time[candidates, None]
        return np.asarray((is_matched & is_known).any(axis=1))

    def find_defects(self, last_time: Times, is_at_birth: Mask) -> tuple[Mask, Mask]:
        """Return which events have a placeholder for a time, and which others lack a time that they need.

        A maximum date, such as the end of an open stay, is no defect: it follows every prediction time.
        """
        readings, time, result_time = self._readings, self.clock.time, self._events.result_time[self._indexes]
        is_placeholder = calendar.is_past_placeholder(time, select_where(~self._is_calendar, last_time))
        # In a stay that starts on 2000-01-01, the age 100 is a birth on 1900-01-01.
        is_offset_stay = self._has_offset_zero & (last_time < calendar.OFFSET_LIMIT)
        is_placeholder &= ~self.is_birth | (calendar.is_placeholder_birth(time) & ~is_offset_stay)
        # A code without a value, such as the sex, is often dated at the birth, even on 1970-01-01.
        is_placeholder &= ~(calendar.is_epoch(time) & is_at_birth & np.isnan(readings["mean"]))
        is_placeholder &= self._stated.times != "relative"
        is_listed = self.clock.start_time == readings["placeholder_time"]
        is_placeholder |= is_listed & (readings["placeholder_batch"] <= self._batches)
        is_placeholder |= np.isnat(time) & ~np.isnat(result_time)
        # A result time, which cannot precede the event, replaces a time that is unknown.
        has_result_time = ~np.isnat(result_time) & ~calendar.is_placeholder_date(result_time) & ~self.is_birth
        is_checked = ~(readings["has_literal_times"] | self._is_exact | has_result_time)
        lacks_time = np.isnat(time) & (readings["timed_batch"] <= self._batches)
        return is_checked & is_placeholder, is_checked & ~is_placeholder & lacks_time
