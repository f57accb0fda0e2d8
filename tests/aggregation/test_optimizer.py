import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.learning.optimizer import (
    EncoderStep,
    HashedGain,
    InputGain,
    NesterovMomentum,
    TrustRegion,
    WeightDecay,
)
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from tests.codec.samples import create_layout


def create_step(layout, delta, *, parent_value=1.0, hashed_names=()):
    return EncoderStep(
        layout=layout,
        parents={
            tensor.name: np.full(tensor.size, parent_value, np.float32)
            for tensor in layout.tensors
            if tensor.name not in hashed_names
        },
        hashed_parents={name: np.full(4, parent_value, np.float32) for name in hashed_names},
        step_scales=[1.0] * len(layout.tensors),
        delta=np.full(layout.parameter_count, delta, np.float32),
        parent_factors=[1.0] * len(layout.tensors),
        thread_count=3,
    )


def test_momentum_follows_its_formula_bit_for_bit():
    delta, previous = np.random.default_rng(0).normal(size=(2, 300_001)).astype(np.float32)
    velocity = np.float32(0.9) * previous + delta
    step = create_step(create_layout(len(delta)), delta)
    NesterovMomentum(0.9, learning_rate=0.7).transform_step(step, {"momentum": previous})
    assert step.delta.tobytes() == ((delta + np.float32(0.9) * velocity) * np.float32(0.7)).tobytes()
    assert previous.tobytes() == velocity.tobytes()


def test_a_non_finite_step_refuses_the_round():
    step = create_step(create_layout(4), 3e38)
    with pytest.raises(RoundRefusedError) as error:
        NesterovMomentum(0.9, learning_rate=1).transform_step(step, {"momentum": step.delta.copy()})
    assert error.value.reason == RefusalReason.NON_FINITE_AGGREGATE


def test_weight_decay_spares_unquantized_tensors_and_matrices_that_do_not_train():
    step = create_step(create_layout(*[2] * 5), np.repeat([1, 1, 0, 0, 1e-4], 2))
    WeightDecay(0.25).transform_step(step, {})
    assert step.parent_factors[:4] == [0.75, 1, 1, 1]
    assert 0.99 < step.parent_factors[4] < 1


def test_weight_decay_accepts_a_zero_matrix():
    step = create_step(create_layout(4), 1, parent_value=0)
    WeightDecay(0.25).transform_step(step, {})
    assert step.parent_factors == [1]


def test_a_hashed_matrix_has_no_decay_and_no_momentum_from_an_earlier_subspace():
    step, velocity = create_step(create_layout(1, 1, 1), 0, hashed_names=["tensor0"]), np.ones(3, np.float32)
    NesterovMomentum(0.5, learning_rate=4).transform_step(step, {"momentum": velocity})
    assert step.delta.tolist() == [0, 1, 1]
    step.delta[0] = 1
    WeightDecay(0.25).transform_step(step, {})
    assert step.parent_factors == [1, 1, 0.75]


def test_the_hashed_gain_applies_only_to_hashed_matrices():
    step = create_step(create_layout(1, 1, 1), 1, hashed_names=["tensor0"])
    HashedGain(2).transform_step(step, {})
    assert step.delta.tolist() == [2, 1, 1]


def create_block_step(delta, hashed_names=("gated_expansion", "gated_projection")):
    layout = create_layout(1)
    names = "input_weight", "gated_expansion", "gated_projection"
    layout = replace(layout, tensors=tuple(replace(layout.tensors[0], name=name) for name in names))
    return create_step(layout, delta, hashed_names=hashed_names)


@pytest.mark.parametrize(("factor", "delta", "expected"), [(1, 1, 0.75), (0.5, 1, 0.875), (1, 0, 1)])
def test_a_hashed_projection_decays_by_its_factor_while_it_trains(factor, delta, expected):
    step = create_block_step(delta)
    WeightDecay(0.25, projection_factor=factor).transform_step(step, {})
    assert step.parent_factors[1:] == [1, expected]


def test_the_input_gain_scales_the_step_and_the_decay_only_before_a_hashed_block():
    for step, expected in (create_block_step(1), 0.5), (create_block_step(1, hashed_names=()), 1):
        step.parent_factors = [0.75] * 3
        InputGain(0.5).transform_step(step, {})
        assert step.delta.tolist() == [expected, 1, 1]
        assert step.parent_factors == [1 - 0.25 * expected, 0.75, 0.75]


def test_a_round_without_an_encoder_sum_keeps_the_trust_radius():
    region, state = TrustRegion(1, rate=1, is_trained=True), {"last_delta": np.full(4, 0.1, np.float32)}
    region.transform_step(create_step(create_layout(4), 0), state)
    region.transform_step(step := create_step(create_layout(4), 0.1), state)
    assert step.delta == pytest.approx(0.1)
