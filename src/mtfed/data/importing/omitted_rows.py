"""The stored rows that a complete OMOP or FHIR export omits, because the source has deleted or moved them.

An export of only changes omits rows too, so only the answer `omitted_rows` removes any. A row with
`COMPLETE_TABLES_CODE` then lists the tables of which the export has all of a subject's rows. It is journaled
like an event, so the export has the same effect when it is applied again.
"""

from datetime import datetime
from pathlib import PurePath

import polars as pl

from mtfed.data.importing.encounters import has_generated_id, restore_exported_rows
from mtfed.data.importing.history import ImportHistory
from mtfed.data.rules.records import StatedRules
from mtfed.data.rules.times import IS_PERIOD
from mtfed.data.sources.omop.export import EVENT_TABLES
from mtfed.data.sources.omop.files import find_table_name
from mtfed.data.sources.standard.codes import DEATH, FEMALE, MALE, UNDATED_DEATH
from mtfed.data.store.batches import BatchRecord
from mtfed.data.store.facts import LINKED_IDS, NO_TIME, RECORD_ID, is_birth
from mtfed.data.store.statuses import list_excluded_statuses
from mtfed.protocol.errors import DataError

COMPLETE_TABLES_CODE = "\0complete"

_MAXIMUM_UNREPEATED_COUNT = 10
"""A table of which the export repeats under half may be cut, unless it omits at most this many rows."""
_EARLY_PERCENT = 10
"""Of a rolling export's rows, so many may precede its period, as they were reported or corrected late."""
_CODE = pl.col("code")
_IS_PERSON = is_birth(_CODE) | _CODE.is_in([FEMALE, MALE])
_IS_DEATH = _CODE.is_in([DEATH, UNDATED_DEATH])
_TIME = pl.when(IS_PERIOD).then("local_time").otherwise("time")
"""Unlike the `time` of a date, it does not depend on the zone."""
_SOURCE_SCHEMA = pl.Schema({"batch": pl.Int32, "source_index": pl.Int32, "table": pl.String})


