"""A replica's frontends and job processes, from their start to the loss of one."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import dataclass
from typing import NoReturn

import uvloop

from mtfed.coordinator.api.dispatch import Frontends
from mtfed.coordinator.api.frontend import run_frontend
from mtfed.coordinator.processes.channel import Channel
from mtfed.coordinator.processes.forking import fork_children
from mtfed.coordinator.processes.jobs import JobPool, serve_jobs
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.errors import MtfedError
from mtfed.runtime.concurrency import cancel_tasks

_MAXIMUM_PROCESS_COUNT = 4
"""Of each kind. The main process cannot keep more of them busy."""
_PING_INTERVAL_SECONDS = 2.0
_PING_COUNT_LIMIT = 6
"""Pings are counted in place of seconds, so that a pause of the whole replica loses no worker."""


@dataclass(frozen=True)
class WorkerSockets:
    frontends: Sequence[socket.socket]
    jobs: Sequence[socket.socket]


@dataclass(frozen=True)
class Workers:
    frontends: Frontends
    jobs: JobPool


@contextlib.contextmanager
def fork_workers(
    paths: ReplicaPaths, listeners: Sequence[socket.socket], *, cpu_count: int
) -> Iterator[WorkerSockets]:
    """Enter it before any thread starts."""

    def serve_listeners(connection: socket.socket) -> None:
        uvloop.run(run_frontend(paths, listeners, connection))

    count = min(max(cpu_count // 2, 1), _MAXIMUM_PROCESS_COUNT)
    with fork_children([serve_listeners] * count + [serve_jobs] * count) as connections:
        yield WorkerSockets(frontends=connections[:count], jobs=connections[count:])


@contextlib.asynccontextmanager
async def attach_workers(
    paths: ReplicaPaths, listeners: Sequence[socket.socket], sockets: WorkerSockets | None
) -> AsyncIterator[Workers]:
    """End the block with an error if a worker is lost. Without `sockets`, the workers run in this process."""
    workers = Workers(Frontends(listeners), JobPool())
    async with asyncio.TaskGroup() as group:
        tasks = []
        if sockets is None:
            connection, frontend_connection = socket.socketpair()
            tasks.append(group.create_task(run_frontend(paths, listeners, frontend_connection)))
            sockets = WorkerSockets(frontends=[connection], jobs=[])
        channels = [
            *await workers.frontends.attach_processes(sockets.frontends),
            *await workers.jobs.attach_processes(sockets.jobs),
        ]
        tasks += [group.create_task(_fail_when_lost(channel)) for channel in channels]
        try:
            yield workers
        finally:
            for channel in channels:
                channel.close()
            await cancel_tasks(tasks)


async def _fail_when_lost(channel: Channel) -> NoReturn:
    """A process that has threads cannot fork a replacement, so its service manager must restart it."""
    while channel.unanswered_ping_count < _PING_COUNT_LIMIT:
        channel.send_ping()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(channel.is_closed.wait(), _PING_INTERVAL_SECONDS)
            raise MtfedError("a worker process has exited; the system log says whether it ran out of memory")
    raise MtfedError(
        f"a worker process has not answered for {_PING_COUNT_LIMIT * _PING_INTERVAL_SECONDS:g} s"
    )
