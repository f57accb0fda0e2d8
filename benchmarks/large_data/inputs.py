"""The boosting baseline's inputs as a sparse matrix, in which an absent code has zeros."""

import numba
import numpy as np
from scipy import sparse

from benchmarks.quality.series import HOUR, OCCURRENCE_SIZE, SERIES_SIZE, summarize_values
from mtfed.data.features.channels import STATIC_TIME, EventArrays


def compute_sparse_inputs(
    events: EventArrays, subject_ids: np.ndarray, times: np.ndarray
) -> sparse.csr_matrix:
    """A code without a value has only its event count, so that tens of thousands of them fit."""
    column_offsets = np.r_[0, np.where(np.isnan(events.means), 1, SERIES_SIZE).cumsum()]
    arrays = _list_entries(events, subject_ids, times.view(np.int64), column_offsets)
    return sparse.csr_matrix(arrays, shape=(len(times), column_offsets[-1]))


@numba.njit(nogil=True, error_model="numpy")
def _list_entries(events, subject_ids, row_times, column_offsets):
    values, columns = [np.float32(x) for x in range(0)], [np.int32(x) for x in range(0)]
    offsets, summary = np.zeros(len(subject_ids) + 1, np.int64), np.empty(SERIES_SIZE, np.float32)
    for row, subject in enumerate(np.searchsorted(events.subject_ids, subject_ids)):
        for series in range(events.series_starts[subject], events.series_stops[subject]):
            start, stop = events.event_offsets[series], events.event_offsets[series + 1]
            stop = start + np.searchsorted(events.times[start:stop], row_times[row], "right")
            code, times = events.code_indexes[series], events.times[start:stop]
            size = column_offsets[code + 1] - column_offsets[code] if stop > start else 0
            summary[0] = stop - start
            if size > 1:
                ages = np.where(times == STATIC_TIME, 0, row_times[row] - times) / HOUR
                summary[1] = ages[-1]
                summarize_values(
                    ages, events.values[start:stop].astype(np.float64), summary[OCCURRENCE_SIZE:]
                )
            for index in range(size):
                if summary[index] != 0 and not np.isnan(summary[index]):
                    values.append(summary[index])
                    columns.append(np.int32(column_offsets[code] + index))
        offsets[row + 1] = len(values)
    return np.array(values), np.array(columns), offsets
