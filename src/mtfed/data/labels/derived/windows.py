"""The labels that a definition's trigger and windows give on a timeline. Nothing here reads a file."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.labels.derived.timeline import NEVER, Integers, Timeline, count_microseconds
from mtfed.data.store.facts import TIME_TYPE
from mtfed.protocol.errors import DataError
from mtfed.protocol.task_definitions.records import DATA_END, RECORD_END, RECORD_START, Label, TaskDefinition
from mtfed.protocol.task_definitions.syntax import parse_duration, parse_range

_UNIT_LENGTHS = {"hours": 3_600_000_000, "days": 86_400_000_000}
_MAXIMUM_REPETITION_COUNT = 20_000_000
"""In one frame of events."""


class WindowEvaluation:
    """Each array has one item for each trigger."""

    def __init__(self, timeline: Timeline, definition: TaskDefinition, future_time: int) -> None:
        """A trigger after `future_time` has a shifted date. For any other, such an event has not occurred."""
        self._timeline, self._definition = timeline, definition
        self._subjects, trigger_times = self._list_triggers()
        self._times = {"trigger": trigger_times}
        self._time_limits = np.where(trigger_times > future_time, NEVER, future_time)
        self._is_valid = np.ones(len(trigger_times), np.bool_)
        self.is_open = False
        """Whether a later end of the data would change a label."""

    def compute_labels(self, data_end: int) -> pl.DataFrame:
        """Return the columns of a label file. For a shifted date, the data has no end."""
        for name, window in self._definition.windows.items():
            start, stop = self._get_range(name)
            excludes_limit = not (window.start or window.start_inclusive) or not (
                window.end or window.end_inclusive
            )
            self._is_valid &= self._get_time(f"{name}.start") + excludes_limit <= self._get_time(
                f"{name}.end"
            )
            for predicate, text in window.has.items():
                counts, (lowest, highest) = self._count_events(predicate, start, stop), parse_range(text)
                self._is_valid &= (counts >= lowest) & (counts <= (NEVER if highest is None else highest))
            if window.index_timestamp:
                prediction_times = self._get_time(f"{name}.{window.index_timestamp}")
        data_ends = np.where(self._time_limits == NEVER, NEVER, data_end)
        values = self._compute_values(prediction_times, data_ends)
        columns = {
            "subject_id": self._timeline.subject_ids[self._subjects],
            "prediction_time": prediction_times,
        }
        labels = pl.DataFrame(columns | values).filter(self._is_valid).cast({"prediction_time": TIME_TYPE})
        # Two triggers may lead to one prediction time. If their labels differ, neither is right.
        return labels.unique(maintain_order=True).unique(list(columns), keep="none", maintain_order=True)

    def _list_triggers(self) -> tuple[Integers, Integers]:
        timeline, definition = self._timeline, self._definition
        slots = np.flatnonzero((timeline.get_counts(definition.trigger) > 0) & ~timeline.is_ambiguous)
        subjects, times = timeline.subjects[slots], timeline.times[slots]
        if (repeat := definition.repeat) is None:
            return subjects, times
        interval, limit = (count_microseconds(parse_duration(text)) for text in (repeat.every, repeat.limit))
        ends = [
            timeline.find_next_times(name, subjects, times + 1) for name in (repeat.until, definition.trigger)
        ]
        counts = (np.minimum(np.minimum(*ends) - 1 - times, limit)) // interval + 1
        if counts.sum() > _MAXIMUM_REPETITION_COUNT:
            raise DataError(
                f"`repeat` gives over {_MAXIMUM_REPETITION_COUNT:,} rows for one part of the events"
            )
        steps = np.arange(counts.sum()) - np.repeat(np.cumsum(counts) - counts, counts)
        return np.repeat(subjects, counts), np.repeat(times, counts) + steps * interval

    def _get_time(self, key: str) -> Integers:
        """A trigger whose boundary event does not occur, such as the end of an ongoing stay, has no label."""
        if key not in self._times:
            times = self._compute_time(*key.split("."))
            self._is_valid &= np.abs(times) < NEVER
            self._times[key] = np.where(np.abs(times) < NEVER, times, 0)
        return self._times[key]

    def _compute_time(self, name: str, side: str) -> Integers:
        timeline, subjects, window = self._timeline, self._subjects, self._definition.windows[name]
        if (boundary := window.get_boundary(name, side)) is None:
            predicate = RECORD_START if side == "start" else RECORD_END
            return timeline.find_next_times(predicate, subjects, np.full(len(subjects), -NEVER))
        times = self._get_time(boundary.reference)
        if boundary.predicate is None:
            return times + count_microseconds(boundary.offset)
        is_own = boundary.reference.startswith(f"{name}.")
        may_coincide = is_own and getattr(window, f"{side}_inclusive")
        if boundary.is_backward:
            return timeline.find_previous_times(boundary.predicate, subjects, times + may_coincide)
        times = timeline.find_next_times(boundary.predicate, subjects, times + (not may_coincide))
        return np.where(times > self._time_limits, NEVER, times)

    def _get_range(self, name: str) -> tuple[Integers, Integers]:
        """Return the first microsecond of a window, and the one after its last."""
        window = self._definition.windows[name]
        start, end = self._get_time(f"{name}.start"), self._get_time(f"{name}.end")
        return start + (not window.start_inclusive), end + window.end_inclusive

    def _count_events(self, predicate: str, start: Integers, stop: Integers) -> Integers:
        return self._timeline.count_events(predicate, self._subjects, start, stop)

    def _find_first_times(self, predicates: list[str], start: Integers, stop: Integers) -> Integers:
        """Return one row for each of `predicates`, with `NEVER` where the window lacks it."""
        rows = [self._timeline.find_next_times(name, self._subjects, start) for name in predicates]
        times = np.array(rows, np.int64).reshape(len(predicates), len(start))
        return np.where(times < stop, times, NEVER)

    def _compute_values(
        self, prediction_times: Integers, data_ends: Integers
    ) -> dict[str, NDArray[np.generic]]:
        name, window = self._definition.get_label_window()
        label = (
            window.label
            if isinstance(window.label, Label)
            else Label(first=tuple(window.list_label_predicates()))
        )
        (start, stop), end = self._get_range(name), self._get_time(f"{name}.end")
        censors = [predicate for predicate in window.censor_at if predicate != DATA_END]
        censoring_times = self._find_first_times(censors, start, stop).min(axis=0, initial=NEVER)
        is_unfinished = (end > data_ends) & (DATA_END in window.censor_at)
        self.is_open = bool((is_unfinished & self._is_valid).any())
        follow_up_ends = np.minimum(censoring_times, np.where(is_unfinished, data_ends, end))
        times = self._find_first_times(
            window.list_label_predicates(), start, np.minimum(stop, follow_up_ends + 1)
        )
        occurs = times < NEVER
        if label.time_to:
            days = (np.where(occurs[0], times[0], follow_up_ends) - prediction_times) / _UNIT_LENGTHS["days"]
            self._is_valid &= (days > 0) | (occurs[0] & (days == 0))
            return {"float_value": days.astype(np.float32), "boolean_value": occurs[0]}
        if label.duration:
            durations = (end - self._get_time(f"{name}.start")) / _UNIT_LENGTHS[label.duration]
            classes, is_settled = np.searchsorted(label.edges, durations), np.zeros_like(is_unfinished)
        elif label.highest:
            classes = (occurs * np.arange(1, len(occurs) + 1)[:, None]).max(axis=0)
            is_settled = occurs[-1]
        else:
            is_settled = occurs.sum(axis=0) > 0
            classes = np.where(is_settled, times.argmin(axis=0) + 1, 0)
        # Among the unfinished windows, the settled ones would all be positive.
        self._is_valid &= ~is_unfinished & (is_settled | (censoring_times >= end))
        if label.class_count is None:
            return {"float_value": durations.astype(np.float32)}
        return (
            {"boolean_value": classes > 0}
            if label.class_count == 2
            else {"integer_value": classes.astype(np.int64)}
        )
