"""Validation rows whose true scores are known, and the sites' reports on them."""

import numpy as np

from mtfed.model.training.validation import add_validation_terms, create_validation_report
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import create_statistics, flatten_statistics

BINARY = TaskSettings(type="binary")
REGRESSION = TaskSettings(type="regression", mean=10, std=2)


def draw_rows(task, subject_count, *, seed, mean_logit=-2.5):
    """Return the outputs of a calibrated model, the labels and the subject IDs."""
    generator = np.random.default_rng(seed)
    signal = generator.normal(size=subject_count)
    if task == BINARY:
        outputs = mean_logit + 1.2 * signal
        labels = generator.logistic(size=subject_count) < outputs
    else:
        outputs = 0.8 * signal
        labels = task.mean + task.std * (outputs + 0.6 * generator.normal(size=subject_count))
    return outputs.astype(np.float32), labels.astype(np.float32), np.arange(subject_count)


def create_reports(task, sites, *, seed=None):
    """Return one report for each site's rows. Without a `seed`, the reports are exact."""
    return [
        create_validation_report(task, *rows, noise_key=None if seed is None else f"{seed} {index}".encode())
        for index, rows in enumerate(sites)
    ]


def summarize_reports(task, reports):
    """Return the metrics that the coordinator computes from the sum of `reports`."""
    total = create_statistics(None)
    for report in reports:
        add_validation_terms(terms := create_statistics(None), report)
        flatten_statistics(total)[:] += flatten_statistics(terms)
    return create_task_type(task).summarize_validation(total, coverage=1.0)
