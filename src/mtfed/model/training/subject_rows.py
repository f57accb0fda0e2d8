"""Rows and embeddings in which no subject depends on another, as a bound on each subject's term needs."""

import itertools
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Model, Vector
from mtfed.data.dataset import Dataset
from mtfed.data.features.subject_index import merge_indexes
from mtfed.learning.row_weights import limit_row_counts
from mtfed.model.encoders.batches import Batch
from mtfed.model.evaluation import map_batches
from mtfed.model.losses import create_task_loss
from mtfed.model.noise import KeyedNoise
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.sampling import Rows
from mtfed.protocol.learning import TrainingDirective
from mtfed.tasks.statistics import Doubles

SUBJECT_ROW_COUNT = 8
"""A subject's terms use this many rows of a task. A single positive hour that stood for the whole stay
would exceed the bound."""


@dataclass(frozen=True, kw_only=True)
class SubjectRows:
    """Rows of one dataset, sorted by subject. The columns are the tasks of the directive's `loss_weights`."""

    rows: Rows
    subject_indexes: Rows
    """From 0, without a gap."""
    targets: Tensor
    """NaN where a row was not drawn for a task."""
    row_counts: Tensor
    """The number of its subject's labelled rows that each target stands for, under `limit_row_counts`."""


def draw_subject_rows(
    dataset: Dataset,
    directive: TrainingDirective,
    key: bytes,
    limit: int = SUBJECT_ROW_COUNT,
    *,
    subjects: Mapping[str, Rows] | None = None,
) -> SubjectRows:
    """Return up to `limit` evenly spaced rows of each subject and task.

    `subjects` restricts the tasks, and has the subject indexes of each.
    """
    index, names = dataset.subject_index, list(directive.loss_weights)
    if subjects is None:
        subjects = dict.fromkeys(names, np.arange(len(index)))
    draws, drawn_subjects = np.zeros(len(index)), merge_indexes(subjects.values())
    draws[drawn_subjects] = KeyedNoise(key, index.subject_ids[drawn_subjects]).draw_uniform()
    selections = {
        name: _space_rows(
            dataset,
            name,
            task_subjects,
            draws[task_subjects],
            limit,
            directive.get_task_state(name).row_ratio,
        )
        for name, task_subjects in subjects.items()
    }
    rows = merge_indexes(rows for rows, _ in selections.values())
    targets = torch.full((len(rows), len(names)), torch.nan)
    row_counts = torch.zeros_like(targets)
    for name, (task_rows, strides) in selections.items():
        labels = torch.from_numpy(dataset.labels[name][task_rows])
        cells = rows.searchsorted(task_rows), names.index(name)
        targets[cells] = create_task_loss(directive.tasks[name]).scale_labels(labels)
        row_counts[cells] = torch.from_numpy(strides).float()
    order = np.lexsort((dataset.prediction_times[rows], dataset.subject_ids[rows]))
    return SubjectRows(
        rows=rows[order],
        subject_indexes=np.unique(dataset.subject_ids[rows[order]], return_inverse=True)[1],
        targets=targets[order],
        row_counts=row_counts[order],
    )


def _space_rows(
    dataset: Dataset, task: str, subjects: Rows, draws: Doubles, limit: int, row_ratio: float
) -> tuple[Rows, Doubles]:
    """Return the drawn rows, and the number of labelled rows that each stands for."""
    rows, positions = dataset.subject_index.list_labelled_rows(subjects, dataset.labels[task])
    counts = np.bincount(positions, minlength=len(subjects))
    positions, ranks = np.nonzero(np.arange(limit) < counts[:, None])
    starts, counts = (counts.cumsum() - counts)[positions], counts[positions]
    offsets = ((counts * draws[positions]).astype(np.intp) + ranks * counts) // np.minimum(counts, limit)
    return rows[starts + offsets], limit_row_counts(counts, row_ratio) / np.minimum(counts, limit)


def map_subject_rows(
    function: Callable[[Batch], Tensor],
    context: RoundContext,
    dataset: Dataset,
    rows: SubjectRows,
    parameters: Vector,
    width: int,
) -> Tensor:
    """Return `[len(rows.rows), width]`: `function` of each batch, under the encoder `parameters`."""
    blocks = list(iterate_blocks(context, rows, 1)) if _needs_isolation(context) else None
    parts = list(
        map_batches(function, context.encoder, Model(parameters, {}), dataset.features, rows.rows, blocks)
    )
    return torch.cat(parts).cpu() if parts else torch.empty(0, width)


def iterate_blocks(context: RoundContext, rows: SubjectRows, rows_per_subject: int) -> Iterator[slice]:
    """Yield batches of whole subjects."""
    size = 1 if _needs_isolation(context) else max(context.encoder.batch_size // rows_per_subject, 1)
    return split_subjects(rows, size)


def split_subjects(rows: SubjectRows, size: int) -> Iterator[slice]:
    """Yield the rows of `size` subjects at a time."""
    indexes = rows.subject_indexes
    starts = indexes.searchsorted(range(0, indexes.max(initial=-1) + 1 + size, size))
    return itertools.starmap(slice, itertools.pairwise(starts.tolist()))


def _needs_isolation(context: RoundContext) -> bool:
    """A custom encoder may mix the rows of a batch, so under a budget each batch then has one subject."""
    return context.has_budget and not context.encoder.has_independent_rows
