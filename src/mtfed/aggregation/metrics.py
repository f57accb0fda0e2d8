"""Alliance-wide validation metrics from the sites' additive reports. See journal/validation-reports.md."""

import math
from collections.abc import Collection, Mapping
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.rounds import HeadUpdate, RoundPlan
from mtfed.protocol.validation import SUM_NAMES, ValidationReport, ValidationSummary

ValidationState = dict[str, dict[str, ValidationReport]]
"""The latest report by task and site. It belongs in the server's state, because sites read manifests."""

_COUNT_CAP_FACTOR = 10
_OUTLIER_FACTOR = 2.0
_MAXIMUM_MEAN = 1000.0
"""It is above any correct report's sum per subject, and keeps the arithmetic on faulty reports finite."""
_MINIMUM_DENOMINATOR = 1e-6
_MAXIMUM_METRIC = 1e30
_MAXIMUM_SUBJECT_COUNT = 10**12


def summarize_validation(
    plan: RoundPlan, head_updates: Mapping[str, Mapping[str, HeadUpdate]], state: ValidationState
) -> tuple[dict[str, ValidationSummary], ValidationState]:
    """Return the base version's metrics by task, and the next state. `head_updates` is by task and site.

    An absent member's sums are imputed from `state`, so that every version is scored on the same
    subjects. An empty `state` is valid: it loses only that imputation.
    """
    summaries, next_state = {}, {}
    for task, settings in plan.settings.tasks.items():
        updates = head_updates.get(task, {})
        reports = {
            site_id: report for site_id in sorted(updates) if (report := updates[site_id].report.validation)
        }
        previous_reports = {
            site_id: report
            for site_id, report in sorted(state.get(task, {}).items())
            if site_id in plan.members
            and task in plan.members[site_id].label_counts
            and (site_id in reports or site_id not in updates)
        }
        imputed_reports = impute_reports(reports, previous_reports)
        next_state[task] = reports | imputed_reports
        if reports:
            summaries[task] = summarize_reports(settings, reports.values(), imputed_reports.values())
    return summaries, next_state


def impute_reports(
    reports: Mapping[str, ValidationReport], previous_reports: Mapping[str, ValidationReport]
) -> dict[str, ValidationReport]:
    """Return each absent site's previous report, changed as those of the sites in both rounds have changed.

    The result is part of the server's state, so it uses only arithmetic that is bit-exact on any CPU.
    """
    absent_reports = {
        site_id: report for site_id, report in previous_reports.items() if site_id not in reports
    }
    site_ids = [site_id for site_id in reports if site_id in previous_reports]
    if not absent_reports or not site_ids:
        return absent_reports
    before = _compute_means([previous_reports[site_id] for site_id in site_ids])
    after = _compute_means([reports[site_id] for site_id in site_ids])
    changes = {name: after[name] - before[name] for name in ("prediction_sum", "loss_sum", "concordance_sum")}
    return {
        site_id: replace(
            report,
            **{
                name: _clip_sum(getattr(report, name) + report.subject_count * change, report.subject_count)
                for name, change in changes.items()
            },
        )
        for site_id, report in absent_reports.items()
    }


def _clip_sum(value: float, subject_count: int) -> float:
    """Keep an imputed sum in the range of a `ValidationReport`, or the next round could not parse it."""
    limit = _MAXIMUM_MEAN * subject_count
    return min(max(value, -limit), limit)


def summarize_reports(
    task: TaskSettings,
    reports: Collection[ValidationReport],
    imputed_reports: Collection[ValidationReport] = (),
) -> ValidationSummary:
    """Return the metrics of the pooled sums. `reports` must not be empty."""
    all_reports = [*reports, *imputed_reports]
    counts = _cap_subject_counts(all_reports)
    summary = ValidationSummary(
        site_count=len(reports),
        subject_count=min(int(counts.sum()), _MAXIMUM_SUBJECT_COUNT),
        coverage=float(counts[: len(reports)].sum() / counts.sum()),
    )
    add_metrics = {"binary": _add_binary_metrics, "regression": _add_regression_metrics}[task.type]
    perturbed_counts = counts[[report.is_perturbed for report in all_reports]]
    return add_metrics(summary, task, _compute_means(all_reports), perturbed_counts)


def _cap_subject_counts(reports: Collection[ValidationReport]) -> NDArray[np.float64]:
    """Cap the subject counts at multiples of their upper quartile and of the second largest count."""
    counts = np.array([report.subject_count for report in reports], dtype=np.float64)
    upper_quartile = float(np.quantile(counts, 0.75, method="lower"))
    second_largest = float(np.sort(counts)[-2:][0])
    return counts.clip(max=min(_COUNT_CAP_FACTOR * upper_quartile, _OUTLIER_FACTOR * second_largest))


