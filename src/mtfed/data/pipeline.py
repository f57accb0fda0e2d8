"""Overlapping the stages of a pass over frames. With one thread for Polars, they run in turn."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import polars as pl

from mtfed.protocol.base import T

_MAXIMUM_THREAD_COUNT = 8
_Result = TypeVar("_Result")


def count_threads() -> int:
    """Return how many files to read or write at a time."""
    return min(pl.thread_pool_size(), _MAXIMUM_THREAD_COUNT)


def map_ahead(function: Callable[[T], _Result], items: Sequence[T]) -> Iterator[_Result]:
    """Like `map`, with the next results of many `items` computed on other threads."""
    if len(items) < 8 or (thread_count := min(count_threads(), len(items) // 4)) < 2:
        yield from map(function, items)
        return
    with ThreadPoolExecutor(thread_count) as executor:
        futures = deque[Future[_Result]]()
        for item in items:
            futures.append(executor.submit(function, item))
            if len(futures) > 2 * thread_count:
                yield futures.popleft().result()
        yield from (future.result() for future in futures)


def iterate_ahead(frames: Iterator[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    """Read the next frame while the caller works on this one."""
    if pl.thread_pool_size() == 1:
        yield from frames
        return
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(next, frames, None)
        while (frame := future.result()) is not None:
            future = executor.submit(next, frames, None)
            yield frame


def consume_items(items: Iterable[T], consumers: Sequence[Callable[[T], object]]) -> None:
    """Pass each item to all `consumers` while the next is produced. Each gets them in order."""
    with ThreadPoolExecutor(min(len(consumers), pl.thread_pool_size())) as executor:
        futures: list[Future[object]] = []
        for item in items:
            for future in futures:
                future.result()
            if pl.thread_pool_size() > 1:
                futures = [executor.submit(consume, item) for consume in consumers]
            else:
                for consume in consumers:
                    consume(item)
        for future in futures:
            future.result()
