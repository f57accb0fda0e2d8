"""Choosing a dataset's rows from the labels and splits, and attaching their features."""

import warnings
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.event_pass import EventObserver, extract_events, find_last_events
from mtfed.data.features.arrays import Dataset, SiteDataset
from mtfed.data.features.event_table import EventFeatures, EventTable
from mtfed.data.inspection.readings import (
    inspect_zone,
)
from mtfed.data.labels.rows import (
    DATE_FLAG_COLUMN,
    IS_REPEATED_ROW,
    ROW_IDENTITY,
    ROW_KEY,
    ROW_SCHEMA,
    Timelines,
)
from mtfed.data.meds.directory import TRAIN_SPLIT, TUNING_SPLIT, list_label_files, list_parquet_files
from mtfed.data.meds.reader import MedsReader
from mtfed.data.rules.proposals import Survey
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataWarning

VALIDATION_FRACTION = 0.1
_LABEL_PREFIX = "label/"


def assemble_site_dataset(
    reader: MedsReader, features: Sequence[FeatureSpec], task_types: Mapping[str, str], survey: Survey | None
) -> SiteDataset:
    directory, policy = reader.directory, reader.policy
    splits = reader.read_splits()
    rows = _read_labelled_rows(reader, task_types)
    subjects = rows.select(pl.col("subject_id").unique()).join(splits, on="subject_id", how="left")
    subjects = subjects.filter(pl.col("split").fill_null(TRAIN_SPLIT).is_in([TRAIN_SPLIT, TUNING_SPLIT]))
    subject_ids = subjects["subject_id"]
    if TUNING_SPLIT in splits["split"] or policy.isolates_subjects:
        validation_ids = subject_ids.filter(subjects["split"].eq_missing(TUNING_SPLIT))
    else:
        validation_ids = subject_ids.filter(hash_subjects(subject_ids.to_numpy()) < VALIDATION_FRACTION)
    if rows.height and splits.height and len(validation_ids) == len(subject_ids):
        names = ", ".join(splits["split"].unique().sort())
        raise DataError(f"no labelled subject is in split {TRAIN_SPLIT!r}; {directory} has {names}")
    rows = rows.filter(_has_subject(subject_ids))
    timelines = Timelines(rows, reader.zones)
    table, profile, messages = extract_events(
        reader, rows, _summarize_labels(rows), timelines, features, survey=survey
    )
    has_dated_rows = DATE_FLAG_COLUMN in rows and rows[DATE_FLAG_COLUMN].any()
    messages += tuple(
        finding.message for finding in inspect_zone(profile, reader, has_dated_rows=has_dated_rows)
    )
    rows = rows.filter(~_has_subject(profile.absent_subject_ids))
    is_validation = _has_subject(validation_ids)
    training_rows = rows.filter(~is_validation)
    rows = pl.concat([training_rows, rows.filter(is_validation)])
    dataset = _create_dataset(table, rows, timelines, _list_labelled_tasks(training_rows))
    return SiteDataset.split_at(dataset, training_rows.height, messages)


def assemble_dataset(
    reader: MedsReader,
    features: Sequence[FeatureSpec],
    task_types: Mapping[str, str],
    split: str | None,
    includes_unknown_labels: bool,
    observe_events: EventObserver | None,
) -> Dataset:
    rows = None
    if includes_unknown_labels:
        rows = _read_rows(reader, [list_label_files(reader.directory, task) for task in task_types])
        task_types = {task: name for task, name in task_types.items() if reader.infer_task_type(task)}
    rows = _read_labelled_rows(reader, task_types, rows)
    return _load_scored_rows(reader, _select_split(reader, rows, split), features, observe_events)


def assemble_unlabelled_dataset(
    reader: MedsReader,
    features: Sequence[FeatureSpec],
    index_path: Path | None,
    split: str | None,
    observe_events: EventObserver | None,
) -> Dataset:
    paths = [] if index_path is None else list_parquet_files(index_path) or [index_path]
    rows = _read_rows(reader, [paths]) if paths else find_last_events(reader, features)
    return _load_scored_rows(reader, _select_split(reader, rows, split), features, observe_events)


