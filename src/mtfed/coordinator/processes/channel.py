"""Length-prefixed frames on one end of a socket pair."""

import asyncio
import socket
from collections.abc import Callable
from typing import BinaryIO, Self, cast

_PREFIX_SIZE = 8


class Channel(asyncio.Protocol):
    """The frames of one iteration of the event loop share a system call."""

    _transport: asyncio.Transport

    def __init__(self, on_frame: Callable[[bytes], None]) -> None:
        self._on_frame = on_frame
        self._received = bytearray()
        self._unsent: list[bytes] = []
        self.is_closed = asyncio.Event()

    @classmethod
    async def open(cls, connection: socket.socket, on_frame: Callable[[bytes], None]) -> Self:
        loop = asyncio.get_running_loop()
        return (await loop.create_unix_connection(lambda: cls(on_frame), sock=connection))[1]

    def close(self) -> None:
        self._transport.abort()

    def send_frame(self, *parts: bytes) -> None:
        """Send the concatenation of `parts`."""
        if not self._unsent:
            asyncio.get_running_loop().call_soon(self._flush_frames)
        self._unsent += (sum(map(len, parts)).to_bytes(_PREFIX_SIZE), *parts)

    def _flush_frames(self) -> None:
        parts, self._unsent = self._unsent, []
        if not self._transport.is_closing():
            self._transport.writelines(parts)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, _: Exception | None) -> None:
        self.is_closed.set()

    def data_received(self, data: bytes) -> None:
        self._received += data
        offset = 0
        with memoryview(self._received) as view:
            while (start := offset + _PREFIX_SIZE) + int.from_bytes(view[offset:start]) <= len(view):
                offset = start + int.from_bytes(view[offset:start])
                self._on_frame(bytes(view[start:offset]))
        del self._received[:offset]


def read_frame(file: BinaryIO) -> bytes:
    """Block until a frame has arrived. Return no bytes at the end of the stream."""
    return file.read(int.from_bytes(file.read(_PREFIX_SIZE)))


def write_frame(connection: socket.socket, frame: bytes) -> None:
    connection.sendall(len(frame).to_bytes(_PREFIX_SIZE) + frame)
