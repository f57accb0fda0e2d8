"""The boosting baseline's inputs: 30 summaries of each series, of values that are not clipped."""

import math

import numpy as np

from mtfed.data.dataset import Dataset
from mtfed.data.features.channels import STATIC_TIME
from mtfed.runtime.compilation import compile_kernel

HOUR = 3_600_000_000
_TIME_CONSTANT_HOURS = (2.0, 8.0, 32.0)
_BIN_HOURS = ((720, 24), (24, 8), (8, 0))
_RECENT_HOURS = 12.0
OCCURRENCE_SIZE = 2
"""The columns of a code without a value: the event count, and the hours since the last event."""
SERIES_SIZE = 30


def compute_series_inputs(dataset: Dataset, rows: np.ndarray) -> np.ndarray:
    """Return float32 `[len(rows), column_count]`. A summary of no values is NaN."""
    features = dataset.features
    events = features.table.arrays
    sizes = np.where(np.isnan(events.means), OCCURRENCE_SIZE, SERIES_SIZE)
    inputs = np.full((len(rows), sizes.sum()), np.nan, np.float32)
    times = features.prediction_times[rows].view(np.int64)
    _fill_rows(events, features.subject_ids[rows], times, np.r_[0, sizes.cumsum()], inputs)
    return inputs


@compile_kernel
def _fill_rows(events, subject_ids, row_times, column_offsets, inputs):
    for row, subject in enumerate(np.searchsorted(events.subject_ids, subject_ids)):
        if subject == len(events.subject_ids) or events.subject_ids[subject] != subject_ids[row]:
            continue
        for series in range(events.series_starts[subject], events.series_stops[subject]):
            start, stop = events.event_offsets[series], events.event_offsets[series + 1]
            stop = start + np.searchsorted(events.times[start:stop], row_times[row], "right")
            if stop == start:
                continue
            code, times = events.code_indexes[series], events.times[start:stop]
            ages = np.where(times == STATIC_TIME, 0, row_times[row] - times) / HOUR
            output = inputs[row, column_offsets[code] : column_offsets[code + 1]]
            output[0], output[1] = len(ages), ages[-1]
            values = events.values[start:stop].astype(np.float64)
            has_value = ~np.isnan(values)
            if len(output) > OCCURRENCE_SIZE and has_value.any():
                summarize_values(ages[has_value], values[has_value], output[OCCURRENCE_SIZE:])


@compile_kernel
def summarize_values(ages, values, output):
    """`ages` has the hours before the prediction time, in descending order."""
    last, changes = values[-1], np.diff(values)
    recent_values = values[min(np.searchsorted(-ages, -_RECENT_HOURS), len(values) - 1) :]
    columns = [last, values[0], values.min(), values.max(), values.mean(), values.std(), ages[0]]
    columns += [recent_values.min(), recent_values.max()]
    columns += [last - values[0], last - values.min(), last - values.max(), last - values.mean()]
    columns += [changes[-1], np.abs(changes).mean()] if len(changes) else [math.nan, math.nan]
    for oldest, newest in _BIN_HOURS:
        is_inside = (ages < oldest) & (ages >= newest)
        columns.append(values[is_inside].mean() if is_inside.any() else math.nan)
    columns.append(columns[-1] - columns[-2])
    for hours in _TIME_CONSTANT_HOURS:
        weights = np.exp((ages[-1] - ages) / hours)
        level, mean_age = (weights * values).sum() / weights.sum(), (weights * ages).sum() / weights.sum()
        variance = (weights * (ages - mean_age) ** 2).sum() / weights.sum() + (hours / 4) ** 2
        slope = (weights * (mean_age - ages) * values).sum() / weights.sum() / variance
        columns += [level, slope, np.exp(-ages / hours).sum()]
    for index, value in enumerate(columns):
        output[index] = value
