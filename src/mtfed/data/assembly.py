"""Choosing a dataset's rows from the labels and splits, and attaching their features."""

import itertools
import warnings
from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.features.arrays import Dataset, SiteDataset
from mtfed.data.features.event_table import EventFeatures, EventTable
from mtfed.data.features.extraction import EventTableBuilder
from mtfed.data.inspection.dataset import inspect_profile
from mtfed.data.inspection.findings import MINIMUM_DEFECT_COUNT
from mtfed.data.inspection.profiling import EventProfiler, Profile
from mtfed.data.labels.codes import MINIMUM_SCORING_REPEAT_COUNT, MINIMUM_TRAINING_REPEAT_COUNT
from mtfed.data.meds.directory import (
    TRAIN_SPLIT,
    TUNING_SPLIT,
    list_label_files,
    list_parquet_files,
)
from mtfed.data.meds.parquet import translate_errors
from mtfed.data.meds.reader import (
    EVENT_SCHEMA,
    IS_REPEATED_ROW,
    ROW_IDENTITY,
    ROW_KEY,
    ROW_SCHEMA,
    TIME_TYPE,
    MedsReader,
)
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.dates import is_birth
from mtfed.data.rules.mapping import read_directory_mapping
from mtfed.data.rules.utc_dates import DateAlignment, localize_day_end
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataWarning

VALIDATION_FRACTION = 0.1
_LABEL_PREFIX = "label/"
_OPEN_STAY_GAP = timedelta(days=5 * 365)


def assemble_site_dataset(
    directory: Path,
    features: Sequence[FeatureSpec],
    task_types: Mapping[str, str],
    temporary_directory: Path | None,
    policy: ReadPolicy,
) -> SiteDataset:
    reader = MedsReader(directory, policy, minimum_repeat_count=MINIMUM_TRAINING_REPEAT_COUNT)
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
    alignment = DateAlignment.from_rows(rows, reader.date_zone)
    table, profile, messages = _extract_events(reader, rows, alignment, features, temporary_directory)
    rows = rows.filter(~_has_subject(profile.absent_subject_ids))
    is_validation = _has_subject(validation_ids)
    training_rows = rows.filter(~is_validation)
    rows = pl.concat([training_rows, rows.filter(is_validation)])
    dataset = _create_dataset(table, rows, alignment, _list_labelled_tasks(training_rows))
    return SiteDataset.split_at(dataset, training_rows.height, messages)


def assemble_dataset(
    directory: Path,
    features: Sequence[FeatureSpec],
    task_types: Mapping[str, str],
    split: str | None,
    policy: ReadPolicy,
    includes_unknown_labels: bool,
) -> Dataset:
    reader, rows = MedsReader(directory, policy, minimum_repeat_count=MINIMUM_SCORING_REPEAT_COUNT), None
    if includes_unknown_labels:
        rows = _read_rows(reader, [list_label_files(directory, task) for task in task_types])
        task_types = {task: name for task, name in task_types.items() if reader.infer_task_type(task)}
    rows = _read_labelled_rows(reader, task_types, rows)
    return _load_scored_rows(reader, _select_split(reader, rows, split), features)


def assemble_unlabelled_dataset(
    directory: Path, features: Sequence[FeatureSpec], index_path: Path | None, split: str | None
) -> Dataset:
    paths = [] if index_path is None else list_parquet_files(index_path) or [index_path]
    reader = MedsReader(directory, minimum_repeat_count=MINIMUM_SCORING_REPEAT_COUNT)
    rows = _read_rows(reader, [paths]) if paths else _find_last_events(reader)
    return _load_scored_rows(reader, _select_split(reader, rows, split), features)


def _read_rows(reader: MedsReader, paths_by_task: Sequence[Sequence[Path]]) -> pl.DataFrame:
    tables = (reader.read_label_rows(paths).select(ROW_IDENTITY) for paths in paths_by_task or [[]])
    rows = pl.concat(tables).sort(ROW_IDENTITY).filter(~IS_REPEATED_ROW)
    return reader.remove_placeholder_rows(rows, "rows")


