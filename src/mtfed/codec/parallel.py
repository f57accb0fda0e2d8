"""A thread pool that lasts for one call, so that a process can fork between calls."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def run_tasks(
    function: Callable[[Item], Result], items: Sequence[Item], *, thread_count: int
) -> list[Result]:
    """Call `function` for each of `items`, and return the results in order once all calls have ended."""
    if min(thread_count, len(items)) <= 1:
        return list(map(function, items))
    with ThreadPoolExecutor(min(thread_count, len(items)), thread_name_prefix="codec") as executor:
        return list(executor.map(function, items))
