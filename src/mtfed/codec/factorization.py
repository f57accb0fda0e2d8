"""A matrix's leading singular vectors, and the rank that makes the best use of a byte budget."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from mtfed.codec.geometry import BLOCK_SIZE, Vector
from mtfed.codec.levels import LEVEL_SIZES, LEVEL_VARIANCES, ZERO_LEVEL

_OVERSAMPLING_COUNT = 8
_OMISSION_PENALTY = 4
"""An omitted residual is a bias, which no mean over sites reduces. It counts as this much noise."""


@dataclass(frozen=True)
class Factorization:
    """`left.T @ diag(values) @ right` approximates a matrix. The rows of both factors have norm 1."""

    left: Vector
    values: Vector
    right: Vector
    energy: float
    """The whole matrix's sum of squares."""


class RankChoice(NamedTuple):
    rank: int
    factor_size: float
    residual_size: float
    """0 if the residual is omitted."""


def factorize_matrix(matrix: Vector, *, rank: int, energy: float, seed: bytes) -> Factorization:
    """Compute a randomized singular value decomposition of at most `rank`, in three passes."""
    if rank == 0 or not 1e-30 < energy < 1e30:  # Float32 products would leave their range.
        return Factorization(matrix.T[:0], matrix[0, :0], matrix[:0], energy)
    wide = matrix.T if (is_tall := matrix.shape[0] > matrix.shape[1]) else matrix
    shape = (rank + _OVERSAMPLING_COUNT, len(wide))
    sketch = np.random.default_rng(list(seed)).standard_normal(shape, np.float32)
    basis = np.linalg.qr(wide @ (sketch @ wide).T).Q
    projection = (basis.T @ wide).astype(np.float64)
    energies, vectors = np.linalg.eigh(projection @ projection.T)
    order = np.flatnonzero(energies > 1e-10 * energy)[::-1][:rank]
    values, rotation = np.sqrt(energies[order]), vectors[:, order].T
    left = (rotation @ basis.T).astype(np.float32)
    right = (rotation @ projection / values[:, None]).astype(np.float32)
    left, right = (right, left) if is_tall else (left, right)
    return Factorization(left, values.astype(np.float32), right, energy)


def select_ranks(
    items: Sequence[Factorization], weights: Sequence[float], *, size: float
) -> list[RankChoice]:
    """Return the choices that minimize the weighted squared error in about `size` bytes."""

    def select_at_cost(exponent: float) -> list[RankChoice]:
        return [_select_rank(item, 2**exponent / weight) for item, weight in zip(items, weights, strict=True)]

    # Bisect the base-2 logarithm of the cost of a byte. A lower cost gives larger choices.
    exponent = 8.0
    for decrement in 32 / 2 ** np.arange(11):
        choices = select_at_cost(exponent - decrement)
        if sum(choice.factor_size + choice.residual_size for choice in choices) <= size:
            exponent -= decrement
    return select_at_cost(exponent)


def _select_rank(item: Factorization, byte_cost: float) -> RankChoice:
    """Minimize the squared error plus `byte_cost` times the size."""
    energies, lengths = np.square(item.values, dtype=np.float64), (item.left.shape[1], item.right.shape[1])
    gains, sizes = np.ones(energies.size), np.zeros(energies.size + 1)
    for length in lengths:
        noise, vector_sizes = _select_levels(energies, length, byte_cost)
        padding_ratios = -np.arange(1, sizes.size) * length % BLOCK_SIZE / length
        sizes[1:] += np.cumsum(vector_sizes) + padding_ratios * vector_sizes
        gains *= 1 + noise
    residuals = np.maximum(item.energy - np.cumsum([0, *energies]), 0)
    noise, residual_sizes = _select_levels(residuals, lengths[0] * lengths[1], byte_cost)
    coding_costs, omission_costs = (
        residuals * noise + byte_cost * residual_sizes,
        residuals * _OMISSION_PENALTY,
    )
    omission_costs[0] = np.inf
    costs = np.cumsum([0, *(energies * (gains - 1))]) + byte_cost * sizes
    rank = int((costs + np.minimum(coding_costs, omission_costs)).argmin())
    return RankChoice(rank, sizes[rank], residual_sizes[rank] * (coding_costs[rank] < omission_costs[rank]))


def _select_levels(
    energies: NDArray[np.float64], value_count: int, byte_cost: float
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the best relative noise and the size of vectors with `value_count` values."""
    sizes = (LEVEL_SIZES[:ZERO_LEVEL] + 2) * value_count / BLOCK_SIZE
    levels = (np.outer(energies, LEVEL_VARIANCES[:ZERO_LEVEL]) + byte_cost * sizes).argmin(axis=1)
    return LEVEL_VARIANCES[levels], sizes[levels]
