"""Keeps etcd from exiting on a full disk while a replica is down, because it could then not start again."""

import asyncio
import contextlib
import ctypes
import logging
import shutil
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from mtfed.protocol.errors import StorageError
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.exchange import ReportExchange
from mtfed.storage.etcd.process import SNAPSHOT_ENTRY_COUNT, EtcdProcess
from mtfed.storage.files import discard_temporary_file, write_range

_INTERVAL_SECONDS = 1.0
_RESERVED_SIZE = 16 * 1024**2
"""Beyond the end of the database. etcd preallocates only its log."""
_PROBE_SIZE = 64 * 1024
"""It exceeds the file that etcd writes for each snapshot."""
_FALLOC_FL_KEEP_SIZE = 1
_SNAPSHOT_MARGIN_COUNT = 500
"""The entries that etcd may apply before the next check sees them."""

_logger = logging.getLogger(__name__)


async def monitor_free_space(
    process: EtcdProcess, disk: MemberDisk, exchange: ReportExchange, get_applied_index: Callable[[], int]
) -> NoReturn:
    """Pause a member that is about to need space, until the disk has some or every replica answers."""

    async def is_full_beside_missing_peer() -> bool:
        await asyncio.sleep(_INTERVAL_SECONDS)
        return exchange.has_missing_peer and await asyncio.to_thread(_is_full, disk.etcd_directory.parent)

    def is_snapshot_due() -> bool:
        with contextlib.suppress(StorageError):
            entry_count = get_applied_index() - disk.find_snapshot_index()
            return entry_count > SNAPSHOT_ENTRY_COUNT - _SNAPSHOT_MARGIN_COUNT
        return False

    reserved_file = None
    while True:
        reserved_file = await asyncio.to_thread(_reserve_space, disk.database_path, reserved_file)
        if await is_full_beside_missing_peer() and (reserved_file is None or is_snapshot_due()):
            _logger.error(
                "pausing etcd until the full disk of %s has space, or every replica answers",
                disk.etcd_directory,
            )
            with process.pause_execution():
                while await is_full_beside_missing_peer():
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
    """Allocate blocks for the next writes to `path`, unless `reserved_file` covers them. Best effort.

    Return its inode and its size at the reservation, or None without one.
    `os.posix_fallocate` would change the size, and can fall back to writing.
    """
    with contextlib.suppress(OSError):
        status = path.stat()
        current_file = (status.st_ino, status.st_size)
        inode, size_at_reservation = reserved_file or (None, 0)
        is_covered = status.st_ino == inode and status.st_size < size_at_reservation + _RESERVED_SIZE // 2
        if sys.platform != "linux" or is_covered:
            return reserved_file
        if shutil.disk_usage(path).free > 4 * _RESERVED_SIZE:
            with path.open("r+b") as file:
                size = ctypes.c_int64(status.st_size + _RESERVED_SIZE)
                result = ctypes.CDLL(None).fallocate(
                    file.fileno(), _FALLOC_FL_KEEP_SIZE, ctypes.c_int64(0), size
                )
            return current_file if result == 0 else None
    return None
