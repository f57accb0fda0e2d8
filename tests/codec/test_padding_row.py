"""An embedding's padding row through training, both directions of the codec and the server's optimizer."""

import pytest
import torch
from torch import nn

from mtfed.protocol.settings import CodecSettings, Settings
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from tests.model.training_setup import TASKS, create_site_dataset, define_federation

ENCODER = "tests.codec.test_padding_row:PaddedEncoder"


class PaddedEncoder(nn.Module):
    def __init__(self, code_count, channel_count):
        super().__init__()
        self.table = nn.Embedding(code_count + 1, 16, padding_idx=0)

    def forward(self, features):
        return self.table((features[..., 0] > 0) * torch.arange(1, features.shape[1] + 1)).sum(1)


@pytest.mark.parametrize("bits", [None, 0.1])
def test_the_padding_row_stays_zero_while_the_other_rows_train(tmp_path, bits):
    definition, model = define_federation(tmp_path, ENCODER)
    federation = InProcessFederation(
        definition,
        model,
        settings=Settings(tasks=TASKS, codec=CodecSettings(uplink_bits=bits, downlink_bits=bits)),
        datasets={"a": create_site_dataset(300), "b": create_site_dataset(400)},
        policy=Policy(permitted_encoder=ENCODER),
    )
    for _ in range(4):
        federation.run_round()
    is_changed = (federation.model.encoder != model.encoder).reshape(-1, 16).any(axis=1)
    assert is_changed.tolist() == [False] + [True] * (len(is_changed) - 1)
