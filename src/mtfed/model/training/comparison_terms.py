"""A site's terms of the paired comparison. `mtfed.tasks.comparison` defines them."""

from collections.abc import Iterator

import numpy as np
import torch

from mtfed.codec import Model
from mtfed.data.dataset import Dataset
from mtfed.model.encoders.architectures import BuiltinEncoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.losses import create_task_loss
from mtfed.model.noise import KeyedNoise, derive_key
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_rows import (
    SUBJECT_ROW_COUNT,
    SubjectRows,
    draw_subject_rows,
    iterate_blocks,
)
from mtfed.model.training.subject_sums import SubjectSum
from mtfed.model.training.validation import sample_validation_subjects
from mtfed.tasks.comparison import FIELD_NAME, TERM_BOUND, TERM_WEIGHTS
from mtfed.tasks.statistics import CONSTANT_NOISE_VARIANCE, Doubles

_MAXIMUM_SQUARED_ERROR = 1e12
"""That of an output that is not finite."""


def compute_comparison_sums(context: RoundContext) -> Iterator[SubjectSum]:
    """Score both models on the same validation rows. A site without `reports_metrics` sends only noise.

    A privacy budget bounds what a model can memorize, and such a site reserves no subjects. So it also scores
    its training subjects, unless the round needs its time for training.
    """
    directive, site = context.directive, context.dataset
    if not directive.comparison_bounds.keys() & directive.loss_weights.keys():
        return
    validation = site.validation if context.reports_metrics else site.validation.select_rows(slice(0))
    subjects = sample_validation_subjects(context, validation, directive.loss_weights)
    rows = draw_subject_rows(validation, directive, context.key, subjects=subjects)
    parts = [_compute_differences(context, validation, rows)]
    if context.has_budget and context.reports_metrics and context.inputs.subspace is None:
        parts.append(_compute_differences(context, site.training, _draw_training_rows(context)))
    for task in parts[0]:
        differences = np.concatenate([part[task] for part in parts])
        yield SubjectSum(
            task=task,
            field=FIELD_NAME,
            terms=np.power.outer(differences, [1, 2, 0]) * TERM_WEIGHTS,
            subject_ids=np.arange(len(differences)),
            bound=TERM_BOUND,
            spends_budget=context.reports_metrics,
            constant_noise_variance=CONSTANT_NOISE_VARIANCE,
        )


def _draw_training_rows(context: RoundContext) -> SubjectRows:
    """Return rows on which two models take no longer than a training round. No draw depends on the data."""
    dataset, directive = context.dataset.training, context.directive
    rate = 1.0 if isinstance(context.encoder.module, BuiltinEncoder) else 0.5
    noise = KeyedNoise(derive_key(context.key, "comparison sample"), dataset.subject_index.subject_ids)
    subjects = dict.fromkeys(directive.loss_weights, np.flatnonzero(noise.draw_uniform() < rate))
    return draw_subject_rows(dataset, directive, context.key, SUBJECT_ROW_COUNT // 2, subjects=subjects)


def _compute_differences(context: RoundContext, dataset: Dataset, rows: SubjectRows) -> dict[str, Doubles]:
    """Return each subject's bounded difference, for each compared task."""
    directive, results = context.directive, {}
    incumbent_errors, challenger_errors = (
        _compute_squared_errors(context, model, dataset, rows)
        for model in (context.inputs.served, context.inputs.base)
    )
    for index, task in enumerate(directive.loss_weights):
        if task not in directive.comparison_bounds:
            continue
        # Every row counts equally, as in training.
        weights = rows.row_counts[:, index].numpy() / (directive.get_task_state(task).row_ratio or 1)
        differences = weights * (incumbent_errors - challenger_errors)[:, index]
        subjects = np.unique(rows.subject_indexes[weights > 0])
        differences = np.bincount(rows.subject_indexes, differences)[subjects]
        results[task] = np.clip(differences / directive.comparison_bounds[task], -1, 1)
    return results


def _compute_squared_errors(
    context: RoundContext, model: Model, dataset: Dataset, rows: SubjectRows
) -> Doubles:
    directive, features = context.directive, dataset.features
    errors = np.empty(rows.targets.shape)
    for block in iterate_blocks(context, rows, SUBJECT_ROW_COUNT):
        outputs = compute_outputs(
            context.encoder, model, directive.loss_weights, features, rows=rows.rows[block]
        )
        for index, task in enumerate(directive.loss_weights):
            means = create_task_loss(directive.tasks[task]).compute_means(torch.from_numpy(outputs[:, index]))
            errors[block, index] = (means - rows.targets[block, index]).double().square().numpy()
    return np.fmin(errors, _MAXIMUM_SQUARED_ERROR)
