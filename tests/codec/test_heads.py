"""Heads with several outputs, in steps, snapshots and migrations."""

import numpy as np
import pytest

from mtfed import codec
from mtfed.codec.framing import encode_header
from mtfed.codec.migration import IndexRun, Migration, TensorMapping, migrate_heads
from mtfed.protocol.definition import ModelSpecification, Subspace
from mtfed.protocol.errors import FormatError
from tests.codec.samples import SMALL_LAYOUT, create_delta

HEADS = {"stage": np.arange(15, dtype=np.float32).reshape(3, 5), "death": np.ones(5, np.float32)}
PARENT = codec.create_initial_model(SMALL_LAYOUT, 0)


def encode_step(training_heads):
    return codec.encode_step(
        SMALL_LAYOUT,
        subspace=Subspace(),
        coefficients=create_delta(SMALL_LAYOUT),
        parent_factors=[1] * len(SMALL_LAYOUT.tensors),
        heads=HEADS,
        training_heads=training_heads,
        sign_seed=b"",
        bits=2,
    )


def test_a_stored_step_of_version_4_replaces_heads_and_discards_the_pending_change():
    parent, head = codec.apply_step(SMALL_LAYOUT, PARENT, encode_step(HEADS)), np.full(5, 2, np.float32)
    model = codec.apply_step(
        SMALL_LAYOUT, parent, b"MTFS\x04" + encode_header({"tasks": ["death"]}) + head.tobytes()
    )
    assert model.heads["death"].tolist() == model.training_heads["death"].tolist() == head.tolist()
    assert model.encoder is parent.encoder and parent.pending_change and not model.pending_change


def test_each_head_keeps_its_outputs_through_a_step_and_a_snapshot():
    model = codec.apply_step(SMALL_LAYOUT, PARENT, encode_step(HEADS))
    parsed = codec.parse_model(SMALL_LAYOUT, codec.serialize_model(model))
    assert codec.hash_model(parsed) == codec.hash_model(model)
    for heads in (parsed.heads, parsed.training_heads):
        assert codec.split_head(heads["stage"]).bias.tolist() == [4, 9, 14]
        assert codec.split_head(heads["death"]).weights.tolist() == [[1, 1, 1, 1]]


def test_a_training_head_must_have_the_outputs_of_its_head():
    with pytest.raises(FormatError, match=r"head 'stage' has shape \(2, 5\), expected \(3, 5\)"):
        encode_step(HEADS | {"stage": HEADS["stage"][:2]})


def test_a_migration_gives_each_output_its_own_removed_terms():
    specification = ModelSpecification(
        format_version=3,
        encoder="small",
        features=(),
        layout=SMALL_LAYOUT,
        is_pretrained=False,
        constants_hash=None,
        constants=b"",
    )
    migration = Migration(
        base_specification_version=0,
        specification=specification,
        mapping=TensorMapping(source_layout=SMALL_LAYOUT, runs={}),
        fills={},
        seed=0,
        head_runs=(IndexRun(1, 1, 4),),
        removed_outputs=(2.0,),
    )
    head = codec.split_head(migrate_heads(migration, HEADS)["stage"])
    assert head.weights.tolist() == [[0, 1, 2, 3], [0, 6, 7, 8], [0, 11, 12, 13]]
    assert head.bias.tolist() == [4, 9 + 2 * 5, 14 + 2 * 10]
