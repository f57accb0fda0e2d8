"""The feature cache, which is memory-mapped, so that a restart needs no extraction.

Format of `features.cache`: the header's length (8 bytes, little-endian) and the header (MessagePack), then
the arrays that it lists: those of `EventArrays`, the rows' subject IDs and prediction times, those of the
features if they differ, each task's labels, and attachments.

Each array is in native byte order and starts at a multiple of 64 bytes. The training rows come first. The
BLAKE3 hash of all that ends the file. A file of another format version is rebuilt from the data.

A large site's events are in `EventFiles` beside it, and the attachments describe what they were read from.
"""

import contextlib
import fcntl
import mmap
import os
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mtfed.data.features.arrays import Dataset, SiteDataset
from mtfed.data.features.channels import EventArrays
from mtfed.data.features.event_files import (
    ARRAY_TYPES,
    DIRECTORY_PREFIX,
    EventFiles,
    EventFilesRecord,
    has_valid_checksums,
    hash_file_range,
)
from mtfed.data.features.event_table import EventFeatures, EventTable
from mtfed.protocol.base import Buffer, Count, Digest, Struct, decode, encode
from mtfed.protocol.errors import FormatError
from mtfed.storage.files import remove_path, translate_write_errors, write_atomically

_FILE_NAME = "features.cache"
_LENGTH_SIZE = 8
_ALIGNMENT = 64
_ROW_KEYS = ("subject_ids", "prediction_times")


class _Header(Struct, frozen=True, kw_only=True):
    format_version: Literal[5] = 5
    key: Digest
    """Of everything that the dataset depends on."""
    schema_key: str
    """Of what remains the same while the data grows: the schema and the policy."""
    training_row_count: Count
    warnings: tuple[str, ...]
    event_files: EventFilesRecord | None
    arrays: tuple[tuple[str, str, Count], ...]
    """Each array's name, NumPy type and length."""


class CacheFile:
    """Only `header` may be used unless `is_valid` holds. Use it under `lock_cache`."""

    def __init__(self, cache_directory: Path, header: _Header, memory_map: mmap.mmap, offset: int) -> None:
        self.header, self._directory, self._memory_map = header, cache_directory, memory_map
        self._arrays: dict[str, tuple[str, int, int]] = {}
        for name, data_type, length in header.arrays:
            offset += -offset % _ALIGNMENT
            self._arrays[name] = data_type, length, offset
            offset += np.dtype(data_type).itemsize * length

    def is_valid(self) -> bool:
        """Verify every byte, because the kernels do not check the offsets that the files hold."""
        size, record = len(self._memory_map) - blake3.digest_size, self.header.event_files
        with (self._directory / _FILE_NAME).open("rb") as file:
            is_intact = hash_file_range(file, size) == file.read()
        return is_intact and (record is None or has_valid_checksums(self._directory, record))

    def read_attachments(self) -> dict[str, bytes]:
        return {
            name: self._map_array(f"attachments/{name}").tobytes()
            for name in self._list_names("attachments/")
        }

    def read_table(self) -> EventTable:
        arrays = {name: self._map_array(f"events/{name}") for name in self._list_names("events/")}
        if self.header.event_files is None:
            return EventTable(EventArrays(**arrays), (self._memory_map,))
        with EventFiles.open_persistent(self._directory, self.header.event_files) as files:
            return files.create_table(**{name: array.copy() for name, array in arrays.items()})

    def read_dataset(self, *, maps_rows: bool = False) -> SiteDataset:
        """Map the events. The rows are copied unless `maps_rows` is set."""
        read_array = self._map_array if maps_rows else self._copy_array
        row_keys = [read_array(f"rows/{name}") for name in _ROW_KEYS]
        feature_keys = [read_array(f"features/{name}") for name in self._list_names("features/")]
        dataset = Dataset(
            features=EventFeatures(self.read_table(), *(feature_keys or row_keys)),
            labels={task: read_array(f"labels/{task}") for task in self._list_names("labels/")},
            subject_ids=row_keys[0],
            prediction_times=row_keys[1],
        )
        return SiteDataset.split_at(dataset, self.header.training_row_count, self.header.warnings)

    def _list_names(self, prefix: str) -> list[str]:
        return [name.removeprefix(prefix) for name in self._arrays if name.startswith(prefix)]

    def _map_array(self, name: str) -> NDArray[Any]:
        data_type, length, offset = self._arrays[name]
        return np.ndarray(length, data_type, buffer=self._memory_map, offset=offset)

    def _copy_array(self, name: str) -> NDArray[Any]:
        array = self._map_array(name).copy()
        self._memory_map.madvise(mmap.MADV_DONTNEED)
        return array


