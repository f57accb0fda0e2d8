"""Candidate channels of a series. The first `BASE_CHANNEL_COUNT` are those of `mtfed.data.features`."""

import math

import numba
import numpy as np

BASE_CHANNEL_COUNT = 14
CHANNEL_COUNT = 26
LAST, MINIMUM, MAXIMUM, MEAN, LOG_COUNT, RECENCY = range(6)
BIN_VALUES, BIN_MASKS = 6, 10
DECAYED_MEANS, DECAYED_COUNTS = 14, 16
FIRST, LAST_CHANGE, STD, MEAN_CHANGE, RECENT_MINIMUM, RECENT_MAXIMUM, LOG_DURATION, DURATION = range(18, 26)
FUTURE_COUNT = 3
"""Per code, within `HORIZON_HOURS`: the log event count, the mean change and the largest change."""
HORIZON_HOURS = 24.0


@numba.njit(nogil=True, error_model="numpy")
def _fill_history(hours, values, row_hour, output):
    """`hours` is sorted, ends at or before `row_hour`, and is minus infinity for a static event."""
    sums = np.zeros((2, 6))  # Weights and weighted values, of four bins and two time constants.
    recent_minimum = recent_maximum = values[-1]
    for index in range(len(hours)):
        is_static, value = math.isinf(hours[index]), values[index]
        age = 0.0 if is_static else row_hour - hours[index]
        bin_index = 0 if is_static or age >= 720 else 1 if age >= 24 else 2 if age >= 8 else 3
        for column, weight in ((bin_index, 1.0), (4, math.exp(-age / 3)), (5, math.exp(-age / 12))):
            sums[0, column] += weight
            sums[1, column] += weight * value
        if age < 12:
            recent_minimum, recent_maximum = min(recent_minimum, value), max(recent_maximum, value)
        if index:
            output[LAST_CHANGE] = value - values[index - 1]
            output[MEAN_CHANGE] += abs(output[LAST_CHANGE]) / (len(hours) - 1)
        else:
            output[LOG_DURATION], output[DURATION] = math.log1p(age) / 3, min(age / 48, 5.0)
    output[LAST], output[FIRST], output[MEAN], output[STD] = (
        values[-1],
        values[0],
        values.mean(),
        values.std(),
    )
    output[MINIMUM], output[MAXIMUM] = values.min(), values.max()
    output[RECENT_MINIMUM], output[RECENT_MAXIMUM] = recent_minimum, recent_maximum
    output[LOG_COUNT], output[RECENCY] = math.log1p(len(hours)) / 2, 1 / (1 + math.log1p(age) / 4)
    means = sums[1] / np.maximum(sums[0], 1e-300)
    output[BIN_VALUES : BIN_VALUES + 4], output[BIN_MASKS : BIN_MASKS + 4] = means[:4], sums[0, :4] > 0
    output[DECAYED_MEANS : DECAYED_MEANS + 2] = means[4:]
    output[DECAYED_COUNTS : DECAYED_COUNTS + 2] = np.log1p(sums[0, 4:]) / 2


@numba.njit(parallel=True, error_model="numpy")
def compute_channels(offsets, hours, values, code_count, row_subjects, row_hours):
    """Return each row's channels and its future. `offsets` delimits the series, by subject and code."""
    features = np.zeros((len(row_hours), code_count, CHANNEL_COUNT), np.float32)
    future = np.full((len(row_hours), code_count, FUTURE_COUNT), np.nan, np.float32)
    for row in numba.prange(len(row_hours)):
        for code in range(code_count):
            series = row_subjects[row] * code_count + code
            start, stop = offsets[series], offsets[series + 1]
            now = start + np.searchsorted(hours[start:stop], row_hours[row], "right")
            horizon = start + np.searchsorted(hours[start:stop], row_hours[row] + HORIZON_HOURS, "right")
            if now > start:
                _fill_history(hours[start:now], values[start:now], row_hours[row], features[row, code])
            future[row, code, 0] = math.log1p(horizon - now)
            if horizon > now > start:
                future[row, code, 1] = values[now:horizon].mean() - values[now - 1]
                future[row, code, 2] = values[now:horizon].max() - values[now - 1]
    return features, future
