"""What the text of a result states: a word, a category, a bound, or the second number of a pair."""

import re

import polars as pl

from mtfed.data.rules.result_words import is_flagged_word, select_word_class, select_word_number
from mtfed.data.sources.csv.numbers import PAIR_PATTERN, SCORE_PATTERN
from mtfed.data.vocabulary import normalize_code

SECOND_VALUE_SUFFIX = "//SECOND_VALUE"
_MAXIMUM_CATEGORY_LENGTH = 128
_DATE_OR_IDENTIFIER = r"\S*\d{4}\S*(?:\s+\d\d?:\d\d\S*)?"
_MEASUREMENT = r"^(?:[<>≤≥]=?\s*)?1\s*:\s*\d+$|^[<>≤≥]=?\s*\d+"
"""A titer or a colony count, whose digits are the result."""
_TERMINOLOGY_CODE = (
    r"^(?:[[:alnum:]]{4,7}|[[:alpha:]]\d[[:alnum:]]\.[[:alnum:]]{4}|\d{4,5}-\d|[\w.:-]+[^\W_]//[\w.-]+)$"
)
"""A whole text that is a code, such as I5023, H40.1131, 2160-0 or SNOMED//3092008."""
NUMERIC_CODE_PATTERN = r"^(?:\d{3,5}|\d{2,3}\.\d{1,2})$"
"""A code of ICD-9 or CPT, which the import also reads as a number."""
_TERMINOLOGY_WORD = (
    r"diagnos[ie]s|diag|dx|icd|cpt|hcpcs|drg|proc(?:edure)?[\W_]?code|诊断|(?:手术|疾病)[编代]码"
)
_QUALIFIER = (
    r"[\W_]|(?<![\d.])\d\d?(?!\d)|code|cd|cm|proc(?:edure)?|primary|principal|secondary|main|other|final"
    r"|admi(?:t|tting|ssion)|discharge|hospital|主要|次要|其他|入院|出院|[编代]码"
)
_TERMINOLOGY_FIELD = re.compile(rf"(?=.*(?:{_TERMINOLOGY_WORD}))(?:{_TERMINOLOGY_WORD}|{_QUALIFIER}){{1,16}}")
_BOUND = r"[<>≤≥≦≧\uff1c\uff1e]=?\s*(-?\d+(?:\.\d+)?)"
_FINDING = r"^(positive|negative|not detected|detected|non-?reactive|reactive|阳性|阴性)(?:[\s\p{P}]|$)"


def is_terminology_field(code: str) -> bool:
    """Decide whether `code`, such as `DIAGNOSIS` or `icd9_code`, names no quantity."""
    return bool(_TERMINOLOGY_FIELD.fullmatch(normalize_code(code)))


def is_score(text: pl.Expr) -> pl.Expr:
    return text.str.contains(f"^{SCORE_PATTERN}$")


def normalize_number_text(text: pl.Expr) -> pl.Expr:
    """Spell a number such as 401,9 as a code of a terminology."""
    return text.str.normalize("NFKC").str.strip_chars().str.replace(r"^(\d+),(\d\d?)$", "$1.$2")


def parse_texts(texts: pl.Series) -> pl.DataFrame:
    """Return `text_value` and what it states, for each distinct one of `texts`.

    `suffix` extends the event's code, as `//F` does for a `SEX` of `f`.
    """
    text = pl.col("text_value").str.strip_chars()
    second_value = text.str.extract(f"(?i)^{PAIR_PATTERN}$", 2).cast(pl.Float32, strict=False)
    result = text.str.replace_all(_DATE_OR_IDENTIFIER, "").str.strip_chars(" ,;:")
    is_result = text.str.contains(_MEASUREMENT) | text.str.contains(_TERMINOLOGY_CODE)
    result = pl.when(text.str.contains(r"\d{4}") & ~is_result).then(result).otherwise(text)
    # A longer text is a note, of which only a leading finding is kept.
    is_note = result.str.len_chars() > _MAXIMUM_CATEGORY_LENGTH
    category = pl.when(is_note).then(text.str.extract(f"(?i){_FINDING}")).otherwise(result)
    return (
        texts.drop_nulls()
        .unique()
        .to_frame("text_value")
        .with_columns(
            word_number=select_word_number(text),
            word_class=select_word_class(text),
            is_flagged_word=is_flagged_word(text),
            is_score=is_score(text),
            bound=text.str.extract(_BOUND).cast(pl.Float32, strict=False),
            second_value=second_value,
            category_suffix=pl.when(category != "").then("//" + category.str.to_uppercase()),
        )
    )
