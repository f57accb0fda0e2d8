import numpy as np
import pytest
from mtfed.aggregation.rates import allocate_uplink_bits, select_downlink_bits, select_minimum_bits

from mtfed.codec import decode_delta, encode_delta, get_maximum_delta_size
from mtfed.protocol.base import decode, encode
from mtfed.protocol.definition import Layout, TensorSpec
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.settings import CodecSettings, Settings

TASKS = {f"task{index}": TaskSettings(type="binary") for index in range(14)}
LARGE_LAYOUT, SMALL_LAYOUT = (
    Layout(tensors=(TensorSpec(name="weight", shape=(size,), is_quantized=True),), head_size=65)
    for size in (40_000_000, 100_000)
)


def allocate_rates(speeds, *, layout=LARGE_LAYOUT, weights=None, **settings):
    """Return the uplink rate of each site, and the downlink rate."""
    settings, links = (
        Settings(tasks=TASKS, **settings),
        {str(index): speed for index, speed in enumerate(speeds)},
    )
    site_weights = dict(zip(links, weights or [1] * len(links), strict=True))
    rates = allocate_uplink_bits(layout, settings, site_weights=site_weights, kilobits_per_second=links)
    return list(rates.values()), select_downlink_bits(layout, settings, kilobits_per_second=links)


def get_megabytes(bits):
    return get_maximum_delta_size(LARGE_LAYOUT, bits) / 1e6


@pytest.mark.parametrize("speed", [None, 800, 960, 1200, 3000])
@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"pace": "continuous"}, 0.3958),
        ({"round_seconds": 20}, 0.3958),
        ({}, 4.9708),
        ({"round_seconds": 1200}, 9.9708),
    ],
)
def test_a_nominal_link_has_a_byte_budget_for_each_pace(speed, settings, expected):
    rates, downlink_bits = allocate_rates([speed, 10**5], **settings)
    assert rates[0] == downlink_bits
    assert expected - 0.001 < get_megabytes(downlink_bits) <= expected


@pytest.mark.parametrize("speed", [None, 320, 10**6])
def test_a_small_model_is_nearly_lossless(speed):
    rates, downlink_bits = allocate_rates([speed] * 240, layout=SMALL_LAYOUT, pace="continuous")
    delta = np.random.default_rng(0).standard_normal(100_000, np.float32)
    payload = encode_delta(SMALL_LAYOUT, delta, sign_seed=b"", bits=min(*rates, downlink_bits))
    assert np.mean(np.square(decode_delta(SMALL_LAYOUT, payload, sign_seed=b"") - delta)) < 2e-4


def test_a_slow_link_lowers_only_its_own_rate_and_not_that_of_a_dominant_site():
    speeds, weights = [500, 250, 9, 250, 1000], [1, 1, 1, 10, 10]
    rates, downlink_bits = allocate_rates(speeds, weights=weights, pace="continuous")
    expected = pytest.approx([0.183, 0.1, 0.1, 0.395, 0.395, 0.395], abs=0.002)
    assert [get_megabytes(bits) for bits in (*rates, downlink_bits)] == expected


@pytest.mark.parametrize("site_count", [240, 1000])
def test_fast_sites_share_a_fixed_extra_budget_in_proportion_to_their_weights(site_count):
    weights = [1 / (index + 20) for index in range(site_count)]
    rates, _ = allocate_rates([1000, 10**4] + [10**5] * (site_count - 2), weights=weights, pace="continuous")
    sizes = [get_megabytes(bits) for bits in rates]
    assert sizes[:2] == pytest.approx([0.395, 1.033], abs=0.005)
    assert rates[2] / rates[24] == pytest.approx(2, rel=0.01)
    assert sum(sizes) - site_count * sizes[0] == pytest.approx(85, abs=0.5)


@pytest.mark.parametrize(("site_count", "expected"), [(6, 5), (240, 0.749), (1000, 0.48)])
def test_the_step_grows_only_if_every_link_is_fast(site_count, expected):
    _, downlink_bits = allocate_rates([10**5] * site_count, pace="continuous")
    assert get_megabytes(downlink_bits) == pytest.approx(expected, abs=0.002)


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ({"uplink_bits": 0.57, "maximum_uplink_bits": 2}, [0.1425, 0.285, 0.57, 2]),
        ({"uplink_bits": 0.57, "ingest_budget_megabytes": 1}, [0.1425, 0.285, 0.57, 0.57]),
        ({"uplink_bits": 32}, [0.32, 16, 32, 32]),
        ({"minimum_uplink_bits": 1, "maximum_uplink_bits": 1}, [1, 1, 1, 1]),
        ({"maximum_uplink_bits": 0.02}, [0.012, 0.02, 0.02, 0.02]),
    ],
)
def test_explicit_rates_override_the_budgets(overrides, expected):
    codec = CodecSettings(downlink_bits=0.57, **overrides)
    rates = allocate_rates([10, 500, None, 10**6], weights=[1, 1, 9, 9], pace="continuous", codec=codec)
    assert rates == (expected, 0.57)


@pytest.mark.parametrize("changes", [{}, {"downlink_bits": 2.0}])
def test_stored_defaults_of_the_first_release_select_the_automatic_rates(changes):
    fields = {
        "downlink_bits": 0.57,
        "uplink_bits": 0.57,
        "minimum_uplink_bits": 0.24,
        "maximum_uplink_bits": 2.0,
    }
    stored = decode(encode(fields | {"ingest_budget_megabytes": 1200.0} | changes), CodecSettings)
    speeds = [250, 1000, 10**5] * 80
    assert allocate_rates(speeds, codec=stored) == allocate_rates(speeds, codec=CodecSettings(**changes))
    assert select_minimum_bits(LARGE_LAYOUT, Settings(tasks=TASKS, pace="continuous", codec=stored)) < 0.03
