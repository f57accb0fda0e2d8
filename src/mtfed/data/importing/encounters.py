"""The time of a billing record: the end of its encounter, which may be in an earlier or a later export.

A stored record keeps its rule and its exported time, so its time follows each change of its encounter.
"""

from datetime import timedelta

import polars as pl

from mtfed.data.importing.history import ImportHistory
from mtfed.data.rules.calendar import is_midnight
from mtfed.data.sources.standard.codes import ENCOUNTER_CODES, FATAL_DISCHARGE, HOSPITAL, INTENSIVE_CARE, WARD
from mtfed.data.sources.standard.table import AFTER_START, AT_END
from mtfed.data.store.facts import (
    ENCOUNTER_ID,
    ENCOUNTER_RULE,
    INSTANT,
    LINKED_IDS,
    NO_TIME,
    OPEN_TIME,
    RECORD_ID,
)
from mtfed.data.store.versions import KNOWN_END_TIME

START_CODES, _END_CODES = (list(codes) for codes in zip(*ENCOUNTER_CODES.values(), strict=True))

_TIME_COLUMNS = ("time", "local_time", "time_kind", "utc_offset_seconds")
_KEY = ["subject_id", ENCOUNTER_ID]
_CODE, _TIME, _RULE, _ID = map(pl.col, ("code", "time", ENCOUNTER_RULE, ENCOUNTER_ID))
_IS_BOUNDARY = _CODE.is_in(START_CODES + _END_CODES)
_WARD_CODES = [ENCOUNTER_CODES[kind][0] for kind in (INTENSIVE_CARE, WARD)]
_END_COLUMNS = [f"end_{name}" for name in _TIME_COLUMNS]
_IS_MOVED = pl.col("original_time_kind").is_not_null()

EXPORTED_ID = _ID.str.split("/").list.first()
"""A stored `ENCOUNTER_ID` has a suffix if another visit had its number."""
IS_ENCOUNTER_EVENT = _IS_BOUNDARY | (_CODE == FATAL_DISCHARGE)
HAS_TIME_OF_DAY = (pl.col("time_kind") == INSTANT) & ~is_midnight(pl.col("local_time"))


def has_generated_id() -> pl.Expr:
    """Select the billing records whose `result_id` is their exported time, because they had none."""
    prefix = pl.col("result_id").str.split("/").list.first()
    return (_RULE.is_not_null() & (prefix == pl.col("subject_id").cast(pl.String))).fill_null(False)


def complete_visit_ids(stored: pl.DataFrame) -> pl.DataFrame:
    """For an OMOP visit, release 0.5.0 stored only `ENCOUNTER_ID`, and none with a fatal discharge."""
    is_visit = IS_ENCOUNTER_EVENT & ~pl.col("result_id").str.starts_with("Encounter/")
    if not stored.select((is_visit & pl.col(RECORD_ID).is_null()).any()).item():
        return stored
    exported_id = pl.coalesce(EXPORTED_ID, EXPORTED_ID.max().over("subject_id", "result_id", "time"))
    return stored.with_columns(pl.coalesce(RECORD_ID, pl.when(is_visit).then("visit/" + exported_id)))


def prepare_rows(rows: pl.DataFrame) -> pl.DataFrame:
    """Clear each `ENCOUNTER_ID` that no encounter or rule needs, and all `LINKED_IDS` but an encounter's."""
    # No record refers to a row of `visit_detail`, but two of one start need their identifiers.
    own_id = pl.coalesce(_ID, pl.col(RECORD_ID).str.replace("/", ":"))
    return rows.with_columns(
        pl.when(IS_ENCOUNTER_EVENT).then(own_id).when(_RULE.is_not_null()).then(_ID),
        pl.when(_CODE.is_in(START_CODES)).then(LINKED_IDS),
    )


def complete_earlier_rows(stored: pl.DataFrame) -> pl.DataFrame:
    """Release 0.5.0 stored neither the rule of a billing record, nor the exported time of a moved one."""
    is_earlier = _ID.is_not_null() & _RULE.is_null() & ~IS_ENCOUNTER_EVENT
    if not (stored[ENCOUNTER_ID].count() and stored.select(is_earlier.any()).item()):
        return stored
    end_time = pl.when(_CODE.is_in(_END_CODES)).then(_TIME).max().over(_KEY)
    is_moved = is_earlier & (end_time.is_null() | (end_time == _TIME) | (_TIME == OPEN_TIME))
    return stored.with_columns(
        pl.coalesce(_RULE, pl.when(is_earlier).then(pl.lit(AT_END))),
        pl.coalesce("original_time_kind", pl.when(is_moved).then(pl.lit(NO_TIME))),
    )


