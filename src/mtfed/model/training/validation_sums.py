"""Each task type's sums of a `ValidationReport`, and the noise that protects its subjects."""

from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray

from mtfed.data.labels.report_range import REPORTED_VALUE_LIMIT
from mtfed.model.losses import TaskLoss
from mtfed.model.noise import KeyedNoise
from mtfed.tasks.metrics import Values, count_pairs

REPORTED_LOGIT_LIMIT = 10.0
_MAXIMUM_FLIP_PROBABILITY = 0.2
_LABEL_NOISE_SCALE = 0.5


@dataclass(frozen=True)
class ValidationRows:
    """The labelled validation rows of one task at one site."""

    outputs: Values
    labels: Values
    weights: Values
    """They add up to `subject_count`."""
    subject_indexes: NDArray[np.intp]
    subject_count: int


def compute_sums(
    task_loss: TaskLoss, rows: ValidationRows, subject_noise: KeyedNoise | None
) -> dict[str, float]:
    """Return the sums of a `ValidationReport`, in which each row's term is bounded.

    With `subject_noise`, each subject's labels are randomized first, and the sums are unbiased
    estimates of those without it.
    """
    sum_rows = _sum_regression_rows if task_loss.task_type.is_continuous else _sum_binary_rows
    return sum_rows(task_loss, rows, subject_noise)


def _sum_binary_rows(
    task_loss: TaskLoss, rows: ValidationRows, subject_noise: KeyedNoise | None
) -> dict[str, float]:
    targets = rows.labels if subject_noise is None else _randomize_labels(rows, subject_noise)
    logits = torch.tensor(rows.outputs).clamp(-REPORTED_LOGIT_LIMIT, REPORTED_LOGIT_LIMIT)
    pair_weight, concordance = count_pairs(rows.outputs, targets, rows.weights, rows.subject_indexes)
    other_subject_count = max(rows.subject_count - 1, 1)
    return {
        "label_sum": float(rows.weights @ targets),
        "prediction_sum": float(rows.weights @ task_loss.compute_means(logits).numpy()),
        "loss_sum": float(rows.weights @ task_loss.compute_losses(logits, torch.tensor(targets)).numpy()),
        "pair_sum": pair_weight / other_subject_count,
        "concordance_sum": concordance / other_subject_count,
    }


def _randomize_labels(rows: ValidationRows, subject_noise: KeyedNoise) -> Values:
    """Apply randomized response to each subject, and remove its bias.

    The expected number of flips is about one plus half of the minority class, so that at any
    prevalence a substantial fraction of that class's apparent members are not members.
    """
    positive_count = float(rows.weights @ rows.labels)
    minority_count = min(positive_count, rows.subject_count - positive_count)
    probability = min((1 + minority_count / 2) / rows.subject_count, _MAXIMUM_FLIP_PROBABILITY)
    is_flipped = subject_noise.draw_uniform()[rows.subject_indexes] < probability
    return (np.where(is_flipped, 1 - rows.labels, rows.labels) - probability) / (1 - 2 * probability)


def _sum_regression_rows(
    task_loss: TaskLoss, rows: ValidationRows, subject_noise: KeyedNoise | None
) -> dict[str, float]:
    limit = REPORTED_VALUE_LIMIT
    targets = task_loss.scale_labels(torch.tensor(rows.labels)).numpy()
    is_clipped = (np.abs(targets) > limit) | (np.abs(rows.outputs) > limit)
    targets, outputs = targets.clip(-limit, limit), rows.outputs.clip(-limit, limit)
    noise_variance = 0.0
    if subject_noise is not None:
        targets += _LABEL_NOISE_SCALE * subject_noise.draw_normal()[rows.subject_indexes]
        noise_variance = _LABEL_NOISE_SCALE**2
    return {
        "label_sum": float(rows.weights @ targets),
        "prediction_sum": float(rows.weights @ outputs),
        "loss_sum": float(rows.weights @ (np.square(outputs - targets) - noise_variance)),
        "squared_label_sum": float(rows.weights @ (np.square(targets) - noise_variance)),
        "clipped_subject_sum": float(len(np.unique(rows.subject_indexes[is_clipped]))),
    }
