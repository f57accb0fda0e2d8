"""Judging from their range whether a code's values have another unit than the schema's.

A range is weak evidence, so the callers compare stated units first. The tests count subjects, not events,
because one subject's repeated results are not independent. journal/data-inspection.md and
journal/stated-units.md have the measurements behind the limits.
"""

import enum
import math
import re

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.rules.unit_names import normalize_unit

_EVIDENCE_LIMIT = 14.0
"""The negative logarithm of the probability with which valid data may fail a tail test."""
_TAIL_TESTS = ((3.0, 0.25, 0.5), (10.0, 0.05, 0.15))
"""A distance in std, the fraction of valid subjects that may be beyond it, and the least fraction refused."""
_IMPOSSIBLE_TAIL_TEST = (30.0, 0.005, 0.05)
_STANDARD_ERROR_LIMIT = 4.0
_MINIMUM_SAMPLE_SIZE = 5
_CATEGORY_COUNT_LIMIT = 10
_UNAMBIGUOUS_RATIOS = {
    normalize_unit("years"): (0, math.inf),
    **dict.fromkeys(map(normalize_unit, ["mg/dL", "g/dL", "cm"]), (0.2, 1)),
    **dict.fromkeys(map(normalize_unit, ["mmHg", "/min"]), (0.2, 5)),
}
"""The range of the ratio of a site's mean to the schema's that no other unit of the same quantity gives."""
_AGE_RATIOS = (0.1, 4)
_AGE_CODE = re.compile(r"(?<![a-z])age(?![a-z])|年龄", re.IGNORECASE)
_VITAL_SIGN_CODE = re.compile(
    r"resp|heart|pulse|pressure|[心脉][率搏]|呼吸|(?<![a-z])(?:hr|rr|[sdm]?bp|map)(?![a-z])", re.IGNORECASE
)
"""Children have other vital signs, and no unit of those has a small factor."""
_SMALL_FACTOR_SAMPLE_SIZE = 10
_SMALL_VARIATION = 0.25
_SMALL_FACTOR_RATIOS = (1.2, 1.45, 3.0)
"""The ratio that a case mix reaches, and the range of the ratios that are refused."""
_VARIATION_RATIOS = (0.55, 1.8)
_MAXIMUM_AGE_YEARS = 120
_QUARTILE_SCORE = 0.6745


class Deviation(enum.IntEnum):
    NONE = 0
    CASE_MIX = 1
    """The values are far from the schema's, in a way that a selection of patients explains."""
    OTHER_UNIT = 2
    IMPOSSIBLE = 3
    """No patients have such values, whatever unit the events state."""


def classify_range(
    series: pl.DataFrame, *, code: str, unit: str | None, mean: float, std: float
) -> Deviation:
    """Compare `series`, the rows of `Profile.series` with values of `code` in `unit`, with the schema."""
    values = (series["value_sum"] / series["value_count"]).to_numpy()
    if len(values) < 3 or _is_indicator(series, mean):
        return Deviation.NONE
    scores = (values - mean) / std
    is_impossible = _has_distant_subjects(scores, *_IMPOSSIBLE_TAIL_TEST)
    is_distant = is_impossible or any(_has_distant_subjects(scores, *test) for test in _TAIL_TESTS)
    is_rescaled = _is_rescaled(values, series["value_count"].to_numpy(), mean, std)
    has_small_factor = _has_small_factor(code, values, mean, std)
    is_rescaled |= has_small_factor
    if not (is_distant or (is_rescaled and not _is_categorical(series, mean))) or _is_elapsed_time(series):
        return Deviation.NONE
    if is_impossible:
        return Deviation.IMPOSSIBLE
    is_case_mix = is_unambiguous_unit(code, unit, float(values.mean()), mean) or (
        not (is_distant or has_small_factor)
        and values.mean() < mean
        and (
            keeps_lower_quartile(float(np.quantile(values, 0.25)), mean, std)
            or _is_undetectable(series["minimum_value"].to_numpy(), mean, std)
        )
    )
    return Deviation.CASE_MIX if is_case_mix else Deviation.OTHER_UNIT


def is_unambiguous_unit(code: str, unit: str | None, site_mean: float, mean: float) -> bool:
    """Decide whether no conversion of `unit` can explain the ratio of `site_mean` to the schema's `mean`."""
    is_age = normalize_unit(unit) == normalize_unit("years") if unit else bool(_AGE_CODE.search(code))
    low, high = _UNAMBIGUOUS_RATIOS.get(normalize_unit(unit), _AGE_RATIOS if is_age else (1, 1))
    is_age_in_days = is_age and max(mean, site_mean) > _MAXIMUM_AGE_YEARS
    return low * mean < site_mean < high * mean and not is_age_in_days


