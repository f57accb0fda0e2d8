"""A model's heads and linear paths by output. See `mtfed.protocol.outputs`.

The path of a head with several outputs has their first rows, then their second rows, and so on. An output
without a path has zeros there.
"""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from mtfed.codec.geometry import Vector
from mtfed.codec.heads import list_output_counts
from mtfed.codec.snapshot import Model
from mtfed.protocol.outputs import group_outputs, list_output_names


def split_model(model: Model) -> Model:
    """Return `model` with a head for each output, which is a view of its task's."""
    if not (counts := list_output_counts(model.heads)):
        return model
    paths: dict[str, Vector] = {}
    for task, path in model.linear_paths.items():
        names = list_output_names(task, counts.get(task, 1))
        parts = {name: path[index :: len(names)] for index, name in enumerate(names)}
        paths |= {name: rows for name, rows in parts.items() if name == task or rows.any()}
    return replace(
        model,
        heads=split_heads(model.heads),
        training_heads=split_heads(model.training_heads),
        linear_paths=paths,
    )


def split_heads(heads: Mapping[str, Vector]) -> dict[str, Vector]:
    rows = {task: np.atleast_2d(head) for task, head in heads.items()}
    return {
        name: row
        for task, head in rows.items()
        for name, row in zip(list_output_names(task, len(head)), head, strict=True)
    }


def join_heads(heads: Mapping[str, Vector]) -> dict[str, Vector]:
    return {task: rows[0] if task in heads else np.stack(rows) for task, rows in group_outputs(heads).items()}


def join_paths(paths: Mapping[str, Vector]) -> dict[str, Vector]:
    """`paths` must have all outputs of its tasks."""

    def interleave_rows(parts: list[Vector]) -> Vector:
        path = np.zeros((max(map(len, parts)) * len(parts), parts[0].shape[1]), np.float32)
        for index, part in enumerate(parts):
            path[index :: len(parts)][: len(part)] = part
        return path

    return {task: interleave_rows(parts) for task, parts in group_outputs(paths).items()}
