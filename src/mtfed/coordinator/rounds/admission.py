"""Admission control: an overload makes the sites' requests wait, and delays nothing else."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterator

from mtfed.runtime.signals import Signal

_TIMEOUT_FACTOR = 4
_TIMEOUT_LIFETIME_SECONDS = 120.0
_DELIVERY_TIMEOUT_SECONDS = 2.0


class AdmissionQueue:
    """Bounds the requests that start or resume in one iteration of the event loop.

    Short requests have a queue of their own, because a site awaits a slow upload while they are answered.
    """

    def __init__(self, *, turns_per_iteration: int = 8) -> None:
        """The limit is for each queue. Every step of a transaction or a peer's request takes an iteration."""
        self._turns_per_iteration = turns_per_iteration
        self._queues = (
            deque[tuple[float, asyncio.Future[None]]](),
            deque[tuple[float, asyncio.Future[None]]](),
        )
        self._is_scheduled = False
        self._delivery_count = 0
        self._deliveries_ended = Signal()
        self.site_timeout = SiteTimeout()

    async def wait_for_turn(self, *, is_upload: bool = False) -> None:
        loop = asyncio.get_running_loop()
        self._queues[is_upload].append((time.monotonic(), turn := loop.create_future()))
        if not self._is_scheduled:
            self._is_scheduled = True
            loop.call_soon(self._grant_turns)
        await turn

    @contextlib.contextmanager
    def track_delivery(self) -> Iterator[None]:
        """Enclose the creation of a response to a poll that has waited for a commit."""
        self._delivery_count += 1
        try:
            yield
        finally:
            self._delivery_count -= 1
            if not self._delivery_count:
                self._deliveries_ended.notify_waiters()

    async def wait_for_deliveries(self) -> None:
        """Let the polls that a commit has ended go first, before work that grows with the site count."""
        await asyncio.sleep(0)  # The same notification resumes them and the caller.
        if self._delivery_count:
            await self._deliveries_ended.wait(_DELIVERY_TIMEOUT_SECONDS)

    def get_longest_wait_seconds(self) -> float:
        now = time.monotonic()
        return now - min((queue[0][0] for queue in self._queues if queue), default=now)

    def _grant_turns(self) -> None:
        for queue in self._queues:
            for _ in range(min(len(queue), self._turns_per_iteration)):
                if not (turn := queue.popleft()[1]).cancelled():
                    turn.set_result(None)
        self._is_scheduled = any(self._queues)
        if self._is_scheduled:
            asyncio.get_running_loop().call_soon(self._grant_turns)


class SiteTimeout:
    """The shortest timeout that the sites should use. A request that times out costs a new handshake."""

    def __init__(self) -> None:
        self._seconds = 0.0
        self._expires_at = 0.0

    def record_overload(self, delay_seconds: float, now: float) -> None:
        """An overload recurs at the next round's peak, so its longest delay counts for some time."""
        self._seconds = max(self.get_seconds(now), _TIMEOUT_FACTOR * delay_seconds)
        self._expires_at = now + _TIMEOUT_LIFETIME_SECONDS

    def get_seconds(self, now: float) -> float:
        return self._seconds if now < self._expires_at else 0.0
