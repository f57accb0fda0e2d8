"""When a result of an OMOP or FHIR export is known, if it has no time of issue of its own."""

from datetime import timedelta

import polars as pl

from mtfed.data.importing.encounters import HAS_TIME_OF_DAY
from mtfed.data.importing.history import ImportHistory
from mtfed.data.sources.omop.common_concepts import LABORATORY_CONCEPTS
from mtfed.data.sources.standard.table import (
    CULTURE,
    EMPTY_RECORD_CODE,
    LABORATORY,
    RECORD_NUMBER,
    REPORT_CODE,
    RESULT_KIND,
)
from mtfed.data.store.facts import ESTIMATE, LINKED_IDS, RECORD_ID, select_period_end
from mtfed.data.store.statuses import is_correction_status, is_preliminary_status
from mtfed.data.store.versions import KNOWN_END_TIME, VERSIONS_COLUMN

_LABORATORY_DELAY, _BLOOD_GAS_DELAY = timedelta(hours=2), timedelta(minutes=30)
"""journal/omop-laboratory-results-known-too-early.md has the measured delays, and the cost of longer ones."""
_BLOOD_GAS_CODES = [
    f"LOINC//{code}"
    for code in (
        *("11558-4", "11557-6", "11556-8", "11555-0", "2744-1", "2019-8", "2703-7", "1925-7"),
        *("32693-4", "2518-9", "2519-7"),  # Lactate in whole blood.
    )
]
_CULTURE_DELAY = timedelta(days=5)
"""A negative blood culture is reported after this incubation."""
_CULTURE_CODES = [
    f"LOINC//{code}"
    for code in (
        *("600-7", "17928-3", "17934-1", "601-5", "533-0"),  # Blood.
        *("630-4", "624-7", "6460-0", "32355-0", "626-2", "625-4", "606-4", "611-4", "618-9", "619-7"),
        *("6462-6", "19128-8", "43408-4", "43411-8", "43409-2", "634-6", "635-3", "6463-4", "11475-1"),
        *("580-1", "543-9"),
    )
]
_CULTURE_CODES += ["SNOMED//30088009", "OMOP//3023368", "OMOP//4107893"]  # Blood cultures without a name.
_HAS_RESULT = pl.any_horizontal(pl.col("numeric_value", "text_value").is_not_null())
_ORIGIN_COLUMNS = ("batch", "source_index", "source_line")
_KEY = ["subject_id", "result_id"]
_KNOWN_COLUMNS = ("known_time", "known_time_kind", "known_utc_offset_seconds")
_REPORT_COLUMNS = (*_KNOWN_COLUMNS, "has_issue_time")


def apply_report_times(rows: pl.DataFrame) -> pl.DataFrame:
    """A FHIR result is known when its first final report is issued, or a later amendment, or else its panel.

    Any report may have listed an earlier version of a changed result, so the last report applies to it.
    A row with `REPORT_CODE` remains for each reported result that the export lacks.
    """
    is_final = (pl.col("code") != REPORT_CODE) | pl.col("status").is_null()
    rows = rows.with_columns(has_issue_time=pl.when(pl.col("known_time").is_not_null(), is_final).then(True))
    panels = rows.drop_nulls(LINKED_IDS).filter(pl.col("result_id").str.starts_with("Observation/"))
    reports = rows.filter(code=REPORT_CODE)
    if not (reports.height or panels.height):
        return rows
    members = panels.select(*_KEY, member_id=pl.col(LINKED_IDS).str.split(" ")).explode("member_id")
    preliminary_keys = _add_members(reports.remove(is_final).select(_KEY), members)
    rows, reports = rows.remove(code=REPORT_CODE), _remove_replaced_reports(reports)
    first_final_time = KNOWN_END_TIME.filter(is_final).min().over(_KEY)
    times = _select_last_times(reports.remove(is_final, first_final_time < KNOWN_END_TIME), panels, members)
    changed = _list_changed_results(rows.join(times, _KEY, "semi"), preliminary_keys)
    if changed.height:
        changed = _add_members(changed, members)
        last_times = _select_last_times(reports, panels, members).join(changed, _KEY, "semi")
        times = pl.concat([times.join(changed, _KEY, "anti"), last_times])
    others = times.join(rows, _KEY, "anti").with_columns(
        code=pl.lit(REPORT_CODE), has_end_time=False, has_retraction_column=False
    )
    rows = rows.join(times, _KEY, "left", maintain_order="left")
    has_time = pl.col("known_time").is_not_null()
    rows = rows.with_columns(
        pl.when(has_time).then(name).otherwise(f"{name}_right") for name in _REPORT_COLUMNS
    ).drop("^.*_right$")
    return pl.concat([rows, others], how="diagonal_relaxed")


