"""Fixed nonlinear functions of a series, with which an input layer fits a curve for each code.

A filter that all codes share cannot place a threshold or a U shape where one code needs it. Fixed functions
can, and they need no rounds to be learned. journal/series-curves.md has the alternatives.
"""

from collections.abc import Sequence

import torch
from torch import Tensor

from mtfed.data.features import BIRTH_CODE, CHANGE, EXCESS, LAST, MEAN, RECENCY, RECENT_LOG_COUNT
from mtfed.model.encoders.batches import Batch
from mtfed.protocol.definition import FeatureSpec

_THRESHOLDS = (-1.5, -0.5, 0.5, 1.5)
"""In normal scores. The last and the mean value each have a sigmoid at each."""
_SLOPE = 3.0
_CHANGE_SLOPE = 8.0
_RECENCY_GAIN = 2.0
_COUNT_GAIN = 0.7
_TYPICAL_RECENCY, _OLDEST_RECENCY = 0.7, 0.5
"""Those of an event 5 hours ago, and 2 days ago. The filter tells older ones apart."""
_VARIATION_RANGE = (0.02, 3.0)
"""Of a code's std over its mean. A code with a larger one has values of both signs, and no known skew."""
_LINEAR_FRACTION = 0.1
"""The logarithm of a value is linear within this fraction of the code's mean from zero."""

BASIS_SIZE = 2 * len(_THRESHOLDS) + 4


def has_quantity(feature: FeatureSpec) -> bool:
    return feature.code == BIRTH_CODE or (feature.mean is not None and feature.kind != "flag")


class SeriesBasis:
    """Maps each entry to `BASIS_SIZE` values. The codes of a batch are indexes of `features`.

    A *normal score* is a value's standardized logarithm, if the code is log-normal with the schema's mean and
    std. It resolves the crowded low values of a skewed test, and is about linear for a narrow one.
    """

    def __init__(self, features: Sequence[FeatureSpec]) -> None:
        variations = torch.tensor([[_estimate_variation(spec)] for spec in features], dtype=torch.float64)
        deviations = variations.square().log1p().sqrt()
        scores = torch.special.ndtri(torch.linspace(0.02, 0.98, 49, dtype=torch.float64))
        logarithms = _compute_logarithms(torch.exp(deviations * (scores - deviations / 2)))
        scales = variations.sign() / logarithms.std(1, keepdim=True)
        self._constants = torch.cat([variations, logarithms.mean(1, keepdim=True), scales], 1).float()
        self._biases = -_SLOPE * torch.tensor(_THRESHOLDS)

    def compute_values(self, batch: Batch) -> Tensor:
        channels, biases = batch.channels.T.contiguous(), self._biases.to(batch.channels.device)[:, None]
        variations, means, scales = self._constants.to(channels.device).index_select(0, batch.codes).T
        values = torch.stack([channels[LAST], channels[MEAN], channels[LAST] - channels[CHANGE]])
        scores = (_compute_logarithms(1 + variations * values) - means) * scales
        curves = biases.add(scores[:2, None], alpha=_SLOPE).sigmoid_().sub_(biases.sigmoid())
        others = [
            channels[LAST] + channels[EXCESS],
            _RECENCY_GAIN * (channels[RECENCY].clamp(min=_OLDEST_RECENCY) - _TYPICAL_RECENCY),
            _COUNT_GAIN * channels[RECENT_LOG_COUNT],
            (_CHANGE_SLOPE * (scores[0] - scores[2])).sigmoid_() - 0.5,
        ]
        return torch.cat([curves.flatten(0, 1), torch.stack(others)]).T


def _estimate_variation(feature: FeatureSpec) -> float:
    """Return the code's std over its mean, whose sign is that of the skew."""
    lowest, highest = _VARIATION_RANGE
    variation = feature.std / feature.mean if feature.std and feature.mean else 0
    return variation if lowest < abs(variation) < highest else lowest


def _compute_logarithms(ratios: Tensor) -> Tensor:
    """`ratios` are values over their code's mean."""
    return (1 + ratios.abs() / _LINEAR_FRACTION).log_().copysign_(ratios)
