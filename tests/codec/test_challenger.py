"""A challenger trains inside a version, whose own encoder and heads stay as they are."""

import numpy as np
import pytest

from mtfed.codec import (
    UNCHANGED_STEP,
    Model,
    apply_step,
    create_initial_model,
    hash_model,
    parse_model,
    serialize_model,
)
from mtfed.codec.challenger import ChallengerStep, encode_challenger_step
from mtfed.codec.step import amend_step
from mtfed.protocol.definition import Layout, TensorSpec
from mtfed.protocol.errors import FormatError

LAYOUT = Layout(
    tensors=(TensorSpec(name="weight", shape=(4, 3), is_quantized=True, initial_bound=1),), head_size=4
)
INCUMBENT = Model(np.arange(12, dtype=np.float32), {"death": np.ones(4, np.float32)})
NEW_HEADS = {"death": np.full(4, 2, np.float32), "stay": np.full(4, 3, np.float32)}


def apply_action(model, action, values=None, **fields):
    return apply_step(LAYOUT, model, encode_challenger_step(ChallengerStep(action=action, **fields), values))


def train_challenger():
    return apply_step(
        LAYOUT,
        apply_action(INCUMBENT, "seed", seed=7),
        amend_step(LAYOUT, UNCHANGED_STEP, heads=NEW_HEADS, linear_paths={}),
    )


def test_a_challenger_starts_from_a_seed_from_values_or_from_the_incumbent():
    model, initial = train_challenger(), create_initial_model(LAYOUT, 7)
    assert hash_model(apply_action(model, "seed", seed=7).challenger) == hash_model(initial)
    assert hash_model(apply_action(model, "values", initial.encoder).challenger) == hash_model(initial)
    assert hash_model(apply_action(model, "copy").challenger) == hash_model(INCUMBENT)


def test_a_step_changes_only_the_challenger_and_a_discard_restores_the_model_hash():
    model = train_challenger()
    assert (model.heads["death"][0], model.challenger.heads["death"][0]) == (1, 2)
    assert apply_step(LAYOUT, model, UNCHANGED_STEP) is model
    assert hash_model(apply_action(model, "discard")) == hash_model(INCUMBENT) != hash_model(model)


def test_a_promotion_replaces_the_encoder_and_the_heads_together():
    model = train_challenger()
    assert hash_model(apply_action(model, "promote")) == hash_model(model.challenger)
    promoted = apply_action(model, "promote", removed_tasks=("stay",))
    assert list(promoted.heads) == ["death"]


def test_a_step_after_a_promotion_applies_to_the_promoted_model():
    model = train_challenger()
    step = amend_step(LAYOUT, UNCHANGED_STEP, heads={"death": 3 * INCUMBENT.heads["death"]}, linear_paths={})
    promoted = apply_step(LAYOUT, model, encode_challenger_step(ChallengerStep(action="promote")) + step)
    assert hash_model(promoted) == hash_model(apply_step(LAYOUT, model.challenger, step))
    with pytest.raises(FormatError, match="challenger step"):
        apply_step(LAYOUT, model, encode_challenger_step(ChallengerStep(action="discard")) + step)


def test_a_snapshot_has_the_challenger():
    data = serialize_model(train_challenger())
    model = parse_model(LAYOUT, data)
    assert serialize_model(model) == data and model.challenger.heads.keys() == NEW_HEADS.keys()
    with pytest.raises(FormatError, match="truncated"):
        parse_model(LAYOUT, data[:-1])


def test_a_nested_challenger_is_refused():
    model = Model(INCUMBENT.encoder, {}, challenger=train_challenger())
    with pytest.raises(FormatError, match="challenger of its own"):
        parse_model(LAYOUT, serialize_model(model))


@pytest.mark.parametrize("action", ["promote", "discard"])
def test_a_version_without_a_challenger_has_none_to_end(action):
    with pytest.raises(FormatError, match="no challenger"):
        apply_action(INCUMBENT, action)
