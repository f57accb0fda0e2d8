import os
import struct
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from mtfed import codec
from mtfed.codec.subspace import reduce_layout
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.definition import Subspace
from mtfed.protocol.errors import FormatError, VerificationError
from tests.codec import reference
from tests.codec.samples import (
    LARGE_LAYOUT,
    SMALL_LAYOUT,
    VERSION_2_DIRECTORY,
    create_delta,
    create_layout,
    create_uneven_delta,
    encode_step,
)
from tests.support.records import create_version_record

GOLDEN_MODEL_HASH = "004fb061ab7098f5eee88d2d7142100f0da04169cf6772eab65b765b4df78108"
VERSION_2_MODEL_HASH = "daa71cdcfb905f1ac1f7e2da22731b7d64daaff73e3fee7b450a2a5bca46aa7d"
"""If either changes, stored steps no longer rebuild their versions: raise the format version instead."""


def build_golden_model():
    """Apply five steps whose inputs come from the hash stream, and check each against the reference."""
    model = codec.create_initial_model(LARGE_LAYOUT, 7)
    assert model.encoder.tobytes() == reference.create_initial_encoder(LARGE_LAYOUT, 7).tobytes()
    for index, bits in enumerate([0.02, 0.3, 0.7, 32, 0.02]):
        shapes = {"tensor2": (999 - 200 * index, 800 - 90 * index)}
        reduced_layout = reduce_layout(LARGE_LAYOUT, Subspace(shapes=shapes))
        step = encode_step(LARGE_LAYOUT, create_uneven_delta(reduced_layout, index), bits=bits, shapes=shapes)
        fields = {
            name: getattr(model, name) for name in ("encoder", "heads", "training_heads", "pending_change")
        }
        expected = codec.Model(*reference.apply_step(LARGE_LAYOUT, step, **fields))
        model = codec.apply_step(LARGE_LAYOUT, model, step, thread_count=index + 1)
        assert codec.serialize_model(model) == codec.serialize_model(expected)
    return model


def test_versions_match_the_reference_and_the_golden_hash():
    assert codec.hash_model(build_golden_model()) == GOLDEN_MODEL_HASH


@pytest.mark.parametrize(
    ("name", "layout", "expected_hash"),
    [
        ("small", SMALL_LAYOUT, "14f3a3dec6c55e50a0c5ab566508179a59feabf6a70700f8cf1f7a51f0409fee"),
        (
            "large",
            create_layout(300_001, 33, 800_000, 17),
            "dd970d7ca867136e0923f42b9c52d879839732bc058a49ef1f47a6cc9d8b7644",
        ),
    ],
)
def test_the_version_1_steps_of_the_first_release_rebuild_their_versions(name, layout, expected_hash):
    model = codec.create_initial_model(layout, 7)
    for path in sorted(VERSION_2_DIRECTORY.glob(f"{name}-*.step")):
        model = codec.apply_step(layout, model, path.read_bytes(), thread_count=2)
    assert codec.hash_model(model) == expected_hash


def test_the_version_2_steps_of_the_second_release_rebuild_their_versions():
    """They differ in their preamble, and have no subspace. The hash is the golden one of that release."""
    model = codec.create_initial_model(LARGE_LAYOUT, 7)
    for index, bits in enumerate([0.02, 0.3, 0.7, 32, 0.02]):
        step = encode_step(LARGE_LAYOUT, create_uneven_delta(LARGE_LAYOUT, index), bits=bits)
        change = codec.apply_step(LARGE_LAYOUT, model, step).pending_change
        header_end = 4 + struct.unpack_from("<I", change)[0]
        fields = msgspec.msgpack.decode(change[4:header_end])
        del fields["subspace"]
        header = msgspec.msgpack.encode(fields)
        parts = [
            b"MTFS\2",
            step[5 : -len(change)],
            struct.pack("<I", len(header)),
            header,
            change[header_end:],
        ]
        model = codec.apply_step(LARGE_LAYOUT, model, b"".join(parts))
    assert codec.hash_model(model) == VERSION_2_MODEL_HASH


def test_the_step_of_a_validation_round_keeps_the_model_and_its_pending_change():
    step = encode_step(SMALL_LAYOUT, create_delta(SMALL_LAYOUT))
    model = codec.apply_step(SMALL_LAYOUT, codec.create_initial_model(SMALL_LAYOUT, 0), step)
    unchanged = codec.apply_step(SMALL_LAYOUT, model, codec.UNCHANGED_STEP)
    assert unchanged.pending_change and codec.hash_model(unchanged) == codec.hash_model(model)


