"""A linear path stays with its head: in steps, snapshots, exports and migrations."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed import codec
from mtfed.codec.linear_paths import FILTER_COUNT, LIMIT_INDEX, create_path
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.inference.export import export_model, load_export
from mtfed.protocol.errors import FormatError
from tests.learning.linear_sites import (
    CODE_COUNT,
    REGRESSION,
    create_federation,
    create_migrated_version,
    create_rows,
    define_value,
)

ROWS = create_rows(200, {"days": define_value(0)}, seed=0)


@pytest.fixture
def federation(tmp_path):
    """Its head is zero, and its path predicts the second code's value, within 2."""
    federation = create_federation(tmp_path, {"days": REGRESSION}, [ROWS, ROWS])
    layout, path = federation.definition.layout, create_path(2, CODE_COUNT)
    path[0, FILTER_COUNT], path[0, LIMIT_INDEX], path[1] = 1 / 1.95, 2, 1
    heads = {"days": np.zeros(layout.head_size, np.float32)}
    step = codec.amend_step(layout, codec.UNCHANGED_STEP, heads=heads, linear_paths={"days": path})
    federation.model = codec.apply_step(layout, federation.model, step)
    return federation


def predict_days(definition, model, features):
    return compute_outputs(load_encoder(definition, device="cpu"), model, ["days"], features)[:, 0]


def test_the_first_row_predicts_within_its_limit(federation):
    outputs = predict_days(federation.definition, federation.model, ROWS.features)
    np.testing.assert_allclose(outputs, ROWS.features[:, 1, 0].clip(-2, 2), atol=1e-5)


def test_a_snapshot_and_an_export_keep_the_path(federation, tmp_path):
    definition, model = federation.definition, federation.model
    model_hash = codec.hash_model(model)
    assert model_hash != codec.hash_model(dataclasses.replace(model, linear_paths={}))
    assert codec.hash_model(codec.parse_model(definition.layout, codec.serialize_model(model))) == model_hash
    manifest = replace(federation.manifest, model_hash=model_hash)
    export_model(tmp_path / "model", definition=definition, manifest=manifest, model=model)
    assert codec.hash_model(load_export(tmp_path / "model").model) == model_hash


def test_a_path_without_rows_removes_the_path(federation):
    layout, paths = federation.definition.layout, {"days": create_path(0, CODE_COUNT)}
    step = codec.amend_step(layout, codec.UNCHANGED_STEP, heads={}, linear_paths=paths)
    assert not codec.apply_step(layout, federation.model, step).linear_paths


def test_a_truncated_path_is_refused(federation):
    with pytest.raises(FormatError, match="truncated"):
        codec.parse_model(federation.definition.layout, codec.serialize_model(federation.model)[:100])


def test_a_migration_moves_the_weights_with_their_codes(federation, tmp_path):
    _, model = create_migrated_version(federation, tmp_path)
    definition = federation.definition.apply_specification(model.specification)
    np.testing.assert_allclose(
        predict_days(definition, model, ROWS.features[:, ::-1]),
        predict_days(federation.definition, federation.model, ROWS.features),
        atol=1e-5,
    )
