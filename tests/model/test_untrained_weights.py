"""The weights from which a challenger forgets a site do not depend on any update, after any migrations."""

import numpy as np
import pytest
import torch

from mtfed import codec
from mtfed.codec.untrained import UntrainedWeights, freezes_tensors
from mtfed.model.definition import create_definition
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.migration.planning import plan_migration
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration
from mtfed.protocol.learning import TaskSettings
from tests.cluster import freezing_encoders


def configure_encoder(directory, name):
    (path := directory / "features.csv").write_text("code,mean,std\na,0,1\nb,0,1\n")
    model = ModelConfiguration(encoder=f"{freezing_encoders.__name__}:{name}")
    return FederationConfiguration(
        name="test", features=path, model=model, tasks={"task": TaskSettings(type="binary")}
    )


def forget_updates(directory, names, update_seed):
    """Return all tensors of the restarted challenger. Each encoder of `names` is trained in turn."""
    configuration = configure_encoder(directory, "Trainable")
    initial, model = create_definition(configuration, federation_id="test", public_key=bytes(32))
    weights = UntrainedWeights(initial.get_specification(), model.encoder)
    for name in names:
        changes = np.random.default_rng(update_seed).normal(0, 0.05, len(model.encoder)).astype(np.float32)
        model = codec.Model(model.encoder + changes, {}, specification=model.specification)
        source = initial.apply_specification(model.specification)
        step = plan_migration(configure_encoder(directory, name), source, model, specification_version=0).step
        assert freezes_tensors(step) or name != names[0]
        model, weights = codec.apply_step(initial.layout, model, step), weights.apply_migration(step)
    if step := weights.create_reset_step(0):
        model, weights = codec.apply_step(initial.layout, model, step), weights.apply_migration(step)
    assert weights.create_reset_step(0) is None
    encoder = load_encoder(initial.apply_specification(model.in_force.specification), device="cpu")
    with encoder.bind_parameters(torch.tensor(weights.encoder)):
        return {key: value.float().clone() for key, value in encoder.module.state_dict().items()}


@pytest.mark.parametrize(
    "names",
    [
        ["FrozenInput"],
        ["HalfFrozenInput"],
        ["WiderFrozenInput"],
        ["FrozenInput", "Trainable"],
        ["FrozenInput", "WiderFrozenInput"],
        ["FrozenInput", "Trainable", "FrozenInput"],
    ],
    ids="-".join,
)
def test_two_histories_with_other_updates_restart_from_equal_weights(tmp_path, names):
    first, second = (forget_updates(tmp_path, names, seed) for seed in (1, 2))
    torch.testing.assert_close(first, second, rtol=0, atol=0)
    assert first["input.weight"].std() > 0.01
