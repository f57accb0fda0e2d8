"""Replacing some subjects' rows of a site's dataset, in one pass that copies the others."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from mtfed.data.features.arrays import Dataset, SiteDataset
from mtfed.data.features.event_table import EventFeatures
from mtfed.runtime.compilation import compile_kernel


def replace_subjects(
    previous: SiteDataset, subject_ids: NDArray[np.int64], replacement: SiteDataset
) -> SiteDataset:
    """Return `previous` with the rows of `replacement` in place of those of the ascending `subject_ids`.

    Each part must be sorted by subject. The result has the tasks and the event table of `replacement`.
    """
    return SiteDataset(
        _replace_rows(previous.training, subject_ids, replacement.training),
        _replace_rows(previous.validation, subject_ids, replacement.validation),
        replacement.warnings,
    )


def _replace_rows(previous: Dataset, subject_ids: NDArray[np.int64], replacement: Dataset) -> Dataset:
    starts, stops = (previous.subject_ids.searchsorted(subject_ids, side) for side in ("left", "right"))
    ranges = np.stack([starts, stops, replacement.subject_ids.searchsorted(subject_ids, "right")], 1)
    row_count = previous.row_count - int((stops - starts).sum()) + replacement.row_count

    def splice_column(old: NDArray[Any], new: NDArray[Any]) -> NDArray[Any]:
        result = np.empty(row_count, new.dtype)
        _copy_ranges(ranges * new.itemsize, old.view(np.uint8), new.view(np.uint8), result.view(np.uint8))
        return result

    def splice_keys(old: Dataset | EventFeatures, new: Dataset | EventFeatures) -> list[NDArray[Any]]:
        return [
            splice_column(getattr(old, key), getattr(new, key)) for key in ("subject_ids", "prediction_times")
        ]

    assert isinstance(previous.features, EventFeatures) and isinstance(replacement.features, EventFeatures)
    feature_keys = row_keys = splice_keys(previous, replacement)
    if previous.has_moved_rows or replacement.has_moved_rows:
        feature_keys = splice_keys(previous.features, replacement.features)
    labels = {
        task: splice_column(
            previous.labels[task]
            if task in previous.labels
            else np.full(previous.row_count, np.nan, np.float32),
            values,
        )
        for task, values in replacement.labels.items()
    }
    return Dataset(EventFeatures(replacement.features.table, *feature_keys), labels, row_keys[0], row_keys[1])


@compile_kernel
def _copy_ranges(
    ranges: NDArray[np.int64], old: NDArray[np.uint8], new: NDArray[np.uint8], result: NDArray[np.uint8]
) -> None:
    """Each of `ranges` has the start and the end of a range of `old`, and its end in `new`."""
    old_index = new_index = index = 0
    for start, stop, new_stop in ranges:
        index = _copy_bytes(old[old_index:start], result, index)
        index = _copy_bytes(new[new_index:new_stop], result, index)
        old_index, new_index = stop, new_stop
    _copy_bytes(old[old_index:], result, index)


@compile_kernel
def _copy_bytes(source: NDArray[np.uint8], result: NDArray[np.uint8], start: int) -> int:
    destination = result[start:]
    for index in range(len(source)):  # Numba vectorizes this loop, but not the assignment to a slice.
        destination[index] = source[index]
    return start + len(source)