def open_cache(cache_directory: Path) -> CacheFile | None:
    """Return None if the file is absent, or has no header of this format."""
    try:
        with (cache_directory / _FILE_NAME).open("rb") as file:
            memory_map = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        offset = _LENGTH_SIZE + int.from_bytes(memory_map[:_LENGTH_SIZE], "little")
        return CacheFile(
            cache_directory, decode(memory_map[_LENGTH_SIZE:offset], _Header), memory_map, offset
        )
    except (FileNotFoundError, FormatError, TypeError, ValueError):
        return None


def read_cache(cache_directory: Path, key: Digest) -> SiteDataset | None:
    """Return None if the cache is absent, corrupt or has another `key`."""
    cache = open_cache(cache_directory)
    return cache.read_dataset() if cache and cache.header.key == key and cache.is_valid() else None


def write_cache(
    cache_directory: Path,
    key: Digest,
    dataset: SiteDataset,
    *,
    schema_key: str = "",
    event_files: EventFilesRecord | None = None,
    attachments: Mapping[str, bytes] = {},
) -> None:
    """Store `dataset`, whose parts must be rows of one loaded dataset. `event_files` has its events."""
    parts = (dataset.training, dataset.validation)
    features = [part.features for part in parts if isinstance(part.features, EventFeatures)]
    assert len(features) == len(parts)
    arrays: dict[str, Sequence[NDArray[Any]]] = {
        f"events/{name}": [array]
        for name, array in features[0].table.arrays._asdict().items()
        if not (event_files and name in ARRAY_TYPES)
    }
    arrays |= {f"rows/{name}": [getattr(part, name) for part in parts] for name in _ROW_KEYS}
    if any(part.has_moved_rows for part in parts):
        arrays |= {f"features/{name}": [getattr(part, name) for part in features] for name in _ROW_KEYS}
    arrays |= {f"labels/{task}": [part.labels[task] for part in parts] for task in dataset.training.labels}
    arrays |= {
        f"attachments/{name}": [np.frombuffer(content, np.uint8)] for name, content in attachments.items()
    }
    header = _Header(
        key=key,
        schema_key=schema_key,
        training_row_count=dataset.training.row_count,
        warnings=dataset.warnings,
        event_files=event_files,
        arrays=tuple((name, pieces[0].dtype.str, sum(map(len, pieces))) for name, pieces in arrays.items()),
    )

    def iterate_content() -> Iterator[Buffer]:
        prefix = len(content := encode(header)).to_bytes(_LENGTH_SIZE, "little") + content
        yield prefix + bytes(-len(prefix) % _ALIGNMENT)
        for pieces in arrays.values():
            yield from (np.ascontiguousarray(piece).view(np.uint8).data for piece in pieces)
            yield bytes(-sum(piece.nbytes for piece in pieces) % _ALIGNMENT)

    write_atomically(cache_directory / _FILE_NAME, _append_checksum(iterate_content()))


def remove_unused_files(cache_directory: Path) -> None:
    """Delete the patient data of a replaced cache, and that which a refused or killed load has left."""
    record = cache.header.event_files if (cache := open_cache(cache_directory)) else None
    with translate_write_errors(cache_directory):
        for path in [*cache_directory.glob(".*.tmp"), *cache_directory.glob(f"{DIRECTORY_PREFIX}*")]:
            if not (record and path.name == record.directory_name):
                remove_path(path)


def clear_cache(cache_directory: Path) -> None:
    """Delete all patient data in `cache_directory`. A running site keeps its memory map until it reloads."""
    with (
        translate_write_errors(cache_directory),
        contextlib.suppress(FileNotFoundError),
        lock_cache(cache_directory),
    ):
        for path in cache_directory.iterdir():
            remove_path(path)


@contextlib.contextmanager
def lock_cache(cache_directory: Path) -> Iterator[None]:
    """Wait for another process's load: `mtfed site check` may run beside the site."""
    descriptor = os.open(cache_directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def has_earlier_cache(cache_directory: Path) -> bool:
    """Decide whether a release up to 0.4.3 wrote the cache, and so was the last to read the site's data."""
    try:
        with (cache_directory / _FILE_NAME).open("rb") as file:
            size = min(int.from_bytes(file.read(_LENGTH_SIZE), "little"), os.fstat(file.fileno()).st_size)
            return decode(file.read(size), dict[str, Any]).get("format_version") in (1, 2, 3, 4)
    except (FileNotFoundError, FormatError):
        return False


def _append_checksum(blocks: Iterator[Buffer]) -> Iterator[Buffer]:
    hasher = blake3()
    for block in blocks:
        hasher.update(block)
        yield block
    yield hasher.digest()
