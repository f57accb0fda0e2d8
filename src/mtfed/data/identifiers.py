"""Mapping a hospital's patient identifiers to MEDS's integer `subject_id`, and back."""

import re
from pathlib import Path

import polars as pl

from mtfed.data.directory import IDENTIFIERS_FILE
from mtfed.data.parquet import read_table
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.errors import DataError

IDENTIFIER_COLUMNS = ("subject_id", "original_subject_id")

# Exports through a floating-point column append ".0".
_INTEGER = re.compile(r"(0|-?[1-9][0-9]{0,18})(\.0)?")
_ROUNDED_NUMBER = re.compile(r"[0-9]([.,][0-9]+)?E\+[0-9]+", re.IGNORECASE)


def map_identifier(identifier: str) -> int:
    """Keep a plain integer and hash any other text, so that every export gives a patient the same ID."""
    if (match := _INTEGER.fullmatch(identifier)) and abs(int(match[1])) < 2**63:
        return int(match[1])
    if _ROUNDED_NUMBER.fullmatch(identifier):
        raise ValueError("was rounded by a spreadsheet; export the column as text")
    return 2**62 + (int(hash_bytes(identifier.encode())[:16], 16) >> 2)


def read_original_identifiers(directory: Path) -> pl.DataFrame | None:
    """Read `IDENTIFIER_COLUMNS`, or return None if the MEDS `directory` has no mapped identifiers."""
    path = directory / IDENTIFIERS_FILE
    if not path.exists():
        return None
    return read_table(path, pl.Schema(zip(IDENTIFIER_COLUMNS, (pl.Int64, pl.String), strict=True)))


def check_identifiers(subjects: pl.DataFrame, ids_with_events: pl.Series) -> pl.DataFrame:
    """Return `IDENTIFIER_COLUMNS` for the distinct (`identifier`, `subject_id`) pairs in `subjects`.

    Raise `DataError` if two patients would merge, or if a label's identifier is a respelling of an event's.
    """
    identifier = pl.col("identifier")
    is_integer = identifier == pl.col("subject_id").cast(pl.String) + ".0"
    subjects = subjects.with_columns(
        pl.when(is_integer).then(identifier.str.strip_suffix(".0")).otherwise(identifier)
    )
    subjects = subjects.unique().sort("subject_id", "identifier")
    if (collisions := subjects.filter(pl.col("subject_id").is_duplicated())).height:
        first, second = collisions["identifier"][:2]
        raise DataError(f"identifiers {first!r} and {second!r} map to the same subject_id; rename one")
    key = identifier.str.to_lowercase().str.replace_all(r"[\W_]", "").str.strip_chars_start("0")
    keyed = subjects.with_columns(key=key, has_events=pl.col("subject_id").is_in(ids_with_events.implode()))
    respellings = keyed.filter(has_events=False).join(
        keyed.filter(has_events=True), on="key", maintain_order="left"
    )
    if respellings.height:
        first, second = respellings.select("identifier", "identifier_right").row(0)
        raise DataError(
            f"subject_id {first!r} has labels but no events, and {second!r} has events; spell each "
            "identifier the same way in all files (spreadsheets drop leading zeros)"
        )
    return subjects.select("subject_id", original_subject_id="identifier")
