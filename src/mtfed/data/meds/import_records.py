"""What `mtfed data import` records about a MEDS directory, because MEDS cannot express it."""

from pathlib import Path
from typing import Literal

import msgspec

from mtfed.data.meds.directory import METADATA_FILE, WORD_CODES_FILE
from mtfed.protocol.base import Struct, T
from mtfed.protocol.errors import DataError

ETL_NAME = "mtfed"


class ZoneRecord(Struct, frozen=True, kw_only=True):
    """The content of `IMPORT_FILE`. MEDS timestamps do not show whether they were converted to UTC."""

    format_version: Literal[1, 2] | msgspec.UnsetType = msgspec.UNSET
    """2 if a field other than `utc_offset_seconds` is set. Only a file that a user wrote lacks it."""
    utc_offset_seconds: int | None
    """The offset of the hospital's local time, or None for times without a zone."""
    has_relative_times: bool | msgspec.UnsetType = msgspec.UNSET
    """It is set by an import with `--time-unit`: 00:00 is then an offset of whole days."""
    has_local_offsets: bool | msgspec.UnsetType = msgspec.UNSET
    """It is set if the local time of every stored event is known, unless the event was written in UTC.
    It is false if the import found the offset 0, so that any other offset is a user's."""
    time_zone: str | msgspec.UnsetType = msgspec.UNSET
    """The hospital's IANA zone. Only a user sets it."""

    @property
    def is_stated(self) -> bool:
        """Whether a user stated the offset, which is then the standard one."""
        is_edited = self.has_local_offsets is False and self.utc_offset_seconds != 0
        is_written = self.format_version is msgspec.UNSET or self.time_zone is not msgspec.UNSET
        return self.utc_offset_seconds is not None and (is_edited or is_written)


class LabelColumnRecord(Struct, frozen=True, kw_only=True):
    """The content of `LABEL_COLUMNS_FILE`."""

    format_version: Literal[1] = 1
    columns: dict[str, list[str]]
    """By task, the names of the CSV columns that held its labels."""


class WordCodeRecord(Struct, frozen=True, kw_only=True):
    """The content of `WORD_CODES_FILE`."""

    format_version: Literal[1] = 1
    codes: list[str] = []
    """Another tool's codes that had no quantity when an append stored 1 or 0 for words such as `positive`.
    In a directory that `mtfed` created, the codes whose words release 0.4.2 or a later one has imported."""
    mixed_codes: list[str] = []
    """The codes that have had both words and quantities. Their stored words may have no number."""


class ExportAge(Struct, frozen=True, kw_only=True):
    modification_time_ns: int
    latest_time_us: int
    """The latest time in the file's rows, since the epoch."""
    sequence_number: int = 0
    """It is higher for a file whose first import was later. Format 1 lacks it."""
    has_exact_time: bool = False
    """Whether `latest_time_us` shows when the newest file was made, which it does not for one without later
    rows. Formats 1 and 2 lack it. Their `latest_time_us` may have the day and the month exchanged."""


class ExportRecord(Struct, frozen=True, kw_only=True):
    """The content of `EXPORTS_FILE`."""

    format_version: Literal[1, 2, 3] = 3
    modification_times_ns: dict[str, int]
    """By the hash of a file's content, its modification time when it was first imported. For a stored
    mapping, that of its latest source."""
    codes: dict[str, ExportAge]
    tasks: dict[str, ExportAge]
    """By name, the maximum of each field over the files that had rows of the code or task."""
    sequence_numbers: dict[str, int] = {}
    """By the hash of a file's content. Format 1 lacks this field and the next."""
    mapping_lines: dict[str, str] = {}
    """By local code and unit, the rule that `--mapping` last gave. Both are JSON arrays."""


def read_record(path: Path, record_type: type[T]) -> T | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=record_type)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise DataError(f"cannot read {path}: {error}") from error


def read_word_codes(directory: Path) -> WordCodeRecord:
    return read_record(directory / WORD_CODES_FILE, WordCodeRecord) or WordCodeRecord()


class _DatasetMetadata(msgspec.Struct):
    etl_name: str | None = None


def has_own_origin(directory: Path) -> bool:
    """Decide whether `mtfed` created `directory`. After an append, it may still hold another tool's rows."""
    try:
        record = read_record(directory / METADATA_FILE, _DatasetMetadata)
    except DataError:
        return False
    return record is not None and record.etl_name == ETL_NAME
