"""The fused bfloat16 kernels of `model.gated_block`. See journal/wide-encoder.md.

All arrays are flat. One of activations has the shape `[tile_count, feature_count, LANE_COUNT]`, with a row
of the batch in each lane. `hidden` and `output_gradient` hold pairs of adjacent features. The weights are
converted one group of units at a time, so there is no bfloat16 copy of them. Results are accumulated.
"""

from typing import Any

import numpy as np

from mtfed.codec import Vector
from mtfed.codec.kernels import CACHE_LINE_SIZE, align_buffer
from mtfed.model.encoders.vectors import (
    LANE_COUNT,
    SUM_COUNT,
    approximate_reciprocal,
    clip_vector,
    configure_tiles,
    get_address,
    load_vector,
    multiply_pairs,
    multiply_tiles,
    pack_pairs,
    prefetch_line,
    release_tiles,
    store_pairs,
    store_vector,
    transpose_matrix,
)
from mtfed.runtime.compilation import compile_kernel

INPUT_SIZE = 128
OUTPUT_SIZE = 64
CHUNK_GATE_COUNT = 1024
"""The expansion has the rows of this many gates, then those of their values, and so on."""

_GROUP_SIZE = 32
_EXPANSION_SIZE = _GROUP_SIZE * INPUT_SIZE
_PROJECTION_SIZE = _GROUP_SIZE * OUTPUT_SIZE
_ACTIVATION_SIZE = _GROUP_SIZE * LANE_COUNT
_LINE_LENGTH = CACHE_LINE_SIZE // 4


@compile_kernel
def _allocate_scratch(size: int) -> Vector:
    return align_buffer(np.zeros(4 * size + CACHE_LINE_SIZE, np.uint8)).view(np.float32)


@compile_kernel
def _compute_tanh(values: Any) -> Any:
    """The Padé approximant of order [7/6]. Its error is below 2e-4."""
    values = clip_vector(values, -4.97, 4.97)
    square = values * values
    numerator = 135135 + square * (17325 + square * (378 + square))
    return (
        values * numerator * approximate_reciprocal(135135 + square * (62370 + square * (3150 + square * 28)))
    )


@compile_kernel
def _multiply_matrix(uses_tiles: bool, *arguments: Any) -> None:
    """The `arguments` of `multiply_pairs`, without `weight_start`, and with one address or 0."""
    sums, start, accumulates, weights, inputs, input_start, sum_count, input_count, address = arguments
    if uses_tiles:
        multiply_tiles(sums, start, accumulates, weights, 0, inputs, input_start, sum_count, input_count)
    elif address:
        multiply_pairs(
            sums, start, accumulates, weights, 0, inputs, input_start, sum_count, input_count, address
        )
    else:
        multiply_pairs(sums, start, accumulates, weights, 0, inputs, input_start, sum_count, input_count)


