"""Immutable, content-addressed files on one replica's disk."""

import contextlib
import errno
import logging
import os
import re
import shutil
import threading
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path

import blake3

from mtfed.protocol.base import Buffer, Digest, hash_bytes, hash_file
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.errors import StorageError, VerificationError
from mtfed.storage.files import (
    create_directory,
    discard_temporary_file,
    is_corruption_error,
    iterate_parts,
    remove_path,
    synchronize_path,
    translate_write_errors,
    write_atomically,
)

TEMPORARY_DIRECTORY_NAME = "temporary"

_logger = logging.getLogger(__name__)
_PROBE_SIZE = 64 * 1024
_FILE_NAME = re.compile(r"([0-9]+)-([0-9a-f]{64})")


def get_blob_path(directory: Path, key: BlobKey) -> Path:
    return directory / f"{key.kind}/{_format_file_name(key)}"


def _format_file_name(key: BlobKey) -> str:
    return f"{key.round_number}-{key.digest}"


def list_blob_keys(directory: Path, kind: BlobKind) -> list[BlobKey]:
    try:
        matches = map(_FILE_NAME.fullmatch, os.listdir(directory / kind))  # noqa: PTH208
    except FileNotFoundError:
        return []
    except OSError as error:
        raise StorageError(f"cannot list {directory / kind}: {error.strerror}") from error
    names = sorted((int(match[1]), match[2]) for match in matches if match)
    return [BlobKey(kind=kind, round_number=number, digest=digest) for number, digest in names]


def read_intact_blob(directory: Path, key: BlobKey) -> bytes | None:
    """Like `BlobStore.get_blob`, for another process. It records nothing."""
    with contextlib.suppress(OSError), get_blob_path(directory, key).open("rb", buffering=0) as file:
        if hash_bytes(data := file.read()) == key.digest:
            return data
    return None


def adopt_files(directory: Path, paths: Mapping[Path, BlobKey]) -> None:
    """Move verified temporary files into the store, durably, or raise `StorageError`.

    They share the flush of their directory. See `BlobStore.track_adoption`.
    """
    # `write_range` has started their writeback. Flushing in threads would double the CPU time.
    for path in paths:
        with translate_write_errors(path):
            synchronize_path(path)
    for path, key in paths.items():
        with translate_write_errors(path):
            path.replace(get_blob_path(directory, key))
    for kind in {key.kind for key in paths.values()}:
        with translate_write_errors(directory / kind):
            synchronize_path(directory / kind)


