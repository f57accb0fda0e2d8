"""Results such as `yes` and `negative`, which stand for 1 and 0."""

import enum
import math
import re
from collections.abc import Mapping

import polars as pl

from mtfed.data.rules.mapping import MappingRule
from mtfed.data.rules.unit_names import is_known_unit
from mtfed.protocol.definition import FeatureSpec

BOOLEAN_UNIT = "yes/no"
"""The unit of a number that was read from a word."""
BOOLEAN_WORDS = {
    **dict.fromkeys(["true", "t", "yes", "y", "是"], 1.0),
    **dict.fromkeys(["false", "f", "no", "n", "否"], 0.0),
}
RESULT_WORDS = BOOLEAN_WORDS | {
    **dict.fromkeys(["positive", "pos", "detected", "reactive", "present", "阳性", "有"], 1.0),
    **dict.fromkeys(["negative", "neg", "not detected", "nonreactive", "non-reactive", "阴性"], 0.0),
    **dict.fromkeys(["absent", "none", "无"], 0.0),
}
_WORD_FLAG = (
    r"^[↑↓▲▼*!]+\s*|\s*(?:[↑↓▲▼*!]+|[(\[\uff08](?:aa?|h|n|abn|(?:ab)?normal|critical|[-+*!])[)\]\uff09])$"
)
"""A laboratory's mark on a word, as in `Positive (A)`."""
_SEX_CODE = re.compile(r"^(?!.*(?:male|男|女)).*(?:sex|gender|性别)", re.IGNORECASE)
"""A code such as `gender_male` is a flag."""
_MAXIMUM_FLAG_STD = 0.6
"""A flag has at most 0.5, before rounding."""
_FLAG_STD_TOLERANCE = 0.02
_MAXIMUM_SEX_RATIO = 4
"""Of F to M, for a code that `_SEX_CODE` does not match. A rarer M is the letter for a missing result."""


class Words(enum.IntFlag):
    """The classes of result words. A code's words have numbers if their classes are in its mask."""

    PLAIN = 1
    YES_NO_LETTER = 2
    TRUE_LETTER = 4
    FALSE_LETTER = 8
    """It may also be a sex."""
    NONE = 16
    PYTHON_NONE = 32
    """Python writes `None` for an event without a value."""


NO_WORDS = Words(0)
AMBIGUOUS_WORDS = Words.TRUE_LETTER | Words.FALSE_LETTER | Words.NONE
UNAMBIGUOUS_WORDS = Words.PLAIN | Words.YES_NO_LETTER | Words.TRUE_LETTER
FLAG_WORDS = UNAMBIGUOUS_WORDS | AMBIGUOUS_WORDS
NONE_WORDS = Words.NONE | Words.PYTHON_NONE
ALL_WORDS = FLAG_WORDS | NONE_WORDS
_CLASSES = dict.fromkeys(RESULT_WORDS, Words.PLAIN) | {
    **dict.fromkeys("yn", Words.YES_NO_LETTER),
    "t": Words.TRUE_LETTER,
    "f": Words.FALSE_LETTER,
    "none": Words.NONE,
}


def normalize_word(text: pl.Expr) -> pl.Expr:
    return text.str.strip_chars().str.to_lowercase().str.replace_all(_WORD_FLAG, "")


def is_result_word(text: pl.Expr) -> pl.Expr:
    return normalize_word(text).is_in(list(RESULT_WORDS))


def is_flagged_word(text: pl.Expr) -> pl.Expr:
    return is_result_word(text) & ~text.str.strip_chars().str.to_lowercase().is_in(list(RESULT_WORDS))


def select_word_number(text: pl.Expr) -> pl.Expr:
    return normalize_word(text).replace_strict(RESULT_WORDS, default=None, return_dtype=pl.Float32)


def select_word_class(text: pl.Expr) -> pl.Expr:
    classes = {word: int(word_class) for word, word_class in _CLASSES.items()}
    word_class = normalize_word(text).replace_strict(classes, default=0, return_dtype=pl.UInt8)
    return pl.when(text == "None").then(pl.lit(int(Words.PYTHON_NONE), pl.UInt8)).otherwise(word_class)


def is_sex_code(code: str) -> bool:
    return bool(_SEX_CODE.search(code))


def is_declared_flag(rule: MappingRule, spec: FeatureSpec) -> bool:
    return spec.unit == BOOLEAN_UNIT or (rule.is_conversion and (rule.factor, rule.offset) == (1, 0))


def find_schema_words(spec: FeatureSpec, rule: MappingRule, *, is_category: bool) -> tuple[Words, bool]:
    """Return the words that have numbers under `spec`, and whether that holds even beside measurements.

    Without a `kind`, the scaling decides. `is_category` then states that the code has letters that are
    categories, such as a sex.
    """
    if spec.kind:
        return FLAG_WORDS if spec.kind in ("flag", "occurrence") else NO_WORDS, True
    words = UNAMBIGUOUS_WORDS if is_category else FLAG_WORDS
    if is_sex_code(spec.code):
        words = Words.PLAIN if spec.mean is None else UNAMBIGUOUS_WORDS
    if spec.unit == BOOLEAN_UNIT or spec.mean is None or spec.std is None or rule.offset:
        return words, spec.unit == BOOLEAN_UNIT
    mean, std = spec.mean / rule.factor, spec.std / abs(rule.factor)
    has_unit = is_known_unit(spec.unit or "")
    if not 0 <= mean <= 1 or (has_unit and 0 < mean < 1 and std > _MAXIMUM_FLAG_STD):
        return NO_WORDS, True
    return words, not has_unit and abs(std - math.sqrt(mean * (1 - mean))) < _FLAG_STD_TOLERANCE


def find_cohort_words(code: str, counts: Mapping[str, int]) -> Words:
    """Return the words that have numbers in a new schema. `counts` has those of `code`, and the letter m."""
    false_count, male_count = counts.get("f", 0), counts.get("m", 0)
    # A sex may have a few T or N. In yes and no, it is the other letters that are rare.
    is_sex = false_count > 0 and male_count >= max(counts.get("t", 0) + counts.get("y", 0), 1)
    is_sex &= is_sex_code(code) or false_count <= _MAXIMUM_SEX_RATIO * male_count
    words = Words.PLAIN if is_sex else UNAMBIGUOUS_WORDS
    if "t" in counts and not is_sex:
        words |= Words.FALSE_LETTER
    if {RESULT_WORDS[word] for word in counts if word != "none" and _CLASSES.get(word, 0) & words} == {1}:
        words |= NONE_WORDS
    return words
