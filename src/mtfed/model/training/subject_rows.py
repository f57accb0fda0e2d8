"""Rows and embeddings in which no subject depends on another, as a bound on each subject's term needs."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Vector
from mtfed.data.dataset import Dataset
from mtfed.model.encoders.architectures import BuiltinEncoder
from mtfed.model.encoders.batches import gather_features
from mtfed.model.evaluation import INFERENCE_BATCH_SIZE
from mtfed.model.losses import create_task_loss
from mtfed.model.noise import KeyedNoise
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.sampling import Rows
from mtfed.protocol.learning import TrainingDirective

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
    """The number of its subject's labelled rows that each target stands for."""


def draw_subject_rows(
    dataset: Dataset, directive: TrainingDirective, key: bytes, limit: int = SUBJECT_ROW_COUNT
) -> SubjectRows:
    """Return up to `limit` evenly spaced rows of each subject and task."""
    targets = torch.full((dataset.row_count, len(directive.loss_weights)), torch.nan)
    row_counts = torch.zeros_like(targets)
    by_subject = np.lexsort((dataset.prediction_times, dataset.subject_ids))
    for index, name in enumerate(directive.loss_weights):
        rows = by_subject[~np.isnan(dataset.labels[name][by_subject])]
        subjects, starts, counts = np.unique(dataset.subject_ids[rows], return_index=True, return_counts=True)
        indexes, ranks = np.nonzero(np.arange(limit) < counts[:, None])
        strides = np.maximum(counts / limit, 1)[indexes]
        offsets = (counts * KeyedNoise(key, subjects).draw_uniform()).astype(np.intp)[indexes]
        offsets = (offsets + ranks * counts[indexes]) // np.minimum(counts, limit)[indexes]
        rows = rows[starts[indexes] + offsets]
        row_counts[rows, index] = torch.from_numpy(strides).float()
        labels = torch.from_numpy(dataset.labels[name][rows])
        targets[rows, index] = create_task_loss(directive.tasks[name]).scale_labels(labels)
    rows = by_subject[~targets.isnan().all(1).numpy()[by_subject]]
    subject_indexes = np.unique(dataset.subject_ids[rows], return_inverse=True)[1]
    return SubjectRows(
        rows=rows, subject_indexes=subject_indexes, targets=targets[rows], row_counts=row_counts[rows]
    )


@torch.no_grad()
def embed_subject_rows(
    context: RoundContext, dataset: Dataset, rows: SubjectRows, parameters: Vector
) -> Tensor:
    """Return the embeddings of `rows` under the encoder `parameters`."""
    encoder = context.encoder
    embeddings = torch.empty(len(rows.rows), encoder.layout.head_size - 1)
    with encoder.bind_parameters(torch.tensor(parameters, device=encoder.device)):
        for block in iterate_blocks(context, rows, SUBJECT_ROW_COUNT):
            features = gather_features(dataset.features, rows.rows[block], encoder.device)
            embeddings[block] = encoder.embed(features).cpu()
    return embeddings


def iterate_blocks(context: RoundContext, rows: SubjectRows, rows_per_subject: int) -> Iterator[slice]:
    """Yield batches of whole subjects. A custom encoder may mix rows, so under a budget each has one."""
    is_isolated = context.has_budget and not isinstance(context.encoder.module, BuiltinEncoder)
    size, indexes = 1 if is_isolated else INFERENCE_BATCH_SIZE // rows_per_subject, rows.subject_indexes
    starts = indexes.searchsorted(range(0, indexes.max(initial=-1) + 1 + size, size))
    return itertools.starmap(slice, itertools.pairwise(starts.tolist()))
