"""The one thread on which a site loads data, trains, encodes and applies steps."""

import asyncio
import functools
import os
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from mtfed.protocol.base import T

_cpu_clocks: dict[int, int] = {}
"""The thread's clock ID, by process ID."""


async def run_computation(function: Callable[[], T]) -> T:
    """Like `asyncio.to_thread`, but always on the same thread.

    Each thread that trains keeps its own malloc arena and its own OpenMP pool.
    """
    return await asyncio.get_running_loop().run_in_executor(_get_executor(os.getpid()), function)


def measure_cpu_seconds() -> tuple[float, float]:
    """Return the CPU time of that thread, and that of all threads but the caller's, such as its pools."""
    clock = _cpu_clocks.get(os.getpid())
    return 0.0 if clock is None else time.clock_gettime(clock), time.process_time() - time.thread_time()


def _register_cpu_clock() -> None:
    if sys.platform == "linux":
        _cpu_clocks[os.getpid()] = time.pthread_getcpuclockid(threading.get_ident())


@functools.cache
def _get_executor(process_id: int) -> ThreadPoolExecutor:
    """Cached by `process_id`, because a forked process does not inherit the thread."""
    return ThreadPoolExecutor(1, thread_name_prefix=f"compute-{process_id}", initializer=_register_cpu_clock)
