"""How each local code is read: its rules, its line of the mapping and its row of the schema, in one table."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import datetime
from typing import Any, NamedTuple

import polars as pl

from mtfed.data.features import BIRTH_CODE
from mtfed.data.rules.codes import CONVERTED_PREFIX, CodeMatcher
from mtfed.data.rules.mapping import CodeMapping, MappingRule
from mtfed.data.rules.records import OPPOSITE_FIELDS, CodeRules, DataRules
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
from mtfed.data.store.facts import TIME_TYPE
from mtfed.data.vocabulary import normalize_spelling
from mtfed.protocol.definition import FeatureSpec

BLOOD = "Blood"
"""The modifier of blood, serum and plasma."""
KEY_SCHEMA = pl.Schema(dict.fromkeys(("code", "unit", "modifier", "suffix"), pl.String()))
_NUMBER = re.compile(r"[-+]?[\d.]+")
_MAXIMUM_KEY_COUNT = 1_000_000
"""Free text gives any number of suffixes, so a larger table is discarded."""
_LIST_FIELDS = ("date_codes", "static_codes", "timed_codes", "flag_codes", "measurement_codes", "label_codes")


class _Reading(NamedTuple):
    mapped_code: str | None
    """None discards the events."""
    mapped_unit: str | None
    factor: float
    offset: float
    lacks_line: bool
    """Whether a value is an error, because the mapping has the code, but not in this unit."""
    has_own_line: bool
    """Whether the mapping has the code with its suffix."""
    ignores_modifier: bool
    code_index: int | None
    mean: float | None
    std: float | None
    minimum: float | None
    maximum: float | None
    is_verified: bool
    is_birth: bool
    has_literal_times: bool
    is_midnight_time: bool
    is_stated_date: bool
    date_batch: int | None
    """The first batch in which 00:00 is a date."""
    timed_batch: int | None
    """The first batch in which an event without a time is ignored."""
    static_source: str | None
    """What decides about such an event: "stated", "schema" or "proposed"."""
    placeholder_time: datetime | None
    placeholder_batch: int | None
    words: int
    """The `Words` that have numbers."""
    foreign_words: int
    """Those of them that may have numbers in another tool's rows."""
    measured_batch: int | None
    """The first batch in which no word has a number."""
    none_batch: int | None
    """The first batch in which `None` is 0."""
    misread_numbers: int
    """How many of 0 and 1 are an error as another tool's words, because the model may not expect them."""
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


_COLUMN_TYPES = {
    **dict.fromkeys(_Reading._fields, pl.Boolean()),
    **dict.fromkeys(("mapped_code", "mapped_unit", "static_source"), pl.String()),
    **dict.fromkeys(("factor", "offset", "mean", "std", "minimum", "maximum"), pl.Float64()),
    **dict.fromkeys(
        ("date_batch", "timed_batch", "placeholder_batch", "measured_batch", "none_batch"), pl.Int64()
    ),
    **dict.fromkeys(("words", "foreign_words", "misread_numbers"), pl.UInt8()),
    "code_index": pl.UInt16(),
    "placeholder_time": TIME_TYPE,
}


