"""Turning the results that MEDS stores only as `text_value` into events with codes of their own."""

import polars as pl

from mtfed.data.codes import apply_mapping
from mtfed.data.csv_input.numbers import PAIR_PATTERN
from mtfed.data.mapping import CodeMapping

SECOND_VALUE_SUFFIX = "//SECOND_VALUE"
_MAXIMUM_CATEGORY_LENGTH = 128
_DATE_OR_IDENTIFIER = r"\S*\d{4}\S*(?:\s+\d\d?:\d\d\S*)?"
_MEASUREMENT = r"^(?:[<>≤≥]=?\s*)?1\s*:\s*\d+$|^[<>≤≥]=?\s*\d+"
"""A titer or a colony count, whose digits are the result."""
_TERMINOLOGY_CODE = r"^(?:[[:alnum:]]{4,7}|[[:alpha:]]\d[[:alnum:]]\.[[:alnum:]]{4}|\d{4,5}-\d)$"
"""A whole text that is a code of ICD, CPT or LOINC, such as I5023, H40.1131 or 2160-0."""
_FINDING = r"^(positive|negative|not detected|detected|non-?reactive|reactive|阳性|阴性)(?:[\s\p{P}]|$)"


def derive_text_events(events: pl.DataFrame, mapping: CodeMapping) -> pl.DataFrame:
    """Return `SEX//F` for a `SEX` of `F`, and the second number of a pair such as 120/80, after `mapping`.

    A derived code without a line of its own follows the line of the code that it extends.
    """
    text, suffix = pl.col("text_value").str.strip_chars(), pl.col("suffix")
    second_value = text.str.extract(f"(?i)^{PAIR_PATTERN}$", 2).cast(pl.Float32, strict=False)
    result = text.str.replace_all(_DATE_OR_IDENTIFIER, "").str.strip_chars(" ,;:")
    is_result = text.str.contains(_MEASUREMENT) | text.str.contains(_TERMINOLOGY_CODE)
    result = pl.when(text.str.contains(r"\d{4}") & ~is_result).then(result).otherwise(text)
    # A longer text is a note, of which only a leading finding is kept.
    is_note = result.str.len_chars() > _MAXIMUM_CATEGORY_LENGTH
    category = pl.when(is_note).then(text.str.extract(f"(?i){_FINDING}")).otherwise(result)
    is_category = pl.col("numeric_value").fill_nan(None).is_null() & (category != "")
    derived = (
        events.drop_nulls("text_value")
        .with_columns(
            numeric_value=second_value,
            unit=pl.when(second_value.is_not_null()).then("unit"),
            suffix=pl.when(second_value.is_not_null())
            .then(pl.lit(SECOND_VALUE_SUFFIX))
            .when(is_category)
            .then("//" + category.str.to_uppercase()),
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
