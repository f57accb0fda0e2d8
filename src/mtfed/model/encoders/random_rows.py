"""The input on which encoders are checked and compared without patient data."""

import torch
from torch import Tensor

from mtfed.data.features import (
    BIN_MASKS,
    BIN_VALUES,
    CHANNEL_COUNT,
    LOG_COUNT,
    MAXIMUM,
    MEAN,
    MINIMUM,
    RECENCY,
    VALUE_LIMIT,
)

_CODE_FRACTIONS = (1.0, 0.5, 0.5, 0.25, 0.25, 0.05, 0.0)
"""The fraction of the codes that have events in each row. Only the last row has none."""


def create_random_rows(code_count: int) -> Tensor:
    """Return random rows that satisfy the invariants of `mtfed.data.features`."""
    rows = (2 * torch.randn(len(_CODE_FRACTIONS), code_count, CHANNEL_COUNT)).clamp(-VALUE_LIMIT, VALUE_LIMIT)
    rows[..., MINIMUM], rows[..., MAXIMUM] = rows[..., : MEAN + 1].aminmax(dim=-1)
    rows[..., LOG_COUNT] = torch.randint(1, 50, rows.shape[:2]).log1p() / 2
    rows[..., RECENCY].uniform_(0.2, 1)
    rows[..., BIN_MASKS].bernoulli_(0.5)
    rows[..., BIN_MASKS.stop - 1] = 1
    rows[..., BIN_VALUES] *= rows[..., BIN_MASKS]
    for row, fraction in zip(rows, _CODE_FRACTIONS, strict=True):
        row[torch.randperm(code_count) >= fraction * code_count] = 0
    return rows
