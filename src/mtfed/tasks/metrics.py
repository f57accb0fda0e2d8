"""Ranking and calibration statistics of binary predictions."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

CALIBRATION_BIN_COUNT = 10

Values = NDArray[np.floating]


def compute_curve_areas(scores: Values, targets: Values) -> tuple[float, float]:
    """Return the AUROC and the average precision. Equal scores share one threshold."""
    _, threshold_indexes = np.unique(-scores, return_inverse=True)
    row_counts = np.bincount(threshold_indexes)
    positives = np.bincount(threshold_indexes, weights=targets)
    negatives = row_counts - positives
    true_positives = positives.cumsum()
    auroc = (negatives * (true_positives - positives / 2)).sum() / (positives.sum() * negatives.sum())
    auprc = (positives * true_positives / row_counts.cumsum()).sum() / positives.sum()
    return min(float(auroc), 1.0), min(float(auprc), 1.0)


def compute_calibration_error(probabilities: Values, targets: Values) -> float:
    """Return the expected calibration error over equal-width bins."""
    bins = np.minimum((probabilities * CALIBRATION_BIN_COUNT).astype(np.intp), CALIBRATION_BIN_COUNT - 1)
    return float(np.abs(np.bincount(bins, weights=probabilities - targets)).sum() / len(targets))


def count_pairs(
    scores: Values, targets: Values, weights: Values, subject_indexes: NDArray[np.intp]
) -> tuple[float, float]:
    """Return the weight of all positive-negative pairs, and that of concordant minus discordant pairs.

    The two rows of a pair belong to different subjects. Both results are therefore linear in each
    subject's targets, and stay unbiased if subjects' targets have independent zero-mean noise.
    """
    positives = np.bincount(subject_indexes, weights * targets)
    negatives = np.bincount(subject_indexes, weights) - positives
    score_ranks = np.unique(scores, return_inverse=True)[1]
    ranks_within_subject = compute_signed_ranks(
        subject_indexes * len(scores) + score_ranks, weights
    ) - compute_signed_ranks(subject_indexes, weights)
    ranks = compute_signed_ranks(score_ranks, weights) - ranks_within_subject
    return float(positives @ (negatives.sum() - negatives)), float((weights * targets) @ ranks)


def compute_signed_ranks(keys: NDArray[Any], weights: Values) -> Values:
    """Return, for each row, the weight of the rows with a lower key minus that of those with a higher key."""
    indexes = np.unique(keys, return_inverse=True)[1]
    key_weights = np.bincount(indexes, weights)
    ranks: Values = 2 * key_weights.cumsum() - key_weights - weights.sum()
    return ranks[indexes]


def compute_concordance(scores: Values, durations: Values, is_observed: NDArray[np.bool_]) -> float | None:
    """Return Harrell's C, or None without a pair. A row that is censored at an event's time outlasts it."""
    time_ranks = 2 * np.unique(durations, return_inverse=True)[1] + ~is_observed
    score_ranks, pair_count, concordance = np.unique(scores, return_inverse=True)[1], 0.0, 0.0
    for bit in range(int(time_ranks.max()).bit_length()):  # The pairs whose highest differing bit this is.
        blocks, is_later = time_ranks >> bit + 1, (time_ranks >> bit & 1).astype(np.float64)
        is_earlier = is_observed & (is_later == 0)
        ranks = compute_signed_ranks(blocks * len(scores) + score_ranks, is_later)
        concordance += (ranks - compute_signed_ranks(blocks, is_later))[is_earlier].sum()
        pair_count += np.bincount(blocks, is_later)[blocks[is_earlier]].sum()
    return float(0.5 + concordance / pair_count / 2) if pair_count else None


def compute_design_effect(values: Values, subject_ids: NDArray[np.int64]) -> float:
    """Return the factor by which the correlation of a subject's rows raises the variance of the mean.

    The estimate has a prior of one subject whose rows are identical.
    """
    subjects, subject_indexes = np.unique(subject_ids, return_inverse=True)
    deviations, rows_per_subject = values - values.mean(), len(values) / len(subjects)
    estimate = rows_per_subject
    if np.ptp(values) > 0:
        estimate = float(
            np.square(np.bincount(subject_indexes, deviations)).sum() / (deviations @ deviations)
        )
    return max(1.0, estimate + (rows_per_subject - estimate) / len(subjects))
