"""A custom encoder's large layers train the same with and without their fast pass."""

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from mtfed.model.definition import create_initial_snapshot
from mtfed.model.encoders.encoder import Encoder
from mtfed.protocol.definition import Subspace
from tests.model.subspace_training import CODE_COUNT, create_features, measure_error, train_encoder
from tests.model.training_setup import create_schema

SHAPES = {"expansion.weight": (131, 100), "projection.weight": (512, 128)}


class Plain(nn.Module):
    def __init__(self, code_count, channel_count):
        super().__init__()
        self.input = nn.Linear(channel_count, 512)
        self.expansion, self.projection = nn.Linear(512, 600), nn.Linear(600, 512, bias=False)

    def forward(self, features):
        return self.run_block(self.input(features)).mean(1)

    def run_block(self, hidden):
        return self.projection(self.expansion(hidden).mul_(2).tanh())


class Tied(Plain):
    def run_block(self, hidden):
        return super().run_block(super().run_block(hidden)) + self.expansion.weight[3]


class Checkpointed(Plain):
    def run_block(self, hidden):
        return checkpoint(super().run_block, hidden, use_reentrant=False)


class Mapped(Plain):
    def run_block(self, hidden):
        return torch.vmap(super().run_block)(hidden)


class Autocast(Plain):
    def run_block(self, hidden):
        with torch.autocast("cpu"):
            return super().run_block(hidden).float()


class EmptyInput(Plain):
    def run_block(self, hidden):
        return super().run_block(hidden) + super().run_block(hidden[:0]).sum()


@pytest.mark.parametrize("shapes", [SHAPES, {}])
@pytest.mark.parametrize("factory", [Plain, Tied, Checkpointed, Mapped, Autocast, EmptyInput])
def test_the_fast_pass_gives_the_same_coefficients(factory, shapes):
    encoder = Encoder(f"{__name__}:{factory.__name__}", create_schema(CODE_COUNT))
    values, subspace = create_initial_snapshot(encoder).encoder, Subspace(seed=b"seed", shapes=shapes)
    with encoder.use_fast_kernels():
        actual = train_encoder(encoder, values, subspace)
    assert max(map(measure_error, actual, train_encoder(encoder, values, subspace))) < 1e-3


def test_a_hashed_layer_has_no_full_gradient_within_the_block():
    encoder = Encoder(f"{__name__}:Plain", create_schema(CODE_COUNT))
    with encoder.bind_subspace(create_initial_snapshot(encoder).encoder, Subspace(shapes=SHAPES)):
        with encoder.use_fast_kernels():
            encoder.embed(create_features(3)).sum().backward()
        assert encoder.module.expansion.weight.grad is None
        encoder.embed(create_features(3)).sum().backward()
        assert encoder.module.expansion.weight.grad is not None
