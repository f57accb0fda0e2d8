"""The targets of a sample: the scaled labels, changed as `mtfed.model.training.influence` describes."""

import math

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Model
from mtfed.data.dataset import Dataset
from mtfed.learning.weights import compute_row_gain
from mtfed.model.losses import create_task_loss
from mtfed.model.training.influence import clip_errors, estimate_selection_bias
from mtfed.model.training.sampling import Rows, RowSampler, Sample
from mtfed.protocol.learning import TrainingDirective
from mtfed.tasks import create_task_type


def scale_labels(dataset: Dataset, directive: TrainingDirective, rows: Rows) -> Tensor:
    """Return `[row_count, task_count]`, with 0 where a row has no label."""
    columns = [
        create_task_loss(directive.tasks[name]).scale_site_labels(torch.tensor(dataset.labels[name]))[rows]
        for name in directive.loss_weights
    ]
    return torch.stack(columns, dim=1).nan_to_num()


def compute_targets(
    sampler: RowSampler,
    base: Model,
    directive: TrainingDirective,
    sample: Sample,
    embeddings: Tensor,
    minimum: int,
) -> Tensor:
    """Return the targets of `sample`, given the heads of `base` and the rows' `embeddings`.

    With a `minimum` subject count of 0, they are the scaled labels.
    """
    dataset = sampler.dataset
    all_targets = scale_labels(dataset, directive, sample.rows)
    for index, name in enumerate(directive.loss_weights if minimum else ()):
        rows = np.flatnonzero(sample.weights[:, index])
        targets, weights = all_targets[rows, index], torch.from_numpy(sample.weights[rows, index])
        weights /= weights.sum()
        task_loss, subject_count = create_task_loss(directive.tasks[name]), sampler.subject_counts[name]
        bias, label_variance = task_loss.fit_constant(targets, weights, subject_count)
        outputs = torch.full_like(targets, bias)
        if name in base.heads:
            head = torch.tensor(base.heads[name])
            outputs = embeddings[rows] @ head[:-1] + head[-1]
        means = task_loss.compute_means(outputs)
        is_binary, subject_ids = (
            not task_loss.task_type.is_continuous,
            dataset.subject_ids[sample.rows[rows]],
        )
        squared_error = directive.squared_errors.get(name, label_variance)
        error_unit = create_task_type(directive.tasks[name]).get_units(
            squared_error, directive.get_task_state(name)
        )[0]
        row_gain = compute_row_gain(directive.get_task_state(name).row_ratio)
        errors = clip_errors(
            targets - means,
            weights,
            subject_ids,
            minimum,
            top_codes=not is_binary,
            tail_limit=error_unit / row_gain / subject_count,
        )
        risk_ratio = float((weights @ means) / (weights @ targets))
        if is_binary and math.isfinite(risk_ratio):
            bias = estimate_selection_bias(
                predicted_count=risk_ratio * sampler.classes[name][-1].subject_count,
                subject_count=subject_count,
                minimum_subject_count=minimum,
            )
            curvatures = task_loss.compute_curvatures(outputs) + 1e-6
            # Clipping mostly lowers positives. Spreading that amount over all rows keeps the prevalence.
            mean_error = weights @ (targets - bias * means)
            errors += (mean_error - weights @ errors) * curvatures / (weights @ curvatures)
        all_targets[rows, index] = means + errors
    return all_targets
