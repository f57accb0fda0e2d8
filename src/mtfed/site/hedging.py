"""Hedged requests, for a gateway that keeps forwarding some requests to a silent replica."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Coroutine

from mtfed.protocol.base import T
from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.concurrency import cancel_tasks

_ACTIVE_SECONDS = 120.0
_MARGIN_SECONDS = 1.0
_MAXIMUM_COPY_COUNT = 4
_LATENCY_DECAY = 0.8


class RequestHedger:
    """Repeats overdue requests, but only for `_ACTIVE_SECONDS` after a request was lost."""

    def __init__(self) -> None:
        self._active_until = -math.inf
        self._download_latency_seconds = 0.0

    @property
    def is_active(self) -> bool:
        return time.monotonic() < self._active_until

    def record_download_latency(self, seconds: float) -> None:
        """Record the time until a response began. A gateway that buffers it needs the whole transfer's."""
        self._download_latency_seconds = max(seconds, _LATENCY_DECAY * self._download_latency_seconds)

    def record_loss(self) -> None:
        self._active_until = time.monotonic() + _ACTIVE_SECONDS

    async def send_request(
        self, send_copy: Callable[[], Coroutine[None, None, T]], *, expected_seconds: float
    ) -> T:
        """Return the first response to the idempotent `send_copy`. It is unavailable if all copies are."""
        if not self.is_active:
            return await send_copy()
        copies: list[asyncio.Task[T]] = []
        try:
            while True:
                interval_seconds = None
                if len(copies) < _MAXIMUM_COPY_COUNT:
                    copies.append(asyncio.create_task(send_copy()))
                    interval_seconds = expected_seconds + _MARGIN_SECONDS
                finished, pending = await asyncio.wait(
                    [copy for copy in copies if not copy.done()],
                    timeout=interval_seconds,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for copy in finished:
                    if not isinstance(copy.exception(), UnavailableError):
                        if copy is not copies[0]:
                            self.record_loss()
                        return copy.result()
                if not pending:
                    return copies[-1].result()
        finally:
            await cancel_tasks(copies)

    async def resume_download(self, download: Callable[[float], Awaitable[T]], timeout_seconds: float) -> T:
        """Await `download(timeout_seconds)`. Copies would write one file, so early ones time out instead."""
        for _ in range(_MAXIMUM_COPY_COUNT - 1 if self.is_active else 0):
            with contextlib.suppress(UnavailableError):
                # The next segment can be twice as large.
                return await download(_MARGIN_SECONDS + 2 * self._download_latency_seconds)
        return await download(timeout_seconds)
