"""A step's linear paths: each row as a rounded change of the parent's. See journal/round-bytes.md."""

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


def encode_path_changes(
    paths: Mapping[str, Vector], parent_paths: Mapping[str, Vector] | None, *, dither_seed: bytes
) -> Iterator[Buffer]:
    """Yield the bytes of `paths`, which are exact without `parent_paths`. Biases and limits always are."""
    yield encode_path_header(paths)
    for task in sorted(paths):
        path = np.ascontiguousarray(paths[task], "<f4")
        parent = _get_parent_path(parent_paths or {}, task, path.shape)
        for index, (row, parent_row) in enumerate(zip(path, parent, strict=True)):
            weights, parent_weights = row[WEIGHT_INDEXES], parent_row[WEIGHT_INDEXES]
            is_relative = sum_squares(weights - parent_weights) < sum_squares(weights)
            values = weights - parent_weights if is_relative else weights
            width = _CHANGE_WIDTH if parent_weights.any() else _FIRST_WIDTH
            width = (_EXACT_WIDTH if parent_paths is None else width) if values.any() else 0
            yield bytes([is_relative, width]) + row[BIAS_INDEX:].tobytes()
            if width:
                seed = b"/".join([dither_seed, task.encode(), str(index).encode()])
                yield encode_small_tensors(
                    _get_row_geometry(len(values)), values, width=width, dither_seed=seed
                )


def read_path_changes(reader: Reader, parent_paths: Mapping[str, Vector]) -> dict[str, Vector]:
    """Return each changed path, bit for bit on any CPU, or raise `FormatError`."""
    paths = {}
    for task, shape in read_path_shapes(reader).items():
        path = paths[task] = _get_parent_path(parent_paths, task, shape).copy()
        for row in path:
            is_relative, width = reader.read_fields("<BB")
            if is_relative > 1:
                raise FormatError(f"a row of linear path {task!r} has mode {is_relative}, expected 0 or 1")
            row[BIAS_INDEX:] = reader.read_floats(-BIAS_INDEX)
            weights = row[WEIGHT_INDEXES]
            values = read_small_tensors(reader, _get_row_geometry(len(weights)), width) if width else 0
            with np.errstate(over="ignore"):
                weights[:] = weights + values if is_relative else values
        check_finite(path.ravel(), f"linear path {task!r} after the step")
    return paths


def _get_parent_path(parent_paths: Mapping[str, Vector], task: str, shape: tuple[int, ...]) -> Vector:
    parent = parent_paths.get(task)
    return parent if parent is not None and parent.shape == shape else np.zeros(shape, np.float32)


def _get_row_geometry(weight_count: int) -> Geometry:
    tensor = TensorSpec(name="row", shape=(weight_count,), is_quantized=False)
    return get_geometry(Layout(tensors=(tensor,), head_size=1))
