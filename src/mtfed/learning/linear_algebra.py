"""Linear algebra that gives the same bits on any CPU, which BLAS and LAPACK do not."""

import math
from collections.abc import Iterable
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from mtfed.runtime.compilation import compile_kernel
from mtfed.tasks.statistics import Doubles

Matrix = TypeVar("Matrix", bound=NDArray[Any])

_SIGN_ITERATION_COUNT = 30
_MINIMUM_RESIDUAL = 1e-3
"""A unit vector with a shorter part outside the basis adds no direction to it."""


@compile_kernel
def multiply_matrices(left: Matrix, right: Matrix) -> Matrix:
    """`left @ right`, summed in index order. Never enable `fastmath` here."""
    row_count, inner_size = left.shape
    product: Any = np.zeros((row_count, right.shape[1]), left.dtype)
    unrolled_size = inner_size - inner_size % 4
    for row in range(row_count):
        sums = product[row]
        for inner in range(0, unrolled_size, 4):
            first, second, third, fourth = left[row, inner : inner + 4]
            for column in range(len(sums)):
                sums[column] = (
                    sums[column]
                    + first * right[inner, column]
                    + second * right[inner + 1, column]
                    + third * right[inner + 2, column]
                    + fourth * right[inner + 3, column]
                )
        for inner in range(unrolled_size, inner_size):
            for column in range(len(sums)):
                sums[column] += left[row, inner] * right[inner, column]
    return product  # type: ignore[no-any-return]


def multiply_arrays(first: Doubles, *others: Doubles) -> Doubles:
    """Return the product of matrices, of which the last may be a vector."""
    *lefts, product = first, *others
    for left in reversed(lefts):
        columns = product[:, None] if product.ndim == 1 else product
        result = multiply_matrices(np.array(left, order="C"), np.array(columns, order="C"))
        product = result[:, 0] if product.ndim == 1 else result
    return product


def compute_dot(first: Doubles, second: Doubles) -> float:
    return math.fsum((first * second).tolist())


def normalize_vector(vector: Doubles) -> Doubles:
    """Return the unit vector along `vector`, or zeros."""
    return vector / (math.sqrt(compute_dot(vector, vector)) or 1)


def orthonormalize_vectors(vectors: Iterable[Doubles]) -> Doubles:
    """Return a row for each of `vectors`: orthonormal ones, and zeros for those that add no direction."""
    basis: list[Doubles] = []
    for vector in map(normalize_vector, vectors):
        for previous in basis:
            vector = vector - compute_dot(vector, previous) * previous
        is_independent = compute_dot(vector, vector) > _MINIMUM_RESIDUAL * _MINIMUM_RESIDUAL
        basis.append(normalize_vector(vector) if is_independent else np.zeros_like(vector))
    return np.array(basis)


def invert_matrix(matrix: Doubles) -> Doubles:
    """Invert a small positive definite matrix by Gauss-Jordan elimination."""
    rows = np.hstack([matrix, np.eye(len(matrix))])
    for index in range(len(matrix)):
        pivot_row = rows[index] / rows[index, index]
        rows -= np.outer(rows[:, index], pivot_row)
        rows[index] = pivot_row
    return rows[:, len(matrix) :]


def clip_eigenvalues(matrix: Doubles) -> Doubles:
    """Return the symmetric `matrix` with its negative eigenvalues set to zero."""
    sign = normalize_vector(matrix.ravel()).reshape(matrix.shape)
    for _ in range(_SIGN_ITERATION_COUNT):  # The Newton-Schulz iteration for the matrix sign function.
        sign = 1.5 * sign - 0.5 * multiply_arrays(sign, sign, sign)
    return (matrix + multiply_arrays(sign, matrix)) / 2


def sum_rows(values: Doubles) -> Doubles:
    """Add up the first axis in index order."""
    sums: Doubles = np.cumsum(values, axis=0)[-1]
    return sums


def approximate_exponential(exponents: Doubles) -> Doubles:
    """Return about `exp(exponents)` for `exponents` of at most 0, by repeated squaring."""
    values = 1 + np.maximum(exponents, -64) / 1024
    for _ in range(10):
        values = values * values
    return values


def factorize_matrix(matrix: Doubles, minimum_diagonal: float) -> Doubles:
    """Return the lower Cholesky factor of a small symmetric matrix, with a floor on its diagonal."""
    factor = np.zeros_like(matrix)
    for index in range(len(matrix)):
        column = matrix[index:, index] - multiply_arrays(factor[index:], factor[index])
        column[0] = max(column[0], minimum_diagonal * minimum_diagonal)
        factor[index:, index] = column / math.sqrt(column[0])
    return factor
