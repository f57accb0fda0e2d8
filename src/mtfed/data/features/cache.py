"""The feature cache: one file that is memory-mapped, so that a restart needs no extraction.

Format: the header's length (8 bytes, little-endian) and the header (MessagePack), then the arrays of
`EventArrays`, the rows' subject IDs and prediction times (those of the features, then those of the dataset),
and each task's labels. Those of the features are empty if they equal the dataset's.

Each array is in native byte order and starts at a multiple of 64 bytes. The training rows come first. The
BLAKE3 hash of all that ends the file. A file of another format version is rebuilt from the data.
"""

import contextlib
import fcntl
import mmap
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Literal

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mtfed.data.features.arrays import Dataset, SiteDataset
from mtfed.data.features.channels import EventArrays
from mtfed.data.features.event_table import BLOCK_SIZE, EventFeatures, EventTable
from mtfed.protocol.base import Buffer, Count, Digest, Struct, decode, encode
from mtfed.protocol.errors import FormatError
from mtfed.storage.files import create_directory, remove_path, translate_write_errors, write_atomically

_FILE_NAME = "features.cache"
_LENGTH_SIZE = 8
_ALIGNMENT = 64


class _Header(Struct, frozen=True, kw_only=True):
    format_version: Literal[5] = 5
    key: Digest
    tasks: tuple[str, ...]
    training_row_count: Count
    warnings: tuple[str, ...]
    arrays: tuple[tuple[str, Count], ...]
    """Each array's NumPy type and length."""


def write_cache(cache_directory: Path, key: Digest, dataset: SiteDataset) -> None:
    """Store `dataset`, whose two parts must be rows of one loaded dataset."""
    parts = (dataset.training, dataset.validation)
    features = [part.features for part in parts if isinstance(part.features, EventFeatures)]
    assert len(features) == len(parts)
    table = features[0].table
    feature_keys, row_keys = _concatenate_keys(features), _concatenate_keys(parts)
    if all(map(np.array_equal, feature_keys, row_keys)):
        feature_keys = [array[:0] for array in row_keys]
    arrays: list[NDArray[Any]] = [
        *table.arrays,
        *feature_keys,
        *row_keys,
        *(np.concatenate([part.labels[task] for part in parts]) for task in dataset.training.labels),
    ]
    header = encode(
        _Header(
            key=key,
            tasks=tuple(dataset.training.labels),
            training_row_count=dataset.training.row_count,
            warnings=dataset.warnings,
            arrays=tuple((array.dtype.str, len(array)) for array in arrays),
        )
    )

    def iterate_content() -> Iterator[Buffer]:
        prefix = len(header).to_bytes(_LENGTH_SIZE, "little") + header
        yield prefix + bytes(-len(prefix) % _ALIGNMENT)
        for array in arrays:
            yield from table.iterate_bytes(array)
            yield bytes(-array.nbytes % _ALIGNMENT)

    create_directory(cache_directory)
    with _lock_cache(cache_directory):
        for path in cache_directory.glob(".*.tmp"):  # A killed writer leaves its patient data there.
            path.unlink()
        write_atomically(cache_directory / _FILE_NAME, _append_checksum(iterate_content()))


def clear_cache(cache_directory: Path) -> None:
    """Delete all patient data in `cache_directory`. A running site keeps its memory map until it reloads."""
    with (
        translate_write_errors(cache_directory),
        contextlib.suppress(FileNotFoundError),
        _lock_cache(cache_directory),
    ):
        for path in cache_directory.iterdir():
            remove_path(path)


def _concatenate_keys(parts: Sequence[Dataset | EventFeatures]) -> list[NDArray[Any]]:
    return [
        np.concatenate([part.subject_ids for part in parts]),
        np.concatenate([part.prediction_times for part in parts]),
    ]


@contextlib.contextmanager
def _lock_cache(cache_directory: Path) -> Iterator[None]:
    """Wait for another writer: `mtfed site check` may run beside the site."""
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


def read_cache(cache_directory: Path, key: Digest) -> SiteDataset | None:
    """Map the events and copy the rows. Return None if the file is absent, corrupt or has another `key`."""
    try:
        with (cache_directory / _FILE_NAME).open("rb") as file:
            memory_map = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        offset = _LENGTH_SIZE + int.from_bytes(memory_map[:_LENGTH_SIZE], "little")
        header = decode(memory_map[_LENGTH_SIZE:offset], _Header)
    except (FileNotFoundError, FormatError, ValueError):
        return None
    if header.key != key or not _has_valid_checksum(memory_map):
        return None
    arrays: list[NDArray[Any]] = []
    for data_type, length in header.arrays:
        offset += -offset % _ALIGNMENT
        arrays.append(np.ndarray(length, data_type, buffer=memory_map, offset=offset))
        offset += arrays[-1].nbytes
    event_array_count = len(EventArrays._fields)
    table = EventTable(EventArrays(*arrays[:event_array_count]), (memory_map,))
    row_arrays = (array.copy() for array in arrays[event_array_count:])
    timeline_ids, feature_times, subject_ids, prediction_times, *labels = row_arrays
    if not len(timeline_ids):
        timeline_ids, feature_times = subject_ids, prediction_times
    memory_map.madvise(mmap.MADV_DONTNEED)
    dataset = Dataset(
        features=EventFeatures(table, timeline_ids, feature_times),
        labels=dict(zip(header.tasks, labels, strict=True)),
        subject_ids=subject_ids,
        prediction_times=prediction_times,
    )
    return SiteDataset.split_at(dataset, header.training_row_count, header.warnings)


def _append_checksum(blocks: Iterator[Buffer]) -> Iterator[Buffer]:
    hasher = blake3()
    for block in blocks:
        hasher.update(block)
        yield block
    yield hasher.digest()


def _has_valid_checksum(memory_map: mmap.mmap) -> bool:
    """Verify the whole file, because the kernels do not check the offsets that it holds."""
    hasher = blake3()
    content = memoryview(memory_map)[: -blake3.digest_size]
    for start in range(0, len(content), BLOCK_SIZE):
        hasher.update(content[start : start + BLOCK_SIZE])
        memory_map.madvise(mmap.MADV_DONTNEED)
    return hasher.digest() == memory_map[len(content) :]
