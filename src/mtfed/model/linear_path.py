"""The inputs and outputs of a task's linear path. See `mtfed.codec.linear_paths`."""

from dataclasses import dataclass

import torch
from torch import Tensor

from mtfed.codec.linear_paths import BIAS_INDEX, LIMIT_INDEX, WEIGHT_INDEXES
from mtfed.data.features import RECENCY
from mtfed.model.encoders.architectures import FIXED_FILTERS, create_filter_matrix
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.code_rows import CodeRows
from mtfed.model.encoders.encoder import Encoder

_FILTER_MATRIX = create_filter_matrix(FIXED_FILTERS)
_LEVEL_DEVIATION = 2.0
"""About the standard deviation of the first filter, which is the level."""
_SQUARE_LIMIT = 6.0
_SQUARE_GAIN = 1.25
_FRESHNESS_HOURS = 2.0


@dataclass(frozen=True)
class PathInputs:
    """A sparse matrix of `[row_count, code_count * FILTER_COUNT]`."""

    code_rows: CodeRows
    batch: Batch
    values: Tensor
    """`[entry_count, FILTER_COUNT]`, for the entries of `batch`."""

    def multiply_weights(self, weights: Tensor) -> Tensor:
        """Return `to_dense() @ weights.T` on the CPU, in a time that follows the entries."""
        matrix = weights.T.contiguous().to(self.values)
        return self.code_rows.multiply_weights(self.batch, self.values, matrix).cpu()

    def to_dense(self) -> Tensor:
        return self.code_rows.scatter_values(self.batch, self.values)


def filter_features(encoder: Encoder, batch: Batch) -> PathInputs:
    """Return the fixed filters of a path's codes.

    The level's square is for a risk that rises with both high and low values. The freshness is for one that
    shows in what was measured during the last hours.
    """
    batch = encoder.path_rows.select_codes(batch)
    values = batch.dense_channels @ _FILTER_MATRIX.to(batch.channels.device)
    squares = (values[:, :1] / _LEVEL_DEVIATION).square().clamp(max=_SQUARE_LIMIT)
    hours = (4 / batch.channels[:, RECENCY, None] - 4).expm1()
    columns = [values, _SQUARE_GAIN * (squares - 1), (-hours.clamp(min=0) / _FRESHNESS_HOURS).exp()]
    return PathInputs(encoder.path_rows, batch, torch.cat(columns, 1))


def compute_path_outputs(inputs: PathInputs, rows: Tensor) -> Tensor:
    """Return `[row_count, len(rows)]`. The limit keeps extreme features from giving extreme risks."""
    outputs = inputs.multiply_weights(rows[:, WEIGHT_INDEXES]) + rows[:, BIAS_INDEX]
    return outputs.clamp(-rows[:, LIMIT_INDEX], rows[:, LIMIT_INDEX])
