"""Applying a batch's `result_id`s and retractions to its own rows, and checking that the IDs are keys."""

from collections.abc import Callable

import polars as pl

from mtfed.data.importing.history import ImportHistory
from mtfed.data.importing.versions import fold_versions
from mtfed.data.rules.calendar import is_maximum_date
from mtfed.data.rules.records import StatedRules
from mtfed.data.store.batches import ResultAnswer
from mtfed.data.store.facts import subtract_offset
from mtfed.data.store.statuses import is_correction_status, list_excluded_statuses
from mtfed.data.store.versions import KNOWN_END_TIME
from mtfed.protocol.errors import DataError

SERIES_KEY = ["subject_id", "code"]

_RETRACTION_KEY = [
    *map(pl.col, (*SERIES_KEY, "result_id")),
    *(
        pl.when(pl.col("result_id").is_null()).then(name)
        for name in ("time", "numeric_value", "text_value", "modifier")
    ),
]
_MINIMUM_REUSE_COUNT = 20
"""Fewer results may have moved to the right patient."""


def remove_superseded_rows(rows: pl.DataFrame, stated: StatedRules) -> pl.DataFrame:
    """Within a batch, a later `known_time` or else file corrects a `result_id`, as does a retraction."""
    result_id = pl.col("result_id")
    has_content = pl.any_horizontal(pl.col("numeric_value", "text_value", "status").is_not_null())
    if rows["result_id"].count() and rows["known_time"].count():
        key = list(map(pl.col, (*SERIES_KEY, "result_id", "time", "modifier")))
        is_ordered = (
            result_id.is_not_null() & ~pl.col("has_end_time") & ~is_maximum_date(pl.col("known_time"))
        )
        time = pl.when(is_ordered).then(
            subtract_offset(pl.col("known_time"), pl.col("known_utc_offset_seconds"))
        )
        is_earlier = is_ordered & (pl.when(has_content).then(time).max().over(key) > KNOWN_END_TIME)
        rows = fold_versions(rows, rows.select(is_earlier.fill_null(False)).to_series(), key)
    if rows["result_id"].count() and rows["source_index"].n_unique() > 1:
        last_index = pl.col("source_index").filter(has_content).max().over(*SERIES_KEY, result_id)
        is_superseded = result_id.is_not_null() & (pl.col("source_index") < last_index)
        rows = fold_versions(
            rows, rows.select(is_superseded).to_series(), [*map(pl.col, SERIES_KEY), result_id]
        )
    if rows["status"].count() and rows["source_index"].n_unique() > 1:
        rows = _fold_corrected_rows(rows)
    if (marks := _mark_retracted_rows(rows, stated)) is None:
        return rows
    return fold_versions(rows, marks["is_retracted"], _RETRACTION_KEY)


def _fold_corrected_rows(rows: pl.DataFrame) -> pl.DataFrame:
    """Without a `result_id`, a correction's status supersedes an earlier file's only result of its time."""
    statuses = rows.select(pl.col("status").unique()).filter(is_correction_status(pl.col("status")))
    if not statuses.height:
        return rows
    key, index = (
        [*map(pl.col, (*SERIES_KEY, "result_id", "time", "modifier", "unit"))],
        pl.col("source_index"),
    )
    last_index = index.filter(pl.col("status").is_in(statuses["status"].implode())).max().over(key)
    is_superseded = pl.col("result_id").is_null() & (index < last_index) & (pl.len().over(*key, index) == 1)
    return fold_versions(rows, rows.select(is_superseded.fill_null(False)).to_series(), key)


def resolve_reentered_rows(
    rows: pl.DataFrame,
    stated: StatedRules,
    answer: ResultAnswer | None,
    locate_row: Callable[[pl.DataFrame], str],
    advice: str,
) -> pl.DataFrame:
    """Drop the retraction of each result that was entered again, or raise `DataError` without an `answer`."""
    if answer == "replace" or not (pairs := _list_reentered_rows(rows, stated)).height:
        return rows
    if answer is None:
        retraction, result = (locate_row(rows[index]) for index in pairs.row(0))
        raise DataError(f"{retraction} retracts a result, and {result} has an equal valid one. {advice}")
    return rows.with_row_index().join(pairs, "index", "anti", maintain_order="left").drop("index")


def _list_reentered_rows(rows: pl.DataFrame, stated: StatedRules) -> pl.DataFrame:
    """Pair the `index` of each retraction with the `valid_index` of an equal row that follows it.

    Without a `result_id` or result times, that row may be the retracted one, or may have been entered again.
    """
    if (marks := _mark_retracted_rows(rows, stated)) is None:
        return pl.DataFrame()
    is_unordered = (pl.col("known_time") == pl.col("retraction_time")).fill_null(True)
    marks = marks.with_row_index("valid_index").filter(
        "is_retracted", is_unordered, pl.col("result_id").is_null()
    )
    return marks.filter(pl.col("valid_index") > pl.col("index")).select("index", "valid_index")


def _mark_retracted_rows(rows: pl.DataFrame, stated: StatedRules) -> pl.DataFrame | None:
    """A retraction withdraws the rows of its `result_id` or, without one, the first equal row."""
    excluded = list_excluded_statuses(rows["status"], stated)
    if not excluded.len():
        return None
    is_excluded = pl.col("status").is_in(excluded.implode()).fill_null(False)
    has_id = pl.col("result_id").is_not_null()
    has_value = pl.any_horizontal(pl.col("numeric_value", "text_value").is_not_null())
    marks = rows.select(*_RETRACTION_KEY, "known_time", is_excluded=is_excluded, has_key=has_id | has_value)
    key = marks.columns[: len(_RETRACTION_KEY)]
    retractions = (
        marks.with_row_index()
        .filter("is_excluded", "has_key")
        .group_by(key)
        .agg(pl.max("index"), retraction_time=pl.max("known_time"), retraction_count=pl.len())
    )
    marks = marks.join(retractions, key, "left", nulls_equal=True, maintain_order="left")
    is_later = (pl.col("known_time") > pl.col("retraction_time")).fill_null(False)
    is_candidate = pl.col("index").is_not_null() & ~pl.col("is_excluded") & ~is_later
    # Equal rows with other result times are versions of one result.
    is_counted = is_candidate.cum_sum().over("index", "known_time") <= pl.col("retraction_count")
    return marks.with_columns(is_retracted=is_candidate & (has_id | is_counted))


def check_result_ids(events: pl.DataFrame, history: ImportHistory) -> None:
    """Refuse identifiers that each export numbers anew. Most of their stored rows are other subjects'."""
    key, is_new = ["code", "result_id"], pl.col("is_new")
    rows = events.drop_nulls("result_id").select(*key, "subject_id", "source_index", "source_line", is_new)
    old = rows.remove(is_new).group_by(key).agg(stored_ids=pl.col("subject_id").unique())
    matches = rows.filter(is_new).join(old, key)
    # An identifier that several subjects have is one that each subject numbers by itself.
    stored_ids = pl.col("stored_ids")
    others = matches.filter(stored_ids.list.len() == 1, stored_ids.list.first() != pl.col("subject_id"))
    if others.height >= max(_MINIMUM_REUSE_COUNT, matches.height / 2):
        row = others.sort("source_index", "source_line").head(1)
        raise DataError(
            f"{history.locate_row(row)} has the result_id {row['result_id'][0]!r}, which is stored "
            f"for another subject, as are {others.height - 1} more. If each export numbers its rows "
            "anew, they would replace unrelated results; pass --rename result_id= to ignore that column"
        )
