"""Replaces a stopped member's corrupt database by a stopped peer's. See `decisions.plan_database_copy`."""

import asyncio
import contextlib

import aiohttp
from aiohttp import web

from mtfed.protocol.base import Count, Struct, decode, encode
from mtfed.protocol.client import call_endpoint
from mtfed.protocol.cluster import Service
from mtfed.protocol.endpoint import CONTENT_TYPE, Endpoint
from mtfed.protocol.errors import FormatError, RequestError, UnavailableError
from mtfed.storage.etcd.database import verify_database
from mtfed.storage.etcd.decisions import Attempt
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.exchange import ReportExchange
from mtfed.storage.files import read_range, replace_durably, write_range

_CHUNK_SIZE = 1024**2


class _ChunkRequest(Struct, frozen=True, kw_only=True):
    attempt_id: str
    offset: Count


class _Chunk(Struct, frozen=True, kw_only=True):
    data: bytes
    """Empty at the end of the file."""


_READ_DATABASE = Endpoint("/supervisor/database", _ChunkRequest, _Chunk)


class DatabaseRepair:
    def __init__(self, disk: MemberDisk, exchange: ReportExchange, session: aiohttp.ClientSession) -> None:
        self._disk = disk
        self._exchange = exchange
        self._session = session
        self.route = web.post(_READ_DATABASE.path, self._handle_read)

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

    async def _handle_read(self, request: web.Request) -> web.Response:
        try:
            chunk = decode(await request.read(), _ChunkRequest)
        except FormatError as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        data = await asyncio.to_thread(read_range, self._disk.database_path, chunk.offset, _CHUNK_SIZE)
        if not self._exchange.is_stopped_in(chunk.attempt_id):
            raise web.HTTPConflict(text=f"the member is no longer stopped in attempt {chunk.attempt_id}")
        return web.Response(body=encode(_Chunk(data=data)), content_type=CONTENT_TYPE)
