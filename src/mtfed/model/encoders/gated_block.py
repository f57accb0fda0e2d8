"""`WideEncoder`'s gated units on frozen matrices, without a gradient of the matrices' size.

The block is `(tanh(gates + biases) * values) @ projection`, where `gates` and `values` are products of the
input and `expansion`. Adapters add to both products, and the backward pass recomputes the activations.
journal/wide-encoder.md has the measurements.
"""

import functools
from dataclasses import dataclass
from typing import Any

import numba
import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from mtfed.codec.parallel import run_tasks
from mtfed.codec.subspace import AxisHash
from mtfed.model.encoders.device import has_bfloat16_instructions
from mtfed.model.encoders.gated_kernels import CHUNK_GATE_COUNT, run_block
from mtfed.model.encoders.trained_tensors import RowAdapter, add_expansion, add_projection
from mtfed.model.encoders.vectors import HAS_TILES, LANE_COUNT


@dataclass(frozen=True)
class GatedBlock:
    expansion: Tensor
    projection: Tensor
    biases: Tensor
    """Of one chunk's gates."""
    adapters: tuple[RowAdapter, ...]
    """Empty, or those of `expansion` and of `projection`."""
    allows_bfloat16: bool

    def compute_output(self, hidden: Tensor) -> Tensor:
        if not self.adapters and len(hidden) == 1:
            return self._compute_row(hidden[0])[None]
        if not self.adapters:
            return self.run_pass(hidden, hidden[:, :0])[0]
        changes = functional.linear(hidden, self.adapters[0].buckets)
        output, unit_buckets = _BlockFunction.apply(self, hidden, changes)  # type: ignore[no-untyped-call]
        return torch.addmm(output, unit_buckets, self.adapters[1].buckets)

    def _compute_row(self, hidden: Tensor) -> Tensor:
        """One row is limited by reading the matrices, which threads share only if they are whole."""
        gates, values = torch.mv(self.expansion, hidden).view(-1, 2, CHUNK_GATE_COUNT).unbind(1)
        return ((gates + self.biases).tanh() * values).flatten() @ self.projection

    def run_pass(self, hidden: Tensor, changes: Tensor, *gradients: Tensor) -> tuple[Tensor, Tensor]:
        """Return the frozen projection's output and the units' buckets.

        Given the `gradients` of those two, return the gradients of `hidden` and of `changes` instead.
        """
        hashes = [adapter.row_hash for adapter in self.adapters]
        sizes = (
            (hidden.shape[1], changes.shape[1])
            if gradients
            else (self.projection.shape[1], hashes[1].bucket_count if hashes else 0)
        )
        run = self._run_kernel if self.allows_bfloat16 and has_kernel(hidden.device) else self._run_chunks
        result, bucket_result = run(hashes, sizes, hidden, changes, *gradients)
        return result, bucket_result

    def _run_chunks(
        self, hashes: list[AxisHash[Tensor]], sizes: tuple[int, int], hidden: Tensor, *inputs: Tensor
    ) -> list[Tensor]:
        """Use float32 on any device. Activations are `[feature_count, row_count]`."""
        changes, *gradients = (tensor.T.contiguous() for tensor in inputs)
        result, bucket_result = (hidden.new_zeros(size, len(hidden)) for size in sizes)
        products = hidden.new_empty(2 * CHUNK_GATE_COUNT, len(hidden))
        (gates, values), biases, hidden = products.chunk(2), 2 * self.biases[:, None], hidden.T.contiguous()
        for start in range(0, len(self.projection), CHUNK_GATE_COUNT):
            expansion = self.expansion[2 * start : 2 * (start + CHUNK_GATE_COUNT)]
            projection = self.projection[start : start + CHUNK_GATE_COUNT]
            torch.mm(expansion, hidden, out=products)
            if hashes:
                add_expansion(hashes[0], changes, products, 2 * start)
            # This is half of tanh. On some CPUs, `Tensor.tanh` takes six times as long.
            torch.add(biases, gates, alpha=2, out=gates).sigmoid_().sub_(0.5)
            if not gradients:
                result.addmm_(projection.T, values.mul_(gates), alpha=2)
                if hashes:
                    add_projection(hashes[1], values.mul_(2), bucket_result, start)
                continue
            unit_gradient = projection @ gradients[0]
            add_expansion(hashes[1], gradients[1], unit_gradient, start)
            gate_gradient = values * unit_gradient
            torch.mul(gates.mul_(2), unit_gradient, out=values)
            torch.addcmul(gate_gradient, gate_gradient, gates.square_(), value=-1, out=gates)
            result.addmm_(expansion.T, products)
            add_projection(hashes[0], products, bucket_result, 2 * start)
        return [result.T, bucket_result.T]

    def _run_kernel(
        self, hashes: list[AxisHash[Tensor]], sizes: tuple[int, int], hidden: Tensor, *inputs: Tensor
    ) -> list[Tensor]:
        empty, (changes, *gradients) = torch.empty(0), inputs
        tensors = [self.expansion, self.projection, self.biases]
        tensors += [axis.weights for axis in hashes] or [empty, empty]
        tensors += [_create_tiles(_pack_pairs(hidden)), _create_tiles(changes)]
        tensors += (
            [_create_tiles(_pack_pairs(gradients[0])), _create_tiles(gradients[1])]
            if gradients
            else [empty] * 2
        )
        arrays = [tensor.detach().flatten().numpy() for tensor in tensors]
        chunk_count = len(self.projection) // CHUNK_GATE_COUNT
        thread_count = min(torch.get_num_threads(), chunk_count)
        bounds = np.arange(thread_count + 1) * chunk_count // thread_count * CHUNK_GATE_COUNT
        tile_count = -(-len(hidden) // LANE_COUNT)
        results = [torch.zeros(thread_count, tile_count, size, LANE_COUNT) for size in sizes]

        def run_part(index: int) -> None:
            outputs = (result[index].flatten().numpy() for result in results)
            run_block(bounds[index], bounds[index + 1], has_tiles(), *arrays, *outputs)

        run_tasks(run_part, range(thread_count), thread_count=thread_count)
        return [result.sum(0).mT.flatten(0, 1)[: len(hidden)] for result in results]


class _BlockFunction(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, block: GatedBlock, hidden: Tensor, changes: Tensor) -> tuple[Tensor, Tensor]:
        context.block = block
        context.save_for_backward(hidden, changes)
        return block.run_pass(hidden, changes)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        return None, *context.block.run_pass(*context.saved_tensors, *gradients)


def has_kernel(device: torch.device) -> bool:
    """Return whether `device` has the kernel's instructions, and Numba compiles for this very CPU."""
    is_host_target = numba.config.CPU_NAME is None and numba.config.CPU_FEATURES is None  # type: ignore[attr-defined]
    return is_host_target and has_bfloat16_instructions(device)


@functools.cache
def has_tiles() -> bool:
    """Return whether the CPU has AMX, and the operating system lets this process use it."""
    return HAS_TILES and torch.cpu._init_amx()  # noqa: SLF001


def compile_block_kernel() -> None:
    run_block(0, 0, False, *[torch.empty(0).numpy()] * 11)


def _pack_pairs(rows: Tensor) -> Tensor:
    return rows.bfloat16().contiguous().view(torch.float32)


def _create_tiles(rows: Tensor) -> Tensor:
    rows = torch.cat([rows, rows.new_zeros(-len(rows) % LANE_COUNT, rows.shape[1])])
    return rows.reshape(len(rows) // LANE_COUNT, LANE_COUNT, rows.shape[1]).mT.contiguous()
