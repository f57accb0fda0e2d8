"""Calls in job processes. In a thread, each of their system calls would take the GIL from the event loop."""

import asyncio
import itertools
import pickle
import socket
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, cast

from mtfed.coordinator.processes.channel import PING_FRAME, Channel, read_frame, write_frame
from mtfed.protocol.base import Buffer, T
from mtfed.protocol.errors import UnavailableError

COMPUTE_LOCK = threading.Lock()
"""A job holds it around its NumPy calls, and never around a write to the disk.

Each call releases the GIL, so two threads that compute at once take over twice the CPU time.
"""

_THREAD_COUNT = 8
"""In each process, so that waits for the disk overlap."""
_ID_SIZE = 8
_CONTEXT_ID = bytes(_ID_SIZE)


class JobLostError(UnavailableError):
    """The job's process has ended. The job may have run, in whole or in part."""


class _JobProcess:
    channel: Channel

    def __init__(self) -> None:
        self.context: object = None
        self.results: dict[bytes, asyncio.Future[memoryview]] = {}

    def receive_result(self, frame: Buffer) -> None:
        if not (result := self.results.pop(bytes(frame[:_ID_SIZE]))).cancelled():
            result.set_result(memoryview(frame)[_ID_SIZE:])


class JobPool:
    """Without processes, it calls the functions in threads."""

    def __init__(self) -> None:
        self._processes: list[_JobProcess] = []
        self._job_numbers = itertools.count(1)

    async def attach_process(self, connection: socket.socket) -> Channel:
        """Use the process that runs `serve_jobs` at the other end of `connection`."""
        self._processes.append(process := _JobProcess())
        process.channel = await Channel.open(connection, process.receive_result)
        return process.channel

    def detach_process(self, channel: Channel) -> None:
        """Fail the jobs of the closed `channel`, and send it no more."""
        (process,) = (item for item in self._processes if item.channel is channel)
        self._processes.remove(process)
        for result in (item for item in process.results.values() if not item.cancelled()):
            result.set_exception(JobLostError("a job process has ended"))

    async def run_job(self, function: Callable[..., T], *arguments: object, context: object) -> T:
        """Return `function(*arguments, context=context)`.

        The immutable `context` is sent to a process only if it is not the object that was sent last.
        """
        if not self._processes:
            return await asyncio.to_thread(function, *arguments, context=context)
        process = min(self._processes, key=lambda process: len(process.results))
        if context is not None and context is not process.context:
            process.channel.send_frame(_CONTEXT_ID, pickle.dumps(context))
            process.context = context
        job_id = next(self._job_numbers).to_bytes(_ID_SIZE)
        process.channel.send_frame(job_id, *_pickle_value((function, arguments, context is not None)))
        result = process.results[job_id] = asyncio.get_running_loop().create_future()
        value, error = pickle.loads(await result)
        if error is not None:
            raise error
        return cast(T, value)


def _pickle_value(value: object) -> list[Buffer]:
    """Return the parts of a frame. The bytes of a `pickle.PickleBuffer` in `value` are not copied."""
    buffers: list[pickle.PickleBuffer] = []
    pickled = pickle.dumps(value, protocol=5, buffer_callback=buffers.append)
    parts: list[Buffer] = []
    for part in (memoryview(pickled), *(buffer.raw() for buffer in buffers)):
        parts += (len(part).to_bytes(_ID_SIZE), part)
    return parts


def _unpickle_value(view: memoryview) -> Any:
    parts = []
    while view:
        end = _ID_SIZE + int.from_bytes(view[:_ID_SIZE])
        parts.append(view[_ID_SIZE:end])
        view = view[end:]
    return pickle.loads(parts[0], buffers=parts[1:])


def _pickle_error(error: Exception) -> bytes:
    """Every job needs an outcome, because its caller has no timeout."""
    try:
        return pickle.dumps((None, error))
    except Exception:
        return pickle.dumps((None, RuntimeError(repr(error))))


def serve_jobs(connection: socket.socket) -> None:
    """Run the jobs of a `JobPool` until `connection` closes."""
    lock, executor = threading.Lock(), ThreadPoolExecutor(_THREAD_COUNT)

    def run_job(frame: bytes, context: object) -> None:
        try:
            function, arguments, has_context = _unpickle_value(memoryview(frame)[_ID_SIZE:])
            outcome = pickle.dumps((function(*arguments, context=context if has_context else None), None))
        except Exception as error:
            outcome = _pickle_error(error)
        with lock:
            write_frame(connection, frame[:_ID_SIZE] + outcome)

    context: object = None
    with connection.makefile("rb") as file:
        while frame := read_frame(file):
            if frame == PING_FRAME:
                with lock:
                    write_frame(connection, frame)
            elif frame.startswith(_CONTEXT_ID):
                context = pickle.loads(frame[_ID_SIZE:])
            else:
                executor.submit(run_job, frame, context)