def keeps_lower_quartile(quartile: float, mean: float, std: float) -> bool:
    """Decide whether a site's lower `quartile` is at least half of the schema's.

    Healthy patients lower the mean because they lack the high values. A unit also lowers the low values.
    """
    return 2 * quartile > estimate_lower_quartile(mean, std)


def estimate_lower_quartile(mean: float, std: float) -> float:
    """Return the lower quartile of the log-normal distribution with a positive `mean` and `std`."""
    variance = math.log1p((std / mean) ** 2)
    return mean * math.exp(-variance / 2 - _QUARTILE_SCORE * math.sqrt(variance))


def is_other_scale(ratio: float, variation: float, subject_count: float) -> bool:
    """Decide whether the `ratio` of two means, larger over smaller, is beyond case mix and sampling error.

    `variation` is the coefficient of variation. The mean of a skewed quantity, such as troponin, depends
    far more on the case mix.
    """
    valid_ratio, refused_ratio = (1.4, 2.2) if variation <= 1 else (4.0, 10.0)
    margin = _STANDARD_ERROR_LIMIT * variation / math.sqrt(subject_count)
    return ratio > refused_ratio and math.log(ratio / valid_ratio) > margin


def _has_distant_subjects(
    scores: NDArray[np.float64], distance: float, valid_fraction: float, refused_fraction: float
) -> bool:
    """Test a tail with the Chernoff bound on a binomial count."""
    fraction = float(max(np.mean(scores > distance), np.mean(scores < -distance)))
    if fraction < refused_fraction:
        return False
    divergence = fraction * math.log(fraction / valid_fraction)
    if fraction < 1:
        divergence += (1 - fraction) * math.log((1 - fraction) / (1 - valid_fraction))
    return len(scores) * divergence > _EVIDENCE_LIMIT


def _is_undetectable(minimums: NDArray[np.float64], mean: float, std: float) -> bool:
    """Recognize a skewed marker such as troponin, which healthy subjects have at the detection limit.

    That limit is a few steps of the last reported decimal. Its ratio to `mean` is too large for a molar
    conversion such as bilirubin's, and too small for a factor of 1,000.
    """
    quartile = float(np.quantile(minimums, 0.25, method="lower"))
    if not (std > mean and 225 * quartile < mean < 3000 * quartile):
        return False
    step = 10 ** math.floor(math.log10(1.001 * quartile))
    step_counts = minimums[minimums <= np.median(minimums)] / step
    return quartile < 5.5 * step and np.allclose(step_counts, step_counts.round(), atol=1e-3)


def _is_rescaled(values: NDArray[np.float64], counts: NDArray[np.uint32], mean: float, std: float) -> bool:
    """Detect a factor that leaves a positive quantity within a few std, such as urea nitrogen in mmol/L."""
    if len(values) < _MINIMUM_SAMPLE_SIZE or mean <= 0 or np.mean(values > 0) < 0.95:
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


def _has_small_factor(code: str, values: NDArray[np.float64], mean: float, std: float) -> bool:
    low, median, high = np.quantile(values, [0.25, 0.5, 0.75])
    scaling = median, (high - low) / (2 * _QUARTILE_SCORE)
    return len(values) >= _SMALL_FACTOR_SAMPLE_SIZE and is_small_factor(
        code, scaling, (mean, std), len(values)
    )


def is_small_factor(
    code: str, scaling: tuple[float, float], reference_scaling: tuple[float, float], subject_count: float
) -> bool:
    """Detect a factor such as haemoglobin's 1.61 in a quantity that varies little. A scaling is mean and std.

    A unit keeps the coefficient of variation. A selection of anaemic or healthy patients narrows it.
    """
    (mean, std), (reference_mean, reference_std) = scaling, reference_scaling
    if min(mean, reference_mean) <= 0 or _VITAL_SIGN_CODE.search(code):
        return False
    variation, ratio = reference_std / reference_mean, max(mean / reference_mean, reference_mean / mean)
    valid_ratio, low, high = _SMALL_FACTOR_RATIOS
    return (
        variation <= _SMALL_VARIATION
        and low < ratio < high
        and _VARIATION_RATIOS[0] * variation < std / mean < _VARIATION_RATIOS[1] * variation
        and math.log(ratio / valid_ratio) > _STANDARD_ERROR_LIMIT * variation / math.sqrt(subject_count)
    )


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
