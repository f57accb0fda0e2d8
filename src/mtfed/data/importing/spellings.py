"""Recognizing several spellings of one patient's identifier."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Iterator
from decimal import Decimal

import polars as pl

_NUMBER = re.compile(r"[-+]?\d+[.,]0{1,2}|\d+\.0*|[1-9](\.\d+)?e\d\d?", re.ASCII)
_REFERENCE_PREFIX = re.compile(r"^(?:(?:.*/)?patient/|urn:uuid:)")
"""FHIR writes it where another resource refers to the patient."""
_PADDING = re.compile(r"(?:^|(?<=-))([^\W\d]*)0+(?=\d+(?:-|$))")


def select_similar_identifiers(subjects: pl.DataFrame) -> pl.DataFrame:
    """Select a superset of the rows that `group_spellings` groups with one that is not `is_stored`.

    That function takes 40 us for each `identifier`.
    """
    text, digits = pl.col("text"), pl.col("digits")
    rows = subjects.with_columns(text=pl.col("identifier").str.normalize("NFKC").str.to_lowercase())
    rows = rows.with_columns(text.str.replace(_REFERENCE_PREFIX.pattern, ""))
    mantissa = (
        pl.when(text.str.contains(r"^[1-9](?:\.\d+)?e\d\d?$"))
        .then(text.str.replace(r"e\d+$", ""))
        .otherwise(text)
    )
    rows = rows.with_columns(digits=mantissa.str.replace_all("[^1-9]+", ""))
    rows = rows.join(rows.filter(is_stored=False), "digits", "semi", maintain_order="left")
    number = text.str.extract(r"^\D*?0*([0-9]+)\D*$")
    # Among identifiers with one number each, equal digits apart from zeros are common.
    has_other_form = number.is_null().any().over(digits)
    is_similar = (pl.len().over(digits) > 1) & (has_other_form | number.is_duplicated())
    return rows.filter(is_similar).select(subjects.columns)


def group_spellings(identifiers: Iterable[str]) -> Iterator[list[str]]:
    """Group the identifiers that differ only in letter case, padding, punctuation or number notation.

    12-34 may be 1234, but it is not 123-4. Each group keeps the order of `identifiers`.
    """
    groups: defaultdict[str, list[str]] = defaultdict(list)
    forms = {identifier: _simplify_identifier(identifier) for identifier in identifiers}
    keys = {identifier: _PADDING.sub(r"\1", form) for identifier, form in forms.items()}
    known_keys = set(keys.values())
    for identifier, form in forms.items():
        joined_key = _PADDING.sub(r"\1", re.sub(r"(?<=\d)-", "", form))
        groups[joined_key if joined_key in known_keys else keys[identifier]].append(identifier)
    return (group for group in groups.values() if len(group) > 1)


def _simplify_identifier(identifier: str) -> str:
    """Keep letters, digits, a leading minus sign, and a hyphen for any punctuation between two digits."""
    text = unicodedata.normalize("NFKC", identifier).casefold()
    text = _REFERENCE_PREFIX.sub("", text)
    if _NUMBER.fullmatch(text) and (number := Decimal(text.replace(",", "."))) == number.to_integral():
        text = f"{number.to_integral():f}"
    sign = "-" if text.startswith("-") else ""
    return sign + re.sub(r"(?<!\d)-|-(?!\d)", "", re.sub(r"[\W_]+", "-", text))


def normalize_identifier(identifier: str) -> str:
    """Return a form that the identifiers of one group of `group_spellings` usually share."""
    return _PADDING.sub(r"\1", re.sub(r"(?<=\d)-", "", _PADDING.sub(r"\1", _simplify_identifier(identifier))))
