"""Telling apart the OMOP visits of one concept and start, which share a `result_id`.

While an export is merged, the `result_id` of each further visit has a number as a suffix.
"""

import polars as pl

from mtfed.data.importing.encounters import EXPORTED_ID, HAS_TIME_OF_DAY, IS_ENCOUNTER_EVENT, START_CODES
from mtfed.data.importing.history import ImportHistory
from mtfed.data.store.facts import ENCOUNTER_ID, HAS_STABLE_ID, IS_TABLE_COMPLETE
from mtfed.protocol.errors import DataError

_KEY = ["subject_id", "result_id"]
_SEPARATOR = "\t"
_ID, _IS_START = pl.col(ENCOUNTER_ID), pl.col("code").is_in(START_CODES)


def add_suffixes(
    stored: pl.DataFrame, rows: pl.DataFrame, history: ImportHistory
) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return `stored` and `rows`, in which two visits share a `result_id` only if they are one."""
    if history.batch.source_format != "omop":
        return stored, rows
    old, new = (table.with_row_index().filter(IS_ENCOUNTER_EVENT) for table in (stored, rows))
    old, new = (
        left.join(right.drop_nulls(ENCOUNTER_ID), _KEY, "semi") for left, right in ((old, new), (new, old))
    )
    if not (old.height and new.height):
        return stored, rows
    old, new = _number_visits(old), _number_visits(new)
    subject_ids = pl.concat(
        table.filter(IS_TABLE_COMPLETE)["subject_id"].unique() for table in (stored, rows)
    )
    has_complete_table = pl.col("subject_id").is_in(subject_ids.implode())
    visits = _list_visits(new).with_columns(has_complete_table=has_complete_table)
    numbers = _match_visits(_list_visits(old), visits, history)
    new = new.join(numbers, [*_KEY, "number"]).with_columns(number="stored_number")
    return _append_numbers(stored, old), _append_numbers(rows, new)


def remove_suffixes(rows: pl.DataFrame) -> pl.DataFrame:
    result_id = pl.col("result_id")
    stripped = result_id.str.replace(rf"{_SEPARATOR}\d+$", "")
    return rows.with_columns(pl.when(IS_ENCOUNTER_EVENT).then(stripped).otherwise(result_id))


def _number_visits(events: pl.DataFrame) -> pl.DataFrame:
    """Add the `number` of each event's visit among those of its `result_id`, from 0."""
    # Release 0.5.0 stored a fatal discharge without an identifier, and one visit under several.
    origins = (["batch", "source_index", "source_line"], ["time"])
    events = events.with_columns(pl.coalesce(_ID, *(_ID.max().over(*_KEY, *names) for names in origins)))
    has_several = (_ID.n_unique().over(*_KEY, "code") > 1).alias("has_several")
    number = pl.when(pl.col("has_several").any().over(_KEY)).then(_ID.rank("dense").over(_KEY) - 1)
    return events.with_columns(has_several).with_columns(number=number.fill_null(0).cast(pl.Int64))


def _list_visits(events: pl.DataFrame) -> pl.DataFrame:
    visits = events.group_by(*_KEY, "number").agg(
        pl.min("code", "source_index", "source_line"),
        exported_id=EXPORTED_ID.max(),
        end_time=pl.col("time").filter(~_IS_START).max(),
        has_time_of_day=(HAS_TIME_OF_DAY & _IS_START).any(),
        is_overnight=pl.col("local_time").dt.date().n_unique() > 1,
        is_renumbered=pl.col(HAS_STABLE_ID).eq(False).any(),
        is_complete=pl.any(IS_TABLE_COMPLETE),
        is_stable=pl.any(HAS_STABLE_ID),
        has_reused_id=(_ID != EXPORTED_ID).any(),
    )
    visits = visits.with_columns(pl.col("is_renumbered").any().over(_KEY), visit_count=pl.len().over(_KEY))
    return visits.sort("end_time", "number")


