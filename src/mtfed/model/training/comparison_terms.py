"""A site's terms of the paired comparison. `mtfed.tasks.comparison` defines them."""

from collections.abc import Iterator

import numpy as np
import torch

from mtfed.codec import Model
from mtfed.model.evaluation import compute_outputs
from mtfed.model.losses import create_task_loss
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
    """Score both models on the same validation rows. A site without `reports_metrics` sends only noise."""
    directive, dataset = context.directive, context.dataset.validation
    if not directive.comparison_bounds.keys() & directive.loss_weights.keys():
        return
    if not context.reports_metrics:
        dataset = dataset.select_rows(slice(0))
    sample = sample_validation_subjects(context, dataset, directive.loss_weights)
    rows = draw_subject_rows(dataset, directive, context.key, subjects=sample)
    incumbent_errors, challenger_errors = (
        _compute_squared_errors(context, model, rows)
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
        differences = np.clip(differences / directive.comparison_bounds[task], -1, 1)
        yield SubjectSum(
            task=task,
            field=FIELD_NAME,
            terms=np.power.outer(differences, [1, 2, 0]) * TERM_WEIGHTS,
            subject_ids=subjects,
            bound=TERM_BOUND,
            spends_budget=context.reports_metrics,
            constant_noise_variance=CONSTANT_NOISE_VARIANCE,
        )


def _compute_squared_errors(context: RoundContext, model: Model, rows: SubjectRows) -> Doubles:
    directive, features = context.directive, context.dataset.validation.features
    errors = np.empty(rows.targets.shape)
    for block in iterate_blocks(context, rows, SUBJECT_ROW_COUNT):
        outputs = compute_outputs(
            context.encoder, model, directive.loss_weights, features, rows=rows.rows[block]
        )
        for index, task in enumerate(directive.loss_weights):
            means = create_task_loss(directive.tasks[task]).compute_means(torch.from_numpy(outputs[:, index]))
            errors[block, index] = (means - rows.targets[block, index]).double().square().numpy()
    return np.fmin(errors, _MAXIMUM_SQUARED_ERROR)
