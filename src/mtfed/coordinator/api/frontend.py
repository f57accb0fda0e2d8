"""A frontend process, which has the connections of the API port: TLS, HTTP and the requests' signatures.

It keeps no state that a promise depends on. The main process authorizes and answers every request, so a burst
of handshakes delays neither its heartbeats nor its peers. See journal/worker-processes.md.
"""

import asyncio
import contextlib
import itertools
import logging
import socket
import ssl
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

import aiohttp
import msgspec
from aiohttp import web

from mtfed.coordinator.api import serving
from mtfed.coordinator.api.authentication import parse_caller, verify_request
from mtfed.coordinator.api.forwarding import create_forwarding_session, forward_request
from mtfed.coordinator.api.frontend_messages import (
    DOWNLOAD_PATTERN,
    SITE_PATHS,
    ConnectionClosed,
    DownloadEnded,
    FrontendMessage,
    MainMessage,
    Ping,
    Pong,
    RequestRefused,
    SiteKey,
    SiteRequest,
    SiteResponse,
    Start,
    Stop,
)
from mtfed.coordinator.api.listeners import has_peer_closed, wait_until_readable
from mtfed.coordinator.processes.channel import Channel
from mtfed.coordinator.rounds.admission import AdmissionQueue
from mtfed.protocol.base import Buffer
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.endpoint import CONTENT_TYPE, PROTOCOL_HEADER
from mtfed.protocol.errors import ConfigurationError, MtfedError
from mtfed.protocol.site_api import CALLER_HEADER, SIGNATURE_HEADER, CallerIdentity
from mtfed.runtime.concurrency import cancel_tasks, create_background_task
from mtfed.storage import tls

_ACCEPT_RETRY_SECONDS = 0.1

_decoder = msgspec.msgpack.Decoder(MainMessage)
_logger = logging.getLogger(__name__)


async def run_frontend(
    paths: ReplicaPaths, listeners: Sequence[socket.socket], connection: socket.socket
) -> None:
    """Serve `listeners` for the main process at the other end of `connection`, until that closes."""
    async with create_forwarding_session() as session:
        frontend = _Frontend(paths, listeners, session)
        frontend.channel = await Channel.open(connection, frontend.receive_frame)
        frontend.channel.echoes_pings = True
        try:
            await frontend.channel.is_closed.wait()
        finally:
            frontend.channel.close()
            await cancel_tasks(frontend.stop_serving())
            await frontend.shutdown(0.1)


