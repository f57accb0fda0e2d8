"""One family of encoders with linear heads. Each maps a code without events to zeros, so it can be sparse."""

import math
from dataclasses import dataclass

import torch
from torch import nn
from torch.nn import functional

from benchmarks.encoder_search import channels

_KNOTS = (-2.0, -1.0, -0.4, 0.2, 0.8, 1.6, 2.8)
EMBEDDING_SIZE = 64


@dataclass(frozen=True)
class Candidate:
    """The defaults resemble the built-in "small" encoder."""

    scaling: str = "linear"
    channel_count: int = channels.BASE_CHANNEL_COUNT
    filter_count: int = 6
    """The outputs of the filter that all codes share. With 0, the input layer reads the channels."""
    has_ramps: bool = False
    """Whether the last and the mean value also have a piecewise-linear encoding."""
    code_unit_count: int = 0
    """The hidden units that each code has for itself. They are further inputs of the input layer."""
    width: int = 64
    block: str = "gated"
    """ "gated", "mlp" or "none"."""
    member_count: int = 1
    """The members of an ensemble that shares all matrices, and differs in the scales of their inputs."""
    shares_heads: bool = False
    """Whether the members have one head per task, so that their mean embedding is an ordinary encoder."""
    dropout_rate: float = 0.05
    code_dropout_rate: float = 0.0
    hidden_dropout_rate: float = 0.0
    forecast_weight: float = 0.0
    """The weight of a loss that predicts each code's next 24 hours, which needs no labels."""
    hourly_weight: float = 1.0
    step_count: int = 600
    learning_rate: float = 2e-3
    weight_decay: float = 1.0


class CandidateModel(nn.Module):
    def __init__(self, candidate, *, code_count, task_count):
        super().__init__()
        self.candidate, size, width = candidate, candidate.channel_count, candidate.width
        self.register_buffer("knots", torch.tensor(_KNOTS))
        if candidate.filter_count:
            self.filter = nn.Linear(size, candidate.filter_count, bias=False)
            self.filter_expansion = nn.Linear(size, 16, bias=False)
            self.filter_projection = nn.Linear(16, candidate.filter_count, bias=False)
        unit_count = candidate.code_unit_count
        self.code_weights = nn.Parameter(torch.randn(code_count, size, unit_count) / math.sqrt(size))
        self.code_biases = nn.Parameter(torch.randn(code_count, unit_count) / 2)
        input_count = (candidate.filter_count or size) + 2 * (len(_KNOTS) - 1) * candidate.has_ramps
        input_count = code_count * (input_count + unit_count)
        self.input_layer = nn.Linear(input_count, width)
        self.member_scales = nn.Parameter(torch.randn(candidate.member_count, 1, input_count).sign())
        self.expansion, self.projection = nn.Linear(width, 512), nn.Linear(256, EMBEDDING_SIZE)
        head_count = 1 if candidate.shares_heads else candidate.member_count
        self.heads = nn.Parameter(torch.zeros(head_count, EMBEDDING_SIZE, task_count))
        self.biases = nn.Parameter(torch.zeros(task_count))
        self.forecast = nn.Linear(EMBEDDING_SIZE, code_count * channels.FUTURE_COUNT)

    def forward(self, features):
        """Return `[member_count, row_count, task_count]` outputs, and the embeddings."""
        candidate = self.candidate
        inputs = self._encode_codes(features[..., : candidate.channel_count])
        inputs = functional.dropout1d(inputs, candidate.code_dropout_rate, self.training).flatten(1)
        inputs = functional.dropout(inputs, candidate.dropout_rate, self.training)
        hidden = self.input_layer(inputs * self.member_scales if candidate.member_count > 1 else inputs[None])
        hidden = functional.dropout(hidden, candidate.hidden_dropout_rate, self.training)
        embeddings = hidden[..., :EMBEDDING_SIZE]
        if candidate.block == "gated":
            gates, values = self.expansion(hidden).chunk(2, dim=-1)
            embeddings = embeddings + self.projection((2 * gates.sigmoid() - 1) * values)
        elif candidate.block == "mlp":
            embeddings = embeddings + self.projection(self.expansion(hidden.relu())[..., :256].relu())
        return embeddings @ self.heads + self.biases, embeddings

    def _encode_codes(self, features):
        is_present, parts = features[..., channels.LOG_COUNT, None] > 0, [features]
        if self.candidate.filter_count:
            parts = [self.filter(features) + self.filter_projection(self.filter_expansion(features).relu())]
        if self.candidate.has_ramps:
            values, starts = features[:, :, channels.LAST : channels.MEAN + 1 : 3, None], self.knots[:-1]
            ramps = ((values - starts) / self.knots.diff()).clamp(0, 1) - (starts < 0).float()
            parts.append(ramps.flatten(2) * is_present)
        if self.candidate.code_unit_count:
            units = torch.einsum("rci,ciu->rcu", features, self.code_weights) + self.code_biases
            parts.append(torch.tanh(units) * is_present)
        return torch.cat(parts, 2)
