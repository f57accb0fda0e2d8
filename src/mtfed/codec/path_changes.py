"""A step's linear paths: each row as a rounded change of the parent's. See journal/round-bytes.md."""

import math
import struct
from collections.abc import Iterator, Mapping

import numpy as np

from mtfed.codec.framing import Reader
from mtfed.codec.geometry import Geometry, Vector, check_finite, get_geometry
from mtfed.codec.kernels import sum_squares
from mtfed.codec.linear_paths import BIAS_INDEX, WEIGHT_INDEXES, encode_path_header, read_path_shapes
from mtfed.codec.small_tensors import encode_small_tensors, read_small_tensors
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout, TensorSpec
from mtfed.protocol.errors import FormatError

_CHANGE_WIDTH = 4
"""It adds about 3% to the energy of a change, most of which is privacy noise."""
_FIRST_WIDTH = 8
"""For a row that was zero, such as the inputs' mean, which no later round corrects."""
_EXACT_WIDTH = 32
_RELATIVE_MODE, _DERIVED_MODE = 1, 2
"""A derived row, such as the gradient's direction, is a multiple of the summed changes of the rows before it,
back to the last derived one."""
_MAXIMUM_DERIVED_ERROR = 0.05
"""Relative to the energy that a rounded row would send. The changes' own rounding gives 1 to 3%."""


def encode_path_changes(
    paths: Mapping[str, Vector], parent_paths: Mapping[str, Vector] | None, *, dither_seed: bytes
) -> Iterator[Buffer]:
    """Yield the bytes of `paths`, which are exact without `parent_paths`. Biases and limits always are."""
    yield encode_path_header(paths)
    for task in sorted(paths):
        path = np.ascontiguousarray(paths[task], "<f4")
        parent = _get_parent_path(parent_paths or {}, task, path.shape)
        decoded, changes = parent.copy(), np.zeros_like(parent[:1, WEIGHT_INDEXES]).ravel()
        for index, (row, parent_row) in enumerate(zip(path, parent, strict=True)):
            width = _CHANGE_WIDTH if parent_row[WEIGHT_INDEXES].any() else _FIRST_WIDTH
            width = _EXACT_WIDTH if parent_paths is None else width
            seed = b"/".join([dither_seed, task.encode(), str(index).encode()])
            yield (data := _encode_row(row, parent_row, changes, width=width, dither_seed=seed))
            _read_row(Reader(data, "step"), decoded[index], changes)


def _encode_row(row: Vector, parent_row: Vector, changes: Vector, *, width: int, dither_seed: bytes) -> bytes:
    weights, parent_weights = row[WEIGHT_INDEXES], parent_row[WEIGHT_INDEXES]
    is_relative = sum_squares(weights - parent_weights) < sum_squares(weights)
    values, scalars = weights - parent_weights if is_relative else weights, row[BIAS_INDEX:].tobytes()
    if not values.any():
        return bytes([is_relative, 0]) + scalars
    if width == _CHANGE_WIDTH and changes.any():
        norm_ratio = math.sqrt(sum_squares(weights) / sum_squares(changes))
        with np.errstate(over="ignore", invalid="ignore"):
            for factor in np.array([-norm_ratio, norm_ratio], "<f4"):
                if sum_squares(weights - factor * changes) <= _MAXIMUM_DERIVED_ERROR * sum_squares(values):
                    return bytes([_DERIVED_MODE, 0]) + scalars + struct.pack("<f", factor)
    data = encode_small_tensors(_get_row_geometry(len(values)), values, width=width, dither_seed=dither_seed)
    return bytes([is_relative, width]) + scalars + data


def read_path_changes(reader: Reader, parent_paths: Mapping[str, Vector]) -> dict[str, Vector]:
    """Return each changed path, bit for bit on any CPU, or raise `FormatError`."""
    paths = {}
    for task, shape in read_path_shapes(reader).items():
        path = paths[task] = _get_parent_path(parent_paths, task, shape).copy()
        changes = np.zeros_like(path[:1, WEIGHT_INDEXES]).ravel()
        for row in path:
            _read_row(reader, row, changes)
        check_finite(path.ravel(), f"linear path {task!r} after the step")
    return paths


def _read_row(reader: Reader, row: Vector, changes: Vector) -> None:
    """Update the parent's `row`, and the sum of the `changes` since the last derived row, in place."""
    mode, width = reader.read_fields("<BB")
    if mode > _DERIVED_MODE or (mode == _DERIVED_MODE and width):
        raise FormatError(f"a row of a linear path has the unknown mode {mode} with width {width}")
    row[BIAS_INDEX:] = reader.read_floats(-BIAS_INDEX)
    weights = row[WEIGHT_INDEXES]
    with np.errstate(over="ignore", invalid="ignore"):
        if mode == _DERIVED_MODE:
            weights[:], changes[:] = reader.read_floats(1) * changes, 0
            return
        values = read_small_tensors(reader, _get_row_geometry(len(weights)), width) if width else 0
        decoded = weights + values if mode == _RELATIVE_MODE else values
        changes += decoded - weights
        weights[:] = decoded


def _get_parent_path(parent_paths: Mapping[str, Vector], task: str, shape: tuple[int, ...]) -> Vector:
    parent = parent_paths.get(task)
    return parent if parent is not None and parent.shape == shape else np.zeros(shape, np.float32)


def _get_row_geometry(weight_count: int) -> Geometry:
    tensor = TensorSpec(name="row", shape=(weight_count,), is_quantized=False)
    return get_geometry(Layout(tensors=(tensor,), head_size=1))
