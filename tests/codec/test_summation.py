import math
import random
import struct
import weakref

import numpy as np
import pytest

from mtfed import codec
from mtfed.codec.delta import parse_delta
from mtfed.codec.geometry import get_geometry
from mtfed.codec.summation import BATCH_LENGTH
from tests.codec import reference
from tests.codec.samples import LARGE_LAYOUT, SIGN_SEED, create_delta, decode_delta, encode_delta


@pytest.fixture(scope="module")
def terms():
    return [
        (0.003 * (index + 1), encode_delta(LARGE_LAYOUT, create_delta(LARGE_LAYOUT, index), bits))
        for index, bits in enumerate([0.24, 32, 0.57, 2, 32, 4, *[0.1] * BATCH_LENGTH])
    ]


def get_lowest_exponent(terms):
    return math.frexp(sum(weight * codec.measure_delta_norm(LARGE_LAYOUT, data) for weight, data in terms))[1]


def compute_mean(terms, exponent, *, thread_count=1):
    total = codec.DeltaSum(LARGE_LAYOUT, exponent=exponent)
    total.add_deltas(terms, thread_count=thread_count)
    return total.decode_mean(sign_seed=SIGN_SEED, total_weight=0.7, thread_count=thread_count)


def test_the_mean_matches_the_reference_for_any_order_thread_count_and_batch_size(terms, monkeypatch):
    exponent = get_lowest_exponent(terms)
    expected = reference.average_deltas(LARGE_LAYOUT, terms, SIGN_SEED, exponent=exponent, total_weight=0.7)
    for thread_count, batch_size in [(1, 1), (1, 2**30), (2, 1), (8, 100_000)]:
        monkeypatch.setattr("mtfed.codec.summation._BATCH_SIZE", batch_size)
        shuffled = random.Random(thread_count + batch_size).sample(terms, len(terms))
        assert compute_mean(shuffled, exponent, thread_count=thread_count).tobytes() == expected.tobytes()


def test_the_opposite_weight_removes_a_delta_exactly(terms):
    exponent = get_lowest_exponent(terms)
    removals = [(-weight, payload) for weight, payload in terms[3:]]
    assert compute_mean(terms + removals, exponent).tobytes() == compute_mean(terms[:3], exponent).tobytes()


def test_a_sum_at_its_bound_is_exact():
    """Each delta has its whole norm in one value, which is the worst case."""
    delta = np.zeros(LARGE_LAYOUT.parameter_count, np.float32)
    delta[np.argmin(reference.get_quantized_mask(LARGE_LAYOUT))] = 1
    payload = encode_delta(LARGE_LAYOUT, delta)
    terms = [(weight, payload) for weight in np.random.default_rng(0).dirichlet(np.ones(20))]
    removals = [(-weight, payload) for weight, _ in terms]
    assert not compute_mean(terms + removals, 0).any()


def test_the_mean_is_precise_far_below_its_bound(terms):
    expected = (
        sum(weight * decode_delta(LARGE_LAYOUT, data).astype(np.float64) for weight, data in terms) / 0.7
    )
    error = compute_mean(terms, get_lowest_exponent(terms) + 14) - expected
    assert np.linalg.norm(error) < 1e-6 * np.linalg.norm(expected)


@pytest.mark.parametrize("thread_count", [1, 3])
def test_a_sum_releases_payloads_as_it_proceeds(thread_count):
    payload = encode_delta(LARGE_LAYOUT, create_delta(LARGE_LAYOUT))
    references, live_counts = [], []

    def generate_terms():
        for _ in range(30):
            copy = np.frombuffer(payload, np.uint8).copy()
            references.append(weakref.ref(copy))
            live_counts.append(sum(reference() is not None for reference in references))
            yield 1.0, copy.data

    compute_mean(generate_terms(), 24, thread_count=thread_count)
    assert len(live_counts) == 30
    assert max(live_counts) <= 3 + thread_count


@pytest.mark.parametrize("weight", [0.5, 0.0])
def test_a_removed_plain_delta_does_not_change_the_sign_of_a_zero(weight):
    """The inverse rotation of a zero block has negative zeros, and adding +0 makes them positive."""
    kept = [(0.5, encode_delta(LARGE_LAYOUT, np.zeros(LARGE_LAYOUT.parameter_count, np.float32)))]
    plain = encode_delta(LARGE_LAYOUT, create_delta(LARGE_LAYOUT), 32)
    mean = compute_mean([(weight, plain), *kept, (-weight, plain)], 12)
    expected = reference.average_deltas(LARGE_LAYOUT, kept, SIGN_SEED, exponent=12, total_weight=0.7)
    assert np.array_equal(mean.view(np.uint32), expected.view(np.uint32))


def test_the_scale_of_a_block_without_nonzero_symbols_has_no_effect():
    """The norm does not bound such a scale. Denormal values make the unit of the sum as small as possible."""
    delta = np.zeros(LARGE_LAYOUT.parameter_count, np.float32)
    delta[~reference.get_quantized_mask(LARGE_LAYOUT)] = 1e-45
    payload = encode_delta(LARGE_LAYOUT, delta)
    modified = bytearray(payload)
    struct.pack_into("<f", modified, 16 + 4 * np.count_nonzero(delta), -3.4e38)
    assert parse_delta(get_geometry(LARGE_LAYOUT), modified).blocks.scales[0] < -1e38
    exponent = get_lowest_exponent([(0.7, modified)])
    mean = compute_mean([(0.7, modified)], exponent)
    assert np.array_equal(mean, delta)
    assert mean.tobytes() == compute_mean([(0.7, payload)], exponent).tobytes()
