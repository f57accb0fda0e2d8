"""Choosing a dataset's rows from the labels and splits, and attaching their features."""

import warnings
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
from msgspec import UNSET
from numpy.typing import NDArray

from mtfed.data.event_pass import EventObserver, EventPass, find_last_events
from mtfed.data.features.arrays import Dataset, SiteDataset
from mtfed.data.features.event_files import EventFiles
from mtfed.data.features.event_table import EventFeatures
from mtfed.data.inspection.readings import inspect_zone
from mtfed.data.labels.labelled_rows import LabelledRows
from mtfed.data.labels.rows import (
    IS_REPEATED_ROW,
    ROW_IDENTITY,
    ROW_KEY,
    ROW_SCHEMA,
    sort_rows,
)
from mtfed.data.meds.directory import TRAIN_SPLIT, TUNING_SPLIT, list_label_files, list_parquet_files
from mtfed.data.meds.file_index import FileIndex, Selection
from mtfed.data.meds.reader import MedsReader
from mtfed.data.rules.proposals import Survey
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataWarning

VALIDATION_FRACTION = 0.1
INSPECTED_EVENT_COUNT = 500_000
"""Beside the scored subjects' events, about this many of other subjects are read, to inspect the units."""


@dataclass(frozen=True)
class SiteRows:
    rows: LabelledRows
    validation_ids: pl.Series

    @classmethod
    def from_parts(cls, rows: LabelledRows, parts: pl.DataFrame) -> "SiteRows":
        """`parts` is a result of `assign_parts`."""
        return cls(rows.select_subjects(parts["subject_id"]), parts.filter("is_validation")["subject_id"])


def read_site_rows(reader: MedsReader, task_types: Mapping[str, str]) -> SiteRows:
    splits, rows = reader.read_splits(), read_labelled_rows(reader, task_types)
    return SiteRows.from_parts(rows, assign_parts(reader, splits, rows.subject_ids))


def assign_parts(reader: MedsReader, splits: pl.DataFrame, subject_ids: pl.Series) -> pl.DataFrame:
    """Return `subject_id` and `is_validation` for those of the labelled `subject_ids` that a site uses."""
    subjects = subject_ids.to_frame().join(splits, on="subject_id", how="left")
    subjects = subjects.filter(pl.col("split").fill_null(TRAIN_SPLIT).is_in([TRAIN_SPLIT, TUNING_SPLIT]))
    if TUNING_SPLIT in splits["split"] or reader.policy.isolates_subjects:
        is_validation = subjects["split"].eq_missing(TUNING_SPLIT)
    else:
        is_validation = pl.Series(hash_subjects(subjects["subject_id"].to_numpy()) < VALIDATION_FRACTION)
    if len(subject_ids) and splits.height and is_validation.all():
        names = ", ".join(splits["split"].unique().sort())
        raise DataError(f"no labelled subject is in split {TRAIN_SPLIT!r}; {reader.directory} has {names}")
    return subjects.select("subject_id", is_validation=is_validation)


def assemble_site_dataset(
    reader: MedsReader,
    site_rows: SiteRows,
    event_pass: EventPass,
    survey: Survey | None,
    add_other_subjects: Callable[[SiteDataset], SiteDataset] = lambda dataset: dataset,
) -> SiteDataset:
    """The labels move from `site_rows` to the result."""
    rows = site_rows.rows
    profile, messages = event_pass.read_events(survey=survey)
    messages += tuple(finding.message for finding in inspect_zone(profile, reader))
    is_present = ~rows.mark_subjects(profile.absent_subject_ids)
    is_validation = rows.mark_subjects(site_rows.validation_ids) & is_present
    order = np.concatenate([np.flatnonzero(is_present & ~is_validation), np.flatnonzero(is_validation)])
    dataset = _create_dataset(event_pass, rows, list(rows.labels), lambda array: array.take(order))
    training_count = len(order) - int(np.count_nonzero(is_validation))
    site = add_other_subjects(SiteDataset.split_at(dataset, training_count, tuple(dict.fromkeys(messages))))
    tasks = [task for task, labels in site.training.labels.items() if not np.isnan(labels).all()]
    training, validation = (
        replace(part, labels={task: part.labels[task] for task in tasks})
        for part in (site.training, site.validation)
    )
    return SiteDataset(training, validation, site.warnings)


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
    labelled_rows = read_labelled_rows(reader, task_types, rows)
    return _load_scored_rows(reader, _select_split(reader, labelled_rows, split), features, observe_events)


def assemble_unlabelled_dataset(
    reader: MedsReader,
    features: Sequence[FeatureSpec],
    index_path: Path | None,
    split: str | None,
    observe_events: EventObserver | None,
) -> Dataset:
    paths = [] if index_path is None else list_parquet_files(index_path) or [index_path]
    rows = LabelledRows(_read_rows(reader, [paths]) if paths else find_last_events(reader, features), {})
    return _load_scored_rows(reader, _select_split(reader, rows, split), features, observe_events)


