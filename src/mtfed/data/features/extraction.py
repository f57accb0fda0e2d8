"""Building an `EventTable` from frames that have all events of their subjects.

Each frame is sorted and appended to files, so memory does not grow with the event count.
"""

import copy
from collections.abc import Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.features import BIRTH_CODE
from mtfed.data.features.channels import STATIC_TIME, EventArrays, compute_checkpoints
from mtfed.data.features.event_files import EventFiles
from mtfed.data.features.event_table import EventTable
from mtfed.data.grouping import mark_changes, rank_subjects
from mtfed.protocol.definition import FeatureSpec

_CODE_BIT_COUNT = 16


class EventTableBuilder:
    """Collects events in `files`. The table remains valid after those are closed."""

    def __init__(self, features: Sequence[FeatureSpec], files: EventFiles) -> None:
        self._is_birth = np.array([spec.code == BIRTH_CODE for spec in features], np.bool_)
        self._means = np.array([spec.mean for spec in features], np.float64)
        self._stds = np.array([spec.std for spec in features], np.float64)
        self._start_table(files)

    def create_sibling(self, files: EventFiles) -> "EventTableBuilder":
        """Return a builder of another table, in a time that does not depend on the number of codes."""
        builder = copy.copy(self)
        EventTableBuilder._start_table(builder, files)
        return builder

    def _start_table(self, files: EventFiles) -> None:
        self._files = files
        self._index_parts = [np.empty((3, 0), np.int64)]
        """Each has subject IDs, series starts and series stops."""
        if not files.count_items("event_offsets"):
            files.append_items("event_offsets", np.zeros(1, np.int64))

    def keep_subjects(self, previous: EventArrays, excluded_ids: NDArray[np.int64]) -> None:
        """Add the subjects of `previous`, whose events are in the files already, except `excluded_ids`."""
        index = np.stack([previous.subject_ids, previous.series_starts, previous.series_stops])
        self._index_parts.append(index[:, ~np.isin(previous.subject_ids, excluded_ids)])

    def add_events(self, events: pl.DataFrame) -> None:
        """Add `events`, which have `subject_id`, `code_index`, `time` and `numeric_value`, in any order."""
        subject_ids, code_indexes, values = (
            events[name].to_numpy() for name in ("subject_id", "code_index", "numeric_value")
        )
        times = events["time"].to_numpy().view(np.int64)
        assert np.datetime64("NaT").view(np.int64) == STATIC_TIME
        # Only the occurrence of a code without a scaling is a feature, and "no" is not an occurrence.
        if len(indexes := np.flatnonzero((values != 0) | ~np.isnan(self._means)[code_indexes])):
            order = indexes[
                _sort_events(subject_ids[indexes], code_indexes[indexes], times[indexes], values[indexes])
            ]
            self._append_series(subject_ids[order], code_indexes[order], times[order], values[order])

    def build_table(self) -> EventTable:
        index = np.concatenate(self._index_parts, axis=1)
        subject_ids, series_starts, series_stops = np.take(index, np.argsort(index[0]), axis=1)
        return self._files.create_table(
            subject_ids=subject_ids,
            series_starts=series_starts,
            series_stops=series_stops,
            means=self._means,
            stds=self._stds,
            is_birth=self._is_birth,
        )

    def _append_series(
        self,
        subject_ids: NDArray[np.int64],
        code_indexes: NDArray[np.uint16],
        times: NDArray[np.int64],
        values: NDArray[np.float32],
    ) -> None:
        files, is_subject_start = self._files, mark_changes(subject_ids)
        is_series_start = is_subject_start | mark_changes(code_indexes)
        standardized_values = (values - self._means[code_indexes]) / self._stds[code_indexes]
        event_offset, event_starts = files.count_items("times"), np.flatnonzero(is_series_start)
        series_offsets = files.count_items("code_indexes") + np.append(
            np.flatnonzero(is_subject_start[event_starts]), len(event_starts)
        )
        self._index_parts.append(
            np.stack([subject_ids[is_subject_start], series_offsets[:-1], series_offsets[1:]])
        )
        files.append_items("code_indexes", code_indexes[event_starts])
        files.append_items("event_offsets", event_offset + np.append(event_starts[1:], len(times)))
        files.append_items("times", times)
        files.append_items("values", values)
        files.append_items(
            "checkpoints", compute_checkpoints(standardized_values, is_series_start, event_offset)
        )


def _sort_events(
    subject_ids: NDArray[np.int64],
    code_indexes: NDArray[np.uint16],
    times: NDArray[np.int64],
    values: NDArray[np.float32],
) -> NDArray[np.int64]:
    """Return the indexes that sort by the four arrays in turn, without the repeats of an event.

    Sorting by value too makes the result independent of the row order. One integer holds the subject, the
    code and the index, because sorting those is ten times faster than sorting by several keys.
    """
    ranks, index_bit_count = rank_subjects(subject_ids), len(times).bit_length()
    keys = np.sort((ranks << _CODE_BIT_COUNT | code_indexes) << index_bit_count | np.arange(len(times)))
    order: NDArray[np.int64] = keys & ((1 << index_bit_count) - 1)
    series, times = keys >> index_bit_count, times[order]
    is_unordered = (series[1:] == series[:-1]) & (times[1:] <= times[:-1])
    if not is_unordered.any():
        return order
    indexes = np.flatnonzero(np.isin(series, series[1:][is_unordered]))
    sorted_indexes = indexes[np.lexsort((values[order[indexes]], times[indexes], series[indexes]))]
    order[indexes], times[indexes] = order[sorted_indexes], times[sorted_indexes]
    is_new_value = mark_changes(np.where(np.isnan(values), np.nan, values + 0)[order].view(np.int32))
    return np.compress(mark_changes(series) | mark_changes(times) | is_new_value, order)
