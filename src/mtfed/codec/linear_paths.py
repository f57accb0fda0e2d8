"""A task's linear path: a linear function of the filtered features, which is added to its head's output.

A path is a float32 matrix. Each row has `FILTER_COUNT` weights for each code within `PATH_LIMITS`, a bias,
and the limit of the output's magnitude. Only the first row predicts.
`mtfed.learning.linear_path` trains with the others.
"""

import math
from collections.abc import Iterator, Mapping
from typing import Annotated

import numpy as np
from msgspec import Meta

from mtfed.codec.framing import Reader, encode_header
from mtfed.codec.geometry import Vector, check_finite
from mtfed.protocol.base import Buffer, Name, Struct
from mtfed.protocol.errors import FormatError

FILTER_COUNT = 8
BIAS_INDEX, LIMIT_INDEX = -2, -1
WEIGHT_INDEXES = slice(BIAS_INDEX)


class _Header(Struct, frozen=True, kw_only=True):
    code_count: Annotated[int, Meta(ge=0, le=4096)]
    row_counts: dict[Name, Annotated[int, Meta(ge=0, le=256)]]


def create_path(row_count: int, code_count: int) -> Vector:
    """Return a path whose outputs are 0. In a step, one without rows removes the task's path."""
    return np.zeros((row_count, FILTER_COUNT * code_count + 2), np.float32)


def count_codes(path: Vector) -> int:
    return int(path.shape[-1]) // FILTER_COUNT


def encode_path_header(paths: Mapping[str, Vector]) -> bytes:
    """Encode the shapes of `paths`. Raise `FormatError` for a wrong shape or a non-finite value."""
    code_count = max(map(count_codes, paths.values()), default=0)
    row_counts = {task: len(paths[task]) for task in sorted(paths)}
    for task, row_count in row_counts.items():
        if paths[task].shape != (shape := create_path(row_count, code_count).shape):
            raise FormatError(f"linear path {task!r} has shape {paths[task].shape}, expected {shape}")
        check_finite(paths[task].ravel(), f"linear path {task!r}")
    return encode_header(_Header(code_count=code_count, row_counts=row_counts))


def read_path_shapes(reader: Reader) -> dict[str, tuple[int, int]]:
    header = reader.read_header(_Header)
    return {task: (count, FILTER_COUNT * header.code_count + 2) for task, count in header.row_counts.items()}


def encode_paths(paths: Mapping[str, Vector]) -> Iterator[Buffer]:
    yield encode_path_header(paths)
    for task in sorted(paths):
        yield paths[task].astype("<f4").tobytes()


def read_paths(reader: Reader) -> dict[str, Vector]:
    """Return a copy of each task's path."""
    shapes = read_path_shapes(reader)
    return {
        task: reader.read_floats(math.prod(shape)).reshape(shape).copy() for task, shape in shapes.items()
    }
