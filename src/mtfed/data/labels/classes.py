"""The sets of rows to which a site's `minimum_subject_count` applies."""

import numpy as np
from numpy.typing import NDArray


def split_classes(labels: NDArray[np.float32]) -> list[NDArray[np.intp]]:
    """Return a binary task's negative rows and positive rows, or any other task's labelled rows as one class.

    The labels decide whether a task is binary, because the coordinator could declare it a regression.
    """
    rows = np.flatnonzero(~np.isnan(labels))
    values = labels[rows]
    if not len(values):
        return [rows]
    is_negative = values == values.min()
    return (
        [rows[is_negative], rows[~is_negative]] if (is_negative | (values == values.max())).all() else [rows]
    )
