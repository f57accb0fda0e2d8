"""The targets of a sample: the scaled labels, changed as `mtfed.model.training.influence` describes."""

import math
from collections.abc import Iterator, Mapping

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Vector, split_head
from mtfed.data.dataset import Dataset
from mtfed.learning.weights import DEFAULT_SQUARED_ERROR
from mtfed.model.evaluation import compute_outputs
from mtfed.model.losses import create_task_loss
from mtfed.model.training.influence import clip_errors, estimate_selection_bias
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.sampling import Rows, Sample
from mtfed.protocol.learning import TaskSettings

_ERROR_RATIO_RANGE = (1.25, 1.75)
"""Over this range of its squared error relative to a constant's, an incumbent's weight falls to 0."""


def scale_labels(context: RoundContext, labels: Mapping[str, Vector], rows: Rows) -> Tensor:
    """Return `[row_count, task_count]`, with 0 where a row has no label."""
    columns = []
    for name in context.directive.loss_weights:
        task = context.directive.tasks[name]
        limit = context.compute_once(_compute_label_limit, name, task)
        values = torch.from_numpy(labels[name][rows]) if name in labels else torch.zeros(len(rows))
        columns.append(create_task_loss(task).scale_labels(values, limit))
    return torch.stack(columns, dim=1).nan_to_num()


def _compute_label_limit(training: Dataset, name: str, task: TaskSettings) -> float:
    return create_task_loss(task).compute_site_limit(training.labels[name])


def correct_selection_bias(
    context: RoundContext, name: str, outputs: Tensor, targets: Tensor, weights: Tensor
) -> Tensor:
    """Return `targets`, less the excess of positives that passing the site's class minimum implies.

    The correction enters all subjects' terms, so `weights` must not let a long stay count for several.
    """
    task_loss, sampler = create_task_loss(context.directive.tasks[name]), context.sampler
    if task_loss.task_type.is_continuous or not context.class_minimum:
        return targets
    means = task_loss.compute_means(outputs)
    if not math.isfinite(risk_ratio := float((weights @ means) / (weights @ targets))):
        return targets
    bias = estimate_selection_bias(
        predicted_count=risk_ratio * sampler.classes[name][-1].subject_count,
        subject_count=sampler.subject_counts[name],
        minimum_subject_count=context.class_minimum,
    )
    return targets - (bias - 1) * means


def compute_head_targets(context: RoundContext, sample: Sample, embeddings: Tensor) -> Tensor:
    """Return the targets of the heads' sums, which bound each subject's term by itself."""
    targets, sampler = scale_labels(context, context.dataset.training.labels, sample.rows), context.sampler
    for name, cells, outputs, weights in _iterate_tasks(context, sample, embeddings, targets):
        row_counts = sampler.row_counts[name][sampler.index.find_subjects(sample.rows[cells[0]])]
        equal_weights = weights / torch.from_numpy(row_counts.astype(np.float32))
        targets[cells] = correct_selection_bias(context, name, outputs, targets[cells], equal_weights)
    return targets


def compute_encoder_targets(context: RoundContext, sample: Sample, embeddings: Tensor) -> Tensor:
    """Return the targets of the local steps. Those have no bound on a subject, so its errors are clipped."""
    targets = compute_head_targets(context, sample, embeddings)
    for name, cells, outputs, weights in _iterate_tasks(context, sample, embeddings, targets):
        task_loss = create_task_loss(context.directive.tasks[name])
        means = task_loss.compute_means(outputs)
        subject_ids = context.dataset.training.subject_ids[sample.rows[cells[0]]]
        errors = clip_errors(targets[cells] - means, weights, subject_ids, context.class_minimum)
        if not task_loss.task_type.is_continuous:
            # Clipping mostly lowers positives. Spreading that amount over all rows keeps the prevalence.
            curvatures = task_loss.compute_curvatures(outputs) + 1e-6
            errors += weights @ (targets[cells] - means - errors) * curvatures / (weights @ curvatures)
        targets[cells] = means + errors
    return targets


def mix_incumbent_predictions(context: RoundContext, targets: Tensor, sample: Sample) -> Tensor:
    """Return the `targets` of `sample`, each moved toward the incumbent's prediction by `label_weights`."""
    directive, incumbent = context.directive, context.inputs.incumbent
    names = [name for name in directive.label_weights if name in directive.loss_weights]
    if incumbent is None or not names:
        return targets
    unique_rows, indexes = np.unique(sample.rows, return_inverse=True)
    outputs = compute_outputs(context.encoder, incumbent, names, context.features, rows=unique_rows)
    targets = targets.clone()
    for name, values in zip(names, torch.from_numpy(outputs[indexes]).T, strict=True):
        index = list(directive.loss_weights).index(name)
        means = create_task_loss(directive.tasks[name]).compute_means(values)
        squared_error = directive.squared_errors.get(name, DEFAULT_SQUARED_ERROR)
        weights = torch.from_numpy(sample.weights[:, index])
        if trust := _compute_trust(means, targets[:, index], weights, squared_error):
            targets[:, index].lerp_(means, trust * (1 - directive.label_weights[name]))
    return targets


def _compute_trust(means: Tensor, targets: Tensor, weights: Tensor, squared_error: float) -> float:
    """Return 1, or less if `means` are far worse than both a constant and the task's `squared_error`."""
    weights = weights / weights.sum()
    variance = float(weights @ (targets - weights @ targets).square())
    ratio = float(weights @ (means - targets).square()) / max(variance, squared_error)
    trusted, diverged = _ERROR_RATIO_RANGE
    return min((diverged - ratio) / (diverged - trusted), 1.0) if ratio < diverged else 0.0


def _iterate_tasks(
    context: RoundContext, sample: Sample, embeddings: Tensor, targets: Tensor
) -> Iterator[tuple[str, tuple[Rows, int], Tensor, Tensor]]:
    """Yield each task with its cells of `targets`, their outputs and their weights, under a class minimum."""
    for index, name in enumerate(context.directive.loss_weights if context.class_minimum else ()):
        rows = np.flatnonzero(sample.weights[:, index])
        weights = torch.from_numpy(sample.weights[rows, index])
        weights /= weights.sum()
        if name in context.inputs.base.heads:
            head = torch.tensor(context.inputs.base.heads[name])
            outputs = split_head(head).compute_output(embeddings[rows])
        else:
            task_loss = create_task_loss(context.directive.tasks[name])
            bias, _ = task_loss.fit_constant(
                targets[rows, index], weights, context.sampler.subject_counts[name]
            )
            outputs = torch.full_like(weights, bias)
        yield name, (rows, index), outputs, weights
