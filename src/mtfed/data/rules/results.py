"""Reading the result of an event: its number, its word or its category."""

import polars as pl

from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.code_table import CodeTable
from mtfed.data.rules.result_words import BOOLEAN_UNIT, NONE_WORDS, Words
from mtfed.data.rules.text_results import SECOND_VALUE_SUFFIX, normalize_number_text, parse_texts
from mtfed.data.scaling import FILLER_NUMBERS, LOWEST_POSITIVE_SENTINEL, SENTINEL_DISTANCE, SENTINELS
from mtfed.protocol.errors import DataMismatchError

_BOUND_FACTOR = 1 + 1e-6
"""It moves a result such as `>999` off its number, which would otherwise be a sentinel."""
_VALUE, _BATCH = pl.col("numeric_value"), pl.col("batch")


def read_results(events: pl.DataFrame, codes: CodeTable) -> pl.DataFrame:
    """Add `key_index`, give words their numbers, and append the events that results such as `F` derive."""
    text = pl.col("text_value")
    events = codes.add_key_indexes(events)
    number_text = pl.when(codes.get("has_numeric_categories")).then("number_text")
    if events["number_text"].count() and (numbers := events.select(number_text).to_series()).count():
        events = events.with_columns(pl.coalesce(text, normalize_number_text(pl.lit(numbers))))
    if not (indexes := events["text_value"].is_not_null().arg_true()).len():
        return events.with_columns(pl.when(~codes.get("is_category")).then(_VALUE))
    texts = events[indexes].join(parse_texts(events["text_value"]), "text_value", maintain_order="left")
    _refuse_misread_words(texts, codes)
    is_imported = _BATCH.is_not_null()
    words, batch = codes.get("words"), _BATCH.fill_null(0)
    words = pl.when(is_imported).then(words).otherwise(words & codes.get("foreign_words"))
    words = pl.when(batch >= codes.get("none_batch")).then(words | int(NONE_WORDS)).otherwise(words)
    words = pl.when(batch >= codes.get("measured_batch")).then(0).otherwise(words)
    is_dropped = is_imported & (
        (pl.col("is_score") & codes.get("drops_scores"))
        | (pl.col("is_flagged_word") & codes.get("drops_flagged_words"))
    )
    word_number = pl.when(_VALUE.is_null(), (words & pl.col("word_class")) != 0).then("word_number")
    # OMOP's and other extracts store a filler such as 9999999 beside a bound.
    number = pl.when(_VALUE.is_in(FILLER_NUMBERS)).then(pl.coalesce("bound", _VALUE)).otherwise(_VALUE)
    is_bound = pl.col("bound").is_not_null() & number.is_in(SENTINELS)
    number = pl.when(is_bound).then(number * _BOUND_FACTOR).otherwise(number)
    texts = texts.with_columns(
        numeric_value=pl.when(~is_dropped & ~codes.get("is_category")).then(pl.coalesce(word_number, number)),
        unit=pl.when(word_number.is_not_null(), codes.keeps_all_codes)
        .then(pl.lit(BOOLEAN_UNIT))
        .otherwise("unit"),
    )
    derived = _derive_events(texts, codes).select(events.columns)
    if codes.keeps_all_codes:
        texts = codes.add_key_indexes(texts)
    events = events.with_columns(
        events[name].clone().scatter(indexes, texts[name]) for name in ("numeric_value", "key_index")
    )
    return pl.concat([events.with_columns(pl.when(~codes.get("is_category")).then(_VALUE)), derived])


def _derive_events(texts: pl.DataFrame, codes: CodeTable) -> pl.DataFrame:
    """Return `SEX//F` for a `SEX` of `F`, and the second number of a pair such as 120/80.

    A result that has a number gives its code only if the mapping or the schema has that code.
    """
    is_pair = pl.col("second_value").is_not_null() & ~codes.get("is_category")
    is_category = _VALUE.is_null() | (pl.col("word_class") != 0) | codes.get("has_categories")
    derived = texts.with_columns(
        is_required=_VALUE.is_null() | is_pair,
        numeric_value=pl.when(is_pair).then("second_value"),
        unit=pl.when(is_pair).then("unit"),
        suffix=pl.when(is_pair).then(pl.lit(SECOND_VALUE_SUFFIX)).when(is_category).then("category_suffix"),
    )
    derived = codes.add_key_indexes(derived.drop_nulls("suffix"))
    return derived.filter(
        pl.col("is_required") | codes.get("has_own_line") | codes.get("code_index").is_not_null()
    )


def _refuse_misread_words(texts: pl.DataFrame, codes: CodeTable) -> None:
    is_word = ((pl.col("word_class") & int(Words.PLAIN | Words.YES_NO_LETTER)) != 0) & ~pl.col(
        "is_flagged_word"
    )
    misread = texts.filter(
        _BATCH.is_null(), _VALUE.is_null(), is_word, pl.col("word_number") < codes.get("misread_numbers")
    )
    if misread.height:
        code, word = (
            misread.sort("word_number").select("code", pl.col("text_value").str.to_lowercase()).row(0)
        )
        raise DataMismatchError(
            "wrong_unit",
            f"code {code!r} has results such as {word!r} only in text_value, so positive and negative ones "
            f"would be the same event. Have the administrator state its kind in features.csv. Or, to "
            f"read them as 1 and 0, add a line for {code!r} with factor 1 to {MAPPING_FILE}. To keep "
            "them as events without a number, mark it as verified there",
        )


def convert_values(events: pl.DataFrame, codes: CodeTable) -> pl.DataFrame:
    """Return `numeric_value` in the schema's unit, and `rejected_value` in its place outside of the range.

    A sentinel becomes null.
    """
    events = events.select("key_index", _VALUE)
    if (
        codes.has_any("lacks_line")
        and (indexes := events.filter(codes.get("lacks_line"), _VALUE.is_finite())).height
    ):
        code, unit = indexes.select(codes.get("code"), codes.get("unit")).row(0)
        raise DataMismatchError(
            "wrong_unit",
            f"{MAPPING_FILE} maps {code!r}, but not in unit {unit or ''!r}; add a line for that unit",
        )
    value, mean, std = pl.col("converted_value"), codes.get("mean"), codes.get("std")
    converted = (_VALUE * codes.get("factor") + codes.get("offset")).cast(pl.Float32)
    events = events.with_columns(converted_value=converted)
    candidates = events.with_row_index().filter((_VALUE <= 0) | (_VALUE >= LOWEST_POSITIVE_SENTINEL))
    is_distant = (value - mean).abs() > SENTINEL_DISTANCE * std
    is_sentinel = _VALUE.is_in(SENTINELS) & (is_distant | ((value < 0) & (mean >= std)))
    sentinels = candidates.filter(
        is_sentinel | ((_VALUE == 0) & is_distant & ~codes.get("keeps_zero")), ~codes.get("is_verified")
    )
    events = events.with_columns(events["converted_value"].clone().scatter(sentinels["index"], None))
    is_outside = ((value < codes.get("minimum")) | (value > codes.get("maximum"))).fill_null(False)
    return events.with_columns(is_outside=is_outside).select(
        numeric_value=pl.when(~pl.col("is_outside")).then(value),
        rejected_value=pl.when("is_outside").then(value),
    )
