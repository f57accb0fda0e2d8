"""The cycles of an encoder whose initial weights no seed determines."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.learning.linear_sites import REGRESSION, create_federation, create_rows, define_value, finish_cycle


@pytest.fixture
def federation(tmp_path):
    datasets = [create_rows(300, {"days": define_value(0)}, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    federation.definition = replace(federation.definition, is_pretrained=True, seed=1)
    return federation


def test_the_first_round_after_a_migration_without_heads_trains_the_encoder(federation):
    # Such a migration leaves a version without heads or a pending change.
    federation.manifest = replace(federation.manifest, version=20, learning_state={})
    federation.run_round()
    assert federation.model.pending_change and federation.model.challenger is None


def test_a_challenger_fine_tunes_the_pretrained_weights_again(federation):
    initial_encoder = federation.model.encoder
    finish_cycle(federation)
    peak_rate = federation.state.cycle.peak_rate
    federation.retraining_count += 1
    federation.run_round()
    np.testing.assert_array_equal(federation.model.challenger.encoder, initial_encoder)
    assert federation.state.cycle.peak_rate == peak_rate < 1
