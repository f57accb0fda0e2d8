"""`WideEncoder`'s gated units on frozen matrices, without a gradient of the matrices' size.

The block is `(tanh(gates + biases) * values) @ projection`, where `gates` and `values` are products of the
input and `expansion`. Adapters add to both products. The 8-bit backward pass reads stored activations, and
the float32 one recomputes them. See journal/wide-encoder.md, integer-kernel.md and stored-activations.md.
"""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from mtfed.codec import Vector
from mtfed.codec.buffers import allocate_array
from mtfed.codec.kernels import CACHE_LINE_SIZE
from mtfed.codec.parallel import run_tasks
from mtfed.codec.subspace import AxisHash
from mtfed.model.encoders.gated_kernels import (
    CHUNK_GATE_COUNT,
    UNIT_WEIGHT_COUNT,
    Activations,
    Bytes,
    quantize_weights,
    run_backward_pass,
    run_forward_pass,
)
from mtfed.model.encoders.trained_tensors import RowAdapter, add_expansion, add_projection
from mtfed.model.encoders.vectors import IS_SUPPORTED, LANE_COUNT

_STORED_ROW_COUNT = 288
"""The most rows whose activations are stored, at 4 bytes a unit. It covers the largest default batch."""
_NO_ACTIVATIONS: Activations = np.empty(0, np.int32)


class Quantizer:
    """Holds the 8-bit copy of one version's matrices. The next version reuses its memory."""

    def __init__(self) -> None:
        self.is_current = False
        """Clear it when the matrices change."""
        self._weights: Bytes = np.empty(0, np.uint8)
        self._scales = np.empty(0, np.float32)

    def quantize_matrices(self, expansion: Tensor, projection: Tensor) -> tuple[Bytes, Vector]:
        """Return the `weights` and the `scales` of the kernels."""
        gate_count = len(projection)
        if len(self._scales) != 3 * gate_count:
            self._weights = allocate_array(gate_count * UNIT_WEIGHT_COUNT, np.uint8)
            self._scales = np.empty(3 * gate_count, np.float32)
        if not self.is_current:
            arrays = _get_array(expansion), _get_array(projection), self._weights, self._scales
            bounds = _divide_gates(gate_count)
            run_tasks(
                lambda part: quantize_weights(part[0], part[1], *arrays), bounds, thread_count=len(bounds)
            )
            self.is_current = True
        return self._weights, self._scales


