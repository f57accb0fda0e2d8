"""How one local code is read, by the rules, its line of the mapping and its row of the schema."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import datetime
from typing import NamedTuple

import polars as pl

from mtfed.data.features import BIRTH_CODE
from mtfed.data.rules.codes import CONVERTED_PREFIX, CodeMatcher
from mtfed.data.rules.mapping import CodeMapping, MappingRule
from mtfed.data.rules.records import OPPOSITE_FIELDS, DataRules
from mtfed.data.rules.result_words import (
    ALL_WORDS,
    AMBIGUOUS_WORDS,
    NO_WORDS,
    Words,
    find_schema_words,
    is_declared_flag,
    is_flagged_word,
    is_sex_code,
)
from mtfed.data.rules.text_results import is_score
from mtfed.data.vocabulary import normalize_spelling
from mtfed.protocol.definition import FeatureSpec

BLOOD = "Blood"
"""The modifier of blood, serum and plasma."""

_NUMBER = re.compile(r"[-+]?[\d.]+")
_LIST_FIELDS = (
    "date_codes",
    "time_codes",
    "static_codes",
    "timed_codes",
    "flag_codes",
    "measurement_codes",
    "label_codes",
)


class CodeReading(NamedTuple):
    mapped_code: str | None
    """None discards the events."""
    code_index: int | None
    has_own_line: bool
    """Whether the mapping has the code with its suffix."""
    ignored_modifier: str | None


class ValueReading(NamedTuple):
    mapped_unit: str | None
    factor: float
    offset: float
    lacks_line: bool
    """Whether a value is an error, because the mapping has the code, but not in this unit, or refuses it."""
    refusal: str | None
    is_verified: bool
    keeps_zero: bool
    """Whether 0 is a value at any distance from the mean."""
    mean: float | None
    std: float | None
    minimum: float | None
    maximum: float | None


class TimeReading(NamedTuple):
    is_birth: bool
    has_literal_times: bool
    is_midnight_time: bool
    is_stated_date: bool
    date_batch: int | None
    """The first batch in which 00:00 is a date."""
    time_batch: int | None
    """The first batch in which it is a time of day, unless `date_batch` applies."""
    is_schema_date: bool
    """Whether it is a date even among the subject's results on the hour, unless `time_batch` applies."""
    timed_batch: int | None
    """The first batch in which an event without a time is ignored."""
    static_source: str | None
    """What decides about such an event: "stated", "schema" or "proposed"."""
    placeholder_time: datetime | None
    placeholder_batch: int | None


class WordReading(NamedTuple):
    words: int
    """The `Words` that have numbers."""
    foreign_words: int = ALL_WORDS
    """Those of them that may have numbers in another tool's rows."""
    measured_batch: int | None = None
    """The first batch in which no word has a number."""
    none_batch: int | None = None
    """The first batch in which `None` is 0."""
    misread_numbers: int = 0
    """How many of 0 and 1 are an error as another tool's words, because the model may not expect them."""


class TextReading(NamedTuple):
    has_categories: bool
    """Whether a result that has a number also gives a code with its suffix."""
    has_numeric_categories: bool
    """Whether that also holds for a plain number, such as the diagnosis 428.0."""
    is_category: bool
    """Whether a result has no number."""
    needs_result: bool
    """Whether a row without a number and a text, as in an unpivoted table, is no event."""
    drops_scores: bool
    drops_flagged_words: bool


READING_TYPES = (CodeReading, ValueReading, TimeReading, WordReading, TextReading)


class _Code(NamedTuple):
    name: str
    key: str
    target_key: str
    """The spellings of the local code and of the mapped one."""
    category_keys: set[str]
    """Those of the codes whose categories its results can have."""
    stated: set[str]
    """The fields of the stated rules that list it."""
    rule: MappingRule
    spec: FeatureSpec | None


