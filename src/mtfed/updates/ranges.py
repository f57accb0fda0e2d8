"""The range of the encoder's sum: whether it has held the sum, and what the next round needs.

The values of one block are rotated together, so each block overflows by itself. See journal/wrapped-sums.md.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import Vector
from mtfed.codec.geometry import BLOCK_SIZE
from mtfed.codec.kernels import sum_squares
from mtfed.codec.residues import Residues
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FaultySiteError, RefusalReason, RoundRefusedError
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.masking import INPUT_TENSOR
from mtfed.protocol.rounds import UplinkCode
from mtfed.updates.codes import compute_initial_rms
from mtfed.updates.limits import RANGE_FACTOR

_OVERFLOW_RMS = 0.27
"""Of a block, relative to half of the modulus. At this RMS, about one of its 4,096 values wraps."""
_SATURATED_RMS = 0.45
"""A higher RMS says little about the true one, because uniform values have 0.58."""
_PLANNED_RMS = 1 / 6
"""The next range gives no block a higher RMS, if the sum stays as it is."""
_STABLE_SITE_COUNT = 32
"""The sum of fewer sites varies more and has less rounding noise, so it gets up to 1.4 times the range."""
_OVERFLOW_FACTOR = 2
_SATURATION_FACTOR = 4
_MAXIMUM_RMS_FALL = 4
_MINIMUM_RMS = 1e-6


class RangeOverflowError(RoundRefusedError):
    """Blocks of the encoder's sum have wrapped around the modulus."""

    def __init__(self, message: str, retry_rms: tuple[float, ...]) -> None:
        super().__init__(RefusalReason.IMPLAUSIBLE_SUM, message)
        self.retry_rms = retry_rms
        """The `UplinkCode.expected_rms` of the next round."""


def select_retry_rms(previous: tuple[float, ...], error: RoundRefusedError) -> tuple[float, ...]:
    """Return the range after the refusal `error`. The overflows of a suspended site need no wider one."""
    if isinstance(error, RangeOverflowError):
        return error.retry_rms
    return () if isinstance(error, FaultySiteError) else previous


def check_range(
    reduced_layout: Layout, code: UplinkCode, training: TrainingSettings, residues: Residues
) -> None:
    """Raise `RangeOverflowError` if a block of the sum `residues` has wrapped. It is exact on any CPU."""
    blocks = residues.view(f"<i{residues.itemsize}").reshape(-1, BLOCK_SIZE)
    energies = np.einsum("ij,ij->i", blocks, blocks, dtype=np.int64)
    block_rms = np.sqrt(energies / BLOCK_SIZE) / (1 << (code.bits - 1))
    if not (count := np.count_nonzero(block_rms > _OVERFLOW_RMS)):
        return

    def widen_range(rms: float, measured_rms: float) -> float:
        if measured_rms > _SATURATED_RMS:
            return max(_SATURATION_FACTOR * rms, 2 * compute_initial_rms(training, code.bits))
        return rms * (_OVERFLOW_FACTOR if measured_rms > _PLANNED_RMS else 1)

    raise RangeOverflowError(
        f"the encoder's sum has overflowed in {count} of {len(blocks)} blocks",
        tuple(map(widen_range, code.expected_rms, _list_tensor_maxima(reduced_layout, block_rms))),
    )


def compute_next_rms(
    reduced_layout: Layout, code: UplinkCode, values: Vector, *, weight: float, site_count: int
) -> tuple[float, ...]:
    """Return the next `UplinkCode.expected_rms`, from the decoded sum of updates with a total `weight`."""
    ratios, scaled = [], np.zeros(-(-len(values) // BLOCK_SIZE) * BLOCK_SIZE, np.float32)
    for _, part in reduced_layout.iterate_slices():
        ratio = RANGE_FACTOR[code.bits] * math.sqrt(sum_squares(values[part]) / len(values[part])) / weight
        ratios.append(max(ratio or 1, 1 / _MAXIMUM_RMS_FALL))  # Zeros measure nothing.
        scaled[part] = values[part] / np.float32(ratios[-1] * weight)
    block_rms = np.sqrt([sum_squares(block) / BLOCK_SIZE for block in scaled.reshape(-1, BLOCK_SIZE)])
    rounding_variance = site_count / weight**2 / _STABLE_SITE_COUNT
    planned_rms = _PLANNED_RMS * math.sqrt(min(max(rounding_variance, 1 / 2), 1))
    return tuple(
        max(rms * ratio * max(largest_rms / planned_rms, 1), _MINIMUM_RMS)
        for rms, ratio, largest_rms in zip(
            code.expected_rms, ratios, _list_tensor_maxima(reduced_layout, block_rms), strict=True
        )
    )


def keep_untrained_rms(layout: Layout, code: UplinkCode, next_rms: Sequence[float]) -> tuple[float, ...]:
    """Return `next_rms` for `INPUT_TENSOR` only. The other tensors' sum was just rounding error."""
    return tuple(
        rms if tensor.name == INPUT_TENSOR else previous
        for tensor, rms, previous in zip(layout.tensors, next_rms, code.expected_rms, strict=True)
    )


def _list_tensor_maxima(layout: Layout, block_values: NDArray[np.float64]) -> Sequence[float]:
    """Return, for each tensor, the largest value of the blocks that hold a part of it."""
    return [
        float(block_values[part.start // BLOCK_SIZE : -(-part.stop // BLOCK_SIZE)].max())
        for _, part in layout.iterate_slices()
    ]
