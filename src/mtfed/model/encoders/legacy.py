"""The built-in encoders that only definition versions 1 and 2 have. Stored weights depend on them."""

import math
from collections.abc import Sequence
from functools import partial

import torch
from torch import Tensor
from torch.nn import functional

from mtfed.data.features import LAST, LOG_COUNT, MAXIMUM, MEAN, MINIMUM, RECENCY
from mtfed.model.encoders.architectures import (
    EMBEDDING_SIZE,
    BuiltinEncoder,
    Filters,
    SmallEncoder,
    weigh_bins,
)
from mtfed.model.encoders.batches import Batch
from mtfed.protocol.definition import FeatureSpec

_BRANCH_WIDTH = 512
_BRANCH_HIDDEN_WIDTH = 4864
_BRANCH_BLOCK_COUNT = 8
_BRANCH_RATE_FACTOR = 0.01
_VERSION_1_FILTERS: Filters = (
    {MEAN: 0.5, LAST: 0.25, MINIMUM: 0.125, MAXIMUM: 0.125},
    {LAST: 1.0, MEAN: -1.0},
    weigh_bins(-0.3, -0.7, 0.5, 0.5),
    {MAXIMUM: 0.5, MINIMUM: -0.5},
    {LOG_COUNT: 1.0},
    {RECENCY: 0.5},
)


class Version2LargeEncoder(SmallEncoder):
    """The "40m" of definition version 2: `SmallEncoder`, and then a slowly trained residual branch."""

    def __init__(self, features: Sequence[FeatureSpec]) -> None:
        super().__init__(features, active_code_count=math.inf, has_basis=False)
        add_matrix = partial(self._add_matrix, rate_factor=_BRANCH_RATE_FACTOR)
        self.branch_input = self._add_matrix("branch_input", EMBEDDING_SIZE, _BRANCH_WIDTH, rate_factor=0.1)
        self._blocks = [
            (
                add_matrix(f"branch_{index}_expansion", _BRANCH_WIDTH, _BRANCH_HIDDEN_WIDTH),
                add_matrix(f"branch_{index}_projection", _BRANCH_HIDDEN_WIDTH, _BRANCH_WIDTH),
            )
            for index in range(_BRANCH_BLOCK_COUNT)
        ]
        self.branch_output = self._add_matrix(
            "branch_output", _BRANCH_WIDTH, EMBEDDING_SIZE, gain=0.2, rate_factor=0.1
        )

    def forward(self, batch: Batch) -> Tensor:
        hidden = super().forward(batch)
        return torch.addmm(
            hidden, _apply_blocks(hidden @ self.branch_input, self._blocks), self.branch_output
        )


class Version1Encoder(BuiltinEncoder):
    """The residual MLP of the federations whose definition has format version 1."""

    def __init__(
        self, features: Sequence[FeatureSpec], *, width: int, hidden_width: int, block_count: int
    ) -> None:
        super().__init__(features, width=width, filters=_VERSION_1_FILTERS)
        add_matrix = partial(self._add_matrix, rate_factor=EMBEDDING_SIZE / width / block_count)
        self._blocks = [
            (
                add_matrix(f"block_{index}_expansion", width, hidden_width),
                add_matrix(f"block_{index}_projection", hidden_width, width),
            )
            for index in range(block_count)
        ]
        self._has_output_layer = width != EMBEDDING_SIZE
        if self._has_output_layer:
            self.output_weight = add_matrix("output_weight", width, EMBEDDING_SIZE)

    def forward(self, batch: Batch) -> Tensor:
        hidden = _apply_blocks(self._embed_codes(batch), self._blocks)
        return hidden @ self.output_weight if self._has_output_layer else hidden


def _apply_blocks(hidden: Tensor, blocks: Sequence[tuple[Tensor, Tensor]]) -> Tensor:
    for expansion, projection in blocks:
        hidden = torch.addmm(hidden, functional.silu(hidden @ expansion), projection)
    return hidden
