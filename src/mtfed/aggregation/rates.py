"""A round's codec rates, from its pace, the measured links, the model's size and the sites' weights.

The budgets are seconds on a link and bytes at the coordinator. docs/codec.md has the resulting sizes.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from mtfed.codec.sizes import MAXIMUM_QUANTIZED_BITS, MINIMUM_BITS, select_bits
from mtfed.protocol.definition import Layout
from mtfed.protocol.settings import Settings

NOMINAL_KILOBITS_PER_SECOND = 1000
"""The speed of a small site's link, and the assumed speed of a link that is not measured yet."""
SLOW_KILOBITS_PER_SECOND = 800
"""A measurement of at least this counts as nominal, allowing for noise and TCP overhead."""
CONTINUOUS_WIRE_SECONDS = 3.4
"""A nominal link's time in each direction at continuous pace, and its minimum at a fixed pace."""
FIXED_WIRE_FRACTION = 1 / 15
"""A nominal link's time in each direction at a fixed pace, as a fraction of `round_seconds`."""
FAST_WIRE_FRACTION = 0.25
"""The fraction of that time that a faster link may use. The largest sites are the last to end training."""
EXTRA_BYTES_PER_SECOND = 25e6
"""The coordinator's traffic above the nominal rates, in each direction, per second of wire time."""
MAXIMUM_FAST_STEP_SIZE = 5e6
"""Fast links do not enlarge a step beyond this many bytes, because every step is stored forever."""

_BYTES_PER_KILOBIT = 125
_ENVELOPE_SIZE = 22_000
"""An allowance for a round's reports, assignment, manifest, requests and TLS records, in each direction."""
_MINIMUM_RATE_FRACTION = 0.25
_DOMINANT_NOISE_FRACTION = 0.1
"""A site with this fraction of the squared weights keeps the nominal rate on a link of any speed."""


def select_nominal_bits(layout: Layout, settings: Settings) -> float:
    """Return the rate of an update on a nominal link."""
    overrides = settings.codec.get_overrides()
    bits = select_bits(layout, _get_delta_budget(layout, settings, NOMINAL_KILOBITS_PER_SECOND))
    bits = max(min(bits, overrides.maximum_uplink_bits or bits), overrides.minimum_uplink_bits or 0)
    return overrides.uplink_bits or bits


def select_minimum_bits(layout: Layout, settings: Settings) -> float:
    """Return the lowest rate of an update, for a slow link or a near deadline."""
    nominal_bits = select_nominal_bits(layout, settings)
    bits = max(_MINIMUM_RATE_FRACTION * min(nominal_bits, 1), MINIMUM_BITS)
    return min(settings.codec.get_overrides().minimum_uplink_bits or bits, nominal_bits)


def select_downlink_bits(
    layout: Layout, settings: Settings, *, kilobits_per_second: Mapping[str, int | None]
) -> float:
    """Return the rate of the step, which every member in `kilobits_per_second` downloads."""
    slowest = min((speed or NOMINAL_KILOBITS_PER_SECOND for speed in kilobits_per_second.values()), default=0)
    size = _get_delta_budget(layout, settings, NOMINAL_KILOBITS_PER_SECOND)
    fast_size = min(
        _get_delta_budget(layout, settings, FAST_WIRE_FRACTION * slowest),
        size + EXTRA_BYTES_PER_SECOND * _get_wire_seconds(settings) / max(1, len(kilobits_per_second)),
        MAXIMUM_FAST_STEP_SIZE,
    )
    return settings.codec.get_overrides().downlink_bits or select_bits(layout, max(size, fast_size))


def allocate_uplink_bits(
    layout: Layout,
    settings: Settings,
    *,
    site_weights: Mapping[str, float],
    kilobits_per_second: Mapping[str, int | None],
) -> dict[str, float]:
    """Return the rate of each site in `site_weights`.

    A site's quantization noise enters the aggregate with the square of its weight, and is about inversely
    proportional to its rate. So the rates of fast sites are proportional to their weights.
    """
    overrides, bits_per_byte = settings.codec.get_overrides(), 8 / layout.parameter_count
    nominal_bits, minimum_bits = select_nominal_bits(layout, settings), select_minimum_bits(layout, settings)
    maximum_bits = overrides.maximum_uplink_bits or MAXIMUM_QUANTIZED_BITS
    dominant_noise = _DOMINANT_NOISE_FRACTION * sum(weight**2 for weight in site_weights.values())
    bounds = []
    for site_id, weight in site_weights.items():
        speed = kilobits_per_second.get(site_id) or NOMINAL_KILOBITS_PER_SECOND
        if speed < SLOW_KILOBITS_PER_SECOND and weight**2 < dominant_noise:
            link_bits = bits_per_byte * _get_delta_budget(layout, settings, speed)
            if overrides.uplink_bits:
                link_bits = max(link_bits, nominal_bits * speed / NOMINAL_KILOBITS_PER_SECOND)
            bounds.append(2 * [min(max(link_bits, minimum_bits), nominal_bits)])
        elif FAST_WIRE_FRACTION * speed > NOMINAL_KILOBITS_PER_SECOND:
            link_bits = bits_per_byte * _get_delta_budget(layout, settings, FAST_WIRE_FRACTION * speed)
            bounds.append([nominal_bits, max(nominal_bits, min(link_bits, maximum_bits))])
        else:
            bounds.append(2 * [nominal_bits])
    lower_bits, upper_bits = np.array(bounds).reshape(-1, 2).T
    total_bits = lower_bits.sum() + bits_per_byte * EXTRA_BYTES_PER_SECOND * _get_wire_seconds(settings)
    if overrides.ingest_budget_megabytes:
        total_bits = bits_per_byte * 1e6 * overrides.ingest_budget_megabytes
    rates = _scale_weights(np.array([*site_weights.values()]), lower_bits, upper_bits, total=total_bits)
    return dict(zip(site_weights, rates.round(4).tolist(), strict=True))


def _get_wire_seconds(settings: Settings) -> float:
    fixed_seconds = FIXED_WIRE_FRACTION * settings.round_seconds if settings.pace == "fixed" else 0
    return max(fixed_seconds, CONTINUOUS_WIRE_SECONDS)


def _get_delta_budget(layout: Layout, settings: Settings, kilobits_per_second: float) -> float:
    """Return the bytes that remain for an encoder delta in a round's wire time on a link."""
    size = _get_wire_seconds(settings) * _BYTES_PER_KILOBIT * kilobits_per_second
    return max(size - _ENVELOPE_SIZE - 8 * layout.head_size * len(settings.tasks), size / 2)


def _scale_weights(
    weights: NDArray[np.float64], lower: NDArray[np.float64], upper: NDArray[np.float64], *, total: float
) -> NDArray[np.float64]:
    """Return the largest multiple of `weights` whose values, clipped to their bounds, fit in `total`."""
    exponent = -64.0
    for increment in 64 / 2 ** np.arange(24):
        if np.clip(2 ** (exponent + increment) * weights, lower, upper).sum() <= total:
            exponent += increment
    return np.clip(2**exponent * weights, lower, upper)
