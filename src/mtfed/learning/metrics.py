"""Alliance-wide validation metrics from the sum of the sites' reports. See journal/validation-reports.md."""

import math
from collections.abc import Mapping
from statistics import NormalDist

from msgspec.structs import replace

from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.validation import SUM_NAMES, ValidationSummary
from mtfed.tasks.statistics import COUNT_NAMES, TaskStatistics

_MINIMUM_DENOMINATOR = 1e-6
_MAXIMUM_METRIC = 1e30
_LOSS_NOISE_SCALE = 4.0
_SQUARED_LABEL_NOISE_SCALE = 4.0
"""The standard deviations of one site's noise in a binary `loss_sum`, and in a `squared_label_sum`."""
_CLIPPED_SUBJECT_NOISE_SCALE = 0.5
_CLIPPED_SUBJECT_Z_LIMIT = 3.5
"""The noise alone exceeds this many standard deviations in 1 of about 3,000 sums."""
_NEGLIGIBLE_CLIPPED_FRACTION = 1e-4
"""This fraction of the labels at 20 `std`, which training takes for the largest, has 4% of the variance."""
_SHARED_NOISE_SITE_COUNT = 4
"""A full set of the shares of noise in a masked sum has about the variance of this many sites' own."""


def summarize_validation(
    task: TaskSettings,
    terms: TaskStatistics,
    *,
    coverage: float,
    is_masked: bool = False,
    noise_ratio: float = 1.0,
) -> ValidationSummary | None:
    """Return the base version's metrics from a task's summed terms, or None if no site reported any.

    If `is_masked`, the sum has `noise_ratio` full sets of the sites' shares of noise.
    """
    sums = terms["validation"]
    counts = {name: max(round(float(sums[name])), 0) for name in COUNT_NAMES}
    if not counts["site_count"] or not counts["subject_count"]:
        return None
    summary = ValidationSummary(
        site_count=counts["site_count"],
        subject_count=counts["subject_count"],
        coverage=coverage,
        is_clipped=False,
    )
    if is_masked:
        counts["perturbed_site_count"] += math.ceil(_SHARED_NOISE_SITE_COUNT * noise_ratio)
    means = {name: float(sums[name]) / summary.subject_count for name in SUM_NAMES}
    if task.type == "binary":
        return _add_binary_metrics(summary, means, counts)
    return _add_regression_metrics(summary, task, means, counts)


def _add_binary_metrics(
    summary: ValidationSummary, means: Mapping[str, float], counts: Mapping[str, int]
) -> ValidationSummary:
    observed, predicted, count = means["label_sum"], means["prediction_sum"], summary.subject_count

    def estimate_label_errors(prevalence: float) -> tuple[float, float]:
        """Return the standard errors of `observed` from sampling and from privacy noise."""
        variance = max(prevalence * (1 - prevalence), 1 / count)
        noise_variance = variance * counts["perturbed_subject_count"] + 2 * counts["perturbed_site_count"]
        return math.sqrt(variance / count), math.sqrt(noise_variance) / count

    loss_error = _LOSS_NOISE_SCALE * math.sqrt(counts["perturbed_site_count"]) / count
    summary = replace(
        summary,
        log_loss=_estimate_bounded_value(means["loss_sum"], loss_error, limit=math.inf),
        predicted_over_observed=_compute_ratio(predicted, observed),
        mean_error=predicted - observed,
        calibration_z_score=(predicted - observed)
        / math.hypot(*estimate_label_errors((predicted + observed) / 2)),
    )
    sampling_error, noise_error = estimate_label_errors(observed)
    pair_mean = max(means["pair_sum"], noise_error)  # A smaller denominator would only amplify the noise.
    if pair_mean < _MINIMUM_DENOMINATOR:
        return summary
    # A positive's rank is about uniform, and a uniform variable has variance 1/12.
    error_factor = 1 / math.sqrt(12) / pair_mean
    return replace(
        summary,
        auroc=_estimate_bounded_value(
            0.5 + means["concordance_sum"] / pair_mean / 2, noise_error * error_factor
        ),
        score_standard_error=math.hypot(sampling_error, noise_error) * error_factor,
    )


def _estimate_bounded_value(measurement: float, noise_scale: float, *, limit: float = 1.0) -> float:
    """Return the posterior mean of a value from 0 to `limit`, given a `measurement` with normal noise.

    Clipping would instead show a noisy task as perfect in every version.
    """
    if noise_scale > 0:
        normal = NormalDist(min(max(measurement, -5 * noise_scale), limit + 5 * noise_scale), noise_scale)
        mass = normal.cdf(limit) - normal.cdf(0)
        measurement = normal.mean + normal.variance * (normal.pdf(0) - normal.pdf(limit)) / mass
    return min(max(measurement, 0.0), limit)


def _add_regression_metrics(
    summary: ValidationSummary, task: TaskSettings, means: Mapping[str, float], counts: Mapping[str, int]
) -> ValidationSummary:
    observed, predicted, count = means["label_sum"], means["prediction_sum"], summary.subject_count
    # The noise of each site's sum, and that of the squares of its labels' noise.
    site_count, square_variance = counts["perturbed_site_count"], counts["perturbed_subject_count"] / 8
    loss_error = math.sqrt(site_count + square_variance) / count
    loss = max(_estimate_bounded_value(means["loss_sum"], loss_error, limit=math.inf), _MINIMUM_DENOMINATOR)
    residual_error = (
        math.sqrt(loss * count + counts["perturbed_subject_count"] / 4 + 2 * counts["perturbed_site_count"])
        / count
    )
    summary = replace(
        summary,
        is_clipped=_has_clipped_subjects(means["clipped_subject_sum"] * count, counts),
        squared_error=min(loss * task.std**2, _MAXIMUM_METRIC),
        predicted_over_observed=_compute_ratio(
            predicted * task.std + task.mean, observed * task.std + task.mean
        ),
        mean_error=min(max((predicted - observed) * task.std, -_MAXIMUM_METRIC), _MAXIMUM_METRIC),
        calibration_z_score=(predicted - observed) / residual_error,
    )
    variance = means["squared_label_sum"] - observed**2
    variance_error = math.sqrt(_SQUARED_LABEL_NOISE_SCALE**2 * site_count + square_variance) / count
    if variance < max(2 * variance_error, _MINIMUM_DENOMINATOR):  # The ratio would be mostly noise.
        return summary
    error = math.hypot(2 * math.sqrt(loss) * residual_error, loss_error, loss / variance * variance_error)
    summary, score = replace(summary, score_standard_error=error / variance), 1 - loss / variance
    return replace(summary, clipped_r2=score) if summary.is_clipped else replace(summary, r2=score)


def _has_clipped_subjects(clipped_count: float, counts: Mapping[str, int]) -> bool:
    """Return whether `clipped_count`, a noisy count of training and validation subjects, is significant."""
    noise_scale = _CLIPPED_SUBJECT_NOISE_SCALE * math.sqrt(counts["perturbed_site_count"])
    subject_count = counts["training_subject_count"] + counts["subject_count"]
    return clipped_count > max(
        _CLIPPED_SUBJECT_Z_LIMIT * noise_scale, _NEGLIGIBLE_CLIPPED_FRACTION * subject_count
    )


def _compute_ratio(predicted: float, observed: float) -> float | None:
    return min(max(predicted / observed, 0.0), _MAXIMUM_METRIC) if observed >= _MINIMUM_DENOMINATOR else None
