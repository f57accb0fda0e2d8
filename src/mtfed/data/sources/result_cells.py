"""Turning the cells `value`, `text` and `unit` of a row into the facts of its result."""

from collections.abc import Iterable, Sequence

import polars as pl

from mtfed.data.importing.records import FileSummary
from mtfed.data.rules.unit_names import is_volume_unit
from mtfed.data.sources.cells import ValueParser, is_missing, parse_result
from mtfed.data.vocabulary import normalize_code

LITER_PATTERN = r"\d\s*[lL]$"
FLAG_OR_LITERS = "L or low"
"""It stands for the unit of a result such as `1.5 L`, until its code's other units have decided."""

_PLAIN_NUMBER = r"^[-+]?(?:\d+(?:[.,]\d*)?|[.,]\d+)$"
_VALUE, _TEXT = pl.col("value"), pl.col("text")


def parse_results(frame: pl.DataFrame, values: ValueParser, summary: FileSummary) -> pl.DataFrame:
    """`frame` also has each row's `line`, and its code as `name`."""
    is_text = is_missing(_VALUE) & (_TEXT != "")
    frame = frame.with_columns(value=pl.when(is_text).then(_TEXT).otherwise(_VALUE), is_text=is_text)
    frame = values.parse_values(frame, "numeric_value", parse_result)
    if frame["is_text"].any():  # A text such as 0389 is a code.
        is_code = pl.col("is_text") & _VALUE.str.contains(r"^0\d")
        frame = frame.with_columns(pl.when(~is_code).then(pl.col("number_0", "number_1")))
    values.observe_values(summary, frame)
    may_be_liters = pl.col("is_flagged") & _VALUE.str.contains(LITER_PATTERN)
    is_annotated = pl.col("is_bound") | pl.col("is_flagged") | pl.col("value_unit").is_not_null()
    return frame.with_columns(
        unit=pl.coalesce("value_unit", "unit", pl.when(may_be_liters).then(pl.lit(FLAG_OR_LITERS))),
        is_plain=~is_annotated & ~_VALUE.str.contains("/", literal=True),
    )


def select_result_facts(number: pl.Expr, liter_codes: Sequence[str]) -> dict[str, pl.Expr]:
    """Return the facts of a result of `parse_results`. `number` is that of its `ValueParser`."""
    is_plain = pl.col("is_plain") & number.is_not_null()
    has_value = ~is_missing(_VALUE) | (_VALUE.str.to_lowercase() == "none")
    is_spelling = _TEXT.str.contains(_PLAIN_NUMBER) & (
        _TEXT.str.replace(",", ".").cast(pl.Float32, strict=False) == number
    )
    text = pl.when(~is_missing(_TEXT), _TEXT != _VALUE, ~is_spelling.fill_null(False)).then(_TEXT)
    return {
        "numeric_value": number,
        "text_value": pl.when(is_plain).then(text).when(has_value).then(_VALUE),
        "number_text": pl.when(is_plain).then(pl.when(is_spelling).then(_TEXT).otherwise(_VALUE)),
        "unit": select_unit("name", liter_codes, otherwise=None),
    }


def list_liter_codes(candidates: Iterable[str], units: Iterable[tuple[str, str]]) -> list[str]:
    """`1.5 L` is in liters if its code has other volumes. `units` are pairs of code and unit."""
    volume_codes = {normalize_code(code) for code, unit in units if is_volume_unit(unit)}
    return [code for code in candidates if normalize_code(code) in volume_codes]


def select_unit(code_column: str, liter_codes: Sequence[str], *, otherwise: str | None) -> pl.Expr:
    unit = pl.when(pl.col(code_column).is_in(liter_codes)).then(pl.lit("L")).otherwise(pl.lit(otherwise))
    return pl.when(pl.col("unit") == FLAG_OR_LITERS).then(unit).otherwise("unit")
