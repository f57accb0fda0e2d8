"""The changes of a task's targets that `minimum_subject_count` calls for. See journal/subject-exposure.md.

Every delta and every squared error is a function of the errors, so changing the targets covers all of them.
"""

import math

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

MAXIMUM_SELECTION_RATIO = 1.2
"""Sites with just the minimum say little about the prevalence, and a higher limit overcorrects."""
_TAIL_SPACING_COUNT = 10
"""An exponential tail halves with each spacing, so one in a thousand of its values is further out."""


def clip_errors(
    errors: Tensor,
    weights: Tensor,
    subject_ids: NDArray[np.int64],
    minimum_subject_count: int,
    *,
    top_codes: bool = False,
    tail_limit: float = math.inf,
) -> Tensor:
    """Scale down the errors of the subjects that would stand out of the weighted sum.

    A subject's influence is the weighted sum of its absolute errors. The limit is the largest at which no
    subject has over `1 / minimum_subject_count` of the squared influences, so a large site seldom clips.
    With `top_codes`, the `minimum_subject_count` largest influences also become equal, so an outlier is
    one of many. They keep about their sum. A binary task has no outliers, and does without that.
    An outlier raises all of them, which no later bound on one subject limits. `tail_limit` is that bound.
    """
    subject_indexes = np.unique(subject_ids, return_inverse=True)[1]
    squares = np.bincount(subject_indexes, (weights * errors.abs()).numpy()) ** 2
    clipped_counts = np.arange(min(minimum_subject_count, len(squares)))
    unclipped_sums = np.sort(squares).cumsum()[::-1][clipped_counts]
    limit = (unclipped_sums / (minimum_subject_count - clipped_counts)).min()
    if top_codes:
        limit = min(limit, np.sort(squares)[-min(minimum_subject_count, (len(squares) + 1) // 2)])
    factors = np.sqrt(np.divide(limit, squares, out=np.ones_like(squares), where=squares > limit))
    if top_codes and limit and len(squares) > 2 * minimum_subject_count:
        order = np.argsort(-squares, kind="stable")
        influences = np.sqrt(squares[order])
        tail_mean = _compute_tail_mean(influences, minimum_subject_count, tail_limit)
        factors[order[:minimum_subject_count]] = tail_mean / influences[:minimum_subject_count]
    return errors * torch.from_numpy(factors[subject_indexes]).float()


def _compute_tail_mean(influences: NDArray[np.float64], count: int, limit: float) -> float:
    """Return the mean of the first `count` of the descending `influences`. Their minimum would be biased.

    The later influences show how long the tail is, and an outlier counts only as far as that can reach.
    """
    threshold = influences[count - 1]
    spacing = threshold - influences[min(2 * count, (len(influences) + 1) // 2) - 1]
    limit = min(max(limit, threshold), threshold + _TAIL_SPACING_COUNT * spacing)
    return float(influences[:count].clip(max=limit).mean())


def estimate_selection_bias(
    *, predicted_count: float, subject_count: int, minimum_subject_count: int
) -> float:
    """Return the expected positive count of a site that has passed the minimum, over `predicted_count`.

    The sites that train a task are selected by their own labels. Comparing their labels with this
    conditional expectation, as the truncated binomial likelihood does, keeps the task calibrated.
    """
    probability = min(max(predicted_count / subject_count, 1e-9), 1 - 1e-9)
    counts = torch.arange(minimum_subject_count, subject_count - minimum_subject_count + 1).double()
    if not len(counts):  # Subjects with several rows can be in both classes.
        return 1.0
    distribution = torch.distributions.Binomial(subject_count, counts.new_tensor(probability))
    expected = float(distribution.log_prob(counts).softmax(0) @ counts) / subject_count  # type: ignore[no-untyped-call]
    lowest, highest = 1 - MAXIMUM_SELECTION_RATIO * (1 - probability), MAXIMUM_SELECTION_RATIO * probability
    return min(max(expected, lowest), highest) / probability
