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

from mtfed.codec import block_kernels, kernels
from mtfed.codec.delta import (
    RotatedDelta,
    assemble_delta,
    decode_delta,
    encode_delta,
    measure_delta_norm,
    parse_delta,
)
from mtfed.codec.geometry import BLOCK_SIZE, CHUNK_SIZE, Chunk, Vector, get_geometry
from mtfed.codec.levels import CODE_TABLES
from mtfed.codec.low_rank import Product, split_delta
from mtfed.codec.parallel import open_thread_pool, run_tasks
from mtfed.codec.row_masks import clear_masked_rows
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout, TensorSpec

BATCH_LENGTH = 16
"""The deltas that one pass over the sum can add. A call with fewer costs more for each."""

_BATCH_SIZE = 88 * 2**20
"""A batch also ends once its codes take this many bytes."""
_INTEGER_BITS = 52
"""One less than float64 holds, which leaves room for rounding and for the factor 1.12 below."""
_ROTATED_RATIO = 64
"""A rotated value is at most 1.12 times the delta's norm divided by this, the root of `BLOCK_SIZE`."""

_Batch = Sequence[tuple[float, RotatedDelta]]
_Integers = NDArray[np.float64]


class DeltaSum:
    """The sum of deltas that share a sign seed. After an exception it must be discarded.

    It is exact while `weight * norm`, summed over the deltas that it holds, is at most `2 ** exponent`.
    """

    def __init__(self, layout: Layout, *, exponent: int) -> None:
        self.exponent = exponent
        self._layout = layout
        self._geometry = geometry = get_geometry(layout)
        self._unit = math.ldexp(1, exponent - _INTEGER_BITS)
        buffer = np.zeros(8 * geometry.block_count * BLOCK_SIZE + kernels.CACHE_LINE_SIZE, np.uint8)
        self._rotated = kernels.align_buffer(buffer).view(np.float64).reshape(-1, BLOCK_SIZE)
        """In multiples of `_unit / _ROTATED_RATIO`. The other sums are in multiples of `_unit`."""
        self._unquantized = np.zeros(geometry.unquantized.value_count)
        self._plain: _Integers | None = None
        self._rotated_count = 0
        self._zero_counts = [np.zeros(matrix.row_count, np.int64) for matrix in geometry.matrices]
        """For each row, the number of rotated deltas that mask it."""

    def add_deltas(self, weighted_payloads: Iterable[tuple[float, Buffer]], *, thread_count: int = 1) -> None:
        """Add each payload, or remove it if its weight is negative.

        The iterable is consumed in the calling thread, and only a bounded part is held at a time.
        """
        chunks = self._geometry.chunks
        with open_thread_pool(thread_count, len(chunks)) as map_tasks:
            pending: Iterable[None] = ()
            residuals = self._add_products(weighted_payloads, thread_count)
            for batch in _create_batches(self._add_unrotated_values(residuals)):
                list(pending)  # The threads added the previous batch while this one was being read.
                pending = map_tasks(self._prepare_batch(batch), chunks)
            list(pending)

    def decode_mean(self, *, sign_seed: bytes, total_weight: float, thread_count: int = 1) -> Vector:
        """Return the sum divided by `total_weight`, bit for bit on any CPU."""
        factor = self._unit / total_weight

        def scale_blocks(blocks: slice, values: Vector) -> None:
            kernels.scale_values(self._rotated[blocks].ravel(), factor / _ROTATED_RATIO, values)

        unquantized = (self._unquantized * factor).astype(np.float32)
        mean = assemble_delta(
            self._geometry, unquantized, scale_blocks, sign_seed=sign_seed, thread_count=thread_count
        )
        masks = {index: counts == self._rotated_count for index, counts in enumerate(self._zero_counts)}
        clear_masked_rows(self._geometry, masks, mean)
        if self._plain is not None:
            for start in range(0, mean.size, CHUNK_SIZE):
                part, sums = mean[start : start + CHUNK_SIZE], self._plain[start : start + CHUNK_SIZE]
                # Adding +0 would turn -0 into +0, so a removed delta would affect the result.
                np.add(part, (sums * factor).astype(np.float32), out=part, where=sums != 0)
        return mean

    def _get_plain_sum(self) -> _Integers:
        if self._plain is None:
            self._plain = np.zeros(self._geometry.parameter_count)
        return self._plain

    def _add_products(
        self, weighted_payloads: Iterable[tuple[float, Buffer]], thread_count: int
    ) -> Iterator[tuple[float, Buffer]]:
        """Add the low-rank parts of the deltas, and yield their residuals."""
        pending: dict[int, list[tuple[float, Product]]] = {}
        for count, (weight, payload) in enumerate(weighted_payloads, 1):
            products, residual = split_delta(self._layout, payload)
            for index, product in products.items():
                self._get_plain_sum()  # It must exist before the threads use it.
                pending.setdefault(index, []).append((weight, product))
            if count % BATCH_LENGTH == 0:
                run_tasks(self._add_to_matrix, list(pending.items()), thread_count=thread_count)
                pending.clear()
            yield weight, residual
        run_tasks(self._add_to_matrix, list(pending.items()), thread_count=thread_count)

    def _add_to_matrix(self, item: tuple[int, Sequence[tuple[float, Product]]]) -> None:
        """Add the weighted products of the matrix at an index, as one product of their stacked factors."""
        matrix, terms = self._geometry.matrices[item[0]], item[1]
        left = np.concatenate([product.scale_left(weight / self._unit) for weight, product in terms])
        right = np.concatenate([product.right for _, product in terms], dtype=np.float64)
        sums = self._get_plain_sum()[matrix.values].reshape(matrix.shape)
        row_count = -(-4 * CHUNK_SIZE // matrix.shape[1])
        for start in range(0, len(sums), row_count):
            sums[start : start + row_count] += left[:, start : start + row_count].T @ right

    def _add_unrotated_values(
        self, weighted_payloads: Iterable[tuple[float, Buffer]]
    ) -> Iterator[tuple[float, RotatedDelta]]:
        """Add plain deltas, unquantized values and row masks, and yield the deltas that have blocks."""
        for weight, payload in weighted_payloads:
            delta = parse_delta(self._geometry, payload)
            if isinstance(delta, RotatedDelta):
                kernels.add_rounded(self._unquantized, weight / self._unit, delta.unquantized)
                sign = int(np.sign(weight))
                self._rotated_count += sign
                for index, mask in delta.row_masks.items():
                    self._zero_counts[index] += sign * mask
                yield weight, delta
            elif delta is not None:
                kernels.add_rounded(self._get_plain_sum(), weight / self._unit, delta)

    def _prepare_batch(self, batch: _Batch) -> Callable[[Chunk], None]:
        """Return a function that adds `batch` to a chunk."""
        deltas = [delta for _, delta in batch]
        # Numba compiles once for each length of a tuple.
        codes = tuple(deltas[min(index, len(deltas) - 1)].codes for index in range(BATCH_LENGTH))
        offsets = np.stack([delta.code_offsets for delta in deltas])
        levels = np.stack([delta.levels for delta in deltas])
        site_signs = np.stack([delta.site_signs for delta in deltas])
        weights = np.array([[weight / self._unit * _ROTATED_RATIO] for weight, _ in batch])
        factors = np.rint(weights * np.stack([delta.scales for delta in deltas]))

        def add_to_chunk(chunk: Chunk) -> None:
            block_range = (chunk.blocks.start, chunk.blocks.stop)
            block_kernels.accumulate_blocks(
                codes, offsets, levels, factors, site_signs, CODE_TABLES, block_range, self._rotated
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


def _create_batches(items: Iterable[tuple[float, RotatedDelta]]) -> Iterator[_Batch]:
    batch: list[tuple[float, RotatedDelta]] = []
    for item in items:
        batch.append(item)
        if len(batch) == BATCH_LENGTH or sum(delta.codes.size for _, delta in batch) >= _BATCH_SIZE:
            yield batch
            batch = []
    if batch:
        yield batch
