"""Deciding whether a code's values have another unit than the schema's.

The tests count subjects, not events, because one subject's repeated results are not independent. Their
limits leave room for differences in case mix. journal/data-inspection.md has the measurements behind them.
"""

import math

import numpy as np
import polars as pl
from numpy.typing import NDArray

_EVIDENCE_LIMIT = 14.0
"""The negative logarithm of the probability with which valid data may fail a tail test."""
_TAIL_TESTS = ((3.0, 0.25, 0.5), (10.0, 0.05, 0.15), (30.0, 0.005, 0.05))
"""A distance in std, the fraction of valid subjects that may be beyond it, and the least fraction refused."""
_STANDARD_ERROR_LIMIT = 4.0
_MINIMUM_SUBJECT_COUNT = 5
_CATEGORY_COUNT_LIMIT = 10


def has_other_unit(series: pl.DataFrame, mean: float, std: float) -> bool:
    """Compare `series`, the rows of `Profile.series` that have values of one code, with the schema."""
    values = (series["value_sum"] / series["value_count"]).to_numpy()
    if len(values) < 3 or _is_indicator(series, mean):
        return False
    is_rescaled = _is_rescaled(values, series["value_count"].to_numpy(), mean, std)
    is_deviating = _has_distant_subjects((values - mean) / std) or (
        is_rescaled and not _is_categorical(series, mean)
    )
    return is_deviating and not _is_elapsed_time(series)


def is_other_scale(ratio: float, variation: float, subject_count: float) -> bool:
    """Decide whether the `ratio` of two means, larger over smaller, is beyond case mix and sampling error.

    `variation` is the coefficient of variation. The mean of a skewed quantity, such as troponin, depends
    far more on the case mix.
    """
    valid_ratio, refused_ratio = (1.4, 2.2) if variation <= 1 else (4.0, 10.0)
    margin = _STANDARD_ERROR_LIMIT * variation / math.sqrt(subject_count)
    return ratio > refused_ratio and math.log(ratio / valid_ratio) > margin


def _has_distant_subjects(scores: NDArray[np.float64]) -> bool:
    """Test each tail with the Chernoff bound on a binomial count."""
    for distance, valid_fraction, refused_fraction in _TAIL_TESTS:
        fraction = float(max(np.mean(scores > distance), np.mean(scores < -distance)))
        if fraction >= refused_fraction:
            divergence = fraction * math.log(fraction / valid_fraction)
            if fraction < 1:
                divergence += (1 - fraction) * math.log((1 - fraction) / (1 - valid_fraction))
            if len(scores) * divergence > _EVIDENCE_LIMIT:
                return True
    return False


def _is_rescaled(values: NDArray[np.float64], counts: NDArray[np.uint32], mean: float, std: float) -> bool:
    """Detect a factor that leaves a positive quantity within a few std, such as urea nitrogen in mmol/L."""
    if len(values) < _MINIMUM_SUBJECT_COUNT or mean <= 0 or np.mean(values > 0) < 0.95:
        return False
    values = np.clip(values, 0, np.quantile(values, 0.99, method="higher"))
    means = float(values.mean()), float(np.average(values, weights=counts))
    variation, median = std / mean, float(np.median(values))
    # Each ratio takes the estimate that is closest to the schema. A skewed quantity's median is far below
    # its mean in every case mix, so the limits for a larger scale need not widen with the skew.
    if max(means) < mean:
        return is_other_scale(mean / max(means), variation, len(values))
    estimate = min(*means, median * (1.4 if variation <= 1 else 0.7))
    return is_other_scale(estimate / mean, min(variation, 1), len(values))


def _is_indicator(series: pl.DataFrame, mean: float) -> bool:
    return 0 <= mean <= 1 and _list_extremes(series).is_in([0.0, 1.0]).all()


def _is_categorical(series: pl.DataFrame, mean: float) -> bool:
    """Detect integers such as a ward's number, of which a hospital may use only one."""
    extremes = _list_extremes(series)
    is_small = mean <= _CATEGORY_COUNT_LIMIT and (extremes <= _CATEGORY_COUNT_LIMIT).all()
    has_majority = 2 * (extremes == extremes.mode()[0]).sum() > len(extremes)
    return (is_small or has_majority) and (extremes % 1 == 0).all()


def _list_extremes(series: pl.DataFrame) -> pl.Series:
    return pl.concat([series["minimum_value"], series["maximum_value"]])


def _is_elapsed_time(series: pl.DataFrame) -> bool:
    """Detect a value that grows at one rate in all subjects, so that its mean follows the length of stay."""
    durations = (series["maximum_time"] - series["minimum_time"]).cast(pl.Int64)
    rates = ((series["maximum_value"] - series["minimum_value"]) / durations).filter(durations > 0)
    if len(rates) < 3:
        return False
    low, high = np.quantile(rates.to_numpy(), [0.25, 0.75])
    return bool(high < 1.01 * low)