@compile_kernel
def run_block(
    first_gate: int,
    stop_gate: int,
    uses_tiles: bool,
    expansion: Vector,
    projection: Vector,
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

    The results are the output and the units' buckets, or the gradients of `hidden` and of `changes`.
    If `changes` is empty, so are the hashes' weights and the buckets.
    """
    is_backward, is_adapted = output_gradient.size > 0, changes.size > 0
    tile_count = hidden.size // (INPUT_SIZE // 2 * LANE_COUNT)
    change_count = max(changes.size // (tile_count * LANE_COUNT), 1)
    bucket_count = max(
        (bucket_gradient if is_backward else bucket_result).size // (tile_count * LANE_COUNT), 1
    )
    rows, columns = _allocate_scratch(_EXPANSION_SIZE), _allocate_scratch(_EXPANSION_SIZE)
    outputs, products = _allocate_scratch(_PROJECTION_SIZE // 2), _allocate_scratch(2 * _ACTIVATION_SIZE)
    units, pairs = _allocate_scratch(_ACTIVATION_SIZE), _allocate_scratch(_ACTIVATION_SIZE)
    transposed = _allocate_scratch(_EXPANSION_SIZE)
    prefetch_count = -(-_PROJECTION_SIZE // _LINE_LENGTH // (tile_count * _GROUP_SIZE))
    if uses_tiles:
        configure_tiles()
    # Without tiles, the products prefetch the next group's weights, and the buckets at these addresses.
    addresses = np.full(2 * _GROUP_SIZE // SUM_COUNT, get_address(products, 0))
    for first in range(first_gate, stop_gate, _GROUP_SIZE):
        gate_row = first + first // CHUNK_GATE_COUNT * CHUNK_GATE_COUNT
        value_row, following = gate_row + CHUNK_GATE_COUNT, first + _GROUP_SIZE
        next_row = following + following // CHUNK_GATE_COUNT * CHUNK_GATE_COUNT
        for start in range(0, _EXPANSION_SIZE, LANE_COUNT):
            gate_weights = load_vector(expansion, gate_row * INPUT_SIZE + start)
            value_weights = load_vector(expansion, value_row * INPUT_SIZE + start)
            store_pairs(rows, start // 2, gate_weights)
            store_pairs(rows, (_EXPANSION_SIZE + start) // 2, value_weights)
            if is_backward:
                store_vector(columns, start, pack_pairs(gate_weights, value_weights))
        if is_backward:
            transpose_matrix(transposed, columns, _GROUP_SIZE, INPUT_SIZE)
            for start in range(0, _PROJECTION_SIZE, LANE_COUNT):
                store_pairs(outputs, start // 2, load_vector(projection, first * OUTPUT_SIZE + start))
        else:  # A pair has units u and u + `_GROUP_SIZE` / 2.
            for start in range(0, _PROJECTION_SIZE // 2, LANE_COUNT):
                low = load_vector(projection, first * OUTPUT_SIZE + start)
                high = load_vector(projection, first * OUTPUT_SIZE + _PROJECTION_SIZE // 2 + start)
                store_vector(outputs, start, pack_pairs(low, high))
            transpose_matrix(transposed, outputs, _GROUP_SIZE // 2, OUTPUT_SIZE)

        line_start = 0
        for tile in range(tile_count):
            lanes = tile * LANE_COUNT
            gate_bucket, value_bucket = gate_row % change_count, value_row % change_count
            unit_bucket = first % bucket_count
            if is_adapted:
                gate_start = lanes * change_count + gate_bucket * LANE_COUNT
                value_start = lanes * change_count + value_bucket * LANE_COUNT
                unit_start = lanes * bucket_count + unit_bucket * LANE_COUNT
                addresses[0] = get_address(changes, gate_start)
                addresses[1] = get_address(changes, value_start)
                addresses[2] = get_address(bucket_gradient if is_backward else bucket_result, unit_start)
                if is_backward:
                    addresses[3] = get_address(bucket_result, gate_start)
                    addresses[4] = get_address(bucket_result, value_start)
            # fmt: off
            hidden_start, gradient_start = lanes * (INPUT_SIZE // 2), lanes * (OUTPUT_SIZE // 2)
            if uses_tiles:
                multiply_tiles(
                    products, 0, False, rows, 0, hidden, hidden_start, 2 * _GROUP_SIZE, INPUT_SIZE // 2
                )
            for row in range(0, 0 if uses_tiles else 2 * _GROUP_SIZE, SUM_COUNT):
                prefetched_row = next_row + row // _GROUP_SIZE * CHUNK_GATE_COUNT + row % _GROUP_SIZE
                multiply_pairs(
                    products, row * LANE_COUNT, False, rows, row * INPUT_SIZE // 2,
                    hidden, hidden_start, SUM_COUNT, INPUT_SIZE // 2,
                    get_address(expansion, prefetched_row * INPUT_SIZE), addresses[row // SUM_COUNT],
                )
            next_projection = get_address(projection, following * OUTPUT_SIZE)
            if is_backward:
                _multiply_matrix(
                    uses_tiles, units, 0, False, outputs,
                    output_gradient, gradient_start, _GROUP_SIZE, OUTPUT_SIZE // 2, next_projection,
                )
            # fmt: on
            for unit in range(_GROUP_SIZE):
                for _ in range(prefetch_count if uses_tiles and line_start < _PROJECTION_SIZE else 0):
                    prefetch_line(next_projection + 4 * line_start)
                    for row in (next_row, next_row + CHUNK_GATE_COUNT):
                        prefetch_line(get_address(expansion, row * INPUT_SIZE + 2 * line_start))
                        prefetch_line(
                            get_address(expansion, row * INPUT_SIZE + 2 * line_start + _LINE_LENGTH)
                        )
                    line_start += _LINE_LENGTH
                start = unit * LANE_COUNT
                gate, value = load_vector(products, start), load_vector(products, _ACTIVATION_SIZE + start)
                gate_start = lanes * change_count + gate_bucket * LANE_COUNT
                value_start = lanes * change_count + value_bucket * LANE_COUNT
                unit_start = lanes * bucket_count + unit_bucket * LANE_COUNT
                gate_weight = value_weight = unit_weight = np.float32(0)
                if is_adapted:
                    gate_weight = row_weights[np.uintp(gate_row + unit)]
                    value_weight = row_weights[np.uintp(value_row + unit)]
                    unit_weight = unit_weights[np.uintp(first + unit)]
                    gate = gate + gate_weight * load_vector(changes, gate_start)
                    value = value + value_weight * load_vector(changes, value_start)
                gate = _compute_tanh(gate + biases[np.uintp(first % CHUNK_GATE_COUNT + unit)])
                if is_backward:
                    gradient = load_vector(units, start) + unit_weight * load_vector(
                        bucket_gradient, unit_start
                    )
                    gate_gradient, value_gradient = gradient * value * (1 - gate * gate), gradient * gate
                    total = load_vector(bucket_result, gate_start) + gate_weight * gate_gradient
                    store_vector(bucket_result, gate_start, total)
                    total = load_vector(bucket_result, value_start) + value_weight * value_gradient
                    store_vector(bucket_result, value_start, total)
                    store_vector(pairs, start, pack_pairs(gate_gradient, value_gradient))
                else:
                    store_vector(units, start, gate * value)
                    if is_adapted:
                        total = load_vector(bucket_result, unit_start) + unit_weight * (gate * value)
                        store_vector(bucket_result, unit_start, total)
                gate_bucket = gate_bucket + 1 if gate_bucket + 1 < change_count else 0
                value_bucket = value_bucket + 1 if value_bucket + 1 < change_count else 0
                unit_bucket = unit_bucket + 1 if unit_bucket + 1 < bucket_count else 0
            # fmt: off
            if is_backward:
                _multiply_matrix(
                    uses_tiles, result, lanes * INPUT_SIZE, True, transposed,
                    pairs, 0, INPUT_SIZE, _GROUP_SIZE, 0,
                )
                continue
            for start in range(0, _ACTIVATION_SIZE // 2, LANE_COUNT):
                low, high = load_vector(units, start), load_vector(units, _ACTIVATION_SIZE // 2 + start)
                store_vector(pairs, start, pack_pairs(low, high))
            _multiply_matrix(
                uses_tiles, result, lanes * OUTPUT_SIZE, True, transposed,
                pairs, 0, OUTPUT_SIZE, _GROUP_SIZE // 2, next_projection,
            )
            # fmt: on
    if uses_tiles:
        release_tiles()
