"""Choosing a dataset's rows from the labels and splits, and attaching their features."""

import itertools
import warnings
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.features.arrays import Dataset, SiteDataset
from mtfed.data.features.event_table import EventFeatures, EventTable
from mtfed.data.features.extraction import EventTableBuilder
from mtfed.data.inspection.dataset import inspect_profile
from mtfed.data.inspection.profiling import EventProfiler, Profile
from mtfed.data.inspection.readings import (
    inspect_label_codes,
    inspect_missing_rules,
    inspect_modifiers,
    inspect_zone,
)
from mtfed.data.labels.codes import is_named_like_task, list_column_names
from mtfed.data.labels.rows import (
    DATE_FLAG_COLUMN,
    IS_REPEATED_ROW,
    ROW_IDENTITY,
    ROW_KEY,
    ROW_SCHEMA,
    Timelines,
)
from mtfed.data.meds import directory as layout
from mtfed.data.meds.directory import TRAIN_SPLIT, TUNING_SPLIT, list_label_files, list_parquet_files
from mtfed.data.meds.parquet import translate_errors
from mtfed.data.meds.reader import MedsReader
from mtfed.data.rules.calendar import is_maximum_date
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.normalization import NORMALIZED_COLUMNS, STORED_SCHEMA, ReadRules, annotate_events
from mtfed.data.rules.proposals import Survey
from mtfed.data.store.facts import TIME_TYPE, is_birth
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataWarning

EventObserver = Callable[[pl.DataFrame], None]

VALIDATION_FRACTION = 0.1
_LABEL_PREFIX = "label/"
_OPEN_STAY_GAP = timedelta(days=5 * 365)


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
    timelines = Timelines.from_rows(rows, reader.zones)
    table, profile, messages = _extract_events(reader, rows, timelines, features, survey=survey)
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
    rows = _read_rows(reader, [paths]) if paths else _find_last_events(reader, features)
    return _load_scored_rows(reader, _select_split(reader, rows, split), features, observe_events)


def _read_rows(reader: MedsReader, paths_by_task: Sequence[Sequence[Path]]) -> pl.DataFrame:
    tables = (reader.read_label_rows(paths).select(ROW_IDENTITY) for paths in paths_by_task or [[]])
    rows = pl.concat(tables).sort(ROW_IDENTITY).filter(~IS_REPEATED_ROW)
    return reader.remove_placeholder_rows(rows, "rows")


def _find_last_events(reader: MedsReader, features: Sequence[FeatureSpec]) -> pl.DataFrame:
    """Return a row for each subject, at the time at which its last event with a real time is known."""
    time, order, rules = pl.col("time"), pl.col("order"), _compile_rules(reader, features)
    tables = [ROW_SCHEMA.to_frame()]
    for batch in reader.iterate_stored_events():
        events = annotate_events(batch, rules)
        is_real = pl.col("defect").is_null() & ~is_maximum_date(time)
        # An open stay may end on a date such as 2099-12-31, years after the subject's other events.
        is_year_end = time.dt.offset_by("1d").dt.ordinal_day().is_in([1, 2]) & (time > datetime.now())
        previous_time = (
            pl.when(is_real, ~is_year_end, ~is_birth(pl.col("code"))).then(time).max().over("subject_id")
        )
        is_real &= ~(is_year_end & (time > previous_time + _OPEN_STAY_GAP)).fill_null(False)
        # A 00:00 that only may be a date does not postpone the row beyond a later time of its day.
        events = events.select(
            "subject_id",
            pl.when(is_real).then(time),
            order=pl.when(is_real).then(pl.when("is_delayed").then("stored_time").otherwise(time)),
        )
        tables.append(
            events.group_by("subject_id").agg(prediction_time=time.filter(order == order.max()).max())
        )
    # The features of a subject with only static events do not depend on the prediction time.
    rows = pl.concat(tables).with_columns(pl.col("prediction_time").fill_null(pl.lit(0).cast(TIME_TYPE)))
    return reader.mark_timed_rows(rows.sort(ROW_KEY))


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
    timelines = Timelines.from_rows(rows, reader.zones)
    table, _, messages = _extract_events(reader, rows, timelines, features, observe_events=observe_events)
    for message in messages:
        warnings.warn(message, DataWarning, stacklevel=4)
    return _create_dataset(table, rows, timelines, _list_labelled_tasks(rows))


