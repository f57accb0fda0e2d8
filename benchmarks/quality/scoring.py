"""The test metrics that all methods share."""

from collections.abc import Mapping

import numpy as np
from scipy.special import expit
from sklearn.metrics import r2_score, roc_auc_score

from mtfed.protocol.base import Struct
from mtfed.protocol.learning import TaskSettings

Outputs = dict[str, np.ndarray]
"""The logits or standardized predictions of the test rows, by task."""


class TaskResult(Struct, frozen=True, kw_only=True, omit_defaults=True):
    score: float
    """The AUROC of a binary task, or the R² of a regression task."""
    risk_ratio: float | None
    """The mean predicted risk over the observed rate. It is None for a regression task."""
    mean_ratio: float | None = None
    """The mean prediction over the mean label of a regression task, unless a label is negative."""

    @property
    def predicted_over_observed(self) -> float | None:
        return self.mean_ratio if self.risk_ratio is None else self.risk_ratio


def measure_outputs(
    outputs: Mapping[str, np.ndarray], labels: Mapping[str, np.ndarray], tasks: Mapping[str, TaskSettings]
) -> dict[str, TaskResult]:
    """Score logits or standardized predictions. A task with fewer than two distinct labels is omitted."""
    results = {}
    for name in filter(labels.__contains__, outputs):
        is_labelled = ~np.isnan(labels[name])
        targets = standardize_labels(labels[name][is_labelled], tasks[name])
        values = outputs[name][is_labelled].astype(np.float64)
        if len(np.unique(targets)) < 2:
            continue
        task, observed, risk_ratio, mean_ratio = tasks[name], labels[name][is_labelled], None, None
        if task.type == "binary":
            score = roc_auc_score(targets, values)
            risk_ratio = round(float(expit(values).mean() / observed.mean()), 4)
        else:
            score = r2_score(targets, values)
            if observed.min() >= 0:
                mean_ratio = round(float((task.mean + task.std * values.mean()) / observed.mean()), 4)
        results[name] = TaskResult(score=round(float(score), 5), risk_ratio=risk_ratio, mean_ratio=mean_ratio)
    return results


def standardize_labels(labels: np.ndarray, task: TaskSettings) -> np.ndarray:
    return labels if task.type == "binary" else (labels - task.mean) / task.std


def compute_loss(outputs: np.ndarray | float, targets: np.ndarray, task: TaskSettings) -> float:
    """Return the mean log loss or squared error over the `targets` that are not NaN."""
    with np.errstate(invalid="ignore", over="ignore"):  # A diverged model has a loss of NaN or infinity.
        is_binary = task.type == "binary"
        losses = np.logaddexp(0, outputs) - targets * outputs if is_binary else (outputs - targets) ** 2
        return float(losses[~np.isnan(targets)].mean())


def fit_constant(targets: np.ndarray, task: TaskSettings) -> float:
    """Return the best constant output for the `targets` that are not NaN."""
    if task.type == "binary":
        return float(np.log((np.nansum(targets) + 0.5) / (np.nansum(1 - targets) + 0.5)))
    return float(np.nanmean(targets))
