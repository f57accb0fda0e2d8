import multiprocessing

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from mtfed import codec
from mtfed.codec import kernels
from mtfed.codec.hash_stream import generate_sign_bits
from mtfed.protocol.definition import Layout, TensorSpec
from mtfed.protocol.errors import ConfigurationError, FormatError
from tests.codec import reference
from tests.codec.samples import (
    LARGE_LAYOUT,
    SIGN_SEED,
    SMALL_LAYOUT,
    create_delta,
    create_layout,
    decode_delta,
    encode_delta,
)


def compute_projection(decoded, delta):
    """The component of `decoded` along `delta`: exactly 1 for the unbiased scale."""
    delta = delta.astype(np.float64)
    return (decoded @ delta) / (delta @ delta)


@pytest.mark.parametrize(
    ("bits", "expected_error"), [(0.24, 4.15), (0.57, 1.40), (1, 0.554), (2, 0.102), (3, 0.0241)]
)
def test_rate_and_error_on_the_wire(bits, expected_error):
    delta = create_delta(LARGE_LAYOUT)
    payload = encode_delta(LARGE_LAYOUT, delta, bits)
    assert 8 * len(payload) / delta.size == pytest.approx(bits, rel=0.025)
    error = np.mean(np.square(decode_delta(LARGE_LAYOUT, payload) - delta)) / np.mean(np.square(delta))
    assert error == pytest.approx(expected_error, rel=0.02)


@pytest.mark.parametrize("bits", [0.24, 0.57, 2])
@pytest.mark.parametrize("density", [1, 0.03, 0.001])
def test_mean_over_signs_converges_to_the_delta(bits, density):
    delta = create_delta(SMALL_LAYOUT)
    delta[np.random.default_rng(1).random(delta.size) > density] = 0
    errors = []
    for round_number in range(1000):
        sign_seed = codec.derive_sign_seed(0, round_number, "uplink")
        payload = codec.encode_delta(SMALL_LAYOUT, delta, sign_seed=sign_seed, bits=bits)
        errors.append(codec.decode_delta(SMALL_LAYOUT, payload, sign_seed=sign_seed) - delta)
    # Without bias, the squared error of the mean is the mean squared error divided by the sample count.
    assert np.mean(np.square(np.mean(errors, axis=0))) < 1.15 * np.mean(np.square(errors)) / len(errors)


@pytest.mark.parametrize("bits", [0.1, 0.57, 2, 7])
@pytest.mark.parametrize("nonzero_count", [1, 2, 3, 5, 16])
def test_sparse_blocks_are_kept_at_the_nominal_rate(bits, nonzero_count):
    layout = create_layout(200 * 4096)
    generator = np.random.default_rng(nonzero_count)
    blocks = np.zeros((200, 4096), np.float32)
    for block in blocks:
        block[generator.choice(4096, nonzero_count, replace=False)] = generator.choice([-1, 1], nonzero_count)
    payload = encode_delta(layout, blocks.ravel(), bits)
    assert 8 * len(payload) / blocks.size <= 1.08 * bits
    for decoded, block in zip(decode_delta(layout, payload).reshape(blocks.shape), blocks, strict=True):
        assert compute_projection(decoded, block) == pytest.approx(1, abs=1e-4)


@pytest.mark.parametrize("bits", [0.1, 0.57])
def test_delta_that_rotates_to_a_flat_vector_is_kept_within_the_size_bound(bits):
    layout = create_layout(40 * 4096)
    delta = (np.random.default_rng(0).integers(-1, 2, layout.parameter_count)).astype(np.float32)
    kernels.invert_rotation(delta, generate_sign_bits(SIGN_SEED, 0, delta.size))
    payload = encode_delta(layout, delta, bits)
    assert 1.5 * delta.size / 8 < len(payload) <= codec.get_maximum_delta_size(layout, bits)
    assert compute_projection(decode_delta(layout, payload), delta) == pytest.approx(1, abs=1e-4)


def test_zero_delta_decodes_to_exact_zeros():
    payload = encode_delta(LARGE_LAYOUT, np.zeros(LARGE_LAYOUT.parameter_count, np.float32))
    assert len(payload) < 2000
    assert codec.measure_delta_norm(LARGE_LAYOUT, payload) == 0
    assert not decode_delta(LARGE_LAYOUT, payload).any()


