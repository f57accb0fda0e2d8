"""Exact weighted sums of encoded deltas. They are added in the rotated domain, which is inverted once.

Every term is rounded to a multiple of one power of two, at which float64 adds without rounding. So the
order of the deltas does not change a bit, and adding a delta with the opposite weight removes it.

Each kernel call adds a whole batch to one chunk. That limits the passes over the sum, and keeps the calls
long: with one call per payload and chunk, handing over the GIL limited 8 threads to a speedup of 2.3.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import kernels, word_kernels
from mtfed.codec.delta import (
    Delta,
    RotatedBlocks,
    assemble_delta,
    check_words,
    decode_delta,
    encode_delta,
    measure_delta_norm,
    parse_delta,
)
from mtfed.codec.geometry import BLOCK_SIZE, Vector, get_chunk_blocks, get_geometry
from mtfed.codec.parallel import map_ahead, open_thread_pool
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout, TensorSpec

BATCH_LENGTH = 16
"""The deltas that one pass over the sum can add. A call with fewer costs more for each."""

_BATCH_SIZE = 88 * 2**20
"""A batch also ends once its words take this many bytes."""
_MAXIMUM_PARSER_COUNT = 4
_INTEGER_BITS = 52
"""One less than float64 holds, which leaves room for the rounding of the terms."""
_ROTATED_RATIO = 64
"""A rotated value is at most the delta's norm divided by this, the root of `BLOCK_SIZE`."""

_Batch = Sequence[tuple[float, RotatedBlocks]]
_Integers = NDArray[np.float64]


class DeltaSum:
    """The sum of deltas that share a sign seed. After an exception it must be discarded.

    It is exact while `weight * norm`, summed over the deltas that it holds, is at most `2 ** exponent`.
    """

    def __init__(self, layout: Layout, *, exponent: int) -> None:
        self.exponent = exponent
        self._geometry = geometry = get_geometry(layout)
        self._unit = math.ldexp(1, exponent - _INTEGER_BITS)
        self._rotated = np.zeros((geometry.block_count, BLOCK_SIZE))
        """In multiples of `_unit / _ROTATED_RATIO`. The other sums are in multiples of `_unit`."""
        self._unquantized = np.zeros(geometry.unquantized.value_count)
        self._plain: _Integers | None = None
        self._plain_count = 0
        """The plain deltas in the sum. With none, adding `_plain` would still turn -0 into +0."""

    def add_deltas(self, weighted_payloads: Iterable[tuple[float, Buffer]], *, thread_count: int = 1) -> None:
        """Add each payload, or remove it if its weight is negative.

        The iterable is consumed in the calling thread, and only a bounded part is held at a time.
        """
        chunk_count = len(self._geometry.chunks)
        deltas = map_ahead(
            lambda item: (item[0], parse_delta(self._geometry, item[1])),
            weighted_payloads,
            thread_count=min(thread_count, chunk_count, _MAXIMUM_PARSER_COUNT),
        )
        with open_thread_pool(thread_count, chunk_count) as map_tasks:
            pending: Iterable[None] = ()
            for batch in _create_batches(self._add_unrotated_values(deltas)):
                list(pending)  # The threads added the previous batch while this one was being parsed.
                pending = map_tasks(self._prepare_batch(batch), range(chunk_count))
            list(pending)

    def decode_mean(self, *, sign_seed: bytes, total_weight: float, thread_count: int = 1) -> Vector:
        """Return the sum divided by `total_weight`, bit for bit on any CPU."""
        factor = self._unit / total_weight

        def scale_chunk(chunk_index: int, values: Vector) -> None:
            sums = self._rotated[get_chunk_blocks(chunk_index)].ravel()
            kernels.scale_values(sums, factor / _ROTATED_RATIO, values)

        unquantized = (self._unquantized * factor).astype(np.float32)
        mean = assemble_delta(
            self._geometry, unquantized, scale_chunk, sign_seed=sign_seed, thread_count=thread_count
        )
        if self._plain is not None and self._plain_count:
            mean += (self._plain * factor).astype(np.float32)
        return mean

    def _add_unrotated_values(
        self, deltas: Iterable[tuple[float, Delta]]
    ) -> Iterator[tuple[float, RotatedBlocks]]:
        """Add plain deltas and unquantized values, and yield what remains."""
        for weight, delta in deltas:
            if delta.blocks is not None:
                kernels.add_rounded(self._unquantized, weight / self._unit, delta.values)
                yield weight, delta.blocks
            else:
                self._plain = np.zeros(delta.values.size) if self._plain is None else self._plain
                kernels.add_rounded(self._plain, weight / self._unit, delta.values)
                self._plain_count += int(math.copysign(1, weight))

    def _prepare_batch(self, batch: _Batch) -> Callable[[int], None]:
        """Return a function that adds `batch` to the chunk at an index."""
        parts = [blocks for _, blocks in batch]
        # Numba compiles once for each length of a tuple.
        words = tuple(parts[min(index, len(parts) - 1)].words for index in range(BATCH_LENGTH))
        word_offsets = np.stack([blocks.word_offsets for blocks in parts])
        tables = np.stack([blocks.dictionary.table for blocks in parts])
        lengths = np.stack([blocks.dictionary.lengths for blocks in parts])
        weights = np.array([[weight / self._unit * _ROTATED_RATIO] for weight, _ in batch])
        factors = np.rint(weights * np.stack([blocks.scales for blocks in parts]))

        def add_to_chunk(chunk_index: int) -> None:
            check_words(
                word_kernels.accumulate_chunk(
                    words, word_offsets, tables, lengths, factors, chunk_index, self._rotated
                )
            )

        return add_to_chunk


def compile_kernels() -> None:
    """Compile or load every kernel now. It starts no thread, so the process can fork afterwards."""
    layout = Layout(tensors=(TensorSpec(name="weight", shape=(1,), is_quantized=True),), head_size=1)
    total = DeltaSum(layout, exponent=8)
    for bits in (1, 32):
        payload = encode_delta(layout, np.ones(1, np.float32), sign_seed=b"", bits=bits)
        measure_delta_norm(layout, payload)
        values = decode_delta(layout, payload, sign_seed=b"")
        total.add_deltas([(1.0, payload)])
    kernels.add_scaled(values, 1.0, total.decode_mean(sign_seed=b"", total_weight=2.0))


def _create_batches(items: Iterable[tuple[float, RotatedBlocks]]) -> Iterator[_Batch]:
    batch: list[tuple[float, RotatedBlocks]] = []
    for item in items:
        batch.append(item)
        if len(batch) == BATCH_LENGTH or sum(blocks.words.size for _, blocks in batch) >= _BATCH_SIZE:
            yield batch
            batch = []
    if batch:
        yield batch
