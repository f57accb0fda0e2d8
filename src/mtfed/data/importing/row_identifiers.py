"""Which stored OMOP row an identifier names. It is no key if the ETL numbers its rows anew.

`assess_identifiers` compares whole tables, and records the result in the rows. `select_renamed_rows` reads
only one subject's rows, so it gives the same result when the export is applied again from its journal.
"""

import polars as pl

from mtfed.data.importing.encounters import (
    HAS_TIME_OF_DAY,
    IS_ENCOUNTER_EVENT,
    START_CODES,
    complete_visit_ids,
    restore_exported_rows,
)
from mtfed.data.importing.history import ImportHistory
from mtfed.data.importing.second_results import format_result_question
from mtfed.data.store.facts import HAS_STABLE_ID, IS_TABLE_COMPLETE, RECORD_ID
from mtfed.protocol.errors import DataError

_HAS_VALUE = pl.any_horizontal(pl.col("numeric_value", "text_value").is_not_null())
_IS_START = pl.col("code").is_in(START_CODES)
_VISIT_KEY = pl.when(IS_ENCOUNTER_EVENT).then("result_id")
_EVENT = pl.struct("code", "time", "numeric_value", "text_value", _VISIT_KEY).hash()
_CONTENT = pl.when(IS_ENCOUNTER_EVENT).then(pl.col("result_id").hash()).otherwise(_EVENT)
"""It is equal for all events and versions of a visit that keep its concept and start."""
_TABLE = pl.col(RECORD_ID).str.split("/").list.first()
_ROW_KEY, _CONTENT_KEY, _EVENT_KEY = (["subject_id", name] for name in (RECORD_ID, "content", "event"))


