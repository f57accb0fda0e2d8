"""The training head and the units with which a site starts a task's local steps.

They set the size of the noise, so at a site that adds noise they must not follow a subject's label.
"""

import math
from dataclasses import replace

import numpy as np
import torch

from mtfed.codec import get_training_head, split_head
from mtfed.learning.weights import DEFAULT_SQUARED_ERROR
from mtfed.model.losses import create_task_loss
from mtfed.model.training.head_terms import HeadRows
from mtfed.model.training.heads import LocalTask
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_sums import equalize_subject_weights
from mtfed.protocol.learning import TaskState
from mtfed.tasks.statistics import ERROR_LIMIT

_INITIAL_LOGIT = -3.0
"""A bias rises fast from below its task's log odds, and falls slowly from above."""
_SCALE_ITERATION_COUNT = 20


def create_local_task(context: RoundContext, name: str, rows: HeadRows) -> LocalTask:
    directive, base = context.directive, context.inputs.base
    task_loss = create_task_loss(directive.tasks[name])
    training_head = torch.tensor(get_training_head(context.encoder.layout, base, name))
    settings, subject_count = directive.tasks[name], context.sampler.subject_counts[name]
    is_continuous, is_measured = task_loss.task_type.is_continuous, name in directive.squared_errors
    has_default_scale = is_continuous and (settings.mean, settings.std) == (0, 1)  # It describes no labels.
    has_own_scale = has_default_scale or not context.minimum_subject_count
    has_own_scale &= not (is_measured and name in base.heads)
    bias, variance = (0.0, 1.0) if is_continuous else (_INITIAL_LOGIT, DEFAULT_SQUARED_ERROR)
    if has_own_scale and is_continuous:
        bias, variance = _estimate_label_scale(rows, subject_count)
    elif has_own_scale:
        bias, variance = task_loss.fit_constant(
            rows.targets, rows.weights / rows.weights.sum(), subject_count
        )
    if name not in base.heads:
        split_head(training_head).bias[0] = bias
    squared_error = directive.squared_errors.get(name, variance)
    task = LocalTask(
        task_loss=task_loss,
        training_head=training_head,
        loss_weight=directive.loss_weights[name],
        squared_error=squared_error,
        has_own_scale=has_own_scale,
        minimum_squared_error=0.0 if is_continuous or is_measured else DEFAULT_SQUARED_ERROR,
    )
    if not context.minimum_subject_count:
        return task
    error_limit = task_loss.task_type.get_units(squared_error, TaskState())[0]
    # The noise of a mean over more subjects than the site's weight counts would be less than its share.
    count = min(subject_count, directive.capped_counts.get(name, math.inf))
    noise_variance = directive.encoder_noise_variances.get(name, 0) / count
    noise_scale = error_limit * math.sqrt(noise_variance) * directive.training.step_count
    return replace(task, error_limit=error_limit, noise_scale=noise_scale)


def _estimate_label_scale(rows: HeadRows, subject_count: int) -> tuple[float, float]:
    """Return Huber's estimates of the targets' mean and variance, with a prior variance of one subject.

    Every subject has the same weight, and an error counts only up to `ERROR_LIMIT` standard deviations.
    """
    targets = rows.targets.double().numpy()
    weights = equalize_subject_weights(rows.weights.numpy(), rows.subject_indexes)
    mean = float(weights @ targets)
    variance = float(weights @ np.square(targets - mean)) + 1 / (subject_count + 1)
    for _ in range(_SCALE_ITERATION_COUNT):
        limit = ERROR_LIMIT * math.sqrt(variance)
        errors = (targets - mean).clip(-limit, limit)
        mean += float(weights @ errors)
        variance = (float(weights @ np.square(errors)) * subject_count + 1) / (subject_count + 1)
    return mean, variance
