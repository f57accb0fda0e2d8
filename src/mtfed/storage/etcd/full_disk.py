"""Keeps etcd from exiting on a full disk while a replica is down, because it could then not start again."""

import asyncio
import contextlib
import ctypes
import shutil
import sys
from pathlib import Path
from typing import NoReturn

from mtfed.protocol.errors import StorageError
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.exchange import ReportExchange
from mtfed.storage.etcd.process import EtcdProcess
from mtfed.storage.files import discard_temporary_file, write_range

_INTERVAL_SECONDS = 1.0
_RESERVED_SIZE = 16 * 1024**2
"""Beyond the end of the database. etcd preallocates only its log."""
_PROBE_SIZE = 64 * 1024
"""It exceeds the file that etcd writes for each snapshot."""
_FALLOC_FL_KEEP_SIZE = 1


async def monitor_free_space(process: EtcdProcess, disk: MemberDisk, exchange: ReportExchange) -> NoReturn:
    """Pause the member until the disk has space, or every replica answers."""

    async def should_pause() -> bool:
        await asyncio.sleep(_INTERVAL_SECONDS)
        return exchange.has_missing_peer and await asyncio.to_thread(_is_full, disk.etcd_directory.parent)

    reserved_file = None
    while True:
        reserved_file = await asyncio.to_thread(_reserve_space, disk.database_path, reserved_file)
        if await should_pause():
            with process.pause_execution():
                while await should_pause():
                    pass


def _is_full(directory: Path) -> bool:
    """Only a write shows whether this user may take the blocks that the file system reserves."""
    path = directory / "space-probe"
    try:
        with contextlib.suppress(OSError):
            if shutil.disk_usage(directory).free < _PROBE_SIZE:
                write_range(path, 0, bytes(_PROBE_SIZE))
    except StorageError:
        return True
    finally:
        discard_temporary_file(path)
    return False


def _reserve_space(path: Path, reserved_file: tuple[int, int] | None) -> tuple[int, int] | None:
    """Allocate blocks for the next writes to `path`, unless it still is `reserved_file`. Best effort.

    Return its inode and size. `os.posix_fallocate` would change the size, and can fall back to writing.
    """
    with contextlib.suppress(OSError):
        status = path.stat()
        current_file = (status.st_ino, status.st_size)
        if sys.platform != "linux" or current_file == reserved_file:
            return current_file
        if shutil.disk_usage(path).free > 4 * _RESERVED_SIZE:
            with path.open("r+b") as file:
                size = ctypes.c_int64(status.st_size + _RESERVED_SIZE)
                ctypes.CDLL(None).fallocate(file.fileno(), _FALLOC_FL_KEEP_SIZE, ctypes.c_int64(0), size)
            return current_file
    return None
