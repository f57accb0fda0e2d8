"""The training heads, which pass gradients to the encoder and take small steps together with it.

A version's predictions come from other heads (`mtfed.learning.heads`). An encoder that trained against
those would correct the same error a second time, and oscillate. The last value of a head is its bias.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import torch
from torch import Tensor
from torch.nn import functional

from mtfed.codec import split_head
from mtfed.model.losses import TaskLoss

_VARIANCE_FLOOR = 0.3
"""The embeddings' variance is at least this fraction of their squared norm. A few rows underestimate it."""
_OUTLIER_RATIO = 4
"""A row counts in that variance with at most this multiple of the median, because the noise follows it."""
_CURVATURE_EXPONENT = 0.7
"""A training head's weights have a rate that is inversely proportional to this power of the curvature."""
_WEIGHT_RATE_FACTOR = 3.0
_BIAS_RATE_FACTOR = 0.4
"""The two factors multiply `head_learning_rate`, for a training head's weights and for its bias."""
_MAXIMUM_BIAS_STEP = 3
"""The limit of a bias's step before `_BIAS_RATE_FACTOR`, in logits or standard deviations."""
MAXIMUM_ERROR_RATIO = 2.0


@dataclass(frozen=True, kw_only=True)
class LocalTask:
    """One task in one site's round."""

    task_loss: TaskLoss
    training_head: Tensor
    loss_weight: float
    squared_error: float
    """The mean over the whole federation, or a default before the federation has measured it."""
    has_own_scale: bool = False
    """Whether `squared_error` and the bias are instead those of the site's labels."""
    minimum_squared_error: float = 0.0
    """A floor on `squared_error` in the encoder's rate. A site with one class has almost none of its own."""
    error_limit: float = math.inf
    noise_scale: float = 0.0
    """The standard deviation of the encoder's noise, as a weighted sum of errors over all of the steps."""


@dataclass(frozen=True, kw_only=True)
class StepBounds:
    """The most that one subject's own rows add to a training head's delta, times the site's subject count.

    They hold for the mean over the secret draws of the rows.
    """

    weights: float
    mean_output: float


