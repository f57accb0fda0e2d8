"""The fused 8-bit kernels of `gated_block`. See journal/integer-kernel.md.

All arrays are flat. One of activations has the shape `[tile_count, feature_count, LANE_COUNT]`, with a row
of the batch in each lane. Every row of the batch and of a matrix has its own scale, so no row affects the
rounding of another.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import Vector
from mtfed.codec.kernels import CACHE_LINE_SIZE, align_buffer
from mtfed.model.encoders.vectors import (
    INPUT_LIMIT,
    LANE_COUNT,
    WEIGHT_OFFSET,
    approximate_reciprocal,
    clip_vector,
    create_vector,
    load_vector,
    multiply_quads,
    pack_quads,
    store_vector,
    update_magnitude,
)
from mtfed.runtime.compilation import compile_inexact_kernel, compile_kernel

INPUT_SIZE = 128
OUTPUT_SIZE = 64
CHUNK_GATE_COUNT = 1024
"""The expansion has the rows of this many gates, then those of their values, and so on."""
UNIT_WEIGHT_COUNT = 2 * INPUT_SIZE + OUTPUT_SIZE

_GROUP_SIZE = 64
"""The quantized weights have the gates', the values' and the projection's rows of each group of units."""
_EXPANSION_SIZE = 2 * _GROUP_SIZE * INPUT_SIZE
_SMALLEST_MAGNITUDE = np.float32(1e-30)

Bytes = NDArray[np.uint8]


@compile_inexact_kernel
def _quantize_rows(target: Bytes, scales: Vector, source: Vector, width: int) -> None:
    bits = source.view(np.int32)  # A maximum of integers is vectorized, and one of floats is not.
    for row in range(_GROUP_SIZE):
        start, largest = np.uintp(row * width), np.int32(0)
        for column in range(np.uintp(width)):
            largest = max(largest, np.int32(bits[start + column] & 0x7FFFFFFF))
        scales[row] = max(np.int32(largest).view(np.float32), _SMALLEST_MAGNITUDE) / (WEIGHT_OFFSET - 1)
        factor = np.float32(1) / scales[row]
        for column in range(np.uintp(width)):
            target[start + column] = np.int32(
                factor * source[start + column] + np.float32(WEIGHT_OFFSET + 0.5)
            )


@compile_kernel
def quantize_weights(
    first_gate: int, stop_gate: int, expansion: Vector, projection: Vector, weights: Bytes, scales: Vector
) -> None:
    """Write `UNIT_WEIGHT_COUNT` of `weights` and three of `scales` for each unit."""
    for first in range(first_gate, stop_gate, _GROUP_SIZE):
        gate_row = first + first // CHUNK_GATE_COUNT * CHUNK_GATE_COUNT
        for index in range(3):
            width = INPUT_SIZE if index < 2 else OUTPUT_SIZE
            source, row = (
                (expansion, gate_row + index * CHUNK_GATE_COUNT) if index < 2 else (projection, first)
            )
            _quantize_rows(
                weights[first * UNIT_WEIGHT_COUNT + index * _GROUP_SIZE * INPUT_SIZE :],
                scales[3 * first + index * _GROUP_SIZE :],
                source[row * width :],
                width,
            )


@compile_kernel
def _allocate_scratch(size: int) -> Vector:
    return align_buffer(np.zeros(4 * size + CACHE_LINE_SIZE, np.uint8)).view(np.float32)


