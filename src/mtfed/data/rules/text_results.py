"""Turning the results that MEDS stores only as `text_value` into events with codes of their own."""

import re
from collections.abc import Iterable

import polars as pl

from mtfed.data.rules.codes import CodeMatcher, apply_mapping, has_verified_time
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.result_words import is_result_word, is_unflagged_word
from mtfed.data.scaling import SENTINELS
from mtfed.data.sources.csv.numbers import PAIR_PATTERN, SCORE_PATTERN
from mtfed.data.vocabulary import normalize_code, normalize_spelling

SECOND_VALUE_SUFFIX = "//SECOND_VALUE"
_MAXIMUM_CATEGORY_LENGTH = 128
_DATE_OR_IDENTIFIER = r"\S*\d{4}\S*(?:\s+\d\d?:\d\d\S*)?"
_MEASUREMENT = r"^(?:[<>≤≥]=?\s*)?1\s*:\s*\d+$|^[<>≤≥]=?\s*\d+"
"""A titer or a colony count, whose digits are the result."""
_TERMINOLOGY_CODE = r"^(?:[[:alnum:]]{4,7}|[[:alpha:]]\d[[:alnum:]]\.[[:alnum:]]{4}|\d{4,5}-\d)$"
"""A whole text that is a code of ICD, CPT or LOINC, such as I5023, H40.1131 or 2160-0."""
NUMERIC_CODE_PATTERN = r"^(?:\d{3,5}|\d{2,3}\.\d{1,2})$"
"""A code of ICD-9 or CPT, which the import also reads as a number."""
UNPADDED_CODE_PATTERN = r"^\d{1,5}(?:\.\d{1,2})?$"
"""Such a code, which may have lost its leading zeros."""
_TERMINOLOGY_WORD = (
    r"diagnos[ie]s|diag|dx|icd|cpt|hcpcs|drg|proc(?:edure)?[\W_]?code|诊断|(?:手术|疾病)[编代]码"
)
_QUALIFIER = (
    r"[\W_]|(?<![\d.])\d\d?(?!\d)|code|cd|cm|proc(?:edure)?|primary|principal|secondary|main|other|final"
    r"|admi(?:t|tting|ssion)|discharge|hospital|主要|次要|其他|入院|出院|[编代]码"
)
_TERMINOLOGY_FIELD = re.compile(rf"(?=.*(?:{_TERMINOLOGY_WORD}))(?:{_TERMINOLOGY_WORD}|{_QUALIFIER}){{1,16}}")
_BOUND = r"[<>≤≥≦≧\uff1c\uff1e]=?\s*-?\d"
_BOUND_FACTOR = 1 + 1e-6
_FINDING = r"^(positive|negative|not detected|detected|non-?reactive|reactive|阳性|阴性)(?:[\s\p{P}]|$)"


def list_terminology_fields(codes: Iterable[str], mapping: CodeMapping) -> list[str]:
    """List the local `codes` whose mapped name, such as `DIAGNOSIS` or `icd9_code`, names no quantity."""
    return [
        code
        for code in codes
        if _TERMINOLOGY_FIELD.fullmatch(normalize_code(_get_mapped_code(code, mapping)))
    ]


def _get_mapped_code(code: str, mapping: CodeMapping) -> str:
    return mapping.renamed_codes.get(mapping.get_key(code), code) or ""


def list_coded_fields(batches: Iterable[pl.DataFrame], fields: list[str]) -> list[str]:
    """List the terminology `fields` with a result such as 428.0. One without may be a flag or a count."""
    is_numeric_code = pl.col("text_value").str.contains(NUMERIC_CODE_PATTERN) & pl.col("unit").is_null()
    tables = (events.filter(pl.col("code").is_in(fields), is_numeric_code) for events in batches)
    return sorted({code for table in tables for code in table["code"].unique()}) if fields else []


