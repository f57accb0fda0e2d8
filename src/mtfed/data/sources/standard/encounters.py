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
)
from mtfed.data.sources.standard.table import RECORD_COLUMNS
from mtfed.data.sources.time_columns import TimeParser, select_instant
from mtfed.data.store.facts import ENCOUNTER_ID

ENCOUNTER_SCHEMA = pl.Schema(
    {
        "line": pl.Int64,
        **dict.fromkeys(
            ("subject_id", ENCOUNTER_ID, "result_id", "status", "kind", "start", "end"), pl.String
        ),
        **dict.fromkeys(("may_be_inpatient", "has_died", "is_part"), pl.Boolean),
    }
)
"""`start` and `end` are text. `may_be_inpatient` states that the encounter has a source of admission or an
unknown class, and `is_part` that it belongs to another one."""
_LONGEST_VISIT = timedelta(hours=24)


def list_encounter_events(
    encounters: pl.DataFrame, times: TimeParser, *, has_start_keys: bool = False
) -> pl.DataFrame:
    """A visit that has become a stay in hospital is also an admission, which is known only at its end.

    With `has_start_keys`, the start completes each `result_id`, so that a later export may correct the end.
    """
    kind = pl.col("kind")
    encounters = encounters.with_columns(pl.col("start", "end").fill_null("")).filter(pl.col("start") != "")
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
    parsed = parsed.with_columns(end=pl.when(lacks_end).then(pl.lit("")).otherwise("end"))
    duration = end - start
    may_be_stay = ~pl.col("is_part") & (
        (kind == EMERGENCY) | ((kind == OUTPATIENT) & pl.col("may_be_inpatient"))
    )
    encounters = parsed.with_columns(is_stay=(may_be_stay & (duration > _LONGEST_VISIT)).fill_null(False))
    is_stay, ended = pl.col("is_stay"), encounters.filter(pl.col("end") != "")
    start_code, end_code = (
        {name: codes[index] for name, codes in ENCOUNTER_CODES.items()} for index in (0, 1)
    )
    final_kind = pl.when(is_stay).then(pl.lit(HOSPITAL)).otherwise(kind)
    parts = (
        (encounters, kind.replace_strict(start_code), "start", None),
        (ended.filter(is_stay), pl.lit(start_code[HOSPITAL]), "start", pl.col("end")),
        (ended, final_kind.replace_strict(end_code), "end", None),
        (ended.filter("has_died", final_kind == HOSPITAL), pl.lit(FATAL_DISCHARGE), "end", None),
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
