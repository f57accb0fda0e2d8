"""Keeping the times of a MEDS directory all local or all in UTC, across imports."""

from datetime import timedelta
from pathlib import Path

from mtfed.data.directory import IMPORT_FILE
from mtfed.data.import_records import ZoneRecord, read_record
from mtfed.data.meds import TimeZoneCheck
from mtfed.protocol.base import format_json


class ZoneTracker(TimeZoneCheck):
    def __init__(self, directory: Path, *, has_zoned_columns: bool) -> None:
        super().__init__()
        self._record = read_record(directory / IMPORT_FILE, ZoneRecord)
        self.is_recorded = self._record is not None
        if has_zoned_columns:
            self.observe_column(f"the data in {directory}", has_zone=True)
        if self._record:
            has_zone = self._record.utc_offset_seconds is not None
            self.observe_column(f"an earlier import into {directory}", has_zone=has_zone)

    @property
    def utc_offset(self) -> timedelta:
        """The offset at which a date without a zone begins."""
        return timedelta(seconds=(self._record and self._record.utc_offset_seconds) or 0)

    def observe_offset(self, description: str, offset: timedelta | None) -> None:
        """Raise `DataError` if some times have a zone and others have none."""
        self.observe_column(description, has_zone=offset is not None)
        seconds = None if offset is None else int(offset.total_seconds())
        self._record = self._record or ZoneRecord(utc_offset_seconds=seconds)

    def write_record(self, staging_directory: Path) -> None:
        if self._record and not self.is_recorded:
            (staging_directory / IMPORT_FILE).write_bytes(format_json(self._record))
