"""Confidence intervals of one model's metrics, or paired ones of two, from a bootstrap over subjects."""

from collections.abc import Callable
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from mtfed.model.inference.recalibration import count_minority_subjects
from mtfed.protocol.base import Struct
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.tasks import TaskType
from mtfed.tasks.metrics import Values

RESAMPLE_COUNT = 1000

_MINIMUM_SUBJECT_COUNT = 10
_QUANTILES = (0.025, 0.975)
_METRIC_NAMES = ("auroc", "auprc", "r2", "mean_absolute_error")

Verdict = Literal["better", "worse", "inconclusive", "too_few_subjects"]


class Estimate(Struct, frozen=True):
    """A value and its 95% percentile interval."""

    value: float
    lower: float
    upper: float


class MetricComparison(Struct, frozen=True):
    federation: Estimate
    local: Estimate
    difference: Estimate
    """The federation's value minus the local model's."""


class TaskComparison(Struct, frozen=True, kw_only=True):
    subject_count: int
    row_count: int
    metrics: dict[str, MetricComparison]
    """Empty if the labels have one class."""
    verdict: Verdict
    """How the federation's model compares with the local one in AUROC or R²."""


def compare_outputs(
    task_type: TaskType,
    *,
    federation_outputs: Values,
    local_outputs: Values,
    labels: Values,
    subject_ids: NDArray[np.int64],
    report_progress: ProgressCallback = ignore_progress,
) -> TaskComparison:
    """Score both models on the same resamples, which keep each subject's correlated rows together."""
    scorers = [
        task_type.create_resample_scorer(outputs, labels) for outputs in (federation_outputs, local_outputs)
    ]

    def score_rows(rows: NDArray[np.intp]) -> NDArray[np.float64]:
        """Return the fields of a `MetricComparison` for each metric. An undefined metric is NaN."""
        results = [compute_metrics(rows) for compute_metrics in scorers]
        scores = np.array([[getattr(result, name) for result in results] for name in _METRIC_NAMES], float)
        return np.column_stack([scores, scores[:, 0] - scores[:, 1]])

    all_values, resamples = _resample_subjects(score_rows, subject_ids, report_progress)
    metrics = {}
    for name, values, samples in zip(_METRIC_NAMES, all_values, resamples, strict=True):
        if not np.isnan(values).any():
            lower, upper = np.nanquantile(samples, _QUANTILES, axis=0).tolist()
            metrics[name] = MetricComparison(*map(Estimate, values.tolist(), lower, upper))
    verdict: Verdict = "too_few_subjects"
    primary = metrics.get("auroc") or metrics.get("r2")
    minimum_count = task_type.verdict_subject_count
    if primary and count_minority_subjects(task_type, labels, subject_ids) >= minimum_count:
        difference = primary.difference
        verdict = "better" if difference.lower > 0 else "worse" if difference.upper < 0 else "inconclusive"
    return TaskComparison(
        subject_count=len(np.unique(subject_ids)), row_count=len(labels), metrics=metrics, verdict=verdict
    )


def estimate_metrics(
    task_type: TaskType,
    outputs: Values,
    labels: Values,
    subject_ids: NDArray[np.int64],
    report_progress: ProgressCallback = ignore_progress,
) -> dict[str, Estimate]:
    """Return the metrics that are defined for these rows. Too few subjects in a class give only the means."""
    columns = {"mean_label": labels, "mean_prediction": task_type.convert_outputs(outputs)}
    columns = {} if task_type.prediction_names else columns
    names, compute_metrics = [*_METRIC_NAMES, *columns], task_type.create_resample_scorer(outputs, labels)

    def score_rows(rows: NDArray[np.intp]) -> NDArray[np.float64]:
        result = compute_metrics(rows)
        means = (column[rows].mean() for column in columns.values())
        return np.array([*(getattr(result, name) for name in _METRIC_NAMES), *means], float)

    values, resamples = _resample_subjects(score_rows, subject_ids, report_progress)
    is_sufficient = count_minority_subjects(task_type, labels, subject_ids) >= _MINIMUM_SUBJECT_COUNT
    return {
        name: Estimate(value, *np.nanquantile(samples, _QUANTILES).tolist())
        for name, value, samples in zip(names, values.tolist(), resamples, strict=True)
        if not np.isnan(value) and (is_sufficient or name not in _METRIC_NAMES)
    }


def _resample_subjects(
    score_rows: Callable[[NDArray[np.intp]], NDArray[np.float64]],
    subject_ids: NDArray[np.int64],
    report_progress: ProgressCallback,
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the scores of all rows, and those of the resamples, whose index is the second one."""
    subjects, subject_indexes = np.unique(subject_ids, return_inverse=True)
    all_rows, generator, resamples = np.arange(len(subject_ids)), np.random.default_rng(0), []
    for index in range(RESAMPLE_COUNT):
        counts = np.bincount(generator.integers(len(subjects), size=len(subjects)), minlength=len(subjects))
        resamples.append(score_rows(all_rows.repeat(counts[subject_indexes])))
        report_progress("Resampling subjects", index + 1, RESAMPLE_COUNT)
    return score_rows(all_rows), np.stack(resamples, axis=1)
