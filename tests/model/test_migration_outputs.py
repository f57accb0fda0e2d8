"""A migration counts as preserving only if every output of the whole model stays."""

import dataclasses

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from mtfed import codec
from mtfed.codec.linear_paths import LIMIT_INDEX, create_path
from mtfed.codec.migration import encode_migration
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.protocol.code_selection import PATH_LIMITS, PRIMARY_LIMITS
from tests.model.test_migration import MODULE, Federation

OUTPUT_COUNT = 3


def create_federation(directory, *, path_row_count=1, codes="abcde"):
    """Its model also has a head with several outputs, and each output has a linear path."""
    federation, generator = Federation(directory, "small", format_version=5), np.random.default_rng(0)
    federation.migrate_model(codes)
    heads = dict(federation.model.heads)
    heads["stage"] = generator.normal(size=(OUTPUT_COUNT, len(heads["sepsis"]))).astype(np.float32)
    paths = {
        "sepsis": create_path(path_row_count, len(codes)),
        "stage": create_path(OUTPUT_COUNT * path_row_count, len(codes)),
    }
    for path in paths.values():
        path[:] = 0.1 * generator.normal(size=path.shape)
        path[:, LIMIT_INDEX] = 10
    federation.model = dataclasses.replace(federation.model, heads=heads, linear_paths=paths)
    return federation


def compute_all_outputs(federation):
    encoder = load_encoder(federation.get_definition(), device="cpu")
    return compute_outputs(encoder, federation.model, ["sepsis", "stage"], federation.get_rows().numpy())


@pytest.mark.parametrize("path_row_count", [1, 8])
@pytest.mark.parametrize("codes", ["abcdex", "xedcba"])
def test_every_output_keeps_its_linear_path(tmp_path, codes, path_row_count):
    federation = create_federation(tmp_path, path_row_count=path_row_count)
    expected = compute_all_outputs(federation)
    planned = federation.migrate_model(codes)
    np.testing.assert_allclose(compute_all_outputs(federation), expected, atol=1e-3)
    assert planned.changed_tasks == []


def test_a_stored_step_of_version_3_keeps_only_the_first_path(tmp_path):
    federation = create_federation(tmp_path)
    parent = federation.model
    step = encode_migration(replace(federation.migrate_model("abcde").migration, keeps_output_paths=UNSET))
    model = codec.apply_step(federation.initial_definition.layout, parent, b"MTFG\x03" + step[5:])
    np.testing.assert_array_equal(model.linear_paths["stage"], parent.linear_paths["stage"][:1])


def test_a_code_that_leaves_the_linear_paths_is_reported(tmp_path):
    """The codes are inserted after the primary ones, so the encoder's outputs are preserved."""
    codes = [f"code-{index}" for index in range(PRIMARY_LIMITS.with_value + 10)]
    federation = create_federation(tmp_path, codes=codes)
    added_codes = [f"added-{index}" for index in range(PATH_LIMITS.with_value)]
    planned = federation.migrate_model(codes[:-10] + added_codes + codes[-10:])
    assert (planned.output_error, planned.changed_tasks) == (0, ["sepsis", "stage"])


def test_a_removed_code_is_reported(tmp_path):
    assert create_federation(tmp_path).migrate_model("abcd").changed_tasks == ["sepsis", "stage"]


@pytest.mark.parametrize("is_freezing", [True, False])
def test_freezing_or_unfreezing_a_layer_keeps_its_weights(tmp_path, is_freezing):
    encoders = [f"{MODULE}:TwoLayers", f"{MODULE}:FrozenFirstLayer"][:: 1 if is_freezing else -1]
    federation = Federation(tmp_path, encoders[0])
    expected = federation.compute_outputs()[0]
    planned = federation.migrate_model("abcde", encoders[1])
    np.testing.assert_allclose(federation.compute_outputs()[0], expected, atol=1e-4)
    assert (planned.output_error, planned.changed_tasks) == (0, [])