def _remove_replaced_reports(reports: pl.DataFrame) -> pl.DataFrame:
    """Keep the last version of each report with an `id`, because it may have changed any of its results."""
    return reports.remove(
        pl.col(RECORD_ID) != "", KNOWN_END_TIME.max().over(*_KEY, RECORD_ID) > KNOWN_END_TIME
    )


def _select_last_times(reports: pl.DataFrame, panels: pl.DataFrame, members: pl.DataFrame) -> pl.DataFrame:
    """Return the time of each result's last report in `reports`, or else that of its panel."""
    # A panel's own time precedes that of its report here.
    own_times = panels.drop_nulls("known_time").sort(KNOWN_END_TIME, descending=True)
    times = pl.concat([own_times, reports.sort(KNOWN_END_TIME, descending=True)]).select(
        *_KEY, *_REPORT_COLUMNS, *_ORIGIN_COLUMNS
    )
    return _add_members(times.unique(_KEY, keep="first"), members, KNOWN_END_TIME)


def _add_members(results: pl.DataFrame, members: pl.DataFrame, *order: pl.Expr) -> pl.DataFrame:
    """Give each member that `results` lacks the row of its panel, or of the last panel by `order`."""
    added = results
    while added.height:  # A member may be a panel.
        added = members.join(added, _KEY).with_columns(result_id="member_id").select(results.columns)
        added = added.join(results, _KEY, "anti").sort(*order, *_KEY).unique(_KEY, keep="last")
        results = pl.concat([results, added])
    return results


def _list_changed_results(rows: pl.DataFrame, preliminary_keys: pl.DataFrame) -> pl.DataFrame:
    """List the `_KEY` of each result with a correction's status, or with two versions that differ.

    A preliminary version does not count if it has a report that is not final, as `preliminary_keys` have.
    """
    status = pl.col("status")
    is_preliminary = is_preliminary_status(status) | status.eq_missing("registered")
    rows = rows.remove(code=EMPTY_RECORD_CODE).join(
        preliminary_keys.unique().with_columns(has_report=True), _KEY, "left"
    )
    content = pl.struct("code", "numeric_value", "text_value", "unit", LINKED_IDS).hash()
    versions = (
        rows.remove(is_preliminary, "has_report")
        .with_columns(content=content, is_correction=is_correction_status(status))
        .group_by(*_KEY, "source_index", RECORD_NUMBER)
        .agg(pl.sum("content"), pl.any("is_correction"))
    )
    is_changed = (pl.n_unique("content") > 1) | pl.col("is_correction").any()
    return versions.group_by(_KEY).agg(is_changed=is_changed).filter("is_changed").select(_KEY)