class OmittedRows:
    """It compares the stored rows of the subjects whose person or Patient the export has with `rows`."""

    def __init__(
        self, stored: pl.DataFrame, rows: pl.DataFrame, stated: StatedRules, history: ImportHistory
    ) -> None:
        self._rows, self._history = rows, history
        self._persons = rows.filter(_IS_PERSON).unique("subject_id", keep="first", maintain_order=True)
        stored = stored.with_row_index("stored_index").join(self._persons, "subject_id", "semi")
        old = _compare_rows(stored, rows, stated, history)
        self._stored = old.select("code", "time", "is_omitted").drop_nulls("time")
        self._tables = _list_complete_tables(old, rows, history.batch)
        self._omitted = old.filter("is_omitted", pl.col("table").is_in(self._tables))

    def create_markers(self) -> pl.DataFrame:
        persons = self._persons if self._tables else self._persons.clear()
        return persons.select("subject_id", "batch", "source_index", "source_line").with_columns(
            pl.lit(" ".join(self._tables)).alias(LINKED_IDS),
            code=pl.lit(COMPLETE_TABLES_CODE),
            time_kind=pl.lit(NO_TIME),
            has_end_time=False,
            has_retraction_column=False,
        )

    def raise_question(self, replaced_indexes: pl.Series) -> None:
        """Ask if an omitted row is not replaced. An export of the last days omits the earlier ones."""
        omitted = self._omitted.remove(pl.col("stored_index").is_in(replaced_indexes.implode()))
        if not omitted.height:
            return
        if (start_time := self._find_period_start()) is not None:
            omitted = omitted.filter(pl.col("start_time") >= start_time)
        if omitted.height:
            row = omitted.sort(~_IS_DEATH, "stored_index").head(1)
            raise DataError(
                f"{self._history.locate_row(self._persons.join(row, 'subject_id', 'semi'))} has a patient "
                f"with a stored {row['code'][0]!r} that the export omits, although it repeats most stored "
                "rows. Pass --omitted-rows remove if each export has all rows of its patients, or "
                "--omitted-rows keep if an export may have only a part. The answer is stored"
            )

    def _find_period_start(self) -> datetime | None:
        """Return the start of the period of the most common code, because a long visit begins before it.

        An export is rolling if, until some time, it omits more stored rows of that code than it repeats.
        """
        rows = self._rows.select("code", "time").remove(_IS_PERSON).drop_nulls("time")
        counts = rows.group_by("code").len().filter(pl.col("len") == pl.col("len").max())
        rolling_codes = (
            self._stored.join(counts, "code", "semi")
            .group_by("code", "time")
            .agg(excess=2 * pl.sum("is_omitted").cast(pl.Int64) - pl.len())
            .sort("time")
            .filter(pl.col("excess").cum_sum().over("code") > 0)["code"]
        )
        early_time = pl.col("time").sort().get(pl.len() * _EARLY_PERCENT // 100).alias("early_time")
        starts = rows.join(counts, "code", "semi").group_by("code").agg(pl.min("time"), early_time)
        start = pl.when(_CODE.is_in(rolling_codes.unique().implode())).then("early_time").otherwise("time")
        start_time: datetime | None = starts.select(start.max()).item()
        return start_time


def select_omitted_rows(
    stored: pl.DataFrame,
    rows: pl.DataFrame,
    markers: pl.DataFrame,
    stated: StatedRules,
    history: ImportHistory,
) -> pl.DataFrame:
    """Select those `stored` rows of the tables in `markers` that `rows` lack. They have `stored_index`."""
    tables = markers.select("subject_id", table=pl.col(LINKED_IDS).str.split(" ")).explode("table")
    old = _compare_rows(stored.join(markers, "subject_id", "semi"), rows, stated, history)
    omitted = old.filter("is_omitted").join(tables, ["subject_id", "table"], "semi")
    history.record_remark(
        "removed: a stored row of the patient that the export omits",
        omitted.select("subject_id", "code").join(markers.drop("code"), "subject_id"),
    )
    return stored.join(omitted, "stored_index", "semi")


def _compare_rows(
    stored: pl.DataFrame, rows: pl.DataFrame, stated: StatedRules, history: ImportHistory
) -> pl.DataFrame:
    """Return the valid `stored` rows that the export's format gave, with `table` and `is_omitted`.

    A row is not omitted if the export has a version of it, or another result of its code and time.
    """
    is_excluded = pl.col("status").is_in(list_excluded_statuses(stored["status"], stated).implode())
    old = _add_tables(restore_exported_rows(stored.remove(is_excluded)), history).drop_nulls("table")
    has_record_key = pl.col("result_id").is_not_null() & ~has_generated_id()
    keys = {
        "record": pl.when(has_record_key).then(pl.struct("subject_id", "result_id").hash()),
        "series": pl.struct("subject_id", "code").hash(),
        "slot": pl.struct("subject_id", "code", _TIME).hash(),
        "event": pl.struct("subject_id", "code", _TIME, "numeric_value", "text_value").hash(),
    }
    old = old.select("stored_index", "subject_id", "table", "code", "time", **keys)
    new = rows.select(**keys) if old.height else old.select(list(keys))
    changed = new.join(old, "event", "anti")

    def has_key(table: pl.DataFrame, name: str) -> pl.Expr:
        return pl.col(name).is_in(table[name].drop_nulls().implode())

    is_exported = (
        pl.when(pl.col("record").is_not_null())
        .then(has_key(new, "record"))
        .when(pl.col("time").is_null())  # Release 0.5.0 did not store the exported time of a billed row.
        .then(has_key(new, "series"))
        .otherwise(has_key(new, "event") | has_key(changed, "slot"))
    )
    start_time = pl.when(pl.col("record").is_null()).then("time").otherwise(pl.min("time").over("record"))
    return old.with_columns(is_omitted=~(is_exported | _IS_PERSON), start_time=start_time).drop(list(keys))


def _add_tables(rows: pl.DataFrame, history: ImportHistory) -> pl.DataFrame:
    """Add the OMOP table or the FHIR resource type of each row that an export of this format has stored."""
    batches = [item for item in history.batches if item.source_format == history.batch.source_format]
    rows = rows.filter(pl.col("batch").is_in([item.number for item in batches]))
    if history.batch.source_format == "fhir":
        return rows.with_columns(table=_select_prefix("result_id"))
    sources = [(item.number, *entry) for item in batches for entry in enumerate(_list_source_tables(item))]
    tables = pl.DataFrame(sources, _SOURCE_SCHEMA, orient="row").unique()
    death_table = pl.when(_IS_DEATH, pl.col("result_id").is_not_null()).then(pl.lit("death"))
    # A row that a later import has moved has no `source_index`.
    return rows.join(tables, ["batch", "source_index"], "left").with_columns(
        pl.coalesce("table", _select_prefix(RECORD_ID), death_table)
    )


def _select_prefix(column: str) -> pl.Expr:
    return pl.col(column).str.extract(r"^([A-Za-z_]+)/")


def _list_source_tables(batch: BatchRecord) -> list[str | None]:
    """Return the table of each of the sources, as the prefix of its `RECORD_ID`."""
    names = (
        find_table_name(PurePath(item.path).parts, EVENT_TABLES) if item.has_events else None
        for item in batch.sources
    )
    return [name and name.removesuffix("_occurrence").removesuffix("_exposure") for name in names]


def _list_complete_tables(old: pl.DataFrame, rows: pl.DataFrame, batch: BatchRecord) -> list[str]:
    """List the exported tables that may be complete. `old` is a result of `_compare_rows`."""
    if 2 * old["is_omitted"].sum() >= max(old.height, 1):
        return []
    if batch.source_format == "fhir":
        names = rows.select(_select_prefix("result_id").unique()).to_series().to_list()
    else:
        names = _list_source_tables(batch)
    counts = old.group_by("table").agg(pl.len(), omitted_count=pl.sum("is_omitted"))
    limit = pl.max_horizontal(pl.col("len") // 2, _MAXIMUM_UNREPEATED_COUNT)
    return sorted(
        set(filter(None, names)).difference(counts.filter(pl.col("omitted_count") > limit)["table"])
    )
