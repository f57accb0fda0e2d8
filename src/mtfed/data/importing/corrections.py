"""Deciding which stored event an imported one corrects."""

import polars as pl

from mtfed.data.dates import is_date, is_midnight, survey_times
from mtfed.protocol.errors import DataError

_RESULT = pl.coalesce("text_value", pl.col("numeric_value").cast(pl.String))


def create_event_key(stored: pl.DataFrame, rows: pl.DataFrame, dated_results: str | None) -> list[pl.Expr]:
    """Return the key by which `rows` replace `stored` events. Both have `local_time`.

    A time identifies a result, but one date can have several. Raise `DataError` if a result may correct a
    stored one of its date or add to it, and `dated_results` does not say which.
    """
    time, code = pl.col("local_time"), pl.col("code")
    columns = ["subject_id", "code", "local_time"]
    events = pl.concat(
        [stored.select(columns), rows.select(columns)] if stored.height else [rows[:0][columns]]
    )
    # Release 0.2.0 and other tools store a date as 00:00, but an hourly series has a real 00:00.
    kinds = events.group_by("code").agg(
        is_dated=is_date(time).all() | (is_date(time) & ~is_midnight(time)).any()
    )
    date_codes = [*kinds.filter("is_dated")["code"], *survey_times([events]).date_codes]
    is_dated = is_date(time) & code.is_in(date_codes)
    key = [
        pl.col("subject_id"),
        code,
        pl.when(is_dated).then(time.dt.date()),
        pl.when(~is_dated).then("time"),
    ]
    if dated_results is None:
        day_key = ["subject_id", "code", "date"]
        old, new = (
            table.filter(is_dated).with_columns(date=time.dt.date(), result=_RESULT).drop_nulls("result")
            for table in (stored, rows)
        )
        absent = old.join(new, [*day_key, "result"], "anti")
        conflicts = new.join(old, [*day_key, "result"], "anti").join(absent, day_key, "semi")
        if conflicts.height:
            path, line_number, name = conflicts.sort("path", "line").select("path", "line", "code").row(0)
            raise DataError(
                f"{path}, line {line_number} has a result of {name!r} with only a date, and another one is "
                "stored for that subject and date. Pass --dated-results replace if an export has all of a "
                "date's results of a code, or --dated-results add if it has only new ones"
            )
    return key if dated_results == "replace" else [*key, pl.when(is_dated).then(_RESULT)]
