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
    load_gates,
    load_values,
    load_vector,
    multiply_quads,
    pack_quads,
    prefetch_line,
    store_activations,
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
_TILE_SIZE = _GROUP_SIZE * LANE_COUNT
"""The values of one group of units in one tile of rows."""
_PREFETCH_DISTANCE = 1024
"""In quads."""
_SMALLEST_MAGNITUDE = np.float32(1e-30)

Bytes = NDArray[np.uint8]
Activations = NDArray[np.int32]
"""Each unit's gate and value for each row of the tiles. It starts at a cache line."""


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
def _advance_bucket(bucket: int, bucket_count: int) -> int:
    return bucket + 1 if bucket + 1 < bucket_count else 0


@compile_kernel
def _add_vector(array: Vector, start: int, vector: Any) -> None:
    store_vector(array, start, load_vector(array, start) + vector)


@compile_kernel
def run_forward_pass(
    first_gate: int,
    stop_gate: int,
    weights: Bytes,
    scales: Vector,
    activations: Activations,
    biases: Vector,
    row_weights: Vector,
    unit_weights: Vector,
    hidden: Vector,
    changes: Vector,
    output: Vector,
    unit_buckets: Vector,
) -> None:
    """Add to `output` and to `unit_buckets`, and write `activations` unless that is empty.

    If `changes` is empty, so are the hashes' weights and `unit_buckets`.
    """
    row_count, is_adapted = hidden.size // INPUT_SIZE, changes.size > 0
    change_count, bucket_count = max(changes.size // row_count, 1), max(unit_buckets.size // row_count, 1)
    hidden_quads, hidden_scales = _quantize_tiles(hidden, INPUT_SIZE)
    weight_quads, columns = weights.view(np.uint32), _allocate_scratch(_EXPANSION_SIZE // 4).view(np.uint32)
    products, quads = _allocate_scratch(2 * _TILE_SIZE), _allocate_scratch(_TILE_SIZE // 4)
    for first in range(first_gate, stop_gate, _GROUP_SIZE):
        gate_row = first + first // CHUNK_GATE_COUNT * CHUNK_GATE_COUNT
        value_row, weight_start = gate_row + CHUNK_GATE_COUNT, first * UNIT_WEIGHT_COUNT
        for row in range(0, row_count, LANE_COUNT):
            # fmt: off
            multiply_quads(
                products, 0, 2 * _GROUP_SIZE, False, weight_quads, weight_start // 4, INPUT_SIZE // 4, 1,
                hidden_quads, row * INPUT_SIZE // 4, INPUT_SIZE // 4, load_vector(hidden_scales, row),
                weight_quads, weight_start // 4 + _PREFETCH_DISTANCE, 1,
            )
            # fmt: on
            if not row:  # The product above has brought the weights into the cache.
                _interleave_rows(columns, weights[weight_start + _EXPANSION_SIZE :], _GROUP_SIZE, OUTPUT_SIZE)
            gate_bucket, value_bucket = gate_row % change_count, value_row % change_count
            unit_bucket, largest = first % bucket_count, create_vector(_SMALLEST_MAGNITUDE)
            for unit in range(_GROUP_SIZE):
                start, scale_index = unit * LANE_COUNT, 3 * first + unit
                gate = scales[np.uintp(scale_index)] * load_vector(products, start)
                gate = gate + biases[np.uintp(first % CHUNK_GATE_COUNT + unit)]
                value = scales[np.uintp(scale_index + _GROUP_SIZE)] * load_vector(
                    products, _TILE_SIZE + start
                )
                if is_adapted:
                    change = load_vector(changes, row * change_count + gate_bucket * LANE_COUNT)
                    gate = gate + row_weights[np.uintp(gate_row + unit)] * change
                    change = load_vector(changes, row * change_count + value_bucket * LANE_COUNT)
                    value = value + row_weights[np.uintp(value_row + unit)] * change
                gate = _compute_tanh(gate)
                if activations.size:
                    store_activations(activations, first * row_count + row * _GROUP_SIZE + start, gate, value)
                value = gate * value
                if is_adapted:
                    unit_start = row * bucket_count + unit_bucket * LANE_COUNT
                    _add_vector(unit_buckets, unit_start, unit_weights[np.uintp(first + unit)] * value)
                value = scales[np.uintp(scale_index + 2 * _GROUP_SIZE)] * value
                store_vector(products, start, value)
                largest = update_magnitude(largest, value)
                gate_bucket = _advance_bucket(gate_bucket, change_count)
                value_bucket = _advance_bucket(value_bucket, change_count)
                unit_bucket = _advance_bucket(unit_bucket, bucket_count)
            row_scales = _store_quads(quads, 0, products, 0, _GROUP_SIZE, largest)
            # fmt: off
            multiply_quads(
                output, row * OUTPUT_SIZE, OUTPUT_SIZE, True, columns, 0, 1, OUTPUT_SIZE,
                quads, 0, _GROUP_SIZE // 4, row_scales,
                weight_quads, (first + _GROUP_SIZE) * UNIT_WEIGHT_COUNT // 4, 1,
            )
            # fmt: on


@compile_kernel
def run_backward_pass(
    first_gate: int,
    stop_gate: int,
    weights: Bytes,
    scales: Vector,
    activations: Activations,
    row_weights: Vector,
    unit_weights: Vector,
    output_gradient: Vector,
    bucket_gradient: Vector,
    hidden_gradient: Vector,
    change_gradient: Vector,
) -> None:
    """Add to `hidden_gradient` and to `change_gradient`, for the forward pass that wrote `activations`."""
    row_count = output_gradient.size // OUTPUT_SIZE
    change_count, bucket_count = change_gradient.size // row_count, bucket_gradient.size // row_count
    gradient_quads, gradient_scales = _quantize_tiles(output_gradient, OUTPUT_SIZE)
    weight_quads, columns = weights.view(np.uint32), _allocate_scratch(_EXPANSION_SIZE // 4).view(np.uint32)
    products, quads = _allocate_scratch(2 * _TILE_SIZE), _allocate_scratch(2 * _TILE_SIZE // 4)
    for first in range(first_gate, stop_gate, _GROUP_SIZE):
        gate_row = first + first // CHUNK_GATE_COUNT * CHUNK_GATE_COUNT
        value_row, weight_start = gate_row + CHUNK_GATE_COUNT, first * UNIT_WEIGHT_COUNT
        next_start = weight_start + _GROUP_SIZE * UNIT_WEIGHT_COUNT
        _interleave_rows(columns, weights[weight_start:], 2 * _GROUP_SIZE, INPUT_SIZE)
        for row in range(0, row_count, LANE_COUNT):
            # fmt: off
            multiply_quads(
                products, 0, _GROUP_SIZE, False,
                weight_quads, (weight_start + _EXPANSION_SIZE) // 4, OUTPUT_SIZE // 4, 1,
                gradient_quads, row * OUTPUT_SIZE // 4, OUTPUT_SIZE // 4, load_vector(gradient_scales, row),
                weight_quads, (next_start + _EXPANSION_SIZE) // 4, 1,
            )
            # fmt: on
            gate_bucket, value_bucket = gate_row % change_count, value_row % change_count
            unit_bucket, largest = first % bucket_count, create_vector(_SMALLEST_MAGNITUDE)
            tile_start = first * row_count + row * _GROUP_SIZE
            for unit in range(_GROUP_SIZE):
                start, scale_index = unit * LANE_COUNT, 3 * first + unit
                for offset in range(0, 0 if row else 2 * INPUT_SIZE, CACHE_LINE_SIZE):
                    prefetch_line(weights, next_start + 2 * INPUT_SIZE * unit + offset)
                gradient = load_vector(bucket_gradient, row * bucket_count + unit_bucket * LANE_COUNT)
                gradient = unit_weights[np.uintp(first + unit)] * gradient
                gradient = gradient + scales[np.uintp(scale_index + 2 * _GROUP_SIZE)] * load_vector(
                    products, start
                )
                gate, value = (
                    load_gates(activations, tile_start + start),
                    load_values(activations, tile_start + start),
                )
                gate, value = gradient * value * (1 - gate * gate), gradient * gate
                gate_start = row * change_count + gate_bucket * LANE_COUNT
                _add_vector(change_gradient, gate_start, row_weights[np.uintp(gate_row + unit)] * gate)
                value_start = row * change_count + value_bucket * LANE_COUNT
                _add_vector(change_gradient, value_start, row_weights[np.uintp(value_row + unit)] * value)
                gate = scales[np.uintp(scale_index)] * gate
                value = scales[np.uintp(scale_index + _GROUP_SIZE)] * value
                store_vector(products, start, gate)
                store_vector(products, _TILE_SIZE + start, value)
                largest = update_magnitude(update_magnitude(largest, gate), value)
                gate_bucket = _advance_bucket(gate_bucket, change_count)
                value_bucket = _advance_bucket(value_bucket, change_count)
                unit_bucket = _advance_bucket(unit_bucket, bucket_count)
            row_scales = _store_quads(quads, 0, products, 0, 2 * _GROUP_SIZE, largest)
            # fmt: off
            multiply_quads(
                hidden_gradient, row * INPUT_SIZE, INPUT_SIZE, True, columns, 0, 1, INPUT_SIZE,
                quads, 0, 2 * _GROUP_SIZE // 4, row_scales,
                activations, tile_start + _TILE_SIZE, _EXPANSION_SIZE // 4 // _TILE_SIZE,
            )
            # fmt: on
