"""Results such as `yes` and `negative`, which stand for 1 and 0."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable

import polars as pl

from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.mapping import CodeMapping, MappingRule
from mtfed.data.rules.unit_names import is_known_unit
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError

BOOLEAN_UNIT = "yes/no"
"""The unit of a number that was read from `text_value`. No schema of release 0.2.0 or earlier has it."""
BOOLEAN_WORDS = {
    **dict.fromkeys(["true", "t", "yes", "y", "是"], 1.0),
    **dict.fromkeys(["false", "f", "no", "n", "否"], 0.0),
}
_RESULT_WORDS = BOOLEAN_WORDS | {
    **dict.fromkeys(["positive", "pos", "detected", "reactive", "present", "阳性", "有"], 1.0),
    **dict.fromkeys(["negative", "neg", "not detected", "nonreactive", "non-reactive", "阴性"], 0.0),
    **dict.fromkeys(["absent", "none", "无"], 0.0),
}
_AMBIGUOUS_WORDS = {"t", "f", "none"}
_WORD_FLAG = (
    r"^[↑↓▲▼*!]+\s*|\s*(?:[↑↓▲▼*!]+|[(\[\uff08](?:aa?|h|n|abn|(?:ab)?normal|critical|[-+*!])[)\]\uff09])$"
)
"""A laboratory's mark on a word, as in `Positive (A)`."""
_SEX_CODE = re.compile(r"sex|gender|性别", re.IGNORECASE)
_MAXIMUM_FLAG_STD = 0.6
"""A flag has at most 0.5, before rounding."""
_MAXIMUM_FLAG_QUANTITY_COUNT = 3
_FLAG_STD_TOLERANCE = 0.02
_MINIMUM_MEASUREMENT_RATIO = 0.05
"""Of quantities to words."""
_MAXIMUM_SEX_RATIO = 4
"""Of F to M, for a code that `_SEX_CODE` does not match. A rarer M is the letter for a missing result."""


def is_quantity(number: pl.Expr) -> pl.Expr:
    """Select the numbers that cannot stand for "no" or "yes"."""
    return ~number.cast(pl.Float64).fill_nan(None).is_in([0.0, 1.0])


def is_result_word(text: pl.Expr) -> pl.Expr:
    return _normalize_word(text).is_in(list(_RESULT_WORDS))


def is_unflagged_word(text: pl.Expr) -> pl.Expr:
    return text.str.strip_chars().str.to_lowercase().is_in(list(_RESULT_WORDS))


def _normalize_word(text: pl.Expr) -> pl.Expr:
    return text.str.strip_chars().str.to_lowercase().str.replace_all(_WORD_FLAG, "")


class ResultWords:
    """The words of each code. Beside measurements, "positive" is not the quantity 1."""

    def __init__(self) -> None:
        self._words: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self._quantities: defaultdict[str, set[float]] = defaultdict(set)
        """For each code, enough of its distinct quantities to decide `has_measurements`."""
        self._quantity_counts: Counter[str] = Counter()

    def has_quantities(self, code: str) -> bool:
        return code in self._quantities

    def list_mixed_codes(self) -> list[str]:
        """List the codes that have both words and quantities."""
        return [code for code in self._quantities if code and self._words.get(code)]

    def has_measurements(self, code: str) -> bool:
        """Tell measured quantities from a flag's entry errors, and its integers such as 9 for "unknown"."""
        word_count = self._words[code].total() if code in self._words else 0
        is_common = self._quantity_counts[code] >= _MINIMUM_MEASUREMENT_RATIO * word_count
        return is_common and self._has_varied_quantities(code)

    def _has_varied_quantities(self, code: str) -> bool:
        quantities = self._quantities.get(code, set())
        return len(quantities) > _MAXIMUM_FLAG_QUANTITY_COUNT or any(number % 1 for number in quantities)

    def observe_results(self, batch: pl.DataFrame, code: str, number: pl.Expr, text: pl.Expr) -> None:
        """`code` is the column of `batch` that has the codes."""
        # `select` broadcasts a literal. `filter` evaluates it once for each thread's slice of the rows.
        results = batch.select(code, number=number.cast(pl.Float64), word=_normalize_word(text))
        quantities = results.filter(is_quantity(pl.col("number")))
        distinct = pl.col("number").unique().head(_MAXIMUM_FLAG_QUANTITY_COUNT + 1)
        for name, numbers, count in quantities.group_by(code).agg(distinct, pl.len()).iter_rows():
            self._quantity_counts[name] += count
            if not self._has_varied_quantities(name):
                self._quantities[name].update(numbers)
        words = results.filter(pl.col("word").is_in([*_RESULT_WORDS, "m"])).group_by(code, "word").len()
        for name, word, count in words.iter_rows():
            self._words[name][word] += count

    def list_numbers(self, codes: Iterable[str] | None = None) -> dict[str, dict[str, float]]:
        """Return the number for each word of `codes` that has one. By default, those without quantities."""
        numbers = {}
        for code in self._words.keys() - self._quantities.keys() if codes is None else codes:
            counts = self._words[code]
            # A sex may have a few T or N. In yes and no, it is the other letters that are rare.
            is_sex = counts["f"] > 0 and counts["m"] >= max(counts["t"] + counts["y"], 1)
            is_sex &= bool(_SEX_CODE.search(code or "")) or counts["f"] <= _MAXIMUM_SEX_RATIO * counts["m"]
            words = numbers[code] = {
                word: _RESULT_WORDS[word]
                for word in counts.keys() & _RESULT_WORDS.keys()
                if not (is_sex and word.isascii() and len(word) == 1)
            }
            # Otherwise "F" may be a sex, and "None" a missing value.
            if "t" not in words:
                words.pop("f", None)
            if {number for word, number in words.items() if word != "none"} != {1}:
                words.pop("none", None)
        return numbers


