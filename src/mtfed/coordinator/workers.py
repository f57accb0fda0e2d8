"""A replica's frontends and job processes, from their start to the loss of one."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import NoReturn

import uvloop

from mtfed.coordinator.api.dispatch import Frontends
from mtfed.coordinator.api.frontend import run_frontend
from mtfed.coordinator.processes.channel import Channel
from mtfed.coordinator.processes.forking import Child, fork_children
from mtfed.coordinator.processes.jobs import JobPool, serve_jobs
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.errors import MtfedError
from mtfed.runtime.concurrency import cancel_tasks

_MAXIMUM_PROCESS_COUNT = 4
"""Of each kind. The main process cannot keep more of them busy."""
_PING_INTERVAL_SECONDS = 2.0
_PING_COUNT_LIMIT = 6
"""Pings are counted in place of seconds, so that a pause of the whole replica loses no worker."""

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class WorkerSockets:
    frontends: Sequence[Child]
    jobs: Sequence[Child]


@dataclass
class Workers:
    frontends: Frontends
    jobs: JobPool
    is_replica_needed: Callable[[], Awaitable[bool]] | None = None
    """Whether an exit of the replica would halt the cluster until another replica returns."""


@contextlib.contextmanager
def fork_workers(
    paths: ReplicaPaths, listeners: Sequence[socket.socket], *, cpu_count: int
) -> Iterator[WorkerSockets]:
    """Enter it before any thread starts."""

    def serve_listeners(connection: socket.socket) -> None:
        uvloop.run(run_frontend(paths, listeners, connection))

    count = min(max(cpu_count // 2, 1), _MAXIMUM_PROCESS_COUNT)
    with fork_children([serve_listeners] * count + [serve_jobs] * count) as children:
        yield WorkerSockets(frontends=children[:count], jobs=children[count:])


@contextlib.asynccontextmanager
async def attach_workers(
    paths: ReplicaPaths, listeners: Sequence[socket.socket], sockets: WorkerSockets | None
) -> AsyncIterator[Workers]:
    """End the block with an error if a worker is lost. Without `sockets`, the workers run in this process."""
    workers = Workers(Frontends(listeners), JobPool())
    channels: list[Channel] = []
    tasks: list[asyncio.Task[None]] = []

    async def ensure_frontend() -> None:
        if not workers.frontends.has_process:
            connection, frontend_connection = socket.socketpair()
            tasks.append(group.create_task(run_frontend(paths, listeners, frontend_connection)))
            channels.append(await workers.frontends.attach_process(connection))

    async def fail_when_lost(pool: Frontends | JobPool, channel: Channel, pid: int) -> NoReturn:
        """A process that has threads cannot fork a replacement, so its service manager must restart it."""
        cause = await _wait_for_loss(channel)
        if workers.is_replica_needed and await workers.is_replica_needed():
            _logger.error("%s. The replica continues without it until the others have a quorum", cause)
            os.kill(pid, signal.SIGKILL)
            channel.close()
            pool.detach_process(channel)
            await ensure_frontend()
            while await workers.is_replica_needed():
                await asyncio.sleep(_PING_INTERVAL_SECONDS)
        raise MtfedError(cause)

    async def attach_children(pool: Frontends | JobPool, children: Sequence[Child]) -> None:
        for child in children:
            channels.append(channel := await pool.attach_process(child.connection))
            tasks.append(group.create_task(fail_when_lost(pool, channel, child.pid)))

    async with asyncio.TaskGroup() as group:
        try:
            if sockets is not None:
                await attach_children(workers.frontends, sockets.frontends)
                await attach_children(workers.jobs, sockets.jobs)
            await ensure_frontend()
            yield workers
        finally:
            for channel in channels:
                channel.close()
            await cancel_tasks(tasks)


async def _wait_for_loss(channel: Channel) -> str:
    """Return its description."""
    while channel.unanswered_ping_count < _PING_COUNT_LIMIT:
        channel.send_ping()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(channel.is_closed.wait(), _PING_INTERVAL_SECONDS)
            return "a worker process has exited; the system log says whether it ran out of memory"
    return f"a worker process has not answered for {_PING_COUNT_LIMIT * _PING_INTERVAL_SECONDS:g} s"
