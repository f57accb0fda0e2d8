"""Recognizing an export that is older than one that was imported, whose corrections it would undo."""

import json
import time
from collections.abc import Collection, Iterable
from dataclasses import astuple
from pathlib import Path

import polars as pl
from blake3 import blake3
from msgspec.structs import replace

from mtfed.data.meds.directory import EXPORTS_FILE
from mtfed.data.meds.import_records import ExportAge, ExportRecord, read_record
from mtfed.data.rules.mapping import MappingLine
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import DataError


class ExportHistory:
    def __init__(self, directory: Path) -> None:
        self._path = directory / EXPORTS_FILE
        empty = ExportRecord(modification_times_ns={}, codes={}, tasks={})
        self._stored = stored = read_record(self._path, ExportRecord) or empty
        self._record = replace(
            stored,
            format_version=3,
            sequence_numbers=dict(stored.sequence_numbers),
            mapping_lines=dict(stored.mapping_lines),
            modification_times_ns=dict(stored.modification_times_ns),
            codes=dict(stored.codes),
            tasks=dict(stored.tasks),
        )

    def add_file(
        self, path: Path, names: Collection[str], latest_time_us: int, *, is_label: bool
    ) -> list[str]:
        """Record a file with the codes or tasks `names`, and return those that a newer file had.

        Copying changes a modification time, so a new file with later rows is not older, unless the newest
        file had only corrections. A known content keeps its first time, and is older than the files that were
        first imported after it. A prediction time follows the admission, not the export, so labels also need
        later events: add the event files first.
        """
        if not names:
            return []
        modification_time, sequence_number = time.time_ns(), len(self._stored.modification_times_ns)
        is_new = True
        if path.is_file():
            content_hash = blake3().update_mmap(path).hexdigest()
            if is_new := content_hash not in self._stored.modification_times_ns:
                self._record.sequence_numbers[content_hash] = sequence_number
            sequence_number = self._record.sequence_numbers.get(content_hash, 0)
            modification_time = self._record.modification_times_ns.setdefault(
                content_hash, min(path.stat().st_mtime_ns, modification_time)
            )
        age = ExportAge(
            modification_time_ns=modification_time,
            latest_time_us=latest_time_us,
            sequence_number=sequence_number,
        )
        stored, ages = (record.tasks if is_label else record.codes for record in (self._stored, self._record))
        compared_age = replace(age, latest_time_us=0) if is_label and not self._has_later_events() else age
        outdated_names = [name for name in names if _is_older(compared_age, stored.get(name, age))]
        for name in names:  # A newer file of corrections may have only early rows.
            previous = ages.get(name, age)
            latest_time = max(latest_time_us, previous.latest_time_us)
            has_later_rows = name not in stored or (
                self._has_later_events() if is_label else latest_time > stored[name].latest_time_us
            )
            is_newest = (is_new or has_later_rows) and modification_time >= previous.modification_time_ns
            ages[name] = ExportAge(
                modification_time_ns=max(modification_time, previous.modification_time_ns),
                latest_time_us=latest_time,
                sequence_number=max(sequence_number, previous.sequence_number),
                has_exact_time=has_later_rows if is_newest else previous.has_exact_time,
            )
        return outdated_names

    def _has_later_events(self) -> bool:
        stored_time, latest_time = (
            max((age.latest_time_us for age in record.codes.values()), default=0)
            for record in (self._stored, self._record)
        )
        return latest_time > stored_time

    def add_mapping(self, content: bytes, modification_time_ns: int) -> None:
        self._record.modification_times_ns[blake3(content).hexdigest()] = modification_time_ns

    def add_mapping_lines(self, lines: Iterable[MappingLine]) -> None:
        self._record.mapping_lines.update(map(_encode_line, lines))

    @property
    def has_mapping_lines(self) -> bool:
        return bool(self._stored.mapping_lines)

    def is_repeated_line(self, line: MappingLine) -> bool:
        """Decide whether the last `--mapping` with the local code and unit of `line` had the same rule."""
        return _encode_line(line) in self._stored.mapping_lines.items()

    def find_mapping_time(self, path: Path) -> int:
        """Return when the stored mapping at `path` last changed. Copying a directory is no change."""
        content_hash = blake3(path.read_bytes()).hexdigest()
        return self._record.modification_times_ns.get(content_hash, path.stat().st_mtime_ns)

    def check_corrections(self, rows: pl.DataFrame) -> None:
        """`rows` replace stored ones, and have `path`, `line` and `is_outdated`."""
        if (outdated := rows.filter("is_outdated")).height:
            path, line_number = outdated.sort("path", "line").select("path", "line").row(0)
            raise DataError(
                f"{path} is older than an export that was imported already, and its line {line_number} would "
                f"replace a stored row. Import a current export. If this file has the correct rows, delete "
                f"{self._path} first"
            )

    def write_record(self, staging_directory: Path) -> None:
        if self._record != self._stored:
            (staging_directory / EXPORTS_FILE).write_bytes(format_json(self._record))


def _encode_line(line: MappingLine) -> tuple[str, str]:
    return json.dumps([line.local_code, line.key[1]]), json.dumps(astuple(line.rule))


def _is_older(age: ExportAge, other: ExportAge) -> bool:
    return age.sequence_number < other.sequence_number or (
        age.modification_time_ns < other.modification_time_ns
        and (age.latest_time_us <= other.latest_time_us or not other.has_exact_time)
    )