@dataclass(frozen=True)
class GatedBlock:
    expansion: Tensor
    projection: Tensor
    biases: Tensor
    """Of one chunk's gates."""
    adapters: tuple[RowAdapter, ...]
    """Empty, or those of `expansion` and of `projection`."""
    quantizer: Quantizer | None
    """None computes in float32."""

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

    def run_pass(
        self, hidden: Tensor, changes: Tensor, *gradients: Tensor, activations: Activations = _NO_ACTIVATIONS
    ) -> tuple[Tensor, Tensor]:
        """Return the frozen projection's output and the units' buckets, and write `activations`.

        Given the `gradients` of those two, return the gradients of `hidden` and of `changes` instead.
        """
        hashes = [adapter.row_hash for adapter in self.adapters]
        sizes = (
            (hidden.shape[1], changes.shape[1])
            if gradients
            else (self.projection.shape[1], hashes[1].bucket_count if hashes else 0)
        )
        weights = [axis.weights for axis in hashes] or [torch.empty(0)] * 2
        if not (self.quantizer and has_kernel(hidden.device)):
            results = self._run_chunks(hashes, sizes, hidden, changes, *gradients)
        elif not gradients:
            constants = [self.biases, *weights]
            results = self._run_kernel(run_forward_pass, activations, constants, sizes, hidden, changes)
        elif activations.size:
            results = self._run_kernel(run_backward_pass, activations, weights, sizes, *gradients)
        else:
            parts = zip(
                *(torch.split(item, _STORED_ROW_COUNT) for item in (hidden, changes, *gradients)), strict=True
            )
            results = [*map(torch.cat, zip(*itertools.starmap(self._run_both_passes, parts), strict=True))]
        return results[0], results[1]

    def allocate_activations(self, hidden: Tensor) -> Activations:
        """Return an empty array if the backward pass must recompute them. One size serves every batch."""
        if not (self.quantizer and has_kernel(hidden.device)) or len(hidden) > _STORED_ROW_COUNT:
            return _NO_ACTIVATIONS
        buffer = allocate_array(_STORED_ROW_COUNT * len(self.projection) + CACHE_LINE_SIZE, np.int32)
        return buffer[-buffer.ctypes.data % CACHE_LINE_SIZE // buffer.itemsize :]

    def _run_both_passes(self, hidden: Tensor, changes: Tensor, *gradients: Tensor) -> tuple[Tensor, Tensor]:
        activations = self.allocate_activations(hidden)
        self.run_pass(hidden, changes, activations=activations)
        return self.run_pass(hidden, changes, *gradients, activations=activations)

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
        self,
        kernel: Callable[..., None],
        activations: Activations,
        constants: list[Tensor],
        sizes: tuple[int, int],
        *inputs: Tensor,
    ) -> list[Tensor]:
        assert self.quantizer is not None
        weights = self.quantizer.quantize_matrices(self.expansion, self.projection)
        arrays = [*weights, activations, *map(_get_array, [*constants, *map(_create_tiles, inputs)])]
        row_count, bounds = len(inputs[0]), _divide_gates(len(self.projection))
        results = [torch.zeros(len(bounds), -(-row_count // LANE_COUNT), size, LANE_COUNT) for size in sizes]

        def run_part(index: int) -> None:
            kernel(*bounds[index], *arrays, *(_get_array(result[index]) for result in results))

        run_tasks(run_part, range(len(bounds)), thread_count=len(bounds))
        return [result.sum(0).mT.flatten(0, 1)[:row_count] for result in results]


class _BlockFunction(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, block: GatedBlock, hidden: Tensor, changes: Tensor) -> tuple[Tensor, Tensor]:
        context.block = block
        context.activations = block.allocate_activations(hidden) if changes.requires_grad else _NO_ACTIVATIONS
        context.save_for_backward(hidden, changes)
        return block.run_pass(hidden, changes, activations=context.activations)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        # The context outlives this pass, and the next batch must get the same memory.
        activations, context.activations = context.activations, _NO_ACTIVATIONS
        return None, *context.block.run_pass(*context.saved_tensors, *gradients, activations=activations)


def has_kernel(device: torch.device) -> bool:
    return device.type == "cpu" and IS_SUPPORTED


def compile_block_kernel() -> None:
    weights, vector = np.empty(0, np.uint8), np.empty(0, np.float32)
    quantize_weights(0, 0, vector, vector, weights, vector)
    run_forward_pass(0, 0, weights, vector, _NO_ACTIVATIONS, *[vector] * 7)
    run_backward_pass(0, 0, weights, vector, _NO_ACTIVATIONS, *[vector] * 6)


def _divide_gates(gate_count: int) -> list[tuple[int, int]]:
    """Return the first and the stop gate of each thread."""
    chunk_count = gate_count // CHUNK_GATE_COUNT
    thread_count = min(torch.get_num_threads(), chunk_count)
    bounds = [index * chunk_count // thread_count * CHUNK_GATE_COUNT for index in range(thread_count + 1)]
    return list(itertools.pairwise(bounds))


def _get_array(tensor: Tensor) -> Vector:
    return tensor.detach().flatten().numpy()


def _create_tiles(rows: Tensor) -> Tensor:
    rows = torch.cat([rows, rows.new_zeros(-len(rows) % LANE_COUNT, rows.shape[1])])
    return rows.reshape(len(rows) // LANE_COUNT, LANE_COUNT, rows.shape[1]).mT.contiguous()
