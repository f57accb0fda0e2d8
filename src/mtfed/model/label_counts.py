"""The counts of subjects behind a site's `LabelEvidence`. They stay at the site."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import Model
from mtfed.data.dataset import Dataset
from mtfed.data.features.subject_index import SubjectIndex, hash_integers
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.noise import KeyedNoise, derive_key, draw_normal_vector
from mtfed.model.training.sampling import Rows, compute_head_subject_limit
from mtfed.protocol.label_checks import LabelCheck
from mtfed.tasks import TaskType
from mtfed.tasks.label_evidence import LabelEvidence, NoisyCounts
from mtfed.tasks.statistics import NOISE_RATIO, Doubles

_MAXIMUM_CLASS_SIZE = 1024
_HEAD_SAMPLE_RATIO = 16
"""A class has at most 1 in this many of the subjects of the largest head sample."""


def measure_evidence(
    encoder: Encoder,
    model: Model,
    dataset: Dataset,
    task_types: Mapping[str, TaskType],
    *,
    key: bytes,
    has_noise: bool,
) -> dict[str, LabelEvidence]:
    """Score a sample of each class, which leaves an odds ratio unbiased. Equal counts get equal noise."""

    def add_noise(task: str, counts: Doubles) -> NoisyCounts:
        scale = NOISE_RATIO * has_noise
        noise = draw_normal_vector(derive_key(key, task, counts.tobytes()), counts.size)
        return NoisyCounts(counts.ravel() + scale * noise, scale**2)

    size = min(
        compute_head_subject_limit(encoder.layout.parameter_count) // _HEAD_SAMPLE_RATIO, _MAXIMUM_CLASS_SIZE
    )
    generator = np.random.default_rng(int.from_bytes(key))
    index, row_key = dataset.subject_index, int(generator.integers(2**63))
    order = generator.permutation(len(index))  # Tasks share subjects and rows.
    class_counts, samples = {}, {}
    for task, task_type in task_types.items():
        labels = dataset.labels[task]
        threshold = np.median(labels[~np.isnan(labels)]) if task_type.is_continuous else 0.5
        masks = labels <= threshold, labels > threshold
        row_counts = np.array([index.count_rows(mask) for mask in masks])
        if not task_type.is_continuous:
            class_counts[task] = add_noise(task, (row_counts / row_counts.sum(0).clip(min=1)).sum(1))
        if task in model.heads and not model.is_constant(task):
            samples[task] = [
                _select_rows(index, order[subject_counts[order] > 0][:size], mask, row_key)
                for subject_counts, mask in zip(row_counts, masks, strict=True)
            ]
    tables = {}
    if samples:
        rows = np.unique(np.concatenate([part for classes in samples.values() for part in classes]))
        outputs = compute_outputs(encoder, model, samples, dataset.features, rows=rows)
        for column, (task, classes) in zip(outputs.T, samples.items(), strict=True):
            scores = [column[rows.searchsorted(part)] for part in classes]
            if all(map(len, scores)):
                threshold = sum(float(np.median(part)) for part in scores) / 2
                counts = [np.bincount(part > threshold, minlength=2) for part in scores]
                tables[task] = add_noise(task, np.array(counts, float))
    return {
        task: LabelEvidence(class_counts=class_counts.get(task), table=tables.get(task))
        for task in task_types
    }


def _select_rows(index: SubjectIndex, subjects: Rows, is_member: NDArray[np.bool_], key: int) -> Rows:
    """Return a random row of each of `subjects`, among those where `is_member` is true."""
    rows, positions = index.list_rows(subjects)
    order = np.lexsort((hash_integers(rows, key), ~is_member[rows], positions))
    return rows[order[positions.searchsorted(np.arange(len(subjects)))]]


def count_tables(
    encoder: Encoder,
    model: Model,
    dataset: Dataset,
    task_types: Mapping[str, TaskType],
    checks: Mapping[str, LabelCheck],
    *,
    key: bytes,
) -> Doubles:
    """Return each task's exact table, for a release under a privacy budget. A subject adds 1 to one count.

    The thresholds are public, and no subject's row or output depends on another subject.
    """
    tables = np.zeros((len(task_types), 4))
    by_subject = dataset.subject_index.list_rows(np.arange(len(dataset.subject_index)))[0]
    for table, (task, task_type) in zip(tables, task_types.items(), strict=True):
        rows = by_subject[~np.isnan(dataset.labels[task][by_subject])]
        subjects, starts, counts = np.unique(dataset.subject_ids[rows], return_index=True, return_counts=True)
        rows = rows[starts + (counts * KeyedNoise(key, subjects).draw_uniform()).astype(np.intp)]
        check, settings = checks[task], task_type.settings
        threshold = settings.mean + settings.std * check.label_threshold if task_type.is_continuous else 0.5
        outputs = _score_separately(encoder, model, task, dataset, rows)
        cells = 2 * (dataset.labels[task][rows] > threshold) + (outputs > check.output_threshold)
        table[:] = np.bincount(cells, minlength=4)
    return tables


def _score_separately(
    encoder: Encoder, model: Model, task: str, dataset: Dataset, rows: Rows
) -> NDArray[np.floating]:
    """A custom encoder may mix the rows of a batch, so it gets one at a time."""
    if task not in model.heads or not len(rows):
        return np.zeros(len(rows))
    blocks = None if encoder.has_independent_rows else [slice(row, row + 1) for row in range(len(rows))]
    return compute_outputs(encoder, model, [task], dataset.features, rows=rows, blocks=blocks)[:, 0]
