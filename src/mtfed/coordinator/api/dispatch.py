"""The main process's side of its frontends: it runs their site requests, and tracks their connections."""

import asyncio
import contextlib
import functools
import itertools
import logging
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from mtfed.coordinator.api import serving
from mtfed.coordinator.api.frontend_messages import (
    DOWNLOAD_PATTERN,
    ConnectionClosed,
    DownloadEnded,
    FrontendMessage,
    MainMessage,
    Ping,
    Pong,
    RequestRefused,
    SiteRequest,
    SiteResponse,
    Start,
    Stop,
)
from mtfed.coordinator.api.listeners import start_listening
from mtfed.coordinator.processes.channel import Channel
from mtfed.protocol.base import Buffer, encode
from mtfed.protocol.site_api import DOWNLOAD_PATH
from mtfed.runtime.concurrency import cancel_tasks

_decoder = msgspec.msgpack.Decoder(FrontendMessage)
_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Connection:
    connected: bool = True


@dataclass(frozen=True)
class PartialBody:
    """A body whose `start` is sent while `create_remainder` runs."""

    start: bytes
    create_remainder: Callable[[], Awaitable[bytes]]


ResponseBody = bytes | Path | PartialBody
"""A path is that of the file that has the body."""


@dataclass(frozen=True)
class SiteService:
    handle_request: Callable[[SiteRequest, Connection], Awaitable[ResponseBody]]
    outcomes: serving.RequestOutcomes
    count_download: Callable[[int], None]


class Frontends:
    def __init__(self, listeners: Sequence[socket.socket]) -> None:
        self._listeners = listeners
        self._channels: dict[int, Channel] = {}
        self._indexes = itertools.count()
        self._connections: dict[tuple[int, int], Connection] = {}
        self._service: SiteService | None = None
        self._requests: set[asyncio.Task[None]] = set()
        self._start: Start | None = None
        self._ping_times: dict[int, float] = {}
        """By frontend, for the pings that have no answer yet."""
        self._backlog_seconds: dict[int, float] = {}

    @property
    def has_process(self) -> bool:
        return bool(self._channels)

    async def attach_process(self, connection: socket.socket) -> Channel:
        """Use the process that runs `run_frontend` at the other end of `connection`."""
        index = next(self._indexes)
        self._channels[index] = await Channel.open(connection, functools.partial(self._receive_frame, index))
        self.reload_certificate()
        return self._channels[index]

    def detach_process(self, channel: Channel) -> None:
        """Forget the closed `channel` and its connections."""
        (index,) = (index for index, item in self._channels.items() if item is channel)
        for table in (self._channels, self._ping_times, self._backlog_seconds):
            table.pop(index, None)
        for key in [key for key in self._connections if key[0] == index]:
            self._connections.pop(key).connected = False

    @contextlib.asynccontextmanager
    async def serve_api(self, service: SiteService, start: Start) -> AsyncIterator[None]:
        start_listening(self._listeners)
        self._service, self._start = service, start
        self.reload_certificate()
        try:
            yield
        finally:
            self._service = self._start = None
            self.broadcast_message(Stop())
            await cancel_tasks(list(self._requests))

    def reload_certificate(self) -> None:
        if self._start is not None:
            self.broadcast_message(self._start)

    def probe_delay(self) -> float:
        """Return how late the slowest frontend was since the last call, and ping them for the next one."""
        now = time.monotonic()
        seconds = max(
            [0.0, *self._backlog_seconds.values(), *(now - sent_at for sent_at in self._ping_times.values())]
        )
        for index, channel in self._channels.items():
            if index not in self._ping_times:
                self._ping_times[index] = now
                channel.send_frame(msgspec.msgpack.encode(Ping()))
        return seconds

    def broadcast_message(self, message: MainMessage) -> None:
        frame = msgspec.msgpack.encode(message)
        for channel in self._channels.values():
            channel.send_frame(frame)

    def _receive_frame(self, index: int, frame: Buffer) -> None:
        match message := _decoder.decode(frame):
            case ConnectionClosed():
                self._connections.pop((index, message.connection_id), Connection()).connected = False
            case Pong():
                del self._ping_times[index]
                self._backlog_seconds[index] = message.backlog_seconds
            case DownloadEnded() if self._service:
                self._service.count_download(message.sent_size)
            case RequestRefused() if self._service:
                self._service.outcomes.record_refusal(_get_route(message.path), message.refusal)
            case SiteRequest() if self._service:
                connection = self._connections.setdefault((index, message.connection_id), Connection())
                task = asyncio.create_task(
                    _answer_request(self._service, self._channels[index], message, connection)
                )
                self._requests.add(task)
                task.add_done_callback(self._requests.discard)


def _get_route(path: str) -> str:
    return DOWNLOAD_PATH if DOWNLOAD_PATTERN.fullmatch(path) else path


async def _answer_request(
    service: SiteService, channel: Channel, request: SiteRequest, connection: Connection
) -> None:
    route = _get_route(request.path)
    try:
        result = await service.handle_request(request, connection)
        if isinstance(result, PartialBody):
            start = SiteResponse(request.request_id, body=result.start, is_partial=True)
            channel.send_frame(msgspec.msgpack.encode(start))
            result = await result.create_remainder()
    except serving.REFUSED_ERRORS as error:
        refusal = serving.describe_error(error)
        closes_connection = service.outcomes.record_refusal(route, refusal)
        response = SiteResponse(
            request.request_id, refusal.code.http_status, encode(refusal), None, closes_connection
        )
    except Exception:
        _logger.exception("cannot answer a request to %s", route)
        service.outcomes.record_failure(route)
        response = SiteResponse(request.request_id, 500)
    else:
        service.outcomes.record_success(route)
        if isinstance(result, Path):
            response = SiteResponse(request.request_id, file_path=str(result))
        else:
            response = SiteResponse(request.request_id, body=result)
    channel.send_frame(msgspec.msgpack.encode(response))
