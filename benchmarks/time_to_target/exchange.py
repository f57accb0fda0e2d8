"""The first machine's HTTP file server, which hands out the credentials and collects the records.

It has no authentication, so the machines need a private network.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from mtfed.storage.files import write_atomically

_ROUTE = r"/{name:\w[\w.-]*}"
_MAXIMUM_FILE_SIZE = 2**28
_POLL_INTERVAL_SECONDS = 1.0


@contextlib.asynccontextmanager
async def serve_directory(directory: Path, *, host: str, port: int) -> AsyncIterator[None]:
    async def get_file(request: web.Request) -> web.StreamResponse:
        return web.FileResponse(directory / request.match_info["name"])

    async def put_file(request: web.Request) -> web.Response:
        write_atomically(directory / request.match_info["name"], await request.read(), mode=0o644)
        return web.Response()

    application = web.Application(client_max_size=_MAXIMUM_FILE_SIZE)
    application.add_routes([web.get(_ROUTE, get_file), web.put(_ROUTE, put_file)])
    runner = web.AppRunner(application)
    await runner.setup()
    try:
        await web.TCPSite(runner, host, port).start()
        yield
    finally:
        await runner.cleanup()


class Exchange:
    def __init__(self, host: str, port: int) -> None:
        self._url = f"http://{host}:{port}/"

    async def put_record(self, name: str, record: object) -> None:
        data = msgspec.json.encode(record)
        async with aiohttp.request("PUT", self._url + name, data=data, raise_for_status=True):
            pass

    async def wait_for_file(self, name: str) -> bytes:
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                async with aiohttp.request("GET", self._url + name, raise_for_status=True) as response:
                    return await response.read()
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
