"""The bound on a subject's head terms of all tasks together, under a privacy budget.

A subject with several positive labels exceeds it most often, so clipping alone would lower every predicted
risk. The release therefore also has what clipping omits. See journal/budget-lowered-the-risks.md.
"""

import math
from typing import TypeVar

import numpy as np
import torch
from torch import Tensor

from mtfed.tasks.statistics import BIAS_INPUT, OMITTED_INPUT, SUBJECT_BOUND, Doubles

_TASK_NORM_FRACTION = 0.3
"""A subject seldom has a large error in all tasks, so their joint bound allows this fraction of each's."""
_OMITTED_ERROR_FACTOR = 2.0
"""The weight of the omitted part of a bias's gradient. It adds a quarter to the variance of its noise."""
_OMITTED_COUNT_FACTOR = 0.5
"""The weight of the omitted fraction of a subject, relative to the bound."""
_NOISE_MARGIN = 3
"""In standard deviations. A gain that followed the noise would give a small site a random weight."""
_MEAN_VARIANCE = 0.04
_TASK_MEAN_VARIANCE = 0.004
"""The expected square of a value of the mean embedding over `BIAS_INPUT`, and of a task's offset from it."""

_Values = TypeVar("_Values", Tensor, Doubles)


def get_joint_bound(task_count: int) -> float:
    return SUBJECT_BOUND * max(_TASK_NORM_FRACTION * math.sqrt(task_count), 1)


def sum_clipped_terms(terms: Tensor, head_size: int) -> Tensor:
    """Return a vector of sums to which a subject adds a norm of at most `get_joint_bound`.

    `terms` is `[subject_count, task_count, value_count]`, and its values start with the `head` field. The
    vector has the clipped terms, the omitted part of each bias's gradient, and the omitted count of subjects.
    """
    bound = get_joint_bound(terms.shape[1])
    omitted = torch.nn.functional.pad(
        _OMITTED_ERROR_FACTOR * _get_whole_errors(terms, head_size),
        (0, 1),
        value=_OMITTED_COUNT_FACTOR * bound,
    )
    terms = terms.flatten(1)
    # The largest factor f for which f² |terms|² + (1 - f)² |omitted|² is at most bound², or else smallest.
    omitted_energy = omitted.square().sum(1, keepdim=True)
    energy = terms.square().sum(1, keepdim=True) + omitted_energy
    discriminant = omitted_energy.square() - energy * (omitted_energy - bound**2)
    factors = ((omitted_energy + discriminant.clamp(min=0).sqrt()) / energy).clamp(max=1)
    values = torch.cat([factors * terms, (1 - factors) * omitted], dim=1)
    sums: Tensor = (bound / values.norm(dim=1)).clamp(max=1) @ values
    return sums


def estimate_unclipped_terms(
    sums: Doubles, *, task_count: int, head_size: int, subject_count: float, noise_scale: float
) -> tuple[Doubles, float]:
    """Return each task's terms and their gain, from `sum_clipped_terms` with noise of `noise_scale`.

    The gain undoes the mean subject's clipping. Each bias gets its whole gradient. The weights get the same
    error at the task's mean embedding, because the coordinator centers their gradient there.
    """
    clipped, omitted_errors, (omitted_count,) = np.split(sums, [-task_count - 1, -1])
    clipped = clipped.reshape(task_count, -1)
    count = _OMITTED_COUNT_FACTOR * get_joint_bound(task_count) * subject_count
    omitted_fraction = (omitted_count - _NOISE_MARGIN * noise_scale) / max(count, 1)
    gain = 1 / min(max(1 - float(omitted_fraction), _TASK_NORM_FRACTION), 1)
    terms = gain * clipped

    gradients, curvatures = terms[:, :head_size], terms[:, head_size : 2 * head_size]
    pooled = curvatures.sum(0, keepdims=True)
    variance = (gain * noise_scale) ** 2
    means = _estimate_ratio(pooled[:, :-1], pooled[:, -1:], task_count * variance / _MEAN_VARIANCE)
    offsets = curvatures[:, :-1] - curvatures[:, -1:] * means
    means = means + _estimate_ratio(offsets, curvatures[:, -1:], variance / _TASK_MEAN_VARIANCE)
    errors = _get_whole_errors(clipped - terms, head_size) + omitted_errors / _OMITTED_ERROR_FACTOR
    gradients += errors[:, None] * np.c_[means, np.ones(task_count)]
    return terms, gain


def _get_whole_errors(terms: _Values, head_size: int) -> _Values:
    """Return the bias's gradient plus the field `omitted_error`, in the gradient's unit."""
    return terms[..., head_size - 1] + BIAS_INPUT / OMITTED_INPUT * terms[..., 2 * head_size]


def _estimate_ratio(numerators: Doubles, denominators: Doubles, noise_ratio: float) -> Doubles:
    """Return the ratios' posterior means. `noise_ratio` is the noise's variance over that of the prior."""
    ratios: Doubles = numerators * denominators.clip(min=0) / (denominators**2 + noise_ratio)
    return ratios