def list_unconditional_numbers(
    events: pl.DataFrame, mapping: CodeMapping, matcher: CodeMatcher | None
) -> dict[str, dict[str, float]]:
    """Like `ResultWords.list_numbers`, but the schema decides about T, F and `none`, not other results."""
    words = events.select("code", word=_normalize_word(pl.col("text_value"))).unique()
    numbers: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for code, word in words.filter(pl.col("word").is_in(list(_RESULT_WORDS))).rows():
        # Without a number that could be misread, the result is only whether the schema or mapping opts in.
        if word not in _AMBIGUOUS_WORDS or is_read_as_number(code, {}, mapping, matcher):
            numbers[code][word] = _RESULT_WORDS[word]
    return numbers


def select_word_number(numbers: dict[str, dict[str, float]], code: str, text: pl.Expr) -> pl.Expr:
    """Look up the column `code` and `text` in `numbers`, a result of `ResultWords.list_numbers`."""
    keys = {f"{word}\0{name}": number for name in numbers for word, number in numbers[name].items()}
    key = pl.concat_str(_normalize_word(text), code, separator="\0")
    return key.replace_strict(keys, default=None, return_dtype=pl.Float32) if keys else pl.lit(None)


def _is_declared_flag(rule: MappingRule, spec: FeatureSpec) -> bool:
    return spec.unit == BOOLEAN_UNIT or (rule.is_conversion and (rule.factor, rule.offset) == (1, 0))


def is_read_as_number(
    code: str, numbers: dict[str, float], mapping: CodeMapping, matcher: CodeMatcher | None
) -> bool:
    """Decide whether the stored words of the local `code` become `numbers` under the schema of `matcher`.

    Earlier models counted every word as an event without a number, so the schema or the mapping must opt in.
    """
    rule = mapping.find_rule(code, BOOLEAN_UNIT) or MappingRule(code=code)
    if rule.code is None or matcher is None:
        return rule.code is not None
    if (index := matcher.find_index(rule.code)) is None:
        return False
    spec = matcher.features[index]
    if _is_declared_flag(rule, spec):
        return True
    is_misread = 0 in numbers.values() if spec.mean is None else 0 <= spec.mean <= 1 and not spec.unit
    if numbers and is_misread and not rule.is_verified:
        raise DataMismatchError(
            "wrong_unit",
            f"code {code!r} has results such as {min(numbers, key=numbers.__getitem__)!r} only in "
            f"text_value, so positive and negative ones would be the same event of {spec.code!r}. To read "
            f"them as 1 and 0, add a line for {code!r} with factor 1 to {MAPPING_FILE}. To keep them as "
            "events without a number, as a model of release 0.2.0 or earlier did, mark it as verified there",
        )
    return False


def remove_word_quantities(
    events: pl.DataFrame,
    word_codes: list[str],
    mapping: CodeMapping,
    matcher: CodeMatcher | None,
    get_words: Callable[[], ResultWords],
) -> pl.DataFrame:
    """Remove the 1 or 0 that an import gave to a word because that import had no measurement of its code.

    Only the words of `word_codes` may have their numbers from an import.
    """

    def is_measurement(code: str) -> bool:
        rule, spec = _find_spec(code, mapping, matcher)
        if spec is None:
            return get_words().has_measurements(code)
        return spec.mean is not None and not _is_flag(code, rule, spec, get_words)

    value = pl.col("numeric_value")
    word = _normalize_word(pl.col("text_value"))
    has_word_number = word.replace_strict(_RESULT_WORDS, default=None, return_dtype=pl.Float32) == value
    has_word_number &= pl.col("code").is_in(word_codes)
    codes = list(filter(is_measurement, events.filter(has_word_number)["code"].unique()))
    is_category = has_word_number & pl.col("code").is_in(codes)
    return events.with_columns(numeric_value=pl.when(is_category).then(None).otherwise(value))


