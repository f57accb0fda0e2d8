"""One site's HTTP CONNECT proxy. All of the site's connections share one shaped link.

The link is a first-in, first-out queue with a fixed rate and delay. It has no loss and no slow start.
"""

import asyncio
import contextlib
import socket
import sys
from dataclasses import dataclass
from urllib.parse import urlsplit

from mtfed.simulation.network.link import PAYLOAD_FRACTION, ByteCounts, Link, ProxyStatus

_SEGMENT_SECONDS = 0.1
"""Data is forwarded in segments of this much transmission time."""
_MINIMUM_SEGMENT_SIZE, _MAXIMUM_SEGMENT_SIZE = 1448, 2**18
_MAXIMUM_SEGMENTS_IN_FLIGHT = 32
_MAXIMUM_REQUEST_SIZE = 8192


@dataclass
class _Direction:
    kilobits_per_second: float | None = None
    idle_at: float = 0.0
    byte_count: int = 0

    def get_transmission_seconds(self, size: int) -> float:
        if self.kilobits_per_second is None:
            return 0.0
        return size / (self.kilobits_per_second * 125 * PAYLOAD_FRACTION)

    def get_segment_size(self) -> int:
        if self.kilobits_per_second is None:
            return _MAXIMUM_SEGMENT_SIZE
        size = int(_SEGMENT_SECONDS / self.get_transmission_seconds(1))
        return max(_MINIMUM_SEGMENT_SIZE, min(size, _MAXIMUM_SEGMENT_SIZE))

    def limit_buffers(self, receiver: socket.socket) -> None:
        """Make the sender block about as early as on a real link. Call it before the handshake."""
        if self.kilobits_per_second is not None:
            receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, max(16384, self.get_segment_size()))
            if sys.platform == "linux":
                # Linux sizes send buffers in segments: with loopback's 64 KiB they start at 2.5 MB.
                receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)


class SiteProxy:
    """Listens on a free loopback port from construction, and forwards while `serve_connections` runs."""

    def __init__(self, link: Link) -> None:
        self._loop = asyncio.get_running_loop()
        self._uplink, self._downlink = _Direction(), _Direction()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._listener.setblocking(False)
        self.set_link(link)

    def set_link(self, link: Link) -> None:
        """Change the link. Open connections follow within two segments."""
        self._uplink.kilobits_per_second = link.uplink_kilobits_per_second
        self._downlink.kilobits_per_second = link.downlink_kilobits_per_second
        self._delay_seconds = link.round_trip_milliseconds / 2000
        self._uplink.limit_buffers(self._listener)

    def get_status(self) -> ProxyStatus:
        byte_counts = ByteCounts(uplink=self._uplink.byte_count, downlink=self._downlink.byte_count)
        return ProxyStatus(port=self._listener.getsockname()[1], byte_counts=byte_counts)

    async def serve_connections(self) -> None:
        with self._listener:
            async with asyncio.TaskGroup() as connections:
                while True:
                    with contextlib.suppress(ConnectionAbortedError):
                        client, _ = await self._loop.sock_accept(self._listener)
                        connections.create_task(self._serve_connection(client))

    async def _serve_connection(self, client: socket.socket) -> None:
        with client, contextlib.suppress(OSError):
            try:
                destination = await self._read_destination(client)
                await asyncio.sleep(2 * self._delay_seconds)  # The TCP handshake.
                server = await self._connect_server(*destination)
            except (OSError, ValueError):
                await self._loop.sock_sendall(
                    client, b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"
                )
                return
            with server:
                for connection in (client, server):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                await self._loop.sock_sendall(client, b"HTTP/1.1 200 OK\r\n\r\n")
                await self._forward_connection(client, server)

    async def _read_destination(self, client: socket.socket) -> tuple[str, int]:
        request = b""
        while not request.endswith(b"\r\n\r\n"):
            data = await self._loop.sock_recv(client, _MAXIMUM_REQUEST_SIZE)
            request += data
            if not data or len(request) > _MAXIMUM_REQUEST_SIZE:
                raise ValueError(f"the request header is incomplete after {len(request)} bytes")
        method, authority, _ = request.decode().split(" ", 2)
        url = urlsplit(f"//{authority}")
        if method != "CONNECT" or url.hostname is None or url.port is None:
            raise ValueError(f"expected CONNECT host:port, got {method} {authority}")
        return url.hostname, url.port

    async def _connect_server(self, host: str, port: int) -> socket.socket:
        with contextlib.ExitStack() as cleanup:
            server = cleanup.enter_context(socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET))
            server.setblocking(False)
            self._downlink.limit_buffers(server)
            await self._loop.sock_connect(server, (host, port))
            cleanup.pop_all()
        return server

    async def _forward_connection(self, client: socket.socket, server: socket.socket) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                for source, sink, direction in (
                    (client, server, self._uplink),
                    (server, client, self._downlink),
                ):
                    in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_MAXIMUM_SEGMENTS_IN_FLIGHT)
                    tasks.create_task(self._transmit_segments(source, direction, in_flight))
                    tasks.create_task(self._deliver_segments(sink, direction, in_flight))
        except* OSError:
            pass

    async def _transmit_segments(
        self, source: socket.socket, direction: _Direction, in_flight: asyncio.Queue[tuple[float, bytes]]
    ) -> None:
        """Queue each segment with its arrival time. An empty segment is the end of the stream."""
        while True:
            try:
                segment = await self._loop.sock_recv(source, direction.get_segment_size())
            except ConnectionResetError:
                segment = b""
            start = max(self._loop.time(), direction.idle_at)
            direction.idle_at = start + direction.get_transmission_seconds(len(segment))
            await in_flight.put((direction.idle_at + self._delay_seconds, segment))
            if not segment:
                return
            # The next segment is queued while this one is on the link, so a late timer costs no capacity.
            await asyncio.sleep(start - self._loop.time())

    async def _deliver_segments(
        self, sink: socket.socket, direction: _Direction, in_flight: asyncio.Queue[tuple[float, bytes]]
    ) -> None:
        while True:
            arrival_time, segment = await in_flight.get()
            await asyncio.sleep(arrival_time - self._loop.time())
            if not segment:
                sink.shutdown(socket.SHUT_WR)
                return
            direction.byte_count += len(segment)
            await self._loop.sock_sendall(sink, segment)
