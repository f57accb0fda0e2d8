"""Waking many waiting tasks at once."""

import asyncio


class Signal:
    """Wakes the tasks that are waiting at the time of `notify_waiters`."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[bool], None] = {}

    def notify_waiters(self) -> None:
        for waiter in self._waiters:
            _wake_waiter(waiter, True)

    async def wait(self, timeout_seconds: float) -> bool:
        """Return True at the next `notify_waiters`, or False after `timeout_seconds`.

        Every site's poll calls it at each step of a round. `asyncio.timeout` would take twice as long.
        """
        loop = asyncio.get_running_loop()
        waiter: asyncio.Future[bool] = loop.create_future()
        self._waiters[waiter] = None
        timer = loop.call_later(timeout_seconds, _wake_waiter, waiter, False)
        try:
            return await waiter
        finally:
            timer.cancel()
            del self._waiters[waiter]


def _wake_waiter(waiter: asyncio.Future[bool], is_notified: bool) -> None:
    if not waiter.done():
        waiter.set_result(is_notified)
