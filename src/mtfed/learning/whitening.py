"""Whitening of the encoder's step, which moves weak directions of each matrix as fast as strong ones.

The mean of many sites' deltas is precise even in directions of low curvature, where it is small.
Equalizing its singular values cuts the rounds to target (journal/server-optimizer.md). BLAS and LAPACK
differ between CPUs, so the linear algebra here is a Numba kernel with a fixed order of operations.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import Vector
from mtfed.codec.parallel import run_tasks
from mtfed.codec.subspace import get_matrix_shape
from mtfed.learning.linear_algebra import multiply_matrices
from mtfed.protocol.definition import Layout
from mtfed.runtime.compilation import compile_kernel

BLOCK_WIDTH = 128
"""A matrix's shorter side is whitened in groups of this size, so the cost is linear in the model size."""

_ITERATION_COUNT = 14
"""Enough for the Newton-Schulz iteration to converge from an eigenvalue of `0.01 / BLOCK_WIDTH`."""
_MAXIMUM_EIGENVALUE = 2.5
"""The iteration converges only if every eigenvalue is below 3."""
_ROW_CHUNK_SIZE = 256
_MINIMUM_TRACE = 1e-24


def whiten_step(
    layout: Layout,
    step: Vector,
    *,
    gain: float,
    damping: float,
    fraction: float,
    thread_count: int = 1,
) -> None:
    """Whiten each quantized matrix of `step` in place, to `gain` times its norm.

    The result is `fraction` of that, plus the rest of the original. Directions whose eigenvalue is below
    `damping` times the mean are amplified no further.
    """
    blocks = list(_iterate_blocks(layout, step))
    run_tasks(lambda block: _whiten_block(block, gain, damping, fraction), blocks, thread_count=thread_count)


def compile_whitening_kernels() -> None:
    """Compile or load the kernels now, and not between a seal and its commit."""
    _whiten_block(np.eye(2, dtype=np.float32), 1.0, 1.0, 1.0)
    multiply_matrices(np.eye(2), np.eye(2))


def _iterate_blocks(layout: Layout, step: Vector) -> Iterator[Vector]:
    """Yield views that have a matrix's longer side as rows, and at most `BLOCK_WIDTH` columns."""
    for tensor, indexes in layout.iterate_slices():
        if tensor.is_quantized:
            matrix = step[indexes].reshape(get_matrix_shape(tensor))
            if matrix.shape[0] < matrix.shape[1]:
                matrix = matrix.T
            yield from np.array_split(matrix, math.ceil(matrix.shape[1] / BLOCK_WIDTH), axis=1)


def _whiten_block(block: Vector, gain: float, damping: float, fraction: float) -> None:
    """Multiply `block` by the inverse root of its damped Gram matrix. A zero row stays zero."""
    copy = np.array(block, order="C")
    gram = _compute_gram(copy)
    trace = math.fsum(gram.diagonal().tolist())
    if trace < _MINIMUM_TRACE:
        return
    unit_gram = (gram / trace).astype(np.float32)
    root = _compute_inverse_root(unit_gram, damping)
    squared_norm = math.fsum(multiply_matrices(root, multiply_matrices(unit_gram, root)).diagonal().tolist())
    root *= np.float32(fraction * gain / math.sqrt(squared_norm))
    root += np.float32(1 - fraction) * np.eye(len(root), dtype=np.float32)
    block[:] = multiply_matrices(copy, root)


@compile_kernel
def _compute_gram(block: Vector) -> NDArray[np.float64]:
    """`block.T @ block`, summed in float32 within nearly equal chunks of rows and in float64 across them."""
    row_count, width = block.shape
    chunk_count = -(-row_count // _ROW_CHUNK_SIZE)
    gram = np.zeros((width, width))
    start = 0
    for chunk_index in range(chunk_count):
        size = row_count // chunk_count + (chunk_index < row_count % chunk_count)
        transposed = np.empty((width, size), np.float32)
        for row in range(width):
            for column in range(size):
                transposed[row, column] = block[start + column, row]
        product = multiply_matrices(transposed, block[start : start + size])
        for row in range(width):
            for column in range(width):
                gram[row, column] += product[row, column]
        start += size
    return gram


def _compute_inverse_root(unit_gram: Vector, damping: float) -> Vector:
    """Return a multiple of the inverse square root of the damped `unit_gram`, whose trace is 1."""
    identity, shift = np.eye(len(unit_gram), dtype=np.float32), damping / len(unit_gram)
    damped_gram = unit_gram + np.float32(shift) * identity
    if 1 + shift > _MAXIMUM_EIGENVALUE:
        damped_gram /= np.float32(1 + shift)
    return _iterate_newton_schulz(damped_gram, identity)


@compile_kernel
def _iterate_newton_schulz(root: Vector, inverse_root: Vector) -> Vector:
    for _ in range(_ITERATION_COUNT):
        factor = multiply_matrices(inverse_root, root)
        for row in range(len(factor)):
            for column in range(len(factor)):
                factor[row, column] = (np.float32(3 * (row == column)) - factor[row, column]) / np.float32(2)
        root, inverse_root = multiply_matrices(root, factor), multiply_matrices(factor, inverse_root)
    return inverse_root
