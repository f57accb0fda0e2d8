"""Moving billing records to the end of their encounter, which may be in an earlier or a later export."""

from collections.abc import Sequence
from datetime import datetime

import polars as pl

from mtfed.data.importing.history import ImportHistory
from mtfed.data.rules.calendar import is_midnight
from mtfed.data.sources.standard.codes import ENCOUNTER_CODES, HOSPITAL
from mtfed.data.sources.standard.table import AFTER_START, ENCOUNTER_ID, ENCOUNTER_RULE, REPORT_CODE
from mtfed.data.store.facts import INSTANT
from mtfed.data.store.shards import Shard
from mtfed.data.store.versions import KNOWN_END_TIME

OPEN_TIME = datetime(9999, 1, 1)
"""The time of a row whose encounter has not ended."""

_TIME_COLUMNS = ("local_time", "time_kind", "utc_offset_seconds")
_KNOWN_COLUMNS = ("known_time", "known_time_kind", "known_utc_offset_seconds")
_SOURCE_COLUMNS = ("source_index", "source_line")
_KEY = ["subject_id", ENCOUNTER_ID]
_CODE, _TIME, _RULE, _ID = map(pl.col, ("code", "time", ENCOUNTER_RULE, ENCOUNTER_ID))
_START_CODES, _END_CODES = (list(codes) for codes in zip(*ENCOUNTER_CODES.values(), strict=True))


def apply_encounter_times(
    stored: Sequence[Shard], rows: pl.DataFrame, history: ImportHistory
) -> pl.DataFrame:
    """Return the new `rows` with their final times, and the `stored` ones whose encounter they end."""
    if ENCOUNTER_RULE not in rows:
        return rows
    rows = _apply_report_times(rows)
    tables = [shard.rows.drop_nulls(ENCOUNTER_ID) for shard in stored if ENCOUNTER_ID in shard.rows]
    linked = pl.concat([rows.clear(), *tables], how="diagonal_relaxed").select(rows.columns).cast(rows.schema)
    encounters = _list_encounters(linked.with_columns(pl.lit(None, pl.Int32).alias("source_index")), rows)
    waiting = _assign_stays(rows.with_row_index().filter(_RULE.is_not_null()), encounters)
    waiting = waiting.join(encounters.select(*_KEY, "start_time"), _KEY, "left", maintain_order="left")
    is_charted = (pl.col("time_kind") == INSTANT) & ~is_midnight(pl.col("local_time"))
    is_charted &= (pl.col("start_time") < _TIME).fill_null(True)
    waiting = waiting.remove((_RULE == AFTER_START) & is_charted).drop("start_time")
    # The time as exported stays the key of a row that has no other.
    key = pl.concat_str("subject_id", "local_time", "text_value", separator="/", ignore_nulls=True)
    waiting = waiting.with_columns(pl.coalesce("result_id", key))
    reopened = (
        linked.filter(time=OPEN_TIME)
        .join(encounters.drop_nulls("end_source_index"), _KEY, "semi")
        .join(pl.concat([rows, waiting.drop("index")]), ["subject_id", "code", "result_id"], "anti")
        .with_columns(source_index=None, has_century=True, has_end_time=False, has_retraction_column=False)
    )
    delayed = _delay_rows(pl.concat([waiting, reopened], how="diagonal_relaxed"), encounters, history)
    history.record_remark("not known until its encounter has ended", delayed.filter(time=OPEN_TIME))
    others = rows.with_row_index().join(waiting, "index", "anti", maintain_order="left")
    others = others.with_columns(pl.when(_CODE.is_in(_START_CODES + _END_CODES)).then(_ID))
    result = pl.concat([others, delayed.select(others.columns)], how="vertical_relaxed")
    return result.sort("index", maintain_order=True).drop("index", ENCOUNTER_RULE)


def _apply_report_times(rows: pl.DataFrame) -> pl.DataFrame:
    if not (reports := rows.filter(code=REPORT_CODE)).height:
        return rows
    key = ["subject_id", "result_id"]
    times = reports.sort(KNOWN_END_TIME).unique(key, keep="first").select(*key, *_KNOWN_COLUMNS)
    rows = rows.remove(code=REPORT_CODE).join(times, key, "left", maintain_order="left")
    has_time = pl.col("known_time").is_not_null()
    return rows.with_columns(
        pl.when(has_time).then(name).otherwise(f"{name}_right") for name in _KNOWN_COLUMNS
    ).drop("^.*_right$")


def _list_encounters(stored: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """Return each encounter's `start_time` and `is_stay`, and the columns of its end event as `end_*`."""
    events = pl.concat(table.filter(_CODE.is_in(_START_CODES + _END_CODES)) for table in (stored, rows))
    starts = (
        events.filter(_CODE.is_in(_START_CODES))
        .group_by(_KEY)
        .agg(start_time=_TIME.last(), is_stay=_CODE.eq(ENCOUNTER_CODES[HOSPITAL][0]).any())
    )
    ends = events.filter(_CODE.is_in(_END_CODES)).unique(_KEY, keep="last")
    ends = ends.select(*_KEY, pl.col("time", *_TIME_COLUMNS, *_SOURCE_COLUMNS).name.prefix("end_"))
    return starts.join(ends, _KEY, "left")


def _assign_stays(rows: pl.DataFrame, encounters: pl.DataFrame) -> pl.DataFrame:
    """Give a row without an encounter the last stay that has begun by its day, unless that has ended."""
    stays = encounters.filter("is_stay").select(
        "subject_id", "end_time", stay_id=_ID, start_day=pl.col("start_time").dt.truncate("1d")
    )
    assigned = (
        rows.filter(_ID.is_null(), _TIME.is_not_null())
        .sort("time")
        .join_asof(
            stays.sort("start_day", "stay_id"),
            left_on="time",
            right_on="start_day",
            by="subject_id",
            check_sortedness=False,
        )
        .remove(pl.col("end_time") < _TIME)
        .with_columns(pl.col("stay_id").alias(ENCOUNTER_ID))
    )
    return pl.concat([rows, assigned.select(rows.columns)]).drop_nulls(ENCOUNTER_ID)


def _delay_rows(rows: pl.DataFrame, encounters: pl.DataFrame, history: ImportHistory) -> pl.DataFrame:
    """Move `rows` to their encounter's end. A known file's row gets the end's source, which is new."""
    rows = rows.join(encounters, _KEY, "left", maintain_order="left")
    end = {
        "time": pl.col("end_time").fill_null(OPEN_TIME),
        "local_time": pl.col("end_local_time").fill_null(OPEN_TIME),
        "time_kind": pl.col("end_time_kind").fill_null(INSTANT),
        "utc_offset_seconds": pl.col("end_utc_offset_seconds"),
    }
    is_moved = ((end["time"] > _TIME) | (_TIME == OPEN_TIME)).fill_null(True)
    has_new_source = history.is_known().fill_null(True) & pl.col("end_source_index").is_not_null()
    return rows.with_columns(
        *(pl.when(is_moved).then(value).otherwise(name).alias(name) for name, value in end.items()),
        *(
            pl.when(has_new_source).then(f"end_{name}").otherwise(name).alias(name)
            for name in _SOURCE_COLUMNS
        ),
    )
