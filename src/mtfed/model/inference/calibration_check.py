"""Whether a head's mean prediction for a site's subjects is far from their mean label."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import torch

from mtfed.codec import Model
from mtfed.data.dataset import SiteDataset
from mtfed.learning.ranking import CALIBRATION_Z_LIMIT, RELATIVE_BIAS_LIMIT, RISK_RATIO_LIMIT
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.inference.recalibration import count_minority_subjects, select_labelled_rows
from mtfed.model.losses import TaskLoss
from mtfed.tasks.metrics import compute_design_effect

_SCORED_ROW_COUNT = 1000
"""The mean prediction is estimated from at most this many rows, and the mean label is that of all rows."""


@dataclass(frozen=True, kw_only=True)
class MeanComparison:
    """Probabilities, or values in units of a regression task's `std`."""

    mean_prediction: float
    mean_label: float
    standard_error: float
    """Of the difference, if the head were calibrated."""
    tolerance: float
    """The largest difference in this direction that is of no practical importance."""
    minority_subject_count: int

    def is_miscalibrated(self, *, margin: float) -> bool:
        """`margin` raises the limit by that many standard errors."""
        limit = max(self.tolerance, CALIBRATION_Z_LIMIT * self.standard_error) + margin * self.standard_error
        return abs(self.mean_prediction - self.mean_label) > limit


def compare_means(
    encoder: Encoder,
    model: Model,
    name: str,
    task_loss: TaskLoss,
    dataset: SiteDataset,
    *,
    report_progress: Callable[[], None] = lambda: None,
) -> MeanComparison:
    """Compare on the training and validation rows of task `name`."""
    labelled = select_labelled_rows(dataset, name)
    labels = np.concatenate([part.labels[name][rows] for part, rows in labelled], dtype=np.float64)
    subject_ids = np.concatenate([part.subject_ids[rows] for part, rows in labelled])
    targets = task_loss.scale_site_labels(torch.from_numpy(labels)).numpy()
    with encoder.use_fast_kernels(), encoder.report_batches(report_progress):  # A round can be waiting.
        outputs = [
            compute_outputs(encoder, model, [name], part.features, rows=rows)[:, 0]
            for part, rows in select_labelled_rows(dataset, name, row_count=_SCORED_ROW_COUNT)
        ]
    means = task_loss.compute_means(torch.from_numpy(np.concatenate(outputs)).double()).numpy()
    predicted, observed = float(means.mean()), float(targets.mean())
    if not task_loss.task_type.is_continuous:
        expected_variance = predicted * (1 - predicted)
        tolerance = observed * (RISK_RATIO_LIMIT - 1 if predicted > observed else 1 - 1 / RISK_RATIO_LIMIT)
    else:
        expected_variance, tolerance = 1.0, RELATIVE_BIAS_LIMIT
    label_variance = max(targets.var(), expected_variance) * compute_design_effect(targets, subject_ids)
    sampling_variance = means.var() * (1 / len(means) - 1 / len(targets))
    return MeanComparison(
        mean_prediction=predicted,
        mean_label=observed,
        standard_error=math.sqrt(label_variance / len(targets) + sampling_variance),
        tolerance=tolerance,
        minority_subject_count=count_minority_subjects(task_loss.task_type, labels, subject_ids),
    )
