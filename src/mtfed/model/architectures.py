"""The built-in encoders. journal/encoder.md records the alternatives."""

import math
from dataclasses import dataclass

import torch
from torch import Tensor, nn
from torch.nn import functional

from mtfed.data.features import BIN_VALUES, CHANNEL_COUNT, LAST, LOG_COUNT, MAXIMUM, MEAN, MINIMUM, RECENCY
from mtfed.protocol.definition import TensorSpec

_FILTER_HIDDEN_WIDTH = 16
_FIXED_FILTERS = (
    {MEAN: 0.5, LAST: 0.25, MINIMUM: 0.125, MAXIMUM: 0.125},  # Level.
    {LAST: 1.0, MEAN: -1.0},  # Latest change.
    dict(enumerate((-0.3, -0.7, 0.5, 0.5), BIN_VALUES.start)),  # Trend over the time bins.
    {MAXIMUM: 0.5, MINIMUM: -0.5},  # Range.
    {LOG_COUNT: 1.0},
    {RECENCY: 0.5},
)


@dataclass(frozen=True, kw_only=True)
class Dimensions:
    width: int
    hidden_width: int
    block_count: int
    embedding_size: int
    expansion_rate_factor: float = 1.0
    projection_rate_factor: float = 1.0
    output_rate_factor: float = 1.0
    """These three multiply the local learning rate of their matrices. See journal/local-optimizer.md."""


BUILTIN_DIMENSIONS = {
    "small": Dimensions(width=64, hidden_width=672, block_count=1, embedding_size=64),
    "40m": Dimensions(
        width=512,
        hidden_width=4864,
        block_count=8,
        embedding_size=64,
        expansion_rate_factor=0.125,
        projection_rate_factor=0.006,
        output_rate_factor=0.004,
    ),
}


class BuiltinEncoder(nn.Module):
    """A temporal filter that all codes share, then a residual MLP over the filtered codes.

    The filter reduces a code's channels (summaries, and ordered time bins with their masks) to six
    values. It is a fixed linear map plus a learned linear map and a small learned MLP, which can
    treat a missing bin differently from an average value.
    """

    def __init__(self, dimensions: Dimensions, code_count: int) -> None:
        super().__init__()
        self.dimensions = dimensions
        self.dropout_rate = 0.0
        self.specs: dict[str, TensorSpec] = {}
        self.rate_factors: dict[str, float] = {}
        width, hidden_width, filter_count = dimensions.width, dimensions.hidden_width, len(_FIXED_FILTERS)
        # Not a buffer: it is part of the code, not of a federation's definition.
        self._fixed_filter = torch.tensor(
            [[weights.get(channel, 0.0) for weights in _FIXED_FILTERS] for channel in range(CHANNEL_COUNT)]
        )
        self.filter_weight = self._add_tensor("filter_weight", (CHANNEL_COUNT, filter_count))
        self.filter_expansion = self._add_tensor(
            "filter_expansion", (CHANNEL_COUNT, _FILTER_HIDDEN_WIDTH), bound=0.45
        )
        self.filter_projection = self._add_tensor(
            "filter_projection", (_FILTER_HIDDEN_WIDTH, filter_count), bound=0.07
        )
        self.input_weight = self._add_matrix("input_weight", code_count * filter_count, width)
        self.input_bias = self._add_tensor("input_bias", (width,))
        self._blocks = [
            (
                self._add_matrix(
                    f"block_{index}_expansion",
                    width,
                    hidden_width,
                    rate_factor=dimensions.expansion_rate_factor,
                ),
                self._add_matrix(
                    f"block_{index}_projection",
                    hidden_width,
                    width,
                    rate_factor=dimensions.projection_rate_factor,
                ),
            )
            for index in range(dimensions.block_count)
        ]
        if width != dimensions.embedding_size:
            self.output_weight = self._add_matrix(
                "output_weight", width, dimensions.embedding_size, rate_factor=dimensions.output_rate_factor
            )

    def forward(self, features: Tensor) -> Tensor:
        channels = features.reshape(-1, CHANNEL_COUNT)
        linear = channels @ (self.filter_weight + self._fixed_filter.to(features.device))
        filtered = torch.addmm(linear, (channels @ self.filter_expansion).relu_(), self.filter_projection)
        inputs = functional.dropout(filtered.view(len(features), -1), self.dropout_rate, self.training)
        hidden = torch.addmm(self.input_bias, inputs, self.input_weight)
        for expansion, projection in self._blocks:
            hidden = torch.addmm(hidden, functional.silu(hidden @ expansion), projection)
        if self.dimensions.width == self.dimensions.embedding_size:
            return hidden
        return hidden @ self.output_weight

    def _add_matrix(
        self, name: str, input_size: int, output_size: int, *, rate_factor: float = 1.0
    ) -> nn.Parameter:
        self.rate_factors[name] = rate_factor
        bound = 1 / math.sqrt(input_size)
        return self._add_tensor(name, (input_size, output_size), bound=bound, is_quantized=True)

    def _add_tensor(
        self, name: str, shape: tuple[int, ...], *, bound: float = 0.0, is_quantized: bool = False
    ) -> nn.Parameter:
        """Register a placeholder without storage. `Encoder.bind` supplies the values."""
        self.specs[name] = TensorSpec(name=name, shape=shape, is_quantized=is_quantized, initial_bound=bound)
        parameter = nn.Parameter(torch.zeros(()).expand(shape))
        self.register_parameter(name, parameter)
        return parameter
