"""The distinct kinds of the normalized events: a code, which may end with a specimen and a text result."""

import re
from typing import Any, NamedTuple

import polars as pl

from mtfed.data.rules.result_words import UNAMBIGUOUS_WORDS, select_word_class, select_word_number

_KEY = ("code", "modifier", "suffix")
_BLOOD_SPECIMEN = re.compile(
    r"(?i)(?:arterial|venous|capillary|mixed|central|peripheral|whole|blood|serum|plasma|[动静]脉血|\W)+"
    r"(?:(?<=blood|serum|lasma)\W(?:specimen|sample|culture|bottle|(?:an)?aerobic|central|peripheral|venous"
    r"|arterial|line|catheter|port|picc|venipuncture|draw|arm|hand|left|right|edta|heparin|citrate|\W)*)?"
)
"""The words of the second part only describe the collection."""


class Kind(NamedTuple):
    """A text result is two events. The second has the code of the first, extended by the text."""

    codes: frozenset[str]
    """With and without a specimen of blood."""
    result_codes: frozenset[str]
    """For such a second event, the `codes` of the first."""
    word_number: float | None


class KindedEvents(NamedTuple):
    events: pl.DataFrame
    """The column `kind` is an index into `kinds`."""
    kinds: list[Kind]


def index_kinds(events: pl.DataFrame) -> KindedEvents:
    """Replace the `modifier` and the `suffix` of `events` by their `kind`."""
    keys = events.select(_KEY).unique().with_row_index("kind")
    numbers: list[float | None] = [None] * keys.height
    if keys["suffix"].count():
        word = pl.col("suffix").str.strip_prefix("//")
        has_number = select_word_class(word) & int(UNAMBIGUOUS_WORDS) != 0
        numbers = keys.select(pl.when(has_number).then(select_word_number(word))).to_series().to_list()
    kinds = [
        _describe_kind(key, number) for key, number in zip(keys.select(_KEY).rows(), numbers, strict=True)
    ]
    events = events.join(keys, _KEY, "left", nulls_equal=True, maintain_order="left")
    return KindedEvents(events.drop("modifier", "suffix"), kinds)


def _describe_kind(key: tuple[Any, ...], word_number: float | None) -> Kind:
    code, modifier, suffix = key
    ending = suffix if suffix and code.endswith(suffix) else ""
    result_codes = {result_code := code.removesuffix(ending)}
    if modifier and _BLOOD_SPECIMEN.fullmatch(modifier):
        result_codes.add(result_code.removesuffix(f"//{modifier}"))
    codes = frozenset(name + ending for name in result_codes)
    return Kind(codes, frozenset(result_codes if ending else ()), word_number)
