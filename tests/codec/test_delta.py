import multiprocessing

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from mtfed import codec
from mtfed.codec import kernels
from mtfed.codec.hash_stream import generate_sign_bits
from mtfed.codec.levels import LEVEL_SIZES, LEVEL_VARIANCES, ZERO_LEVEL
from mtfed.protocol.definition import Layout, TensorSpec
from mtfed.protocol.errors import ConfigurationError, FormatError
from tests.codec import reference
from tests.codec.samples import (
    LARGE_LAYOUT,
    SIGN_SEED,
    SMALL_LAYOUT,
    create_delta,
    create_layout,
    create_uneven_delta,
    decode_delta,
    encode_delta,
)


def compute_projection(decoded, delta):
    """The component of `decoded` along `delta`: 1, except for the rounding of the scales."""
    delta = delta.astype(np.float64)
    return (decoded @ delta) / (delta @ delta)


def compute_relative_error(decoded, delta):
    return np.mean(np.square(decoded - delta)) / np.mean(np.square(delta))


@pytest.mark.parametrize("level", range(1, ZERO_LEVEL))
def test_each_level_has_its_tabulated_size_and_variance(level):
    layout = create_layout(100 * 4096)
    blocks = create_delta(layout).reshape(100, 4096)
    blocks /= np.linalg.norm(blocks, axis=1, keepdims=True)
    blocks[80:] = 0
    size = 80 * (LEVEL_SIZES[level] + 2)
    payload = encode_delta(layout, blocks.ravel(), 8 * (size + 0.5) / blocks.size)
    decoded = decode_delta(layout, payload).reshape(blocks.shape)
    assert len(payload) == size + 41
    assert compute_relative_error(decoded, blocks) == pytest.approx(
        LEVEL_VARIANCES[level], rel=0.03, abs=2e-5
    )
    assert not decoded[80:].any()


def test_lowest_rate_mixes_the_first_two_levels():
    layout = create_layout(100 * 4096)
    delta = create_delta(layout)
    error = compute_relative_error(decode_delta(layout, encode_delta(layout, delta, 0.001)), delta)
    assert error == pytest.approx(0.62 * LEVEL_VARIANCES[0] + 0.38 * LEVEL_VARIANCES[1], rel=0.05)


@pytest.mark.parametrize(("scale", "maximum_error"), [(1000, 2e-4), (1e-3, 0.01)])
def test_small_matrix_gets_high_precision_whatever_its_energy(scale, maximum_error):
    layout = create_layout(8192, 1, 1_000_000)
    delta = create_delta(layout)
    delta[:8192] *= scale
    decoded = decode_delta(layout, encode_delta(layout, delta, 1.2))
    assert compute_relative_error(decoded[:8192], delta[:8192]) < maximum_error


@pytest.mark.parametrize("bits", [0.08, 3, 7])
def test_a_delta_has_the_size_of_its_rate(bits):
    size = len(encode_delta(LARGE_LAYOUT, create_delta(LARGE_LAYOUT), bits))
    assert size == pytest.approx(bits * LARGE_LAYOUT.parameter_count / 8, rel=0.03, abs=2000)


@pytest.mark.parametrize(("bits", "maximum_size", "maximum_error"), [(0.1, 6000, 0.07), (4, 13_000, 3e-4)])
def test_biases_are_compact_whatever_their_magnitudes(bits, maximum_size, maximum_error):
    layout = create_layout(4096, 10_001)
    delta = create_delta(layout)
    delta[4096:8192] *= 1e-6
    delta[-100:] = 0
    payload = encode_delta(layout, delta, bits)
    decoded = decode_delta(layout, payload)
    assert len(payload) < maximum_size
    assert compute_relative_error(decoded[4096:8192], delta[4096:8192]) < maximum_error
    assert compute_relative_error(decoded[8192:], delta[8192:]) < maximum_error
    assert not decoded[-100:].any()


