"""A thread pool that lasts for one call, so that a process can fork between calls."""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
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