class CodeTable:
    """Python resolves each distinct code, unit, modifier and suffix once. Events only join the result."""

    def __init__(
        self,
        rules: DataRules,
        mapping: CodeMapping,
        features: Sequence[FeatureSpec] | None,
        *,
        is_ignored: Callable[[str], bool] = lambda _: False,
        cohort_words: Mapping[str, Words] = {},
    ) -> None:
        """Without `features`, every code is kept, and `cohort_words` has each local code's numbered words."""
        self._rules, self._mapping, self._cohort_words = rules, mapping, cohort_words
        self._matcher = None if features is None else CodeMatcher(features)
        self._is_ignored, self.keeps_all_codes = is_ignored, features is None
        self._stated: dict[str, set[str]] = {}
        for name in (*_LIST_FIELDS, "time_codes", "category_codes"):
            for code in getattr(rules.stated, name):
                self._stated.setdefault(normalize_spelling(code), set()).add(name)
        proposals = [(item.batch, item) for item in rules.proposed]
        self._proposed = {name: _index_codes(proposals, name) for name in _LIST_FIELDS}
        self._placeholder_times = {
            normalize_spelling(code): (time, batch)
            for batch, item in (*proposals, (0, rules.stated))
            for code, time in item.placeholder_times.items()
        }
        parts = [spec.code.rpartition("//")[::2] for spec in features or () if "//" in spec.code]
        categories = pl.DataFrame(parts, {"code": pl.String, "text": pl.String}, orient="row")
        self._categorical, self._scored, self._flagged = (
            set(map(normalize_spelling, categories.filter(condition)["code"].unique()))
            for condition in (pl.lit(True), is_score(pl.col("text")), is_flagged_word(pl.col("text")))
        )
        pairs = [*parts, *(code.rpartition("//")[::2] for code, _ in mapping.rules)]
        self._numeric = {normalize_spelling(code) for code, text in pairs if _NUMBER.fullmatch(text) and code}
        self._clear_table()

    def _clear_table(self) -> None:
        self._table = pl.DataFrame(schema={**KEY_SCHEMA, **_COLUMN_TYPES})
        self._indexes: dict[tuple[Any, ...], int] = {}
        self._columns: dict[str, pl.Expr] = {}

    def get(self, column: str) -> pl.Expr:
        """Return `column` of the key or of `_Reading` for events with `key_index`."""
        if column not in self._columns:
            self._columns[column] = pl.lit(self._table[column]).gather(pl.col("key_index")).alias(column)
        return self._columns[column]

    def has_any(self, column: str) -> bool:
        return self._table[column].any()

    def limit_size(self) -> None:
        """Any earlier `key_index` becomes invalid."""
        if self._table.height > _MAXIMUM_KEY_COUNT:
            self._clear_table()

    def add_key_indexes(self, events: pl.DataFrame) -> pl.DataFrame:
        """Add `key_index` to `events`, which have the columns of `KEY_SCHEMA`."""
        used = ["code", *(name for name in KEY_SCHEMA.names()[1:] if events[name].count())]
        distinct = events.select(used).unique()
        keys = list(
            zip(
                *(
                    distinct[name].to_list() if name in used else [None] * distinct.height
                    for name in KEY_SCHEMA
                ),
                strict=True,
            )
        )
        if new_keys := [key for key in keys if key not in self._indexes]:
            rows = [(*key, *self._resolve_key(*key)) for key in new_keys]
            self._indexes |= {key: index for index, key in enumerate(new_keys, self._table.height)}
            self._table = pl.concat(
                [self._table, pl.DataFrame(rows, self._table.schema, orient="row")], rechunk=True
            )
            self._columns = {}
        distinct = distinct.with_columns(key_index=pl.Series(map(self._indexes.get, keys), dtype=pl.UInt32))
        joined = events.select(used).join(distinct, used, "left", nulls_equal=True, maintain_order="left")
        return events.with_columns(joined["key_index"])

    def _resolve_key(self, code: str, unit: str | None, modifier: str | None, suffix: str | None) -> _Reading:
        mapping, key = self._mapping, normalize_spelling(code)
        line = mapping.find_rule(code, unit) if mapping.rules else None
        rule = line or MappingRule(code=mapping.get_mapped_code(code))
        lacks_line = not line and bool(mapping.rules) and mapping.needs_rule(code, unit)
        local_code, target, has_literal_times = code, rule.code, rule.has_verified_times
        has_own_line = ignores_modifier = False
        for ending, is_optional in ((modifier and f"//{modifier}", True), (suffix, False)):
            if not ending:
                continue
            if has_own_line := bool(own_line := mapping.find_rule(local_code + ending, unit)):
                assert own_line is not None
                rule, target, lacks_line = own_line, own_line.code, False
                has_literal_times |= rule.has_verified_times
            elif is_optional and not self._keeps_modifier(target, ending):
                ignores_modifier = True
                continue
            else:
                target = target and target + ending
            local_code += ending
        target_key = key if target == code else normalize_spelling(target or "")
        # The user may name the local code or the schema's, with or without the suffix. The closest decides.
        stated = self._find_stated_fields([local_code, code, target, rule.code])
        is_label = key in self._proposed["label_codes"] and not rule.is_verified
        if is_label or "label_codes" in stated or self._is_ignored(code):
            target = None
        index, spec = self._find_spec(target)
        limits = spec if spec and not rule.is_verified else FeatureSpec(code="")
        has_kind = bool(spec and spec.kind)
        is_category = "category_codes" in stated or bool(spec and spec.kind == "category")
        is_midnight_time = has_literal_times or "time_codes" in stated
        date_batch = 0 if "date_codes" in stated else self._proposed["date_codes"].get(key)
        placeholder = self._placeholder_times.get(key) or self._placeholder_times.get(target_key)
        return _Reading(
            target,
            CONVERTED_PREFIX + (unit or "") if rule.is_conversion else unit,
            rule.factor,
            rule.offset,
            lacks_line,
            has_own_line,
            ignores_modifier,
            index,
            spec.mean if spec else None,
            spec.std if spec else None,
            limits.minimum if isinstance(limits.minimum, int | float) else None,
            limits.maximum if isinstance(limits.maximum, int | float) else None,
            rule.is_verified,
            (target or code).strip().upper().startswith(BIRTH_CODE),
            has_literal_times,
            is_midnight_time,
            not is_midnight_time and "date_codes" in stated,
            None if is_midnight_time else date_batch,
            *self._decide_static(key, stated, spec, has_literal_times),
            placeholder[0] if placeholder else None,
            placeholder[1] if placeholder else None,
            *self._decide_words(code, key, stated, rule, spec),
            has_categories=is_category or target_key in self._categorical or key in self._numeric,
            has_numeric_categories=is_category or not self._numeric.isdisjoint((key, target_key)),
            is_category=is_category,
            needs_result=bool(spec and spec.kind == "measurement"),
            drops_scores=spec.kind == "measurement" if spec and has_kind else target_key in self._scored,
            drops_flagged_words=not has_kind and target_key in self._flagged,
        )

    def _keeps_modifier(self, code: str | None, ending: str) -> bool:
        """A new schema omits the usual specimen, because most sites do not state it."""
        if self._matcher is None:
            return ending != f"//{BLOOD}"
        return self._find_spec(code and code + ending)[1] is not None

    def _find_spec(self, code: str | None) -> tuple[int | None, FeatureSpec | None]:
        if not (code and self._matcher) or (index := self._matcher.find_index(code)) is None:
            return None, None
        return index, self._matcher.features[index]

    def _find_stated_fields(self, codes: Iterable[str | None]) -> set[str]:
        """Return the fields that list one of `codes`. Of two opposite fields, the earlier code's prevails."""
        fields: set[str] = set()
        for code in dict.fromkeys(filter(None, codes)) if self._stated else ():
            listed = self._stated.get(normalize_spelling(code), set())
            fields |= {name for name in listed if OPPOSITE_FIELDS.get(name) not in fields}
        return fields

    def _decide_static(
        self, key: str, stated: set[str], spec: FeatureSpec | None, has_literal_times: bool
    ) -> tuple[int | None, str | None]:
        if has_literal_times or "static_codes" in stated:
            return None, "stated"
        if "timed_codes" in stated:
            return 0, "stated"
        if spec and isinstance(spec.is_static, bool):
            return None if spec.is_static else 0, "schema"
        batch = self._proposed["timed_codes"].get(key)
        return batch, "proposed" if batch is not None or key in self._proposed["static_codes"] else None

    def _decide_words(
        self, code: str, key: str, stated: set[str], rule: MappingRule, spec: FeatureSpec | None
    ) -> tuple[Words, Words, int | None, int | None, int]:
        if self._matcher is None or spec is None:
            return self._cohort_words.get(code, NO_WORDS), ALL_WORDS, None, None, 0
        has_categories = spec.mean is None and normalize_spelling(spec.code) in self._categorical
        is_category = has_categories or is_sex_code(code) or bool(self._mapping.find_rule(f"{code}//F"))
        words, is_certain = find_schema_words(spec, rule, is_category=is_category)
        measured_batch, none_batch = (
            0
            if name in stated
            else None
            if OPPOSITE_FIELDS[name] in stated
            else self._proposed[name].get(key)
            for name in ("measurement_codes", "flag_codes")
        )
        batches = None if is_certain else measured_batch, none_batch if words else None
        if spec.kind or is_declared_flag(rule, spec):
            return words, ALL_WORDS, *batches, 0
        # The first models counted another tool's word as an event without a number.
        if rule.is_verified or not words or spec.unit or has_categories or batches[0] == 0:
            return words, NO_WORDS, *batches, 0
        return words, NO_WORDS if is_category else AMBIGUOUS_WORDS, *batches, 1 if spec.mean is None else 2


def _index_codes(sections: Iterable[tuple[int, CodeRules]], field: str) -> dict[str, int]:
    """Return the first batch that lists each code in `field`, by the code's spelling."""
    batches: dict[str, int] = {}
    for batch, section in sorted(sections, key=lambda pair: -pair[0]):
        batches |= dict.fromkeys(map(normalize_spelling, getattr(section, field)), batch)
    return batches
