"""The kernels that compute a row's channels from its subject's events.

A series is the events of one subject and code, sorted by time. A bin's channels are the difference of the
series' running totals at the bin's two ends. A checkpoint stores those totals at every
`CHECKPOINT_INTERVAL`th event, so the time per row is logarithmic in the length of a series.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from mtfed.data.features import (
    AGE_MEAN_YEARS,
    AGE_STD_YEARS,
    BIN_COUNT,
    BIN_EDGE_HOURS,
    CHANGE,
    ENTRY_CHANNEL_COUNT,
    EXCESS,
    EXTENDED_VALUE_LIMIT,
    LAST,
    LOG_COUNT,
    MAXIMUM,
    MEAN,
    MINIMUM,
    RECENCY,
    RECENT_LOG_COUNT,
    SUMMARY_CHANNEL_COUNT,
    VALUE_LIMIT,
)
from mtfed.runtime.compilation import compile_kernel

STATIC_TIME = np.iinfo(np.int64).min
CHECKPOINT_INTERVAL = 16

_MICROSECONDS_PER_HOUR = 3_600_000_000
_MICROSECONDS_PER_YEAR = 8766 * _MICROSECONDS_PER_HOUR
_BIN_END_AGES = tuple(hours * _MICROSECONDS_PER_HOUR for hours in (*BIN_EDGE_HOURS, 0))

_Totals = tuple[float, float, float, float, float]
"""The count, sum, last, minimum and maximum of the standardized values."""
_INITIAL_TOTALS = (0.0, 0.0, 0.0, VALUE_LIMIT, -VALUE_LIMIT)
_TOTAL_COUNT = len(_INITIAL_TOTALS)


class EventArrays(NamedTuple):
    """Distinct events in compressed sparse rows. Every array has one dimension and is read-only."""

    subject_ids: NDArray[np.int64]
    """The subjects that have an event, in ascending order."""
    series_starts: NDArray[np.int64]
    series_stops: NDArray[np.int64]
    """Each subject's range of series."""
    code_indexes: NDArray[np.uint16]
    event_offsets: NDArray[np.int64]
    """The index of each series' first event, followed by the event count."""
    times: NDArray[np.int64]
    """Microseconds since the epoch, or `STATIC_TIME`."""
    values: NDArray[np.float32]
    """NaN stands for an event without a value."""
    checkpoints: NDArray[np.float64]
    """For every `CHECKPOINT_INTERVAL`th event, the totals of the earlier events of its series."""
    means: NDArray[np.float64]
    stds: NDArray[np.float64]
    """The schema's scaling. NaN stands for a code without a value."""
    is_birth: NDArray[np.bool_]


def compile_channel_kernel() -> None:
    """Compile `compute_entries`, so that the processes that are forked afterwards share its code."""
    data_types = (
        "i8",
        "i8",
        "i8",
        "u2",
        "i8",
        "i8",
        "f4",
        "f8",
        "f8",
        "f8",
        "?",
    )  # The fields of `EventArrays`.
    events = EventArrays(*(np.frombuffer(b"", data_type) for data_type in data_types))
    compute_entries(events, np.empty(0, np.int64), np.empty(0, np.int64))


@compile_kernel
def _clip_value(value: float, limit: float) -> float:
    return min(max(value, -limit), limit)


@compile_kernel
def _add_value(totals: _Totals, value: float) -> _Totals:
    if math.isnan(value):
        return totals
    value = _clip_value(value, VALUE_LIMIT)
    return totals[0] + 1, totals[1] + value, value, min(totals[3], value), max(totals[4], value)


