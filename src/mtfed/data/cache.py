"""The feature cache: one file that is memory-mapped, so that a restart needs no extraction.

Format: the header's length (8 bytes, little-endian), the header (MessagePack), zeros up to a multiple
of 64 bytes, then subject IDs, prediction times, features and each task's labels, in native byte
order. Each array has the training rows first.
"""

import math
import mmap
import os
import weakref
from pathlib import Path
from typing import Any, Literal, Self

import numpy as np
from numpy.typing import DTypeLike, NDArray

from mtfed.data.arrays import Dataset, SiteDataset
from mtfed.data.features import CHANNEL_COUNT
from mtfed.protocol.base import Count, Digest, Struct, decode, encode
from mtfed.protocol.errors import DataError, FormatError
from mtfed.storage.files import write_atomically

_FILE_NAME = "features.cache"
_LENGTH_SIZE = 8
_ALIGNMENT = 64


class _Header(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    key: Digest
    tasks: tuple[str, ...]
    code_count: Count
    training_row_count: Count
    row_count: Count


class _CacheMapping(mmap.mmap):
    """A read-only mapping with a descriptor of the same file, which outlives the file's replacement."""

    descriptor: int

    def __new__(cls, path: Path) -> Self:
        with path.open("rb") as file:
            mapping = super().__new__(cls, file.fileno(), 0, access=mmap.ACCESS_READ)
            mapping.descriptor = os.dup(file.fileno())
        weakref.finalize(mapping, os.close, mapping.descriptor)
        return mapping


def write_cache(cache_directory: Path, key: Digest, dataset: SiteDataset) -> None:
    parts = (dataset.training, dataset.validation)
    tasks = tuple(dataset.training.labels)
    header = encode(
        _Header(
            key=key,
            tasks=tasks,
            code_count=dataset.training.features.shape[1],
            training_row_count=dataset.training.row_count,
            row_count=sum(part.row_count for part in parts),
        )
    )
    prefix = len(header).to_bytes(_LENGTH_SIZE, "little") + header
    arrays: list[NDArray[Any]] = [
        *(part.subject_ids for part in parts),
        *(part.prediction_times for part in parts),
        *(part.features for part in parts),
        *(part.labels[task] for task in tasks for part in parts),
    ]
    cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_atomically(
        cache_directory / _FILE_NAME,
        [prefix + bytes(-len(prefix) % _ALIGNMENT), *(array.ravel().view(np.uint8).data for array in arrays)],
    )


def read_cache(cache_directory: Path, key: Digest) -> SiteDataset | None:
    """Map the features and copy the rest. Return None if the file is absent, short or has another `key`."""
    try:
        mapping = _CacheMapping(cache_directory / _FILE_NAME)
        header_end = _LENGTH_SIZE + int.from_bytes(mapping[:_LENGTH_SIZE], "little")
        header = decode(mapping[_LENGTH_SIZE:header_end], _Header)
        if header.key != key:
            return None
        content = np.ndarray(len(mapping), np.uint8, buffer=mapping)
        dataset = _map_arrays(header, content[header_end + -header_end % _ALIGNMENT :])
    except (FileNotFoundError, FormatError, ValueError):
        return None
    mapping.madvise(mmap.MADV_DONTNEED)
    return dataset


def copy_rows(array: NDArray[Any], rows: NDArray[np.intp]) -> NDArray[Any]:
    """Return `array[rows]`, for `rows` in `range(len(array))`.

    A cache's rows are read from its file. Indexing the mapping would add the pages around each row to the
    resident set, and soon the whole file. See journal/site-state.md.
    """
    owner: object = array
    while isinstance(owner, np.ndarray):
        owner = owner.base
    if not (isinstance(owner, _CacheMapping) and array.flags.c_contiguous):
        return array[rows]
    start = array.ctypes.data - np.frombuffer(owner, np.uint8).ctypes.data
    selection = np.empty((len(rows), *array.shape[1:]), array.dtype)
    destination, size = selection.reshape(-1).view(np.uint8).data, array[:1].nbytes
    for index, row in enumerate(rows.tolist()):
        data = os.pread(owner.descriptor, size, start + row * size)  # Not every macOS build has `preadv`.
        if len(data) != size:
            raise DataError(f"{_FILE_NAME} was truncated while in use; restart the site to rebuild it")
        destination[index * size : (index + 1) * size] = data
    return selection


def _map_arrays(header: _Header, content: NDArray[np.uint8]) -> SiteDataset:
    def take_array(data_type: DTypeLike, *row_shape: int) -> NDArray[Any]:
        nonlocal content
        shape = (header.row_count, *row_shape)
        size = math.prod(shape) * np.dtype(data_type).itemsize
        array, content = content[:size], content[size:]
        return array.view(data_type).reshape(shape)

    dataset = Dataset(
        subject_ids=take_array(np.int64).copy(),
        prediction_times=take_array("datetime64[us]").copy(),
        features=take_array(np.float32, header.code_count, CHANNEL_COUNT),
        labels={task: take_array(np.float32).copy() for task in header.tasks},
    )
    return SiteDataset.split_at(dataset, header.training_row_count)
