"""The events of an encounter: its start and its end."""

from datetime import datetime, timedelta

import polars as pl

from mtfed.data.rules.calendar import is_midnight
from mtfed.data.sources.standard.codes import (
    EMERGENCY,
    ENCOUNTER_CODES,
    FATAL_DISCHARGE,
    HOSPITAL,
    OUTPATIENT,
    UNDATED_DEATH,
    UNDATED_DEATH_REMARK,
    UNDATED_DEATH_TIME,
    UNDATED_DISCHARGE,
    WARD,
)
from mtfed.data.sources.standard.dispositions import CLAIM_CODES, DIED, ONGOING
from mtfed.data.sources.standard.report import ReadReport
from mtfed.data.sources.standard.table import RECORD_COLUMNS
from mtfed.data.sources.time_columns import TimeParser, select_instant
from mtfed.data.store.facts import ENCOUNTER_ID, RECORD_ID

ENCOUNTER_SCHEMA = pl.Schema(
    {
        "line": pl.Int64,
        **dict.fromkeys(
            ("subject_id", ENCOUNTER_ID, "result_id", "status", "kind", "start", "end"), pl.String
        ),
        **dict.fromkeys(("may_be_inpatient", "is_part"), pl.Boolean),
        **dict.fromkeys(("disposition", "unknown_kind", "ambiguous_disposition"), pl.String),
    }
)
"""`start` and `end` are text. `may_be_inpatient` states that the encounter has a source of admission or an
unknown class, and `is_part` that it belongs to another one. `unknown_kind` names a class that the reader
lacks, and `ambiguous_disposition` is a local code or text that may state a death."""
_LONGEST_VISIT = timedelta(hours=24)


def list_encounter_events(
    encounters: pl.DataFrame, times: TimeParser, report: ReadReport, *, has_start_keys: bool = False
) -> pl.DataFrame:
    """A visit that has become a stay in hospital is also an admission, which is known only at its end.

    With `has_start_keys`, the start completes each `result_id`, so that a later export may correct the end.
    """
    kind = pl.col("kind")
    encounters = _apply_answers(encounters.with_columns(pl.col("start", "end").fill_null("")), report)
    report.count_rows("skipped: the visit has no start", encounters.filter(start=""), "end")
    encounters = encounters.remove(start="")
    parsed = times.parse_column(times.parse_column(encounters, "start", name="time"), "end", name="time")
    order_index = times.dates.resolve_index()
    start, end = (select_instant(prefix, order_index, is_end=False) for prefix in ("start", "end"))
    if has_start_keys:
        parsed = parsed.with_columns(pl.col("result_id") + start.dt.strftime("%Y%m%d%H%M%S"))
    now = datetime.now() + timedelta(days=1)
    # An end before the start is wrong, and one in the future, such as 2099-12-31, has not occurred.
    period_end = select_instant("end", order_index, is_end=True)
    is_reversed = period_end + pl.duration(days=is_midnight(end).cast(pl.Int32)) < start
    lacks_end = is_reversed | ((end > now) & (start <= now))
    report.count_rows("end before the start or in the future, read as none", parsed.filter(lacks_end), "end")
    parsed = parsed.with_columns(end=pl.when(lacks_end).then(pl.lit("")).otherwise("end"))
    duration = end - start
    may_be_stay = ~pl.col("is_part") & (
        (kind == EMERGENCY) | ((kind == OUTPATIENT) & pl.col("may_be_inpatient"))
    )
    encounters = parsed.with_columns(is_stay=(may_be_stay & (duration > _LONGEST_VISIT)).fill_null(False))
    unknown = encounters.drop_nulls("unknown_kind").remove(pl.col("is_stay") | pl.col("is_part"))
    is_long = ((duration > _LONGEST_VISIT) & (pl.col("end") != "")).fill_null(False)
    report.add_questions(unknown.filter(is_long), "unknown_kind", "such a visit is a stay in hospital")
    report.count_rows("unknown kind of visit, read as outpatient", unknown, "unknown_kind")
    is_stay, ended = pl.col("is_stay"), encounters.filter(pl.col("end") != "")
    start_code, end_code = (
        {name: codes[index] for name, codes in ENCOUNTER_CODES.items()} for index in (0, 1)
    )
    final_kind = pl.when(is_stay).then(pl.lit(HOSPITAL)).otherwise(kind)
    is_fatal, is_ongoing = (pl.col("disposition").eq_missing(value) for value in (DIED, ONGOING))
    is_finished = pl.col("status").eq_missing("finished") & ~is_ongoing
    undated = encounters.filter(kind == HOSPITAL, is_fatal | is_finished, end="")
    report.count_rows(UNDATED_DEATH_REMARK, undated.filter(is_fatal), "start")
    report.count_rows("finished stay without an end, so it has no label", undated.remove(is_fatal), "start")
    undated_code = pl.when(is_fatal).then(pl.lit(UNDATED_DEATH)).otherwise(pl.lit(UNDATED_DISCHARGE))
    undated = undated.with_columns(
        pl.when(False).then(pl.col(f"^{RECORD_ID}$")), end=pl.lit(UNDATED_DEATH_TIME)
    )
    parts = (
        (undated, undated_code, "end", None),
        (encounters, kind.replace_strict(start_code), "start", None),
        (ended.filter(is_stay), pl.lit(start_code[HOSPITAL]), "start", pl.col("end")),
        (ended, final_kind.replace_strict(end_code), "end", None),
        (ended.filter(final_kind == HOSPITAL, disposition=DIED), pl.lit(FATAL_DISCHARGE), "end", None),
    )
    columns = (
        "line",
        "subject_id",
        "result_id",
        "status",
        *(name for name in RECORD_COLUMNS if name in encounters),
    )
    return pl.concat(
        (rows.select(*columns, code=code, time=time, known_time=known) for rows, code, time, known in parts),
        how="vertical_relaxed",
    ).sort("line", maintain_order=True)


def _apply_answers(encounters: pl.DataFrame, report: ReadReport) -> pl.DataFrame:
    """Decide each kind and disposition that has an answer. An ongoing stay loses its `end`."""
    ambiguous_disposition = pl.col("ambiguous_disposition")
    encounters = encounters.with_columns(question="discharge disposition " + ambiguous_disposition)
    may_be_stay = (pl.col("kind") == HOSPITAL) | pl.col("may_be_inpatient") | (pl.col("kind") == EMERGENCY)
    condition = "it is a death or, for 30, an ongoing stay, as in US claims"
    is_inpatient = report.select_answer(pl.col("unknown_kind"))
    report.add_questions(encounters.filter(may_be_stay | is_inpatient), "question", condition)
    stated = pl.when(report.select_answer(pl.col("question"))).then(
        ambiguous_disposition.replace_strict(CLAIM_CODES, default=DIED)
    )
    disposition = pl.coalesce("disposition", stated)
    stay_kind = pl.when("is_part").then(pl.lit(WARD)).otherwise(pl.lit(HOSPITAL))
    return encounters.with_columns(
        disposition,
        end=pl.when(disposition == ONGOING).then(pl.lit("")).otherwise("end"),
        kind=pl.when(is_inpatient).then(stay_kind).otherwise("kind"),
        may_be_inpatient=pl.col("may_be_inpatient") & is_inpatient.is_null(),
        unknown_kind=pl.when(is_inpatient.is_null()).then("unknown_kind"),
    )
