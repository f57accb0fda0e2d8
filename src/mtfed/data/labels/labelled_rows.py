"""The rows of all tasks in one sorted table. An hourly task has tens of millions, so each step is linear."""

import functools
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.labels.rows import DATE_FLAG_COLUMN, ROW_IDENTITY, expand_ranges
from mtfed.data.rules.calendar import is_midnight
from mtfed.runtime.compilation import compile_kernel

_LABEL_PREFIX = "label/"


@dataclass(frozen=True)
class LabelledRows:
    keys: pl.DataFrame
    """`ROW_IDENTITY`, sorted and distinct."""
    labels: dict[str, NDArray[np.float32]]
    """By task. NaN stands for a row without that label."""

    @classmethod
    def merge_tasks(cls, keys: pl.DataFrame, tables: Mapping[str, pl.DataFrame]) -> "LabelledRows":
        """Join `keys` and each task's `ROW_IDENTITY` and `label`, which must be sorted and distinct."""
        labels: dict[str, NDArray[np.float32]] = {}
        for task in sorted(tables, key=lambda task: tables[task].height):  # The longest is merged only once.
            other_keys = tables[task].select(ROW_IDENTITY)
            is_own, is_other = _merge_keys(*_encode_keys(keys), *_encode_keys(other_keys))
            if len(is_own) > keys.height:
                labels = {name: _spread_labels(values, is_own) for name, values in labels.items()}
                indexes = np.where(is_other, is_other.cumsum() - 1 + keys.height, is_own.cumsum() - 1)
                keys = other_keys if is_other.all() else pl.concat([keys, other_keys])[indexes]
            labels[task] = _spread_labels(tables[task]["label"].to_numpy(), is_other)
        return cls(keys, {task: labels[task] for task in tables})

    @functools.cached_property
    def _subjects(self) -> pl.DataFrame:
        runs = self.keys["subject_id"].rle().struct.unnest()
        count = pl.col("len").cast(pl.Int64)
        return runs.select(subject_id="value", start=count.cum_sum() - count, row_count=count)

    @property
    def subject_ids(self) -> pl.Series:
        """Distinct and ascending."""
        return self._subjects["subject_id"]

    def mark_subjects(self, subject_ids: pl.Series) -> NDArray[np.bool_]:
        """Mark the rows of `subject_ids`."""
        is_selected = self.subject_ids.is_in(subject_ids.implode()).to_numpy()
        return np.repeat(is_selected, self._subjects["row_count"].to_numpy())

    def select_subjects(self, subject_ids: pl.Series) -> "LabelledRows":
        if (is_selected := self.mark_subjects(subject_ids)).all():
            return self
        labels = {task: values[is_selected] for task, values in self.labels.items()}
        return LabelledRows(self.keys.filter(is_selected), labels)

    def find_rows(self, subject_ids: pl.Series) -> NDArray[np.int64]:
        """Return the ascending indexes of the rows of `subject_ids`, in a time that follows their number."""
        subject_ids = subject_ids.unique().sort()
        subjects = self._subjects.select(
            pl.all().gather(self.subject_ids.search_sorted(subject_ids), null_on_oob=True)
        )
        subjects = subjects.filter(pl.col("subject_id") == subject_ids)
        return expand_ranges(subjects["start"].to_numpy(), subjects["row_count"].to_numpy())

    def find_last_rows(self) -> pl.DataFrame:
        return self.keys[self._subjects["start"] + self._subjects["row_count"] - 1]

    def hash_subjects(self) -> pl.DataFrame:
        """Return each `subject_id` with a `row_hash` of its prediction times."""
        hashes = pl.Series(_encode_keys(self.keys)[1]).hash().to_numpy()
        sums = np.add.reduceat(hashes, self._subjects["start"].to_numpy())
        return self._subjects.select("subject_id", row_hash=sums)

    def summarize_subjects(self, first_events: pl.DataFrame) -> pl.DataFrame:
        """Return all that the inspection needs of each subject's rows, with its highest label of each task.

        `first_events` has `subject_id`, `minimum_time` and `minimum_unmatched_time`. `early_count` and
        `untested_count` count the rows before the first, and those from the second on.
        """
        starts, row_counts = (self._subjects[name].to_numpy() for name in ("start", "row_count"))
        subjects = self._subjects.join(first_events, "subject_id", "left", maintain_order="left")
        times = self.keys["prediction_time"].to_numpy()

        def count_rows(is_counted: NDArray[np.bool_]) -> NDArray[np.int64]:
            return np.add.reduceat(is_counted, starts, dtype=np.int64)

        flags = self.keys.select(
            is_midnight(pl.col("prediction_time")).alias("midnight_count"),
            (pl.col(DATE_FLAG_COLUMN) if DATE_FLAG_COLUMN in self.keys else pl.lit(False)).alias(
                "date_count"
            ),
        )
        return subjects.select(
            "subject_id",
            "row_count",
            *(pl.Series(column.name, count_rows(column.to_numpy())) for column in flags),
            *(
                pl.Series(_LABEL_PREFIX + task, np.fmax.reduceat(values, starts), nan_to_null=True)
                for task, values in self.labels.items()
            ),
            early_count=count_rows(times < np.repeat(subjects["minimum_time"].to_numpy(), row_counts)),
            untested_count=count_rows(
                times >= np.repeat(subjects["minimum_unmatched_time"].to_numpy(), row_counts)
            ),
        )


def list_highest_labels(summary: pl.DataFrame) -> dict[str, pl.DataFrame]:
    """Return, for each task with labels in a result of `summarize_subjects`, `subject_id` and `label`."""
    return {
        column.name.removeprefix(_LABEL_PREFIX): summary.select("subject_id", label=column).drop_nulls()
        for column in summary
        if column.name.startswith(_LABEL_PREFIX) and column.count()
    }


def _encode_keys(keys: pl.DataFrame) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return read-only arrays of the subject IDs, and of integers in the order of the other columns."""
    time = pl.col("prediction_time").to_physical()
    columns = keys.select(
        "subject_id", 2 * time + pl.col(DATE_FLAG_COLUMN) if DATE_FLAG_COLUMN in keys else time
    )
    subject_ids, times = (column.to_numpy() for column in columns)
    subject_ids.flags.writeable = times.flags.writeable = False
    return subject_ids, times


def _spread_labels(labels: NDArray[np.float32], is_labelled: NDArray[np.bool_]) -> NDArray[np.float32]:
    result = np.full(len(is_labelled), np.nan, np.float32)
    result[is_labelled] = labels
    return result


@compile_kernel
def _merge_keys(
    ids: NDArray[np.int64],
    times: NDArray[np.int64],
    other_ids: NDArray[np.int64],
    other_times: NDArray[np.int64],
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """For each key of the sorted union, mark whether the first keys have it, and whether the others do."""
    is_own, is_other = (
        np.empty(len(ids) + len(other_ids), np.bool_),
        np.empty(len(ids) + len(other_ids), np.bool_),
    )
    index, other_index, count = 0, 0, 0
    while index < len(ids) or other_index < len(other_ids):
        has_own, has_other = index < len(ids), other_index < len(other_ids)
        if has_own and has_other:
            key, other_key = (ids[index], times[index]), (other_ids[other_index], other_times[other_index])
            has_own, has_other = key <= other_key, other_key <= key
        is_own[count], is_other[count] = has_own, has_other
        index, other_index, count = index + has_own, other_index + has_other, count + 1
    return is_own[:count], is_other[:count]
