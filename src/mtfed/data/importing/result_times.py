"""When a result of an OMOP or FHIR export is known, if it has no time of issue of its own."""

from datetime import timedelta

import polars as pl

from mtfed.data.sources.standard.table import REPORT_CODE
from mtfed.data.store.facts import LINKED_IDS
from mtfed.data.store.versions import KNOWN_END_TIME, VERSIONS_COLUMN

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
_LOCAL_CULTURE_CODE = r"(?i)^MEASUREMENT//.*(?:culture|培养)"
_SCREENING_CODE = r"(?i)\b(?:reflex|rflx|if indicated|urinalysis|ua)\b"
"""Such a test only leads to a culture."""
_ORIGIN_COLUMNS = ("batch", "source_index", "source_line")
_KEY = ["subject_id", "result_id"]
_KNOWN_COLUMNS = ("known_time", "known_time_kind", "known_utc_offset_seconds")


def apply_report_times(rows: pl.DataFrame) -> pl.DataFrame:
    """A FHIR result is known when its report is issued, or else its panel.

    A row with `REPORT_CODE` remains for each such result that the export lacks.
    """
    panels = rows.drop_nulls(LINKED_IDS).filter(pl.col("result_id").str.starts_with("Observation/"))
    reports = rows.filter(code=REPORT_CODE)
    if not (reports.height or panels.height):
        return rows
    members = panels.select(*_KEY, member_id=pl.col(LINKED_IDS).str.split(" ")).explode("member_id")
    # A panel's own time precedes that of its report here.
    own_times = panels.drop_nulls("known_time").sort(KNOWN_END_TIME, descending=True)
    times = pl.concat([own_times, reports.sort(KNOWN_END_TIME)]).select(
        *_KEY, *_KNOWN_COLUMNS, *_ORIGIN_COLUMNS
    )
    added = times = times.unique(_KEY, keep="first")
    while added.height:  # A member may be a panel.
        added = members.join(added, _KEY).select(
            "subject_id", *_KNOWN_COLUMNS, *_ORIGIN_COLUMNS, result_id="member_id"
        )
        added = added.join(times, _KEY, "anti").sort(KNOWN_END_TIME).unique(_KEY, keep="last")
        times = pl.concat([times, added], how="diagonal")
    rows = rows.remove(code=REPORT_CODE)
    others = times.join(rows, _KEY, "anti").with_columns(
        code=pl.lit(REPORT_CODE), has_end_time=False, has_retraction_column=False
    )
    rows = rows.join(times, _KEY, "left", maintain_order="left")
    has_time = pl.col("known_time").is_not_null()
    rows = rows.with_columns(
        pl.when(has_time).then(name).otherwise(f"{name}_right") for name in _KNOWN_COLUMNS
    ).drop("^.*_right$")
    return pl.concat([rows, others], how="diagonal_relaxed")


def repeat_reported_results(stored: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """Replace the reports among `rows` by their `stored` results that have no `known_time` yet."""
    if not (reports := rows.filter(code=REPORT_CODE)).height:
        return rows
    undated = stored.join(reports, _KEY, "semi").filter(pl.col("known_time").count().over(_KEY) == 0)
    names = (*_KNOWN_COLUMNS, *_ORIGIN_COLUMNS)
    results = (
        undated.drop(*names, VERSIONS_COLUMN, strict=False)
        .join(reports.select(*_KEY, *names), _KEY, maintain_order="left")
        .with_columns(pl.col("has_end_time", "has_retraction_column").fill_null(False))
    )
    return pl.concat([rows.remove(code=REPORT_CODE), results], how="diagonal_relaxed")


def delay_cultures(rows: pl.DataFrame) -> pl.DataFrame:
    """OMOP has only the time of the specimen. A row without a result shows that one was taken."""
    codes = rows["code"].unique()
    codes = codes.filter(~codes.str.contains(_SCREENING_CODE))
    codes = codes.filter(codes.is_in(_CULTURE_CODES) | codes.str.contains(_LOCAL_CULTURE_CODE))
    has_result = pl.any_horizontal(pl.col("numeric_value", "text_value").is_not_null())
    is_culture = pl.col("code").is_in(codes.implode()) & has_result & pl.col("local_time").is_not_null()
    values = (pl.col("local_time") + _CULTURE_DELAY, pl.col("time_kind"), pl.col("utc_offset_seconds"))
    return rows.with_columns(
        pl.when(is_culture).then(value).otherwise(name).alias(name)
        for name, value in zip(_KNOWN_COLUMNS, values, strict=True)
    )