def restore_exported_rows(rows: pl.DataFrame) -> pl.DataFrame:
    """Give the stored billing records among `rows` the time and the `result_id` that their export had."""
    if not rows[ENCOUNTER_RULE].count():
        return rows
    has_time = pl.col("original_time_kind").ne_missing(NO_TIME)
    return rows.with_columns(
        *(pl.when(_IS_MOVED).then(f"original_{name}").otherwise(name).alias(name) for name in _TIME_COLUMNS),
        *(pl.when(False).then(f"original_{name}") for name in _TIME_COLUMNS),
        pl.when(~(has_generated_id() & has_time)).then("result_id"),
    )


def apply_encounter_times(
    stored: pl.DataFrame, removed: pl.DataFrame, rows: pl.DataFrame, history: ImportHistory
) -> tuple[pl.DataFrame, pl.Series, pl.DataFrame]:
    """Return `stored` and `rows` with their final times, and the `stored_index` of each row that has moved.

    `removed` has the rows that the export removes, which `stored` lacks.
    """
    if not (rows[ENCOUNTER_ID].count() or rows[ENCOUNTER_RULE].count() or removed[ENCOUNTER_ID].count()):
        return stored, stored["stored_index"].clear(), rows
    boundaries = stored.filter(_IS_BOUNDARY).drop_nulls(ENCOUNTER_ID)
    rows = _translate_visit_ids(boundaries, rows)
    changes = pl.concat(table.filter(_IS_BOUNDARY).select("subject_id") for table in (rows, removed))
    encounters = _list_encounters(boundaries, rows)
    rows = _delay_rows(rows, encounters)
    history.record_remark("not known until its encounter has ended", rows.filter(_IS_MOVED, time=OPEN_TIME))
    dependents = stored.drop_nulls(ENCOUNTER_RULE).join(changes, "subject_id", "semi")
    moved = _delay_rows(restore_exported_rows(dependents), encounters).join(
        dependents, ["stored_index", "time", "result_id"], "anti", nulls_equal=True
    )
    unmoved = stored.join(moved, "stored_index", "anti", maintain_order="left") if moved.height else stored
    return pl.concat([unmoved, moved]), moved["stored_index"], rows