class TrainingHeads:
    """Trains the training heads of `tasks` by SGD, normalized by the embeddings' variance.

    The encoder's gradient passes through heads that have moved by `local_fraction` of their local steps.
    """

    def __init__(
        self,
        tasks: Sequence[LocalTask],
        *,
        learning_rate: float,
        embedding_norm: float,
        local_fraction: float,
    ) -> None:
        self.heads = torch.stack([task.training_head for task in tasks])
        self._initial_weights = split_head(self.heads).weights.clone()
        # A head that starts at zero would pass no gradient.
        self._local_fractions = torch.where(self._initial_weights.any(1, keepdim=True), local_fraction, 1.0)
        self._minimum_variance = _VARIANCE_FLOOR * embedding_norm**2
        self._task_losses = [task.task_loss for task in tasks]
        self._expected_squared_errors = torch.tensor(
            [max(task.squared_error, task.minimum_squared_error) for task in tasks]
        )
        self._loss_weights = torch.tensor(
            [
                task.loss_weight * task.task_loss.task_type.compute_loss_scale(task.squared_error)
                for task in tasks
            ]
        )
        curvatures = torch.tensor(
            [task.task_loss.task_type.estimate_curvature(task.squared_error) for task in tasks]
        )
        maximum_curvatures = torch.tensor([task.task_loss.task_type.maximum_curvature for task in tasks])
        self._rate_divisors = maximum_curvatures * (curvatures / maximum_curvatures) ** _CURVATURE_EXPONENT
        self._rates = learning_rate / self._rate_divisors
        self._step_count, self._inverse_deviation_sum = 0, 0.0
        self._gradient_bounds = torch.zeros(len(tasks))
        """The norm of each head's steps so far at a rate of 1, if no two rows' gradients cancel."""
        self._bias_rates = learning_rate / curvatures
        self._error_limits = torch.tensor([task.error_limit for task in tasks])
        self._noise_scales = torch.tensor([task.noise_scale for task in tasks])
        self.has_noise = bool(self._noise_scales.any())
        self._error_sum = self._expected_error_sum = 0.0

    def train_batch(
        self, embeddings: Tensor, targets: Tensor, row_weights: Tensor, subject_weights: Tensor
    ) -> Tensor:
        """Take one step, and return the gradient of the weighted loss with respect to `embeddings`.

        `subject_weights` has the weight of each row's subject, relative to the mean subject's. Under an
        `error_limit`, none counts more than that in the heads' step, and no embedding is beyond the RMS
        distance from the mean.
        """
        weights, biases = split_head(self.heads).weights, split_head(self.heads).bias
        columns = zip(
            self._task_losses, functional.linear(embeddings, weights, biases).T, targets.T, strict=True
        )
        errors = torch.stack([task_loss.compute_gradients(*pair) for task_loss, *pair in columns], dim=1)
        errors = errors.clamp(-self._error_limits, self._error_limits)
        # The biases correct the mean error. If the encoder did so too, its mean output would oscillate.
        # The divisor counts one extra row, so that a task with one row in the batch keeps a gradient.
        mean_errors = (errors * row_weights).sum(0) / (row_weights.sum(0) + row_weights.amax(0) + 1e-12)
        centered_errors = errors - mean_errors
        gradient = self._propagate_errors(centered_errors * row_weights)
        sensitivities = (row_weights * self._loss_weights).square() * weights.square().sum(1)
        self._error_sum += float((sensitivities * centered_errors.square()).sum())
        self._expected_error_sum += float((sensitivities * self._expected_squared_errors).sum())

        terms, mean = errors * row_weights, embeddings.mean(0)
        centered = embeddings - mean
        squares = centered.square().sum(1)
        variance = squares.mean().clamp(min=self._minimum_variance)
        if self._error_limits.isfinite().any():
            variance = squares.clamp(max=_OUTLIER_RATIO * squares.median()).mean()
            variance = variance.clamp(min=self._minimum_variance)
            centered /= (squares / variance).clamp(min=1).sqrt()[:, None]
            terms /= subject_weights.clamp(min=1)
        weight_steps = _WEIGHT_RATE_FACTOR * (terms * self._rates).T @ centered / variance
        weights -= weight_steps
        bias_steps = (terms.sum(0) * self._bias_rates).clamp(-_MAXIMUM_BIAS_STEP, _MAXIMUM_BIAS_STEP)
        # The second term keeps the weights' step from changing the output at the mean embedding.
        biases -= _BIAS_RATE_FACTOR * bias_steps - weight_steps @ mean
        self._step_count += 1
        self._inverse_deviation_sum += float(variance.rsqrt())
        self._gradient_bounds += centered.norm(dim=1) @ terms.abs() * (1 + mean.norm()) / variance
        return gradient

    def compute_delta_bounds(self, learning_rate: float) -> Tensor:
        """Return a norm that no head's correct steps exceed on the past batches, at up to `learning_rate`."""
        weight_bounds = _WEIGHT_RATE_FACTOR * learning_rate * self._gradient_bounds / self._rate_divisors
        bias_bound = _BIAS_RATE_FACTOR * _MAXIMUM_BIAS_STEP * self._step_count
        return 2 * (weight_bounds + bias_bound)  # Rounding can double a step that is tiny beside its head.

    def draw_noise_gradient(self, row_count: int) -> Tensor:
        """Return the embeddings' gradient for random errors of every task. It uses no label.

        They are centered like a batch's errors. An output bias has almost no gradient then, and so a very
        high rate, at which uncentered noise would shift every prediction.
        """
        errors = torch.randn(row_count, len(self.heads)) * self._noise_scales / math.sqrt(row_count)
        return self._propagate_errors(errors - errors.mean(0))

    def _propagate_errors(self, errors: Tensor) -> Tensor:
        weights = self._initial_weights.lerp(split_head(self.heads).weights, self._local_fractions)
        return (errors * self._loss_weights) @ weights

    def compute_step_bounds(self, index: int) -> StepBounds:
        """Return the bounds of task `index` for the past steps."""
        limit = float(self._error_limits[index])
        return StepBounds(
            weights=limit * _WEIGHT_RATE_FACTOR * float(self._rates[index]) * self._inverse_deviation_sum,
            mean_output=limit * _BIAS_RATE_FACTOR * float(self._bias_rates[index]) * self._step_count,
        )

    def get_error_ratio(self) -> float:
        """Return the RMS of the centered errors so far, relative to its expected value in the federation.

        They must be the errors behind the encoder's gradient, whose RMS divides this ratio in the rate.
        """
        if not self._expected_error_sum:
            return 0.0
        return min(math.sqrt(self._error_sum / self._expected_error_sum), MAXIMUM_ERROR_RATIO)
