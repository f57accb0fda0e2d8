"""A TLS-inspecting HTTP proxy, as hospitals run them, with a body cap and injectable faults."""

import asyncio
import contextlib
import ssl
import time
from dataclasses import dataclass

import aiohttp
from aiohttp import web

from mtfed.admin.certificates import CertificateAuthority
from mtfed.protocol.cluster import ReplicaAddress
from mtfed.runtime.concurrency import cancel_tasks

AUTHORITY_NAME = "Example Hospital Proxy"
MAXIMUM_BODY_SIZE = 1024**2
_HOP_HEADERS = {"host", "content-length", "transfer-encoding", "connection"}


@dataclass
class Exchange:
    host: str
    path: str
    headers: dict
    body: bytes


class InspectingProxy:
    """Decrypts every CONNECT tunnel, and forwards the requests of any host to `upstream_url`.

    `intercept(exchange, forward)` returns the response, or None to reset the connection.
    """

    def __init__(self, directory, upstream_url, upstream_ca_certificate):
        self.exchanges = []
        self.tunnel_requests = []
        self.tunnel_status = "200 Connection established"
        self.intercept = lambda exchange, forward: forward()
        self.idle_timeout_seconds = None
        """A connection that was idle for longer discards its bytes without being closed."""
        self.dropped_connection_count = 0
        self.dropped_uplink_size = 0
        self.is_down = False
        """Breaks each connection that carries a byte, silently."""
        self.uplink_bytes_per_second = None
        self.ca_certificate = directory / "proxy-ca.pem"
        self._upstream_url = upstream_url
        self._upstream_context = ssl.create_default_context(cafile=upstream_ca_certificate)
        authority = CertificateAuthority.create_root(AUTHORITY_NAME)
        self.ca_certificate.write_bytes(authority.serialize_certificate())
        leaf = directory / "proxy.pem"
        leaf.write_bytes(authority.issue_certificate(ReplicaAddress(name="proxy", host="localhost", port=1)))
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._context.load_cert_chain(leaf)
        self._tunnels = set()

    async def __aenter__(self):
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=self._upstream_context))
        application = web.Application(client_max_size=MAXIMUM_BODY_SIZE)
        application.router.add_route("*", "/{path:.*}", self._handle_request)
        self._runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.1)
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", 0, ssl_context=self._context).start()
        self._server = await asyncio.start_server(self._accept_tunnel, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self._server.close()
        await cancel_tasks(list(self._tunnels))
        await self._runner.cleanup()
        await self._session.close()

    def select_exchanges(self, path):
        return [exchange for exchange in self.exchanges if exchange.path == path]

    def _accept_tunnel(self, reader, writer):
        task = asyncio.create_task(self._serve_tunnel(reader, writer))
        self._tunnels.add(task)
        task.add_done_callback(lambda _: (self._tunnels.discard(task), writer.transport.abort()))

    async def _serve_tunnel(self, reader, writer):
        last_time, is_broken = time.monotonic(), False

        async def copy_bytes(source, destination, is_uplink):
            nonlocal last_time, is_broken
            with contextlib.suppress(OSError):
                while data := await source.read(
                    8192 if is_uplink and self.uplink_bytes_per_second else 2**18
                ):
                    is_idle = time.monotonic() - last_time > (self.idle_timeout_seconds or float("inf"))
                    if not is_broken and (is_idle or self.is_down):
                        is_broken = True
                        self.dropped_connection_count += 1
                    if is_uplink and self.uplink_bytes_per_second:
                        await asyncio.sleep(len(data) / self.uplink_bytes_per_second)
                    last_time = time.monotonic()
                    if not is_broken:
                        destination.write(data)
                        await destination.drain()
                    elif is_uplink:
                        self.dropped_uplink_size += len(data)

        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            self.tunnel_requests.append(await reader.readuntil(b"\r\n\r\n"))
            inner_reader, inner_writer = await asyncio.open_connection(*self._runner.addresses[0])
            writer.write(f"HTTP/1.1 {self.tunnel_status}\r\n\r\n".encode(errors="surrogateescape"))
            uplink = asyncio.create_task(copy_bytes(reader, inner_writer, True))
            downlink = asyncio.create_task(copy_bytes(inner_reader, writer, False))
            try:
                await asyncio.wait([uplink, downlink], return_when=asyncio.FIRST_COMPLETED)
                if is_broken:
                    await uplink
            finally:
                uplink.cancel()
                downlink.cancel()
                inner_writer.transport.abort()

    async def _handle_request(self, request):
        headers = {name: value for name, value in request.headers.items() if name.lower() not in _HOP_HEADERS}
        exchange = Exchange(request.host, request.path, headers, await request.read())
        self.exchanges.append(exchange)

        async def forward():
            async with self._session.request(
                request.method,
                self._upstream_url + request.path,
                headers=exchange.headers,
                data=exchange.body,
            ) as upstream:
                kept = {
                    name: value
                    for name, value in upstream.headers.items()
                    if name.lower() not in _HOP_HEADERS
                }
                return web.Response(status=upstream.status, headers=kept, body=await upstream.read())

        try:
            response = await self.intercept(exchange, forward)
        except aiohttp.ClientError:
            return web.Response(status=502, text="<html>Bad Gateway</html>")
        if isinstance(response, TruncatedResponse):
            stream = web.StreamResponse(status=response.complete.status, headers=response.complete.headers)
            stream.content_length = len(response.complete.body)
            await stream.prepare(request)
            await stream.write(response.complete.body[: response.size])
            request.transport.close()
            return stream
        if response is None:
            request.transport.abort()
            return web.Response()
        return response


@dataclass
class TruncatedResponse:
    """The connection closes after `size` bytes of the body."""

    complete: web.Response
    size: int