def assess_identifiers(stored: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """Set `HAS_STABLE_ID` and `IS_TABLE_COMPLETE`, and clear each `record_id` that several rows have."""
    if not rows[RECORD_ID].count():
        return rows
    is_unique = pl.col("source_line").n_unique().over(RECORD_ID, "source_index") == 1
    rows = rows.with_columns(pl.when(is_unique).then(RECORD_ID))
    old = _describe_rows(complete_visit_ids(restore_exported_rows(stored)).drop_nulls(RECORD_ID))
    if not old.height:
        return rows
    new = _describe_rows(rows.drop_nulls(RECORD_ID))
    marks = _mark_rows(old, new)
    tables = marks.group_by("table").agg(pl.col(pl.Boolean).sum().cast(pl.Int64).name.suffix("_count"))
    marks = marks.join(tables, "table").join(_count_repeated_events(old, new), "table", "left")

    def count_rows(*names: str) -> pl.Expr:
        return pl.sum_horizontal(f"{name}_count" for name in names)

    confirmation_count = count_rows("is_confirmed", "is_similar")
    is_renumbered = count_rows("is_contradicted") > confirmation_count
    is_shifted = is_renumbered | (count_rows("is_reused") > 0)
    # A shared start time counts if the export overlaps, and so would have both visits, and is numbered anew.
    is_moved_visit = (is_renumbered & "is_moved").any() & pl.col("has_stored_start_time")
    is_moved_visit &= is_renumbered | (count_rows("is_confirmed") == 0)
    has_changed_id = ((is_shifted | "is_contradicted") & "has_other_id") | is_moved_visit
    # An identifier of the same subject proves nothing by itself, because exports are sorted by subject.
    is_doubtful = count_rows("is_contradicted", "is_dissimilar") > confirmation_count
    has_stable_id = (
        pl.when(is_renumbered | has_changed_id | (is_doubtful & "has_other_time"))
        .then(False)
        .when(count_rows("is_confirmed") > count_rows("is_contradicted", "is_changed"))
        .then(True)
    )
    marks = marks.select(
        *_ROW_KEY,
        has_stable_id.alias(HAS_STABLE_ID),
        pl.when((is_shifted & "is_mostly_repeated") | is_moved_visit).then(True).alias(IS_TABLE_COMPLETE),
    )
    return rows.drop(HAS_STABLE_ID, IS_TABLE_COMPLETE).join(marks, _ROW_KEY, "left", maintain_order="left")


def select_renamed_rows(stored: pl.DataFrame, rows: pl.DataFrame, history: ImportHistory) -> pl.Series:
    """Select the `stored` rows whose `record_id` now has another code, time or value.

    Repeated rows show that the identifiers are keys. Unless they outnumber the changed rows of the table or
    the subject, the versions must also be similar. With only one of these signs, `changed_results` decides.
    """
    if not (rows[RECORD_ID].count() and (stored := complete_visit_ids(stored))[RECORD_ID].count()):
        return stored["stored_index"].clear()
    old, new, group = _describe_rows(stored), _describe_rows(rows), ["subject_id", "table"]
    repeated = new.drop_nulls(RECORD_ID).join(old.drop_nulls(RECORD_ID), _CONTENT_KEY, "semi")
    confirmed = repeated.join(old, [*_CONTENT_KEY, RECORD_ID], "semi")
    renumbered = repeated.join(confirmed, _CONTENT_KEY, "anti").select(*group, is_renumbered=True).unique()
    counts = confirmed.join(renumbered, group, "anti").group_by(group).agg(key_count=pl.n_unique(RECORD_ID))
    pairs = _pair_changed_rows(old, new).join(counts, group, "left").join(renumbered, group, "left")
    key_count = pl.col("key_count").fill_null(0)
    is_key = pl.col(f"{HAS_STABLE_ID}_new").eq_missing(True) & pl.col("is_renumbered").is_null()
    # A repeated row corrects no other record with its identifier. It may omit its own billing code.
    is_own_event = (key_count > 0) & ~IS_ENCOUNTER_EVENT & (pl.col("time") == pl.col("time_new"))
    is_repeated = pl.struct("subject_id", content="content_new").is_in(
        old.select(_CONTENT_KEY).to_struct().implode()
    )
    pairs = pairs.filter(
        ~is_repeated | is_own_event,
        pl.col(f"{HAS_STABLE_ID}_new").fill_null(True),
        pl.col(HAS_STABLE_ID).fill_null(True) | is_key | "has_equal_time",
    ).with_columns(
        is_proven=(is_key | "is_one_visit")
        | (key_count > pl.when("is_similar").then(0).otherwise(pl.n_unique(RECORD_ID).over(group)))
    )
    undecided = pairs.filter(~pl.col("is_proven"), pl.col("is_similar") | (key_count > 0))
    if undecided.height and history.batch.changed_results is None:
        row = undecided.select(
            code="code_new", source_index="source_index_new", source_line="source_line_new"
        )
        raise DataError(format_result_question(history, row, "identifier"))
    replaced = [pairs.filter("is_proven"), *[undecided] * (history.batch.changed_results == "replace")]
    return pl.concat(replaced)["stored_index"]


def _describe_rows(rows: pl.DataFrame) -> pl.DataFrame:
    """Select what tells whether two OMOP rows are versions of one record."""
    return rows.select(
        *_ROW_KEY,
        *("code", "time", "numeric_value", "text_value", "source_index", "source_line", HAS_STABLE_ID),
        pl.col("^stored_index$"),
        table=_TABLE,
        content=_CONTENT,
        event=_EVENT,
        date=pl.col("local_time").dt.date(),
        has_time_of_day=HAS_TIME_OF_DAY,
    )


def _mark_rows(old: pl.DataFrame, new: pl.DataFrame) -> pl.DataFrame:
    """Return each row of the export with what the stored rows show about its identifier."""
    repeated = new.join(old, _EVENT_KEY, "semi")
    confirmed = new.join(old, [*_CONTENT_KEY, RECORD_ID], "semi")
    other_ids = repeated.join(old, [*_EVENT_KEY, RECORD_ID], "anti")
    # An equal row with a further identifier is a duplicate, and shows no change.
    moved = other_ids.join(repeated.join(other_ids, [*_EVENT_KEY, RECORD_ID], "anti"), _EVENT_KEY, "anti")
    lost_ids = old.join(moved, _EVENT_KEY, "semi").join(new, [*_CONTENT_KEY, RECORD_ID], "anti")
    reused = pl.concat(
        [
            new.join(old, RECORD_ID, "semi").join(old, _ROW_KEY, "anti"),
            moved.join(old, RECORD_ID, "semi").join(confirmed, _ROW_KEY, "anti"),
            new.join(lost_ids, RECORD_ID, "semi"),
        ]
    )
    # Two visits may share their start, or be on one date. Only a renumbered one shares more.
    starts = (
        new.filter(_IS_START).group_by(_CONTENT_KEY).agg(start_time=pl.min("time"), start_date=pl.min("date"))
    )
    distinctive = moved.join(starts, _CONTENT_KEY, "left").remove(
        (pl.col("time") == pl.col("start_time"))
        | (~pl.col("has_time_of_day") & (pl.col("date") == pl.col("start_date")))
    )
    pairs = _pair_changed_rows(old, new).join(new.join(old, _CONTENT_KEY, "semi"), _ROW_KEY, "anti")
    similar = pairs.filter("is_similar")
    subsets = {
        "is_confirmed": confirmed,
        "has_other_id": other_ids,
        "has_stored_start_time": moved.filter(_IS_START, "has_time_of_day"),
        "is_moved": distinctive,
        "is_reused": reused,
        "is_contradicted": pl.concat([reused, distinctive.drop("start_time", "start_date")]),
        "is_changed": pairs,
        "is_similar": similar,
        "is_dissimilar": pairs.remove("has_equal_result").join(similar, _ROW_KEY, "anti"),
        "has_other_time": pairs.join(pairs.filter("has_equal_time"), _ROW_KEY, "anti"),
    }
    marks = new.select(*_ROW_KEY, "table").unique()
    for name, subset in subsets.items():
        marks = marks.join(subset.select(*_ROW_KEY, pl.lit(True).alias(name)).unique(), _ROW_KEY, "left")
    return marks.with_columns(pl.col(list(subsets)).is_not_null())


def _count_repeated_events(old: pl.DataFrame, new: pl.DataFrame) -> pl.DataFrame:
    """A `table` `is_mostly_repeated` if the export has at least half of its stored events of that period."""
    first_times = new.group_by("table").agg(first_time=pl.min("time"))
    events = old.remove(_IS_START).join(first_times, "table").filter(pl.col("time") >= pl.col("first_time"))
    repeats = new.select(*_EVENT_KEY, is_repeated=True).unique()
    return (
        events.join(repeats, _EVENT_KEY, "left")
        .group_by("table")
        .agg(is_mostly_repeated=2 * pl.count("is_repeated") >= pl.len())
    )


def _pair_changed_rows(old: pl.DataFrame, new: pl.DataFrame) -> pl.DataFrame:
    """Pair each row of `old` that `new` does not repeat with the rows of its subject and `record_id`.

    A pair `is_similar` if it may be two versions, and `is_one_visit` if it shares a start or an end time.
    """

    def is_equal(name: str) -> pl.Expr:
        return pl.col(name).eq_missing(pl.col(f"{name}_new"))

    # One visit may start when another ends.
    is_same_boundary = pl.col("code_new").is_in(START_CODES) == _IS_START
    has_equal_time = is_same_boundary & is_equal("time")
    has_equal_result = (
        ~IS_ENCOUNTER_EVENT & is_equal("code") & is_equal("numeric_value") & is_equal("text_value")
    )
    is_similar = (
        pl.when(IS_ENCOUNTER_EVENT)
        .then(is_same_boundary & is_equal("date"))
        .otherwise(has_equal_time | (has_equal_result & _HAS_VALUE & is_equal("date")))
    )
    conditions = {
        "is_similar": is_similar,
        "has_equal_time": has_equal_time,
        "is_one_visit": IS_ENCOUNTER_EVENT & has_equal_time & pl.col("has_time_of_day"),
    }
    pairs = old.drop_nulls(RECORD_ID).join(new, _CONTENT_KEY, "anti").join(new, _ROW_KEY, suffix="_new")
    return pairs.with_columns(
        *(condition.any().over(*_ROW_KEY, "content").alias(name) for name, condition in conditions.items()),
        has_equal_result=has_equal_result,
    )
