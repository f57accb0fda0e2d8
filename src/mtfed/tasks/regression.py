"""A numeric label. The head's output is its value, standardized by the task's `mean` and `std`."""

import math
from collections.abc import Mapping
from typing import ClassVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.protocol.learning import TaskState
from mtfed.protocol.validation import ValidationMetrics, ValidationSummary
from mtfed.tasks.metrics import Values
from mtfed.tasks.statistics import ERROR_LIMIT, Doubles
from mtfed.tasks.task_type import TaskType
from mtfed.tasks.validation import MAXIMUM_METRIC, MINIMUM_DENOMINATOR, compute_ratio, estimate_bounded_value

_CLIPPED_SUBJECT_Z_LIMIT = 3.5
"""The noise alone exceeds this many standard deviations in 1 of about 3,000 sums."""
_NEGLIGIBLE_CLIPPED_FRACTION = 1e-4
"""This fraction of the labels at 20 `std`, which training takes for the largest, has 4% of the variance."""


class RegressionTask(TaskType):
    loss_name = "squared"
    label_columns = ("float_value", "integer_value")
    is_continuous = True
    maximum_step_norm = 1.0
    bias_drift_variance = 0.003
    head_rate_gain = 1.5
    verdict_subject_count = 100
    """No resample has a tail that the sample lacks."""
    validation_noise_scales: ClassVar = {
        "label_sum": 1.0,
        "prediction_sum": 1.0,
        "loss_sum": 1.0,
        "squared_label_sum": 4.0,
        "clipped_subject_sum": 0.5,
    }
    maximum_curvature = 1.0
    _REFERENCE_SQUARED_ERROR = 0.7
    """A task with this squared error has loss scale 1."""
    _MINIMUM_DISPERSION = 0.3
    """It keeps a nearly deterministic label from dominating the encoder."""

    @staticmethod
    def find_valid_values(values: Values) -> NDArray[np.bool_]:
        return np.isfinite(values)

    def get_units(self, squared_error: float | None, state: TaskState) -> tuple[float, float]:
        """The rows of a long stay all err in one direction, and clipping them would favor short stays."""
        root = math.sqrt(max(state.row_ratio, 1))
        factor = (state.unit_factor or 1.0) * (root * math.sqrt(root))
        return ERROR_LIMIT * math.sqrt(squared_error or 1) * factor, 4 * factor

    def estimate_curvature(self, squared_error: float) -> float:
        return 1.0

    def compute_loss_scale(self, squared_error: float) -> float:
        return self._REFERENCE_SQUARED_ERROR / max(squared_error, self._MINIMUM_DISPERSION)

    def convert_outputs(self, outputs: Values) -> Doubles:
        return outputs.astype(np.float64) * self.settings.std + self.settings.mean

    def _score_rows(self, outputs: Values, labels: Values) -> ValidationMetrics:
        errors, variance = self.convert_outputs(outputs) - labels, labels.var()
        return ValidationMetrics(
            row_count=len(labels),
            r2=max(float(1 - np.mean(errors**2) / variance), -MAXIMUM_METRIC) if variance > 0 else None,
            mean_absolute_error=min(float(np.abs(errors).mean()), MAXIMUM_METRIC),
        )

    def _add_metrics(
        self, summary: ValidationSummary, means: Mapping[str, float], counts: Mapping[str, int]
    ) -> ValidationSummary:
        task, noise_scales = self.settings, self.validation_noise_scales
        observed, predicted, count = means["label_sum"], means["prediction_sum"], summary.subject_count
        # The noise of each site's sum, and that of the squares of its labels' noise.
        site_count, square_variance = counts["perturbed_site_count"], counts["perturbed_subject_count"] / 8
        loss_error = math.sqrt(site_count + square_variance) / count
        loss = max(estimate_bounded_value(means["loss_sum"], loss_error, limit=math.inf), MINIMUM_DENOMINATOR)
        residual_error = (
            math.sqrt(
                loss * count + counts["perturbed_subject_count"] / 4 + 2 * counts["perturbed_site_count"]
            )
            / count
        )
        summary = replace(
            summary,
            is_clipped=self._has_clipped_subjects(means["clipped_subject_sum"] * count, counts),
            squared_error=min(loss * task.std**2, MAXIMUM_METRIC),
            predicted_over_observed=compute_ratio(
                predicted * task.std + task.mean, observed * task.std + task.mean
            ),
            mean_error=min(max((predicted - observed) * task.std, -MAXIMUM_METRIC), MAXIMUM_METRIC),
            calibration_z_score=(predicted - observed) / residual_error,
        )
        variance = means["squared_label_sum"] - observed**2
        variance_error = (
            math.sqrt(noise_scales["squared_label_sum"] ** 2 * site_count + square_variance) / count
        )
        if variance < max(2 * variance_error, MINIMUM_DENOMINATOR):  # The ratio would be mostly noise.
            return summary
        error = math.hypot(2 * math.sqrt(loss) * residual_error, loss_error, loss / variance * variance_error)
        summary, score = replace(summary, score_standard_error=error / variance), 1 - loss / variance
        return replace(summary, clipped_r2=score) if summary.is_clipped else replace(summary, r2=score)

    def _has_clipped_subjects(self, clipped_count: float, counts: Mapping[str, int]) -> bool:
        """Return whether the noisy `clipped_count` of training and validation subjects is significant."""
        noise_scale = self.validation_noise_scales["clipped_subject_sum"] * math.sqrt(
            counts["perturbed_site_count"]
        )
        subject_count = counts["training_subject_count"] + counts["subject_count"]
        return clipped_count > max(
            _CLIPPED_SUBJECT_Z_LIMIT * noise_scale, _NEGLIGIBLE_CLIPPED_FRACTION * subject_count
        )
