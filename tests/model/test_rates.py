import numpy as np
import pytest
from mtfed.model.rates import compute_rate_factors

from mtfed.codec import Model
from mtfed.model.encoder import Encoder
from mtfed.model.training import LocalTrainer
from tests.model.training_setup import TASKS, create_directive, create_site_dataset, define_federation


@pytest.mark.parametrize("name", ["small", "40m", "tests.model.encoders:Irregular"])
def test_the_rate_ranges_partition_the_encoder(name):
    encoder = Encoder(name, 32)
    ranges = [indexes for indexes, _ in compute_rate_factors(encoder, 32)]
    boundaries = [0, *(indexes.stop for indexes in ranges)]
    assert [*(indexes.start for indexes in ranges), encoder.layout.parameter_count] == boundaries


@pytest.mark.parametrize(("code_count", "expected_factor"), [(32, 1.0), (1000, 0.313)])
@pytest.mark.parametrize("name", ["small", "40m"])
def test_the_input_rate_of_a_builtin_encoder_depends_only_on_the_code_count(
    name, code_count, expected_factor
):
    _, factor = compute_rate_factors(Encoder(name, code_count), code_count)[0]
    assert factor == pytest.approx(expected_factor, rel=0.01)


def test_each_tensor_of_the_large_encoder_moves_at_its_own_rate(tmp_path):
    definition, model = define_federation(tmp_path, "40m")
    generator = np.random.default_rng(0)
    heads = {name: generator.normal(size=definition.layout.head_size).astype(np.float32) for name in TASKS}
    directive = create_directive(training={"step_count": 1, "learning_rate": 0.01})
    result = LocalTrainer(definition, create_site_dataset()).train(
        Model(encoder=model.encoder, heads=heads), directive, reports_metrics=False
    )
    # Adam's first step approaches the rate where the gradient is far above epsilon.
    largest_steps = {
        tensor.name: np.abs(result.encoder_delta[indexes]).max()
        for tensor, indexes in definition.layout.iterate_slices()
    }
    expected_factors = {
        "filter_weight": 1.0,
        "input_weight": 1.0,
        "block_0_expansion": 0.125,
        "block_7_projection": 0.006,
        "output_weight": 0.004,
    }
    for name, factor in expected_factors.items():
        assert 0.5 < largest_steps[name] / (0.01 * factor) < 1.01, name
