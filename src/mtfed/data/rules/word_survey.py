"""Counting each code's words and quantities, to propose whether a word such as "positive" is a number."""

from collections import defaultdict

import polars as pl

from mtfed.data.rules.result_words import RESULT_WORDS, Words, find_cohort_words, normalize_word
from mtfed.data.totals import Totals

_MAXIMUM_FLAG_QUANTITY_COUNT = 3
"""A flag may have a few other integers, such as 9 for unknown."""
_MINIMUM_MEASUREMENT_RATIO = 0.05
"""Of quantities to words."""
_MAXIMUM_DIGIT = 9
_BITS = pl.Series([1 << index for index in range(61)], dtype=pl.UInt64)


class WordSurvey:
    def __init__(self) -> None:
        self._numbers, self._words = Totals(["code"]), Totals(["code", "word", "is_python_none"])

    def observe_events(self, events: pl.DataFrame) -> None:
        """`events` have `code`, `numeric_value` and `text_value`."""
        value, text = pl.col("numeric_value"), pl.col("text_value")
        is_quantity = ~value.is_in([0.0, 1.0])
        bit = pl.lit(_BITS).gather(value.abs().clip(0, 1e9).cast(pl.UInt32) % len(_BITS))
        numbers = (
            events.lazy()
            .filter(value.is_finite())
            .select(
                "code",
                value,
                is_quantity=is_quantity,
                is_fraction=value % 1 != 0,
                bit=pl.when(is_quantity).then(bit).otherwise(0),
            )
        )
        self._numbers.add_table(
            numbers.group_by("code")
            .agg(
                maximum_value=value.max(),
                quantity_count=pl.sum("is_quantity"),
                fraction_count=pl.sum("is_fraction"),
                quantity_bits=pl.col("bit").bitwise_or(),
            )
            .collect()
            .cast({"code": pl.String})
        )
        texts = (
            events.lazy()
            .filter(text.is_not_null(), value.is_null())
            .group_by("code", text)
            .len("word_count")
            .collect()
            .cast({"code": pl.String})
        )
        words = texts.select("code", "word_count", word=normalize_word(text), is_python_none=text == "None")
        self._words.add_table(words.filter(pl.col("word").is_in([*RESULT_WORDS, "m"])))

    def list_valued_codes(self) -> list[str]:
        return self._numbers.merge_tables()["code"].to_list()

    def list_mixed_codes(self) -> list[str]:
        """List the codes that have words beside measured quantities, which are not a flag's entry errors."""
        is_varied = (pl.col("fraction_count") > 0) | (
            pl.col("quantity_bits").bitwise_count_ones() > _MAXIMUM_FLAG_QUANTITY_COUNT
        )
        is_common = pl.col("quantity_count") >= _MINIMUM_MEASUREMENT_RATIO * pl.col("word_count")
        # A flag's integer for unknown is rarer than its words, and has one digit.
        is_varied |= (pl.col("quantity_count") >= pl.col("word_count")) & (
            pl.col("maximum_value") > _MAXIMUM_DIGIT
        )
        words = self._words.merge_tables().group_by("code").agg(pl.sum("word_count"))
        return words.join(self._numbers.merge_tables(), "code").filter(is_varied, is_common)["code"].to_list()

    def list_flag_codes(self) -> list[str]:
        """List the codes that have more words with a number than quantities."""
        words = self._words.merge_tables().remove(word="m").group_by("code").agg(pl.sum("word_count"))
        counts = words.join(self._numbers.merge_tables(), "code", "left")
        codes = counts.filter(pl.col("word_count") > pl.col("quantity_count").fill_null(0))["code"]
        return list(set(codes).difference(self.list_mixed_codes()))

    def list_none_codes(self) -> list[str]:
        """List the codes that have `None` as the opposite of their other words."""
        numbered = self.find_numbered_words()
        codes = self._words.merge_tables().filter("is_python_none")["code"]
        return [code for code in codes if numbered.get(code, 0) & Words.PYTHON_NONE]

    def find_numbered_words(self) -> dict[str, Words]:
        """Return the words that have numbers in a new schema, for each code that has no measurements."""
        counts, mixed_codes = defaultdict[str, dict[str, int]](dict), set(self.list_mixed_codes())
        words = self._words.merge_tables().group_by("code", "word").agg(pl.sum("word_count"))
        for code, word, count in words.iter_rows():
            counts[code][word] = count
        return {code: find_cohort_words(code, counts[code]) for code in counts.keys() - mixed_codes}
