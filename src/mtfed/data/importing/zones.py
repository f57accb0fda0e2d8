"""Keeping the times of a MEDS directory all local or all in UTC, across imports."""

from datetime import timedelta
from pathlib import Path
from typing import Literal

import msgspec

from mtfed.data.meds import TimeZoneCheck
from mtfed.protocol.base import Struct, format_json
from mtfed.protocol.errors import DataError

IMPORT_FILE = "metadata/import.json"
"""Not part of MEDS, whose timestamps do not show whether they were converted to UTC."""


class _ImportRecord(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    utc_offset_seconds: int | None
    """The offset of the first time that was imported, or None for times without a zone."""


class ZoneTracker:
    def __init__(self, directory: Path, *, has_zoned_columns: bool) -> None:
        self._check = TimeZoneCheck()
        self._record: _ImportRecord | None = None
        path = directory / IMPORT_FILE
        self.is_recorded = path.exists()
        if has_zoned_columns:
            self._check.observe_column(f"the data in {directory}", has_zone=True)
        if self.is_recorded:
            try:
                self._record = msgspec.json.decode(path.read_bytes(), type=_ImportRecord)
            except msgspec.DecodeError as error:
                raise DataError(f"cannot read {path}: {error}") from error
            has_zone = self._record.utc_offset_seconds is not None
            self._check.observe_column(f"an earlier import into {directory}", has_zone=has_zone)

    @property
    def has_zone(self) -> bool:
        return self._check.has_zone

    @property
    def utc_offset(self) -> timedelta:
        """The offset at which a date without a zone begins."""
        return timedelta(seconds=(self._record and self._record.utc_offset_seconds) or 0)

    def observe_offset(self, description: str, offset: timedelta | None) -> None:
        """Raise `DataError` if some times have a zone and others have none."""
        self._check.observe_column(description, has_zone=offset is not None)
        seconds = None if offset is None else int(offset.total_seconds())
        self._record = self._record or _ImportRecord(utc_offset_seconds=seconds)

    def write_record(self, staging_directory: Path) -> None:
        if self._record and not self.is_recorded:
            (staging_directory / IMPORT_FILE).write_bytes(format_json(self._record))
