"""The Numba kernels of the rotation and the quantizer.

Their floating-point operations and the order of those are part of the format (docs/codec.md). Never
enable `fastmath`: it permits reassociation and fused multiply-add. The kernels do no bounds checking,
so each one states what it requires of its arguments. `sign_bits` always has two entries per value.
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numpy.typing import NDArray

from mtfed.codec.geometry import BLOCK_SIZE, Vector

Bytes = NDArray[np.uint8]
Symbols = NDArray[np.int8]
Function = TypeVar("Function", bound=Callable[..., Any])

_LANE_COUNT = 64
"""Sums are accumulated in this many interleaved lanes, so that a fixed order still vectorizes."""


def compile_kernel(function: Function) -> Function:
    return cast(Function, numba.njit(cache=True, nogil=True, error_model="numpy")(function))


@compile_kernel
def _apply_butterflies(source: Vector, destination: Vector) -> None:
    """Two stages of the transform in constant geometry: six calls restore the natural order."""
    quarter = BLOCK_SIZE // 4
    for index in range(quarter):
        first, second = source[4 * index], source[4 * index + 1]
        third, fourth = source[4 * index + 2], source[4 * index + 3]
        destination[index] = (first + second) + (third + fourth)
        destination[index + quarter] = (first - second) + (third - fourth)
        destination[index + 2 * quarter] = (first + second) - (third + fourth)
        destination[index + 3 * quarter] = (first - second) - (third - fourth)


@compile_kernel
def _transform_block(block: Vector, scratch: Vector) -> None:
    """The unnormalized Walsh-Hadamard transform, in place."""
    for _ in range(3):
        _apply_butterflies(block, scratch)
        _apply_butterflies(scratch, block)


@compile_kernel
def _multiply_signs(block: Vector, sign_bits: Bytes, magnitude: np.float32) -> None:
    for index in range(BLOCK_SIZE):
        block[index] *= -magnitude if sign_bits[index] else magnitude


@compile_kernel
def _rotate_block(block: Vector, sign_bits: Bytes, scratch: Vector) -> None:
    """Multiply by 64 times an orthogonal matrix. One round of signs would leave sparse blocks biased."""
    _multiply_signs(block, sign_bits[:BLOCK_SIZE], np.float32(1))
    _transform_block(block, scratch)
    _multiply_signs(block, sign_bits[BLOCK_SIZE:], np.float32(1 / 64))
    _transform_block(block, scratch)


@compile_kernel
def _compute_dot_product(left: Vector, right: Vector, lanes: Vector) -> float:
    lanes[:] = 0
    for row in range(BLOCK_SIZE // _LANE_COUNT):
        for lane in range(_LANE_COUNT):
            lanes[lane] += left[row * _LANE_COUNT + lane] * right[row * _LANE_COUNT + lane]
    total = 0.0
    for lane in range(_LANE_COUNT):
        total += np.float64(lanes[lane])
    return total


@compile_kernel
def _find_maximum_magnitude(block: Vector) -> np.float32:
    """Compare the bit patterns, which order finite magnitudes and vectorize without `fastmath`."""
    patterns = block.view(np.int32)
    maximum = np.int32(0)
    for index in range(BLOCK_SIZE):
        maximum = max(maximum, np.int32(patterns[index] & 0x7FFFFFFF))
    return np.int32(maximum).view(np.float32)


@compile_kernel
def quantize_blocks(
    values: Vector, sign_bits: Bytes, step: float, radius: int, symbols: Symbols, scales: Vector
) -> None:
    """Rotate and quantize `scales.size` finite blocks into symbols in [-radius, radius]."""
    rotated = np.empty(BLOCK_SIZE, np.float32)
    rounded = np.empty(BLOCK_SIZE, np.float32)
    lanes = np.empty(_LANE_COUNT, np.float32)
    limit = np.float32(radius)
    for block_index in range(scales.size):
        start = block_index * BLOCK_SIZE
        block, block_symbols = values[start : start + BLOCK_SIZE], symbols[start : start + BLOCK_SIZE]
        magnitude = _find_maximum_magnitude(block)
        if magnitude == 0:
            block_symbols[:] = 0
            scales[block_index] = 0
            continue
        # After this division no sum can overflow, and the energy is about 4096 or more.
        for index in range(BLOCK_SIZE):
            rotated[index] = block[index] / magnitude
        _rotate_block(rotated, sign_bits[2 * start :], rounded)
        energy = _compute_dot_product(rotated, rotated, lanes)
        multiplier = np.float32(1.0 / (step * np.sqrt(energy / BLOCK_SIZE)))
        correlation = 0.0
        while correlation == 0.0:
            for index in range(BLOCK_SIZE):
                rounded[index] = min(max(np.rint(rotated[index] * multiplier), -limit), limit)
            correlation = _compute_dot_product(rotated, rounded, lanes)
            multiplier *= np.float32(2)
        for index in range(BLOCK_SIZE):
            block_symbols[index] = np.int8(np.int32(rounded[index]))
        scales[block_index] = np.float64(magnitude) * (energy / correlation) / BLOCK_SIZE


@compile_kernel
def invert_rotation(values: Vector, sign_bits: Bytes) -> None:
    """Map whole blocks from the rotated domain back to parameters, in place."""
    scratch = np.empty(BLOCK_SIZE, np.float32)
    for start in range(0, values.size, BLOCK_SIZE):
        block = values[start : start + BLOCK_SIZE]
        _transform_block(block, scratch)
        _multiply_signs(block, sign_bits[2 * start + BLOCK_SIZE :], np.float32(1 / 64))
        _transform_block(block, scratch)
        _multiply_signs(block, sign_bits[2 * start :], np.float32(1))


def add_scaled(destination: Vector, factor: float, source: Vector) -> None:
    """`destination += float32(factor) * source`, with two roundings. The sizes must be equal."""
    _add_scaled(destination, np.float32(factor), _get_read_only_view(source))


def add_rounded(destination: NDArray[np.float64], factor: float, source: Vector) -> None:
    """`destination += rint(factor * source)`, in float64. The sizes must be equal."""
    _add_rounded(destination, factor, _get_read_only_view(source))


def _get_read_only_view(values: Vector) -> Vector:
    """Numba compiles once per combination of array flags."""
    view = values.view()
    view.flags.writeable = False
    return view


@compile_kernel
def _add_scaled(destination: Vector, factor: np.float32, source: Vector) -> None:
    for index in range(destination.size):
        destination[index] += factor * source[index]


@compile_kernel
def _add_rounded(destination: NDArray[np.float64], factor: float, source: Vector) -> None:
    for index in range(destination.size):
        destination[index] += np.rint(factor * np.float64(source[index]))


@compile_kernel
def scale_values(source: NDArray[np.float64], factor: float, destination: Vector) -> None:
    """`destination = float32(factor * source)`. The sizes must be equal."""
    for index in range(destination.size):
        destination[index] = factor * source[index]


@compile_kernel
def sum_squares(values: Vector) -> float:
    """Add the squares in float64, in index order."""
    total = 0.0
    for index in range(values.size):
        total += np.float64(values[index]) * np.float64(values[index])
    return total
