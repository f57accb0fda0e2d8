"""Each task type's label scaling, link, loss and derivatives, on tensors.

    loss = create_task_loss(settings)
    losses = loss.compute_losses(outputs, loss.scale_labels(labels))

A head's *output* is a logit or a standardized value. A *target* is a label on the scale of the loss, and
a *mean* is the target that an output predicts. Methods on tensors are elementwise and differentiable.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from mtfed.data.labels.scale import STANDARDIZED_LABEL_LIMIT, compute_label_limit
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import TaskType, create_task_type


@dataclass(frozen=True)
class TaskLoss(ABC):
    task_type: TaskType

    @abstractmethod
    def scale_labels(self, labels: Tensor, limit: float = STANDARDIZED_LABEL_LIMIT) -> Tensor:
        """Convert labels to targets, each by itself. NaN stays NaN."""

    def scale_site_labels(self, labels: Tensor) -> Tensor:
        """Like `scale_labels`, for all labels of a site. It clips only those far from the others."""
        return self.scale_labels(labels, self.compute_site_limit(labels.numpy()))

    def compute_site_limit(self, labels: NDArray[np.float32]) -> float:
        """Return the largest magnitude of the targets of a site that has `labels`."""
        return STANDARDIZED_LABEL_LIMIT

    @abstractmethod
    def compute_means(self, outputs: Tensor) -> Tensor:
        """Apply the inverse of the link function."""

    @abstractmethod
    def compute_losses(self, outputs: Tensor, targets: Tensor) -> Tensor:
        """Return the negative log-likelihood: the log loss, or half of the squared error."""

    def compute_gradients(self, outputs: Tensor, targets: Tensor) -> Tensor:
        """Return the first derivative of the loss with respect to `outputs`."""
        return self.compute_means(outputs) - targets

    @abstractmethod
    def compute_curvatures(self, outputs: Tensor) -> Tensor:
        """Return the second derivative of the loss with respect to `outputs`."""

    @abstractmethod
    def fit_constant(self, targets: Tensor, weights: Tensor, subject_count: int) -> tuple[float, float]:
        """Return the best constant output and its squared error, both with a prior of one subject."""


class LogisticLoss(TaskLoss):
    def scale_labels(self, labels: Tensor, limit: float = STANDARDIZED_LABEL_LIMIT) -> Tensor:
        return labels

    def compute_means(self, outputs: Tensor) -> Tensor:
        return torch.sigmoid(outputs)

    def compute_losses(self, outputs: Tensor, targets: Tensor) -> Tensor:
        return torch.nn.functional.softplus(outputs) - targets * outputs

    def compute_curvatures(self, outputs: Tensor) -> Tensor:
        return torch.sigmoid(outputs) * torch.sigmoid(-outputs)

    def fit_constant(self, targets: Tensor, weights: Tensor, subject_count: int) -> tuple[float, float]:
        # `correct_selection_bias` can move the mean target outside the range 0 to 1.
        prevalence = (max(float(weights @ targets), 0.0) * subject_count + 0.5) / (subject_count + 1)
        prevalence = min(prevalence, 1 - 1e-6)
        return math.log(prevalence / (1 - prevalence)), prevalence * (1 - prevalence)


class SquaredLoss(TaskLoss):
    def scale_labels(self, labels: Tensor, limit: float = STANDARDIZED_LABEL_LIMIT) -> Tensor:
        settings = self.task_type.settings
        targets = (labels - settings.mean) / settings.std
        return targets.clamp(-limit, limit)

    def compute_site_limit(self, labels: NDArray[np.float32]) -> float:
        settings = self.task_type.settings
        return compute_label_limit(np.abs(labels[~np.isnan(labels)] - settings.mean) / settings.std, settings)

    def compute_means(self, outputs: Tensor) -> Tensor:
        return outputs

    def compute_losses(self, outputs: Tensor, targets: Tensor) -> Tensor:
        return (outputs - targets).square() / 2

    def compute_curvatures(self, outputs: Tensor) -> Tensor:
        return torch.ones_like(outputs)

    def fit_constant(self, targets: Tensor, weights: Tensor, subject_count: int) -> tuple[float, float]:
        mean = float(weights @ targets)
        return mean, (float(weights @ (targets - mean).square()) * subject_count + 1) / (subject_count + 1)


_LOSSES: Mapping[str, type[TaskLoss]] = {"logistic": LogisticLoss, "squared": SquaredLoss}


def create_task_loss(settings: TaskSettings) -> TaskLoss:
    task_type = create_task_type(settings)
    return _LOSSES[task_type.loss_name](task_type)
