"""A site's two updates of each task's linear head. The last value of a head is its bias.

The *head* makes a version's predictions. It takes one Newton step per round, on the encoder that the next
version releases. That step is linear in the site's errors, so the mean over sites is calibrated however the
subjects are split.

The *training head* only passes gradients to the encoder, and takes small steps together with it. An encoder
that trains against the Newton head corrects the same error a second time, and oscillates.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import torch
from torch import Tensor
from torch.nn import functional

from mtfed.model.lending import VARIANCE_FLOOR, Prior
from mtfed.model.task_types import TaskType

_SHARED_CURVATURE_FRACTION = 0.4
"""The share of the federation's mean curvature in each row's curvature."""
_RESTART_LOG_LIKELIHOOD = 8
_RESTART_LOSS_FRACTION = 0.2
"""Another starting point must lower the site's total loss by this fraction plus `_RESTART_LOG_LIKELIHOOD`."""
_DAMPING = 0.03
"""The addition to the Hessian's diagonal at a large site, relative to curvature times embedding variance."""
_DAMPING_SUBJECT_COUNT = 10
"""A site with this many subjects adds 1 to the damping, at `_REFERENCE_EMBEDDING_SIZE`."""
_REFERENCE_EMBEDDING_SIZE = 64
_CURVATURE_EXPONENT = 0.7
"""A training head's weights have a rate that is inversely proportional to this power of the curvature."""
_WEIGHT_RATE_FACTOR = 3.0
_BIAS_RATE_FACTOR = 0.4
"""The two factors multiply `head_learning_rate`, for a training head's weights and for its bias."""
_MAXIMUM_BIAS_STEP = 3
"""The limit of a bias's step before `_BIAS_RATE_FACTOR`, in logits or standard deviations."""
_MAXIMUM_ERROR_RATIO = 2.0


@dataclass(frozen=True, kw_only=True)
class LocalTask:
    """One task in one site's round."""

    task_type: TaskType
    head: Tensor
    training_head: Tensor
    constant_output: float
    """The best constant output at this site."""
    loss_weight: float
    squared_error: float
    """The mean over the whole federation."""


def fit_head(
    task: LocalTask, prior: Prior, *, embeddings: Tensor, targets: Tensor, weights: Tensor, subject_count: int
) -> tuple[Tensor, float]:
    """Return the head after a damped Newton step, and the mean squared error before it.

    `weights` add up to 1. The step starts from `task.head`, unless the encoder has changed so much that the
    training head or a constant is significantly better. From that far away, Newton's method diverges.
    """
    inputs = functional.pad(embeddings, (0, 1), value=1.0).double()
    constant_head = functional.pad(torch.zeros(embeddings.shape[1]), (0, 1), value=task.constant_output)
    candidates = torch.stack([task.head, task.training_head, constant_head]).double()
    losses = task.task_type.compute_losses(candidates @ inputs.T, targets) @ weights.double()
    losses[0] -= _RESTART_LOG_LIKELIHOOD / subject_count + _RESTART_LOSS_FRACTION * losses[0]
    head = candidates[losses.argmin()]
    outputs = inputs @ head
    errors = task.task_type.compute_gradients(outputs, targets)
    gradient = inputs.T @ (weights * errors)
    gradient[:-1] += prior.precision @ (head[:-1] - prior.mean)

    # The exact curvature vanishes where a head is confidently wrong, and the step would diverge there.
    curvatures = weights * (
        (1 - _SHARED_CURVATURE_FRACTION) * task.task_type.compute_curvatures(outputs)
        + _SHARED_CURVATURE_FRACTION * task.task_type.estimate_curvature(task.squared_error)
    )
    hessian = (inputs.T * curvatures) @ inputs
    hessian[:-1, :-1] += prior.precision
    # The inverse of a Hessian from few subjects is too large on average.
    damping = (
        _DAMPING + _DAMPING_SUBJECT_COUNT * embeddings.shape[1] / _REFERENCE_EMBEDDING_SIZE / subject_count
    )
    hessian.diagonal()[:-1] += damping * curvatures.sum() * prior.embedding_variance
    return (head - torch.linalg.solve(hessian, gradient)).float(), float((weights * errors.square()).sum())


class TrainingHeads:
    """Trains the training heads of `tasks` by SGD, normalized by the embeddings' variance."""

    def __init__(self, tasks: Sequence[LocalTask], *, learning_rate: float) -> None:
        self.heads = torch.stack([task.training_head for task in tasks])
        self._task_types = [task.task_type for task in tasks]
        self._squared_errors = torch.tensor([task.squared_error for task in tasks])
        self._loss_weights = torch.tensor(
            [task.loss_weight * task.task_type.compute_loss_scale(task.squared_error) for task in tasks]
        )
        curvatures = torch.tensor([task.task_type.estimate_curvature(task.squared_error) for task in tasks])
        maximum_curvatures = torch.tensor([task.task_type.maximum_curvature for task in tasks])
        self._rates = learning_rate / (
            maximum_curvatures * (curvatures / maximum_curvatures) ** _CURVATURE_EXPONENT
        )
        self._bias_rates = learning_rate / curvatures
        self._error_sum = self._expected_error_sum = 0.0

    def train_batch(self, embeddings: Tensor, targets: Tensor, row_weights: Tensor) -> Tensor:
        """Take one step, and return the gradient of the weighted loss with respect to `embeddings`."""
        weights, biases = self.heads[:, :-1], self.heads[:, -1]
        columns = zip(
            self._task_types, functional.linear(embeddings, weights, biases).T, targets.T, strict=True
        )
        errors = torch.stack([task_type.compute_gradients(*pair) for task_type, *pair in columns], dim=1)
        bias_gradients = (errors * row_weights).sum(0)
        # The biases correct the mean error. If the encoder did so too, its mean output would oscillate.
        # The divisor counts one extra row, so that a task with one row in the batch keeps a gradient.
        mean_errors = bias_gradients / (row_weights.sum(0) + row_weights.amax(0) + 1e-12)
        gradient = ((errors - mean_errors) * row_weights * self._loss_weights) @ weights
        sensitivities = (row_weights * self._loss_weights).square() * weights.square().sum(1)
        self._error_sum += float((sensitivities * errors.square()).sum())
        self._expected_error_sum += float((sensitivities * self._squared_errors).sum())

        steps, mean = errors * row_weights * self._rates, embeddings.mean(0)
        centered = embeddings - mean
        variance = centered.square().sum(1).mean() + VARIANCE_FLOOR * mean.square().sum() + 1e-12
        weight_steps = _WEIGHT_RATE_FACTOR * steps.T @ centered / variance
        weights -= weight_steps
        bias_steps = (bias_gradients * self._bias_rates).clamp(-_MAXIMUM_BIAS_STEP, _MAXIMUM_BIAS_STEP)
        # The second term keeps the weights' step from changing the output at the mean embedding.
        biases -= _BIAS_RATE_FACTOR * bias_steps - weight_steps @ mean
        return gradient

    def get_error_ratio(self) -> float:
        """Return the RMS of the errors so far, relative to its expected value in the federation."""
        if not self._expected_error_sum:
            return 0.0
        return min(float((self._error_sum / self._expected_error_sum) ** 0.5), _MAXIMUM_ERROR_RATIO)
