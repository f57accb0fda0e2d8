"""The files of those arrays of `EventArrays` that grow with the events. Items are only ever appended.

A table that maps them therefore stays valid while another process adds the events of changed subjects.
"""

import contextlib
import mmap
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import IO, Any, Self

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mtfed.data.features.channels import EventArrays
from mtfed.data.features.event_table import EventTable
from mtfed.protocol.base import Count, Struct
from mtfed.runtime.progress import track_progress
from mtfed.storage.files import translate_write_errors

ARRAY_TYPES = {
    "code_indexes": "u2",
    "event_offsets": "i8",
    "times": "i8",
    "values": "f4",
    "checkpoints": "f8",
}
SPOOL_SIZE = 2**25
"""An array of more bytes than this is mapped, and not held in memory."""
DIRECTORY_PREFIX = "events-"
_BLOCK_SIZE = 2**24


class Extent(Struct, frozen=True, array_like=True):
    """The bytes that one load has appended to a file."""

    size: Count
    checksum: bytes


class EventFilesRecord(Struct, frozen=True, kw_only=True):
    directory_name: str
    extents: dict[str, tuple[Extent, ...]]


class EventFiles(contextlib.ExitStack):
    """It closes its files on exit."""

    def __init__(
        self, files: Mapping[str, IO[bytes]], directory: Path | None, record: EventFilesRecord
    ) -> None:
        super().__init__()
        self._files, self._directory, self._record = files, directory, record
        self._sizes = {name: sum(extent.size for extent in record.extents[name]) for name in ARRAY_TYPES}
        self._hashers = {name: blake3() for name in ARRAY_TYPES}
        self._stored_sizes = dict(self._sizes)
        for file in files.values():
            self.callback(_close_file, file)

    @classmethod
    def create_temporary(cls, directory: Path | None = None) -> Self:
        """The files have no name, so a crash leaves no patient data. Small ones stay in memory."""
        parent = str(directory) if directory else None
        files = {name: tempfile.SpooledTemporaryFile(SPOOL_SIZE, dir=parent) for name in ARRAY_TYPES}  # noqa: SIM115
        return cls(
            files, directory, EventFilesRecord(directory_name="", extents=dict.fromkeys(ARRAY_TYPES, ()))
        )

    @classmethod
    def create_persistent(cls, cache_directory: Path) -> Self:
        with translate_write_errors(cache_directory):
            name = Path(tempfile.mkdtemp(prefix=DIRECTORY_PREFIX, dir=cache_directory)).name
        record = EventFilesRecord(directory_name=name, extents=dict.fromkeys(ARRAY_TYPES, ()))
        return cls.open_persistent(cache_directory, record)

    @classmethod
    def open_persistent(cls, cache_directory: Path, record: EventFilesRecord) -> Self:
        """Discard the bytes beyond `record`, which a refused or killed load has left."""
        directory, files = cache_directory / record.directory_name, {}
        with translate_write_errors(directory):
            for name, extents in record.extents.items():
                files[name] = (directory / name).open("a+b")
                files[name].truncate(sum(extent.size for extent in extents))
        return cls(files, directory, record)

    def count_items(self, name: str) -> int:
        return self._sizes[name] // np.dtype(ARRAY_TYPES[name]).itemsize

    def append_items(self, name: str, items: NDArray[Any]) -> None:
        content = np.ascontiguousarray(items, ARRAY_TYPES[name]).view(np.uint8).data
        with translate_write_errors(self._directory or Path("$TMPDIR")):
            self._files[name].write(content)
            self._files[name].flush()
        self._sizes[name] += len(content)
        if self._record.directory_name:
            self._hashers[name].update(content)

    def create_record(self) -> EventFilesRecord:
        extents = {
            name: (
                *extents,
                Extent(self._sizes[name] - self._stored_sizes[name], self._hashers[name].digest()),
            )
            for name, extents in self._record.extents.items()
        }
        return EventFilesRecord(directory_name=self._record.directory_name, extents=extents)

    def create_table(self, **other_arrays: NDArray[Any]) -> EventTable:
        """`other_arrays` are the fields of `EventArrays` that are not in `ARRAY_TYPES`."""
        arrays = other_arrays | {name: self._load_array(name) for name in ARRAY_TYPES}
        for array in arrays.values():
            array.flags.writeable = False  # Numba compiles once for each combination of these flags.
        buffers: list[object] = [array.base for array in arrays.values()]
        memory_maps = dict.fromkeys(buffer for buffer in buffers if isinstance(buffer, mmap.mmap))
        return EventTable(EventArrays(**arrays), tuple(memory_maps))

    def _load_array(self, name: str) -> NDArray[Any]:
        file, size = self._files[name], self._sizes[name]
        if size <= SPOOL_SIZE:
            file.seek(0)
            return np.frombuffer(file.read(size), ARRAY_TYPES[name])
        memory_map = mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ)
        return np.ndarray(self.count_items(name), ARRAY_TYPES[name], buffer=memory_map)


def has_valid_checksums(cache_directory: Path, record: EventFilesRecord) -> bool:
    """Verify every byte, because the kernels do not check the offsets that the files hold."""
    try:
        for name, extents in record.extents.items():
            with (cache_directory / record.directory_name / name).open("rb") as file:
                if any(hash_file_range(file, extent.size) != extent.checksum for extent in extents):
                    return False
    except FileNotFoundError:
        return False
    return True


def hash_file_range(file: IO[bytes], size: int) -> bytes:
    """Hash the next `size` bytes of `file`."""
    hasher = blake3()
    starts = range(0, size, _BLOCK_SIZE)
    for start in track_progress("Verifying the cache", starts, len(starts)):
        hasher.update(file.read(min(_BLOCK_SIZE, size - start)))
    return hasher.digest()


def _close_file(file: IO[bytes]) -> None:
    with contextlib.suppress(OSError):  # After a failed write, closing repeats the error.
        file.close()