@compile_kernel
def _interleave_rows(target: NDArray[np.uint32], source: Bytes, row_count: int, width: int) -> None:
    """Write the quads of each four rows' columns, for a product that sums over the rows."""
    for row in range(0, row_count, 4):
        start, target_start, step = np.uintp(row * width), np.uintp(row // 4 * width), np.uintp(width)
        for column in range(step):
            index = start + column
            target[target_start + column] = (
                np.uint32(source[index])
                | np.uint32(source[index + step]) << np.uint32(8)
                | np.uint32(source[index + step + step]) << np.uint32(16)
                | np.uint32(source[index + step + step + step]) << np.uint32(24)
            )


@compile_kernel
def _store_quads(
    target: Vector, target_start: int, source: Vector, start: int, count: int, largest: Any
) -> Any:
    """Quantize `count` vectors whose lanes have the magnitudes `largest`, and return the lanes' scales."""
    factors = INPUT_LIMIT / largest
    for index in range(0, count * LANE_COUNT, 4 * LANE_COUNT):
        quads = pack_quads(
            factors * load_vector(source, start + index),
            factors * load_vector(source, start + index + LANE_COUNT),
            factors * load_vector(source, start + index + 2 * LANE_COUNT),
            factors * load_vector(source, start + index + 3 * LANE_COUNT),
        )
        store_vector(target, target_start + index // 4, quads)
    return largest * (1 / INPUT_LIMIT)


@compile_kernel
def _quantize_tiles(tiles: Vector, feature_count: int) -> tuple[Vector, Vector]:
    quads, scales = _allocate_scratch(tiles.size // 4), _allocate_scratch(tiles.size // feature_count)
    for start in range(0, tiles.size, feature_count * LANE_COUNT):
        largest = create_vector(_SMALLEST_MAGNITUDE)
        for index in range(feature_count):
            largest = update_magnitude(largest, load_vector(tiles, start + index * LANE_COUNT))
        tile_scales = _store_quads(quads, start // 4, tiles, start, feature_count, largest)
        store_vector(scales, start // feature_count, tile_scales)
    return quads, scales


@compile_kernel
def _compute_tanh(values: Any) -> Any:
    """The Padé approximant of order [5/4]. Its error is below 2e-3."""
    values = clip_vector(values, -3.64, 3.64)
    square = values * values
    return (
        values * (945 + square * (105 + square)) * approximate_reciprocal(945 + square * (420 + square * 15))
    )


@compile_kernel
def run_block(
    first_gate: int,
    stop_gate: int,
    weights: Bytes,
    scales: Vector,
    biases: Vector,
    row_weights: Vector,
    unit_weights: Vector,
    hidden: Vector,
    changes: Vector,
    output_gradient: Vector,
    bucket_gradient: Vector,
    result: Vector,
    bucket_result: Vector,
) -> None:
    """Run the forward pass if `output_gradient` is empty, and otherwise the backward pass.

    The results, which are accumulated, are the output and the units' buckets, or the gradients of `hidden`
    and of `changes`. If `changes` is empty, so are the hashes' weights and the buckets.
    """
    is_backward, is_adapted = output_gradient.size > 0, changes.size > 0
    row_count = hidden.size // INPUT_SIZE
    change_count = max(changes.size // row_count, 1)
    bucket_count = max((bucket_gradient if is_backward else bucket_result).size // row_count, 1)
    hidden_quads, hidden_scales = _quantize_tiles(hidden, INPUT_SIZE)
    gradient_quads, gradient_scales = _quantize_tiles(output_gradient, OUTPUT_SIZE)
    weight_quads, columns = weights.view(np.uint32), _allocate_scratch(_EXPANSION_SIZE // 4).view(np.uint32)
    value_offset = _GROUP_SIZE * LANE_COUNT
    products, unit_gradients = _allocate_scratch(2 * value_offset), _allocate_scratch(value_offset)
    quads = _allocate_scratch(2 * value_offset // 4)
    for first in range(first_gate, stop_gate, _GROUP_SIZE):
        gate_row = first + first // CHUNK_GATE_COUNT * CHUNK_GATE_COUNT
        value_row, weight_start = gate_row + CHUNK_GATE_COUNT, first * UNIT_WEIGHT_COUNT
        for row in range(0, row_count, LANE_COUNT):
            # fmt: off
            multiply_quads(
                products, 0, 2 * _GROUP_SIZE, False, weight_quads, weight_start // 4, INPUT_SIZE // 4, 1,
                hidden_quads, row * INPUT_SIZE // 4, INPUT_SIZE // 4, load_vector(hidden_scales, row),
            )
            if is_backward:
                multiply_quads(
                    unit_gradients, 0, _GROUP_SIZE, False,
                    weight_quads, (weight_start + _EXPANSION_SIZE) // 4, OUTPUT_SIZE // 4, 1,
                    gradient_quads, row * OUTPUT_SIZE // 4, OUTPUT_SIZE // 4,
                    load_vector(gradient_scales, row),
                )
            # fmt: on
            if not row and is_backward:  # The products above have brought the weights into the cache.
                _interleave_rows(columns, weights[weight_start:], 2 * _GROUP_SIZE, INPUT_SIZE)
            elif not row:
                _interleave_rows(columns, weights[weight_start + _EXPANSION_SIZE :], _GROUP_SIZE, OUTPUT_SIZE)
            gate_bucket, value_bucket = gate_row % change_count, value_row % change_count
            unit_bucket, largest = first % bucket_count, create_vector(_SMALLEST_MAGNITUDE)
            for unit in range(_GROUP_SIZE):
                start, scale_index = unit * LANE_COUNT, 3 * first + unit
                gate_scale, value_scale = (
                    scales[np.uintp(scale_index)],
                    scales[np.uintp(scale_index + _GROUP_SIZE)],
                )
                unit_scale = scales[np.uintp(scale_index + 2 * _GROUP_SIZE)]
                gate = (
                    gate_scale * load_vector(products, start)
                    + biases[np.uintp(first % CHUNK_GATE_COUNT + unit)]
                )
                value = value_scale * load_vector(products, value_offset + start)
                gate_start = row * change_count + gate_bucket * LANE_COUNT
                value_start = row * change_count + value_bucket * LANE_COUNT
                unit_start = row * bucket_count + unit_bucket * LANE_COUNT
                gate_weight = value_weight = unit_weight = np.float32(0)
                if is_adapted:
                    gate_weight = row_weights[np.uintp(gate_row + unit)]
                    value_weight = row_weights[np.uintp(value_row + unit)]
                    unit_weight = unit_weights[np.uintp(first + unit)]
                    gate = gate + gate_weight * load_vector(changes, gate_start)
                    value = value + value_weight * load_vector(changes, value_start)
                gate = _compute_tanh(gate)
                if is_backward:
                    gradient = unit_scale * load_vector(unit_gradients, start)
                    gradient = gradient + unit_weight * load_vector(bucket_gradient, unit_start)
                    gate, value = gradient * value * (1 - gate * gate), gradient * gate
                    total = load_vector(bucket_result, gate_start) + gate_weight * gate
                    store_vector(bucket_result, gate_start, total)
                    total = load_vector(bucket_result, value_start) + value_weight * value
                    store_vector(bucket_result, value_start, total)
                    gate, value = gate_scale * gate, value_scale * value
                    store_vector(products, start, gate)
                    store_vector(products, value_offset + start, value)
                    largest = update_magnitude(update_magnitude(largest, gate), value)
                else:
                    value = gate * value
                    if is_adapted:
                        total = load_vector(bucket_result, unit_start) + unit_weight * value
                        store_vector(bucket_result, unit_start, total)
                    store_vector(products, start, unit_scale * value)
                    largest = update_magnitude(largest, unit_scale * value)
                gate_bucket = gate_bucket + 1 if gate_bucket + 1 < change_count else 0
                value_bucket = value_bucket + 1 if value_bucket + 1 < change_count else 0
                unit_bucket = unit_bucket + 1 if unit_bucket + 1 < bucket_count else 0
            size, count = (INPUT_SIZE, 2 * _GROUP_SIZE) if is_backward else (OUTPUT_SIZE, _GROUP_SIZE)
            row_scales = _store_quads(quads, 0, products, 0, count, largest)
            multiply_quads(
                result, row * size, size, True, columns, 0, 1, size, quads, 0, count // 4, row_scales
            )
