"""The sets of rows to which a site's `minimum_subject_count` applies."""

import numpy as np
from numpy.typing import NDArray


def split_classes(labels: NDArray[np.float32]) -> list[NDArray[np.bool_]]:
    """Mark a binary task's negative rows and positive rows, or any other task's labelled rows as one class.

    The labels decide whether a task is binary, because the coordinator could declare it a regression.
    """
    is_labelled = ~np.isnan(labels)
    if not is_labelled.any():
        return [is_labelled]
    is_first = labels == labels[is_labelled.argmax()]
    is_other = is_labelled ^ is_first
    if is_other.any():
        first, other = labels[is_labelled.argmax()], labels[is_other.argmax()]
        if not np.array_equal(labels == other, is_other):
            return [is_labelled]
        if other < first:
            return [is_other, is_first]
    return [is_first, is_other]
