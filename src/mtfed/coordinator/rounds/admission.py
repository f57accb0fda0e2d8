"""Admission control: an overload makes the sites' requests wait, and delays nothing else."""

import asyncio
import time
from collections import deque

_TURNS_PER_ITERATION = 8
"""For each queue. Every step of a peer's request or of a transaction waits for one iteration."""


class AdmissionQueue:
    """Bounds the requests that start or resume in one iteration of the event loop.

    Short requests have a queue of their own, because a site awaits a slow upload while they are answered.
    """

    def __init__(self) -> None:
        self._queues = (
            deque[tuple[float, asyncio.Future[None]]](),
            deque[tuple[float, asyncio.Future[None]]](),
        )
        self._is_scheduled = False

    async def wait_for_turn(self, *, is_upload: bool = False) -> None:
        loop = asyncio.get_running_loop()
        self._queues[is_upload].append((time.monotonic(), turn := loop.create_future()))
        if not self._is_scheduled:
            self._is_scheduled = True
            loop.call_soon(self._grant_turns)
        await turn

    def get_longest_wait_seconds(self) -> float:
        now = time.monotonic()
        return now - min((queue[0][0] for queue in self._queues if queue), default=now)

    def _grant_turns(self) -> None:
        for queue in self._queues:
            for _ in range(min(len(queue), _TURNS_PER_ITERATION)):
                if not (turn := queue.popleft()[1]).cancelled():
                    turn.set_result(None)
        self._is_scheduled = any(self._queues)
        if self._is_scheduled:
            asyncio.get_running_loop().call_soon(self._grant_turns)
