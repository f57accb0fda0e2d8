"""The subspace in which a round changes the encoder. See journal/additive-code.md.

Each round hashes the long axes of the large matrices into signed buckets. Sites and steps carry only the
buckets' *coefficients*. Every site has the same subspace, so coefficients add.
"""

import bisect
import functools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import numpy as np
from msgspec.structs import replace

from mtfed.codec.buffers import allocate_vector
from mtfed.codec.geometry import CHUNK_SIZE, Vector, check_shape
from mtfed.codec.hash_stream import read_hash_stream
from mtfed.codec.kernels import get_read_only_view
from mtfed.codec.parallel import run_tasks
from mtfed.protocol.definition import Layout, Subspace, TensorSpec
from mtfed.protocol.errors import FormatError
from mtfed.protocol.masking import INPUT_TENSOR
from mtfed.runtime.compilation import compile_kernel

MINIMUM_BUCKET_COUNT = 128
"""Fewer buckets learn too slowly, so a model with very many matrices or codes exceeds its value count."""
TAIL_TENSOR = "tail_weight"
TAIL_BUCKET_COUNT = 8192
"""The weights of the codes without rows in a built-in input layer, and the limit of their buckets."""
_MAXIMUM_UNHASHED_CODE_COUNT = 4096

Array = TypeVar("Array", bound=Any)
"""A NumPy array or a PyTorch tensor."""


@dataclass(frozen=True)
class AxisHash(Generic[Array]):
    """An isometry from `bucket_count` values to `len(weights)`. Index i is in bucket `i % bucket_count`."""

    weights: Array
    """Each index's random sign, over the root of its bucket's size."""
    bucket_count: int

    @property
    def is_identity(self) -> bool:
        return self.bucket_count == len(self.weights)

    def iterate_runs(self, first_row: int, row_count: int) -> Iterator[tuple[slice, slice, Array]]:
        """Split rows into runs of consecutive buckets. Yield their offsets, buckets and column of weights."""
        offset = 0
        while offset < row_count:
            row = first_row + offset
            bucket = row % self.bucket_count
            size = min(self.bucket_count - bucket, row_count - offset)
            yield (
                slice(offset, offset + size),
                slice(bucket, bucket + size),
                self.weights[row : row + size, None],
            )
            offset += size


def get_matrix_shape(tensor: TensorSpec) -> tuple[int, int]:
    """Return the tensor's shape as a matrix, whose rows are its first axis that is longer than 1."""
    row_count = next((size for size in tensor.shape if size > 1), 1)
    return row_count, tensor.size // row_count


def select_shapes(
    layout: Layout, *, code_count: int, value_count: float, bucket_limit: float = math.inf
) -> dict[str, tuple[int, int]]:
    """Return the shapes of a `Subspace` that has at most `value_count` coefficients, if possible.

    All axes are limited to one bucket count. The exception is the axis of the first matrix that reads the
    codes: hashing it mixes a rare code's weights with those of a common one, so it has a limit of its own.
    So has `TAIL_TENSOR`, whose coefficients are not counted.
    """
    tail_shapes = {
        tensor.name: (TAIL_BUCKET_COUNT, tensor.shape[1])
        for tensor in layout.tensors
        if tensor.name == TAIL_TENSOR and len(tensor.shape) == 2 and tensor.shape[0] > TAIL_BUCKET_COUNT
    }
    layout = replace(layout, tensors=tuple(tensor for tensor in layout.tensors if tensor.name != TAIL_TENSOR))
    matrices = [tensor for tensor in layout.tensors if tensor.is_quantized]
    input_name, code_axis, code_limit = _find_code_axis(matrices, code_count)

    def limit_shape(tensor: TensorSpec, bucket_count: int) -> tuple[int, int]:
        row_count, column_count = (
            min(size, code_limit if (tensor.name, axis) == (input_name, code_axis) else bucket_count)
            for axis, size in enumerate(get_matrix_shape(tensor))
        )
        return row_count, column_count

    def count_values(bucket_count: int) -> int:
        savings = sum(matrix.size - math.prod(limit_shape(matrix, bucket_count)) for matrix in matrices)
        return layout.parameter_count - savings

    limit, minimum_count = value_count, count_values(MINIMUM_BUCKET_COUNT)
    if minimum_count >= 0.75 * value_count:  # Many codes must not leave the other matrices without buckets.
        limit = min(minimum_count + value_count / 2, 2 * value_count)
    counts = range(MINIMUM_BUCKET_COUNT, layout.parameter_count + MINIMUM_BUCKET_COUNT + 1, 32)
    bucket_count = counts[max(bisect.bisect(counts, limit, key=count_values) - 1, 0)]
    if count_values(bucket_count) < layout.parameter_count:  # The limit hashes no model that fits whole.
        bucket_count = int(min(bucket_count, bucket_limit))
    shapes = {matrix.name: limit_shape(matrix, bucket_count) for matrix in matrices}
    return tail_shapes | {
        matrix.name: shapes[matrix.name]
        for matrix in matrices
        if math.prod(shapes[matrix.name]) < matrix.size
    }


