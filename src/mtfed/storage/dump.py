"""Reads the metadata of a stopped replica, for recovery from a lost majority."""

import asyncio
import contextlib
import shutil
import tempfile
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from mtfed.protocol.cluster import MetadataDump, ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.errors import ConfigurationError, FormatError, UnavailableError
from mtfed.storage import sqlite
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.membership import KEY_PREFIX
from mtfed.storage.etcd.process import EtcdLauncher
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.etcd.wal import commit_log
from mtfed.storage.files import translate_write_errors
from mtfed.storage.metadata import Listing
from mtfed.storage.tls import create_client_context

_POLL_SECONDS = 0.1


async def dump_stopped_member(paths: ReplicaPaths, configuration: ReplicaConfiguration) -> MetadataDump:
    """Return the replica's keys, without the supervisor's own. The replica's log is not modified.

    The dump includes writes that the member stored without learning whether they committed, because
    another member may have acknowledged them. Raise `ConfigurationError` if there is no metadata, and
    `FormatError` if it is corrupt.
    """
    if configuration.metadata_store == "sqlite":
        listing = await _read_sqlite(paths.metadata_directory / sqlite.FILE_NAME)
    else:
        listing = await _read_etcd_copy(paths, configuration)
    entries = {entry.key: entry.value for entry in listing.entries if not entry.key.startswith(KEY_PREFIX)}
    return MetadataDump(entries=entries)


async def _read_sqlite(path: Path) -> Listing:
    if not path.exists():
        raise ConfigurationError(f"the replica has no metadata: {path} does not exist")
    async with sqlite.SqliteStore(path) as store:
        return await store.get_range("")


async def _read_etcd_copy(
    paths: ReplicaPaths, configuration: ReplicaConfiguration, minimum_commit_index: int = 0
) -> Listing:
    """Run a copy of the member as a cluster of one, on the loopback interface and the member's ports."""
    disk = MemberDisk(paths)
    log = disk.read_log()
    if log is None:
        raise ConfigurationError(f"the replica has no metadata: {disk.etcd_directory} has no complete log")
    commit_index = max(log.last_index, minimum_commit_index)
    with tempfile.TemporaryDirectory(prefix="mtfed-dump-") as directory:
        copy = Path(directory) / "etcd"
        launcher = EtcdLauncher(paths, replace(configuration, listen_host="127.0.0.1"), copy)
        with translate_write_errors(copy):
            shutil.copytree(disk.etcd_directory, copy, ignore=shutil.ignore_patterns("*.tmp"))
            commit_log(copy, log, commit_index)  # --force-new-cluster discards the uncommitted entries.
        connector = aiohttp.TCPConnector(ssl=create_client_context(paths))
        async with (
            aiohttp.ClientSession(connector=connector) as session,
            launcher.start({"force-new-cluster": "true"}) as process,
        ):
            store = EtcdStore(launcher.create_gateway(session))
            while not process.exited.done():
                with contextlib.suppress(UnavailableError):
                    return await store.get_range("")
                await asyncio.sleep(_POLL_SECONDS)
    # After a power loss the database can have applied entries that the log lacks. Empty ones replace them.
    if (required_index := process.output.required_log_index or 0) > commit_index:
        return await _read_etcd_copy(paths, configuration, required_index)
    raise FormatError(f"cannot read {disk.etcd_directory}: {process.output.describe_exit()}")
