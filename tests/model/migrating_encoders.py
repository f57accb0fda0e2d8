"""Users' encoders that index the codes in different ways."""

import torch
from torch import nn

from mtfed.data.features import LOG_COUNT
from tests.model.encoders import Attention, Irregular, Plain


class ChannelMajor(Plain):
    code_axes = {"input.weight": {"order": "by_channel"}}

    def forward(self, features):
        return super().forward(features.transpose(1, 2))


class DeclaredAttention(Attention):
    code_axes = {}


class DeclaredIrregular(Irregular):
    code_axes = {}


class ResidualBranch(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.branch = nn.Sequential(nn.Linear(8, 16), nn.ReLU(), nn.Linear(16, 8))

    def forward(self, features):
        hidden = super().forward(features)
        return hidden + self.branch(hidden)


class TableWithTrailingPadding(nn.Module):
    def __init__(self, code_count, channel_count):
        super().__init__()
        self.table = nn.Embedding(code_count + 1, 8)

    def forward(self, features):
        return (features[..., LOG_COUNT] > 0).float() @ self.table.weight[:-1].sigmoid()


class FrozenCodeWeights(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.register_buffer("weights", torch.rand(code_count, 1) + 0.5)

    def forward(self, features):
        return super().forward(features * self.weights)


class OutputByChannel(nn.Module):
    code_axes = {"<output>": {"order": "by_channel"}}

    def __init__(self, code_count, channel_count):
        super().__init__()
        self.input = nn.Linear(channel_count, 3)

    def forward(self, features):
        return self.input(features).tanh().transpose(1, 2).flatten(1)


class CodeEmbeddings(nn.Module):
    """Index 0 of the table is padding, and the indexes are a buffer."""

    code_axes = {"table.weight": {"offset": 1}}

    def __init__(self, code_count, channel_count):
        super().__init__()
        self.table = nn.Embedding(code_count + 1, 8)
        self.input = nn.Linear(channel_count, 8)
        self.register_buffer("indexes", torch.arange(1, code_count + 1))

    def forward(self, features):
        tokens = (self.input(features) + self.table(self.indexes)).tanh()
        return (tokens * (features[..., LOG_COUNT, None] > 0)).sum(1)


class ScaledCodes(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.scales = nn.Parameter(torch.ones(code_count, 1))

    def forward(self, features):
        return super().forward(features * self.scales)


class RectifiedCodes(nn.Module):
    def __init__(self, code_count, channel_count):
        super().__init__()
        self.weights = nn.Parameter(torch.randn(code_count, channel_count, 8) / 4)

    def forward(self, features):
        return torch.einsum("rch,che->rce", features, self.weights).relu().sum(1)


class OutputPerCode(nn.Module):
    def __init__(self, code_count, channel_count):
        super().__init__()
        self.input = nn.Linear(channel_count, 3)

    def forward(self, features):
        return self.input(features).tanh().flatten(1)


class CodeSequence(nn.Module):
    def __init__(self, code_count, channel_count):
        super().__init__()
        self.recurrence = nn.GRU(channel_count, 8, batch_first=True)

    def forward(self, features):
        return self.recurrence(features)[1][0]


class ModulePerCode(nn.Module):
    code_axes = {}

    def __init__(self, code_count, channel_count):
        super().__init__()
        self.branches = nn.ModuleList(nn.Linear(channel_count, 8, bias=False) for _ in range(code_count))

    def forward(self, features):
        return sum(branch(features[:, index]).relu() for index, branch in enumerate(self.branches))


class FrozenInput(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.input.requires_grad_(False)
        self.middle = nn.Linear(8, 8)


class TwoLayers(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.middle = nn.Sequential(nn.Tanh(), nn.Linear(8, 8))


class FrozenFirstLayer(TwoLayers):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.input.requires_grad_(False)
