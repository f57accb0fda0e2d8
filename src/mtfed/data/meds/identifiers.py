"""Mapping a hospital's patient identifiers to MEDS's integer `subject_id`, and back."""

import re
from pathlib import Path

import polars as pl

from mtfed.data.meds.directory import IDENTIFIERS_FILE
from mtfed.data.meds.parquet import read_table
from mtfed.protocol.base import hash_bytes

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
