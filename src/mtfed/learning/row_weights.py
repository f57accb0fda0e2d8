"""How much a subject with several labelled rows counts in a task's sums. See journal/long-stays.md.

Every row counts equally, until its subject has `MAXIMUM_SUBJECT_WEIGHT` times the task's *row ratio*. That
ratio is the mean of the rows that count, so the subjects' weights have a mean of 1. Without the limit, a few
subjects would have nearly all of the weight, and the bound on their terms would remove it.
"""

import math

import numpy as np
from numpy.typing import NDArray

from mtfed.tasks.statistics import NOISE_RATIO, Doubles

MAXIMUM_SUBJECT_WEIGHT = 5
_WEIGHT_SLOPE = 10
"""A row ratio a little above 1 can come from a few subjects that have the largest weight."""
_ITERATION_COUNT = 20


def limit_row_counts(row_counts: NDArray[np.number], row_ratio: float) -> Doubles:
    """Return how many of each subject's `row_counts` count. A `row_ratio` of 0 is not yet measured."""
    counts = row_counts.astype(np.float64)
    return np.minimum(counts, MAXIMUM_SUBJECT_WEIGHT * row_ratio) if row_ratio else counts


def compute_extra_row_bound(row_ratio: float) -> float:
    """Return the most rows beyond its first that count for one subject."""
    return MAXIMUM_SUBJECT_WEIGHT * row_ratio - 1


def estimate_noisy_row_ratio(row_count: float, subject_count: float) -> float:
    """Return the ratio of an interval's noisy counts, or 1 if they fit one row per subject.

    Their difference has a constant and a new noise. The threshold is 3 standard deviations of both.
    """
    threshold = 3 * math.sqrt(2) * NOISE_RATIO * compute_extra_row_bound(1)
    return row_count / max(subject_count, 1) if row_count - subject_count > threshold else 1.0


def estimate_row_ratio(row_counts: NDArray[np.integer]) -> float:
    """Return the row ratio of a federation with only these subjects. Each round takes one such iteration."""
    counts, frequencies = np.unique(row_counts[row_counts > 0], return_counts=True)
    row_ratio = float(np.average(counts, weights=frequencies))
    for _ in range(_ITERATION_COUNT):
        row_ratio = float(np.average(limit_row_counts(counts, row_ratio), weights=frequencies))
    return row_ratio


def estimate_largest_weight(row_ratio: float) -> float:
    """Return the weight that a bound may have to cover. It is 1 if each subject has one row."""
    return max(min(1 + _WEIGHT_SLOPE * (row_ratio - 1), MAXIMUM_SUBJECT_WEIGHT), row_ratio, 1)
