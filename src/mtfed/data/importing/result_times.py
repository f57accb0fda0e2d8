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
_ORIGIN_COLUMNS = ("batch", "source_index", "source_line")
_KEY = ["subject_id", "result_id"]
_KNOWN_COLUMNS = ("known_time", "known_time_kind", "known_utc_offset_seconds")


def apply_report_times(stored: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """A FHIR result is known when its report is issued, or else its panel. The reports are removed."""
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
    rows = pl.concat([rows, _repeat_results(stored, times.join(rows, _KEY, "anti"))], how="diagonal_relaxed")
    rows = rows.join(times, _KEY, "left", maintain_order="left")
    has_time = pl.col("known_time").is_not_null()
    return rows.with_columns(
        pl.when(has_time).then(name).otherwise(f"{name}_right") for name in _KNOWN_COLUMNS
    ).drop("^.*_right$")


def _repeat_results(stored: pl.DataFrame, times: pl.DataFrame) -> pl.DataFrame:
    """Return the `stored` results that only now get one of the `times`, as rows of the export."""
    results = stored.drop(*_ORIGIN_COLUMNS, VERSIONS_COLUMN, strict=False).join(
        times.drop(_KNOWN_COLUMNS), _KEY, maintain_order="left"
    )
    return results.filter(pl.col("known_time").count().over(_KEY) == 0).with_columns(
        pl.col("has_end_time", "has_retraction_column").fill_null(False)
    )


def delay_cultures(rows: pl.DataFrame) -> pl.DataFrame:
    """OMOP has only the time of the specimen. A row without a result shows that one was taken."""
    codes = rows["code"].unique()
    codes = codes.filter(codes.is_in(_CULTURE_CODES) | codes.str.contains(_LOCAL_CULTURE_CODE))
    has_result = pl.any_horizontal(pl.col("numeric_value", "text_value").is_not_null())
    is_culture = pl.col("code").is_in(codes.implode()) & has_result & pl.col("local_time").is_not_null()
    values = (pl.col("local_time") + _CULTURE_DELAY, pl.col("time_kind"), pl.col("utc_offset_seconds"))
    return rows.with_columns(
        pl.when(is_culture).then(value).otherwise(name).alias(name)
        for name, value in zip(_KNOWN_COLUMNS, values, strict=True)
    )
