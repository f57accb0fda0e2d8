"""A task's head: one linear function of the embedding for each of its outputs.

A stored head is a float32 array with a row of `head_size` values for each output: its weights, then its bias.
A head with one output is that row alone.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Annotated, Any, Generic, TypeVar

import numpy as np
from msgspec import UNSET, Meta, UnsetType

from mtfed.codec.framing import Reader
from mtfed.codec.geometry import Vector, check_finite
from mtfed.protocol.base import Name
from mtfed.protocol.errors import FormatError

MAXIMUM_OUTPUT_COUNT = 256

OutputCounts = Annotated[dict[Name, Annotated[int, Meta(ge=2, le=MAXIMUM_OUTPUT_COUNT)]], Meta(min_length=1)]
"""A header's field for its heads with several outputs. It is unset if there is none."""

_Array = TypeVar("_Array", bound=Any)


@dataclass(frozen=True)
class Head(Generic[_Array]):
    weights: _Array
    """`[output_count, embedding_size]`."""
    bias: _Array
    """`[output_count]`."""

    def compute_output(self, embeddings: _Array, index: int = 0) -> _Array:
        outputs: _Array = embeddings @ self.weights[index] + self.bias[index]
        return outputs


def split_head(values: _Array) -> Head[_Array]:
    """Return writable views of a stored head, or of stacked ones. `values` is an array or a tensor."""
    rows = values.reshape(-1, values.shape[-1])
    return Head(rows[:, :-1], rows[:, -1])


def get_head_shape(head_size: int, output_count: int) -> tuple[int, ...]:
    return (head_size,) if output_count == 1 else (output_count, head_size)


def list_output_counts(heads: Mapping[str, Vector]) -> OutputCounts | UnsetType:
    return {task: len(heads[task]) for task in sorted(heads) if np.ndim(heads[task]) > 1} or UNSET


def encode_heads(
    heads: Mapping[str, Vector], head_size: int, output_counts: OutputCounts | UnsetType
) -> Iterator[memoryview]:
    """Yield the bytes of each head. Raise `FormatError` for a wrong shape or a non-finite value."""
    for task in sorted(heads):
        head = np.ascontiguousarray(heads[task], "<f4")
        output_count = (output_counts or {}).get(task, 1)
        if head.shape != (shape := get_head_shape(head_size, min(output_count, MAXIMUM_OUTPUT_COUNT))):
            raise FormatError(f"head {task!r} has shape {head.shape}, expected {shape}")
        check_finite(head.ravel(), f"head {task!r}")
        yield head.data.cast("B")


def read_heads(
    reader: Reader, tasks: tuple[str, ...], head_size: int, output_counts: OutputCounts | UnsetType = UNSET
) -> dict[str, Vector]:
    """Return a copy of each task's head."""
    counts = output_counts or {}
    if list(tasks) != sorted(set(tasks)) or list(counts) != [task for task in tasks if task in counts]:
        raise FormatError(f"the tasks of the {reader.format_name} are not sorted and distinct")
    shapes = {task: get_head_shape(head_size, counts.get(task, 1)) for task in tasks}
    return {
        task: reader.read_floats(int(np.prod(shape))).reshape(shape).copy() for task, shape in shapes.items()
    }
