import math
import random

import numpy as np
import pytest

from mtfed import codec
from mtfed.codec import low_rank
from mtfed.protocol.errors import FormatError
from tests.codec.fuzzer import mutate_bytes
from tests.codec.samples import SIGN_SEED, create_delta, create_layout, encode_delta, encode_step

LAYOUT = create_layout((300, 2000), 100, (1500, 128), 7, (20, 300))


def create_low_rank_delta(seed=0, *, rank=6, noise=0.01):
    """Row 0 of each matrix is zero."""
    generator, delta = np.random.default_rng(seed), np.float32(noise) * create_delta(LAYOUT, seed)
    for tensor, part in LAYOUT.iterate_slices():
        if tensor.is_quantized:
            left, right = (generator.standard_normal((rank, size), np.float32) for size in tensor.shape)
            delta[part] += (left.T / np.arange(1, rank + 1) @ right).ravel()
            delta[part][: tensor.shape[1]] = 0
    return delta


def encode_factors(delta, bits=0.3, site_id="a"):
    return low_rank.encode_low_rank_delta(LAYOUT, delta, sign_seed=SIGN_SEED, bits=bits, site_id=site_id)


def decode_factors(payload):
    return low_rank.decode_delta(LAYOUT, payload, sign_seed=SIGN_SEED)


@pytest.mark.parametrize("bits", [0.08, 0.3, 1.2])
def test_factors_lower_the_error_and_keep_zero_rows_and_the_norm(bits):
    delta = create_low_rank_delta()
    payload = encode_factors(delta, bits)
    decoded = decode_factors(payload)
    block_error = np.linalg.norm(decode_factors(encode_delta(LAYOUT, delta, bits)) - delta)
    assert np.linalg.norm(decoded - delta) < block_error / 5
    assert not decoded[delta == 0].any()
    assert low_rank.measure_delta_norm(LAYOUT, payload) == pytest.approx(np.linalg.norm(delta), rel=0.15)


@pytest.mark.parametrize("bits", [0.012, 0.02, 0.08, 0.5, 2, 4])
@pytest.mark.parametrize(("rank", "noise"), [(1, 0), (6, 0.01), (6, 1), (100, 0)])
@pytest.mark.parametrize("scale", [1e-25, 1, 1e25])
def test_any_spectrum_fits_in_the_size_bound(bits, rank, noise, scale):
    payload = encode_factors(np.float32(scale) * create_low_rank_delta(rank=rank, noise=noise), bits)
    assert len(payload) <= codec.get_maximum_delta_size(LAYOUT, bits)
    assert np.isfinite(decode_factors(payload)).all()


@pytest.mark.parametrize(("scale", "bits"), [(1, 2), (1, 8), (1, 32), (0, 1)])
def test_a_delta_that_factors_do_not_improve_has_none(scale, bits):
    delta = scale * create_delta(LAYOUT)
    assert encode_factors(delta, bits) == encode_delta(LAYOUT, delta, bits, site_id="a")


def test_the_sum_is_exact_in_any_order_and_after_removals():
    terms = [
        (0.004 * (seed + 1), encode_factors(create_low_rank_delta(seed), (0.08, 1.2, 8)[seed % 3], str(seed)))
        for seed in range(20)
    ]
    exponent = math.frexp(max(low_rank.measure_delta_norm(LAYOUT, payload) for _, payload in terms))[1]
    means = []
    for thread_count, changes in [
        (1, terms[2:]),
        (3, [*terms[::-1], *((-w, data) for w, data in terms[:2])]),
    ]:
        total = codec.DeltaSum(LAYOUT, exponent=exponent)
        total.add_deltas(changes, thread_count=thread_count)
        means.append(total.decode_mean(sign_seed=SIGN_SEED, total_weight=1))
    expected = sum(weight * decode_factors(payload) for weight, payload in terms[2:])
    assert means[0].tobytes() == means[1].tobytes()
    assert np.linalg.norm(means[0] - expected) < 1e-5 * np.linalg.norm(expected)
    assert not means[0][:2000].any()


def test_a_product_at_the_bound_of_the_sum_equals_its_integer_product():
    product = low_rank.split_delta(LAYOUT, encode_factors(create_low_rank_delta()))[0][1]
    cancelling = low_rank.Product(
        np.concatenate([product.left, -product.left]),
        np.tile(product.coefficients, 2),
        np.tile(product.right, (2, 1)),
    )
    for item in (product, cancelling):
        left = item.scale_left(2**52 / item.measure_norm()).T
        assert np.array_equal((left @ np.float64(item.right)).astype(np.int64), np.int64(left) @ item.right)


def test_a_step_cannot_hold_factors():
    delta = create_low_rank_delta()
    step = encode_step(LAYOUT, delta, parent_factors=[1] * len(LAYOUT.tensors))
    step = step[: step.index(b"MTFD")] + encode_factors(delta)
    with pytest.raises(FormatError, match="starts with b'MTFL'"):
        codec.compute_training_encoder(LAYOUT, codec.apply_step(LAYOUT, codec.Model(delta, {}), step))


def test_mutated_factors_are_refused_or_have_a_finite_norm():
    payload, generator, accepted_count = encode_factors(create_low_rank_delta()), random.Random(0), 0
    for _ in range(1500):
        try:
            norm = low_rank.measure_delta_norm(LAYOUT, mutated := mutate_bytes(generator, payload))
        except FormatError:
            continue
        accepted_count += 1
        assert math.isfinite(norm)
        if accepted_count % 4 == 0:
            total = codec.DeltaSum(LAYOUT, exponent=math.frexp(norm)[1])
            total.add_deltas((weight, mutated) for weight in (0.3, 0.2, -0.3, -0.2))
            assert not total.decode_mean(sign_seed=SIGN_SEED, total_weight=1).any()
    assert 100 < accepted_count < 1400