@compile_kernel
def compute_checkpoints(
    standardized_values: NDArray[np.float64], is_series_start: NDArray[np.bool_], event_offset: int
) -> NDArray[np.float64]:
    """Compute the checkpoints of whole series whose first event has the index `event_offset`."""
    checkpoints = np.empty((len(standardized_values) // CHECKPOINT_INTERVAL + 1) * _TOTAL_COUNT)
    size, totals = 0, _INITIAL_TOTALS
    for index, value in enumerate(standardized_values):
        if is_series_start[index]:
            totals = _INITIAL_TOTALS
        if (event_offset + index) % CHECKPOINT_INTERVAL == 0:
            for total in totals:
                checkpoints[size] = total
                size += 1
        totals = _add_value(totals, value)
    return checkpoints[:size]


@compile_kernel
def compute_entries(
    events: EventArrays, subject_ids: NDArray[np.int64], row_times: NDArray[np.int64]
) -> tuple[NDArray[np.int64], NDArray[np.int32], NDArray[np.float32]]:
    """Return the `offsets`, `codes` and `channels` of `SparseRows`."""
    times, values, checkpoints = events.times, events.values, events.checkpoints
    series_ranges = np.zeros((len(subject_ids), 2), np.int64)
    for row, subject in enumerate(np.searchsorted(events.subject_ids, subject_ids)):
        if subject < len(events.subject_ids) and events.subject_ids[subject] == subject_ids[row]:
            series_ranges[row] = events.series_starts[subject], events.series_stops[subject]
    capacity = (series_ranges[:, 1] - series_ranges[:, 0]).sum()
    offsets, codes = np.zeros(len(subject_ids) + 1, np.int64), np.empty(capacity, np.int32)
    output, entry = np.zeros((capacity, ENTRY_CHANNEL_COUNT), np.float32), 0
    for row in range(len(subject_ids)):
        for series in range(series_ranges[row, 0], series_ranges[row, 1]):
            start, stop = events.event_offsets[series], events.event_offsets[series + 1]
            if times[start] > row_times[row]:
                continue
            code = events.code_indexes[series]
            mean, std = events.means[code], events.stds[code]
            cursor, totals = start, _INITIAL_TOTALS
            for bin_index in range(BIN_COUNT):
                end_time = row_times[row] - _BIN_END_AGES[bin_index]
                if cursor == stop or times[cursor] > end_time:
                    continue
                previous_totals, bin_start = totals, cursor
                # Bisect for the last checkpoint in the bin, then add the events that follow it.
                low, high = cursor // CHECKPOINT_INTERVAL, (stop - 1) // CHECKPOINT_INTERVAL
                while low < high:
                    middle = (low + high + 1) // 2
                    if times[middle * CHECKPOINT_INTERVAL] <= end_time:
                        low = middle
                    else:
                        high = middle - 1
                if low * CHECKPOINT_INTERVAL > cursor:
                    cursor, offset = low * CHECKPOINT_INTERVAL, low * _TOTAL_COUNT
                    totals = (
                        checkpoints[offset],
                        checkpoints[offset + 1],
                        checkpoints[offset + 2],
                        checkpoints[offset + 3],
                        checkpoints[offset + 4],
                    )
                while cursor < stop and times[cursor] <= end_time:
                    totals = _add_value(totals, (values[cursor] - mean) / std)
                    cursor += 1
                channel = SUMMARY_CHANNEL_COUNT + bin_index
                output[entry, channel + BIN_COUNT] = 1.0
                if totals[0] > previous_totals[0]:
                    output[entry, channel] = (totals[1] - previous_totals[1]) / (
                        totals[0] - previous_totals[0]
                    )
                if bin_index == BIN_COUNT - 1:
                    output[entry, RECENT_LOG_COUNT] = math.log1p(cursor - bin_start) / 2
            is_static = times[cursor - 1] == STATIC_TIME
            age = 0 if is_static else row_times[row] - times[cursor - 1]
            output[entry, LOG_COUNT] = math.log1p(cursor - start) / 2
            output[entry, RECENCY] = 1 / (1 + math.log1p(age / _MICROSECONDS_PER_HOUR) / 4)
            value_count, value_sum, last, minimum, maximum = totals
            if value_count > 0:
                output[entry, LAST], output[entry, MEAN] = last, value_sum / value_count
                output[entry, MINIMUM], output[entry, MAXIMUM] = minimum, maximum
                newest = (values[cursor - 1] - mean) / std
                previous = (values[max(cursor - 2, start)] - mean) / std
                if not math.isnan(newest):
                    output[entry, EXCESS] = _clip_value(newest, EXTENDED_VALUE_LIMIT) - last
                if not math.isnan(newest - previous):
                    output[entry, CHANGE] = last - _clip_value(previous, VALUE_LIMIT)
            elif events.is_birth[code] and not is_static:
                years = age / _MICROSECONDS_PER_YEAR
                output[entry, : MEAN + 1] = min((years - AGE_MEAN_YEARS) / AGE_STD_YEARS, VALUE_LIMIT)
            codes[entry] = code
            entry += 1
        offsets[row + 1] = entry
    return offsets, codes[:entry], output[:entry]
