"""Expanding a pending change, and doing so once for each version."""

import numpy as np
import pytest

from mtfed import codec
from mtfed.codec.hash_stream import read_hash_stream
from mtfed.codec.subspace import add_coefficients, reduce_layout
from mtfed.protocol.definition import Layout, Subspace, TensorSpec
from mtfed.protocol.errors import FormatError

LAYOUT = Layout(
    tensors=(
        TensorSpec(name="bias", shape=(5,), is_quantized=False),
        TensorSpec(name="weight", shape=(1, 9001, 130), is_quantized=True),
    ),
    head_size=1,
)


def create_inputs(shape):
    subspace, generator = Subspace(seed=b"seed", shapes={"weight": shape}), np.random.default_rng(0)
    sizes = reduce_layout(LAYOUT, subspace).parameter_count, LAYOUT.parameter_count
    return subspace, *(generator.standard_normal(size, np.float32) for size in sizes)


def expand_rows(rows, axis, size):
    if len(rows) == size:
        return rows
    buckets = np.arange(size) % len(rows)
    bits = np.frombuffer(read_hash_stream(b"seedweight" + bytes([axis]), 0, size), np.uint8) & 1
    weights = (1 - 2.0 * bits) / np.sqrt(np.bincount(buckets))[buckets]
    return weights.astype(np.float32)[:, None] * rows[buckets]


@pytest.mark.parametrize("thread_count", [1, 3])
@pytest.mark.parametrize("shape", [(1, 1), (131, 130), (9001, 7), (5000, 128)])
def test_the_expansion_has_the_bits_of_the_formula(shape, thread_count):
    subspace, coefficients, parent = create_inputs(shape)
    matrix = expand_rows(expand_rows(coefficients[5:].reshape(shape).T, 1, 130).T, 0, 9001)
    expected = np.r_[coefficients[:5] + parent[:5], matrix.ravel() + np.float32(0.9) * parent[5:]]
    actual = add_coefficients(LAYOUT, subspace, coefficients, parent, [1, 0.9], thread_count=thread_count)
    assert actual.tobytes() == expected.tobytes()


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("index", [0, 5000, -1])
def test_a_non_finite_result_is_refused(index, value):
    subspace, coefficients, parent = create_inputs((131, 130))
    parent[index] = value
    with pytest.raises(FormatError, match="non-finite"):
        add_coefficients(LAYOUT, subspace, coefficients, parent, [1, 1])


def test_the_next_version_takes_over_the_training_encoder():
    subspace, coefficients, parent = create_inputs((131, 130))
    step = codec.encode_step(
        LAYOUT,
        subspace=subspace,
        coefficients=coefficients,
        parent_factors=[1, 1],
        heads={},
        training_heads={},
        sign_seed=b"",
        bits=2,
    )
    model = codec.apply_step(LAYOUT, codec.Model(parent, {}), step)
    training_encoder = codec.compute_training_encoder(LAYOUT, model)
    assert codec.apply_step(LAYOUT, model, step).encoder is training_encoder
    recomputed = codec.compute_training_encoder(LAYOUT, model)
    assert recomputed is not training_encoder
    assert recomputed.tobytes() == training_encoder.tobytes()
