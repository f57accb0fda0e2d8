"""Whether a migration changes any prediction of a model."""

import numpy as np
import torch

from mtfed.codec import Model, Vector
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.encoders.encoder_checks import get_tolerance
from mtfed.model.encoders.random_rows import create_random_rows
from mtfed.model.evaluation import compute_outputs
from mtfed.model.migration.tensor_mappings import pair_codes
from mtfed.protocol.definition import Definition

_BATCH_COUNT = 4


def list_changed_tasks(source: Definition, model: Model, target: Definition, migrated: Model) -> list[str]:
    """Return the tasks of which any output differs between the two models, beyond rounding.

    The rows are random, and have events of every code of either schema.
    """
    source_rows, rows = (
        torch.cat([create_random_rows(len(definition.features)) for _ in range(_BATCH_COUNT)]).numpy()
        for definition in (source, target)
    )
    indexes = pair_codes(source.features, target.features).target_indexes
    rows[:, list(indexes.values())] = source_rows[:, list(indexes)]
    source_encoder, encoder = (load_encoder(definition, device="cpu") for definition in (source, target))
    tasks = sorted(model.heads.keys() & migrated.heads.keys())
    expected, actual = (
        compute_outputs(source_encoder, model, tasks, source_rows),
        compute_outputs(encoder, migrated, tasks, rows),
    )
    is_equal = _compare_columns(expected, actual, max(get_tolerance(source_encoder), get_tolerance(encoder)))
    column_tasks = [task for task in tasks for _ in np.atleast_2d(model.heads[task])]
    changed_tasks = {task for task, is_kept in zip(column_tasks, is_equal, strict=True) if not is_kept}
    return sorted(changed_tasks | (model.heads.keys() - migrated.heads.keys()))


def _compare_columns(expected: Vector, actual: Vector, tolerance: float) -> list[bool]:
    """An output is a logit or a standardized value, so its tolerance is relative to at least 1."""
    limits = tolerance * np.maximum(np.abs(expected).max(0), 1)
    return list(np.abs(actual - expected).max(0) <= limits)
