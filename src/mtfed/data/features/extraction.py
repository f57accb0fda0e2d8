"""Building an `EventTable` from frames that have all events of their subjects.

Each frame is sorted and appended to temporary files, so memory does not grow with the event count. The files
have no name, so a crash leaves no patient data.
"""

import contextlib
import math
import mmap
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import DTypeLike, NDArray

from mtfed.data.features import BIRTH_CODE
from mtfed.data.features.channels import STATIC_TIME, EventArrays, compute_checkpoints
from mtfed.data.features.event_table import EventTable
from mtfed.protocol.definition import FeatureSpec
from mtfed.storage.files import translate_write_errors

SPOOL_SIZE = 2**25
"""An array of more bytes than this moves from memory to a temporary file."""


class _SpooledArray(contextlib.AbstractContextManager["_SpooledArray"]):
    """An array that is appended to, and then read."""

    def __init__(self, data_type: DTypeLike, directory: Path | None) -> None:
        self.length = 0
        self._data_type, self._directory = np.dtype(data_type), directory
        path = str(directory) if directory else None
        self._file = tempfile.SpooledTemporaryFile(SPOOL_SIZE, dir=path)  # noqa: SIM115

    def __exit__(self, *_: object) -> None:
        with contextlib.suppress(OSError):  # After a failed write, closing repeats the error.
            self._file.close()

    def append_items(self, items: NDArray[Any]) -> None:
        with translate_write_errors(self._directory or Path("$TMPDIR")):
            self._file.write(items.astype(self._data_type, copy=False).tobytes())
            self._file.flush()
        self.length += len(items)

    def load_array(self) -> NDArray[Any]:
        """Return all items. The `base` of a large result is a memory map."""
        if self.length * self._data_type.itemsize <= SPOOL_SIZE:
            self._file.seek(0)
            return np.frombuffer(self._file.read(), self._data_type)
        memory_map = mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_READ)
        return np.ndarray(self.length, self._data_type, buffer=memory_map)


class EventTableBuilder(contextlib.ExitStack):
    """Collects events. The table remains valid after the builder is closed."""

    def __init__(self, features: Sequence[FeatureSpec], temporary_directory: Path | None) -> None:
        super().__init__()

        def create_array(data_type: DTypeLike) -> _SpooledArray:
            return self.enter_context(_SpooledArray(data_type, temporary_directory))

        self._is_birth = np.array([spec.code == BIRTH_CODE for spec in features], np.bool_)
        self._means = np.array([spec.mean for spec in features], np.float64)
        self._stds = np.array([spec.std for spec in features], np.float64)
        self._subject_ids, self._series_offsets = create_array(np.int64), create_array(np.int64)
        self._code_indexes, self._event_offsets = create_array(np.uint16), create_array(np.int64)
        self._times, self._values = create_array(np.int64), create_array(np.float32)
        self._checkpoints = create_array(np.float64)

    def add_events(self, events: pl.DataFrame) -> None:
        """Add `events`, which have `subject_id`, `code_index`, `time` and `numeric_value`, in any order."""
        table = events.select(
            "subject_id",
            "code_index",
            pl.col("time").cast(pl.Int64).fill_null(STATIC_TIME),
            pl.col("numeric_value").fill_null(math.nan),
        )
        # Sorting by value too makes repeats adjacent and the result independent of the row order.
        is_repeat = pl.all_horizontal(pl.all().eq_missing(pl.all().shift()))
        # Only the occurrence of a code without a scaling is a feature, and "no" is not an occurrence.
        is_indicator = pl.lit(pl.Series(np.isnan(self._means))).gather(pl.col("code_index"))
        is_negative = is_indicator & (pl.col("numeric_value") == 0)
        if table.height:
            self._append_series(table.sort(table.columns).filter(~is_repeat & ~is_negative))

    def build_table(self) -> EventTable:
        self._series_offsets.append_items(np.array([self._code_indexes.length]))
        self._event_offsets.append_items(np.array([self._times.length]))
        subject_ids, series_offsets = self._subject_ids.load_array(), self._series_offsets.load_array()
        order = np.argsort(subject_ids)
        arrays = EventArrays(
            subject_ids=subject_ids[order],
            series_starts=series_offsets[order],
            series_stops=series_offsets[order + 1],
            code_indexes=self._code_indexes.load_array(),
            event_offsets=self._event_offsets.load_array(),
            times=self._times.load_array(),
            values=self._values.load_array(),
            checkpoints=self._checkpoints.load_array(),
            means=self._means,
            stds=self._stds,
            is_birth=self._is_birth,
        )
        for array in arrays:
            array.flags.writeable = False  # Numba compiles once for each combination of these flags.
        buffers: list[object] = [array.base for array in arrays]
        return EventTable(arrays, tuple(buffer for buffer in buffers if isinstance(buffer, mmap.mmap)))

    def _append_series(self, events: pl.DataFrame) -> None:
        subject_ids, code_indexes, times, values = (column.to_numpy() for column in events)
        is_subject_start = _mark_changes(subject_ids)
        is_series_start = is_subject_start | _mark_changes(code_indexes)
        standardized_values = (values - self._means[code_indexes]) / self._stds[code_indexes]
        series_offset, event_offset = self._code_indexes.length, self._times.length
        self._subject_ids.append_items(subject_ids[is_subject_start])
        self._series_offsets.append_items(series_offset + np.flatnonzero(is_subject_start[is_series_start]))
        self._code_indexes.append_items(code_indexes[is_series_start])
        self._event_offsets.append_items(event_offset + np.flatnonzero(is_series_start))
        self._times.append_items(times)
        self._values.append_items(values)
        self._checkpoints.append_items(
            compute_checkpoints(standardized_values, is_series_start, event_offset)
        )


def _mark_changes(items: NDArray[np.integer]) -> NDArray[np.bool_]:
    """Mark the first item, and each item that differs from its predecessor."""
    is_change = np.ones(len(items), np.bool_)
    is_change[1:] = items[1:] != items[:-1]
    return is_change
