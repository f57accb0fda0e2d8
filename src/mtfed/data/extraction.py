"""Feature extraction: one sweep over the events of each subject and code.

Apart from the sort, time and memory are linear in the event count plus the output size, however
many prediction times a subject has.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
import polars as pl
import psutil
from numpy.typing import NDArray

from mtfed.data.codes import match_codes
from mtfed.data.features import (
    AGE_MEAN_YEARS,
    AGE_STD_YEARS,
    BIN_COUNT,
    BIN_EDGE_HOURS,
    BIRTH_CODE,
    CHANNEL_COUNT,
    LAST,
    LOG_COUNT,
    MAXIMUM,
    MEAN,
    MINIMUM,
    RECENCY,
    SUMMARY_CHANNEL_COUNT,
    VALUE_LIMIT,
)
from mtfed.protocol.compilation import compile_kernel
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError

_MICROSECONDS_PER_HOUR = 3_600_000_000
_MICROSECONDS_PER_YEAR = 8766 * _MICROSECONDS_PER_HOUR
_STATIC_TIME = np.iinfo(np.int64).min
_BIN_END_AGES = tuple(hours * _MICROSECONDS_PER_HOUR for hours in (*BIN_EDGE_HOURS, 0))


def extract_features(
    events: pl.LazyFrame, rows: pl.DataFrame, features: Sequence[FeatureSpec]
) -> NDArray[np.float32]:
    """Compute the channels for `rows`, in which each subject is contiguous and sorted by prediction time."""
    code_count = len(features)
    output_size, memory_size = rows.height * code_count * CHANNEL_COUNT * 4, psutil.virtual_memory().total
    if output_size > memory_size:
        raise DataError(
            f"{rows.height} prediction times with {code_count} codes need {output_size / 1e9:.1f} GB of "
            f"features, but this machine has {memory_size / 1e9:.1f} GB; use fewer prediction times"
        )
    subjects = rows["subject_id"].rle().struct.unnest()
    subject_indexes = subjects.lazy().select(subject_id="value").with_row_index("subject_index")
    table = (
        events.join(match_codes(events, features).lazy(), on="code")
        .join(subject_indexes, on="subject_id")
        .select(
            series=pl.col("subject_index").cast(pl.Int64) * code_count + pl.col("code_index"),
            time=pl.col("time").cast(pl.Int64).fill_null(_STATIC_TIME),
            value=pl.col("numeric_value").fill_null(math.nan),
        )
        .collect(engine="streaming")
        # Sorting by value too makes repeats adjacent and the result independent of the row order.
        .sort("series", "time", "value")
    )
    output = np.zeros((rows.height, code_count, CHANNEL_COUNT), np.float32)
    _fill_channels(
        (_to_array(table["series"]), _to_array(table["time"]), _to_array(table["value"])),
        np.concatenate([[0], np.cumsum(subjects["len"].to_numpy(), dtype=np.int64)]),
        _to_array(rows["prediction_time"].cast(pl.Int64)),
        np.array([(spec.mean, spec.std) for spec in features], np.float64),
        next((index for index, spec in enumerate(features) if spec.code == BIRTH_CODE), -1),
        output,
    )
    return output


def _to_array(series: pl.Series) -> NDArray[Any]:
    """Return a read-only array in every case, so that the kernel is compiled for one signature."""
    array = series.to_numpy()
    array.flags.writeable = False
    return array


@compile_kernel
def _fill_channels(
    events: tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.float32]],
    row_offsets: NDArray[np.int64],
    row_times: NDArray[np.int64],
    scaling: NDArray[np.float64],
    birth_index: int,
    output: NDArray[np.float32],
) -> None:
    series, times, values = events
    code_count = output.shape[1]
    # Cursor b stands at the end of bin b. Its totals cover all events before it, so a bin's
    # totals are the difference of two cursors, and the last cursor yields the summary channels.
    cursors = np.empty(BIN_COUNT, np.int64)
    event_counts = np.empty(BIN_COUNT + 1)
    value_counts = np.empty(BIN_COUNT + 1)
    value_sums = np.empty(BIN_COUNT + 1)
    start = 0
    while start < len(series):
        stop = start + 1
        while stop < len(series) and series[stop] == series[start]:
            stop += 1
        subject_index, code_index = series[start] // code_count, series[start] % code_count
        mean, std = scaling[code_index, 0], scaling[code_index, 1]
        cursors[:] = start
        event_counts[:] = value_counts[:] = value_sums[:] = 0.0
        last, minimum, maximum = 0.0, VALUE_LIMIT, -VALUE_LIMIT
        for row in range(row_offsets[subject_index], row_offsets[subject_index + 1]):
            channels = output[row, code_index]
            for bin_index in range(BIN_COUNT):
                end_time = row_times[row] - _BIN_END_AGES[bin_index]
                while cursors[bin_index] < stop and times[cursors[bin_index]] <= end_time:
                    index = cursors[bin_index]
                    cursors[bin_index] += 1
                    if index > start and _is_repeat(times, values, index):
                        continue
                    event_counts[bin_index + 1] += 1
                    value = (values[index] - mean) / std
                    if math.isnan(value):
                        continue
                    value = min(max(value, -VALUE_LIMIT), VALUE_LIMIT)
                    value_counts[bin_index + 1] += 1
                    value_sums[bin_index + 1] += value
                    if bin_index == BIN_COUNT - 1:
                        last, minimum, maximum = value, min(minimum, value), max(maximum, value)
                if event_counts[bin_index + 1] > event_counts[bin_index]:
                    channels[SUMMARY_CHANNEL_COUNT + BIN_COUNT + bin_index] = 1.0
                value_count = value_counts[bin_index + 1] - value_counts[bin_index]
                if value_count > 0:
                    value_sum = value_sums[bin_index + 1] - value_sums[bin_index]
                    channels[SUMMARY_CHANNEL_COUNT + bin_index] = value_sum / value_count
            if event_counts[-1] > 0:
                last_time = times[cursors[-1] - 1]
                age = 0 if last_time == _STATIC_TIME else row_times[row] - last_time
                channels[LOG_COUNT] = math.log1p(event_counts[-1]) / 2
                channels[RECENCY] = 1 / (1 + math.log1p(age / _MICROSECONDS_PER_HOUR) / 4)
                if code_index == birth_index and last_time != _STATIC_TIME:
                    years = age / _MICROSECONDS_PER_YEAR
                    channels[: MEAN + 1] = min((years - AGE_MEAN_YEARS) / AGE_STD_YEARS, VALUE_LIMIT)
            if value_counts[-1] > 0:
                channels[LAST], channels[MINIMUM], channels[MAXIMUM] = last, minimum, maximum
                channels[MEAN] = value_sums[-1] / value_counts[-1]
        start = stop


@compile_kernel
def _is_repeat(times: NDArray[np.int64], values: NDArray[np.float32], index: int) -> bool:
    value, previous = values[index], values[index - 1]
    is_same_value = value == previous or (math.isnan(value) and math.isnan(previous))
    return bool(times[index] == times[index - 1] and is_same_value)
