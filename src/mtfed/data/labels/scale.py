"""The check that a regression task's labels fit its `unit`, `mean` and `std`."""

import math
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from mtfed.data.features.arrays import Dataset
from mtfed.data.meds.directory import LABEL_UNIT_FILE, LABELS_DIRECTORY
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type

STANDARDIZED_LABEL_LIMIT = 20.0
"""Training clips standardized labels to this magnitude, so that an impossible one does not destabilize it."""

_MAXIMUM_LABEL_LIMIT = STANDARDIZED_LABEL_LIMIT**2 / 2
"""The limit that the largest upper quartile gives."""
_MAXIMUM_TAIL_FRACTION = 0.06
_MAXIMUM_CLIPPED_FRACTION = 0.25
_MAXIMUM_OUTLIER_FRACTION = 0.01
"""Of the labels beyond `compute_label_limit`. By Chebyshev's inequality, a correct scaling has 0.25%."""
_MINIMUM_OUTLIER_SUBJECT_COUNT = 5
_CASE_MIX_RATIO = 3.0
_OTHER_UNIT_RATIO = 4.5
"""Between the ratio that a case mix reaches and that of days to weeks."""
_STANDARD_ERROR_LIMIT = 3.0


def compute_label_limit(magnitudes: NDArray[np.floating], task: TaskSettings) -> float:
    """Return the magnitude to which a site clips its standardized labels, given all their `magnitudes`.

    Under the default `mean` and `std`, ordinary labels can exceed `STANDARDIZED_LABEL_LIMIT`. Standardized
    ones have an upper quartile below 2, and keep it.
    """
    if not len(magnitudes):
        return STANDARDIZED_LABEL_LIMIT
    quartile = float(np.quantile(np.minimum(magnitudes, STANDARDIZED_LABEL_LIMIT), 0.75))
    limit = STANDARDIZED_LABEL_LIMIT * max(quartile / 2, 1)
    # Otherwise the large labels have another unit.
    if (task.mean, task.std) != (0, 1) or np.mean(magnitudes > limit) > _MAXIMUM_TAIL_FRACTION:
        return limit
    # A long tail, such as bilirubin's, has many distinct values. A code for "missing", such as 99, has one.
    distinct = np.unique(magnitudes)[-_MINIMUM_OUTLIER_SUBJECT_COUNT:]
    tail = min(float(np.quantile(magnitudes, 1 - _MAXIMUM_OUTLIER_FRACTION)), float(distinct[0]))
    has_tail = len(distinct) == _MINIMUM_OUTLIER_SUBJECT_COUNT and 2 * tail <= _MAXIMUM_LABEL_LIMIT
    return max(limit, 2 * tail * has_tail)


def has_clipped_mean(
    labels: NDArray[np.floating], subject_ids: NDArray[np.int64], task: TaskSettings
) -> bool:
    """Return whether more of `labels` exceed `compute_label_limit` than a few impossible values explain."""
    magnitudes = np.abs(labels - task.mean) / task.std
    outlier_ids = subject_ids[magnitudes > compute_label_limit(magnitudes, task)]
    return (
        len(outlier_ids) > _MAXIMUM_OUTLIER_FRACTION * len(labels)
        and len(np.unique(outlier_ids)) >= _MINIMUM_OUTLIER_SUBJECT_COUNT
    )


def find_misscaled_tasks(dataset: Dataset, tasks: Mapping[str, TaskSettings]) -> dict[str, str]:
    """Return a message for each task whose labels have another unit or other classes, or exceed its scale."""
    messages = {
        name: message
        for name in filter(tasks.__contains__, dataset.labels)
        if create_task_type(tasks[name]).is_continuous
        and (message := _describe_mismatch(dataset, name, tasks[name]))
    }
    for name in filter(tasks.__contains__, dataset.labels):
        if message := create_task_type(tasks[name]).describe_invalid_labels(dataset.labels[name]):
            messages[name] = message
    return messages | find_conflicting_units(dataset.label_units, tasks)


def find_conflicting_units(units: Mapping[str, str], tasks: Mapping[str, TaskSettings]) -> dict[str, str]:
    """Return a message for each task whose labels have another unit than `units`. It reads no label."""
    return {
        name: f"its labels have the unit {unit!r}, but the task has {expected!r}; convert the labels"
        for name, unit in units.items()
        if name in tasks and (expected := create_task_type(tasks[name]).label_unit)
        if normalize_unit(unit) and normalize_unit(expected) not in ("", normalize_unit(unit))
    }


def _has_stated_units(label_unit: str | None, task: TaskSettings) -> bool:
    return bool(normalize_unit(label_unit) and normalize_unit(task.unit or None))


def _describe_mismatch(dataset: Dataset, name: str, task: TaskSettings) -> str | None:
    has_stated_units = _has_stated_units(dataset.label_units.get(name), task)
    is_labelled = ~np.isnan(dataset.labels[name])
    values = dataset.labels[name][is_labelled].astype(np.float64)
    scaling = f"mean = {task.mean:g}, std = {task.std:g}"
    clipped_count = np.count_nonzero(np.abs(values - task.mean) > STANDARDIZED_LABEL_LIMIT * task.std)
    if clipped_count > _MAXIMUM_CLIPPED_FRACTION * len(values) or has_clipped_mean(
        values, dataset.subject_ids[is_labelled], task
    ):
        return (
            f"{clipped_count} of its {len(values)} labels are over {STANDARDIZED_LABEL_LIMIT:g} std from "
            f"the task's mean ({scaling}); convert their unit, or ask the administrator for a task with "
            "their mean and std"
        )
    if not has_stated_units and _has_other_magnitude(values, dataset.subject_ids[is_labelled], task):
        return (
            f"its labels have the median {np.median(values):.4g}, but the task has {scaling}; convert their "
            f"unit. If it is correct, state it in {LABELS_DIRECTORY}/{name}/{LABEL_UNIT_FILE}"
            + ("" if task.unit else ", and ask the administrator to set the task's unit")
        )
    return None


def _has_other_magnitude(
    values: NDArray[np.float64], subject_ids: NDArray[np.int64], task: TaskSettings
) -> bool:
    """Detect a factor beyond case mix and sampling error. A label of 0 is the same in every unit."""
    magnitudes = np.abs(values[values != 0])
    subject_count = len(np.unique(subject_ids[values != 0], return_counts=True)[0])  # It then sorts: faster.
    if not subject_count or (task.mean, task.std) == (0, 1):  # The default scaling describes no labels.
        return False
    # Each direction takes the estimates that are closest to each other, so that skew explains no ratio.
    is_signed = values.min() < 0 < values.max()
    smallest = max(abs(task.mean), task.std / 2 * is_signed)
    largest = math.hypot(task.mean, task.std) if is_signed or not values.all() else abs(task.mean) or task.std
    mean = np.minimum(magnitudes, np.quantile(magnitudes, 0.99, method="lower")).mean()
    ratio = max(smallest / mean, min(mean, 1.25 * np.median(magnitudes)) / largest)
    variation = min(task.std / (smallest or task.std), 2)
    margin = _STANDARD_ERROR_LIMIT * variation / math.sqrt(subject_count)
    return bool(ratio > _OTHER_UNIT_RATIO and math.log(ratio / _CASE_MIX_RATIO) > margin)
