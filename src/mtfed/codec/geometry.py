"""The division of a flat encoder vector into chunks of blocks and unquantized values."""

import functools
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError

Vector = NDArray[np.float32]

BLOCK_SIZE = 4096
"""The values that share one rotation and one scale."""
CHUNK_BLOCK_COUNT = 128
CHUNK_SIZE = CHUNK_BLOCK_COUNT * BLOCK_SIZE
"""The values in one unit of parallel work."""
_GROUP_SIZE = 128


@dataclass(frozen=True)
class Selection:
    """Ranges of the encoder vector, treated as one concatenated vector."""

    ranges: tuple[slice, ...]

    @functools.cached_property
    def value_count(self) -> int:
        return sum(part.stop - part.start for part in self.ranges)

    @property
    def block_count(self) -> int:
        return -(-self.value_count // BLOCK_SIZE)

    def gather(self, source: Vector) -> Vector:
        """Return a copy of the selected values of `source`."""
        return np.concatenate([source[:0], *(source[part] for part in self.ranges)])

    def scatter(self, source: Vector, destination: Vector) -> None:
        """Copy the start of `source` to the selected values of `destination`."""
        offset = 0
        for part in self.ranges:
            end = offset + part.stop - part.start
            destination[part] = source[offset:end]
            offset = end


@dataclass(frozen=True)
class Chunk(Selection):
    """Up to `CHUNK_BLOCK_COUNT` blocks of one tensor. A tensor's last block is padded with zeros."""

    first_block: int

    @property
    def values(self) -> slice:
        return self.ranges[0]

    @property
    def blocks(self) -> slice:
        return slice(self.first_block, self.first_block + self.block_count)


@dataclass(frozen=True)
class Matrix:
    """A quantized tensor. Its rows are the slices of its first dimension."""

    values: slice
    row_count: int

    def get_rows(self, vector: Vector) -> Vector:
        return vector[self.values].reshape(self.row_count, -1)


@dataclass(frozen=True)
class Geometry:
    parameter_count: int
    block_count: int
    matrices: tuple[Matrix, ...]
    chunks: tuple[Chunk, ...]
    unquantized: Selection
    group_sizes: NDArray[np.int64]
    """The division of `unquantized` into groups that share a bound. A group does not span tensors."""

    @functools.cached_property
    def block_matrices(self) -> NDArray[np.int64]:
        """The index in `matrices` of each block."""
        counts = np.array([Selection((matrix.values,)).block_count for matrix in self.matrices], np.int64)
        return np.repeat(np.arange(counts.size), counts)


@functools.lru_cache(maxsize=16)
def get_geometry(layout: Layout) -> Geometry:
    matrices, chunks, unquantized, group_sizes = [], [], [], []
    block_count = 0
    for tensor, part in layout.iterate_slices():
        if tensor.is_quantized:
            row_count = tensor.shape[0] if len(tensor.shape) > 1 else 1
            matrices.append(Matrix(part, row_count))
            for start in range(part.start, part.stop, CHUNK_SIZE):
                chunks.append(Chunk((slice(start, min(start + CHUNK_SIZE, part.stop)),), block_count))
                block_count += chunks[-1].block_count
        else:
            unquantized.append(part)
            for start in range(0, tensor.size, _GROUP_SIZE):
                group_sizes.append(min(_GROUP_SIZE, tensor.size - start))
    return Geometry(
        parameter_count=layout.parameter_count,
        block_count=block_count,
        matrices=tuple(matrices),
        chunks=tuple(chunks),
        unquantized=Selection(tuple(unquantized)),
        group_sizes=np.array(group_sizes, np.int64),
    )


def check_finite(values: Vector, name: str) -> None:
    """Raise `FormatError` if `values` has a NaN or an infinity. Allocates no temporary array."""
    if values.size and not (np.isfinite(values.min()) and np.isfinite(values.max())):
        raise FormatError(f"{name} has a non-finite value")


def check_shape(values: Vector, size: int, name: str) -> None:
    if values.shape != (size,):
        raise FormatError(f"{name} has shape {values.shape}, expected ({size},)")


def convert_vector(values: Vector, size: int, name: str) -> Vector:
    """Return `values` as contiguous float32, or raise `FormatError` unless it has `size` finite values."""
    check_shape(values, size, name)
    vector = np.ascontiguousarray(values, dtype=np.float32)
    check_finite(vector, name)
    return vector
