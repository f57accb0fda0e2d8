"""Finding the events of a definition's predicates, by their codes after the site's mapping."""

import itertools
from collections.abc import Iterable, Sequence
from datetime import timedelta

import polars as pl

from mtfed.data.labels.derived.kinds import Kind
from mtfed.data.rules.codes import get_stated_unit
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.text_results import parse_texts
from mtfed.data.rules.unit_names import is_equal_by_valence, normalize_unit
from mtfed.data.store.facts import add_missing_columns
from mtfed.data.vocabulary import normalize_spelling
from mtfed.protocol.errors import DataError
from mtfed.protocol.task_definitions.records import (
    SPECIAL_PREDICATES,
    BaselineChange,
    Predicate,
    TaskDefinition,
)
from mtfed.protocol.task_definitions.syntax import parse_duration

_VALUE = pl.col("numeric_value")
_EXTENSION_SCHEMA = pl.Schema({"modifier": pl.String, "text_value": pl.String})
_SENTINEL = 9999
"""It is no baseline and no change. A limit still sees it, because it may stand for a higher result."""
_TOLERANCE = 1e-6
"""Values are float32, in which 1.3 - 1.0 is below 0.3."""


def select_codes(predicate: Predicate, codes: pl.Series) -> pl.Series:
    """A listed code has any of its spellings. A regular expression may match any part of a code."""
    if isinstance(selector := predicate.code, str) or selector is None or not selector.regex:
        keys = set(map(normalize_spelling, _list_codes(predicate)))
        return pl.Series([code for code in codes if normalize_spelling(code) in keys], dtype=pl.String)
    try:
        return codes.filter(codes.str.contains(selector.regex))
    except pl.exceptions.ComputeError as error:
        raise DataError(f"cannot use the regular expression {selector.regex!r}: {error}") from error


def match_kinds(predicate: Predicate, kinds: Sequence[Kind]) -> dict[int, float | None]:
    """Return the indexes of the `kinds` that count for `predicate`, with the number that a word gives."""
    names = {name for kind in kinds for name in kind.codes | kind.result_codes}
    codes = set(select_codes(predicate, pl.Series(list(names), dtype=pl.String)))
    has_limits = (predicate.value_min, predicate.value_max) != (None, None)
    reads_words = has_limits and not (predicate.unit or predicate.change_from_baseline)
    matches: dict[int, float | None] = {}
    for index, kind in enumerate(kinds):
        repeats_result = not codes.isdisjoint(kind.result_codes)
        if repeats_result and reads_words and kind.word_number is not None:
            matches[index] = kind.word_number
        elif not codes.isdisjoint(kind.codes) and (has_limits or not repeats_result):
            matches[index] = None
    return matches


def _list_codes(predicate: Predicate) -> tuple[str, ...]:
    return (predicate.code,) if isinstance(predicate.code, str) else getattr(predicate.code, "any", ())


def needs_all_events(definition: TaskDefinition) -> bool:
    """Decide whether the times of events that no predicate has can change a label."""
    boundaries = [item for _, item in definition.iterate_boundaries() if item]
    looks_back = any(item.is_backward or item.offset < timedelta() for item in boundaries)
    for name, window in definition.windows.items():
        is_start_used = any(item.reference == f"{name}.start" for item in boundaries) or looks_back
        is_start_used |= window.index_timestamp == "start" or bool(window.label) or not window.start_inclusive
        if window.end is None or (window.start is None and is_start_used):
            return True
    return not set(SPECIAL_PREDICATES).isdisjoint(definition.list_used_predicates())


