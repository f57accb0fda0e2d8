"""Repairs a stopped member's database from a peer's database or log."""

import asyncio
import contextlib
import shutil
import time
from pathlib import Path

import aiohttp
from aiohttp import web

from mtfed.protocol.base import Count, Struct, decode, encode
from mtfed.protocol.client import call_endpoint
from mtfed.protocol.cluster import Service
from mtfed.protocol.endpoint import CONTENT_TYPE, Endpoint
from mtfed.protocol.errors import FormatError, RequestError, UnavailableError
from mtfed.storage.etcd.database import verify_database
from mtfed.storage.etcd.decisions import Attempt, LogReplay
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.exchange import ReportExchange
from mtfed.storage.etcd.member_copy import run_member_copy
from mtfed.storage.etcd.process import EtcdProcess
from mtfed.storage.etcd.wal import LogState, append_committed_entries, find_entry_term, read_committed_entries
from mtfed.storage.files import read_range, replace_durably, write_range

_CHUNK_SIZE = 1024**2
_MAXIMUM_LOG_SIZE = 1024**3
_REPLAY_POLL_SECONDS = 0.2
_REPLAY_TIMEOUT_SECONDS = 120.0


class _ChunkRequest(Struct, frozen=True, kw_only=True):
    attempt_id: str
    offset: Count


class _Chunk(Struct, frozen=True, kw_only=True):
    data: bytes
    """Empty at the end of the file."""


class _EntriesRequest(Struct, frozen=True, kw_only=True):
    after_index: Count


class _Entries(Struct, frozen=True, kw_only=True):
    entries: list[bytes]


_READ_ENTRIES = Endpoint("/supervisor/entries", _EntriesRequest, _Entries)
_READ_DATABASE = Endpoint("/supervisor/database", _ChunkRequest, _Chunk)


class DatabaseRepair:
    def __init__(self, disk: MemberDisk, exchange: ReportExchange, session: aiohttp.ClientSession) -> None:
        self._disk = disk
        self._exchange = exchange
        self._session = session
        self.routes = [
            web.post(_READ_DATABASE.path, self._handle_read),
            web.post(_READ_ENTRIES.path, self._handle_entries),
        ]

    async def extend_log(self, log: LogState, source_name: str) -> None:
        """Fetch the entries up to a peer's snapshot, or raise `UnavailableError` and change nothing.

        The member applies them to its own database at its start, which is thus independent of the peer's.
        """
        url = self._exchange.get_addresses()[source_name].get_url(Service.PEER)
        try:
            response = await call_endpoint(
                self._session,
                url,
                _READ_ENTRIES,
                _EntriesRequest(after_index=log.commit_index),
                timeout_seconds=_REPLAY_TIMEOUT_SECONDS,
                maximum_size=_MAXIMUM_LOG_SIZE,
            )
            if not response.entries:
                raise FormatError(f"it no longer has index {log.commit_index + 1}")
            await asyncio.to_thread(
                append_committed_entries, self._disk.etcd_directory, log, response.entries
            )
        except (FormatError, RequestError, OSError) as error:
            raise UnavailableError(f"cannot use the log of {source_name}: {error}") from error

    async def copy_database(self, source: Attempt) -> None:
        """Install the database that `source` reported, or raise `UnavailableError` and change nothing."""
        url = self._exchange.get_addresses()[source.name].get_url(Service.PEER)
        path = self._disk.database_path.with_suffix(".tmp")
        try:
            path.unlink(missing_ok=True)
            offset = 0
            while True:
                request = _ChunkRequest(attempt_id=source.attempt_id, offset=offset)
                data = (await call_endpoint(self._session, url, _READ_DATABASE, request)).data
                if not data:
                    break
                await asyncio.to_thread(write_range, path, offset, data)
                offset += len(data)
            digests = dict(source.database_digests)
            state = await asyncio.to_thread(verify_database, path, digests)
            if (state.applied_index, state.digests) != (source.applied_index, digests):
                raise FormatError("it differs from the one that the replica has reported")
            await asyncio.to_thread(replace_durably, path, self._disk.database_path)
            await asyncio.to_thread(self._disk.unmark_copy)
        except (FormatError, RequestError, OSError) as error:
            raise UnavailableError(f"cannot copy the database of {source.name}: {error}") from error
        finally:
            with contextlib.suppress(OSError):
                path.unlink(missing_ok=True)

    async def replay_log(self, replay: LogReplay) -> None:
        """Advance the database to `replay.commit_index`, or raise `UnavailableError` and change nothing."""
        disk, directory = self._disk, self._disk.replay_directory
        path = directory / disk.database_path.relative_to(disk.etcd_directory.parent)
        try:
            log = await asyncio.to_thread(disk.read_log)
            term = await asyncio.to_thread(find_entry_term, disk.etcd_directory, replay.commit_index)
            if log is None or term != replay.term:
                raise FormatError(
                    f"it lacks the committed entry of term {replay.term}; run `mtfed coordinator recover`"
                )
            await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
            options = {"snapshot-count": 1}  # etcd flushes its database for each snapshot.
            async with run_member_copy(
                disk, log, directory, commit_index=replay.commit_index, options=options
            ) as process:
                await _wait_for_applied_index(process, path, replay.commit_index)
            await asyncio.to_thread(verify_database, path)
            is_copy = await asyncio.to_thread(disk.has_unconfirmed_copy)
            await asyncio.to_thread(replace_durably, path, disk.database_path)
            await asyncio.to_thread(disk.mark_copy if is_copy else disk.unmark_copy)
        except (FormatError, OSError) as error:
            raise UnavailableError(
                f"cannot apply the log up to index {replay.commit_index}: {error}"
            ) from error
        finally:
            shutil.rmtree(directory, ignore_errors=True)

    async def _handle_entries(self, request: web.Request) -> web.Response:
        try:
            after_index = decode(await request.read(), _EntriesRequest).after_index
            entries = await asyncio.to_thread(read_committed_entries, self._disk.etcd_directory, after_index)
        except (FormatError, OSError) as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error
        return web.Response(body=encode(_Entries(entries=entries)), content_type=CONTENT_TYPE)

    async def _handle_read(self, request: web.Request) -> web.Response:
        try:
            chunk = decode(await request.read(), _ChunkRequest)
        except FormatError as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        data = await asyncio.to_thread(read_range, self._disk.database_path, chunk.offset, _CHUNK_SIZE)
        if not self._exchange.is_stopped_in(chunk.attempt_id):
            raise web.HTTPConflict(text=f"the member is no longer stopped in attempt {chunk.attempt_id}")
        return web.Response(body=encode(_Chunk(data=data)), content_type=CONTENT_TYPE)


async def _wait_for_applied_index(process: EtcdProcess, database_path: Path, index: int) -> None:
    """Read the file, because etcd serves no client without a quorum."""
    deadline = time.monotonic() + _REPLAY_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        if process.exited.done():
            raise FormatError(process.output.describe_exit())
        with contextlib.suppress(FormatError):  # etcd may be writing it.
            if (await asyncio.to_thread(verify_database, database_path)).applied_index == index:
                return
        await asyncio.sleep(_REPLAY_POLL_SECONDS)
    raise TimeoutError(f"etcd has not applied it within {_REPLAY_TIMEOUT_SECONDS:.0f} s")