def restore_flag_numbers(
    events: pl.DataFrame,
    mixed_codes: list[str],
    mapping: CodeMapping,
    matcher: CodeMatcher,
    get_words: Callable[[], ResultWords],
) -> pl.DataFrame:
    """Give numbers to the words of a schema's flag that has a stray quantity, such as 9 for "unknown".

    An append may have corrected that quantity in one of `mixed_codes`.
    """

    def has_stray_quantity(code: str) -> bool:
        rule, spec = _find_spec(code, mapping, matcher)
        if spec is None or not (code in mixed_codes or get_words().has_quantities(code)):
            return False
        if spec.mean is None:
            return spec.code not in matcher.categorical_codes and not get_words().has_measurements(code)
        return _is_flag(code, rule, spec, get_words)

    value, text = pl.col("numeric_value"), pl.col("text_value")
    codes = list(
        filter(has_stray_quantity, events.filter(value.is_null(), is_result_word(text))["code"].unique())
    )
    if not codes:
        return events
    number = select_word_number(get_words().list_numbers(codes), "code", text)
    return events.with_columns(numeric_value=pl.coalesce(value, number))


def remove_none_numbers(
    events: pl.DataFrame, word_codes: list[str], mapping: CodeMapping, matcher: CodeMatcher
) -> pl.DataFrame:
    """Make `None` a missing value, also where an import made it 0 because of other subjects' results."""
    is_zero = ((pl.col("text_value") == "None") & (pl.col("numeric_value") == 0)).fill_null(False)
    is_zero &= pl.col("code").is_in(word_codes)
    for code in sorted(events.filter(is_zero)["code"].unique()):
        if (spec := _find_spec(code, mapping, matcher)[1]) and spec.mean is None:
            raise DataMismatchError(
                "wrong_unit",
                f"code {code!r} has the result 'None', which is an event without a value under a privacy "
                "budget, and so would count as a positive one; export 'no' or 0 instead",
            )
    return events.with_columns(pl.when(~is_zero).then(pl.col("numeric_value", "text_value")))


def _find_spec(
    code: str, mapping: CodeMapping, matcher: CodeMatcher | None
) -> tuple[MappingRule, FeatureSpec | None]:
    """Return the rule of the local `code` without a unit, and its row of the schema."""
    rule = mapping.find_rule(code) or MappingRule(code=mapping.renamed_codes.get(mapping.get_key(code), code))
    if matcher is None or (index := matcher.find_index(rule.code or "")) is None:
        return rule, None
    return rule, matcher.features[index]


def _is_flag(code: str, rule: MappingRule, spec: FeatureSpec, get_words: Callable[[], ResultWords]) -> bool:
    """Decide whether `spec` scales a 0 and a 1. The results of `code` decide only if it is unclear."""
    assert spec.mean is not None and spec.std is not None
    if spec.unit == BOOLEAN_UNIT:
        return True
    if rule.offset:  # Such a line turns "no" and "yes" into two values of a scale.
        return not get_words().has_measurements(code)
    mean, std = spec.mean / rule.factor, spec.std / abs(rule.factor)
    has_unit = is_known_unit(spec.unit or "")
    if not 0 <= mean <= 1 or (has_unit and 0 < mean < 1 and std > _MAXIMUM_FLAG_STD):
        return False
    has_flag_std = abs(std - math.sqrt(mean * (1 - mean))) < _FLAG_STD_TOLERANCE
    return (has_flag_std and not has_unit) or not get_words().has_measurements(code)


def apply_schema_to_words(
    events: pl.DataFrame,
    mapping: CodeMapping,
    matcher: CodeMatcher,
    *,
    converted_codes: list[str],
    isolated_word_codes: list[str],
) -> pl.DataFrame:
    """Let the schema settle the numbers of the words that the import judges by a code's other results.

    T, F and `none` are 1 and 0 for a flag. No word of `isolated_word_codes` is a value of a quantity:
    an import may have given it a number because of other subjects' results.
    `verified` keeps a code's words as events, unless it is a declared flag or one of `converted_codes`, whose
    words an import converts to numbers.
    """
    value, text = pl.col("numeric_value"), pl.col("text_value")
    numbers, quantity_codes = {}, []
    for code in events.filter(is_result_word(text))["code"].unique():
        rule, spec = _find_spec(code, mapping, matcher)
        if spec is None or (rule.factor, rule.offset) != (1, 0):
            continue
        if rule.is_verified and not (code in converted_codes or _is_declared_flag(rule, spec)):
            continue
        if spec.mean is not None and not (
            0 <= spec.mean <= 1 and (spec.unit or BOOLEAN_UNIT) == BOOLEAN_UNIT
        ):
            quantity_codes += [code] if code in isolated_word_codes else []
        elif not (
            _SEX_CODE.search(f"{code} {spec.code}")
            or mapping.find_rule(f"{code}//F")
            or (spec.mean is None and spec.code in matcher.categorical_codes)
        ):
            numbers[code] = {word: _RESULT_WORDS[word] for word in _AMBIGUOUS_WORDS}
    # Python writes `None` for an event without a value.
    number = pl.when(text != "None").then(select_word_number(numbers, "code", text))
    is_category = pl.col("code").is_in(quantity_codes) & is_result_word(text) & ~is_quantity(value)
    return events.with_columns(
        numeric_value=pl.when(is_category).then(None).otherwise(pl.coalesce(value, number))
    )
