"""An update's delta, in which a large matrix can be a product of quantized factors plus a residual.

The factorization depends on the CPU, so a step never uses it. Decoding is exact in any BLAS, because every
matrix product is of integers whose partial sums stay below `2 ** 53`.
"""

import math
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import delta as block_delta
from mtfed.codec.factorization import factorize_matrix, select_ranks
from mtfed.codec.framing import Reader, get_bitmap_size
from mtfed.codec.geometry import BLOCK_SIZE, Vector, convert_vector, get_geometry
from mtfed.codec.hash_stream import read_hash_stream
from mtfed.codec.parallel import map_ahead
from mtfed.codec.row_masks import encode_row_masks, read_row_masks
from mtfed.codec.sizes import get_block_budget
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout, TensorSpec
from mtfed.protocol.errors import FormatError

_PREAMBLE = b"MTFL\x01"
_HEADER_FORMAT = "<8sI"
_RANK_RANGE = (16, 48)
_MULTIPLICATION_COUNT = 640_000_000
"""Within `_RANK_RANGE`, the rank is limited so that a replica multiplies this often for an update."""
_MINIMUM_DIMENSION = 128
_MAXIMUM_BITS = 4
"""At a higher rate the noise is negligible without factors."""
_FACTOR_BITS = 10


@dataclass(frozen=True)
class Product:
    """The matrix `left.T @ diag(coefficients) @ right`. The factors are at most `2 ** _FACTOR_BITS`."""

    left: NDArray[np.int16]
    coefficients: NDArray[np.float64]
    right: NDArray[np.int16]

    def scale_left(self, factor: float) -> NDArray[np.float64]:
        """Return the integers whose product with `right` approximates `factor` times the matrix."""
        return np.rint(factor * self.coefficients[:, None] * self.left)

    def measure_norm(self) -> float:
        """Return the norm of the matrix, or the bound on its partial sums if that is larger."""
        left, right = self.left.astype(np.float64), self.right.astype(np.float64)
        terms = (left @ left.T) * (right @ right.T) * np.outer(self.coefficients, self.coefficients)
        bounds = self.coefficients * np.abs(self.left).max(axis=1) * np.abs(self.right).max(axis=1)
        return math.sqrt(max(math.fsum(terms.ravel().tolist()), math.fsum(bounds) ** 2))


def encode_low_rank_delta(
    layout: Layout, delta: Vector, *, sign_seed: bytes, bits: float, site_id: str, thread_count: int = 1
) -> bytes:
    """Like `encode_delta`, and within the same size, but factorize the matrices whose error that lowers.

    The result is biased where it omits a residual that the budget could send only with far more noise.
    """
    geometry, residual, prefix = get_geometry(layout), delta, b""
    weights = None
    if bits <= _MAXIMUM_BITS and any(_list_maximum_ranks(layout)):
        residual = convert_vector(delta, geometry.parameter_count, "the encoder delta").copy()
        energies = block_delta.sum_by_tensor(
            geometry, block_delta.measure_energies(geometry, residual, thread_count)
        )
        if energies.any():
            weights = block_delta.weigh_tensors(energies)[geometry.block_matrices]
            seed = read_hash_stream(sign_seed + b"/factors/" + site_id.encode(), 0, 8)
            prefix = _extract_factors(
                layout, residual, energies, seed=seed, bits=bits, thread_count=thread_count
            )
    return prefix + block_delta.encode_delta(
        layout,
        residual,
        sign_seed=sign_seed,
        bits=bits,
        site_id=site_id,
        allocation=block_delta.Allocation(len(prefix), weights),
        thread_count=thread_count,
    )


def split_delta(layout: Layout, payload: Buffer) -> tuple[Mapping[int, Product], Buffer]:
    """Return the validated products of `payload`, by index of the matrix, and its unvalidated residual."""
    if memoryview(payload)[:4] != _PREAMBLE[:4]:
        return {}, payload
    geometry, reader = get_geometry(layout), Reader(payload, "low-rank delta")
    reader.read_preamble(_PREAMBLE)
    seed, factor_size = reader.read_fields(_HEADER_FORMAT)
    ranks, maximum_ranks = list(reader.read_bytes(len(geometry.matrices))), _list_maximum_ranks(layout)
    if np.greater(ranks, maximum_ranks).any():
        raise FormatError(f"the low-rank delta has the ranks {ranks}, expected at most {maximum_ranks}")
    values = {index: reader.read_floats(rank) for index, rank in enumerate(ranks) if rank}
    masks, factor_layout = read_row_masks(reader, geometry), _create_factor_layout(layout, ranks)
    factors = block_delta.decode_current_delta(factor_layout, reader.read_bytes(factor_size), sign_seed=seed)
    parts = (factors[part].reshape(tensor.shape) for tensor, part in factor_layout.iterate_slices())
    products = {}
    for index, singular_values in values.items():
        if singular_values.min() <= 0:
            raise FormatError("the low-rank delta has a singular value that is not positive")
        (left, left_units), (right, right_units) = _round_factor(next(parts)), _round_factor(next(parts))
        left[:, masks.get(index, [])] = 0
        products[index] = Product(left, left_units * right_units * singular_values, right)
    return products, reader.read_remainder()


def measure_delta_norm(layout: Layout, payload: Buffer) -> float:
    """Validate all of `payload`, and estimate the norm that the delta had before quantization.

    The result is finite and the same on any CPU. Raises `FormatError`.
    """
    products, residual = split_delta(layout, payload)
    norms = [block_delta.measure_delta_norm(layout, residual), *map(Product.measure_norm, products.values())]
    return math.sqrt(math.fsum(norm * norm for norm in norms))


