"""A site or replica process, which is measured and restarted as by a service manager."""

import asyncio
import contextlib
import json
import os
import signal
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path

import msgspec
import psutil

from benchmarks.speed.cluster import ResourceMonitor
from benchmarks.time_to_target.plan import CrashPoint
from benchmarks.time_to_target.records import MemberRecord
from mtfed.protocol.base import T
from mtfed.simulation.errors import SimulationError
from mtfed.simulation.load_generator.records import Event
from mtfed.simulation.processes.launcher import describe_log

SAMPLE_INTERVAL_SECONDS = 0.1


@contextlib.asynccontextmanager
async def run_in_background(*functions: Callable[[], Awaitable[None]]) -> AsyncIterator[None]:
    """An exception in one of `functions` cancels the block."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(function()) for function in functions]
        yield
        for task in tasks:
            task.cancel()


async def append_samples(samples: list[tuple[float, T]], measure_value: Callable[[], Awaitable[T]]) -> None:
    while True:
        samples.append((round(time.time(), 3), await measure_value()))
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)


class MemberProcess:
    def __init__(
        self,
        name: str,
        arguments: Sequence[str | Path],
        *,
        directory: Path,
        crash_points: Sequence[CrashPoint],
        restart_seconds: float,
    ) -> None:
        self._name = name
        self._arguments = arguments
        self._events_path, self._log_path = directory / "events.jsonl", directory / "process.log"
        self._crash_points = set(crash_points)
        self._restart_seconds = restart_seconds
        self._process: asyncio.subprocess.Process | None = None
        self._monitor = ResourceMonitor({name: self._list_processes})
        self._crashes: list[Event] = []
        self._cpu_samples: list[tuple[float, float]] = []
        self._disk_samples: list[tuple[float, float]] = []
        self._events_path.touch()

    def run_process(self) -> contextlib.AbstractAsyncContextManager[None]:
        return run_in_background(
            self._supervise_process,
            self._monitor.run,
            lambda: append_samples(self._cpu_samples, self._get_cpu_seconds),
            lambda: append_samples(self._disk_samples, self._estimate_disk_seconds),
        )

    def read_events(self) -> list[Event]:
        return msgspec.json.Decoder(Event).decode_lines(self._events_path.read_bytes().rpartition(b"\n")[0])

    def create_record(self) -> MemberRecord:
        return MemberRecord(
            name=self._name,
            events=self.read_events(),
            crashes=self._crashes,
            cpu_samples=self._cpu_samples,
            disk_samples=self._disk_samples,
            peak_resident_bytes=self._monitor.peak_resident_bytes[self._name],
        )

    async def _supervise_process(self) -> None:
        """Raise `SimulationError` at an exit that is not one of the crash points."""
        while True:
            command = [sys.executable, "-m", "benchmarks.time_to_target.member_main", self._name]
            command += [self._events_path, json.dumps(list(self._crash_points)), *self._arguments]
            self._process = await asyncio.create_subprocess_exec(
                *command, stderr=(log := self._log_path.open("ab")), process_group=0
            )
            log.close()
            try:
                exit_status = await self._process.wait()
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(self._process.pid, signal.SIGKILL)
                await self._process.wait()
            events = {(event.step, event.round_number): event for event in self.read_events()}
            if not (reached_points := self._crash_points & events.keys()):
                raise SimulationError(
                    f"{self._name} exited with status {exit_status}; {describe_log(self._log_path)}"
                )
            self._crash_points -= reached_points
            self._crashes += [events[point] for point in reached_points]
            await asyncio.sleep(self._restart_seconds)

    def _list_processes(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            if self._process is not None:
                process = psutil.Process(self._process.pid)
                return [process, *process.children()]
        return []

    async def _get_cpu_seconds(self) -> float:
        return round(self._monitor.get_cpu_seconds().get(self._name, 0.0), 2)

    async def _estimate_disk_seconds(self) -> float:
        """Count the time since the last sample if a thread is in the state D now."""
        if not self._disk_samples or self._process is None:
            return 0.0
        last_time, seconds = self._disk_samples[-1]
        with contextlib.suppress(OSError):  # A thread has exited.
            paths = Path(f"/proc/{self._process.pid}/task").glob("*/stat")
            if any(path.read_bytes().rpartition(b") ")[2].startswith(b"D") for path in paths):
                return round(seconds + time.time() - last_time, 3)
        return seconds