class CodeResolver:
    def __init__(
        self,
        rules: DataRules,
        mapping: CodeMapping,
        features: Sequence[FeatureSpec] | None,
        is_ignored: Callable[[str], bool],
        cohort_words: Mapping[str, Words],
    ) -> None:
        self._mapping, self._is_ignored, self._cohort_words = mapping, is_ignored, cohort_words
        self._keeps_zero = rules.stated.reading is not None
        self._matcher = None if features is None else CodeMatcher(features)
        self._stated: dict[str, set[str]] = {}
        for name in (*_LIST_FIELDS, "category_codes"):
            for code in getattr(rules.stated, name):
                self._stated.setdefault(normalize_spelling(code), set()).add(name)
        proposals = sorted(rules.proposed, key=lambda item: -item.batch)
        self._first_batches = {
            name: {normalize_spelling(code): item.batch for item in proposals for code in getattr(item, name)}
            for name in _LIST_FIELDS
        }
        self._placeholder_times = {
            normalize_spelling(code): (time, getattr(section, "batch", 0))
            for section in (*proposals, rules.stated)
            for code, time in section.placeholder_times.items()
        }
        parts = [spec.code.rpartition("//")[::2] for spec in features or () if "//" in spec.code]
        categories = pl.DataFrame(parts, {"code": pl.String, "text": pl.String}, orient="row")
        self._categorical, self._scored, self._flagged = (
            set(map(normalize_spelling, categories.filter(condition)["code"].unique()))
            for condition in (pl.lit(True), is_score(pl.col("text")), is_flagged_word(pl.col("text")))
        )
        pairs = [*parts, *(code.rpartition("//")[::2] for code, _ in mapping.rules)]
        self._numeric = {normalize_spelling(code) for code, text in pairs if _NUMBER.fullmatch(text) and code}

    def resolve_code(
        self, name: str, unit: str | None, modifier: str | None, suffix: str | None
    ) -> tuple[object, ...]:
        """Return the fields of `READING_TYPES`, in their order."""
        mapping, key = self._mapping, normalize_spelling(name)
        line = mapping.find_rule(name, unit) if mapping.rules else None
        rule = line or MappingRule(code=mapping.get_mapped_code(name))
        lacks_line = not line and bool(mapping.rules) and mapping.needs_rule(name, unit)
        local_code, target, has_literal_times = name, rule.code, rule.has_verified_times
        own_line, ignores_modifier, base_target = None, False, target
        for ending, is_optional in ((modifier and f"//{modifier}", True), (suffix, False)):
            if not ending:
                continue
            if own_line := mapping.find_rule(local_code + ending, unit):
                rule, target, base_target, lacks_line = own_line, own_line.code, None, False
                has_literal_times |= rule.has_verified_times
            elif is_optional and not self._keeps_modifier(target, ending, suffix):
                ignores_modifier = True
                continue
            else:
                target = target and target + ending
            local_code += ending
        target_key = key if target == name else normalize_spelling(target or "")
        # The user may name the local code or the schema's, with or without the suffix. The closest decides.
        stated = self._find_stated_fields([local_code, name, target, rule.code])
        is_label = "label_codes" in stated or (
            key in self._first_batches["label_codes"] and not rule.is_verified
        )
        target = None if is_label or self._is_ignored(name) else target
        index = self._matcher.find_index(target) if self._matcher and target else None
        spec = self._matcher.features[index] if self._matcher and index is not None else None
        base_keys = (
            [normalize_spelling(base_target)] if base_target and spec and spec.keeps_categories else []
        )
        code = _Code(name, key, target_key, {target_key, *base_keys}, stated, rule, spec)
        return (
            *CodeReading(target, index, own_line is not None, modifier if ignores_modifier else None),
            *_read_values(code, unit, lacks_line=lacks_line, keeps_zero=self._keeps_zero),
            *self._read_times(code, target or name, has_literal_times=has_literal_times),
            *self._read_words(code),
            *self._read_texts(code),
        )

    def _keeps_modifier(self, code: str | None, ending: str, suffix: str | None) -> bool:
        """A new schema omits the usual specimen, because most sites do not state it."""
        if self._matcher is None:
            return ending != f"//{BLOOD}"
        if code is None or (index := self._matcher.find_index(code + ending)) is None:
            return False
        if suffix and self._matcher.features[index].keeps_categories:
            return self._matcher.find_index(code + ending + suffix) is not None
        return True

    def _find_stated_fields(self, codes: Iterable[str | None]) -> set[str]:
        """Return the fields that list one of `codes`. Of two opposite fields, the earlier code's prevails."""
        fields: set[str] = set()
        for code in dict.fromkeys(filter(None, codes)) if self._stated else ():
            listed = self._stated.get(normalize_spelling(code), set())
            fields |= {name for name in listed if OPPOSITE_FIELDS.get(name) not in fields}
        return fields

    def _find_first_batch(self, code: _Code, field: str) -> int | None:
        if field in code.stated:
            return 0
        return None if OPPOSITE_FIELDS[field] in code.stated else self._first_batches[field].get(code.key)

    def _read_times(self, code: _Code, target: str, *, has_literal_times: bool) -> TimeReading:
        timed_batch, source = self._find_first_batch(code, "timed_codes"), None
        if has_literal_times or code.stated & {"static_codes", "timed_codes"}:
            timed_batch, source = None if has_literal_times else timed_batch, "stated"
        elif code.spec and isinstance(code.spec.is_static, bool):
            timed_batch, source = None if code.spec.is_static else 0, "schema"
        elif timed_batch is not None or code.key in self._first_batches["static_codes"]:
            source = "proposed"
        placeholder = self._placeholder_times.get(code.key) or self._placeholder_times.get(code.target_key)
        is_birth = target.strip().upper().startswith(BIRTH_CODE)
        placeholder = None if is_birth else placeholder  # It may have been proposed before the mapping.
        is_dated = code.spec.is_dated if code.spec else None
        return TimeReading(
            is_birth=is_birth,
            has_literal_times=has_literal_times,
            is_midnight_time=has_literal_times or "time_codes" in code.stated,
            is_stated_date=not has_literal_times and "date_codes" in code.stated,
            date_batch=None if has_literal_times else self._find_first_batch(code, "date_codes"),
            time_batch=0 if is_dated is False else self._find_first_batch(code, "time_codes"),
            is_schema_date=is_dated is True,
            timed_batch=timed_batch,
            static_source=source,
            placeholder_time=placeholder[0] if placeholder else None,
            placeholder_batch=placeholder[1] if placeholder else None,
        )

    def _read_words(self, code: _Code) -> WordReading:
        if (spec := code.spec) is None:
            return WordReading(self._cohort_words.get(code.name, NO_WORDS))
        has_categories = spec.mean is None and normalize_spelling(spec.code) in self._categorical
        is_category = (
            has_categories or is_sex_code(code.name) or bool(self._mapping.find_rule(f"{code.name}//F"))
        )
        words, is_certain = find_schema_words(spec, code.rule, is_category=is_category)
        reading = WordReading(
            words,
            measured_batch=None if is_certain else self._find_first_batch(code, "measurement_codes"),
            none_batch=self._find_first_batch(code, "flag_codes") if words else None,
        )
        if spec.kind or is_declared_flag(code.rule, spec):
            return reading
        # The first models counted another tool's word as an event without a number.
        if code.rule.is_verified or not words or spec.unit or has_categories or reading.measured_batch == 0:
            return reading._replace(foreign_words=NO_WORDS)
        return reading._replace(
            foreign_words=NO_WORDS if is_category else AMBIGUOUS_WORDS,
            misread_numbers=1 if spec.mean is None else 2,
        )

    def _read_texts(self, code: _Code) -> TextReading:
        kind = code.spec.kind if code.spec else None
        is_category = "category_codes" in code.stated or kind == "category"
        return TextReading(
            has_categories=is_category
            or bool(code.category_keys & self._categorical)
            or code.key in self._numeric,
            has_numeric_categories=is_category
            or not self._numeric.isdisjoint((code.key, *code.category_keys)),
            is_category=is_category,
            needs_result=kind == "measurement",
            drops_scores=kind == "measurement" if kind else code.target_key in self._scored,
            drops_flagged_words=not kind and code.target_key in self._flagged,
        )


def _read_values(code: _Code, unit: str | None, *, lacks_line: bool, keeps_zero: bool) -> ValueReading:
    rule, spec = code.rule, code.spec
    limits = (spec.minimum, spec.maximum) if spec and not rule.is_verified else (None, None)
    minimum, maximum = (limit if isinstance(limit, int | float) else None for limit in limits)
    return ValueReading(
        mapped_unit=CONVERTED_PREFIX + (unit or "") if rule.is_conversion else unit,
        factor=rule.factor,
        offset=rule.offset,
        lacks_line=lacks_line or rule.refusal is not None,
        refusal=rule.refusal,
        is_verified=rule.is_verified,
        keeps_zero=keeps_zero,
        mean=spec.mean if spec else None,
        std=spec.std if spec else None,
        minimum=minimum,
        maximum=maximum,
    )
