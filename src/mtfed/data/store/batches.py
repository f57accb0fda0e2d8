"""The ordered, immutable record of a MEDS directory's imports. Nothing here imports Polars.

`batches/000007/` holds what the seventh import changed:

- `RECORD_FILE`: its source files.
- `SUBJECTS_FILE`: the `subject_id` of each subject whose events or labels it changed.
- `added/`: the rows and files that it added, under their directory's name, such as `added/data/`.
- `replaced/`: the rows and files that those replaced, under the name of the file that had them.
"""

from datetime import datetime
from pathlib import Path
from typing import Literal

import msgspec

from mtfed.protocol.base import Count, Digest, Struct
from mtfed.protocol.errors import DataError

BATCHES_DIRECTORY = "batches"
RECORD_FILE = "batch.json"
SUBJECTS_FILE = "subjects.parquet"
ADDED_DIRECTORY = "added"
REPLACED_DIRECTORY = "replaced"
MIGRATED_BATCH_NUMBER = 0


class SourceRecord(Struct, frozen=True, kw_only=True):
    path: str
    digest: Digest | None = None
    """Of the file's content, and of the options and column roles with which it was read."""
    modification_time_ns: int | None = None


class BatchRecord(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    number: Count
    created_at: datetime
    sources: tuple[SourceRecord, ...] = ()
    has_offsets: bool | None = None
    """Whether the times of day state UTC offsets. It is None if the batch has none."""


def format_batch_name(number: int) -> str:
    return f"{BATCHES_DIRECTORY}/{number:06}"


def list_batch_numbers(directory: Path) -> list[int]:
    paths = (directory / BATCHES_DIRECTORY).glob("[0-9]*")
    return sorted(int(path.name) for path in paths if path.name.isdecimal())


def read_batch_record(directory: Path, number: int) -> BatchRecord:
    path = directory / format_batch_name(number) / RECORD_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=BatchRecord)
    except (OSError, msgspec.DecodeError) as error:
        raise DataError(f"cannot read {path}: {error}") from error
