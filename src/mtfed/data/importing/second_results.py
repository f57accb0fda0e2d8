"""Telling a correction from a second result of the same time, or asking which it is."""

import polars as pl

from mtfed.data.importing.history import ImportHistory
from mtfed.data.store.statuses import is_correction_status, is_preliminary_status
from mtfed.data.store.versions import KNOWN_END_TIME
from mtfed.protocol.errors import DataError

_MINIMUM_SERIES_LENGTH = 10
_IS_OTHER_RESULT = pl.col("has_value") & ~pl.any_horizontal("is_excluded", "is_equal", "is_dated", "is_birth")


def format_result_question(history: ImportHistory, rows: pl.DataFrame, shared_name: str) -> str:
    """Each of `rows` has the `shared_name` of a stored row, but differs from it."""
    row = rows.sort("source_index", "source_line").head(1)
    return (
        f"{history.locate_row(row)} has a result of {row['code'][0]!r}, and another one is stored for that "
        f"subject and {shared_name}. Pass --changed-results replace if such a row corrects the stored one, "
        "or --changed-results add if it is a second result. The answer is stored"
    )


def select_second_results(
    old: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame, history: ImportHistory
) -> pl.DataFrame:
    """Return `group` and `group_new` of those `links` of `EventMerger` whose results both count."""
    key, batch = ["group", "group_new"], history.batch
    changes = new.filter(_IS_OTHER_RESULT, ~pl.col("is_known")).drop_nulls("instant")
    # An export that has all results of a date also has all of each time.
    answer = batch.changed_results or ("replace" if batch.dated_results == "replace" else None)
    if answer == "replace" or not changes.height:
        return links.select(key).clear()
    # An export that repeats an earlier row of a stored result's import would also repeat that result.
    repeated = old.filter("is_repeated")
    first_times = repeated.group_by("subject_id", "batch").agg(first_time=pl.min("instant"))
    results = old.filter(_IS_OTHER_RESULT).join(
        first_times, ["subject_id", "batch"], "left", nulls_equal=True
    )
    results = results.remove(pl.col("first_time") < pl.col("instant")).join(repeated, "group", "anti")
    stored, added = (
        table.group_by("group", "has_number").agg(
            pl.min("code", "source_line", "value"),
            source_index=pl.col("source_index").sort_by("source_line").first(),
            count=pl.n_unique("result"),
            has_id=pl.col("result_id").is_not_null().all(),
            known_time=KNOWN_END_TIME.max(),
            is_version=has_status(pl.col("status")).all(),
        )
        for table, has_status in ((results, is_preliminary_status), (changes, is_correction_status))
    )
    has_other_time = (pl.col("known_time") != pl.col("known_time_old")).fill_null(False)
    is_version = pl.any_horizontal("is_version", "is_version_old", has_other_time)
    conflicts = (
        links.join(added.rename({"group": "group_new"}), "group_new")
        .join(stored, ["group", "has_number"], suffix="_old")
        .remove(pl.col("has_id") & pl.col("has_id_old"))
        .remove(pl.col("count_old") == 1, pl.col("count") == 1, pl.col("value") == pl.col("value_old"))
        .remove(is_version & (pl.col("count_old") <= pl.col("count")))
    )
    conflicts = _remove_entry_errors(conflicts, old)
    if conflicts.height and not answer:
        raise DataError(format_result_question(history, conflicts, "time"))
    return conflicts.select(key).unique()


def _remove_entry_errors(conflicts: pl.DataFrame, old: pl.DataFrame) -> pl.DataFrame:
    """A stored value with a misplaced decimal mark is no result: 800 among heart rates of 75, before 80.

    It must exceed five times all others of its series. An amount, whose unit has no `/`, may do that.
    """
    value, key = pl.col("value"), ["subject_id", "code"]
    candidates = conflicts.filter(pl.col("value_old") == 10 * value, count=1, count_old=1)
    rows = old.join(candidates, "group", "semi").filter(pl.col("unit").fill_null("/").str.contains("/"))
    others = rows.select(*key, "group", stored_value=value).join(old.drop_nulls("value"), key)
    errors = (
        others.remove(pl.col("group") == pl.col("group_right"))
        .group_by("group")
        .agg(is_error=(pl.len() >= _MINIMUM_SERIES_LENGTH) & (pl.col("stored_value") > 5 * value).all())
    )
    corrections = candidates.join(errors.filter("is_error"), "group", "semi")
    return conflicts.join(corrections, ["group", "group_new"], "anti")
