"""The ordered, immutable record of a MEDS directory's imports. Nothing here imports Polars.

`batches/000007/` holds what the seventh import changed:

- `RECORD_FILE`: its source files.
- `SUBJECTS_FILE`: the `subject_id` of each subject whose events or labels it changed.
- `added/`: the labels and files that it added, under their directory's name. An event has its `batch`.
- `replaced/`: the rows and files that those replaced, under the name of the file that had them.
- `journal/`: what else its files stated. See `mtfed.data.store.journal`.
"""

from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Literal

import msgspec

from mtfed.protocol.base import Count, Digest, Fraction, Struct, T
from mtfed.protocol.errors import DataError

BATCHES_DIRECTORY = "batches"
RECORD_FILE = "batch.json"
SUBJECTS_FILE = "subjects.parquet"
ADDED_DIRECTORY = "added"
REPLACED_DIRECTORY = "replaced"
JOURNAL_DIRECTORY = "journal"
UNREPORTED_UNDO_DIRECTORY = f"{BATCHES_DIRECTORY}/undone"
"""It describes an undone batch, from the commit until the command has reported it."""
MIGRATED_BATCH_NUMBER = 0

SourceFormat = Literal["table", "omop", "fhir"]
ResultAnswer = Literal["add", "replace"]
OmissionAnswer = Literal["keep", "remove"]


@dataclass
class ChangeCounts:
    added_row_count: int = 0
    replaced_row_count: int = 0
    """The stored rows that added rows with the same key replaced."""
    unchanged_row_count: int = 0
    """The imported rows that were stored already."""


class SourceRecord(Struct, frozen=True, kw_only=True):
    path: str
    digest: Digest | None = None
    """Of the file's content."""
    options_digest: Digest | None = None
    """Of the options and column roles with which the file was read, if they are known."""
    modification_time_ns: int | None = None
    has_events: bool = True
    """Otherwise it has labels."""
    first_batch: Count | None = None
    """The earlier batch that has imported the same file, if any."""


class BatchRecord(Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2] = 2
    number: Count
    created_at: datetime
    sources: tuple[SourceRecord, ...] = ()
    label_columns: dict[str, tuple[str, ...]] = {}
    """By task, the names of the columns that have held its labels, in this batch or an earlier one."""
    is_initial: bool = False
    """Whether the import created the directory."""
    held_out_fraction: Fraction = 0.0
    last_event_time: datetime | None = None
    """About the latest local time among the events of its files. It shows when they were exported."""
    has_offsets: bool | None = None
    """Whether the times of day state UTC offsets. It is None if the batch has none."""
    source_format: SourceFormat = "table"
    dated_results: ResultAnswer | None = None
    changed_results: ResultAnswer | None = None
    """Unlike `dated_results`, it also applies to the later imports."""
    changed_visits: ResultAnswer | None = None
    omitted_rows: OmissionAnswer | None = None
    """So do these two answers."""
    next_batch: Count | None = None
    """If the export was imported late, the first earlier batch that has a newer one."""

    def list_own_indexes(self) -> list[int]:
        """List the indexes of the `sources` that have no position from an earlier batch."""
        return [index for index, source in enumerate(self.sources) if not source.first_batch]


def format_batch_name(number: int) -> str:
    return f"{BATCHES_DIRECTORY}/{number:06}"


def list_batch_numbers(directory: Path) -> list[int]:
    paths = (directory / BATCHES_DIRECTORY).glob("[0-9]*")
    return sorted(int(path.name) for path in paths if path.name.isdecimal())


def read_batch_record(directory: Path, number: int) -> BatchRecord:
    path = directory / format_batch_name(number) / RECORD_FILE
    if (record := read_record(path, BatchRecord)) is None:
        raise DataError(
            f"{path} is missing. Restore it, or delete its directory to give up undoing that import"
        )
    return record


def read_record(path: Path, record_type: type[T]) -> T | None:
    """Return None if there is no JSON file at `path`."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=record_type)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise DataError(f"cannot read {path}: {error}") from error
