"""The local log of everything that a site sends and receives. `records.py` defines its lines."""

import contextlib
import fcntl
import logging
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

from mtfed.protocol.base import Struct, encode, hash_bytes
from mtfed.site.records import Record
from mtfed.storage.files import synchronize_path, translate_write_errors

FILE_NAME = "egress.jsonl"
_FILE_COUNT = 8
_SUMMARIZED_FIELDS = ("data", "padding", "token", "definition", "envelopes", "header", "proof", "artifacts")
_logger = logging.getLogger(__name__)


class EgressLog:
    """Appends records, and rotates over 8 files of `maximum_size` bytes in all. Processes can share it."""

    def __init__(self, directory: Path, *, site_id: str, maximum_size: int = 1024**3) -> None:
        self._directory = directory
        self._site_id = site_id
        self._file_size = maximum_size // _FILE_COUNT

    def append_record(self, record_type: type[Record], *, is_durable: bool = False, **fields: Any) -> None:
        """Write one record, or raise `StorageError`. Only a durable one is sure to survive a power loss."""
        record = record_type(
            site_id=self._site_id, monotonic_time=time.monotonic(), unix_time=time.time(), **fields
        )
        line = msgspec.json.encode(record) + b"\n"
        path = self._directory / FILE_NAME
        with translate_write_errors(path):
            with path.open("a+b") as file:
                size = file.tell()
                if size and os.pread(file.fileno(), 1, size - 1) != b"\n":
                    line = b"\n" + line  # A full disk or a power loss truncated the last line.
                file.write(line)
            if is_durable:
                self._flush_files(path)
            if size + len(line) >= self._file_size:
                self._rotate_files(path)

    def _flush_files(self, path: Path) -> None:
        """Another writer may have rotated the file that has the record."""
        with contextlib.suppress(FileNotFoundError):
            synchronize_path(path)
        for other_path in (*_list_rotated_files(self._directory)[-1:], self._directory):
            synchronize_path(other_path)

    def _rotate_files(self, path: Path) -> None:
        with (self._directory / "egress.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not path.exists() or path.stat().st_size < self._file_size:
                return
            rotated = _list_rotated_files(self._directory)
            index = int(rotated[-1].suffixes[0][1:]) + 1 if rotated else 1
            path.rename(self._directory / f"egress.{index:08d}.jsonl")
            for expired in rotated[: -(_FILE_COUNT - 2)]:
                expired.unlink()


def _list_rotated_files(directory: Path) -> list[Path]:
    return sorted(directory.glob(f"egress.{'[0-9]' * 8}.jsonl"))


def read_records(directory: Path) -> Iterator[Record]:
    """Yield the retained records of a state directory, oldest first. A truncated line is skipped."""
    decoder = msgspec.json.Decoder(Record)
    with _open_files(directory) as files:
        for file in files:
            for line_number, line in enumerate(file, start=1):
                try:
                    yield decoder.decode(line)
                except (msgspec.DecodeError, UnicodeDecodeError) as error:
                    _logger.warning("skipping line %d of %s: %s", line_number, file.name, error)


def contains_field(directory: Path, name: str) -> bool:
    """Return whether any retained record has the field `name`, without decoding the records."""
    key = msgspec.json.encode(name)
    with _open_files(directory) as files:
        return any(key in line for file in files for line in file)


@contextlib.contextmanager
def _open_files(directory: Path) -> Iterator[list[BinaryIO]]:
    """Open all files of the log between two rotations, so that none is skipped."""
    while True:
        with contextlib.ExitStack() as stack:
            rotated_paths, files = _list_rotated_files(directory), list[BinaryIO]()
            for path in (*rotated_paths, directory / FILE_NAME):
                with contextlib.suppress(FileNotFoundError):
                    files.append(stack.enter_context(path.open("rb")))
            if rotated_paths == _list_rotated_files(directory):
                yield files
                return


def summarize_message(message: Struct) -> dict[str, Any]:
    """Return the fields of `message`, with bulk and secret values replaced by their digest and size."""
    fields = msgspec.structs.asdict(message)
    for name in _SUMMARIZED_FIELDS:
        if fields.get(name) is not None:
            data = fields[name] if isinstance(fields[name], bytes) else encode(fields[name])
            fields[name] = {"digest": hash_bytes(data), "size": len(data)}
    return fields
