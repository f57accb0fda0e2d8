"""The columns that an import stores. They hold what the source states, and no interpretation of it.

An event file under `data/` has the same columns. In a row that another tool wrote, those that MEDS does
not define are null, and a file may lack a column that has no value.
"""

from collections.abc import Iterator
from datetime import datetime, timedelta
from typing import Protocol

import polars as pl

from mtfed.data.features import BIRTH_CODE

TIME_TYPE = pl.Datetime("us")

INSTANT, DATE, MONTH, YEAR, OFFSET, NO_TIME = "instant", "date", "month", "year", "offset", "none"
"""The values of `time_kind`. An `INSTANT` was written with a time of day, which may be 00:00."""
EXACT = "exact"
"""An `INSTANT` that is literal even at 00:00 or on a placeholder date."""
ESTIMATE = "estimate"
"""A `known_time_kind`: an `INSTANT` that the import has assumed, and which may not have passed yet."""
PERIOD_LENGTHS = {DATE: "1d", MONTH: "1mo", YEAR: "1y"}
OPEN_TIME = datetime(9999, 1, 1)
"""The time of a row whose encounter has not ended, and the `known_time` of an outcome without an end."""

EVENT_FACTS = pl.Schema(
    {
        "subject_id": pl.Int64(),
        "code": pl.String(),
        # The clock time as written: the start of a period, or an `OFFSET` added to `OFFSET_ORIGIN`.
        "local_time": TIME_TYPE,
        "time_kind": pl.String(),
        "utc_offset_seconds": pl.Int32(),  # Null unless the cell states it.
        # The latest of the row's result times and end times, in the same form.
        "known_time": TIME_TYPE,
        "known_time_kind": pl.String(),
        "known_utc_offset_seconds": pl.Int32(),
        "numeric_value": pl.Float32(),  # The number in the result. A word such as "yes" has none.
        "text_value": pl.String(),  # The result, unless it is a plain number.
        "number_text": pl.String(),  # A plain number as written, such as 038.90. It may be a category.
        "unit": pl.String(),
        "status": pl.String(),
        "modifier": pl.String(),  # A MEDS code modifier, such as the specimen.
        "result_id": pl.String(),
        "source_index": pl.Int32(),  # In `BatchRecord.sources`.
        "source_line": pl.Int64(),
    }
)
"""A stored event also has `time`, from `select_event_time`, and `batch`, the number of its batch."""

ENCOUNTER_ID, ENCOUNTER_RULE, LINKED_IDS = "encounter_id", "encounter_rule", "linked_ids"
RECORD_ID, RECORD_VERSION = "record_id", "record_version"
HAS_STABLE_ID, IS_TABLE_COMPLETE = "has_stable_id", "is_table_complete"
SOURCE_FACTS = pl.Schema(
    {
        "has_end_time": pl.Boolean(),  # `known_time` may be the row's end.
        "has_issue_time": pl.Boolean(),  # `known_time` is a FHIR resource's own, or its final report's.
        "has_retraction_column": pl.Boolean(),  # A null `status` states that the row is not retracted.
        ENCOUNTER_ID: pl.String(),
        ENCOUNTER_RULE: pl.String(),
        LINKED_IDS: pl.String(),  # The `result_id`s of a FHIR Encounter's diagnoses, separated by spaces.
        # The exported time of a row that has moved to its encounter's end.
        "original_time": TIME_TYPE,
        "original_local_time": TIME_TYPE,
        "original_time_kind": pl.String(),
        "original_utc_offset_seconds": pl.Int32(),
        RECORD_ID: pl.String(),  # An OMOP row's table and identifier.
        HAS_STABLE_ID: pl.Boolean(),  # Whether it is a key. Null unless its export showed that.
        IS_TABLE_COMPLETE: pl.Boolean(),  # Its export repeated the stored rows under new identifiers.
        RECORD_VERSION: pl.Int64(),  # A FHIR resource's `lastUpdated` in microseconds, or its `versionId`.
    }
)
"""Further columns of an event, which only later imports read."""

LABEL_FACTS = pl.Schema(
    {
        "subject_id": pl.Int64(),
        # In UTC if the cell states an offset. For a `DATE`, the first or last microsecond of the local day.
        "prediction_time": TIME_TYPE,
        "time_kind": pl.String(),
        "utc_offset_seconds": pl.Int32(),
        "source_index": pl.Int32(),
        "source_line": pl.Int64(),
    }
)
"""A label also has `boolean_value` or `float_value`. MEDS allows no other column in a file under `labels/`,
so that has only `time_kind`, in its footer: see `mtfed.data.store.label_kinds`."""


class EventSource(Protocol):
    def iterate_events(self) -> Iterator[pl.DataFrame]:
        """Yield frames of bounded size, in any order of rows. It may be called more than once.

        A frame has `subject_id`, `code`, `local_time` and `time_kind`, and any other columns of
        `EVENT_FACTS`. Further columns are stored unchanged.
        """


def is_birth(code: pl.Expr) -> pl.Expr:
    return code.str.contains(rf"(?i)^\s*{BIRTH_CODE}")


def select_period_end(local_time: pl.Expr, time_kind: pl.Expr) -> pl.Expr:
    """Return the last microsecond of a date, month or year, and any other `local_time` unchanged."""
    ends = (
        pl.when(time_kind == kind).then(local_time).dt.offset_by(length) - timedelta(microseconds=1)
        for kind, length in PERIOD_LENGTHS.items()
    )
    return pl.coalesce(*ends, local_time)


def subtract_offset(local_time: pl.Expr, utc_offset_seconds: pl.Expr) -> pl.Expr:
    return local_time - pl.duration(seconds=utc_offset_seconds.fill_null(0))


def select_event_time() -> pl.Expr:
    """Return the MEDS `time`: the end of an event's period or the start of a birth's, minus its offset."""
    local_time = pl.col("local_time")
    end_time = select_period_end(local_time, pl.col("time_kind"))
    time = pl.when(is_birth(pl.col("code"))).then(local_time).otherwise(end_time)
    return subtract_offset(time, pl.col("utc_offset_seconds")).alias("time")


def add_missing_columns(rows: pl.DataFrame, schema: pl.Schema) -> pl.DataFrame:
    return rows.with_columns(pl.lit(None, schema[name]).alias(name) for name in schema if name not in rows)


def complete_event_rows(rows: pl.DataFrame, batch_number: int) -> pl.DataFrame:
    """Give the `rows` of an `EventSource` the columns of an event file, with those of MEDS first."""
    facts = (pl.col(name) if name in rows else pl.lit(None) for name in EVENT_FACTS)
    rows = rows.with_columns(
        fact.cast(data_type).alias(name)
        for fact, (name, data_type) in zip(facts, EVENT_FACTS.items(), strict=True)
    ).with_columns(batch=pl.lit(batch_number, pl.Int32))
    if "time" not in rows:
        rows = rows.with_columns(select_event_time())
    names = ["subject_id", "time", "code", "numeric_value", "text_value", "unit", *EVENT_FACTS, *rows.columns]
    return rows.select(list(dict.fromkeys(names)))
