"""The local learning rate of each tensor. journal/local-optimizer.md records the alternatives."""

import itertools

from mtfed.model.architectures import BuiltinEncoder
from mtfed.model.encoder import Encoder

_REFERENCE_PARAMETER_COUNT = 100_000
_RATE_EXPONENT = 0.75
"""How fast the learning rate falls above the reference count."""


def compute_rate_factors(encoder: Encoder, code_count: int) -> list[tuple[slice, float]]:
    """Partition the flat vector into ranges, each with its factor on `training.learning_rate`.

    A custom encoder has one factor, from its parameter count. A built-in encoder has that of "small" at
    `code_count` codes, times a factor for each tensor.
    """
    layout, tensor_factors = encoder.layout, {}
    parameter_count = layout.parameter_count
    if isinstance(encoder.module, BuiltinEncoder):
        tensor_factors = encoder.module.rate_factors
        parameter_count = Encoder("small", code_count).layout.parameter_count
    size_factor = min(1.0, _REFERENCE_PARAMETER_COUNT / parameter_count) ** _RATE_EXPONENT
    ranges = []
    for factor, group in itertools.groupby(
        layout.iterate_slices(), key=lambda item: tensor_factors.get(item[0].name, 1.0)
    ):
        slices = [indexes for _, indexes in group]
        ranges.append((slice(slices[0].start, slices[-1].stop), size_factor * factor))
    return ranges