def repeat_reported_results(stored: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """Replace the reports among `rows` by their `stored` results that have no `known_time` yet."""
    if not (reports := rows.filter(code=REPORT_CODE)).height:
        return rows
    undated = stored.join(reports, _KEY, "semi").filter(pl.col("known_time").count().over(_KEY) == 0)
    names = (*_REPORT_COLUMNS, *_ORIGIN_COLUMNS)
    results = (
        undated.drop(*names, VERSIONS_COLUMN, strict=False)
        .join(reports.select(*_KEY, *names), _KEY, maintain_order="left")
        .with_columns(pl.col("has_end_time", "has_retraction_column").fill_null(False))
    )
    return pl.concat([rows.remove(code=REPORT_CODE), results], how="diagonal_relaxed")


def delay_reported_results(
    stored: pl.DataFrame, reports: pl.DataFrame, history: ImportHistory
) -> tuple[pl.DataFrame, pl.Series]:
    """Move the `stored` results that have the time of an earlier report, which has dated them.

    The earlier report may have had another version of the result.
    """
    # Release 0.5.0 did not store where a time came from.
    numbers = [batch.number for batch in history.batches if batch.format_version == 1]
    times = reports.select(*_KEY, *_REPORT_COLUMNS, *_ORIGIN_COLUMNS, report_time=KNOWN_END_TIME)
    changes = (
        stored.join(times, _KEY, "semi")
        .filter(pl.col("has_issue_time").is_null(), ~pl.col("batch").is_in(numbers))
        .select("stored_index", *_KEY, stored_time=KNOWN_END_TIME)
        .join(times, _KEY)
        .filter(pl.col("stored_time") < pl.col("report_time"))
    )
    return _update_known_times(stored, changes)


def delay_results(rows: pl.DataFrame) -> pl.DataFrame:
    """OMOP has only the time of the specimen. A row without a result shows that one was taken."""
    code, kind, time = map(pl.col, ("code", RESULT_KIND, "local_time"))
    is_culture = kind.eq_missing(CULTURE) | code.is_in(_CULTURE_CODES)
    is_laboratory = (kind == LABORATORY) | code.is_in(list(LABORATORY_CONCEPTS.values()))
    delay = pl.when(code.is_in(_BLOOD_GAS_CODES)).then(_BLOOD_GAS_DELAY).otherwise(_LABORATORY_DELAY)
    known_time = (
        pl.when(_HAS_RESULT, is_culture)
        .then(select_period_end(time, pl.col("time_kind")) + _CULTURE_DELAY)
        .when(_HAS_RESULT, is_laboratory, HAS_TIME_OF_DAY)  # A date is known at its end.
        .then(time + delay)
    )
    known_kind = pl.when(is_culture).then(pl.lit(ESTIMATE)).otherwise("time_kind")
    values = (known_time, known_kind, pl.col("utc_offset_seconds"))
    return rows.with_columns(
        pl.when(known_time.is_not_null()).then(value).otherwise(name).alias(name)
        for name, value in zip(_KNOWN_COLUMNS, values, strict=True)
    )


def delay_stored_results(stored: pl.DataFrame, rows: pl.DataFrame) -> tuple[pl.DataFrame, pl.Series]:
    """Give the results that release 0.5.0 stored the delay of the equal `rows`, which then repeat them."""
    key, is_delayed = (
        ["subject_id", "code", "time", "numeric_value", "text_value"],
        pl.col("known_time").is_not_null(),
    )
    has_delayed_code = pl.col("code").is_in(rows.filter(is_delayed, _HAS_RESULT)["code"].unique().implode())
    candidates = stored.filter(~is_delayed, has_delayed_code).select("stored_index", *key)
    candidates = candidates.with_columns(rank=pl.int_range(pl.len()).over(key))
    rows = (
        rows.filter(has_delayed_code)
        .drop("stored_index", strict=False)
        .join(candidates, key, "semi", nulls_equal=True)
    )
    # An equal row of another type has no delay, and keeps one stored row without it.
    delayed = rows.with_columns(undelayed_count=(~is_delayed).sum().over(key)).filter(is_delayed).unique(key)
    changes = candidates.join(delayed, key, nulls_equal=True)
    return _update_known_times(stored, changes.filter(pl.col("rank") >= pl.col("undelayed_count")))


def _update_known_times(stored: pl.DataFrame, changes: pl.DataFrame) -> tuple[pl.DataFrame, pl.Series]:
    """Return `stored`, and the `stored_index` of each row that has changed."""
    changes = changes.select("stored_index", *_REPORT_COLUMNS, *_ORIGIN_COLUMNS)
    updated = stored.update(changes, on="stored_index", include_nulls=True) if changes.height else stored
    return updated, changes["stored_index"]
