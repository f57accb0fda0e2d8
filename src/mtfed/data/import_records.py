"""What `mtfed data import` records about a MEDS directory, because MEDS cannot express it."""

from pathlib import Path
from typing import Literal

import msgspec

from mtfed.protocol.base import Struct, T
from mtfed.protocol.errors import DataError


class ZoneRecord(Struct, frozen=True, kw_only=True):
    """The content of `IMPORT_FILE`. MEDS timestamps do not show whether they were converted to UTC."""

    format_version: Literal[1] = 1
    utc_offset_seconds: int | None
    """The offset of the first time that was imported, or None for times without a zone."""


class LabelColumnRecord(Struct, frozen=True, kw_only=True):
    """The content of `LABEL_COLUMNS_FILE`."""

    format_version: Literal[1] = 1
    columns: dict[str, list[str]]
    """By task, the names of the CSV columns that held its labels."""


def read_record(path: Path, record_type: type[T]) -> T | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=record_type)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise DataError(f"cannot read {path}: {error}") from error
