"""Runs etcd on a copy of a stopped member's files, to apply entries that the member has only stored."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

from mtfed.storage.etcd.binary import require_etcd
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.process import EtcdProcess, run_etcd
from mtfed.storage.etcd.wal import LogState, commit_log
from mtfed.storage.files import translate_write_errors

CLIENT_SOCKET, _PEER_SOCKET = "client:1", "peer:1"
"""etcd names a Unix socket like a host and a port, and creates it in its working directory."""


@contextlib.asynccontextmanager
async def run_member_copy(
    disk: MemberDisk,
    log: LogState,
    directory: Path,
    *,
    commit_index: int,
    options: Mapping[str, object],
    database_path: Path | None = None,
) -> AsyncIterator[EtcdProcess]:
    """Run a copy of `disk` in the private `directory`, with its `log` committed up to `commit_index`.

    The copy has the member's identity. So that it reaches no peer, it listens only on Unix sockets, and has
    no certificate. `database_path` replaces its database.
    """
    copy = directory / disk.etcd_directory.name
    with translate_write_errors(copy):
        ignore = shutil.ignore_patterns("*.tmp", *([disk.database_path.name] if database_path else []))
        await asyncio.to_thread(shutil.copytree, disk.etcd_directory, copy, ignore=ignore)
        if database_path is not None:
            destination = copy / disk.database_path.relative_to(disk.etcd_directory)
            await asyncio.to_thread(shutil.copyfile, database_path, destination)
        await asyncio.to_thread(commit_log, copy, log, commit_index)
    options = {
        "data-dir": copy.absolute(),
        "listen-client-urls": f"unix://{CLIENT_SOCKET}",
        "advertise-client-urls": f"unix://{CLIENT_SOCKET}",
        "listen-peer-urls": f"unix://{_PEER_SOCKET}",
        **options,
    }
    async with run_etcd(require_etcd(), options, working_directory=directory) as process:
        yield process
