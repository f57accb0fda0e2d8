"""The callback through which a long operation reports its progress."""

import contextlib
import logging
import time
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from typing import TypeVar

_logger = logging.getLogger(__name__)
_Item = TypeVar("_Item")
_LOG_INTERVAL_SECONDS = 10.0
_QUIET_SECONDS = 1.0

ProgressCallback = Callable[[str, int, int], None]
"""Receives a description, the completed count and the total count."""


def ignore_progress(description: str, completed: int, total: int) -> None:
    """The default `ProgressCallback`."""


_callback: ContextVar[ProgressCallback | None] = ContextVar("progress_callback", default=None)
_observer: ContextVar[Callable[[], None]] = ContextVar("progress_observer", default=lambda: None)


@contextlib.contextmanager
def observe_progress(observe_item: Callable[[], None]) -> Iterator[None]:
    """Call `observe_item` after every item of `track_progress`."""
    token = _observer.set(observe_item)
    try:
        yield
    finally:
        _observer.reset(token)


@contextlib.contextmanager
def redirect_progress(report_progress: ProgressCallback) -> Iterator[None]:
    """Pass the progress of `track_progress` to `report_progress`, and not to the log."""
    token = _callback.set(report_progress)
    try:
        yield
    finally:
        _callback.reset(token)


def track_progress(
    description: str, items: Iterable[_Item], total: int, count_items: Callable[[_Item], int] = lambda _: 1
) -> Iterator[_Item]:
    """Yield `items`, and report their progress if they take long."""
    report_progress, completed = _callback.get(), 0
    next_time = time.monotonic() + (_QUIET_SECONDS if report_progress else _LOG_INTERVAL_SECONDS)
    for item in items:
        yield item
        completed += count_items(item)
        _observer.get()()
        if time.monotonic() >= next_time and report_progress:
            report_progress(description, completed, total)
        elif time.monotonic() >= next_time:
            _logger.info("%s: %d%%", description, 100 * completed // max(total, 1))
            next_time = time.monotonic() + _LOG_INTERVAL_SECONDS
