"""The simulator's handles on a fork server and on its children."""

import asyncio
import collections
import contextlib
import os
import signal
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec
import psutil

from mtfed.protocol.base import Struct, encode
from mtfed.simulation.errors import SimulationError
from mtfed.simulation.processes import fork_server
from mtfed.simulation.processes.fork_server import Command, Exited, Started, signal_group

_LOG_TAIL_SIZE = 1500
_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "POLARS_MAX_THREADS": "1",
    "CUDA_VISIBLE_DEVICES": "",
    "OBJC_DISABLE_INITIALIZE_FORK_SAFETY": "YES",
    "PYTHONUNBUFFERED": "1",
}


def describe_log(path: Path) -> str:
    """Return the end of the log at `path`, for an error message."""
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - _LOG_TAIL_SIZE))
        return f"{path} ends with:\n{file.read().decode(errors='replace').rstrip()}"


class Launcher:
    """Starts a fork server on first use. Each of `module_names` defines `prepare_fork()`."""

    def __init__(self, module_names: Sequence[str], *, log_path: Path) -> None:
        self._module_names = module_names
        self._log_path = log_path
        self._lock = asyncio.Lock()
        self._server: asyncio.subprocess.Process | None = None
        self._reader: asyncio.Task[None] | None = None
        self._starts: collections.deque[asyncio.Future[tuple[int, asyncio.Future[Exited]]]]
        self._starts = collections.deque()
        self._exits: dict[int, asyncio.Future[Exited]] = {}

    async def start(self) -> asyncio.subprocess.Process:
        """Start the server unless it runs. It imports its modules in the background."""
        async with self._lock:
            if self._server is None:
                # A proxy in the user's environment cannot reach the cluster on loopback.
                inherited = {
                    name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
                }
                with self._log_path.open("ab") as log:
                    self._server = await asyncio.create_subprocess_exec(
                        *(sys.executable, "-m", fork_server.__name__, *self._module_names),
                        stdin=asyncio.subprocess.PIPE,
                        stdout=asyncio.subprocess.PIPE,
                        stderr=log,
                        env={**inherited, **_ENVIRONMENT, "PYTHONPATH": os.pathsep.join(sys.path)},
                        start_new_session=True,
                    )
                self._reader = asyncio.create_task(self._read_replies(self._server))
            return self._server

    async def fork_process(self, command: Command) -> tuple[int, asyncio.Future[Exited]]:
        """Return the child's process ID and a future of its exit."""
        server = await self.start()
        assert server.stdin is not None and self._reader is not None
        if self._reader.done():
            raise self._create_error()
        started = asyncio.get_running_loop().create_future()
        self._starts.append(started)
        server.stdin.write(msgspec.json.encode(command) + b"\n")
        result: tuple[int, asyncio.Future[Exited]] = await asyncio.shield(started)
        return result

    async def close(self) -> None:
        """Kill all children, and wait for the server to exit."""
        if self._server is not None:
            assert self._server.stdin is not None and self._reader is not None
            self._server.stdin.close()
            if not self._starts and not self._exits:
                signal_group(self._server.pid, signal.SIGKILL)  # It may still be importing.
            await self._reader
            await self._server.wait()

    async def _read_replies(self, server: asyncio.subprocess.Process) -> None:
        assert server.stdout is not None
        decoder = msgspec.json.Decoder(Started | Exited)
        async for line in server.stdout:
            reply = decoder.decode(line)
            if isinstance(reply, Exited):
                self._exits.pop(reply.pid).set_result(reply)
            else:
                self._exits[reply.pid] = asyncio.get_running_loop().create_future()
                self._starts.popleft().set_result((reply.pid, self._exits[reply.pid]))
        for started in self._starts:
            started.set_exception(self._create_error())
        for pid, exited in self._exits.items():
            if await server.wait() != 0:  # The server did not get to kill its children.
                signal_group(pid, signal.SIGKILL)
            exited.set_result(Exited(pid=pid, exit_code=-signal.SIGKILL, cpu_seconds=0.0))

    def _create_error(self) -> SimulationError:
        return SimulationError(f"the fork server exited; {describe_log(self._log_path)}")


class ChildProcess:
    """A process that can be killed and started again, together with its process group."""

    def __init__(self, launcher: Launcher, *, function: str, argument: Struct, log_path: Path) -> None:
        self._launcher = launcher
        self._command = Command(function=function, argument=encode(argument), log_path=str(log_path))
        self._exit: asyncio.Future[Exited] | None = None
        self._is_exit_expected = False
        self.log_path = log_path
        self.pid = 0
        self.is_paused = False
        self.exited_cpu_seconds = 0.0
        """The CPU time of the earlier runs."""

    @property
    def is_running(self) -> bool:
        return self._exit is not None and not self._exit.done() and not self._is_exit_expected

    @property
    def has_crashed(self) -> bool:
        """Whether the process exited without a call of `kill` or `stop`."""
        return self.exit_code is not None and not self._is_exit_expected

    @property
    def exit_code(self) -> int | None:
        return self._exit.result().exit_code if self._exit is not None and self._exit.done() else None

    async def start(self) -> None:
        assert not self.is_running
        self.pid, self._exit = await self._launcher.fork_process(self._command)
        self._is_exit_expected = self.is_paused = False
        self._exit.add_done_callback(self._add_cpu_time)

    async def wait(self) -> int:
        """Wait for the process to exit, and return its exit code."""
        assert self._exit is not None
        return (await asyncio.shield(self._exit)).exit_code

    async def kill(self) -> None:
        """Send SIGKILL to the group, and wait until none of its processes can write to the disk."""
        if self.is_running:
            members = self.list_processes()
            self._is_exit_expected = True
            signal_group(self.pid, signal.SIGKILL)
            await self.wait()
            for member in members:
                with contextlib.suppress(psutil.NoSuchProcess):
                    while member.status() != psutil.STATUS_ZOMBIE or member.num_threads() > 1:
                        await asyncio.sleep(0.01)

    async def stop(self) -> int:
        """Send SIGTERM, as a service manager would, and return the exit code."""
        if self.is_running:
            self._is_exit_expected = True
            with contextlib.suppress(ProcessLookupError):  # Its exit may not be reported yet.
                os.kill(self.pid, signal.SIGTERM)
        return await self.wait()

    def pause(self) -> None:
        self.is_paused = True
        signal_group(self.pid, signal.SIGSTOP)

    def resume(self) -> None:
        self.is_paused = False
        signal_group(self.pid, signal.SIGCONT)

    def list_processes(self) -> list[psutil.Process]:
        """Return the process followed by its descendants, or nothing if it does not run."""
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.is_running:
                process = psutil.Process(self.pid)
                return [process, *process.children(recursive=True)]
        return []

    def _add_cpu_time(self, exited: asyncio.Future[Exited]) -> None:
        self.exited_cpu_seconds += exited.result().cpu_seconds
