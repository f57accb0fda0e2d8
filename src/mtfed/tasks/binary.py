"""An outcome that a row has or lacks. The head's output is its logit."""

import math
from collections.abc import Mapping
from typing import ClassVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.protocol.learning import TaskState
from mtfed.protocol.validation import ValidationMetrics, ValidationSummary
from mtfed.tasks.metrics import Values, compute_calibration_error, compute_curve_areas
from mtfed.tasks.statistics import Doubles
from mtfed.tasks.task_type import TaskType
from mtfed.tasks.validation import MINIMUM_DENOMINATOR, compute_ratio, estimate_bounded_value


class BinaryTask(TaskType):
    loss_name = "logistic"
    label_columns: ClassVar[tuple[str, ...]] = ("boolean_value", "integer_value", "float_value")
    is_continuous = False
    maximum_step_norm = 2.0
    bias_drift_variance = 0.03
    head_rate_gain = 1.0
    verdict_subject_count = 10
    validation_noise_scales: ClassVar = {
        "label_sum": 0.5,
        "prediction_sum": 0.75,
        "loss_sum": 4.0,
        "pair_sum": 0.5,
        "concordance_sum": 0.5,
    }
    maximum_curvature = 0.25
    _REFERENCE_SQUARED_ERROR = 0.15
    """A task with this squared error has loss scale 1, and a rarer outcome has a higher one."""

    @staticmethod
    def find_valid_values(values: Values) -> NDArray[np.bool_]:
        return np.isin(values, (0, 1))

    def get_units(self, squared_error: float | None, state: TaskState) -> tuple[float, float]:
        factor = state.unit_factor or 1.0
        return factor, 0.5 * factor

    def estimate_curvature(self, squared_error: float) -> float:
        return min(squared_error, self.maximum_curvature)

    def compute_loss_scale(self, squared_error: float) -> float:
        return math.cbrt(self._REFERENCE_SQUARED_ERROR / squared_error)

    def convert_outputs(self, outputs: Values) -> Doubles:
        probabilities: Doubles = np.exp(-np.logaddexp(0, -outputs.astype(np.float64)))
        return probabilities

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

    def _add_metrics(
        self, summary: ValidationSummary, means: Mapping[str, float], counts: Mapping[str, int]
    ) -> ValidationSummary:
        observed, predicted, count = means["label_sum"], means["prediction_sum"], summary.subject_count

        def estimate_label_errors(prevalence: float) -> tuple[float, float]:
            """Return the standard errors of `observed` from sampling and from privacy noise."""
            variance = max(prevalence * (1 - prevalence), 1 / count)
            noise_variance = variance * counts["perturbed_subject_count"] + 2 * counts["perturbed_site_count"]
            return math.sqrt(variance / count), math.sqrt(noise_variance) / count

        loss_error = (
            self.validation_noise_scales["loss_sum"] * math.sqrt(counts["perturbed_site_count"]) / count
        )
        summary = replace(
            summary,
            log_loss=estimate_bounded_value(means["loss_sum"], loss_error, limit=math.inf),
            predicted_over_observed=compute_ratio(predicted, observed),
            mean_error=predicted - observed,
            calibration_z_score=(predicted - observed)
            / math.hypot(*estimate_label_errors((predicted + observed) / 2)),
        )
        sampling_error, noise_error = estimate_label_errors(observed)
        pair_mean = max(means["pair_sum"], noise_error)  # A smaller denominator would only amplify the noise.
        if pair_mean < MINIMUM_DENOMINATOR:
            return summary
        # A positive's rank is about uniform, and a uniform variable has variance 1/12.
        error_factor = 1 / math.sqrt(12) / pair_mean
        return replace(
            summary,
            auroc=estimate_bounded_value(
                0.5 + means["concordance_sum"] / pair_mean / 2, noise_error * error_factor
            ),
            score_standard_error=math.hypot(sampling_error, noise_error) * error_factor,
        )
