"""Reads the metadata of a stopped replica, for recovery from a lost majority."""

import asyncio
import contextlib
import shutil
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from mtfed.protocol.cluster import MetadataDump, ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.errors import ConfigurationError, FormatError, UnavailableError
from mtfed.storage import sqlite
from mtfed.storage.checksums import CorruptRecordError
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.gateway import Gateway
from mtfed.storage.etcd.member_copy import CLIENT_SOCKET, run_member_copy
from mtfed.storage.etcd.membership import KEY_PREFIX
from mtfed.storage.etcd.process import EtcdProcess
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.etcd.wal import find_entry_term
from mtfed.storage.files import translate_write_errors
from mtfed.storage.metadata import MetadataStore, iterate_pages

_POLL_SECONDS = 0.1
_TIMEOUT_SECONDS = 120.0


class MissingMetadataError(ConfigurationError):
    """A replica's directory has no metadata."""


async def dump_stopped_member(
    paths: ReplicaPaths, configuration: ReplicaConfiguration, survivors: Sequence[ReplicaPaths] = ()
) -> MetadataDump:
    """Return the replica's keys, without the supervisor's own. Only a copy of its files is opened.

    The dump includes writes that the member stored without learning whether they committed, because
    another member may have acknowledged them. Raise `MissingMetadataError` if there is no metadata, and
    `FormatError` if it is corrupt. One of the stopped `survivors` can supply the database for an intact log.
    """
    try:
        if configuration.metadata_store == "sqlite":
            return await _dump_sqlite_copy(paths.metadata_directory / sqlite.FILE_NAME)
        disk = MemberDisk(paths)
        try:
            return await _dump_etcd_copy(disk)
        except (CorruptRecordError, FormatError):
            for source in map(MemberDisk, survivors):
                with contextlib.suppress(CorruptRecordError, FormatError):
                    if _can_supply_database(source, disk):
                        return await _dump_etcd_copy(disk, source)
            raise
    except (CorruptRecordError, FormatError) as error:
        raise FormatError(f"cannot use {paths.metadata_directory}: {error}") from error


def _can_supply_database(source: MemberDisk, disk: MemberDisk) -> bool:
    """Whether the log of `disk` is newer, and continues from the entries that `source` has applied."""
    log, source_log = disk.read_log(), source.read_log()
    if log is None or source_log is None or log.cluster_id != source_log.cluster_id:
        return False
    database = source.verify_database()
    return (
        log.position > source_log.position
        and database.applied_index >= log.snapshot_index
        and find_entry_term(disk.etcd_directory, database.applied_index) == database.term
    )


async def _dump_store(store: MetadataStore) -> MetadataDump:
    entries = {
        entry.key: entry.value
        async for page in iterate_pages(store)
        for entry in page
        if not entry.key.startswith(KEY_PREFIX)
    }
    return MetadataDump(entries=entries, position=await store.fetch_position())


async def _dump_sqlite_copy(path: Path) -> MetadataDump:
    if not path.exists():
        raise MissingMetadataError(f"the replica has no metadata: {path} does not exist")
    with tempfile.TemporaryDirectory(prefix="mtfed-dump-") as directory:
        with translate_write_errors(Path(directory)):
            shutil.copytree(path.parent, directory, dirs_exist_ok=True)
        async with sqlite.SqliteStore(Path(directory) / path.name) as store:
            return await _dump_store(store)


async def _dump_etcd_copy(
    disk: MemberDisk, source: MemberDisk | None = None, minimum_commit_index: int = 0
) -> MetadataDump:
    """Run a copy of the member as a cluster of one, with the database of `source` if that is set."""
    log = disk.read_log()
    if log is None:
        raise MissingMetadataError(f"the replica has no metadata: {disk.etcd_directory} has no complete log")
    term = max(log.last_term, (source or disk).verify_database().term)
    commit_index = max(log.last_index, minimum_commit_index)
    with tempfile.TemporaryDirectory(prefix="mtfed-dump-") as name:
        directory = Path(name)
        options = {"force-new-cluster": "true"}  # It discards the entries after `commit_index`.
        connector = aiohttp.UnixConnector(str(directory / CLIENT_SOCKET))
        async with (
            aiohttp.ClientSession(connector=connector) as session,
            run_member_copy(
                disk,
                log,
                directory,
                commit_index=commit_index,
                options=options,
                database_path=source.database_path if source else None,
            ) as process,
        ):
            dump = await _wait_for_dump(EtcdStore(Gateway(session, "http://localhost")), process, disk)
    if dump is not None:
        assert dump.position is not None
        return replace(dump, position=replace(dump.position, term=term))  # The copy has held an election.
    # After a power loss the database can have applied entries that the log lacks. Empty ones replace them.
    if (required_index := process.output.required_log_index or 0) > commit_index:
        return await _dump_etcd_copy(disk, source, required_index)
    raise FormatError(process.output.describe_exit())


async def _wait_for_dump(store: MetadataStore, process: EtcdProcess, disk: MemberDisk) -> MetadataDump | None:
    """Return None if etcd exits."""
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while not process.exited.done():
        try:
            return await _dump_store(store)
        except CorruptRecordError:
            raise
        except UnavailableError as error:
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"cannot read a copy of {disk.etcd_directory} within {_TIMEOUT_SECONDS:.0f} s: {error}"
                ) from error
        await asyncio.sleep(_POLL_SECONDS)
    return None
