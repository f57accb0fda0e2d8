"""A round's additive code and the rate of its step. Every site sends the same size."""

import math
from collections.abc import Sequence
from typing import Literal

from msgspec.structs import replace

from mtfed.codec import derive_sign_seed
from mtfed.codec.sizes import MAXIMUM_QUANTIZED_BITS
from mtfed.codec.subspace import reduce_layout, select_shapes
from mtfed.protocol.definition import Definition, Subspace
from mtfed.protocol.rounds import UplinkCode
from mtfed.protocol.settings import Settings

UPDATE_SIZE = 400_000
"""The bytes of an encoder's residues, which take 3.3 s at 1 Mbps. Ten times as many learn no faster."""
CONTINUOUS_BUCKET_COUNT = 384
"""The limit at continuous pace. "40m" then sends a quarter of `UPDATE_SIZE`. See journal/fast-round.md."""
STEP_BITS = 4.0
CONTINUOUS_STEP_BITS = 2.0
"""The step's bits per coefficient. The second is for a hashed encoder. See journal/round-bytes.md."""
_GAIN_EXPONENT = 0.15


def plan_code(
    definition: Definition,
    settings: Settings,
    measured_rms: Sequence[float],
    *,
    round_number: int,
    site_count: int,
) -> UplinkCode:
    """Return the code of a training round. Without `measured_rms`, `ranges.bound_range` sets its range."""
    layout, shapes = definition.layout, _select_shapes(definition, settings)
    has_size_for_16_bits = 2 * layout.parameter_count <= _get_size(definition, settings)
    return UplinkCode(
        subspace=Subspace(seed=derive_sign_seed(definition.seed, round_number, "uplink"), shapes=shapes),
        bits=select_sum_bits(site_count) if measured_rms and not has_size_for_16_bits else 16,
        expected_rms=tuple(measured_rms) or (1.0,) * len(layout.tensors),
        is_bounded=not measured_rms,
        is_halved=not measured_rms and not has_size_for_16_bits,
    )


def compute_pace_gain(definition: Definition, settings: Settings) -> float:
    """Return the factor on the hashed matrices' step that makes up for `CONTINUOUS_BUCKET_COUNT`."""
    fixed_count, count = (
        sum(map(math.prod, _select_shapes(definition, item).values())) or 1
        for item in (replace(settings, pace="fixed"), settings)
    )
    return math.pow(max(fixed_count / count, 1), _GAIN_EXPONENT)


def _get_size(definition: Definition, settings: Settings) -> float:
    bits = settings.codec.uplink_bits
    return bits * definition.layout.parameter_count / 8 if bits else UPDATE_SIZE


def _select_shapes(definition: Definition, settings: Settings) -> dict[str, tuple[int, int]]:
    is_limited = settings.pace == "continuous" and not settings.codec.uplink_bits
    return select_shapes(
        definition.layout,
        code_count=len(definition.features),
        value_count=_get_size(definition, settings),
        bucket_limit=CONTINUOUS_BUCKET_COUNT if is_limited else math.inf,
    )


def select_sum_bits(site_count: int) -> Literal[8, 9, 10, 11]:
    """Each site adds its own rounding error, so four times as many sites need one more bit."""
    return 8 if site_count <= 500 else 9 if site_count <= 2000 else 10 if site_count <= 8000 else 11


def select_downlink_bits(definition: Definition, settings: Settings, code: UplinkCode) -> float:
    """Return the step's bits per coefficient."""
    bits = settings.codec.downlink_bits
    if bits is None or bits == 32:
        is_limited = settings.pace == "continuous" and code.subspace.shapes
        return bits or (CONTINUOUS_STEP_BITS if is_limited else STEP_BITS)
    value_count = reduce_layout(definition.layout, code.subspace).parameter_count
    return min(bits * (definition.layout.parameter_count / value_count), MAXIMUM_QUANTIZED_BITS)