def _read_rows(reader: MedsReader, paths_by_task: Sequence[Sequence[Path]]) -> pl.DataFrame:
    tables = (reader.read_label_rows(paths).select(ROW_IDENTITY) for paths in paths_by_task or [[]])
    rows = pl.concat(tables).sort(ROW_IDENTITY).filter(~IS_REPEATED_ROW)
    return reader.remove_placeholder_rows(rows, "rows")


def hash_subjects(subject_ids: NDArray[np.int64]) -> NDArray[np.float64]:
    """Map each ID to [0, 1) with SplitMix64's mixer, which, unlike Polars's hash, never changes."""
    state = subject_ids.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        state = (state ^ (state >> np.uint64(shift))) * np.uint64(multiplier)
    return (state >> np.uint64(11)).astype(np.float64) / 2.0**53


def _read_labelled_rows(
    reader: MedsReader, task_types: Mapping[str, str], rows: pl.DataFrame | None = None
) -> pl.DataFrame:
    """Return `ROW_IDENTITY` of `rows` and of the labels, in sorted order, and one label column per task."""
    rows = reader.mark_timed_rows(ROW_SCHEMA.to_frame()) if rows is None else rows
    for task, task_type in task_types.items():
        column = _LABEL_PREFIX + task
        labels = reader.read_labels(task, task_type).rename({"label": column})
        # This full join needs no hash table: after the stable sort, a label follows the row with its key.
        label = pl.when(IS_REPEATED_ROW.shift(-1)).then(pl.col(column).shift(-1)).otherwise(column)
        rows = pl.concat([rows, labels], how="diagonal").sort(ROW_IDENTITY, maintain_order=True)
        rows = rows.with_columns(label).filter(~IS_REPEATED_ROW)
    return rows


def _has_subject(subject_ids: pl.Series) -> pl.Expr:
    return pl.col("subject_id").is_in(subject_ids.implode())


def _list_labelled_tasks(rows: pl.DataFrame) -> list[str]:
    columns = (column for column in rows if column.name.startswith(_LABEL_PREFIX) and column.count())
    return [column.name.removeprefix(_LABEL_PREFIX) for column in columns]


def _select_split(reader: MedsReader, rows: pl.DataFrame, split: str | None) -> pl.DataFrame:
    if split is None:
        return rows
    name = split.lower()
    splits = reader.read_splits(name)
    if name == TRAIN_SPLIT:  # It also has every unlisted subject.
        selected = rows.remove(_has_subject(splits.remove(split=TRAIN_SPLIT)["subject_id"]))
        if selected.height:
            return selected
    subjects = splits.filter(split=name)
    if not subjects.height:
        names = ", ".join(splits["split"].unique().sort()) or "none"
        raise DataError(f"{reader.directory} has no split {split!r}; its splits are: {names}")
    return rows.filter(_has_subject(subjects["subject_id"]))


def _load_scored_rows(
    reader: MedsReader,
    rows: pl.DataFrame,
    features: Sequence[FeatureSpec],
    observe_events: EventObserver | None,
) -> Dataset:
    timelines = Timelines(rows, reader.zones)
    table, _, messages = extract_events(
        reader, rows, _summarize_labels(rows), timelines, features, observe_events=observe_events
    )
    for message in messages:
        warnings.warn(message, DataWarning, stacklevel=4)
    return _create_dataset(table, rows, timelines, _list_labelled_tasks(rows))


def _summarize_labels(rows: pl.DataFrame) -> dict[str, pl.DataFrame]:
    return {
        task: rows.select("subject_id", label=_LABEL_PREFIX + task).drop_nulls().group_by("subject_id").max()
        for task in _list_labelled_tasks(rows)
    }


def _create_dataset(
    table: EventTable, rows: pl.DataFrame, timelines: Timelines, tasks: Sequence[str]
) -> Dataset:
    subject_ids, prediction_times = (rows[column].to_numpy(writable=True) for column in ROW_KEY)
    features = EventFeatures(table, subject_ids, prediction_times)
    if timelines.has_copies:
        features = EventFeatures(
            table, *(column.to_numpy(writable=True) for column in timelines.assign_rows(rows))
        )
    return Dataset(
        features=features,
        labels={task: rows[_LABEL_PREFIX + task].to_numpy(writable=True) for task in tasks},
        subject_ids=subject_ids,
        prediction_times=prediction_times,
    )