def _find_last_events(reader: MedsReader) -> pl.DataFrame:
    """Return a row for each subject, at its last event with a real time."""
    time, last_time = pl.col("time"), pl.col("prediction_time")
    is_real = ~reader.find_placeholders(ROW_SCHEMA.to_frame()).match_times(time)

    def read_rows(is_selected: pl.Expr) -> pl.DataFrame:
        selected_time = pl.when(is_selected).then(time)
        known_time = localize_day_end(selected_time, reader.date_offset)
        tables = (
            events.select("subject_id", prediction_time=selected_time, known_time=known_time)
            .group_by("subject_id")
            .max()
            for events in itertools.chain([EVENT_SCHEMA.to_frame()], reader.iterate_events())
        )
        return pl.concat(tables).group_by("subject_id").max()

    rows = read_rows(is_real)
    # Open stays may end on any date, such as 2099-12-31, that is years after all other events.
    if isinstance(end_time := rows["prediction_time"].max(), datetime) and (
        rows.filter(last_time == end_time).height >= MINIMUM_DEFECT_COUNT
        or (end_time.month, end_time.day) in ((12, 31), (1, 1))
    ):
        earlier_rows = read_rows(is_real & (time < end_time) & ~is_birth("code"))
        is_distant = earlier_rows.select(last_time.max() + _OPEN_STAY_GAP < end_time).item()
        if is_distant and end_time > datetime.now():
            rows = earlier_rows
            reader.warnings.append(
                f"the events on {end_time.date()} are ignored: that looks like a placeholder"
            )
    # The features of a subject with only static events do not depend on the prediction time.
    known_time = pl.col("known_time").fill_null(pl.lit(0).cast(TIME_TYPE))
    return reader.mark_timed_rows(rows.select("subject_id", prediction_time=known_time).sort(ROW_KEY))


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


def _load_scored_rows(reader: MedsReader, rows: pl.DataFrame, features: Sequence[FeatureSpec]) -> Dataset:
    alignment = DateAlignment.from_rows(rows, reader.date_zone)
    table, _, messages = _extract_events(reader, rows, alignment, features, None)
    for message in messages:
        warnings.warn(message, DataWarning, stacklevel=4)
    return _create_dataset(table, rows, alignment, _list_labelled_tasks(rows))


def _extract_events(
    reader: MedsReader,
    rows: pl.DataFrame,
    alignment: DateAlignment,
    features: Sequence[FeatureSpec],
    temporary_directory: Path | None,
) -> tuple[EventTable, Profile, tuple[str, ...]]:
    """Read the events once. Return those of the subjects in `rows`, their profile and its warnings."""
    matcher = CodeMatcher(features)
    profiler = EventProfiler(
        matcher,
        read_directory_mapping(reader.directory),
        rows,
        spans=reader.subject_spans.build_table(),
        placeholders=reader.find_placeholders(rows),
        date_offset=reader.date_offset,
    )
    subject_ids = rows["subject_id"].unique()
    with (
        translate_errors(reader.directory),
        EventTableBuilder(features, reader.count_events(), temporary_directory) as builder,
    ):
        for batch in reader.iterate_events(matcher):
            events = profiler.add_events(matcher.add_code_indexes(batch))
            builder.add_events(alignment.assign_events(events.filter(_has_subject(subject_ids))))
        profile = profiler.build_profile()
        labels = {
            task: rows.select("subject_id", label=_LABEL_PREFIX + task)
            .drop_nulls()
            .group_by("subject_id")
            .max()
            for task in _list_labelled_tasks(rows)
        }
        findings = inspect_profile(profile, reader.directory, labels, reader.policy)
        messages = (*dict.fromkeys(reader.warnings), *findings)
        table = builder.build_table(profile.select_ignored_events(), alignment.select_event_time)
        return table, profile, messages


def _create_dataset(
    table: EventTable, rows: pl.DataFrame, alignment: DateAlignment, tasks: Sequence[str]
) -> Dataset:
    subject_ids, prediction_times = (rows[column].to_numpy(writable=True) for column in ROW_KEY)
    features = EventFeatures(table, subject_ids, prediction_times)
    if alignment.zone:
        aligned_rows = alignment.assign_rows(rows)
        features = EventFeatures(table, *(aligned_rows[column].to_numpy(writable=True) for column in ROW_KEY))
    return Dataset(
        features=features,
        labels={task: rows[_LABEL_PREFIX + task].to_numpy(writable=True) for task in tasks},
        subject_ids=subject_ids,
        prediction_times=prediction_times,
    )
