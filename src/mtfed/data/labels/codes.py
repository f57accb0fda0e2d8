"""Recognizing a code that is a task's label column, as in a table with one column per variable."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from datetime import timedelta

import polars as pl

from mtfed.data.labels.rows import compute_feature_times
from mtfed.data.meds import directory as layout
from mtfed.data.meds.reader import MedsReader
from mtfed.data.rules.calendar import END_OF_DAY
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.normalization import STORED_SCHEMA
from mtfed.data.rules.result_words import is_result_word
from mtfed.data.rules.times import IS_PERIOD, convert_local_times, find_midnight_days
from mtfed.data.sources.csv.table import normalize_column_name
from mtfed.data.store.facts import add_missing_columns

MINIMUM_REPEAT_COUNT = 5
"""Of the subjects for a proposal. With fewer, a state such as ventilation may last until every label."""
CERTAIN_REPEAT_COUNT = 20

_MINIMUM_AGREEMENT = 0.95
"""Below 1, because a later export may correct some labels."""
_MINIMUM_CONSTANT_AGREEMENT = 0.75
"""For a code whose value differs between subjects but not within one, as no repeated measurement does."""


def is_named_like_task(code: str, mapping: CodeMapping, names: Collection[str]) -> bool:
    """`names` is a result of `list_column_names`."""
    return any(normalize_column_name(name) in names for name in {code, mapping.get_mapped_code(code)})


def list_column_names(tasks: Collection[str], columns: Iterable[str] = ()) -> set[str]:
    """List the names that the label column of one of `tasks` may have had."""
    return set(map(normalize_column_name, [*tasks, "label", *columns])) if tasks else set()


def find_label_repeats(
    reader: MedsReader, codes: Iterable[str], label_columns: Mapping[str, Sequence[str]] = {}
) -> dict[str, tuple[int, str]]:
    """Return the number of subjects and the task, for each of the local `codes` that repeats its labels."""
    tasks = layout.list_tasks(reader.directory, reader.policy)
    names = {task: list_column_names([task], label_columns.get(task, [])) for task in tasks}
    all_names = set[str]().union(*names.values())
    codes = [code for code in codes if tasks and is_named_like_task(code, reader.mapping, all_names)]
    if not (
        pairs := [
            (code, task)
            for task in tasks
            for code in codes
            if is_named_like_task(code, reader.mapping, names[task])
        ]
    ):
        return {}
    is_candidate = pl.col("code").is_in([code for code, _ in pairs])
    batches = (
        add_missing_columns(batch.filter(is_candidate), STORED_SCHEMA)
        for batch in reader.iterate_stored_events()
    )
    events = pl.concat(batches, how="diagonal")
    days = events.select(
        pl.when(IS_PERIOD).then("local_time").otherwise(find_midnight_days(events, reader.zones))
    )
    # In a table with one row per date, the label is at the start or at the end of the event's day.
    events = events.with_columns(
        pl.coalesce(
            convert_local_times(days.to_series() + duration, reader.zones, is_latest=False), "time"
        ).alias(name)
        for name, duration in (("start_time", timedelta()), ("end_time", END_OF_DAY))
    )
    repeats: dict[str, tuple[int, str]] = {}
    for code, task in pairs:
        if task_type := reader.infer_task_type(task):
            labels = reader.read_labels(task, task_type)
            labels = labels.with_columns(compute_feature_times(labels, reader.zones))
            if count := _count_label_repeats(events.filter(code=code), labels):
                repeats[code] = max(repeats.get(code, (0, "")), (count, task))
    return repeats


def _count_label_repeats(events: pl.DataFrame, labels: pl.DataFrame) -> int:
    """Count the subjects that show that one code's last event at each prediction time has the label.

    The count is 0 if the others disagree. A code may also be an earlier measurement of what a task predicts,
    so its name alone does not decide.
    """
    is_constant = events.n_unique(["subject_id", "numeric_value", "text_value"]) == events.n_unique(
        "subject_id"
    )
    has_classes = events.n_unique(["numeric_value", "text_value"]) > 1
    limit = _MINIMUM_CONSTANT_AGREEMENT if is_constant and has_classes else _MINIMUM_AGREEMENT
    return max(
        _count_agreeing_subjects(events.with_columns(time=column), labels, limit)
        for column in ("time", "start_time", "end_time")
    )


def _count_agreeing_subjects(events: pl.DataFrame, labels: pl.DataFrame, limit: float) -> int:
    known = labels.sort("prediction_time").join_asof(
        events.with_columns(pl.col("time").fill_null(pl.datetime(1, 1, 1))).sort("time"),
        left_on="prediction_time",
        right_on="time",
        by="subject_id",
        check_sortedness=False,
    )
    label = pl.col("label")
    # A text that only one subject has, such as a note, would always agree with that subject's label.
    is_shared = pl.n_unique("subject_id").over("text_value") > 1
    text = pl.when(is_shared | is_result_word(pl.col("text_value"))).then("text_value")
    value = pl.coalesce("numeric_value", label.median().over("text"))
    known = known.drop_nulls("time").with_columns(text=text).with_columns(value=value)
    # For a rare outcome, any rare indicator agrees on most zeros.
    informative = known.filter((pl.col("value") != 0) | (label != 0))
    agreeing = informative.filter(pl.col("value") == label)
    return agreeing["subject_id"].n_unique() if agreeing.height >= limit * informative.height else 0