def _translate_visit_ids(boundaries: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """An OMOP export may number its visits anew. A visit keeps the first identifier of its `result_id`."""
    visit_key = ["subject_id", "result_id"]
    old, new = (
        table.filter(_CODE.is_in(START_CODES))
        .drop_nulls(ENCOUNTER_ID)
        .sort("time")
        .select(*_KEY, "result_id")
        for table in (boundaries, rows)
    )
    old = old.select(*visit_key, EXPORTED_ID, stored_id=_ID)
    repeated = new.join(old.drop(ENCOUNTER_ID), visit_key, maintain_order="left_right")
    colliding = new.join(old, _KEY, "semi").with_columns(
        stored_id=pl.concat_str(_ID, "result_id", separator="/")
    )
    # By priority. A row without its visit refers to the last stored visit that had its identifier.
    tables = [new.join(old, new.columns), repeated, colliding, new.with_columns(stored_id=_ID), old.reverse()]
    ids = pl.concat(table.select(*_KEY, "stored_id") for table in tables).unique(_KEY, keep="first")
    rows = rows.join(ids, _KEY, "left", maintain_order="left")
    return rows.with_columns(pl.coalesce("stored_id", _ID).alias(ENCOUNTER_ID)).drop("stored_id")


def _list_encounters(boundaries: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """Return each encounter's start, kind and `LINKED_IDS`, and when it is billed as `_END_COLUMNS`."""
    events = pl.concat(
        table.filter(_IS_BOUNDARY).drop_nulls(ENCOUNTER_ID).select(*_KEY, "code", LINKED_IDS, *_TIME_COLUMNS)
        for table in (boundaries, rows)
    )
    starts = (
        events.filter(_CODE.is_in(START_CODES))
        .group_by(_KEY)
        .agg(
            pl.last(LINKED_IDS),
            start_time=_TIME.last(),
            has_time_of_day=HAS_TIME_OF_DAY.last(),
            is_stay=_CODE.eq(ENCOUNTER_CODES[HOSPITAL][0]).any(),
            is_ward=_CODE.is_in(_WARD_CODES).any(),
        )
    )
    ends = events.filter(_CODE.is_in(_END_CODES)).unique(_KEY, keep="last")
    ends = ends.select(*_KEY, pl.col(_TIME_COLUMNS).name.prefix("end_"))
    return _extend_nested_encounters(starts.join(ends, _KEY, "left"))


def _extend_nested_encounters(encounters: pl.DataFrame) -> pl.DataFrame:
    """An encounter within a stay is billed with that stay. A ward may begin shortly before it."""
    end_time = pl.col("end_time")
    stays = encounters.filter("is_stay").drop_nulls("start_time").sort("start_time", "end_time")
    # Of two visits with one start date, either may be the first.
    margin = pl.when("has_time_of_day").then(timedelta()).otherwise(timedelta(microseconds=1))
    rows = encounters.with_columns(
        inner_time=pl.when("is_ward").then(end_time).otherwise(pl.col("start_time") - margin)
    ).sort("inner_time")
    last_ending = stays.filter(end_time == end_time.cum_max().over("subject_id"))
    for table in (
        last_ending.select("subject_id", pl.col(_END_COLUMNS).name.suffix("_outer"), inner_time="start_time"),
        stays.select("subject_id", inner_time="start_time", is_outer_open=end_time.is_null()),
    ):
        rows = rows.join_asof(table, on="inner_time", by="subject_id", check_sortedness=False)
    is_waiting, is_nested = pl.col("is_ward") & "is_outer_open", pl.col("end_time_outer") > end_time
    return rows.with_columns(
        pl.when(is_waiting).then(None).when(is_nested).then(f"{name}_outer").otherwise(name).alias(name)
        for name in _END_COLUMNS
    ).select(encounters.columns)


def _link_encounters(rows: pl.DataFrame, encounters: pl.DataFrame) -> pl.DataFrame:
    """Clear the references that say nothing about a row's stay, and add those from an encounter to a row."""
    known = encounters.select(*_KEY, is_stored=True)
    is_absent = pl.col("is_stored").is_null() & ((_ID == "0") | ((_RULE == AFTER_START) & HAS_TIME_OF_DAY))
    rows = rows.join(known, _KEY, "left").with_columns(pl.when(~is_absent).then(_ID)).drop("is_stored")
    links = encounters.drop_nulls(LINKED_IDS).select(
        *_KEY, "start_time", "end_time", result_id=pl.col(LINKED_IDS).str.split(" ")
    )
    # A chronic condition is known from the first encounter that lists it, unless it was recorded before.
    listed = (
        rows.filter(_ID.is_null())
        .select("index", "subject_id", "result_id", "recorded_time")
        .join(links.explode("result_id"), ["subject_id", "result_id"])
        .sort("end_time", ENCOUNTER_ID, nulls_last=True)
        .unique("index", keep="first")
        .remove(pl.col("recorded_time") < pl.col("start_time"))
    )
    return rows.update(listed.select("index", ENCOUNTER_ID), on="index")


def _assign_stays(rows: pl.DataFrame, encounters: pl.DataFrame) -> pl.DataFrame:
    """Give a row without an encounter the last stay that began by the day of its entry, unless it ended."""
    stays = encounters.filter("is_stay").select(
        "subject_id", "start_time", "end_time", stay_id=_ID, start_day=pl.col("start_time").dt.truncate("1d")
    )
    assigned = (
        rows.filter(_ID.is_null(), _TIME.is_not_null())
        .with_columns(last_time=pl.max_horizontal("time", "recorded_time"))
        .sort("last_time")
        .join_asof(
            stays.drop_nulls("start_day").sort("start_time", "stay_id"),
            left_on="last_time",
            right_on="start_day",
            by="subject_id",
            check_sortedness=False,
        )
        .remove(pl.col("end_time") < pl.col("last_time"))
        .with_columns(pl.col("stay_id").alias(ENCOUNTER_ID))
    )
    return pl.concat([rows, assigned.select(rows.columns)]).drop_nulls(ENCOUNTER_ID)


def _delay_rows(rows: pl.DataFrame, encounters: pl.DataFrame) -> pl.DataFrame:
    """Move those of the exported `rows` that wait for their encounter's end."""
    rows = rows.with_row_index()
    billed = rows.drop_nulls(ENCOUNTER_RULE).select(
        "index", *_KEY, "result_id", _RULE, *_TIME_COLUMNS, recorded_time=KNOWN_END_TIME
    )
    linked = _assign_stays(_link_encounters(billed, encounters), encounters)
    is_charted = HAS_TIME_OF_DAY & (pl.col("start_time") < _TIME).fill_null(False)
    waiting = linked.join(encounters, _KEY, "left").remove((_RULE == AFTER_START) & is_charted)
    ends = waiting.select(
        "index",
        "end_utc_offset_seconds",
        pl.col("end_time", "end_local_time").fill_null(OPEN_TIME),
        pl.col("end_time_kind").fill_null(INSTANT),
    )
    is_waiting = pl.col("end_time").is_not_null()
    is_moved = is_waiting & (pl.col("end_time") > _TIME).fill_null(True)
    # The time as exported stays the key of a row that has no other.
    key = pl.concat_str("subject_id", "local_time", "text_value", separator="/", ignore_nulls=True)
    return (
        rows.join(ends, "index", "left", maintain_order="left")
        .with_columns(
            *(pl.when(is_moved).then(f"end_{name}").otherwise(name).alias(name) for name in _TIME_COLUMNS),
            *(pl.when(is_moved).then(name).alias(f"original_{name}") for name in _TIME_COLUMNS),
            pl.coalesce("result_id", pl.when(is_waiting).then(key)),
        )
        .drop(ends.columns)
    )
