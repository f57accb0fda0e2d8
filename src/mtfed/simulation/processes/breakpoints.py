"""Holding a child process at a named step while the simulator acts."""

import asyncio
import contextlib
import tempfile
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from mtfed.simulation.processes.control import Arrival, get_socket_path

Predicate = Callable[[Arrival], bool]


@dataclass(frozen=True)
class Hold:
    """A process that is blocked at a step."""

    arrival: Arrival
    _writer: asyncio.StreamWriter

    def release_process(self, *, fails_step: bool = False) -> None:
        """Let the process continue. Later calls do nothing."""
        if fails_step and not self._writer.is_closing():
            self._writer.write(b"!")
        self._writer.close()


class Breakpoints:
    def __init__(self, shared_directory: Path) -> None:
        self.shared_directory = shared_directory
        self._armed: dict[str, dict[asyncio.Future[Hold], Predicate]] = {}

    @contextlib.contextmanager
    def arm_breakpoint(self, step: str, predicate: Predicate) -> Iterator[asyncio.Future[Hold]]:
        """Yield a future of the first process that reaches `step` and satisfies `predicate`.

        That process stays blocked until `Hold.release_process` or the end of the `with` block.
        """
        future: asyncio.Future[Hold] = asyncio.get_running_loop().create_future()
        self._armed.setdefault(step, {})[future] = predicate
        (self.shared_directory / step).touch()
        try:
            yield future
        finally:
            self._disarm_breakpoint(step, future)
            if future.done() and not future.cancelled():
                future.result().release_process()

    def _disarm_breakpoint(self, step: str, future: asyncio.Future[Hold]) -> None:
        if self._armed[step].pop(future, None) is not None and not self._armed[step]:
            (self.shared_directory / step).unlink(missing_ok=True)

    async def handle_arrival(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        line = b""
        with contextlib.suppress(ConnectionError):
            line = await reader.readline()
        if line.endswith(b"\n"):
            arrival = msgspec.json.decode(line, type=Arrival)
            for future, predicate in self._armed[arrival.step].items():
                if not future.done() and predicate(arrival):
                    future.set_result(Hold(arrival, writer))
                    self._disarm_breakpoint(arrival.step, future)
                    return
        writer.close()


@contextlib.asynccontextmanager
async def serve_breakpoints() -> AsyncIterator[Breakpoints]:
    # The path of a Unix socket is limited to about 100 bytes, so it cannot be in the output directory.
    with tempfile.TemporaryDirectory(prefix="mtfed-") as name:
        breakpoints = Breakpoints(Path(name))
        socket_path = get_socket_path(breakpoints.shared_directory)
        server = await asyncio.start_unix_server(breakpoints.handle_arrival, socket_path, backlog=4096)
        with contextlib.closing(server):
            yield breakpoints
