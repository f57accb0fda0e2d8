"""The predicates' counts at each time of some subjects. A query takes logarithmic time for each row."""

import itertools
from datetime import timedelta

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.labels.derived.kinds import KindedEvents
from mtfed.data.labels.derived.predicates import match_kinds, select_events
from mtfed.data.labels.derived.stays import Slot, resolve_stays
from mtfed.data.sources.standard.codes import UNDATED_DISCHARGE
from mtfed.protocol.task_definitions.records import (
    ANY_EVENT,
    RECORD_END,
    RECORD_START,
    Predicate,
    Stays,
    TaskDefinition,
)
from mtfed.protocol.task_definitions.syntax import parse_duration, parse_expression

Integers = NDArray[np.int64]
NEVER = 2**62
"""The time of an event that a subject does not have. Adding a duration to it does not overflow."""


def count_microseconds(duration: timedelta) -> int:
    return duration // timedelta(microseconds=1)


class Timeline:
    """A subject is its index in `subject_ids`, and a time is in microseconds."""

    def __init__(self, frame: KindedEvents, definition: TaskDefinition) -> None:
        """The events are normalized, and sorted by subject and time."""
        self._definition, (events, self._kinds) = definition, frame
        self.found_predicates: set[str] = set()
        """The plain predicates whose codes have occurred, with any value."""
        for name, predicate in definition.patient_demographics.items():
            subject_ids = self._select_events(name, predicate, events).filter(pl.col("time").is_null())[
                "subject_id"
            ]
            events = events.filter(pl.col("subject_id").is_in(subject_ids.implode()))
        is_new_slot = pl.any_horizontal(
            pl.col(name).ne_missing(pl.col(name).shift()) for name in ("subject_id", "time")
        )
        self._events = events.drop_nulls("time").with_columns(
            subject=pl.col("subject_id").rle_id().cast(pl.Int64),
            slot=is_new_slot.cum_sum() - 1,
        )
        slots = self._events.filter(pl.col("slot").ne_missing(pl.col("slot").shift()))
        self.subject_ids: Integers = slots["subject_id"].unique(maintain_order=True).to_numpy()
        self.subjects: Integers = slots["subject"].to_numpy()
        self.times: Integers = slots["time"].dt.epoch("us").to_numpy()
        self._distinct_times, ranks = np.unique(self.times, return_inverse=True)
        self._keys = self.subjects * (len(self._distinct_times) + 1) + ranks
        """A subject and the rank of a time fit in one integer, which a subject and a time do not."""
        self._counts: dict[str, Integers] = {}
        self.is_ambiguous = np.zeros(len(self.times), np.bool_)
        """For each of `times`, whether `stays` gives a trigger there no label."""
        if definition.stays:
            self._pair_stays(definition.stays, events.filter(pl.col("time").is_null()))

    def get_counts(self, name: str) -> Integers:
        """Return the number of the predicate's events at each of `times`."""
        if name not in self._counts:
            self._counts[name] = self._compute_counts(name).astype(np.int64)
        return self._counts[name]

    def count_events(self, name: str, subjects: Integers, starts: Integers, stops: Integers) -> Integers:
        """Count the events from `starts`, and before `stops`."""
        totals = np.concatenate([[0], np.cumsum(self.get_counts(name))])
        counts: Integers = totals[self._locate(subjects, stops)] - totals[self._locate(subjects, starts)]
        return np.maximum(counts, 0)

    def find_next_times(self, name: str, subjects: Integers, starts: Integers) -> Integers:
        """Return the time of the first event from `starts`, or `NEVER`."""
        return self._find_times(name, subjects, starts, 0, NEVER)

    def find_previous_times(self, name: str, subjects: Integers, stops: Integers) -> Integers:
        """Return the time of the last event before `stops`, or `-NEVER`."""
        return self._find_times(name, subjects, stops, -1, -NEVER)

    def _find_times(
        self, name: str, subjects: Integers, times: Integers, shift: int, default: int
    ) -> Integers:
        slots = np.flatnonzero(self.get_counts(name))
        indexes = np.searchsorted(slots, self._locate(subjects, times)) + shift
        is_found = np.append(self.subjects[slots], -1)[indexes] == subjects
        return np.where(is_found, np.append(self.times[slots], default)[indexes], default)

    def _locate(self, subjects: Integers, times: Integers) -> Integers:
        """Return the index of each subject's first slot from its time."""
        ranks = np.searchsorted(self._distinct_times, times)
        return np.searchsorted(self._keys, subjects * (len(self._distinct_times) + 1) + ranks)

    def _select_events(self, name: str, predicate: Predicate, events: pl.DataFrame) -> pl.DataFrame:
        if matches := match_kinds(predicate, self._kinds):
            self.found_predicates.add(name)
        events = events.filter(pl.col("kind").is_in(list(matches)))
        if words := {index: number for index, number in matches.items() if number is not None}:
            number = pl.col("kind").replace_strict(words, default=None, return_dtype=pl.Float32)
            events = events.with_columns(pl.coalesce("numeric_value", number))
        return select_events(name, predicate, events)

    def _pair_stays(self, names: Stays, static_events: pl.DataFrame) -> None:
        """Replace the counts of the predicates `names` by those of the resolved stays."""
        counts = np.array([self._count_records(name) for name in names.list_predicates()])
        indexes = np.flatnonzero(counts.any(axis=0))
        deaths, discharges = (
            self._select_events(name, self._definition.predicates[name], static_events)
            for name in (names.death, names.end)
        )
        has_undated_death, has_undated_end = (
            np.isin(self.subject_ids, events["subject_id"].to_numpy())
            for events in (deaths, discharges.filter(code=UNDATED_DISCHARGE))
        )
        identified_ids = self._events.filter("has_encounter_ids")["subject_id"].unique()
        may_repeat_rows = ~np.isin(self.subject_ids, identified_ids.to_numpy())
        rows = np.vstack([self.subjects[indexes], indexes, self.times[indexes], counts[:, indexes]])
        death_tolerance = count_microseconds(parse_duration(names.death_within)) if names.death_within else 0
        starts, ends, fatal_counts = np.zeros_like(counts)
        for subject, group in itertools.groupby(rows.T.tolist(), lambda row: row[0]):
            slots = {index: Slot(*cells) for _, index, *cells in group}
            slot_indexes = {slot.time: index for index, slot in slots.items()}
            stays, death = resolve_stays(
                list(slots.values()),
                has_undated_death=has_undated_death[subject],
                has_undated_end=has_undated_end[subject],
                may_repeat_rows=may_repeat_rows[subject],
                death_tolerance=death_tolerance,
            )
            for stay in stays:
                start, end = slot_indexes[stay.start], slot_indexes[stay.end]
                starts[start] |= stay.has_start
                ends[end] |= stay.has_end
                self.is_ambiguous[[start, end if stay.has_end else start]] |= stay.is_ambiguous
            if death is not None:
                fatal_counts[slot_indexes[death]] = 1
        self._counts = dict(zip(names.list_predicates(), (starts, ends, fatal_counts), strict=True))

    def _count_records(self, name: str) -> Integers:
        """One discharge may have several codes, so only the events of one code are several records."""
        events = self._select_events(name, self._definition.predicates[name], self._events)
        records = events.group_by("slot", "code").len().group_by("slot").agg(pl.max("len"))
        counts = np.zeros(len(self.times), np.int64)
        counts[records["slot"].to_numpy()] = records["len"].to_numpy()
        return counts

    def _compute_counts(self, name: str) -> NDArray[np.integer | np.bool_]:
        if name == ANY_EVENT:
            return np.ones(len(self.times), np.int64)
        if name in (RECORD_START, RECORD_END):
            is_change = np.diff(self.subjects, prepend=-1, append=-1) != 0
            return np.delete(is_change, -1 if name == RECORD_START else 0)
        if not (predicate := self._definition.predicates[name]).expr:
            slots = self._select_events(name, predicate, self._events)["slot"].to_numpy()
            return np.bincount(slots, minlength=len(self.times))
        operator, names = parse_expression(predicate.expr)
        inputs = np.array([self.get_counts(item) > 0 for item in names])
        if not predicate.within:
            return np.asarray(inputs.any(axis=0) if operator == "or" else inputs.all(axis=0))
        slots = np.flatnonzero(inputs.any(axis=0))
        subjects, times = self.subjects[slots], self.times[slots]
        starts = times - count_microseconds(parse_duration(predicate.within))
        counts = [self.count_events(item, subjects, starts, times + 1) for item in names]
        return np.bincount(slots[np.all(counts, axis=0)], minlength=len(self.times))
