"""The Numba kernels of the rotation and of sums.

Their floating-point operations and the order of those are part of the format (docs/codec.md). Never
enable `fastmath`: it permits reassociation and fused multiply-add. The kernels do no bounds checking,
so each one states what it requires of its arguments. `sign_bits` always has two entries per value.
"""

import numpy as np
from numpy.typing import NDArray

from mtfed.codec.geometry import BLOCK_SIZE, Vector
from mtfed.runtime.compilation import compile_kernel

Bytes = NDArray[np.uint8]
Symbols = NDArray[np.int8]

CACHE_LINE_SIZE = 64
LANE_COUNT = 64
"""Sums are accumulated in this many interleaved lanes, so that a fixed order still vectorizes."""


@compile_kernel
def align_buffer(buffer: Bytes) -> Bytes:
    """Return a view that starts a cache line and is `CACHE_LINE_SIZE` bytes shorter than `buffer`."""
    start = -np.intp(buffer.ctypes.data) % CACHE_LINE_SIZE
    return buffer[start : start + buffer.size - CACHE_LINE_SIZE]


@compile_kernel
def allocate_block() -> Vector:
    return align_buffer(np.empty(4 * BLOCK_SIZE + CACHE_LINE_SIZE, np.uint8)).view(np.float32)


@compile_kernel
def apply_butterflies(source: Vector, destination: Vector) -> None:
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
        apply_butterflies(block, scratch)
        apply_butterflies(scratch, block)


@compile_kernel
def _multiply_signs(block: Vector, sign_bits: Bytes, magnitude: np.float32) -> None:
    for index in range(BLOCK_SIZE):
        block[index] *= -magnitude if sign_bits[index] else magnitude


@compile_kernel
def rotate_block(block: Vector, sign_bits: Bytes, scratch: Vector) -> None:
    """Multiply by 64 times an orthogonal matrix. One round of signs would leave sparse blocks biased."""
    _multiply_signs(block, sign_bits[:BLOCK_SIZE], np.float32(1))
    _transform_block(block, scratch)
    _multiply_signs(block, sign_bits[BLOCK_SIZE:], np.float32(1 / 64))
    _transform_block(block, scratch)


@compile_kernel
def apply_rotation(values: Vector, sign_bits: Bytes) -> None:
    """Multiply whole blocks by an orthogonal matrix, in place."""
    scratch = allocate_block()
    for start in range(0, values.size, BLOCK_SIZE):
        block = values[start : start + BLOCK_SIZE]
        rotate_block(block, sign_bits[2 * start : 2 * (start + BLOCK_SIZE)], scratch)
        block *= np.float32(1 / 64)


@compile_kernel
def invert_rotation(values: Vector, sign_bits: Bytes) -> None:
    """Multiply whole blocks by 64 times the inverse of the matrix of `apply_rotation`, in place."""
    scratch = allocate_block()
    for start in range(0, values.size, BLOCK_SIZE):
        block = values[start : start + BLOCK_SIZE]
        _transform_block(block, scratch)
        _multiply_signs(block, sign_bits[2 * start + BLOCK_SIZE :], np.float32(1 / 64))
        _transform_block(block, scratch)
        _multiply_signs(block, sign_bits[2 * start :], np.float32(1))


def get_read_only_view(values: Vector) -> Vector:
    """Numba compiles once per combination of array flags."""
    view = values.view()
    view.flags.writeable = False
    return view


@compile_kernel
def sum_squares(values: Vector) -> float:
    """Add the squares in float64, in index order."""
    total = 0.0
    for index in range(values.size):
        total += np.float64(values[index]) * np.float64(values[index])
    return total
