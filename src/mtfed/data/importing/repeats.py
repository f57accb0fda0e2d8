"""Completing an imported event from the stored one that it repeats, so that it erases nothing."""

import polars as pl

from mtfed.data.rules.dates import is_date
from mtfed.data.rules.local_times import OFFSET_COLUMN
from mtfed.data.rules.result_words import is_result_word
from mtfed.data.sources.csv.numbers import parse_number, split_result


def complete_repeated_rows(rows: pl.DataFrame, stored: pl.DataFrame, *, is_imported: bool) -> pl.DataFrame:
    """`is_imported` states that `mtfed` created the directory. A repeat then adds the number of a text, which
    an earlier release may not have read."""
    rows = _complete_texts(_adopt_stored_dates(rows, stored), stored)
    return _complete_units(rows if is_imported else _keep_text_results(rows, stored), stored)


def _adopt_stored_dates(rows: pl.DataFrame, stored: pl.DataFrame) -> pl.DataFrame:
    """Keep a date in UTC if its subject and code have it so in `stored`, so that a repeated row is equal."""
    key = ["subject_id", "code", "local_time"]
    dates = rows.with_row_index().filter("is_date", pl.col("time") != pl.col("local_time"))
    dates = dates.join(stored.select(*key[:2], local_time="time"), key, "semi")
    is_adopted = pl.int_range(pl.len()).is_in(dates["index"].implode())
    return rows.with_columns(
        pl.when(~is_adopted).then(OFFSET_COLUMN),
        time=pl.when(is_adopted).then("local_time").otherwise("time"),
    )


def _complete_units(rows: pl.DataFrame, stored: pl.DataFrame) -> pl.DataFrame:
    """Give a result without a unit the unit of the equal stored result, which it would otherwise erase."""
    key = ["subject_id", "time", "code", "numeric_value"]
    units = stored.drop_nulls("unit").select(*key, stored_unit="unit").unique(key, keep="first")
    rows = rows.join(units, key, "left", nulls_equal=True, maintain_order="left")
    return rows.with_columns(unit=pl.coalesce("unit", "stored_unit")).drop("stored_unit")


def _join_repeats(rows: pl.DataFrame, stored: pl.DataFrame, column: str) -> pl.DataFrame:
    """Pair the `index` of `rows` with the `stored` texts of their subject, code, time and `column`."""
    local_time, key = pl.col("local_time"), ["subject_id", "code", "time", column]
    date_or_time = pl.when(is_date(local_time)).then(local_time.dt.truncate("1d")).otherwise("time")
    stored = stored.drop_nulls("text_value").unique(maintain_order=True)
    stored = stored.with_columns(text="text_value", stored_text="text_value", stored_unit="unit")
    return pl.concat(
        rows.with_columns(time=time)
        .join(stored.with_columns(time=time), key, maintain_order="left_right")
        .select("index", "text", "stored_text", "stored_unit")
        for time in (pl.col("time"), date_or_time)
    )


def _attach_repeats(rows: pl.DataFrame, pairs: pl.DataFrame) -> pl.DataFrame:
    pairs = pairs.drop("text").unique("index", keep="first")
    return rows.with_row_index().join(pairs, "index", "left", maintain_order="left")


def _complete_texts(rows: pl.DataFrame, stored: pl.DataFrame) -> pl.DataFrame:
    """Give a number without a text that of the equal stored result, such as `Oriented` beside 5.

    A text that gives the number, such as `<5`, is kept only if the row's cell `text` repeats it.
    """
    text, cell = pl.col("stored_text"), pl.col("text")
    pairs = _join_repeats(
        rows.with_row_index().filter(pl.col("text_value").is_null()), stored, "numeric_value"
    )
    texts = pairs["stored_text"].unique()
    descriptions = [other for other in texts if parse_number(split_result(other).number) == (None, None)]
    pairs = pairs.filter((text == cell) | (text.is_in(descriptions) & ~is_result_word(text) & (cell == "")))
    return _attach_repeats(rows, pairs).with_columns(pl.coalesce("text_value", text)).select(rows.columns)


def _keep_text_results(rows: pl.DataFrame, stored: pl.DataFrame) -> pl.DataFrame:
    """Read no number or unit from a cell `text` that repeats a stored result without a number."""
    value, text = pl.col("numeric_value"), pl.col("stored_text")
    candidates = rows.with_row_index().filter(pl.col("value_column") == "text_value")
    pairs = _join_repeats(candidates, stored.filter(value.fill_nan(None).is_null()), "text")
    results = {"numeric_value": None, "text_value": text, "unit": pl.col("stored_unit")}
    columns = (pl.when(text.is_null()).then(name).otherwise(result) for name, result in results.items())
    return _attach_repeats(rows, pairs).with_columns(columns).select(rows.columns)