def _compile_rules(reader: MedsReader, features: Sequence[FeatureSpec]) -> ReadRules:
    """A code is ignored if it is named like a task whose labels the policy forbids comparing with it."""
    directory, policy, mapping = reader.directory, reader.policy, reader.mapping
    tasks = layout.list_excluded_tasks(directory, policy)
    names = list_column_names(
        tasks + (layout.list_tasks(directory, policy) if policy.isolates_subjects else [])
    )

    def is_ignored(code: str) -> bool:
        if not (names and is_named_like_task(code, mapping, names)) or mapping.merge_rules(code).is_verified:
            return False
        if matcher.find_index(mapping.get_mapped_code(code)) is not None:
            reader.warnings.append(
                f"the events of {code!r} are ignored: they are named like a task, and the policy "
                "forbids testing whether they repeat its labels. If they do not, mark them as verified in "
                f"{layout.MAPPING_FILE}"
            )
        return True

    matcher = CodeMatcher(features)
    for section in (reader.rules.stated, *reader.rules.proposed):
        for code, task in section.label_codes.items():
            if (
                (rule := mapping.merge_rules(code)).code
                and matcher.find_index(rule.code) is not None
                and not rule.is_verified
            ):
                reader.warnings.append(
                    f"code {code!r} repeats the labels of task {task}, so its events are ignored"
                )
    return ReadRules(
        reader.rules,
        mapping,
        features,
        is_ignored=is_ignored,
        trusts_exact_times=not policy.isolates_subjects,
    )


def _extract_events(
    reader: MedsReader,
    rows: pl.DataFrame,
    timelines: Timelines,
    features: Sequence[FeatureSpec],
    *,
    observe_events: EventObserver | None = None,
    survey: Survey | None = None,
) -> tuple[EventTable, Profile, tuple[str, ...]]:
    """Read the events once. Return those of the subjects in `rows`, their profile and its warnings.

    `survey` has already observed the events.
    """
    rules, profiler = _compile_rules(reader, features), EventProfiler(features, reader.mapping, rows)
    is_surveying = survey is None and not reader.has_complete_rules()
    survey = Survey(reader.rules) if is_surveying else survey
    last_rows = rows.group_by("subject_id").agg(pl.max("prediction_time"))
    is_feature = (
        pl.col("code_index").is_not_null()
        & pl.col("defect").is_null()
        & _has_subject(last_rows["subject_id"])
    )
    with (
        translate_errors(reader.directory),
        EventTableBuilder(features, reader.temporary_directory) as builder,
    ):
        for batch in itertools.chain(
            reader.iterate_stored_events(), [] if reader.count_events() else [STORED_SCHEMA.to_frame()]
        ):
            profiler.add_events(events := annotate_events(batch, rules, last_rows))
            builder.add_events(
                timelines.assign_events(
                    events.lazy().filter(is_feature).select(NORMALIZED_COLUMNS).drop("code", "unit").collect()
                )
            )
            if observe_events:
                observe_events(events)
            if survey and is_surveying:
                survey.observe_events(batch)
        profile = profiler.build_profile()
        labels = {
            task: rows.select("subject_id", label=_LABEL_PREFIX + task)
            .drop_nulls()
            .group_by("subject_id")
            .max()
            for task in _list_labelled_tasks(rows)
        }
        other_findings = itertools.chain(
            inspect_missing_rules(profile, reader, survey) if survey else (),
            inspect_label_codes(profile, reader),
            inspect_modifiers(profile, reader),
        )
        findings = inspect_profile(profile, reader.directory, labels, reader.policy, other_findings)
        return builder.build_table(), profile, (*dict.fromkeys(reader.warnings), *findings)


def _create_dataset(
    table: EventTable, rows: pl.DataFrame, timelines: Timelines, tasks: Sequence[str]
) -> Dataset:
    subject_ids, prediction_times = (rows[column].to_numpy(writable=True) for column in ROW_KEY)
    features = EventFeatures(table, subject_ids, prediction_times)
    if timelines.table is not None:
        features = EventFeatures(
            table, *(column.to_numpy(writable=True) for column in timelines.assign_rows(rows))
        )
    return Dataset(
        features=features,
        labels={task: rows[_LABEL_PREFIX + task].to_numpy(writable=True) for task in tasks},
        subject_ids=subject_ids,
        prediction_times=prediction_times,
    )