def _compute_means(reports: Collection[ValidationReport]) -> dict[str, float]:
    """Return each sum per subject, over all sites, in arithmetic that is bit-exact on any CPU."""
    weights = _cap_subject_counts(reports)
    means = np.array(
        [[getattr(report, name) / report.subject_count for name in SUM_NAMES] for report in reports]
    )
    means = means.clip(-_MAXIMUM_MEAN, _MAXIMUM_MEAN)
    if len(reports) > 2:
        weights = weights * _compute_outlier_factors(means, weights[:, None])
    total_weight = math.fsum(weights.tolist())
    columns = (means.T * weights).tolist()
    return {name: math.fsum(column) / total_weight for name, column in zip(SUM_NAMES, columns, strict=True)}


def _compute_outlier_factors(means: NDArray[np.float64], counts: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return 1 for each site but an outlier, whose factor falls with the square of its deviation.

    A site is an outlier if one of its `means` deviates from the median by more than a correct site's
    plausibly can, and by over `_OUTLIER_FACTOR` times as many standard errors as any other site's.
    """
    medians = np.median(means, axis=0)
    deviations, magnitudes = np.abs(means - medians), np.abs(medians)
    # The terms allow for a different case mix, four standard errors, and a few extreme subjects.
    plausible_deviations = magnitudes / 2 + 4 * np.sqrt(magnitudes / counts) + 3 / counts
    second_largest = np.sort(deviations * np.sqrt(counts), axis=0)[-2] / np.sqrt(counts)
    limits = np.maximum(plausible_deviations, _OUTLIER_FACTOR * second_largest)
    factors: NDArray[np.float64] = np.square(limits / np.maximum(deviations, limits)).min(axis=1)
    return factors


def _add_binary_metrics(
    summary: ValidationSummary,
    task: TaskSettings,
    means: Mapping[str, float],
    perturbed_counts: NDArray[np.float64],
) -> ValidationSummary:
    observed, predicted, count = means["label_sum"], means["prediction_sum"], summary.subject_count

    def estimate_label_errors(prevalence: float) -> tuple[float, float]:
        """Return the standard errors of `observed` from sampling and from privacy noise."""
        variance = max(prevalence * (1 - prevalence), 1 / count)
        noise_variance = variance * perturbed_counts.sum() + 2 * len(perturbed_counts)
        return math.sqrt(variance / count), math.sqrt(noise_variance) / count

    summary = replace(
        summary,
        log_loss=max(means["loss_sum"], 0.0),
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
        auroc=_estimate_fraction(0.5 + means["concordance_sum"] / pair_mean / 2, noise_error * error_factor),
        score_standard_error=math.hypot(sampling_error, noise_error) * error_factor,
    )


def _estimate_fraction(measurement: float, noise_scale: float) -> float:
    """Return the posterior mean of a value from 0 to 1, given a `measurement` with normal noise.

    Clipping would instead show a noisy task as perfect in every version.
    """
    if noise_scale > 0:
        normal = NormalDist(min(max(measurement, -5 * noise_scale), 1 + 5 * noise_scale), noise_scale)
        mass = normal.cdf(1) - normal.cdf(0)
        measurement = normal.mean + normal.variance * (normal.pdf(0) - normal.pdf(1)) / mass
    return min(max(measurement, 0.0), 1.0)


def _add_regression_metrics(
    summary: ValidationSummary,
    task: TaskSettings,
    means: Mapping[str, float],
    perturbed_counts: NDArray[np.float64],
) -> ValidationSummary:
    observed, predicted, count = means["label_sum"], means["prediction_sum"], summary.subject_count
    loss = max(means["loss_sum"], _MINIMUM_DENOMINATOR)
    residual_error = math.sqrt(loss * count + perturbed_counts.sum() / 4 + 2 * len(perturbed_counts)) / count
    summary = replace(
        summary,
        squared_error=min(loss * task.std**2, _MAXIMUM_METRIC),
        predicted_over_observed=_compute_ratio(
            predicted * task.std + task.mean, observed * task.std + task.mean
        ),
        mean_error=min(max((predicted - observed) * task.std, -_MAXIMUM_METRIC), _MAXIMUM_METRIC),
        calibration_z_score=(predicted - observed) / residual_error,
    )
    variance = means["squared_label_sum"] - observed**2
    if variance < _MINIMUM_DENOMINATOR:
        return summary
    return replace(
        summary, r2=1 - loss / variance, score_standard_error=2 * math.sqrt(loss) * residual_error / variance
    )


def _compute_ratio(predicted: float, observed: float) -> float | None:
    return min(max(predicted / observed, 0.0), _MAXIMUM_METRIC) if observed >= _MINIMUM_DENOMINATOR else None