class BlobStore:
    """Stores each blob as `directory/<kind>/<round number>-<digest>`. Synchronous and thread-safe.

    A blob is damaged if its last read failed or had another hash. It counts as missing, but its file stays
    until a verified copy replaces it: the failure may be transient, and the file the last copy.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._write_start_times: dict[object, float] = {}
        self.is_slow = False
        """Whether a replica has found the disk much slower than those of a majority."""
        self.probe_failure: str | None = None
        """Why the last `flush_probe_file` failed, if it did."""
        self._failed_write_size: int | None = None
        """The size of the largest file whose write has failed since the last successful probe."""
        self._damaged_keys: set[BlobKey] = set()
        self._expected_names: dict[BlobKind, set[str]] = {kind: set() for kind in BlobKind}
        """The files that this object has written or verified, and has not deleted."""
        self._adopting_keys: set[BlobKey] = set()
        self._marked_keys: set[BlobKey] = set()
        self._deletion_lock = threading.RLock()
        self.temporary_directory = directory / TEMPORARY_DIRECTORY_NAME
        """For files that `adopt_files` will move into the store. Emptied at construction."""
        with contextlib.suppress(OSError):  # The directory stays, because a full disk cannot create one.
            for path in self.temporary_directory.iterdir():
                remove_path(path)
        with contextlib.suppress(StorageError):  # A replica must answer its peers without them.
            self.create_directories()

    def create_directories(self) -> None:
        for path in (self.temporary_directory, *(self.directory / kind for kind in BlobKind)):
            create_directory(path)

    def restore_directories(self) -> None:
        """Create deleted directories, unless `temporary_directory` is absent, as with an unmounted disk."""
        with translate_write_errors(self.temporary_directory):
            self.temporary_directory.stat()
        self.create_directories()

    def get_path(self, key: BlobKey) -> Path:
        return get_blob_path(self.directory, key)

    def contains_blob(self, key: BlobKey) -> bool:
        """Whether the blob has a file and is not damaged. Use `verify_blob` before acknowledging it."""
        if self.is_damaged(key):
            return False
        try:
            return self.get_path(key).exists()
        except OSError as error:
            self._handle_read_error(key, error)
            return False

    def is_known(self, key: BlobKey) -> bool:
        """Whether this object has written or verified the blob, and not seen it fail. It reads no disk."""
        return _format_file_name(key) in self._expected_names[key.kind] and not self.is_damaged(key)

    def is_damaged(self, key: BlobKey) -> bool:
        return key in self._damaged_keys

    def put_blob(self, key: BlobKey, data: Buffer | Iterable[Buffer]) -> None:
        """Store `data` durably, or raise `VerificationError` or `StorageError` and store nothing."""
        self._unmark_blobs([key])
        try:
            with self._time_write():
                write_atomically(
                    self.get_path(key),
                    _verify_parts(key, iterate_parts(data)),
                    temporary_directory=self.temporary_directory,
                )
        except StorageError:
            self.record_failed_write(len(data) if isinstance(data, bytes | bytearray | memoryview) else 0)
            raise
        self._record_intact_blob(key)

    def record_failed_write(self, size: int) -> None:
        """The next probe decides whether the disk is at fault, because a discarded transfer fails too."""
        self._failed_write_size = max(size, self._failed_write_size or 0)

    def is_probe_due(self) -> bool:
        """Whether a write has failed since the last successful probe, or the next one probably will."""
        with contextlib.suppress(OSError):
            return self._failed_write_size is not None or shutil.disk_usage(self.directory).free < _PROBE_SIZE
        return True

    def flush_probe_file(self) -> None:
        """Raise `StorageError` unless a small file can be stored, and each failed write would now fit."""
        path = self.directory / "probe"
        try:
            with translate_write_errors(self.directory):
                if shutil.disk_usage(self.directory).free < (self._failed_write_size or 0):
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            write_atomically(path, bytes(_PROBE_SIZE), temporary_directory=self.temporary_directory)
        except StorageError as error:
            self.probe_failure = str(error)
            self.record_failed_write(0)
            raise
        finally:
            discard_temporary_file(path)
        self.probe_failure = self._failed_write_size = None

    def get_longest_write_seconds(self) -> float:
        """Return for how long the oldest unfinished write has run."""
        now = time.monotonic()
        return now - min(self._write_start_times.copy().values(), default=now)

    @contextlib.contextmanager
    def _time_write(self) -> Iterator[None]:
        self._write_start_times[write := object()] = time.monotonic()
        try:
            yield
        finally:
            del self._write_start_times[write]

    @contextlib.contextmanager
    def track_adoption(self, keys: Collection[BlobKey]) -> Iterator[list[BlobKey]]:
        """Enclose `adopt_files`, which any process may call, and add the adopted `keys` to the yielded list.

        It waits for no disk, so an event loop can use it.
        """
        self._unmark_blobs(keys)
        self._adopting_keys.update(keys)
        adopted_keys: list[BlobKey] = []
        try:
            with self._time_write():
                yield adopted_keys
            for key in adopted_keys:
                self._damaged_keys.discard(key)
                self._expected_names[key.kind].add(name := _format_file_name(key))
                if key not in self._adopting_keys:  # A thread may have deleted the file.
                    self._expected_names[key.kind].discard(name)
        finally:
            self._adopting_keys.difference_update(keys)

    def link_blob(self, key: BlobKey) -> bool:
        """Store `key` as a hard link to a blob of the same kind and digest. Return whether it did."""
        if self.is_damaged(key):
            return False
        source = next((other for other in self.list_keys(key.kind) if other.digest == key.digest), None)
        if source is not None:
            path = self.get_path(key)
            with translate_write_errors(path):
                path.hardlink_to(self.get_path(source))
                synchronize_path(path.parent)
            self._record_intact_blob(key)
        return source is not None

    def reuse_blob(self, key: BlobKey) -> bool:
        """Like `put_blob`, with the bytes of an intact blob of the same kind and digest, if there is one."""
        self._unmark_blobs([key])
        with contextlib.suppress(StorageError), self._time_write():
            return (self.contains_blob(key) or self.link_blob(key)) and self.verify_blob(key)
        return False

    def get_blob(self, key: BlobKey) -> bytes | None:
        """Return the verified blob, or None if it is missing, unreadable or corrupt."""
        try:
            with self.get_path(key).open("rb", buffering=0) as file:
                data = file.read()
        except OSError as error:
            self._handle_read_error(key, error)
            return None
        return data if self._record_digest(key, hash_bytes(data)) else None

    def verify_blob(self, key: BlobKey) -> bool:
        """Whether the blob is intact and durable, in constant memory."""
        path = self.get_path(key)
        try:
            with path.open("rb") as file:
                is_intact = self._record_digest(key, hash_file(file))
        except OSError as error:
            self._handle_read_error(key, error)
            return False
        # A concurrent or crashed writer may have renamed the file but not flushed the directory.
        with translate_write_errors(path.parent):
            synchronize_path(path.parent)
        return is_intact

    def delete_blob(self, key: BlobKey) -> None:
        path = self.get_path(key)
        with self._deletion_lock, translate_write_errors(path):
            self._adopting_keys.discard(key)
            self._expected_names[key.kind].discard(path.name)
            path.unlink(missing_ok=True)
        self._damaged_keys.discard(key)

    def mark_blob(self, key: BlobKey) -> bool:
        """Mark `key` until its next write begins. Return whether it was unmarked."""
        with self._deletion_lock:
            was_unmarked = key not in self._marked_keys
            self._marked_keys.add(key)
        return was_unmarked

    def delete_marked_blob(self, key: BlobKey) -> None:
        """Delete the blob, unless a write of it has begun since `mark_blob`."""
        with self._deletion_lock:
            if key in self._marked_keys:
                self.delete_blob(key)

    def _unmark_blobs(self, keys: Iterable[BlobKey]) -> None:
        if marked_keys := [key for key in keys if key in self._marked_keys]:
            with self._deletion_lock:
                self._marked_keys.difference_update(marked_keys)

    def list_keys(self, kind: BlobKind) -> list[BlobKey]:
        """List the stored blobs of `kind`, sorted by round number."""
        return list_blob_keys(self.directory, kind)

    def count_expected_files(self) -> int:
        return sum(map(len, self._expected_names.values()))

    def take_missing_paths(self) -> list[Path]:
        """Return the files that something other than `delete_blob` has removed since the last call."""
        missing_paths: list[Path] = []
        for kind, expected_names in self._expected_names.items():
            names = expected_names.copy()
            try:
                names.difference_update(os.listdir(self.directory / kind))  # noqa: PTH208
            except OSError as error:
                if error.errno != errno.ENOENT and not is_corruption_error(error):
                    continue
            if names:
                with self._deletion_lock:
                    names &= expected_names
                    expected_names -= names
                missing_paths += (self.directory / kind / name for name in names)
        return missing_paths

    def _record_intact_blob(self, key: BlobKey) -> None:
        self._damaged_keys.discard(key)
        if (name := _format_file_name(key)) not in self._expected_names[key.kind]:
            with self._deletion_lock, contextlib.suppress(OSError):
                self.get_path(key).stat()  # Another thread may have deleted it.
                self._expected_names[key.kind].add(name)

    def _record_digest(self, key: BlobKey, digest: Digest) -> bool:
        """Record that a read of the blob had the hash `digest`, and return whether it is intact."""
        if digest == key.digest:
            self._record_intact_blob(key)
            return True
        _logger.warning("ignoring corrupt blob %s: its hash is %s", key, digest)
        self._damaged_keys.add(key)
        return False

    def _handle_read_error(self, key: BlobKey, error: OSError) -> None:
        if is_corruption_error(error):
            _logger.warning("ignoring unreadable blob %s: %s", key, error)
            self._damaged_keys.add(key)
        elif error.errno != errno.ENOENT:
            raise StorageError(f"cannot read blob {key}: {error}") from error


def _verify_parts(key: BlobKey, parts: Iterable[Buffer]) -> Iterator[Buffer]:
    hasher = blake3.blake3()
    for part in parts:
        hasher.update(memoryview(part).cast("B"))
        yield part
    check_digest(key, hasher.hexdigest())


def check_digest(key: BlobKey, digest: Digest) -> None:
    if digest != key.digest:
        raise VerificationError(f"the data for blob {key} has hash {digest}")
