"""The callback through which a long operation reports its progress."""

from collections.abc import Callable

ProgressCallback = Callable[[str, int, int], None]
"""Receives a description, the completed count and the total count."""


def ignore_progress(description: str, completed: int, total: int) -> None:
    """The default `ProgressCallback`."""
