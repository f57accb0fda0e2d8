import math
import random
import weakref

import numpy as np
import pytest
from mtfed.codec.summation import BATCH_LENGTH

from mtfed import codec
from mtfed.codec.delta import parse_delta
from mtfed.codec.geometry import get_geometry
from tests.codec import reference
from tests.codec.samples import (
    LARGE_LAYOUT,
    SIGN_SEED,
    create_delta,
    create_layout,
    create_uneven_delta,
    decode_delta,
    encode_delta,
)


@pytest.fixture(scope="module")
def terms():
    return [
        (
            0.003 * (index + 1),
            encode_delta(LARGE_LAYOUT, create_uneven_delta(LARGE_LAYOUT, index), bits, site_id=str(index)),
        )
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


def test_the_terms_use_every_level(terms):
    deltas = [parse_delta(get_geometry(LARGE_LAYOUT), terms[index][1]) for index in (0, 2)]
    assert np.union1d(*(delta.levels for delta in deltas)).tolist() == list(range(17))


def test_the_mean_is_precise_far_below_its_bound(terms):
    deltas = [weight * decode_delta(LARGE_LAYOUT, data).astype(np.float64) for weight, data in terms]
    error = compute_mean(terms, get_lowest_exponent(terms) + 14) - sum(deltas) / 0.7
    error[400_000:450_000] = 0  # Only some of the deltas mask these rows.
    assert np.linalg.norm(error) < 1e-5 * np.linalg.norm(sum(deltas))


def test_a_row_that_no_delta_changes_is_zero_in_the_mean():
    layout = create_layout((33, 64))
    deltas = [create_delta(layout, seed).reshape(33, 64) for seed in range(4)]
    deltas[0][[0, 5]] = deltas[1][[0, 6]] = deltas[2][:] = 0
    payloads = [encode_delta(layout, delta.ravel()) for delta in deltas]
    total = codec.DeltaSum(layout, exponent=12)
    total.add_deltas([*((1, payload) for payload in payloads), (-1, payloads[3])])
    mean = total.decode_mean(sign_seed=SIGN_SEED, total_weight=3).reshape(33, 64)
    assert np.flatnonzero(~mean.any(axis=1)).tolist() == [0]


def test_site_signs_decorrelate_the_errors_of_equal_deltas():
    layout = create_layout(50 * 4096)
    delta, total = create_delta(layout), codec.DeltaSum(layout, exponent=24)
    total.add_deltas((1, encode_delta(layout, delta, 0.08, site_id=str(index))) for index in range(32))
    error = np.mean(np.square(total.decode_mean(sign_seed=SIGN_SEED, total_weight=32) - delta))
    single_error = np.mean(np.square(decode_delta(layout, encode_delta(layout, delta, 0.08)) - delta))
    # The energies of the 64-value groups remain common to all sites.
    assert error < 1.4 * single_error / 32


@pytest.mark.parametrize("thread_count", [1, 3])
def test_a_sum_releases_payloads_as_it_proceeds(thread_count):
    payload = encode_delta(LARGE_LAYOUT, create_delta(LARGE_LAYOUT))
    references, live_counts = [], []

    def generate_terms():
        for _ in range(80):
            copy = np.frombuffer(payload, np.uint8).copy()
            references.append(weakref.ref(copy))
            live_counts.append(sum(reference() is not None for reference in references))
            yield 1.0, copy.data

    compute_mean(generate_terms(), 24, thread_count=thread_count)
    assert len(live_counts) == 80
    assert max(live_counts) <= 2 * BATCH_LENGTH + 1


@pytest.mark.parametrize("weight", [0.5, 0.0])
def test_a_removed_plain_delta_does_not_change_the_sign_of_a_zero(weight):
    """The inverse rotation of a zero block has negative zeros, and adding +0 makes them positive."""
    delta = np.float32(~reference.get_quantized_mask(LARGE_LAYOUT))
    delta[0] = 1
    kept = [(0.5, encode_delta(LARGE_LAYOUT, delta))]
    plain = encode_delta(LARGE_LAYOUT, create_delta(LARGE_LAYOUT), 32)
    mean = compute_mean([(weight, plain), *kept, (-weight, plain)], 12)
    expected = reference.average_deltas(LARGE_LAYOUT, kept, SIGN_SEED, exponent=12, total_weight=0.7)
    assert np.array_equal(mean.view(np.uint32), expected.view(np.uint32))
