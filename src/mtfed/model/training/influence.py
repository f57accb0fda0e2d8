"""The changes of a task's targets that `minimum_subject_count` calls for. See journal/subject-exposure.md."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

MAXIMUM_SELECTION_RATIO = 1.2
"""Sites with just the minimum say little about the prevalence, and a higher limit overcorrects."""


def clip_errors(
    errors: Tensor,
    weights: Tensor,
    subject_ids: NDArray[np.int64],
    minimum_subject_count: int,
) -> Tensor:
    """Scale down the errors of the subjects that would stand out of the weighted sum.

    A subject's influence is the weighted sum of its absolute errors. The limit is the largest at which no
    subject has over `1 / minimum_subject_count` of the squared influences, so a large site seldom clips.
    """
    subject_indexes = np.unique(subject_ids, return_inverse=True)[1]
    squares = np.bincount(subject_indexes, (weights * errors.abs()).numpy()) ** 2
    clipped_counts = np.arange(min(minimum_subject_count, len(squares)))
    unclipped_sums = np.sort(squares).cumsum()[::-1][clipped_counts]
    limit = (unclipped_sums / (minimum_subject_count - clipped_counts)).min()
    factors = np.sqrt(np.divide(limit, squares, out=np.ones_like(squares), where=squares > limit))
    return errors * torch.from_numpy(factors[subject_indexes]).float()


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
