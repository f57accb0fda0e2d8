"""Turning the results that MEDS stores only as `text_value` into events with codes of their own."""

import polars as pl

from mtfed.data.codes import apply_mapping
from mtfed.data.csv_input.numbers import PAIR_PATTERN
from mtfed.data.mapping import CodeMapping

SECOND_VALUE_SUFFIX = "//SECOND_VALUE"
_MAXIMUM_CATEGORY_LENGTH = 32


def derive_text_events(events: pl.DataFrame, mapping: CodeMapping) -> pl.DataFrame:
    """Return `SEX//F` for a `SEX` of `F`, and the second number of a pair such as 120/80, after `mapping`.

    A derived code without a line of its own follows the line of the code that it extends.
    """
    text, suffix = pl.col("text_value").str.strip_chars(), pl.col("suffix")
    second_value = text.str.extract(f"(?i)^{PAIR_PATTERN}$", 2).cast(pl.Float32, strict=False)
    # A longer text is a note, and four digits are part of an identifier or a date.
    is_category = (
        pl.col("numeric_value").fill_nan(None).is_null()
        & text.str.len_chars().is_between(1, _MAXIMUM_CATEGORY_LENGTH)
        & ~text.str.contains(r"\d{4}")
    )
    derived = (
        events.drop_nulls("text_value")
        .with_columns(
            numeric_value=second_value,
            unit=pl.when(second_value.is_not_null()).then("unit"),
            suffix=pl.when(second_value.is_not_null())
            .then(pl.lit(SECOND_VALUE_SUFFIX))
            .when(is_category)
            .then("//" + text.str.to_uppercase()),
        )
        .drop_nulls("suffix")
    )
    full_code = pl.col("code") + suffix
    keys = derived.select(full_code, "unit").unique()
    has_line = full_code.is_in([code for code, unit in keys.iter_rows() if mapping.find_rule(code, unit)])
    derived = derived.with_columns(
        code=pl.when(has_line).then(full_code).otherwise("code"),
        suffix=pl.when(has_line).then(pl.lit("")).otherwise(suffix),
    )
    return apply_mapping(derived, mapping).with_columns(code=full_code).drop("suffix")
