"""Length-prefixed frames on one end of a socket pair."""

import asyncio
import socket
from collections.abc import Callable
from typing import BinaryIO, Self, cast

from mtfed.protocol.base import Buffer

PING_FRAME = b"\0"
"""A child process sends it back."""

_PREFIX_SIZE = 8
_MAXIMUM_COPIED_SIZE = 32 * 1024
"""A view of a shorter frame, such as a poll that is held for long, would keep the other frames in memory."""


class Channel(asyncio.Protocol):
    """The frames of one iteration of the event loop share a system call."""

    _transport: asyncio.Transport

    def __init__(self, on_frame: Callable[[Buffer], None]) -> None:
        self._on_frame = on_frame
        self._chunks: list[Buffer] = []
        self._missing_size = _PREFIX_SIZE
        """What `_chunks` lack of a frame, or of its prefix."""
        self._unsent: list[Buffer] = []
        self.is_closed = asyncio.Event()
        self.echoes_pings = False
        self.unanswered_ping_count = 0
        """Any data counts as an answer."""

    @classmethod
    async def open(cls, connection: socket.socket, on_frame: Callable[[Buffer], None]) -> Self:
        loop = asyncio.get_running_loop()
        return (await loop.create_unix_connection(lambda: cls(on_frame), sock=connection))[1]

    def close(self) -> None:
        self._transport.abort()

    def send_frame(self, *parts: Buffer) -> None:
        """Send the concatenation of `parts`."""
        if not self._unsent:
            asyncio.get_running_loop().call_soon(self._flush_frames)
        self._unsent += (sum(map(len, parts)).to_bytes(_PREFIX_SIZE), *parts)

    def send_ping(self) -> None:
        self.unanswered_ping_count += 1
        self.send_frame(PING_FRAME)

    def _flush_frames(self) -> None:
        parts, self._unsent = self._unsent, []
        if not self._transport.is_closing():
            self._transport.writelines(parts)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, _: Exception | None) -> None:
        self.is_closed.set()

    def data_received(self, data: bytes) -> None:
        self.unanswered_ping_count = 0
        self._chunks.append(data)
        self._missing_size -= len(data)
        if self._missing_size > 0:
            return
        view = memoryview(b"".join(self._chunks))
        while (end := _PREFIX_SIZE + int.from_bytes(view[:_PREFIX_SIZE])) <= len(view):
            frame, view = view[_PREFIX_SIZE:end], view[end:]
            if frame != PING_FRAME:
                self._on_frame(frame if len(frame) > _MAXIMUM_COPIED_SIZE else bytes(frame))
            elif self.echoes_pings:
                self.send_frame(PING_FRAME)
        self._chunks = [view] if view else []
        self._missing_size = (end if len(view) >= _PREFIX_SIZE else _PREFIX_SIZE) - len(view)


def read_frame(file: BinaryIO) -> bytes:
    """Block until a frame has arrived. Return no bytes at the end of the stream."""
    return file.read(int.from_bytes(file.read(_PREFIX_SIZE)))


def write_frame(connection: socket.socket, frame: bytes) -> None:
    connection.sendall(len(frame).to_bytes(_PREFIX_SIZE) + frame)
