"""Starts and controls the proxy processes that shape the sites' links.

async with run_link_shaper({"a": Link(uplink_kilobits_per_second=1000)}) as shaper:
    proxy_url = shaper.proxy_urls["a"]  # The site's HTTPS proxy.
    await shaper.set_link("a", Link(round_trip_milliseconds=200))
    byte_counts = await shaper.get_byte_counts()
"""

import asyncio
import contextlib
import sys
from collections.abc import AsyncIterator, Mapping

import msgspec

from mtfed.protocol.errors import UnavailableError
from mtfed.simulation.network.link import ByteCounts, Link, ProxyStatus

_SITES_PER_PROCESS = 128


class _Worker:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process
        self._lock = asyncio.Lock()

    async def set_links(self, links: Mapping[str, Link]) -> dict[str, ProxyStatus]:
        # A cancelled caller must not leave its response in the pipe for the next one.
        return await asyncio.shield(self._exchange_lines(msgspec.json.encode(links)))

    async def _exchange_lines(self, request: bytes) -> dict[str, ProxyStatus]:
        assert self._process.stdin is not None and self._process.stdout is not None
        async with self._lock:
            self._process.stdin.write(request + b"\n")
            response = await self._process.stdout.readline()
        if not response:
            raise UnavailableError(f"the link shaper process {self._process.pid} exited")
        return msgspec.json.decode(response, type=dict[str, ProxyStatus])


class LinkShaper:
    def __init__(self, workers: Mapping[str, _Worker], proxy_urls: Mapping[str, str]) -> None:
        self._workers = workers
        self.proxy_urls = proxy_urls

    async def set_link(self, site_id: str, link: Link) -> None:
        await self._workers[site_id].set_links({site_id: link})

    async def get_byte_counts(self) -> dict[str, ByteCounts]:
        """Return each site's totals since the start."""
        responses = await asyncio.gather(*(worker.set_links({}) for worker in set(self._workers.values())))
        return {site_id: status.byte_counts for statuses in responses for site_id, status in statuses.items()}


@contextlib.asynccontextmanager
async def run_link_shaper(links: Mapping[str, Link]) -> AsyncIterator[LinkShaper]:
    """Run one proxy per site on loopback. The processes also exit if this process dies."""
    process_count = -(-len(links) // _SITES_PER_PROCESS)
    async with contextlib.AsyncExitStack() as stack:
        workers = [await stack.enter_async_context(_run_worker()) for _ in range(process_count)]
        site_workers: dict[str, _Worker] = {}
        proxy_urls: dict[str, str] = {}
        for index, worker in enumerate(workers):
            statuses = await worker.set_links(dict(list(links.items())[index::process_count]))
            for site_id, status in statuses.items():
                site_workers[site_id] = worker
                proxy_urls[site_id] = f"http://127.0.0.1:{status.port}"
        yield LinkShaper(site_workers, proxy_urls)


@contextlib.asynccontextmanager
async def _run_worker() -> AsyncIterator[_Worker]:
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "mtfed.simulation.network.worker", stdin=pipe, stdout=pipe, limit=2**20
    )
    try:
        yield _Worker(process)
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
