"""The files in which a replica remembers that a peer is drained. journal/drain.md gives the protocol."""

import contextlib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal

from mtfed.protocol.base import Struct, decode, encode, hash_bytes
from mtfed.protocol.errors import FormatError, StorageError
from mtfed.storage.files import synchronize_path, translate_write_errors, write_atomically


class _Marker(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    attempt_id: str


class DrainMarkers:
    """Each peer has its own file, so that a full disk can delete one.

    The methods block, so that no report is sent between a decision and its write. They rarely write.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.attempt_ids: dict[str, str] = {}
        """By peer name, the attempt in which it drained. It is empty after a write of unknown outcome."""

    def load_markers(self, names: Iterable[str]) -> None:
        """An unreadable marker counts as absent. If it returns, that is a rollback of the disk."""
        self.attempt_ids = {}
        for name in names:
            with contextlib.suppress(OSError, FormatError):
                self.attempt_ids[name] = decode(self._get_path(name).read_bytes(), _Marker).attempt_id

    def add_marker(self, name: str, attempt_id: str) -> None:
        """Raise `StorageError` if the marker may not be durable."""
        if self.attempt_ids.get(name) != attempt_id:
            self.attempt_ids[name] = ""
            write_atomically(self._get_path(name), encode(_Marker(attempt_id=attempt_id)))
            self.attempt_ids[name] = attempt_id

    def delete_marker(self, name: str) -> None:
        """Raise `StorageError` if the marker may still be stored."""
        if name in self.attempt_ids:
            with translate_write_errors(path := self._get_path(name)):
                path.unlink(missing_ok=True)
                synchronize_path(self._directory)
            del self.attempt_ids[name]

    def replace_markers(self, attempt_ids: Mapping[str, str]) -> None:
        """Delete the others first, so that an outdated marker is never stored beside a later drain's."""
        for name, attempt_id in list(self.attempt_ids.items()):
            if attempt_ids.get(name) != attempt_id:
                self.delete_marker(name)
        for name, attempt_id in attempt_ids.items():
            with contextlib.suppress(StorageError):  # `mtfed status` then does not show the drain.
                self.add_marker(name, attempt_id)

    def _get_path(self, name: str) -> Path:
        return self._directory / f"drained-{hash_bytes(name.encode())[:16]}"
