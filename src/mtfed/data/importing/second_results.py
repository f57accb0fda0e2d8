"""Telling a correction from a second result of the same time, or asking which it is."""

import polars as pl

from mtfed.data.importing.history import ImportHistory
from mtfed.data.store.facts import IS_TABLE_COMPLETE
from mtfed.data.store.statuses import is_correction_status, is_preliminary_status
from mtfed.data.store.versions import KNOWN_END_TIME
from mtfed.protocol.errors import DataError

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
    changes = (
        new.filter(_IS_OTHER_RESULT, ~pl.col("is_known")).remove(IS_TABLE_COMPLETE).drop_nulls("instant")
    )
    # An export that has all results of a date also has all of each time.
    answer = batch.changed_results or ("replace" if batch.dated_results == "replace" else None)
    if answer == "replace":
        return links.select(key).clear()
    unrepeated = _select_unrepeated_results(old, new, links, history)
    if unrepeated.height and not answer:
        row = unrepeated.sort("source_index", "source_line").head(1)
        raise DataError(
            f"{history.locate_row(row)} repeats a result of {row['code'][0]!r}, but not another one that is "
            "stored for that subject and time. Pass --changed-results replace if an export has all results "
            "of each time, or --changed-results add if it may have only some. The answer is stored"
        )
    if not changes.height:
        return unrepeated.select(key)
    results = old.filter(_IS_OTHER_RESULT)
    if not history.has_recorded_answer():
        results = _remove_overlapped_results(results, old, links)
        results = results.join(old.filter("is_overlap"), "group", "anti")  # It repeats one of that time.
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
    if conflicts.height and not answer:
        raise DataError(format_result_question(history, conflicts, "time"))
    return pl.concat([conflicts.select(key), unrepeated.select(key)]).unique()


def _select_unrepeated_results(
    old: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame, history: ImportHistory
) -> pl.DataFrame:
    """Select the `links` whose new rows only repeat some of the stored results of their time."""
    results = old.filter(_IS_OTHER_RESULT).drop_nulls("instant").join(links, "group", "semi")
    if results.height and not history.has_recorded_answer():
        results = _remove_overlapped_results(results, old, links, allows_equal_times=False)
    links = links.join(results, "group", "semi")
    is_repetition = pl.col("is_repeated") & pl.col("has_value") & ~pl.col("is_excluded") & ~pl.col("is_known")
    groups = (
        new.join(links.select(group="group_new"), "group", "semi")
        .remove(pl.col(IS_TABLE_COMPLETE) | pl.col("result_id").is_not_null())
        .group_by(group_new="group")
        .agg(pl.first("code", "source_index", "source_line"), is_repetition=is_repetition.all())
    )
    return links.join(groups.filter("is_repetition"), "group_new")


def _remove_overlapped_results(
    results: pl.DataFrame, old: pl.DataFrame, links: pl.DataFrame, *, allows_equal_times: bool = True
) -> pl.DataFrame:
    """An export would also repeat a stored result if it repeats the one before it, or one of its import.

    Only earlier results of the same code count. An export of only changes may repeat an open visit.
    """
    series_key, instant = ["subject_id", "code"], pl.col("instant")
    key, repeated = [*series_key, "batch"], old.filter("is_overlap")
    first_times = repeated.group_by(key).agg(first_time=instant.min())
    results = results.join(first_times, key, "left", nulls_equal=True).remove(pl.col("first_time") < instant)
    results = results.join(links, "group", "semi")
    # A result that the export changes is neither repeated nor omitted.
    others = pl.concat([repeated, old.remove("is_overlap").join(links, "group", "anti")])
    others = others.drop_nulls("instant").group_by(*series_key, "instant").agg(pl.all("is_overlap"))
    timed = results.drop_nulls("instant").select(*series_key, "instant", "index").sort("instant")
    overlaps = timed.join_asof(
        others.sort("instant"),
        on="instant",
        by=series_key,
        allow_exact_matches=allows_equal_times,
        check_sortedness=False,
    )
    return results.join(overlaps.filter("is_overlap"), "index", "anti")