def _read_rows(reader: MedsReader, paths_by_task: Sequence[Sequence[Path]]) -> pl.DataFrame:
    rows = LabelledRows(reader.mark_timed_rows(ROW_SCHEMA.to_frame()), {})
    for paths in paths_by_task:
        keys = sort_rows(reader.read_label_rows(paths).select(ROW_IDENTITY)).filter(~IS_REPEATED_ROW)
        rows = LabelledRows.merge_tasks(rows.keys, {"": keys.with_columns(label=pl.lit(0, pl.Float32))})
    return reader.remove_placeholder_rows(rows.keys, "rows")


def hash_subjects(subject_ids: NDArray[np.int64]) -> NDArray[np.float64]:
    """Map each ID to [0, 1) with SplitMix64's mixer, which, unlike Polars's hash, never changes."""
    state = subject_ids.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        state = (state ^ (state >> np.uint64(shift))) * np.uint64(multiplier)
    return (state >> np.uint64(11)).astype(np.float64) / 2.0**53


def read_labelled_rows(
    reader: MedsReader,
    task_types: Mapping[str, str],
    keys: pl.DataFrame | None = None,
    selections: Mapping[str, Selection] = {},
) -> LabelledRows:
    keys = reader.mark_timed_rows(ROW_SCHEMA.to_frame()) if keys is None else keys
    return LabelledRows.merge_tasks(
        keys,
        {task: reader.read_labels(task, name, selections.get(task)) for task, name in task_types.items()},
    )


def _select_split(reader: MedsReader, rows: LabelledRows, split: str | None) -> LabelledRows:
    if split is None:
        return rows
    name = split.lower()
    splits = reader.read_splits(name)
    if name == TRAIN_SPLIT:  # It also has every unlisted subject.
        is_other = rows.subject_ids.is_in(splits.remove(split=TRAIN_SPLIT)["subject_id"].implode())
        if not is_other.all():
            return rows.select_subjects(rows.subject_ids.filter(~is_other))
    subjects = splits.filter(split=name)
    if not subjects.height:
        names = ", ".join(splits["split"].unique().sort()) or "none"
        raise DataError(f"{reader.directory} has no split {split!r}; its splits are: {names}")
    return rows.select_subjects(subjects["subject_id"])


def _load_scored_rows(
    reader: MedsReader,
    rows: LabelledRows,
    features: Sequence[FeatureSpec],
    observe_events: EventObserver | None,
) -> Dataset:
    with EventFiles.create_temporary() as files:
        event_pass = EventPass(_select_scored_subjects(reader, rows, features), rows, features, files)
        for message in event_pass.read_events(observe_events=observe_events)[1]:
            warnings.warn(message, DataWarning, stacklevel=4)
        tasks = [task for task, labels in rows.labels.items() if not np.isnan(labels).all()]
        return _create_dataset(event_pass, rows, tasks, np.array)


def _select_scored_subjects(
    reader: MedsReader, rows: LabelledRows, features: Sequence[FeatureSpec]
) -> MedsReader:
    """Read a large directory only in part, unless the whole must show which codes have lost their times."""
    is_decided = reader.stored_rules.proposed or all(spec.is_static is not UNSET for spec in features)
    if not is_decided or reader.count_events() <= 4 * INSPECTED_EVENT_COUNT:
        return reader
    index = FileIndex.read_files(reader.directory, reader.event_files)
    subject_ids = pl.concat([rows.subject_ids, index.list_first_subjects(INSPECTED_EVENT_COUNT)])
    selection = index.select_subjects(subject_ids)
    return reader.copy(selection) if selection.event_count < reader.count_events() else reader


def _create_dataset(
    event_pass: EventPass,
    rows: LabelledRows,
    tasks: Sequence[str],
    arrange_rows: Callable[[NDArray[Any]], NDArray[Any]],
) -> Dataset:
    """`arrange_rows` returns a copy of one column. Each task's labels are released once they are copied."""
    labels = {task: arrange_rows(rows.labels.pop(task)) for task in tasks}
    feature_keys = row_keys = [arrange_rows(rows.keys[name].to_numpy()) for name in ROW_KEY]
    if (moved_rows := pl.concat(event_pass.timeline_rows)).height:
        indexes = rows.find_rows(moved_rows["subject_id"])
        matches = rows.keys[indexes].with_columns(index=indexes).join(moved_rows, rows.keys.columns)
        feature_keys = [
            arrange_rows(rows.keys[name].clone().scatter(matches["index"], matches[other_name]).to_numpy())
            for name, other_name in zip(ROW_KEY, ("timeline_id", "feature_time"), strict=True)
        ]
    return Dataset(
        features=EventFeatures(event_pass.builder.build_table(), *feature_keys),
        labels=labels,
        subject_ids=row_keys[0],
        prediction_times=row_keys[1],
    )
