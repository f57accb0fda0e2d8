"""The rows, targets and weights of one site's loss in one round."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray

from mtfed.codec import Model, Vector
from mtfed.data.dataset import Dataset
from mtfed.model.encoder import Encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.sampling import draw_sample
from mtfed.model.task_types import create_task_type
from mtfed.protocol.learning import TrainingDirective


@dataclass(frozen=True)
class Term:
    """One task's loss over the round's rows."""

    task: str
    targets: Vector
    """Probabilities or standardized values."""
    row_weights: Vector
    encoder_weight: float


@dataclass(frozen=True)
class Objective:
    rows: NDArray[np.intp]
    minimum_row_count: int
    """Training on fewer of `rows` would leave a task under `minimum_subject_count`."""
    label_terms: Sequence[Term]
    """These train the encoder and their own heads."""
    anchor_terms: Sequence[Term]
    """These train the encoder to keep the outputs of stale heads. See journal/stale-protection.md."""


def create_objective(
    encoder: Encoder,
    dataset: Dataset,
    directive: TrainingDirective,
    *,
    task_names: Sequence[str],
    anchors: Mapping[int, Model],
    minimum_subject_count: int,
) -> Objective:
    settings = directive.training
    generator = np.random.default_rng(directive.seed)
    row_count = settings.step_count * settings.batch_size
    sample = draw_sample(
        dataset, task_names, row_count, generator, minimum_subject_count=minimum_subject_count
    )
    label_terms = []
    for name, labels, weights in zip(task_names, sample.labels.T, sample.weights.T, strict=True):
        targets = create_task_type(directive.tasks[name]).scale_labels(torch.tensor(labels)).numpy()
        label_terms.append(Term(name, targets, weights, directive.loss_weights[name]))

    stale_names: dict[int, list[str]] = {}
    for name, version in sorted(directive.anchor_versions.items()):
        if name not in task_names and version in anchors and settings.anchor_strength:
            stale_names.setdefault(version, []).append(name)
    anchor_terms = []
    for version, names in stale_names.items():
        outputs = compute_outputs(encoder, anchors[version], names, dataset.features, rows=sample.rows)
        for name, targets in zip(names, outputs.T, strict=True):
            targets = create_task_type(directive.tasks[name]).compute_means(torch.tensor(targets)).numpy()
            weight = settings.anchor_strength / len(directive.tasks)
            anchor_terms.append(Term(name, targets, np.ones_like(targets), weight))
    return Objective(sample.rows, sample.minimum_row_count, label_terms, anchor_terms)
