"""A GRU over the time bins. In federation.toml: `encoder = "custom_encoder:Encoder"`."""

import torch
from torch import nn

from mtfed.data.features import BIN_MASKS, BIN_VALUES, SUMMARY_CHANNEL_COUNT


class Encoder(nn.Module):
    # For a change of features.csv: the GRU reads the values of all codes, and then their masks.
    code_axes = {"series.weight_ih_l0": {"order": "by_channel"}}

    def __init__(self, code_count: int, channel_count: int) -> None:
        super().__init__()
        self.summary = nn.Linear(code_count * SUMMARY_CHANNEL_COUNT, 32)
        self.series = nn.GRU(2 * code_count, 32, batch_first=True)

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        """Map [row_count, code_count, channel_count] to [row_count, 64]."""
        summary = self.summary(features[..., :SUMMARY_CHANNEL_COUNT].flatten(1))
        _, state = self.series(torch.cat([features[..., BIN_VALUES], features[..., BIN_MASKS]], 1).mT)
        return torch.cat([summary, state[0]], 1)
