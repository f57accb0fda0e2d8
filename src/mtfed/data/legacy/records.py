"""The JSON records of releases up to 0.4.3."""

import contextlib
from datetime import timedelta
from pathlib import Path

import msgspec

from mtfed.data.meds.directory import METADATA_FILE
from mtfed.protocol.base import T
from mtfed.protocol.errors import DataError

RECORD_FILES = ZONE_FILE, _WORD_CODES_FILE, _LABEL_COLUMNS_FILE, _EXPORTS_FILE = tuple(
    f"metadata/{name}.json" for name in ("import", "word_codes", "label_columns", "exports")
)

_DAYLIGHT_ZONES = {
    -9: "America/Anchorage",
    -8: "America/Los_Angeles",
    -7: "America/Denver",
    -6: "America/Chicago",
    -5: "America/New_York",
    -4: "America/Halifax",
    -3.5: "America/St_Johns",
    0: "Europe/London",
    1: "Europe/Berlin",
    2: "Europe/Athens",
    9.5: "Australia/Adelaide",
    10: "Australia/Sydney",
    12: "Pacific/Auckland",
}


class ZoneRecord(msgspec.Struct):
    format_version: int | None = None
    """Only a file that a user wrote lacks it."""
    utc_offset_seconds: int | None = None
    """The offset of the hospital's local time, or None for times without a zone."""
    has_relative_times: bool = False
    has_local_offsets: bool | None = None
    """True if the local time of every event is known, and false if the events were written in UTC."""
    time_zone: str | None = None

    @property
    def offset(self) -> timedelta:
        return timedelta(seconds=self.utc_offset_seconds or 0)

    @property
    def is_stated(self) -> bool:
        """Whether a user stated the offset, which is then the standard one."""
        is_edited = self.has_local_offsets is False and self.utc_offset_seconds != 0
        is_written = self.format_version is None or self.time_zone is not None
        return self.utc_offset_seconds is not None and (is_edited or is_written)

    @property
    def date_offset(self) -> timedelta:
        """The offset of a date that is stored as a day of UTC, unless UTC may be the local winter time."""
        return self.offset if self.is_stated or abs(self.offset) > timedelta(hours=1) else timedelta()

    @property
    def daylight_zone(self) -> str | None:
        """The stated zone, or else the most common one with daylight saving time at the offset."""
        seconds = self.utc_offset_seconds
        return None if seconds is None else self.time_zone or _DAYLIGHT_ZONES.get(seconds / 3600)


class WordRecord(msgspec.Struct):
    codes: list[str] = []
    """The codes whose words an import has converted to numbers, or would have without their quantities."""
    mixed_codes: list[str] = []
    """The codes that have had both words and quantities."""


class ExportRecord(msgspec.Struct):
    modification_times_ns: dict[str, int] = {}
    """By the hash of each imported file."""
    mapping_lines: dict[str, str] = {}
    """By local code and unit, the rule that `--mapping` last gave."""


class _LabelColumnRecord(msgspec.Struct):
    columns: dict[str, list[str]] = {}


class _DatasetRecord(msgspec.Struct):
    etl_name: str | None = None


def _read_record(path: Path, record_type: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=record_type)
    except (FileNotFoundError, NotADirectoryError):
        return record_type()
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise DataError(f"cannot read {path}: {error}") from error


def read_zone_record(directory: Path) -> ZoneRecord:
    return _read_record(directory / ZONE_FILE, ZoneRecord)


def read_word_record(directory: Path) -> WordRecord:
    return _read_record(directory / _WORD_CODES_FILE, WordRecord)


def read_export_record(directory: Path) -> ExportRecord:
    return _read_record(directory / _EXPORTS_FILE, ExportRecord)


def read_label_columns(directory: Path) -> dict[str, list[str]]:
    """Return, by task, the names of the CSV columns that held its labels."""
    return _read_record(directory / _LABEL_COLUMNS_FILE, _LabelColumnRecord).columns


def has_own_origin(directory: Path) -> bool:
    with contextlib.suppress(DataError):
        return _read_record(directory / METADATA_FILE, _DatasetRecord).etl_name == "mtfed"
    return False