def decode_delta(layout: Layout, payload: Buffer, *, sign_seed: bytes, thread_count: int = 1) -> Vector:
    """Return the values of a delta of any format, bit for bit on any CPU, or raise `FormatError`."""
    products, residual = split_delta(layout, payload)
    delta = block_delta.decode_delta(layout, residual, sign_seed=sign_seed, thread_count=thread_count)
    for index, product in products.items():
        unit = math.ldexp(1, math.frexp(product.measure_norm())[1] - 52)
        rows = get_geometry(layout).matrices[index].get_rows(delta)
        with np.errstate(over="ignore", invalid="ignore"):  # Like the blocks, a product can overflow.
            rows += product.scale_left(1 / unit).T @ product.right.astype(np.float64) * unit
    return delta


def _extract_factors(
    layout: Layout,
    delta: Vector,
    energies: NDArray[np.float64],
    *,
    seed: bytes,
    bits: float,
    thread_count: int,
) -> bytes:
    """Replace `delta` with its residual. Return the encoded factors, or no bytes if all ranks are 0."""
    geometry, maximum_ranks = get_geometry(layout), _list_maximum_ranks(layout)
    matrices = [matrix.get_rows(delta) for matrix in geometry.matrices]
    factorizations = list(
        map_ahead(
            lambda index: factorize_matrix(
                matrices[index], rank=maximum_ranks[index], energy=energies[index], seed=seed
            ),
            range(len(matrices)),
            thread_count=thread_count,
        )
    )
    budget, weights = get_block_budget(geometry, bits), block_delta.weigh_tensors(energies)
    row_masks = encode_row_masks(geometry, delta, budget=budget)
    # The residual needs row masks too, and each matrix has a few bytes of headers and padding.
    size = budget - min(budget // 8, sum(get_bitmap_size(len(matrix)) for matrix in matrices))
    size -= len(row_masks) + 4 * sum(maximum_ranks) + 8 * len(factorizations) + 64
    choices = select_ranks(factorizations, weights.tolist(), size=size)
    ranks = [choice.rank for choice in choices]
    if not any(ranks) or sum(choice.factor_size + choice.residual_size for choice in choices) > size:
        return b""
    factors, block_weights, masks = [], [], read_row_masks(Reader(row_masks, "row masks"), geometry)
    for index in np.flatnonzero(ranks).tolist():
        left, values, right = (
            part[: ranks[index]]
            for part in (
                factorizations[index].left,
                factorizations[index].values,
                factorizations[index].right,
            )
        )
        for factor in (left, right):
            factors.append(factor.ravel())
            block_weights.append(weights[index] * _average_by_block(np.square(values), factor.shape[1]))
        if choices[index].residual_size:
            matrices[index] -= left.T * values @ right
            matrices[index][masks.get(index, [])] = 0
        else:
            matrices[index][:] = 0
    factor_layout = _create_factor_layout(layout, ranks)
    full_size = get_block_budget(get_geometry(factor_layout), 8)
    encoded_factors = block_delta.encode_delta(
        factor_layout,
        np.concatenate(factors),
        sign_seed=seed,
        bits=8 * sum(choice.factor_size for choice in choices) / full_size,
        allocation=block_delta.Allocation(0, np.concatenate(block_weights)),
    )
    return b"".join(
        [
            _PREAMBLE + struct.pack(_HEADER_FORMAT, seed, len(encoded_factors)) + bytes(ranks),
            *(item.values[:rank].tobytes() for item, rank in zip(factorizations, ranks, strict=True)),
            row_masks,
            encoded_factors,
        ]
    )


def _list_maximum_ranks(layout: Layout) -> list[int]:
    geometry = get_geometry(layout)
    rank = min(max(_MULTIPLICATION_COUNT // geometry.parameter_count, _RANK_RANGE[0]), _RANK_RANGE[1])
    return [rank if min(matrix.shape) >= _MINIMUM_DIMENSION else 0 for matrix in geometry.matrices]


def _create_factor_layout(layout: Layout, ranks: Sequence[int]) -> Layout:
    tensors = tuple(
        TensorSpec(name="factor", shape=(rank, length), is_quantized=True)
        for matrix, rank in zip(get_geometry(layout).matrices, ranks, strict=True)
        for length in matrix.shape
        if rank
    )
    return Layout(tensors=tensors, head_size=layout.head_size)


def _average_by_block(row_values: Vector, row_length: int) -> NDArray[np.float64]:
    """Return the mean, in each block of a factor, of a value that is constant in each row."""
    row_bounds = row_length * np.arange(row_values.size + 1)
    block_bounds = np.append(np.arange(0, row_bounds[-1], BLOCK_SIZE), row_bounds[-1])
    totals = np.interp(block_bounds, row_bounds, row_length * np.cumsum([0, *row_values.tolist()]))
    means: NDArray[np.float64] = np.diff(totals) / np.diff(block_bounds)
    return means


def _round_factor(factor: Vector) -> tuple[NDArray[np.int16], NDArray[np.float64]]:
    """Return `factor` as integers, and the power of two that is the unit of each row."""
    maxima = np.maximum(factor.max(axis=1), -factor.min(axis=1))
    if not np.isfinite(maxima).all():
        raise FormatError("the low-rank delta has a non-finite factor")
    units = np.ldexp(1.0, np.maximum(np.frexp(maxima)[1] - _FACTOR_BITS, -126))
    return np.rint(factor / units.astype(np.float32)[:, None]).astype(np.int16), units
