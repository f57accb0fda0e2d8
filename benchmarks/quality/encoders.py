"""Custom encoders as a user would write them: PyTorch's layers and initialization, and no tuned rates."""

import torch
from torch import Tensor, nn

from mtfed.data.features import BIN_COUNT, BIN_MASKS, BIN_VALUES, VALUE_LIMIT

_LEVEL_COUNT = 20
_WIDTH = 32


class MlpEncoder(nn.Sequential):
    """An MLP with LayerNorm over all channels of all codes."""

    def __init__(self, code_count: int, channel_count: int) -> None:
        super().__init__(
            nn.Flatten(),
            nn.Linear(code_count * channel_count, 128),
            nn.LayerNorm(128),
            nn.GELU(),
            nn.Dropout(0.1),
            nn.Linear(128, 64),
            nn.LayerNorm(64),
            nn.GELU(),
        )


class LargeMlpEncoder(nn.Module):
    """Eight residual blocks, each after a LayerNorm. With 32 codes it has 40M parameters."""

    def __init__(self, code_count: int, channel_count: int) -> None:
        super().__init__()
        self.input = nn.Linear(code_count * channel_count, 768)
        self.blocks = nn.ModuleList(
            nn.Sequential(nn.LayerNorm(768), nn.Linear(768, 3200), nn.GELU(), nn.Linear(3200, 768))
            for _ in range(8)
        )
        self.output = nn.Sequential(nn.LayerNorm(768), nn.Linear(768, 64))

    def forward(self, features: Tensor) -> Tensor:
        hidden = self.input(features.flatten(1))
        for block in self.blocks:
            hidden = hidden + block(hidden)
        return self.output(hidden)


class TransformerEncoder(nn.Module):
    """One transformer layer over a token for the codes' summaries and a token for each time bin."""

    def __init__(self, code_count: int, channel_count: int, width: int = 48) -> None:
        super().__init__()
        self.summary_input = nn.Linear(code_count * BIN_VALUES.start, width)
        self.bin_input = nn.Linear(2 * code_count, width)
        self.positions = nn.Parameter(0.02 * torch.randn(1 + BIN_COUNT, width))
        self.layer = nn.TransformerEncoderLayer(width, 4, 2 * width, batch_first=True, norm_first=True)
        self.norm = nn.LayerNorm(width)

    def forward(self, features: Tensor) -> Tensor:
        summary = self.summary_input(features[..., : BIN_VALUES.start].flatten(1))
        bins = self.bin_input(torch.cat([features[..., BIN_VALUES], features[..., BIN_MASKS]], dim=1).mT)
        tokens = torch.cat([summary[:, None], bins], dim=1) + self.positions
        return self.norm(self.layer(tokens)[:, 0])


class EmbeddingEncoder(nn.Module):
    """One token per code, time bin and value level. A site never sees many of the extreme levels."""

    def __init__(self, code_count: int, channel_count: int) -> None:
        super().__init__()
        self.table = nn.EmbeddingBag(code_count * BIN_COUNT * _LEVEL_COUNT, _WIDTH, mode="sum")
        nn.init.normal_(self.table.weight, std=0.02)
        self.block = nn.Sequential(nn.Linear(_WIDTH, 8 * _WIDTH), nn.SiLU(), nn.Linear(8 * _WIDTH, _WIDTH))

    def forward(self, features: Tensor) -> Tensor:
        values, masks = features[..., BIN_VALUES].flatten(1), features[..., BIN_MASKS].flatten(1)
        levels = ((values / VALUE_LIMIT + 1) * (_LEVEL_COUNT / 2)).long().clamp(0, _LEVEL_COUNT - 1)
        offsets = torch.arange(values.shape[1], device=features.device)
        hidden = self.table(levels + _LEVEL_COUNT * offsets, per_sample_weights=masks)
        return hidden + self.block(hidden)
