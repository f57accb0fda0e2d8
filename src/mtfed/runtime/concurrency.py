"""Running, bounding and cancelling concurrent work."""

import asyncio
import logging
import os
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Collection, Coroutine, Iterable
from typing import Any, TypeVar

_CONCURRENT_CALL_COUNT = 8
_logger = logging.getLogger(__name__)

T = TypeVar("T")
ResultT = TypeVar("ResultT")


def count_usable_cpus() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def create_shared_task(coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Start a task that can outlive its waiters. If none retrieves its exception, that is not logged."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    return task


def create_background_task(coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Start a task whose result nobody awaits. Its exception is logged when it occurs."""

    def log_exception(task: asyncio.Task[T]) -> None:
        if not task.cancelled() and (error := task.exception()) is not None:
            _logger.error("a background task has failed", exc_info=error)

    task = asyncio.create_task(coroutine)
    task.add_done_callback(log_exception)
    return task


async def cancel_tasks(tasks: Collection[asyncio.Future[Any]]) -> None:
    """Log each error other than `OSError` and this package's, as the caller may not have retrieved it."""
    for task in tasks:
        task.cancel()
    for result in await asyncio.gather(*tasks, return_exceptions=True):
        is_expected = isinstance(result, OSError) or type(result).__module__.startswith("mtfed.")
        if isinstance(result, Exception) and not is_expected:
            _logger.error("a task had failed before it was cancelled", exc_info=result)


async def run_concurrently(awaitables: Iterable[Awaitable[Any]]) -> None:
    """Await all. The first exception cancels the rest and, unlike in a `TaskGroup`, is raised as it is."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        await asyncio.gather(*tasks)
    finally:
        await cancel_tasks([task for task in tasks if not task.done()])


async def call_in_threads(function: Callable[[T], object], items: Iterable[T]) -> None:
    """Call `function` for every item, so that their flushes overlap. Then raise the first exception."""
    calls = (asyncio.to_thread(function, item) for item in items)
    for result in await asyncio.gather(*calls, return_exceptions=True):
        if isinstance(result, BaseException):
            raise result


async def map_concurrently(
    function: Callable[[T], Awaitable[ResultT]], items: Iterable[T]
) -> AsyncGenerator[ResultT, None]:
    """Yield the results in order, with up to `_CONCURRENT_CALL_COUNT` calls in flight."""
    pending: deque[asyncio.Future[ResultT]] = deque()
    try:
        for item in items:
            pending.append(asyncio.ensure_future(function(item)))
            if len(pending) == _CONCURRENT_CALL_COUNT:
                yield await pending.popleft()
        while pending:
            yield await pending.popleft()
    except Exception:
        # Cancelling a call would not stop its thread, which could then write during the caller's cleanup.
        await asyncio.gather(*pending, return_exceptions=True)
        raise
    finally:
        await cancel_tasks(pending)
