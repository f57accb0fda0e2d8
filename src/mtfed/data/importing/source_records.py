"""The versions of an OMOP row or a FHIR resource. A new version replaces all events of the previous one.

The events of a resource, a visit or a death share a `result_id`. Those of an OMOP row share a `record_id`,
which `row_identifiers` compares.
"""

import polars as pl

from mtfed.data.importing.encounters import IS_ENCOUNTER_EVENT, has_generated_id, restore_exported_rows
from mtfed.data.importing.history import ImportHistory
from mtfed.data.importing.row_identifiers import select_renamed_rows
from mtfed.data.rules.records import StatedRules
from mtfed.data.sources.standard.codes import FEMALE, MALE
from mtfed.data.sources.standard.table import EMPTY_RECORD_CODE, RECORD_NUMBER
from mtfed.data.store.facts import ENCOUNTER_ID, ENCOUNTER_RULE, EVENT_FACTS, LINKED_IDS, RECORD_VERSION
from mtfed.data.store.statuses import RETRACTED_STATUS, list_excluded_statuses
from mtfed.data.store.versions import KNOWN_END_TIME, VERSIONS_COLUMN

_KEY = ["subject_id", "result_id"]
_KNOWN_COLUMNS = ("known_time", "known_time_kind", "known_utc_offset_seconds")
_ORIGIN_COLUMNS = ("batch", "source_index", "source_line", RECORD_VERSION)
_IS_RECORD = pl.col("result_id").is_not_null() & ~has_generated_id()
_ISSUE_TIME = pl.when(pl.col("result_id").str.starts_with("Observation/")).then(KNOWN_END_TIME)
"""Only an Observation's `known_time` is that of its version."""
_HAS_VALUE = pl.any_horizontal(pl.col("numeric_value", "text_value").is_not_null())
_MINIMUM_UPDATE_TIME = 10**14
"""In microseconds, which is in 1973."""


def select_last_versions(rows: pl.DataFrame, stated: StatedRules) -> pl.DataFrame:
    """Keep the last version of each record of one import, and the results that were issued before it."""
    version = pl.struct("source_index", RECORD_NUMBER)
    rows = rows.with_columns(pl.col(RECORD_VERSION).cast(pl.Int64))
    has_versions = rows.select(_IS_RECORD & (version.hash().n_unique().over(_KEY) > 1)).to_series()
    if not has_versions.any():
        return rows.drop(RECORD_NUMBER)
    rows = rows.with_row_index()
    records = rows.filter(has_versions)
    is_deletion = pl.col("time").is_null() & _is_excluded(records, stated) & pl.col(ENCOUNTER_RULE).is_null()
    stated_version = pl.when(_is_update_time(RECORD_VERSION).n_unique().over(_KEY) == 1).then(RECORD_VERSION)
    times = (
        pl.when(time.is_not_null().all().over(_KEY)).then(time) for time in (stated_version, _ISSUE_TIME)
    )
    ordered = records.sort(is_deletion, *times, "source_index", pl.col(RECORD_NUMBER).cast(pl.Int64))
    last = ordered.filter(version.hash() == version.hash().last().over(_KEY))
    earlier = _retire_versions(records.join(last, "index", "anti"), last)
    return (
        pl.concat([rows.remove(has_versions), earlier, last])
        .sort("index", maintain_order=True)
        .drop("index", RECORD_NUMBER)
    )


