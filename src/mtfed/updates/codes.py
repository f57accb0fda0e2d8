"""A round's additive code and the rate of its step. Every site sends the same size, at any pace."""

from collections.abc import Sequence
from typing import Literal

from mtfed.codec import derive_sign_seed
from mtfed.codec.sizes import MAXIMUM_QUANTIZED_BITS
from mtfed.codec.subspace import reduce_layout, select_shapes
from mtfed.learning.state import LearnerState
from mtfed.protocol.definition import Definition, Subspace
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.rounds import UplinkCode
from mtfed.protocol.settings import Settings

UPDATE_SIZE = 400_000
"""The bytes of an encoder's residues, which take 3.3 s at 1 Mbps. Ten times as many learn no faster."""
STEP_BITS = 4.0
"""The step's bits per coefficient."""

_INITIAL_RMS_FACTOR = {8: 4, 16: 2}
"""By bit count. Before any is measured, `expected_rms` is this multiple of the local steps' sum of rates."""
_MAXIMUM_RMS = 1e6
"""It keeps the plan valid and the ranges finite at any learning rate."""


def compute_initial_rms(training: TrainingSettings, bits: int) -> float:
    return _INITIAL_RMS_FACTOR[bits] * training.learning_rate * max(training.step_count, 1)


def plan_code(
    definition: Definition,
    settings: Settings,
    state: LearnerState,
    *,
    round_number: int,
    retry_rms: Sequence[float],
) -> UplinkCode:
    """Return the code of a training round. `retry_rms` is that of the last `RangeOverflowError`, if any."""
    layout, uplink_bits = definition.layout, settings.codec.uplink_bits
    size = uplink_bits * layout.parameter_count / 8 if uplink_bits else UPDATE_SIZE
    bits: Literal[8, 16] = 16 if 2 * layout.parameter_count <= size else 8
    initial_rms = compute_initial_rms(settings.training, bits)
    expected_rms = retry_rms or state.expected_rms or (initial_rms,) * len(layout.tensors)
    return UplinkCode(
        subspace=Subspace(
            seed=derive_sign_seed(definition.seed, round_number, "uplink"),
            shapes=select_shapes(layout, code_count=len(definition.features), value_count=size),
        ),
        bits=bits,
        expected_rms=tuple(min(rms, _MAXIMUM_RMS) for rms in expected_rms),
    )


def select_downlink_bits(definition: Definition, settings: Settings, code: UplinkCode) -> float:
    """Return the step's bits per coefficient."""
    bits = settings.codec.downlink_bits
    if bits is None or bits == 32:
        return bits or STEP_BITS
    value_count = reduce_layout(definition.layout, code.subspace).parameter_count
    return min(bits * (definition.layout.parameter_count / value_count), MAXIMUM_QUANTIZED_BITS)