@pytest.mark.parametrize("bits", [0.08, 2, 8])
def test_zero_rows_stay_zero(bits):
    layout = create_layout((33, 64), 5, (64, 500))
    delta = create_delta(layout)
    delta[:64] = delta[-500:] = 0
    decoded = decode_delta(layout, encode_delta(layout, delta, bits))
    assert not decoded[delta == 0].any()
    assert compute_projection(decoded, delta) == pytest.approx(1, abs=1 / 64)


@pytest.mark.parametrize("bits", [0.03, 0.57, 2, 8.1])
@pytest.mark.parametrize("density", [1, 0.03, 0.001])
def test_mean_over_signs_converges_to_the_delta(bits, density):
    layout = create_layout(5000, 1500, 4000, 3)
    delta = create_delta(layout)
    delta[np.random.default_rng(1).random(delta.size) > density] = 0
    errors = []
    for round_number in range(1000):
        sign_seed = codec.derive_sign_seed(0, round_number, "uplink")
        payload = codec.encode_delta(layout, delta, sign_seed=sign_seed, bits=bits)
        errors.append(codec.decode_delta(layout, payload, sign_seed=sign_seed) - delta)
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
        assert compute_projection(decoded, block) == pytest.approx(1, abs=1 / 64)


@pytest.mark.parametrize("bits", [0.1, 0.57, 1.61])
def test_delta_that_rotates_to_a_flat_vector_is_kept_within_the_size_bound(bits):
    layout = create_layout(40 * 4096)
    delta = (np.random.default_rng(0).integers(-1, 2, layout.parameter_count)).astype(np.float32)
    kernels.invert_rotation(delta, generate_sign_bits(SIGN_SEED, slice(0, 40)))
    payload = encode_delta(layout, delta, bits)
    assert len(payload) <= bits * layout.parameter_count / 8 + 50
    assert compute_projection(decode_delta(layout, payload), delta) == pytest.approx(1, abs=1 / 64)


@pytest.mark.parametrize("bits", [0.57, 32])
def test_zero_delta_is_only_a_header(bits):
    payload = encode_delta(LARGE_LAYOUT, np.zeros(LARGE_LAYOUT.parameter_count, np.float32), bits)
    assert len(payload) == 16
    assert not decode_delta(LARGE_LAYOUT, payload).any()


@pytest.mark.parametrize("scale", [1e-33, 1e-20, 1e-8, 1e20, 1e36])
def test_any_magnitude_is_encoded_alike(scale):
    delta = create_delta(SMALL_LAYOUT) * np.float32(scale)
    payload = encode_delta(SMALL_LAYOUT, delta, 2)
    assert compute_projection(decode_delta(SMALL_LAYOUT, payload), delta) == pytest.approx(1, abs=1 / 64)


@settings(max_examples=100)
@given(
    sizes=strategies.lists(strategies.sampled_from([1, 2, 4095, 4096, 4097, 9000]), min_size=1, max_size=5),
    bits=strategies.floats(0.001, 32),
)
def test_any_layout_and_rate_round_trips(sizes, bits):
    layout = create_layout(*sizes)
    delta = create_delta(layout)
    payload = encode_delta(layout, delta, bits)
    decoded = decode_delta(layout, payload)
    mask = reference.get_quantized_mask(layout)
    assert np.allclose(decoded[~mask], delta[~mask], atol=np.abs(delta).max() / 6.9)
    assert compute_projection(decoded[mask], delta[mask]) == pytest.approx(1, abs=1 / 64)


def test_layout_without_quantized_tensors_is_exact():
    layout = Layout(tensors=(TensorSpec(name="bias", shape=(3,), is_quantized=False),), head_size=1)
    delta = create_delta(layout)
    assert np.array_equal(decode_delta(layout, encode_delta(layout, delta)), delta)


def test_32_bits_is_exact():
    delta = create_delta(SMALL_LAYOUT)
    assert np.array_equal(decode_delta(SMALL_LAYOUT, encode_delta(SMALL_LAYOUT, delta, 32)), delta)


@pytest.mark.parametrize("bits", [0.012, 0.1, 0.3, 0.7, 2, 7, 32])
def test_decoding_matches_the_reference(bits):
    payload = encode_delta(LARGE_LAYOUT, create_uneven_delta(LARGE_LAYOUT), bits)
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
