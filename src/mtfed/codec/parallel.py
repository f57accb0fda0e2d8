"""A thread pool that lasts for one call, so that a process can fork between calls."""

import contextlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Protocol, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


class MapFunction(Protocol):
    def __call__(self, function: Callable[[Item], Result], items: Iterable[Item], /) -> Iterator[Result]: ...


@contextlib.contextmanager
def open_thread_pool(thread_count: int, task_count: int) -> Iterator[MapFunction]:
    """Yield an ordered `map`. Its work is complete only once its results have been consumed."""
    if min(thread_count, task_count) <= 1:
        yield map
    else:
        with ThreadPoolExecutor(min(thread_count, task_count), thread_name_prefix="codec") as executor:
            yield executor.map


def run_tasks(function: Callable[[Item], None], items: Sequence[Item], *, thread_count: int) -> None:
    """Call `function` for each of `items`, and return once all calls have ended."""
    with open_thread_pool(thread_count, len(items)) as map_tasks:
        list(map_tasks(function, items))


def map_ahead(
    function: Callable[[Item], Result], items: Iterable[Item], *, thread_count: int
) -> Iterator[Result]:
    """A lazy, ordered `map` that computes at most `thread_count` results in advance."""
    if thread_count <= 1:
        yield from map(function, items)
        return
    with ThreadPoolExecutor(thread_count, thread_name_prefix="codec") as executor:
        futures: deque[Future[Result]] = deque()
        for item in items:
            futures.append(executor.submit(function, item))
            if len(futures) > thread_count:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
