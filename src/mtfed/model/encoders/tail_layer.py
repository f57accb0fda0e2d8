"""The input of the codes beyond the primary ones. See journal/sparse-input-layer.md.

Such a code has one row of `TAIL_RANK` weights, or four if it has a value. A round hashes the rows into a
fixed number of buckets, with new signs, so that the collisions average out over the rounds.
"""

import torch
from torch import Tensor

from mtfed.data.features import LAST, LOG_COUNT, MEAN, RECENCY
from mtfed.protocol.definition import FeatureSpec

TAIL_RANK = 8
_MEAN_MAGNITUDE = 0.8
"""That of a standard normal value."""


def count_tail_rows(feature: FeatureSpec) -> int:
    return 1 if feature.mean is None else 4


def compute_tail_values(channels: Tensor) -> Tensor:
    """Return each entry's occurrence, its level, the level's magnitude and the latest change."""
    last, mean = channels[:, LAST], channels[:, MEAN]
    occurrence, level = channels[:, LOG_COUNT].add(channels[:, RECENCY], alpha=0.5), last.lerp(mean, 0.5)
    return torch.stack([occurrence, level, level.abs() - _MEAN_MAGNITUDE * (level != 0), last - mean], dim=1)
