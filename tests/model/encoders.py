"""Users' encoders, valid and invalid."""

import numpy as np
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint


class Plain(nn.Module):
    def __init__(self, code_count, channel_count, width=8):
        super().__init__()
        self.input = nn.Linear(code_count * channel_count, width)
        self.middle = nn.Identity()

    def forward(self, features):
        return self.middle(self.input(features.flatten(1)))


class Wider(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count, width=9)


class RandomAttribute(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.projection = torch.tensor(np.random.default_rng().normal(size=(8, 8))).float()

    def forward(self, features):
        return super().forward(features) @ self.projection


class RandomGlobal(Plain):
    projection = torch.tensor(np.random.default_rng().normal(size=(8, 8))).float()

    def forward(self, features):
        return super().forward(features) @ self.projection


class ParameterInputs(Plain):
    """Matrix products whose inputs are parameters, as with learned queries and low-rank adapters."""

    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.query = nn.Parameter(torch.randn(1, 8))
        self.projection = nn.Linear(8, 8)
        self.left, self.right = nn.Parameter(torch.randn(8, 2) / 8), nn.Parameter(torch.zeros(2, 8))

    def forward(self, features):
        hidden = super().forward(features) + self.projection(self.query)
        return hidden + hidden @ (self.left @ self.right)


class WithConstants(Plain):
    """Constants that float32 cannot hold, random ones, and one that is not in the state dictionary."""

    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.register_buffer("order", torch.randperm(8))
        self.register_buffer("large", torch.tensor(2**53 + 1))
        self.register_buffer("mask", torch.ones(8, dtype=torch.bool), persistent=False)
        self.middle = nn.Linear(8, 8).requires_grad_(False)

    def forward(self, features):
        return super().forward(features)[:, self.order] * self.mask


class WithLargeConstant(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.table = nn.Parameter(torch.zeros(2**21), requires_grad=False)


class Irregular(Plain):
    """Tied, scalar, unused and transposed parameters, a sparse embedding table, and dropout."""

    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.middle = nn.Sequential(nn.Linear(8, 8), nn.Dropout(0.1), nn.Linear(8, 8))
        self.middle[2].weight = self.middle[0].weight
        self.gain = nn.Parameter(torch.tensor(1.0))
        self.unused = nn.Parameter(torch.rand(3, 2).T)
        self.table = nn.Embedding(2, 8, sparse=True)

    def forward(self, features):
        return self.gain * super().forward(features) + 0.1 * self.table(features[:, 0, -1].gt(0).long())


class Bfloat16(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.middle = nn.Linear(8, 8).requires_grad_(False)
        self.to(torch.bfloat16)


class Bfloat16Lstm(nn.Module):
    def __init__(self, code_count, channel_count):
        super().__init__()
        self.recurrence = nn.LSTM(channel_count, 8, batch_first=True, dtype=torch.bfloat16)

    def forward(self, features):
        return self.recurrence(features.bfloat16())[0][:, -1]


class Checkpointed(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.last = nn.Linear(8, 8)

    def forward(self, features):
        hidden = super().forward(features)
        return (
            checkpoint(self.last, hidden, use_reentrant=True) if hidden.requires_grad else self.last(hidden)
        )


class Attention(nn.Module):
    def __init__(self, code_count, channel_count):
        super().__init__()
        self.input = nn.Linear(channel_count, 8)
        self.layer = nn.TransformerEncoderLayer(8, 2, 16, batch_first=True)

    def forward(self, features):
        return self.layer(self.input(features)).flatten(1)


class WithBatchNorm(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.middle = nn.BatchNorm1d(8)


class WithRunningMaximum(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.register_buffer("maximum", torch.ones(()))

    def forward(self, features):
        self.maximum = torch.maximum(self.maximum, features.abs().max())
        return super().forward(features / self.maximum)


class WithFirstBatchMean(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.register_buffer("mean", None)

    def forward(self, features):
        if self.mean is None:
            self.mean = features.mean(0)
        return super().forward(features - self.mean)


class Lazy(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.middle = nn.LazyLinear(8)


class WrongOutput(Plain):
    def forward(self, features):
        return features


class WrongInput(Plain):
    def forward(self, features):
        return self.input(features)


class SequenceFirst(nn.Module):
    def __init__(self, code_count, channel_count):
        super().__init__()
        self.recurrence = nn.GRU(channel_count, 8)

    def forward(self, features):
        return self.recurrence(features)[0].mean(1)


class BatchCentered(Plain):
    def forward(self, features):
        return super().forward(features - features.mean(0))


class RowPositions(Plain):
    """A positional encoding on the wrong dimension."""

    def forward(self, features):
        return super().forward(features) + 0.01 * torch.arange(len(features)).sin()[:, None]


class GatedBatchMean(Plain):
    """Mixes rows only once its gate has been trained."""

    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.gate = nn.Parameter(torch.zeros(8))

    def forward(self, features):
        hidden = super().forward(features)
        return hidden + self.gate * hidden.mean(0)


class PermanentDropout(Plain):
    def forward(self, features):
        return nn.functional.dropout(super().forward(features), 0.1)


class Squeezing(Plain):
    def forward(self, features):
        return super().forward(features).squeeze()


class MeanOverPresentCodes(Plain):
    def forward(self, features):
        present_count = features.ne(0).any(2).sum(1)
        return super().forward(features / present_count[:, None, None])


class RootOfZero(Plain):
    def forward(self, features):
        return (features.flatten(1) @ self.input.weight.T).square().sqrt()


class LateLayer(Plain):
    def forward(self, features):
        if isinstance(self.middle, nn.Identity):
            self.middle = nn.Linear(8, 8)
        return super().forward(features)


class WithMaximumNorm(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.table = nn.Embedding(2, 8, max_norm=0.5)

    def forward(self, features):
        return super().forward(features.mul_(2)) + self.table(features[:, 0, -1].gt(0).long())


class Flattening(Plain):
    """Moves its parameters into one buffer unless they are there, as `flatten_parameters` does on CUDA."""

    buffer = torch.empty(0)

    def forward(self, features):
        if self.input.weight.data_ptr() != self.buffer.data_ptr():
            self.buffer = nn.utils.parameters_to_vector(self.parameters()).detach()
            nn.utils.vector_to_parameters(self.buffer, self.parameters())
        return super().forward(features)
