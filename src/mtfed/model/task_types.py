"""Each task type's label scaling, link, loss, derivatives and metrics.

    task_type = create_task_type(settings)
    losses = task_type.compute_losses(outputs, task_type.scale_labels(labels))

A head's *output* is a logit or a standardized value. A *target* is a label on the scale of the loss, and
a *mean* is the target that an output predicts. Methods on tensors are elementwise and differentiable.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Mapping
from dataclasses import dataclass
from typing import ClassVar

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from mtfed.data.labels.scale import STANDARDIZED_LABEL_LIMIT, compute_label_limit
from mtfed.model.metrics import Values, compute_calibration_error, compute_curve_areas
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.validation import ValidationMetrics


@dataclass(frozen=True)
class TaskType(ABC):
    settings: TaskSettings

    maximum_curvature: ClassVar[float]
    """The upper bound of `compute_curvatures`."""

    @abstractmethod
    def scale_labels(self, labels: Tensor) -> Tensor:
        """Convert labels to targets, each by itself. NaN stays NaN."""

    def scale_site_labels(self, labels: Tensor) -> Tensor:
        """Like `scale_labels`, for all labels of a site. It clips only those far from the others."""
        return self.scale_labels(labels)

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

    @abstractmethod
    def estimate_curvature(self, squared_error: float) -> float:
        """Return the mean curvature of a calibrated head whose means have `squared_error`."""

    @abstractmethod
    def compute_loss_scale(self, squared_error: float) -> float:
        """Return the factor on the encoder's loss that keeps such a task from vanishing or dominating."""

    @abstractmethod
    def convert_outputs(self, outputs: Values) -> NDArray[np.float64]:
        """Convert outputs to probabilities, or to values in the labels' unit."""

    def compute_metrics(self, outputs: Values, labels: Values) -> ValidationMetrics | None:
        """Return the exact metrics of the rows whose label is not NaN, or None if there is no such row."""
        is_labelled = ~np.isnan(labels)
        outputs, labels = outputs[is_labelled], labels[is_labelled].astype(np.float64)
        if len(labels) == 0:
            return None
        if not np.isfinite(outputs).all():
            return ValidationMetrics(row_count=len(labels))
        return self._score_rows(outputs, labels)

    @abstractmethod
    def _score_rows(self, outputs: Values, labels: Values) -> ValidationMetrics: ...


class BinaryTask(TaskType):
    maximum_curvature = 0.25
    _REFERENCE_SQUARED_ERROR = 0.15
    """A task with this squared error has loss scale 1, and a rarer outcome has a higher one."""

    def scale_labels(self, labels: Tensor) -> Tensor:
        return labels

    def compute_means(self, outputs: Tensor) -> Tensor:
        return torch.sigmoid(outputs)

    def compute_losses(self, outputs: Tensor, targets: Tensor) -> Tensor:
        return torch.nn.functional.softplus(outputs) - targets * outputs

    def compute_curvatures(self, outputs: Tensor) -> Tensor:
        return torch.sigmoid(outputs) * torch.sigmoid(-outputs)

    def fit_constant(self, targets: Tensor, weights: Tensor, subject_count: int) -> tuple[float, float]:
        # `compute_targets` can move the mean target outside the range 0 to 1.
        prevalence = (max(float(weights @ targets), 0.0) * subject_count + 0.5) / (subject_count + 1)
        prevalence = min(prevalence, 1 - 1e-6)
        return math.log(prevalence / (1 - prevalence)), prevalence * (1 - prevalence)

    def estimate_curvature(self, squared_error: float) -> float:
        return min(squared_error, self.maximum_curvature)

    def compute_loss_scale(self, squared_error: float) -> float:
        return math.cbrt(self._REFERENCE_SQUARED_ERROR / squared_error)

    def convert_outputs(self, outputs: Values) -> NDArray[np.float64]:
        return self.compute_means(torch.tensor(outputs, dtype=torch.float64)).numpy()

    def _score_rows(self, outputs: Values, labels: Values) -> ValidationMetrics:
        if labels.min() == labels.max():
            return ValidationMetrics(row_count=len(labels))
        auroc, auprc = compute_curve_areas(outputs, labels)
        return ValidationMetrics(
            row_count=len(labels),
            auroc=auroc,
            auprc=auprc,
            calibration_error=compute_calibration_error(self.convert_outputs(outputs), labels),
        )


class RegressionTask(TaskType):
    maximum_curvature = 1.0
    _REFERENCE_SQUARED_ERROR = 0.7
    """A task with this squared error has loss scale 1."""
    _MINIMUM_DISPERSION = 0.3
    """It keeps a nearly deterministic label from dominating the encoder."""

    def scale_labels(self, labels: Tensor) -> Tensor:
        targets = (labels - self.settings.mean) / self.settings.std
        return targets.clamp(-STANDARDIZED_LABEL_LIMIT, STANDARDIZED_LABEL_LIMIT)

    def scale_site_labels(self, labels: Tensor) -> Tensor:
        targets = (labels - self.settings.mean) / self.settings.std
        limit = compute_label_limit(targets[~targets.isnan()].abs().numpy(), self.settings)
        return targets.clamp(-limit, limit)

    def compute_means(self, outputs: Tensor) -> Tensor:
        return outputs

    def compute_losses(self, outputs: Tensor, targets: Tensor) -> Tensor:
        return (outputs - targets).square() / 2

    def compute_curvatures(self, outputs: Tensor) -> Tensor:
        return torch.ones_like(outputs)

    def fit_constant(self, targets: Tensor, weights: Tensor, subject_count: int) -> tuple[float, float]:
        mean = float(weights @ targets)
        return mean, (float(weights @ (targets - mean).square()) * subject_count + 1) / (subject_count + 1)

    def estimate_curvature(self, squared_error: float) -> float:
        return 1.0

    def compute_loss_scale(self, squared_error: float) -> float:
        return self._REFERENCE_SQUARED_ERROR / max(squared_error, self._MINIMUM_DISPERSION)

    def convert_outputs(self, outputs: Values) -> NDArray[np.float64]:
        return outputs.astype(np.float64) * self.settings.std + self.settings.mean

    def _score_rows(self, outputs: Values, labels: Values) -> ValidationMetrics:
        errors, variance = self.convert_outputs(outputs) - labels, labels.var()
        return ValidationMetrics(
            row_count=len(labels),
            r2=max(float(1 - np.mean(errors**2) / variance), -1e30) if variance > 0 else None,
            mean_absolute_error=min(float(np.abs(errors).mean()), 1e30),
        )


_TASK_TYPES: Mapping[str, type[TaskType]] = {"binary": BinaryTask, "regression": RegressionTask}


def create_task_type(settings: TaskSettings) -> TaskType:
    return _TASK_TYPES[settings.type](settings)