class _Frontend(web.Server):
    channel: Channel
    _context: ssl.SSLContext

    def __init__(
        self, paths: ReplicaPaths, listeners: Sequence[socket.socket], session: aiohttp.ClientSession
    ) -> None:
        super().__init__(self._handle_request, **serving.CONNECTION_OPTIONS)
        self._paths = paths
        self._listeners = listeners
        self._session = session
        self._start: Start | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        """They accept connections and complete handshakes. There are none before `Start` and after `Stop`."""
        self._backlog_start_times: dict[socket.socket, float] = {}
        self._handshakes = AdmissionQueue(turns_per_iteration=1)
        self._ids = itertools.count()
        self._connection_ids: dict[web.RequestHandler, int] = {}
        self._responses: dict[int, asyncio.Future[SiteResponse]] = {}
        self._remainders: dict[int, asyncio.Future[SiteResponse]] = {}
        """By request, from the arrival of a partial response until the request's task takes it."""
        self._site_keys: dict[str, bytes] = {}

    def receive_frame(self, frame: Buffer) -> None:
        match message := _decoder.decode(frame):
            case SiteResponse():
                if (response := self._responses.pop(message.request_id, None)) and not response.done():
                    response.set_result(message)
                    if message.is_partial:
                        remainder = asyncio.get_running_loop().create_future()
                        self._responses[message.request_id] = self._remainders[message.request_id] = remainder
            case SiteKey():
                self._site_keys[message.site_id] = message.public_key
            case Ping():
                self._send_message(Pong(self._get_backlog_seconds()))
            case Start():
                self._start_serving(message)
            case Stop():
                self.stop_serving()

    def _get_backlog_seconds(self) -> float:
        now = time.monotonic()
        seconds = now - min(self._backlog_start_times.values(), default=now)
        return max(seconds, self._handshakes.get_longest_wait_seconds())

    def _start_serving(self, start: Start) -> None:
        try:
            self._context = tls.create_server_context(self._paths, requires_client_certificate=False)
        except ConfigurationError as error:  # The files have changed again since the main process read them.
            if self._start is None:
                raise
            _logger.warning("keeping the former certificate: %s", error)
        self._start = start
        if not self._tasks:
            self._tasks = {create_background_task(self._accept_connections(item)) for item in self._listeners}

    def stop_serving(self) -> set[asyncio.Task[None]]:
        """Return the cancelled tasks."""
        tasks, self._tasks = self._tasks, set()
        for task in tasks:
            task.cancel()
        for response in self._responses.values():
            response.cancel()
        self._responses.clear()
        self._backlog_start_times.clear()
        for handler in self.connections:
            if handler.transport is not None:
                handler.transport.abort()
        return tasks

    async def _accept_connections(self, listener: socket.socket) -> NoReturn:
        """A frontend that has a handshake to do leaves new connections in the kernel, for any frontend."""
        while True:
            try:
                connection, _ = listener.accept()
            except BlockingIOError:
                self._backlog_start_times.pop(listener, None)
                await wait_until_readable(listener)
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
            else:
                self._backlog_start_times.setdefault(listener, time.monotonic())
                self._start_handshake(connection)
                await self._handshakes.wait_for_turn()

    def _start_handshake(self, connection: socket.socket) -> None:
        def end_handshake(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            if task.cancelled():  # It may not have started.
                connection.close()

        self._tasks.add(task := asyncio.create_task(self._complete_handshake(connection)))
        task.add_done_callback(end_handshake)

    async def _complete_handshake(self, connection: socket.socket) -> None:
        """Handshakes take turns, so the established connections never time out behind them."""
        try:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            async with asyncio.timeout(serving.STALL_TIMEOUT_SECONDS):
                await wait_until_readable(connection)
            await self._handshakes.wait_for_turn()
            if has_peer_closed(connection):
                raise ConnectionResetError("the client has timed out")
            await asyncio.get_running_loop().connect_accepted_socket(self, connection, ssl=self._context)
        except OSError:
            connection.close()

    def connection_lost(self, handler: web.RequestHandler, exc: BaseException | None = None) -> None:
        super().connection_lost(handler, exc)
        if (connection_id := self._connection_ids.pop(handler, None)) is not None:
            self._send_message(ConnectionClosed(connection_id))

    def _send_message(self, message: FrontendMessage) -> None:
        self.channel.send_frame(msgspec.msgpack.encode(message))

    async def _handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        if request.headers.get("Expect", "").lower() == "100-continue" and request.transport is not None:
            request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        is_download = request.method == "GET" and DOWNLOAD_PATTERN.fullmatch(request.path) is not None
        is_site_request = is_download or (request.method == "POST" and request.path in SITE_PATHS)
        try:
            if is_site_request:
                response = await self._serve_site(request, is_download=is_download)
            else:
                assert self._start is not None
                response = await forward_request(self._session, self._start.internal_port, request)
        except serving.REFUSED_ERRORS as error:
            response = serving.create_refusal(refusal := serving.describe_error(error))
            if is_site_request:
                self._send_message(RequestRefused(request.path, refusal))
        return await serving.send_response(request, response)

    async def _serve_site(self, request: web.BaseRequest, *, is_download: bool) -> web.StreamResponse:
        body = await serving.read_body(request)
        if not request.protocol.connected:
            raise ConnectionResetError("the client has closed its connection")
        message = SiteRequest(
            request_id=next(self._ids),
            connection_id=self._connection_ids.setdefault(request.protocol, next(self._ids)),
            path=request.path,
            protocol_version=serving.get_ascii_header(request, PROTOCOL_HEADER),
            caller_header=serving.get_ascii_header(request, CALLER_HEADER),
            signature_header=serving.get_ascii_header(request, SIGNATURE_HEADER),
            body=memoryview(body),
            is_resumed_download=is_download and serving.is_resumed_download(request),
            received_at=time.monotonic(),
        )
        self._send_message(msgspec.structs.replace(message, verified_key=self._find_signing_key(message)))
        future = self._responses[message.request_id] = asyncio.get_running_loop().create_future()
        try:
            answer: SiteResponse = await future
        finally:
            remainder = self._remainders.pop(message.request_id, None)
        if remainder is not None:
            return await _send_parts(request, answer.body, remainder)
        if is_download and answer.status == 200:
            return await self._send_artifact(request, answer)
        response = serving.create_encoded_response(answer.body, status=answer.status)
        if answer.closes_connection:
            response.force_close()
        return response

    def _find_signing_key(self, request: SiteRequest) -> bytes | None:
        assert self._start is not None
        with contextlib.suppress(MtfedError):
            if key := self._site_keys.get(parse_caller(request, CallerIdentity).site_id):
                verify_request(self._start.federation_id, request, key)
            return key
        return None

    async def _send_artifact(self, request: web.BaseRequest, answer: SiteResponse) -> web.StreamResponse:
        sizes: list[int] = []
        try:
            if answer.file_path is None:
                return await serving.send_bytes(request, answer.body, on_chunk=sizes.append)
            return await serving.send_file(request, Path(answer.file_path), on_chunk=sizes.append)
        finally:
            self._send_message(DownloadEnded(sum(sizes)))


async def _send_parts(
    request: web.BaseRequest, start: bytes, remainder: asyncio.Future[SiteResponse]
) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": CONTENT_TYPE})
    with contextlib.suppress(OSError):  # Includes the timeout.
        async with asyncio.timeout(serving.STALL_TIMEOUT_SECONDS):
            await response.prepare(request)
            await response.write(start)
            if (answer := await remainder).status == 200:
                await response.write_eof(answer.body)
                return response
    if request.transport is not None:
        request.transport.abort()
    return response
