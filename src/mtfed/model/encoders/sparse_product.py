"""The product of a batch's entries and their codes' rows of a matrix, in a time that follows the entries."""

from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from mtfed.runtime.compilation import compile_inexact_kernel

Matrix = NDArray[np.float32]


class Entries(NamedTuple):
    row_indexes: NDArray[np.int64]
    codes: NDArray[np.int64]
    is_frozen: NDArray[np.bool_]
    first_rows: NDArray[np.int64]
    row_counts: NDArray[np.int64]
    """The last two are by code."""


class SparseProduct(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, values: Tensor, weights: Tensor, entries: Entries, row_count: int) -> Tensor:
        """Each entry adds its first `values`, times its code's rows of `weights`, to its row's output."""
        context.arrays = arrays = entries, values.detach().contiguous().numpy(), weights.detach().numpy()
        output = values.new_zeros(row_count, weights.shape[1])
        _add_products(*arrays, output.numpy())
        return output

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, Tensor, None, None]:
        entries, values, weights = context.arrays
        needs_values = context.needs_input_grad[0]
        gradients = torch.zeros(len(values) * needs_values, values.shape[1]), torch.zeros(weights.shape)
        outputs = (item.numpy() for item in gradients)
        _add_gradients(entries, values, weights, gradient.contiguous().numpy(), *outputs)
        return gradients[0] if needs_values else None, gradients[1], None, None


def compile_product_kernels() -> None:
    indexes, matrix = np.empty(0, np.int64), np.empty((0, 0), np.float32)
    entries = Entries(indexes, indexes, np.empty(0, np.bool_), indexes, indexes)
    _add_products(entries, *[matrix] * 3)
    _add_gradients(entries, *[matrix] * 5)


@compile_inexact_kernel
def _add_products(entries: Entries, values: Matrix, weights: Matrix, output: Matrix) -> None:
    for entry, code in enumerate(entries.codes):
        row, first_row, count = entries.row_indexes[entry], entries.first_rows[code], entries.row_counts[code]
        for index in range(0, count - 2, 3):  # Three rows share each load and store of the output.
            first, second, third = values[entry, index], values[entry, index + 1], values[entry, index + 2]
            start = first_row + index
            for column in range(output.shape[1]):
                output[row, column] += (
                    first * weights[start, column]
                    + second * weights[start + 1, column]
                    + third * weights[start + 2, column]
                )
        for index in range(count - count % 3, count):
            value = values[entry, index]
            for column in range(output.shape[1]):
                output[row, column] += value * weights[first_row + index, column]


@compile_inexact_kernel
def _add_gradients(
    entries: Entries,
    values: Matrix,
    weights: Matrix,
    gradient: Matrix,
    value_gradient: Matrix,
    weight_gradient: Matrix,
) -> None:
    """`value_gradient` can have no rows."""
    for entry, code in enumerate(entries.codes):
        row, first_row, count = entries.row_indexes[entry], entries.first_rows[code], entries.row_counts[code]
        for index in range(0 if entries.is_frozen[entry] else count):
            value = values[entry, index]
            for column in range(gradient.shape[1]):
                weight_gradient[first_row + index, column] += value * gradient[row, column]
        for index in range(count if len(value_gradient) else 0):
            total = np.float32(0)
            for column in range(gradient.shape[1]):
                total += gradient[row, column] * weights[first_row + index, column]
            value_gradient[entry, index] = total
