"""The feature cache: one file that is memory-mapped, so that a restart needs no extraction.

Format: the header's length (8 bytes, little-endian), the header (MessagePack), zeros up to a multiple
of 64 bytes, then subject IDs, prediction times, features and each task's labels, in native byte
order. Each array has the training rows first.
"""

import math
import mmap
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import DTypeLike, NDArray

from mtfed.data.arrays import Dataset, SiteDataset
from mtfed.data.features import CHANNEL_COUNT
from mtfed.protocol.base import Count, Digest, Struct, decode, encode
from mtfed.protocol.errors import FormatError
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
    """Read-only and backed by the file, so that dropping its pages loses nothing."""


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
    """Map the cached dataset. Return None if it is absent, truncated or has another `key`."""
    try:
        with (cache_directory / _FILE_NAME).open("rb") as file:
            mapping = _CacheMapping(file.fileno(), 0, access=mmap.ACCESS_READ)
        content = np.ndarray(len(mapping), np.uint8, buffer=mapping)
        header_end = _LENGTH_SIZE + int.from_bytes(content[:_LENGTH_SIZE].data, "little")
        header = decode(content[_LENGTH_SIZE:header_end].data, _Header)
        if header.key != key:
            return None
        return _map_arrays(header, content[header_end + -header_end % _ALIGNMENT :])
    except (FileNotFoundError, FormatError, ValueError):
        return None


def copy_rows(array: NDArray[Any], rows: NDArray[np.intp]) -> NDArray[Any]:
    """Return `array[rows]`. If `array` is in a cache, leave none of the file in the resident set.

    The pages stay in the kernel's page cache. See journal/simulator-processes.md.
    """
    selection = array[rows]
    owner: object = array
    while isinstance(owner, np.ndarray):
        owner = owner.base
    if isinstance(owner, _CacheMapping):
        owner.madvise(mmap.MADV_DONTNEED)
    return selection


def _map_arrays(header: _Header, content: NDArray[np.uint8]) -> SiteDataset:
    def take_array(data_type: DTypeLike, *row_shape: int) -> NDArray[Any]:
        nonlocal content
        shape = (header.row_count, *row_shape)
        size = math.prod(shape) * np.dtype(data_type).itemsize
        array, content = content[:size], content[size:]
        return array.view(data_type).reshape(shape)

    dataset = Dataset(
        subject_ids=take_array(np.int64),
        prediction_times=take_array("datetime64[us]"),
        features=take_array(np.float32, header.code_count, CHANNEL_COUNT),
        labels={task: take_array(np.float32) for task in header.tasks},
    )
    return SiteDataset.split_at(dataset, header.training_row_count)
