"""Recognizing a code that is a task's label column, as in a table with one column per variable."""

from collections.abc import Iterable, Sequence
from datetime import timedelta
from pathlib import Path

import polars as pl

from mtfed.data.meds.directory import LABEL_COLUMNS_FILE
from mtfed.data.meds.import_records import LabelColumnRecord, read_record
from mtfed.data.rules.dates import is_date, is_day_end
from mtfed.data.rules.mapping import read_directory_mapping
from mtfed.data.rules.result_words import is_result_word
from mtfed.data.rules.utc_dates import localize_day_end, select_feature_time
from mtfed.data.sources.csv.table import normalize_column_name

MINIMUM_TRAINING_REPEAT_COUNT = 5
MINIMUM_SCORING_REPEAT_COUNT = 20
"""Of the subjects that remove a code of the schema. With fewer, a state such as ventilation may by chance
last until every label. Training prefers to lose a feature, but a score must not depend on other subjects."""

_MINIMUM_AGREEMENT = 0.95
"""Below 1, because a later export may correct some labels."""
_MINIMUM_CONSTANT_AGREEMENT = 0.75
"""For a code whose value differs between subjects but not within one, as no repeated measurement does."""


def list_label_candidates(
    directory: Path, codes: Sequence[str], tasks: Iterable[str]
) -> list[tuple[str, str]]:
    """Pair each of `codes` with those of `tasks` whose label column may have had that name."""
    record = read_record(directory / LABEL_COLUMNS_FILE, LabelColumnRecord)
    columns, mapping = record.columns if record else {}, read_directory_mapping(directory)
    keys = {
        code: set(map(normalize_column_name, [code, mapping.renamed_codes.get(mapping.get_key(code), code)]))
        for code in codes
    }
    names = {task: set(map(normalize_column_name, [task, "label", *columns.get(task, [])])) for task in tasks}
    return [(code, task) for task in names for code in codes if keys[code] & names[task]]


def count_label_repeats(events: pl.DataFrame, labels: pl.DataFrame, date_offset: timedelta) -> int:
    """Count the subjects that show that one code's last event at each prediction time has the label.

    The count is 0 if the others disagree. A code may also be an earlier measurement of what a task predicts,
    so its name alone does not decide. `events` have the stored `time`, and the features' `known_time`.
    """
    local_time, time = pl.col("local_time"), pl.col("time")
    # In a table with one row per date, the label is at the start of the day and the event at its end.
    day_start = pl.when(is_date(local_time)).then(time - (local_time - local_time.dt.truncate("1d")))
    is_constant = events.select("subject_id", "numeric_value", "text_value").n_unique() == events.n_unique(
        "subject_id"
    )
    has_classes = events.n_unique(["numeric_value", "text_value"]) > 1
    limit = _MINIMUM_CONSTANT_AGREEMENT if is_constant and has_classes else _MINIMUM_AGREEMENT
    pairs = [(events, labels)]
    if date_offset:  # A row has the stored dates or the hospital's.
        local_events = events.with_columns(
            localize_day_end(time, date_offset),
            localize_day_end(pl.col("known_time"), date_offset),
            local_time=pl.when(is_day_end(time)).then(time).otherwise(local_time),
        )
        pairs.append((local_events, labels.with_columns(select_feature_time(date_offset))))
    return max(
        _count_agreeing_subjects(table.with_columns(time=event_time), rows, limit)
        for table, rows in pairs
        for event_time in (time, pl.col("known_time"), pl.coalesce(day_start, time))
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
