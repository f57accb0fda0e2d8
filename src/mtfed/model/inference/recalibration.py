"""Shifting a head's bias, so that its mean prediction equals a hospital's prevalence or mean label."""

from collections.abc import Callable, Mapping

import numpy as np
import torch
from numpy.typing import NDArray

from mtfed.codec import Model, Vector
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.labels.scale import has_clipped_mean
from mtfed.model.inference.export import Export, shift_head
from mtfed.model.losses import TaskLoss, create_task_loss
from mtfed.protocol.outputs import list_output_names
from mtfed.tasks import TaskType, create_task_type
from mtfed.tasks.metrics import Values

RECALIBRATION_SUBJECT_COUNT = 5
"""In each class. The standard error of a logit offset is about one over the count's square root."""

_OUTPUT_LIMIT = 200.0
"""No prevalence's logit and no standardized label exceeds this."""
_BISECTION_COUNT = 50
_PROPORTIONAL_FIT_COUNT = 500
_PROPORTIONAL_FIT_TOLERANCE = 1e-5


def shift_heads(
    export: Export,
    dataset: Dataset,
    task_outputs: Mapping[str, Vector],
    is_usable: NDArray[np.bool_],
    report_omission: Callable[[str, str], None],
) -> tuple[Export, list[str]]:
    """Return `export` with each output fitted to its usable rows, and the names of those that could be."""
    fitted_names = []
    for task, all_outputs in task_outputs.items():
        task_type = create_task_type(export.manifest.settings.tasks[task])
        output_type = create_task_type(task_type.output_settings)
        names, columns = list_output_names(task, task_type.output_count), np.atleast_2d(all_outputs.T)
        offsets, means = {}, {}
        for index, (name, column, all_labels) in enumerate(
            zip(names, columns, task_type.split_scored_labels(dataset.labels[task], all_outputs), strict=True)
        ):
            rows = is_usable & ~np.isnan(all_labels)
            outputs, labels, subject_ids = column[rows], all_labels[rows], dataset.subject_ids[rows]
            if (
                count := count_minority_subjects(output_type, labels, subject_ids)
            ) < RECALIBRATION_SUBJECT_COUNT:
                report_omission(
                    name,
                    f"a class has only {count} subjects, "
                    f"and it needs {RECALIBRATION_SUBJECT_COUNT} subjects in each class",
                )
            elif has_clipped_mean(labels, subject_ids, output_type.settings):
                report_omission(name, "too many labels are far beyond its mean and std")
            else:
                offsets[index] = fit_offset(create_task_loss(output_type.settings), outputs, labels)
                mean_prediction = float(output_type.convert_outputs(outputs).mean())
                means[index] = len(labels), float(labels.mean(dtype=np.float64)), mean_prediction
        if offsets and task_type.settings.type == "multiclass":  # All of its outputs have the same rows.
            frequencies = {index: mean_label for index, (_, mean_label, _) in means.items()}
            offsets = _match_frequencies(task_type, all_outputs[rows], offsets, frequencies)
        for index, (row_count, mean_label, mean_prediction) in means.items():
            export = shift_head(
                export,
                names[index],
                offsets[index],
                row_count=row_count,
                mean_label=mean_label,
                mean_prediction=mean_prediction,
            )
            fitted_names.append(names[index])
    return export, fitted_names


def _match_frequencies(
    task_type: TaskType, outputs: Values, offsets: Mapping[int, float], frequencies: Mapping[int, float]
) -> dict[int, float]:
    """Return the `offsets` at which the classes' mean probabilities are proportional to `frequencies`.

    They share the probability that the classes without an offset leave, so a solution always exists.
    """
    indexes, values = list(offsets), np.zeros(task_type.output_count)
    values[indexes] = list(offsets.values())
    targets = np.array([frequencies[index] for index in indexes])
    for _ in range(_PROPORTIONAL_FIT_COUNT):
        means = task_type.convert_outputs(outputs + values).mean(0)[indexes]
        steps = np.log(targets / targets.sum() / (means / means.sum()))
        values[indexes] += steps
        if np.abs(steps).max() < _PROPORTIONAL_FIT_TOLERANCE:
            break
    return {index: float(values[index]) for index in indexes}


def fit_offset(task_loss: TaskLoss, outputs: Values, labels: Values) -> float:
    """Return the constant whose addition to `outputs` minimizes their loss. No label may be NaN."""
    values = torch.tensor(outputs, dtype=torch.float64)
    mean_target = task_loss.scale_site_labels(torch.tensor(labels, dtype=torch.float64)).mean()
    offset, radius = 0.0, float(values.abs().max()) + _OUTPUT_LIMIT
    for _ in range(_BISECTION_COUNT):
        radius /= 2
        offset += radius if task_loss.compute_means(values + offset).mean() < mean_target else -radius
    return offset


def select_trained_heads(model: Model, dataset: SiteDataset) -> list[str]:
    """Return the tasks that have training labels in `dataset`, and whose head has ever been trained."""
    counts = dataset.training.get_label_counts()
    return [name for name, count in counts.items() if count and np.any(model.heads.get(name, 0))]


def count_minority_subjects(task_type: TaskType, labels: Values, subject_ids: NDArray[np.int64]) -> int:
    """Return the number of subjects in the rarest class, or for a regression task that of all subjects."""
    columns = task_type.split_labels(labels.astype(np.float32))
    masks = (
        [~np.isnan(labels)]
        if task_type.is_continuous
        else [part == value for part in columns for value in (0, 1)]
    )
    return min(len(np.unique(subject_ids[mask])) for mask in masks)
