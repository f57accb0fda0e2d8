"""An emulated site's link. Its delays are timers in the site's process, which cost less than a proxy.

A replica therefore receives each request at once, as from a gateway that buffers it.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Any

from mtfed.protocol.base import Digest, encode
from mtfed.protocol.endpoint import Endpoint, RequestT, ResponseT
from mtfed.simulation.egress import UnloggedEgress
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

    async def transmit_bytes(self, size: int, *, delay_seconds: float) -> None:
        now, seconds = time.monotonic(), size * self._seconds_per_byte
        self._idle_at = max(self._idle_at, now) + seconds
        await asyncio.sleep(delay_seconds + (seconds if size < _UNQUEUED_SIZE else self._idle_at - now))


class ShapedEgress(UnloggedEgress):
    def __init__(self, identity: Identity, link: Link) -> None:
        super().__init__(identity, NetworkSettings())
        self._uplink = _Direction(link.uplink_kilobits_per_second)
        self._downlink = _Direction(link.downlink_kilobits_per_second)
        self._delay_seconds = link.round_trip_milliseconds / 2000

    async def drop_connections(self) -> None:
        await self._close_sessions()

    async def call_endpoint(
        self, url: str, endpoint: Endpoint[RequestT, ResponseT], request: RequestT, *, timeout_seconds: float
    ) -> ResponseT:
        await self._uplink.transmit_bytes(
            _HEADER_SIZE + len(encode(request)), delay_seconds=self._delay_seconds
        )
        response = await super().call_endpoint(url, endpoint, request, timeout_seconds=timeout_seconds)
        await self._downlink.transmit_bytes(len(encode(response)), delay_seconds=self._delay_seconds)
        return response

    async def download_artifact(
        self, *arguments: Any, on_chunk: Callable[[int], Awaitable[None]], **options: Any
    ) -> Digest | None:
        async def receive_chunk(size: int) -> None:
            await self._downlink.transmit_bytes(size, delay_seconds=0)
            await on_chunk(size)

        await self._uplink.transmit_bytes(_HEADER_SIZE, delay_seconds=2 * self._delay_seconds)
        return await super().download_artifact(*arguments, on_chunk=receive_chunk, **options)