def _match_visits(old: pl.DataFrame, new: pl.DataFrame, history: ImportHistory) -> pl.DataFrame:
    """Return each `number` of `new` with the `stored_number` of its visit in `old`, or with an unused one.

    An equal end outranks the identifier only in an export that has all visits of a start, numbered anew.
    """
    counts = old.group_by(_KEY).agg(stored_count=pl.len())
    new = new.drop("has_reused_id").join(counts, _KEY, maintain_order="left")
    stored_columns = pl.col("number", "exported_id", "end_time").name.prefix("stored_")
    old = old.select(*_KEY, "exported_id", "end_time", stored_columns, "has_reused_id")
    is_partial, is_any = pl.col("visit_count") < pl.col("stored_count"), pl.lit(True)
    levels: tuple[tuple[list[str], pl.Expr], ...] = (
        (["exported_id", "end_time"], is_any),
        (["exported_id"], is_partial | ~pl.col("is_renumbered")),
        (["end_time"], is_any),
        (["exported_id"], is_any),
        ([], is_any),
    )
    tables = []
    for names, is_candidate in levels:
        key = [*_KEY, *names]
        left, right = (
            table.with_columns(rank=pl.int_range(pl.len()).over(key))
            for table in (new.filter(is_candidate), old)
        )
        pairs = left.join(right, [*key, "rank"], nulls_equal=True)
        pairs = pairs if "exported_id" in names else _remove_other_visits(pairs, history)
        new = new.join(pairs, [*_KEY, "number"], "anti", maintain_order="left")
        old = old.join(pairs, [*_KEY, "stored_number"], "anti", maintain_order="left")
        tables.append(pairs.select(*_KEY, "number", "stored_number"))
    tables.append(new.select(*_KEY, "number", stored_number=pl.col("number") + pl.col("stored_count")))
    return pl.concat(tables)


def _remove_other_visits(pairs: pl.DataFrame, history: ImportHistory) -> pl.DataFrame:
    """Keep those `pairs` of two identifiers that are one visit. A shared start alone proves nothing."""
    is_open = pl.col("stored_end_time").is_null()
    has_equal_end = pl.col("end_time").eq_missing(pl.col("stored_end_time"))
    is_renumbered = pl.col("is_renumbered") | pl.col("stored_exported_id").is_null()
    # With a time of day, the evidence of the subject's other rows and exports suffices.
    has_evidence = pl.col("has_time_of_day") & "has_complete_table" & ~pl.col("is_stable")
    is_renumbered |= has_evidence | (pl.col("has_time_of_day") & "has_reused_id")
    is_complete = pl.col("is_complete") | has_evidence
    is_proven = (has_equal_end & pl.col("is_overnight")) | (
        is_renumbered & (is_open | has_equal_end | is_complete)
    )
    batch, undecided = history.batch, pairs.remove(is_proven)
    if batch.changed_visits == "replace":
        return pairs
    if batch.changed_results == "add":  # It removes no event, unlike `replace`.
        undecided = undecided.filter(is_open | is_renumbered | pl.col("has_time_of_day"))
    if undecided.height and batch.changed_visits is None:
        raise DataError(
            f"{history.locate_row(undecided.sort('source_index', 'source_line'))} has a visit, and one of "
            "its concept with another identifier is stored for that subject and date. Pass --changed-visits "
            "add if such a row is a second visit, or --changed-visits replace if it is the stored one, "
            "because each export numbers its visits anew. The answer is stored"
        )
    return pairs.filter(is_proven)


def _append_numbers(rows: pl.DataFrame, events: pl.DataFrame) -> pl.DataFrame:
    keys = events.filter(pl.col("number") > 0).select(
        "index", pl.concat_str("result_id", "number", separator=_SEPARATOR)
    )
    return rows.with_row_index().update(keys, on="index").drop("index") if keys.height else rows