def _find_code_axis(matrices: Sequence[TensorSpec], code_count: int) -> tuple[str, int, int]:
    """Return the name of the first matrix that reads the codes, their axis, and its largest bucket count."""
    for matrix in matrices:
        shape = get_matrix_shape(matrix)
        code_size = max((size for size in shape if size % code_count == 0), default=0)
        if matrix.name == INPUT_TENSOR:  # Its codes can differ in their number of rows.
            return matrix.name, 0, shape[0]
        if code_size:
            return matrix.name, shape.index(code_size), code_size // code_count * _MAXIMUM_UNHASHED_CODE_COUNT
    return "", 0, 0


def reduce_layout(layout: Layout, subspace: Subspace) -> Layout:
    """Return the layout of the coefficients, or raise `FormatError` if `subspace` does not fit `layout`."""
    shapes = {tensor.name: get_matrix_shape(tensor) for tensor in layout.tensors if tensor.is_quantized}
    for name, shape in subspace.shapes.items():
        if name not in shapes or any(np.greater(shape, shapes[name])):
            raise FormatError(f"the subspace gives tensor {name} the shape {shape}, which exceeds its own")
    tensors = (
        replace(tensor, shape=subspace.shapes.get(tensor.name, tensor.shape)) for tensor in layout.tensors
    )
    return replace(layout, tensors=tuple(tensors))


def create_hashes(tensor: TensorSpec, subspace: Subspace) -> tuple[AxisHash[Vector], AxisHash[Vector]]:
    """Return the hashes of the rows and of the columns of `tensor` as a matrix."""
    create_hash = functools.partial(_create_hash, subspace.seed + tensor.name.encode())
    row_count, column_count = get_matrix_shape(tensor)
    bucket_counts = subspace.shapes.get(tensor.name, (row_count, column_count))
    return create_hash(0, row_count, bucket_counts[0]), create_hash(1, column_count, bucket_counts[1])


def _create_hash(seed: bytes, axis: int, size: int, bucket_count: int) -> AxisHash[Vector]:
    if bucket_count == size:
        return AxisHash(np.ones(size, np.float32), size)
    bits = np.frombuffer(read_hash_stream(seed + bytes([axis]), 0, size), np.uint8) & 1
    bucket_sizes = size // bucket_count + (np.arange(bucket_count) < size % bucket_count)
    magnitudes = np.resize((1 / np.sqrt(bucket_sizes)).astype(np.float32), size)
    return AxisHash(magnitudes * (1 - 2 * bits.astype(np.float32)), bucket_count)


def add_coefficients(
    layout: Layout,
    subspace: Subspace,
    coefficients: Vector,
    parent: Vector,
    parent_factors: Sequence[float],
    *,
    thread_count: int = 1,
) -> Vector:
    """Return the expansion of `coefficients`, plus each tensor of `parent` times its factor.

    It takes one pass, and is bit-exact on any CPU. Raises `FormatError` if a value is not finite.
    """
    reduced_layout = reduce_layout(layout, subspace)
    check_shape(coefficients, reduced_layout.parameter_count, "the coefficients")
    check_shape(parent, layout.parameter_count, "the parent")
    result, parent, tasks = allocate_vector(parent.size), get_read_only_view(parent), []
    parts = zip(layout.iterate_slices(), reduced_layout.iterate_slices(), parent_factors, strict=True)
    for (tensor, indexes), (_, reduced_indexes), factor in parts:
        rows, columns = create_hashes(tensor, subspace)
        buckets, width = coefficients[reduced_indexes].reshape(rows.bucket_count, -1), len(columns.weights)
        if not columns.is_identity:
            buckets = buckets.take(np.arange(width) % columns.bucket_count, axis=1) * columns.weights
        row_count = math.ceil(CHUNK_SIZE / width)
        for start in range(0, len(rows.weights), row_count):
            chunk = slice(start * width, (start + row_count) * width)
            arrays = result[indexes][chunk], parent[indexes][chunk], get_read_only_view(buckets)
            tasks.append((*arrays, rows.weights, start, np.float32(factor)))
    thread_count = min(thread_count, result.size // CHUNK_SIZE)
    if any(run_tasks(lambda arguments: _add_buckets(*arguments), tasks, thread_count=thread_count)):
        raise FormatError("the encoder after the step has a non-finite value")
    return result


@compile_kernel
def _add_buckets(
    result: Vector, parent: Vector, buckets: Vector, weights: Vector, first_row: int, factor: np.float32
) -> bool:
    """Write the rows from `first_row` on, with three roundings. Return whether a value is not finite."""
    bucket_count, width = buckets.shape
    has_non_finite = False
    for row in range(result.size // width):
        weight, bucket = weights[first_row + row], buckets[(first_row + row) % bucket_count]
        source, destination = parent[row * width :], result[row * width :]
        for column in range(width):
            value = weight * bucket[column] + factor * source[column]
            destination[column] = value
            has_non_finite |= not abs(value) < np.float32(np.inf)
    return has_non_finite
