"""The standard error of a task's gap to its baseline, from a paired bootstrap over the test subjects.

The outputs are in a safetensors file beside the curve or the target that they belong to.
"""

from pathlib import Path
from statistics import NormalDist

import numpy as np
from safetensors.numpy import load_file, save_file

from benchmarks.quality.cohort import Cohort, Scores
from benchmarks.quality.scoring import Outputs
from mtfed.model.comparison.confidence_intervals import compare_outputs
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type

FEW_POSITIVE_COUNT = 100
"""A task with fewer positive test rows may miss its target by the standard error."""

_INTERVAL_WIDTH = 2 * NormalDist().inv_cdf(0.975)
"""The width of a 95% interval, in standard errors."""


def write_outputs(result_path: Path, outputs: Outputs) -> None:
    arrays = {task: np.ascontiguousarray(values) for task, values in outputs.items()}
    save_file(arrays, _get_outputs_path(result_path))


def read_outputs(result_path: Path) -> Outputs:
    """Return no outputs if none were written."""
    path = _get_outputs_path(result_path)
    return load_file(path) if path.exists() else {}


def write_reference_rows(target_path: Path, cohort: Cohort, outputs: Outputs) -> None:
    """Store the baseline's outputs, the labels and the subjects' indexes of each task with few positives."""
    labels, subject_indexes = cohort.test.labels, np.unique(cohort.test.subject_ids, return_inverse=True)[1]
    rows = {
        task: np.stack([values, labels[task], subject_indexes])
        for task, values in outputs.items()
        if cohort.settings.tasks[task].type == "binary" and np.nansum(labels[task]) < FEW_POSITIVE_COUNT
    }
    write_outputs(target_path, rows)


def compute_gap_errors(curve_path: Path, target_path: Path) -> Scores:
    """Return the error of each task with few positives, for the last version of a finished run."""
    outputs, references = read_outputs(curve_path), read_outputs(target_path)
    return {
        task: compute_paired_error(TaskSettings(type="binary"), outputs[task], references[task])
        for task in sorted(outputs.keys() & references.keys())
    }


def compute_paired_error(task: TaskSettings, outputs: np.ndarray, reference: np.ndarray) -> float:
    """The three rows of `reference` have the baseline's outputs, the labels and the subjects."""
    is_labelled = ~np.isnan(reference[1])
    reference_outputs, labels, subject_ids = reference[:, is_labelled]
    comparison = compare_outputs(
        create_task_type(task),
        federation_outputs=outputs[is_labelled],
        local_outputs=reference_outputs,
        labels=labels,
        subject_ids=subject_ids.astype(np.int64),
    )
    gap = comparison.metrics["auroc" if task.type == "binary" else "r2"].difference
    return (gap.upper - gap.lower) / _INTERVAL_WIDTH


def _get_outputs_path(result_path: Path) -> Path:
    return result_path.with_suffix(".safetensors")