class CodeFilter:
    """Keeps the stored events that some definitions may need, so that only those are normalized."""

    def __init__(self, definitions: Iterable[TaskDefinition], mapping: CodeMapping) -> None:
        self._predicates, self._keeps_all = list[Predicate](), False
        for definition in definitions:
            self._predicates += [*definition.predicates.values(), *definition.patient_demographics.values()]
            self._keeps_all |= needs_all_events(definition)
        self._patterns = [item for item in self._predicates if getattr(item.code, "regex", None)]
        # A result or a specimen extends a stored code: SEX with F is SEX//F.
        listed = [code for predicate in self._predicates for code in _list_codes(predicate)]
        targets = pl.Series([rule.code for rule in mapping.list_rules() if rule.code], dtype=pl.String)
        used_targets = self._select_codes(targets)
        listed += [
            local_code
            for rules in mapping.rules.values()
            for local_code, rule in rules.items()
            if rule.code in used_targets
        ]
        self._keys = {normalize_spelling(prefix) for code in listed for prefix in _list_prefixes(code)}
        self._mapping, self._seen_codes, self._used_codes = mapping, set[str](), list[str]()

    def filter_events(self, events: pl.DataFrame) -> pl.DataFrame:
        if self._keeps_all:
            return events
        if new_codes := set(events["code"].unique().to_list()) - self._seen_codes:
            self._seen_codes |= new_codes
            names = {code: self._mapping.get_mapped_code(code) for code in new_codes}
            used = self._select_codes(pl.Series(list(names.values()), dtype=pl.String))
            self._used_codes += [
                code
                for code, name in names.items()
                if name in used or not self._keys.isdisjoint(map(normalize_spelling, (code, name)))
            ]
        if self._patterns and any(events[name].count() for name in _EXTENSION_SCHEMA if name in events):
            self._used_codes += self._list_extended_matches(events)
        return events.filter(pl.col("code").is_in(self._used_codes))

    def _list_extended_matches(self, events: pl.DataFrame) -> list[str]:
        """List the unused codes that a regular expression matches with their modifier or text result."""
        cells = add_missing_columns(events, _EXTENSION_SCHEMA).select("code", *_EXTENSION_SCHEMA)
        cells = cells.filter(pl.any_horizontal(pl.exclude("code").is_not_null())).cast(pl.String).unique()
        cells = cells.remove(pl.col("code").is_in(self._used_codes))
        suffixes = parse_texts(cells["text_value"]).select("text_value", "category_suffix")
        names = {code: self._mapping.get_mapped_code(code) for code in cells["code"].unique()}
        name = pl.col("code").replace_strict(names, return_dtype=pl.String)
        specimen = "//" + pl.col("modifier").str.strip_chars()
        cells = cells.join(suffixes, "text_value", "left")
        extended = pl.concat(
            cells.select("code", name=pl.concat_str(name, *endings))
            for endings in ([specimen], ["category_suffix"], [specimen, "category_suffix"])
        ).drop_nulls()
        matches = [select_codes(item, extended["name"].unique()) for item in self._patterns]
        return extended.filter(pl.col("name").is_in(pl.concat(matches).implode()))["code"].unique().to_list()

    def _select_codes(self, codes: pl.Series) -> set[str]:
        return {code for predicate in self._predicates for code in select_codes(predicate, codes)}


def _list_prefixes(code: str) -> Iterable[str]:
    return itertools.accumulate(code.split("//"), lambda prefix, part: f"{prefix}//{part}")


def select_events(name: str, predicate: Predicate, events: pl.DataFrame) -> pl.DataFrame:
    """`events` are normalized, have the predicate's codes, and are sorted by subject and time."""
    if predicate.unit:
        _check_units(name, predicate.unit, events)
    if (limit := predicate.value_min) is not None:
        bound = pl.lit(limit, pl.Float32)
        events = events.filter(_VALUE.ge(bound) if predicate.value_min_inclusive else _VALUE.gt(bound))
    if (limit := predicate.value_max) is not None:
        bound = pl.lit(limit, pl.Float32)
        events = events.filter(_VALUE.le(bound) if predicate.value_max_inclusive else _VALUE.lt(bound))
    if change := predicate.change_from_baseline:
        _check_baseline_units(name, events)
        events = _select_changes(
            events.drop_nulls(["time", "numeric_value"]).remove(numeric_value=_SENTINEL), change
        )
    return events


def _select_changes(events: pl.DataFrame, change: BaselineChange) -> pl.DataFrame:
    if not events.height:
        return events
    sign = -1 if change.is_fall else 1
    value = sign * _VALUE.cast(pl.Float64)
    # One clock for all subjects, on which every longer gap just exceeds the window, needs no grouping.
    length = parse_duration(change.window) // timedelta(milliseconds=1)
    gap = pl.when(pl.col("subject_id") == pl.col("subject_id").shift()).then(
        pl.col("time").dt.epoch("ms").diff()
    )
    clock = pl.min_horizontal(gap, length + 1).cum_sum()
    baseline = value.rolling_min_by(clock, f"{length}i", closed="left")
    threshold = baseline * change.ratio if change.ratio else baseline + abs(change.difference or 0)
    return events.filter(value + _TOLERANCE * value.abs() >= threshold)


def _check_baseline_units(name: str, events: pl.DataFrame) -> None:
    """Refuse a subject's results in two units, which a change from the baseline would compare."""
    results = events.drop_nulls(["time", "numeric_value", "unit"])
    units = {unit: normalize_unit(unit) for unit in results["unit"].unique() if get_stated_unit(unit)}
    if len(set(units.values())) < 2:
        return
    key = pl.col("unit").replace_strict(units, default=None)
    pairs = results.filter(key.is_not_null()).group_by("subject_id", key=key).agg(pl.min("code", "unit"))
    if (mixed := pairs.filter(pl.len().over("subject_id") > 1).sort("subject_id", "unit")).height:
        first, second = (f"{code!r} in {unit!r}" for code, unit in mixed.select("code", "unit")[:2].rows())
        raise DataError(
            f"the predicate {name!r} would compare results of {first} with those of {second}; convert or "
            "discard one of them in metadata/code_mapping.csv"
        )


def _check_units(name: str, expected_unit: str, events: pl.DataFrame) -> None:
    for code, unit in events.drop_nulls("numeric_value").select("code", "unit").unique().rows():
        if not (stated := get_stated_unit(unit)) or normalize_unit(stated) == normalize_unit(expected_unit):
            continue
        if not is_equal_by_valence(name, stated, expected_unit, mean=None, reference_scaling=(1, 1)):
            raise DataError(
                f"the predicate {name!r} needs {expected_unit!r}, but code {code!r} has results in "
                f"{stated!r}; convert or discard them in metadata/code_mapping.csv"
            )