def test_golden_hash_holds_without_simd_extensions(tmp_path):
    script = (
        "from tests.codec import test_step; test_step.test_versions_match_the_reference_and_the_golden_hash()"
    )
    overrides = {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": "", "NUMBA_CACHE_DIR": str(tmp_path)}
    result = subprocess.run(
        [sys.executable, "-c", script], env=os.environ | overrides, cwd=Path(__file__).parents[2]
    )
    assert result.returncode == 0


def test_a_step_replaces_its_heads_at_once_and_changes_the_encoder_one_version_later():
    encoder, delta = create_delta(SMALL_LAYOUT), create_delta(SMALL_LAYOUT, 1)
    stale_head = np.array([-0.0, 1, 2, 3, 4], np.float32)
    parent = codec.Model(encoder, {"a": encoder[:5], "stale": stale_head}, {"stale": 2 * stale_head})
    snapshot = codec.serialize_model(parent)
    step = encode_step(SMALL_LAYOUT, delta, tasks=["a", "new"], bits=32, parent_factors=[0.5, 1, 0.5, 1])
    model = codec.apply_step(SMALL_LAYOUT, parent, step)
    assert np.array_equal(model.encoder, encoder)
    assert np.array_equal([model.heads["a"], model.heads["new"]], [delta[:5], delta[1:6]])
    assert np.array_equal(model.training_heads["a"], delta[4::-1])
    assert model.heads["stale"].tobytes() == stale_head.tobytes()
    assert model.training_heads["stale"].tobytes() == (2 * stale_head).tobytes()

    expected = np.where(reference.get_quantized_mask(SMALL_LAYOUT), encoder / 2, encoder) + delta
    assert np.array_equal(codec.compute_training_encoder(SMALL_LAYOUT, model), expected)
    assert np.array_equal(codec.apply_step(SMALL_LAYOUT, model, step).encoder, expected)
    assert codec.serialize_model(parent) == snapshot


@pytest.mark.parametrize("index", [0, 5001])
def test_a_pending_change_that_overflows_is_refused(index):
    encoder = np.zeros(SMALL_LAYOUT.parameter_count, np.float32)
    encoder[index] = 3e38
    step = encode_step(SMALL_LAYOUT, encoder, bits=1)
    model = codec.apply_step(SMALL_LAYOUT, codec.Model(encoder, {}), step)
    with pytest.raises(FormatError, match="encoder after the step has a non-finite value"):
        codec.apply_step(SMALL_LAYOUT, model, step)


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("part", ["coefficients", "heads", "training_heads"])
def test_a_non_finite_value_is_never_encoded(part, value):
    delta = create_delta(SMALL_LAYOUT)
    parts = {
        "coefficients": delta,
        "heads": {"a": delta[:5].copy()},
        "training_heads": {"a": delta[:5].copy()},
    }
    (delta if part == "coefficients" else parts[part]["a"])[0] = value
    with pytest.raises(FormatError, match="non-finite"):
        codec.encode_step(
            SMALL_LAYOUT, subspace=Subspace(), parent_factors=[1] * 4, sign_seed=b"", bits=1, **parts
        )


def test_a_pending_change_needs_one_factor_per_tensor():
    step = encode_step(SMALL_LAYOUT, create_delta(SMALL_LAYOUT), parent_factors=[1])
    model = codec.apply_step(SMALL_LAYOUT, codec.create_initial_model(SMALL_LAYOUT, 0), step)
    with pytest.raises(FormatError, match="1 factors, expected 4"):
        codec.compute_training_encoder(SMALL_LAYOUT, model)


def test_a_snapshot_has_version_2_only_with_training_state_and_its_hash_covers_that_state():
    step = encode_step(SMALL_LAYOUT, create_delta(SMALL_LAYOUT))
    model = codec.apply_step(SMALL_LAYOUT, codec.create_initial_model(SMALL_LAYOUT, 0), step)
    variants = [
        model,
        replace(model, pending_change=b""),
        replace(model, training_heads={}),
        codec.Model(model.encoder, model.heads),
    ]
    snapshots = [codec.serialize_model(variant) for variant in variants]
    assert [snapshot[4] for snapshot in snapshots] == [2, 2, 2, 1]
    assert len(set(snapshots)) == len(variants)
    for variant, snapshot in zip(variants, snapshots, strict=True):
        np.testing.assert_equal(vars(codec.parse_model(SMALL_LAYOUT, snapshot)), vars(variant))
        assert codec.hash_model(variant) == hash_bytes(snapshot)


def test_verified_step_checks_both_hashes():
    parent = codec.create_initial_model(SMALL_LAYOUT, 0)
    step = encode_step(SMALL_LAYOUT, create_delta(SMALL_LAYOUT))
    record = create_version_record(
        1,
        model_hash=codec.hash_model(codec.apply_step(SMALL_LAYOUT, parent, step)),
        step_hash=hash_bytes(step),
        step_size=len(step),
    )
    assert (
        codec.hash_model(codec.apply_verified_step(SMALL_LAYOUT, parent, step, record)) == record.model_hash
    )
    with pytest.raises(VerificationError, match="step of version 1"):
        codec.apply_verified_step(
            SMALL_LAYOUT, parent, step, msgspec.structs.replace(record, step_hash="0" * 64)
        )
    with pytest.raises(VerificationError, match="model hash"):
        codec.apply_verified_step(SMALL_LAYOUT, codec.create_initial_model(SMALL_LAYOUT, 1), step, record)


def test_snapshot_round_trips_whatever_the_order_of_heads():
    encoder = create_delta(SMALL_LAYOUT)
    model = codec.Model(encoder, {"死亡 [率]": encoder[:5], "a": encoder[5:10]})
    snapshot = codec.serialize_model(model)
    parsed = codec.parse_model(SMALL_LAYOUT, snapshot)
    assert codec.hash_model(parsed) == codec.hash_model(model) == hash_bytes(snapshot)
    assert np.array_equal(codec.get_head(SMALL_LAYOUT, parsed, "死亡 [率]"), encoder[:5])
    assert np.array_equal(codec.get_head(SMALL_LAYOUT, parsed, "absent"), np.zeros(5))
    with pytest.raises(FormatError, match="9010 parameters, expected 1102052"):
        codec.parse_model(LARGE_LAYOUT, snapshot)


def test_sign_seeds_differ_by_seed_round_and_direction():
    arguments = [(1, 11, "uplink"), (11, 1, "uplink"), (1, 1, "uplink"), (1, 1, "downlink")]
    assert len({codec.derive_sign_seed(*argument) for argument in arguments}) == 4
