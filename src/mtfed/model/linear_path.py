"""The inputs and outputs of a task's linear path. See `mtfed.codec.linear_paths`."""

import torch
from torch import Tensor

from mtfed.codec.linear_paths import BIAS_INDEX, LIMIT_INDEX, WEIGHT_INDEXES
from mtfed.model.encoders.architectures import FIXED_FILTERS, create_filter_matrix
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.encoder import Encoder

_FILTER_MATRIX = create_filter_matrix(FIXED_FILTERS)
_LEVEL_DEVIATION = 2.0
"""About the standard deviation of the first filter, which is the level."""
_SQUARE_LIMIT = 6.0
_SQUARE_GAIN = 1.25


def filter_features(encoder: Encoder, batch: Batch) -> Tensor:
    """Return `[row_count, code_count * FILTER_COUNT]`: the fixed filters of a path's codes.

    The last is the level's square, for a risk that rises with both high and low values.
    """
    batch = encoder.path_rows.select_codes(batch)
    values = batch.dense_channels @ _FILTER_MATRIX.to(batch.channels.device)
    squares = (values[:, :1] / _LEVEL_DEVIATION).square().clamp(max=_SQUARE_LIMIT)
    return batch.scatter_entries(torch.cat([values, _SQUARE_GAIN * (squares - 1)], 1)).flatten(1)


def compute_path_outputs(inputs: Tensor, rows: Tensor) -> Tensor:
    """Return `[len(inputs), len(rows)]`. The limit keeps extreme features from giving extreme risks."""
    outputs = torch.addmm(rows[:, BIAS_INDEX], inputs, rows[:, WEIGHT_INDEXES].T)
    return outputs.clamp(-rows[:, LIMIT_INDEX], rows[:, LIMIT_INDEX])