def derive_text_events(
    events: pl.DataFrame, mapping: CodeMapping, matcher: CodeMatcher | None
) -> pl.DataFrame:
    """Return `SEX//F` for a `SEX` of `F`, and the second number of a pair such as 120/80, after `mapping`.

    A derived code without a line of its own follows the line of the code that it extends. A text that
    has a number gives its code only if the mapping or the schema of `matcher` has that code.
    """
    text, suffix = pl.col("text_value").str.strip_chars(), pl.col("suffix")
    second_value = text.str.extract(f"(?i)^{PAIR_PATTERN}$", 2).cast(pl.Float32, strict=False)
    result = text.str.replace_all(_DATE_OR_IDENTIFIER, "").str.strip_chars(" ,;:")
    is_result = text.str.contains(_MEASUREMENT) | text.str.contains(_TERMINOLOGY_CODE)
    result = pl.when(text.str.contains(r"\d{4}") & ~is_result).then(result).otherwise(text)
    # A longer text is a note, of which only a leading finding is kept.
    is_note = result.str.len_chars() > _MAXIMUM_CATEGORY_LENGTH
    category = pl.when(is_note).then(text.str.extract(f"(?i){_FINDING}")).otherwise(result)
    has_number = pl.col("numeric_value").is_not_null()
    local_codes = events.drop_nulls("text_value")["code"].unique()
    spellings = set(map(normalize_spelling, matcher.categorical_codes if matcher else ()))
    categorical_codes = [
        code for code in local_codes if normalize_spelling(_get_mapped_code(code, mapping)) in spellings
    ]
    is_field = pl.col("code").is_in(list_terminology_fields(local_codes, mapping))
    is_category = ~has_number | is_result_word(text) | pl.col("code").is_in(categorical_codes)
    is_category = (is_category | (is_field & text.str.contains(UNPADDED_CODE_PATTERN))) & (category != "")
    derived = (
        events.drop_nulls("text_value")
        .with_columns(
            is_required=~has_number | second_value.is_not_null(),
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
        is_required=pl.col("is_required") | has_line,
        code=pl.when(has_line).then(full_code).otherwise("code"),
        suffix=pl.when(has_line).then(pl.lit("")).otherwise(suffix),
    )
    derived = derived.with_columns(pl.col("has_verified_time") | has_verified_time(derived, mapping))
    derived = apply_mapping(derived, mapping).with_columns(code=full_code)
    optional_codes = derived.remove(pl.col("is_required"))["code"].unique()
    codes = [code for code in optional_codes if matcher and matcher.find_index(code) is not None]
    return derived.filter(pl.col("is_required") | pl.col("code").is_in(codes)).drop("suffix", "is_required")


def remove_category_numbers(events: pl.DataFrame, mapping: CodeMapping, matcher: CodeMatcher) -> pl.DataFrame:
    """Remove the numbers of a code's low scores or flagged words if the schema has such a text as a code.

    Releases up to 0.4.2 read no number from them, so the scaling and the weights of that code exclude them.
    """
    text = pl.col("text_value")
    parts = [spec.code.rpartition("//")[::2] for spec in matcher.features]
    categories = pl.DataFrame(parts, {"code": pl.String, "text_value": pl.String}, orient="row")
    for is_category in (
        text.str.contains(f"^{SCORE_PATTERN}$"),
        is_result_word(text) & ~is_unflagged_word(text),
    ):
        if spellings := set(map(normalize_spelling, categories.filter(is_category)["code"])):
            local_codes = events["code"].unique()
            codes = [
                code
                for code in local_codes
                if normalize_spelling(_get_mapped_code(code, mapping)) in spellings
            ]
            is_removed = is_category & pl.col("code").is_in(codes)
            events = events.with_columns(
                numeric_value=pl.when(is_removed).then(None).otherwise("numeric_value")
            )
    return events


def separate_bounds(events: pl.DataFrame) -> pl.DataFrame:
    """Move a result such as `>999` slightly off its number, which would otherwise be a sentinel."""
    value = pl.col("numeric_value")
    is_bound = value.is_in(list(map(float, SENTINELS))) & pl.col("text_value").str.contains(_BOUND)
    return events.with_columns(pl.when(is_bound).then(value * _BOUND_FACTOR).otherwise(value))
