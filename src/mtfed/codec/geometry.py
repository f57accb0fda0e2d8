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
"""The values whose words decode independently of all others: the unit of parallel work."""


@dataclass(frozen=True)
class Selection:
    """Ranges of the encoder vector, treated as one concatenated vector."""

    ranges: tuple[slice, ...]
    value_count: int

    @property
    def block_count(self) -> int:
        return -(-self.value_count // BLOCK_SIZE)

    def gather(self, source: Vector, destination: Vector) -> None:
        """Copy the selected values of `source` to the start of `destination`."""
        if self.ranges:
            np.concatenate([source[part] for part in self.ranges], out=destination[: self.value_count])

    def scatter(self, source: Vector, destination: Vector) -> None:
        """Copy the start of `source` to the selected values of `destination`."""
        offset = 0
        for part in self.ranges:
            end = offset + part.stop - part.start
            destination[part] = source[offset:end]
            offset = end


@dataclass(frozen=True)
class Geometry:
    parameter_count: int
    chunks: tuple[Selection, ...]
    """The quantized tensors, concatenated. Every chunk but the last has `CHUNK_SIZE` values."""
    unquantized: Selection

    @functools.cached_property
    def block_count(self) -> int:
        return sum(chunk.block_count for chunk in self.chunks)


@functools.lru_cache(maxsize=16)
def get_geometry(layout: Layout) -> Geometry:
    chunks: list[list[slice]] = []
    unquantized: list[slice] = []
    offset = free_count = 0
    for tensor in layout.tensors:
        end = offset + tensor.size
        if not tensor.is_quantized:
            unquantized.append(slice(offset, end))
            offset = end
        while offset < end:
            if free_count == 0:
                chunks.append([])
                free_count = CHUNK_SIZE
            count = min(free_count, end - offset)
            chunks[-1].append(slice(offset, offset + count))
            offset += count
            free_count -= count
    return Geometry(offset, tuple(map(_create_selection, chunks)), _create_selection(unquantized))


def _create_selection(ranges: list[slice]) -> Selection:
    return Selection(tuple(ranges), sum(part.stop - part.start for part in ranges))


def get_chunk_blocks(chunk_index: int) -> slice:
    return slice(chunk_index * CHUNK_BLOCK_COUNT, (chunk_index + 1) * CHUNK_BLOCK_COUNT)


def check_finite(values: Vector, name: str) -> None:
    """Raise `FormatError` if `values` has a NaN or an infinity. Allocates no temporary array."""
    if values.size and not (np.isfinite(values.min()) and np.isfinite(values.max())):
        raise FormatError(f"{name} has a non-finite value")


def convert_vector(values: Vector, size: int, name: str) -> Vector:
    """Return `values` as contiguous float32, or raise `FormatError` unless it has `size` finite values."""
    if values.shape != (size,):
        raise FormatError(f"{name} has shape {values.shape}, expected ({size},)")
    vector = np.ascontiguousarray(values, dtype=np.float32)
    check_finite(vector, name)
    return vector
