"""Estimating the mean and standard deviation of a code's values."""

import numpy as np
from numpy.typing import NDArray

FILLER_NUMBERS = (99999.0, 999999.0, 9999999.0, 99999999.0, 999999999.0)
LOWEST_POSITIVE_SENTINEL = 999.0
SENTINELS = (-1.0, -9.0, -99.0, -999.0, -9999.0, LOWEST_POSITIVE_SENTINEL, 9999.0, *FILLER_NUMBERS)
SENTINEL_DISTANCE = 20
"""In std. A real glucose of 999 mg/dL is nearer."""


def estimate_scaling(values: NDArray[np.floating]) -> tuple[float, float]:
    """Estimate the mean and standard deviation of finite `values`, despite sentinels and outliers."""
    values = clip_outliers(np.sort(values[~mark_sentinels(values)]))
    return round_scaling(values.mean(), values.std() if values[-1] > values[0] else 0)


def round_scaling(mean: float, std: float) -> tuple[float, float]:
    """Round for features.csv, which needs a positive `std` even for a constant."""
    return float(f"{mean:.6g}"), float(f"{std or abs(mean) or 1:.4g}")


def clip_outliers(values: NDArray[np.floating]) -> NDArray[np.float64]:
    result = values.astype(np.float64)
    lowest, low, high, highest = np.quantile(result, [0.01, 0.1, 0.9, 0.99], method="nearest")
    if high > low:
        # The quantiles alone would fail when over 1% of the values are impossible.
        lowest, highest = max(lowest, low - 2 * (high - low)), min(highest, high + 2 * (high - low))
    return np.clip(result, lowest, highest) if highest > lowest else result


def mark_sentinels(values: NDArray[np.floating]) -> NDArray[np.bool_]:
    """Mark the usual codes for "missing", such as -1 and 9999, unless other values surround them."""
    is_sentinel = np.isin(values, np.array(SENTINELS, values.dtype))
    if is_sentinel.all():
        return ~is_sentinel
    lowest, highest = np.quantile(values[~is_sentinel], [0.01, 0.99])
    is_sentinel &= (values < lowest) | (values > highest)
    return is_sentinel