@pytest.mark.parametrize("scale", [1e-39, 1e-30, 1e-8, 1e20, 1e36])
def test_any_magnitude_is_encoded_alike(scale):
    delta = create_delta(SMALL_LAYOUT) * np.float32(scale)
    payload = encode_delta(SMALL_LAYOUT, delta, 2)
    assert compute_projection(decode_delta(SMALL_LAYOUT, payload), delta) == pytest.approx(1, abs=1e-3)
    norm = np.linalg.norm(delta.astype(np.float64))
    assert codec.measure_delta_norm(SMALL_LAYOUT, payload) / norm == pytest.approx(1.05, abs=0.01)


@settings(derandomize=True, deadline=None, max_examples=100, database=None)
@given(
    sizes=strategies.lists(strategies.sampled_from([1, 2, 4095, 4096, 4097, 9000]), min_size=1, max_size=5),
    bits=strategies.floats(0.1, 32),
)
def test_any_layout_and_rate_round_trips(sizes, bits):
    layout = create_layout(*sizes)
    delta = create_delta(layout)
    payload = encode_delta(layout, delta, bits)
    decoded = decode_delta(layout, payload)
    mask = reference.get_quantized_mask(layout)
    assert np.array_equal(decoded[~mask], delta[~mask])
    assert compute_projection(decoded[mask], delta[mask]) == pytest.approx(1, abs=1e-4)
    assert (
        len(payload) <= codec.get_maximum_delta_size(layout, bits) <= codec.get_maximum_delta_size(layout, 32)
    )
    assert codec.measure_delta_norm(layout, payload) >= 0.9999 * np.linalg.norm(decoded)


def test_layout_without_quantized_tensors_is_exact():
    layout = Layout(tensors=(TensorSpec(name="bias", shape=(3,), is_quantized=False),), head_size=1)
    delta = create_delta(layout)
    assert np.array_equal(decode_delta(layout, encode_delta(layout, delta)), delta)


def test_32_bits_is_exact():
    delta = create_delta(SMALL_LAYOUT)
    assert np.array_equal(decode_delta(SMALL_LAYOUT, encode_delta(SMALL_LAYOUT, delta, 32)), delta)


def test_norm_is_that_of_the_decoded_delta():
    layout = create_layout(3 * 4096, 10)
    for bits in (0.24, 2, 32):
        payload = encode_delta(layout, create_delta(layout), bits)
        expected = np.linalg.norm(decode_delta(layout, payload))
        assert codec.measure_delta_norm(layout, payload) == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize("bits", [0.1, 0.57, 2, 7, 32])
def test_decoding_matches_the_reference(bits):
    payload = encode_delta(LARGE_LAYOUT, create_delta(LARGE_LAYOUT), bits)
    expected = reference.decode_delta(LARGE_LAYOUT, payload, SIGN_SEED)
    assert decode_delta(LARGE_LAYOUT, payload).tobytes() == expected.tobytes()


def encode_before_and_after_fork():
    delta = create_delta(LARGE_LAYOUT)
    payload = encode_delta(LARGE_LAYOUT, delta, thread_count=4)
    with multiprocessing.get_context("fork").Pool(1) as pool:
        assert pool.apply(encode_delta, (LARGE_LAYOUT, delta), {"thread_count": 2}) == payload
    assert encode_delta(LARGE_LAYOUT, delta) == payload


def test_threads_do_not_change_the_payload_and_survive_a_fork():
    process = multiprocessing.get_context("spawn").Process(target=encode_before_and_after_fork)
    process.start()
    process.join()
    assert process.exitcode == 0


@pytest.mark.parametrize("bits", [0.57, 32])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("index", [0, 5001, -1])
def test_non_finite_delta_is_refused(bits, value, index):
    delta = create_delta(SMALL_LAYOUT)
    delta[index] = value
    with pytest.raises(FormatError, match="non-finite"):
        encode_delta(SMALL_LAYOUT, delta, bits)


def test_wrong_shape_and_rate_are_refused():
    with pytest.raises(FormatError, match=r"shape \(3,\), expected \(9010,\)"):
        encode_delta(SMALL_LAYOUT, np.zeros(3, np.float32))
    for bits in (0, -1, 33, float("nan")):
        with pytest.raises(ConfigurationError, match="bits"):
            encode_delta(SMALL_LAYOUT, create_delta(SMALL_LAYOUT), bits)
