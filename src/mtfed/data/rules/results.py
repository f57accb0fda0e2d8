"""Reading the result of an event: its number, its word or its category."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.arrays import (
    NULL_NUMBER,
    Array,
    Indexes,
    Mask,
    Strings,
    TextCache,
    coalesce,
    read_array,
    select_where,
)
from mtfed.data.rules.code_table import CodeTable, Readings
from mtfed.data.rules.result_words import BOOLEAN_UNIT, NONE_WORDS, Words
from mtfed.data.rules.text_results import SECOND_VALUE_SUFFIX, normalize_number_text, parse_texts
from mtfed.data.scaling import FILLER_NUMBERS, LOWEST_POSITIVE_SENTINEL, SENTINEL_DISTANCE, SENTINELS
from mtfed.protocol.errors import DataMismatchError

_BOUND_FACTOR = 1 + 1e-6
"""It moves a result such as `>999` off its number, which would otherwise be a sentinel."""
_FILLER_NUMBERS, _SENTINELS = np.array(FILLER_NUMBERS, np.float32), np.array(SENTINELS, np.float32)
_TEXT_FACT_TYPES = {
    **dict.fromkeys(("word_number", "bound", "second_value"), np.float32),
    **dict.fromkeys(("is_flagged_word", "is_score"), np.bool_),
    "word_class": np.uint8,
}


@dataclass(frozen=True)
class Results:
    """The stored events, followed by those that their results derive, such as `SEX//F`."""

    rows: Indexes
    """The stored row of each."""
    readings: Readings
    values: Array
    has_text: Mask


class ResultReader:
    def __init__(self, codes: CodeTable) -> None:
        self._codes = codes
        self._text_facts = TextCache(parse_texts)
        self._numbers = TextCache(
            lambda texts: texts.to_frame("text").with_columns(code=normalize_number_text(pl.col("text")))
        )

    def read_results(self, events: pl.DataFrame, code: Strings, modifier: Strings) -> Results:
        unit, texts = Strings.from_frame(events, "unit"), Strings.from_frame(events, "text_value")
        key = (code, unit, modifier, Strings.create_nulls(events.height))
        readings, values = self._codes.find_readings(key), read_array(events, "numeric_value", NULL_NUMBER)
        has_text = texts.map_values(lambda text: text is not None)
        if (is_number := readings["has_numeric_categories"] & ~has_text).any() and "number_text" in events:
            numbers = Strings.from_frame(
                events.select(pl.when(pl.Series(is_number)).then("number_text")), "number_text"
            )
            texts = texts.replace_rows(
                is_number, Strings(self._numbers.get_columns(numbers.values)["code"], numbers.indexes)
            )
            has_text = texts.map_values(lambda text: text is not None)
        results = Results(
            np.arange(events.height), readings, select_where(~readings["is_category"], values), has_text
        )
        if not len(rows := np.flatnonzero(has_text)):
            return results
        batches = read_array(events, "batch", np.float64("nan"))[rows]
        key_columns = [column.select_rows(rows) for column in key]
        return self._read_texts(results, rows, key_columns, texts.select_rows(rows), values[rows], batches)

    def _read_texts(
        self,
        results: Results,
        rows: Indexes,
        key: list[Strings],
        texts: Strings,
        values: Array,
        batches: Array,
    ) -> Results:
        """Give words their numbers, and append the derived events. The last four arguments are for `rows`."""
        columns, readings = self._text_facts.get_columns(texts.values), results.readings.select_rows(rows)
        facts: dict[str, Array] = {
            name: np.array([item or 0 if kind is np.uint8 else item for item in columns[name]], kind)[
                texts.indexes
            ]
            for name, kind in _TEXT_FACT_TYPES.items()
        }
        is_imported, batches = ~np.isnan(batches), np.nan_to_num(batches)
        _refuse_misread_words(texts, facts, readings, ~is_imported & np.isnan(values))
        words = np.where(is_imported, readings["words"], readings["words"] & readings["foreign_words"])
        words = np.where(batches >= readings["none_batch"], words | int(NONE_WORDS), words)
        words = np.where(batches >= readings["measured_batch"], 0, words)
        is_dropped = is_imported & (
            (facts["is_score"] & readings["drops_scores"])
            | (facts["is_flagged_word"] & readings["drops_flagged_words"])
        )
        word_number = select_where(
            np.isnan(values) & (words & facts["word_class"] != 0), facts["word_number"]
        )
        # OMOP's and other extracts store a filler such as 9999999 beside a bound.
        number = np.where(_is_in(values, _FILLER_NUMBERS), coalesce(facts["bound"], values), values)
        number = np.where(
            ~np.isnan(facts["bound"]) & _is_in(number, _SENTINELS), number * _BOUND_FACTOR, number
        )
        results.values[rows] = values = select_where(
            ~is_dropped & ~readings["is_category"], coalesce(word_number, number)
        )
        code, unit, modifier, no_suffix = key
        if self._codes.keeps_all_codes:
            unit = unit.replace_rows(~np.isnan(word_number), BOOLEAN_UNIT)
            results.readings.key_indexes[rows] = self._codes.find_readings(
                [code, unit, modifier, no_suffix]
            ).key_indexes

        # `SEX//F` for a `SEX` of `F`, and the second number of a pair such as 120/80.
        is_pair = ~np.isnan(facts["second_value"]) & ~readings["is_category"]
        is_category = np.isnan(values) | (facts["word_class"] != 0) | readings["has_categories"]
        suffix = no_suffix.replace_rows(is_category, Strings(columns["category_suffix"], texts.indexes))
        suffix = suffix.replace_rows(is_pair, SECOND_VALUE_SUFFIX)
        indexes = np.flatnonzero(suffix.map_values(lambda text: text is not None))
        derived_key = (code, unit.replace_rows(~is_pair, None), modifier, suffix)
        derived = self._codes.find_readings([column.select_rows(indexes) for column in derived_key])
        # A result that has a number gives its code only if the mapping or the schema has that code.
        is_kept = (
            (np.isnan(values) | is_pair)[indexes] | derived["has_own_line"] | ~np.isnan(derived["code_index"])
        )
        indexes = indexes[is_kept]
        return Results(
            np.append(results.rows, rows[indexes]),
            Readings(self._codes, np.append(results.readings.key_indexes, derived.key_indexes[is_kept])),
            np.append(results.values, select_where(is_pair, facts["second_value"])[indexes]),
            np.append(results.has_text, np.ones(len(indexes), np.bool_)),
        )


def _is_in(values: Array, numbers: Array) -> Mask:
    result: Mask = (values[:, None] == numbers).any(axis=1)
    return result


def _refuse_misread_words(
    texts: Strings, facts: dict[str, Array], readings: Readings, is_foreign_text: Mask
) -> None:
    is_word = (facts["word_class"] & int(Words.PLAIN | Words.YES_NO_LETTER) != 0) & ~facts["is_flagged_word"]
    misread = np.flatnonzero(is_foreign_text & is_word & (facts["word_number"] < readings["misread_numbers"]))
    if len(misread):
        row = misread[facts["word_number"][misread].argmin()]
        code, word = readings.get_text("code", row), str(texts.values[texts.indexes[row]]).lower()
        raise DataMismatchError(
            "wrong_unit",
            f"code {code!r} has results such as {word!r} only in text_value, so positive and negative ones "
            f"would be the same event. Have the administrator state its kind in features.csv. Or, to "
            f"read them as 1 and 0, add a line for {code!r} with factor 1 to {MAPPING_FILE}. To keep "
            "them as events without a number, mark it as verified there",
        )


def convert_values(values: Array, readings: Readings) -> dict[str, Array]:
    """Return `numeric_value` in the schema's unit, and `rejected_value` in its place outside of the range.

    A sentinel becomes null.
    """
    if len(rows := np.flatnonzero(readings["lacks_line"] & np.isfinite(values))):
        code, unit, refusal = (readings.get_text(name, rows[0]) for name in ("code", "unit", "refusal"))
        if refusal:
            raise DataMismatchError("wrong_unit", f"cannot read {code!r} in unit {unit or ''!r}: {refusal}")
        raise DataMismatchError(
            "wrong_unit",
            f"{MAPPING_FILE} maps {code!r}, but not in unit {unit or ''!r}; add a line for that unit",
        )
    with np.errstate(over="ignore", invalid="ignore"):
        converted = (values * readings["factor"] + readings["offset"]).astype(np.float32)
    rows = np.flatnonzero((values <= 0) | (values >= LOWEST_POSITIVE_SENTINEL))
    candidates, stored, value = readings.select_rows(rows), values[rows], converted[rows]
    mean, std = candidates["mean"], candidates["std"]
    is_distant = np.abs(value - mean) > SENTINEL_DISTANCE * std
    is_sentinel = _is_in(stored, _SENTINELS) & (is_distant | ((value < 0) & (mean >= std)))
    is_sentinel |= (stored == 0) & is_distant & ~candidates["keeps_zero"]
    converted[rows[is_sentinel & ~candidates["is_verified"]]] = np.nan
    is_outside = (converted < readings["minimum"]) | (converted > readings["maximum"])
    return {
        "numeric_value": select_where(~is_outside, converted),
        "rejected_value": select_where(is_outside, converted),
    }
