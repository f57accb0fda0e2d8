"""An emulated site's link. Its delays are timers in the site's process, which cost less than a proxy.

A replica therefore receives each request at once, as from a gateway that buffers it. A response enters the
link with its first byte.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Any

import aiohttp

from mtfed.protocol.base import Digest, encode
from mtfed.protocol.endpoint import Endpoint, RequestT, ResponseT
from mtfed.simulation.egress import UnloggedEgress
from mtfed.simulation.load_generator.records import RequestTiming
from mtfed.simulation.network.link import PAYLOAD_FRACTION, Link
from mtfed.site.configuration import NetworkSettings
from mtfed.site.state import Identity

_HEADER_SIZE = 500
_UNQUEUED_SIZE = 4096
"""A shorter message shares the link with a transfer on another connection, and does not wait for its end."""


class _Direction:
    def __init__(self, kilobits_per_second: float | None) -> None:
        self._seconds_per_byte = 1 / (125 * PAYLOAD_FRACTION * (kilobits_per_second or float("inf")))
        self._idle_at = 0.0

    async def transmit_bytes(
        self, size: int, *, delay_seconds: float, started_at: float | None = None
    ) -> float:
        """Return the time that the link takes from now on. `started_at` is a monotonic time."""
        now, seconds = time.monotonic(), size * self._seconds_per_byte
        started_at = started_at or now
        self._idle_at = max(self._idle_at, started_at) + seconds
        ends_at = started_at + seconds if size < _UNQUEUED_SIZE else self._idle_at
        await asyncio.sleep(seconds := delay_seconds + max(ends_at - now, 0))
        return seconds


class ShapedEgress(UnloggedEgress):
    def __init__(self, identity: Identity, link: Link, timings: list[RequestTiming]) -> None:
        """Each answered request is appended to `timings`."""
        super().__init__(identity, NetworkSettings())
        self._uplink = _Direction(link.uplink_kilobits_per_second)
        self._downlink = _Direction(link.downlink_kilobits_per_second)
        self._delay_seconds = link.round_trip_milliseconds / 2000
        self._timings = timings
        self.response_sent_at: dict[str, float] = {}
        """By path, the monotonic time at which the last response entered the link."""
        self._middlewares.append(self._record_response)

    async def _record_response(
        self, request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        response = await send_request(request)
        self.response_sent_at[request.url.raw_path] = time.monotonic()
        return response

    async def drop_connections(self) -> None:
        await self._close_sessions()

    async def call_endpoint(
        self, url: str, endpoint: Endpoint[RequestT, ResponseT], request: RequestT, *, timeout_seconds: float
    ) -> ResponseT:
        started_at, delay_seconds = time.time(), self._delay_seconds
        link_seconds = await self._uplink.transmit_bytes(
            _HEADER_SIZE + len(encode(request)), delay_seconds=delay_seconds
        )
        response = await super().call_endpoint(url, endpoint, request, timeout_seconds=timeout_seconds)
        link_seconds += await self._downlink.transmit_bytes(
            len(encode(response)),
            delay_seconds=delay_seconds,
            started_at=self.response_sent_at[endpoint.path],
        )
        self._record_timing(endpoint.path.rpartition("/")[2], started_at, link_seconds)
        return response

    async def download_artifact(
        self, *arguments: Any, on_chunk: Callable[[int], Awaitable[None]], **options: Any
    ) -> Digest | None:
        started_at, link_seconds = time.time(), 0.0

        async def receive_chunk(size: int) -> None:
            nonlocal link_seconds
            link_seconds += await self._downlink.transmit_bytes(size, delay_seconds=0)
            await on_chunk(size)

        link_seconds += await self._uplink.transmit_bytes(_HEADER_SIZE, delay_seconds=2 * self._delay_seconds)
        digest = await super().download_artifact(*arguments, on_chunk=receive_chunk, **options)
        self._record_timing("download", started_at, link_seconds)
        return digest

    def _record_timing(self, name: str, started_at: float, link_seconds: float) -> None:
        wait_seconds = time.time() - started_at - link_seconds
        self._timings.append(
            RequestTiming(self.identity.site_id, name, started_at, link_seconds, wait_seconds)
        )
