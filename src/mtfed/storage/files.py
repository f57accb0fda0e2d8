"""Crash-safe file writes, directory locks and the limit on open files."""

import contextlib
import errno
import fcntl
import os
import resource
import shutil
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from mtfed.protocol.base import Buffer
from mtfed.protocol.errors import ConfigurationError, StorageError

_OPEN_FILE_LIMIT = 10240
"""The highest soft limit that every version of macOS accepts."""
_MINIMUM_WRITEBACK_SIZE = 64 * 1024


def is_corruption_error(error: OSError) -> bool:
    """Whether a read failed on a bad sector or inode. Another failure, such as EACCES, loses no data."""
    return errno.errorcode.get(error.errno or 0) in ("EIO", "EBADMSG", "EUCLEAN", "ENOTDIR", "EISDIR")


def raise_open_file_limit() -> None:
    """Raise the soft `RLIMIT_NOFILE`, which defaults to 1,024 on Linux and 256 on macOS."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (max(soft_limit, min(hard_limit, _OPEN_FILE_LIMIT)), hard_limit)
    )


@contextlib.contextmanager
def translate_write_errors(path: Path) -> Iterator[None]:
    """Raise `StorageError` in place of an `OSError`."""
    try:
        yield
    except OSError as error:
        raise StorageError(f"cannot write {path}: {error.strerror or error}") from error


@contextlib.contextmanager
def _open_descriptor(path: Path, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def synchronize_path(path: Path) -> None:
    """Flush a file's contents, or a directory's entries, to the storage device."""
    with _open_descriptor(path) as descriptor:
        if sys.platform == "darwin":
            fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)  # There, fsync stops at the device's cache.
        else:
            os.fsync(descriptor)


def write_range(path: Path, offset: int, data: Buffer) -> None:
    """Write `data` at `offset` of `path`, which is created if it is missing. It makes nothing durable.

    Like `read_range` it avoids a file object, whose system calls would each take the GIL from the event loop.
    """
    with translate_write_errors(path), _open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        view, size = memoryview(data), 0
        while size < len(view):
            size += os.pwrite(descriptor, view[size:], offset + size)
        if sys.platform == "linux" and size >= _MINIMUM_WRITEBACK_SIZE:
            # It submits the dirty pages and leaves them cached, so a later flush has little left to do.
            os.posix_fadvise(descriptor, offset, size, os.POSIX_FADV_DONTNEED)


def read_range(path: Path, offset: int, size: int) -> bytes:
    """Return `size` bytes from `offset`, or fewer at the end of the file. `size` must be below 2 GiB."""
    with _open_descriptor(path) as descriptor:
        return os.pread(descriptor, size, offset)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents, so that they survive a power loss."""
    with translate_write_errors(path):
        if path.is_dir():
            return
        create_directory(path.parent)
        path.mkdir(exist_ok=True)
        synchronize_path(path.parent)


def remove_path(path: Path) -> None:
    """Remove a file or a directory tree, if it exists."""
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def discard_temporary_file(path: Path) -> None:
    """Delete `path` if possible. A disk that has become read-only keeps it."""
    with contextlib.suppress(OSError):
        path.unlink()


def iterate_parts(data: Buffer | Iterable[Buffer]) -> Iterable[Buffer]:
    return [data] if isinstance(data, bytes | bytearray | memoryview) else data


def replace_durably(source: Path, destination: Path) -> None:
    """Flush `source` and rename it to `destination` on the same file system, or raise `StorageError`."""
    with translate_write_errors(destination):
        synchronize_path(source)
        source.replace(destination)
        synchronize_path(destination.parent)


def write_atomically(
    path: Path,
    data: Buffer | Iterable[Buffer],
    *,
    mode: int = 0o600,
    temporary_directory: Path | None = None,
) -> None:
    """Replace `path` with `data`, or raise `StorageError`. After a crash it is whole, old or new.

    Missing parent directories are created. The temporary file is in `temporary_directory`, which
    defaults to the parent of `path`. An exception from the iterable `data` leaves `path` unchanged.
    """
    create_directory(path.parent)
    with translate_write_errors(path):
        descriptor, name = tempfile.mkstemp(".tmp", ".", temporary_directory or path.parent)
        try:
            with os.fdopen(descriptor, "wb") as file:
                os.fchmod(descriptor, mode)
                file.writelines(iterate_parts(data))
            replace_durably(Path(name), path)
        finally:
            Path(name).unlink(missing_ok=True)


@contextlib.contextmanager
def lock_directory(path: Path, *, timeout_seconds: float = 0.0, is_shared: bool = False) -> Iterator[None]:
    """Create the directory `path` and lock it, or raise `ConfigurationError` if it stays locked.

    The lock needs no disk space, and the kernel releases it when the process dies.
    """
    create_directory(path)
    with _open_descriptor(path) as descriptor:
        deadline = time.monotonic() + timeout_seconds
        while True:
            try:
                fcntl.flock(descriptor, (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    raise ConfigurationError(f"{path} is in use by another mtfed process") from None
            time.sleep(0.01)
        yield


@contextlib.contextmanager
def lock_temporary_file(path: Path) -> Iterator[None]:
    """Create and lock `path`, and finally delete it. Raise `ConfigurationError` if another holds the lock."""
    with contextlib.ExitStack() as stack:
        with translate_write_errors(path):
            descriptor = stack.enter_context(_open_descriptor(path, os.O_WRONLY | os.O_CREAT))
        is_locked = False
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_locked = os.fstat(descriptor).st_nlink > 0  # The previous holder may have deleted this file.
        if not is_locked:
            raise ConfigurationError(f"{path} is in use by another mtfed process")
        stack.callback(discard_temporary_file, path)
        yield