def replace_records(
    stored: pl.DataFrame, rows: pl.DataFrame, stated: StatedRules, history: ImportHistory
) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return the `stored` rows that new versions remove, and the `rows` that remain to be merged.

    `stored` has `stored_index`. A withdrawn result gets a retraction, so that it counts until that is known.
    """
    exported = restore_exported_rows(stored)
    old = exported.filter(_IS_RECORD).join(rows.filter(_IS_RECORD), _KEY, "semi")
    indexes = [select_renamed_rows(exported, rows, history), _select_unkeyed_genders(stored, rows, history)]
    if old.height:
        rows, outdated_rows = _split_outdated_versions(old, rows)
        new = rows.filter(_IS_RECORD)
        old = old.join(new, _KEY, "semi").with_columns(is_excluded=_is_excluded(old, stated))
        omitted = old.join(new, [*_KEY, "code"], "anti").remove(status=RETRACTED_STATUS)
        retractions = _create_retractions(omitted, new)
        indexes += [
            omitted.join(retractions, "stored_index", "anti")["stored_index"],
            _select_changed_rows(old, new, stated),
        ]
        retractions = retractions.drop("stored_index", "is_excluded").drop(VERSIONS_COLUMN, strict=False)
        rows = pl.concat([rows, outdated_rows, retractions], how="diagonal_relaxed")
    is_removed = pl.col("stored_index").is_in(pl.concat(indexes).implode())
    removed, rows = stored.filter(is_removed), rows.remove(code=EMPTY_RECORD_CODE)
    # A subject keeps a retracted row, because a MEDS directory without any cannot be read.
    last = removed.join(stored.remove(is_removed), "subject_id", "anti").join(rows, "subject_id", "anti")
    last = last.unique("subject_id", keep="first").select(
        *(name for name in EVENT_FACTS if name not in ("status", *_ORIGIN_COLUMNS)),
        "time",
        status=pl.lit(RETRACTED_STATUS),
        batch=pl.lit(history.batch.number, pl.Int32),
        has_end_time=False,
        has_retraction_column=False,
    )
    return removed, pl.concat([rows, last], how="diagonal_relaxed")


def _is_update_time(column: str) -> pl.Expr:
    """Select the versions in `column` that are a `lastUpdated`, and so incomparable with a `versionId`."""
    return pl.col(column) >= _MINIMUM_UPDATE_TIME


def _is_excluded(rows: pl.DataFrame, stated: StatedRules) -> pl.Expr:
    return pl.col("status").is_in(list_excluded_statuses(rows["status"], stated).implode()).fill_null(False)


def _summarize_records(rows: pl.DataFrame) -> pl.DataFrame:
    """Return the row of each record that was issued last, with the suffix `_next`."""
    last = rows.sort(_ISSUE_TIME).unique(_KEY, keep="last")
    return last.select(
        *_KEY, pl.col(*_KNOWN_COLUMNS, *_ORIGIN_COLUMNS).name.suffix("_next"), issue_time_next=_ISSUE_TIME
    )


def _create_retractions(
    rows: pl.DataFrame, successors: pl.DataFrame, *, has_own_origin: bool = False
) -> pl.DataFrame:
    """Retract those `rows` that were issued before the `successors` of their record, as of those."""
    earlier = rows.join(_summarize_records(successors), _KEY).filter(pl.col("issue_time_next") > _ISSUE_TIME)
    names = _KNOWN_COLUMNS if has_own_origin else (*_KNOWN_COLUMNS, *_ORIGIN_COLUMNS)
    return earlier.with_columns(
        *(pl.col(f"{name}_next").alias(name) for name in names),
        status=pl.lit(RETRACTED_STATUS),
        has_end_time=False,
        has_retraction_column=False,
    ).select(rows.columns)


def _retire_versions(rows: pl.DataFrame, successors: pl.DataFrame) -> pl.DataFrame:
    """Return what counts of the earlier versions `rows`: each result, until its `successors` were issued."""
    rows = rows.remove(pl.col("has_end_time") | (pl.col("code") == EMPTY_RECORD_CODE))
    earlier = rows.join(_summarize_records(successors), _KEY).filter(pl.col("issue_time_next") > _ISSUE_TIME)
    earlier = earlier.select(rows.columns)
    omitted = earlier.join(successors, [*_KEY, "code"], "anti")
    retractions = _create_retractions(omitted.unique([*_KEY, "code"]), successors, has_own_origin=True)
    return pl.concat([earlier.join(successors, [*_KEY, "code", "time"], "semi"), omitted, retractions])


def _split_outdated_versions(old: pl.DataFrame, rows: pl.DataFrame) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return the current `rows`, and what counts of the versions that state to precede the stored ones."""
    pairs = _summarize_records(rows.filter(_IS_RECORD)).join(
        old.group_by(_KEY).agg(pl.max(RECORD_VERSION), issue_time=_ISSUE_TIME.max()), _KEY
    )
    version, next_version = pl.col(RECORD_VERSION), pl.col(f"{RECORD_VERSION}_next")
    is_outdated = (
        pl.when(
            version != next_version,
            _is_update_time(RECORD_VERSION) == _is_update_time(f"{RECORD_VERSION}_next"),
        )
        .then(version > next_version)
        .otherwise(pl.col("issue_time") > pl.col("issue_time_next"))
    )
    outdated = pairs.filter(is_outdated)
    return (
        rows.join(outdated, _KEY, "anti", maintain_order="left"),
        _retire_versions(rows.join(outdated, _KEY, "semi"), old),
    )


def _select_changed_rows(old: pl.DataFrame, new: pl.DataFrame, stated: StatedRules) -> pl.Series:
    """Select the stored rows that differ from their new version in what a table's row could only omit."""
    names = ("status", "known_time", ENCOUNTER_ID, ENCOUNTER_RULE, LINKED_IDS, "time")
    new = (
        new.sort(KNOWN_END_TIME)
        .unique([*_KEY, "code"], keep="last")
        .select(
            *_KEY,
            "code",
            pl.col(names).name.suffix("_new"),
            lacks_value=~_HAS_VALUE & ~_is_excluded(new, stated),
            known_end_time=KNOWN_END_TIME,
        )
    )

    def is_changed(name: str) -> pl.Expr:
        return pl.col(name).ne_missing(pl.col(f"{name}_new"))

    is_billed = pl.coalesce(ENCOUNTER_RULE, f"{ENCOUNTER_RULE}_new").is_not_null()
    return old.join(new, [*_KEY, "code"]).filter(
        (_HAS_VALUE & pl.col("lacks_value"))
        | (pl.col("is_excluded") & pl.col("status_new").is_null())
        | (pl.col("known_end_time") < KNOWN_END_TIME)
        | (IS_ENCOUNTER_EVENT & (is_changed("known_time") | is_changed(LINKED_IDS)))
        | (is_billed & (is_changed(ENCOUNTER_ID) | is_changed(ENCOUNTER_RULE) | is_changed("time")))
    )["stored_index"]


def _select_unkeyed_genders(stored: pl.DataFrame, rows: pl.DataFrame, history: ImportHistory) -> pl.Series:
    """Select each sex that an OMOP person corrects, and that release 0.5.0 stored without a `result_id`."""
    numbers = [batch.number for batch in history.batches if batch.format_version == 1]
    if history.batch.source_format != "omop" or not numbers:
        return stored["stored_index"].clear()
    is_gender = pl.col("code").is_in([FEMALE, MALE]) & pl.col("time").is_null()
    old = stored.filter(is_gender, pl.col("result_id").is_null(), pl.col("batch").is_in(numbers))
    new = rows.filter(is_gender)
    return old.join(new, "subject_id", "semi").join(new, ["subject_id", "code"], "anti")["stored_index"]
