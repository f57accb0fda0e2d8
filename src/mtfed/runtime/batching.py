"""Combining concurrent calls, so that their fixed costs are paid once for each batch."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

_INTERVAL_SECONDS = 0.025
"""The minimum time between the starts of two batches, unless the second is full."""


class Batcher(Generic[ItemT, ResultT]):
    """An item that arrives after an idle interval is processed at once. Later ones share a batch."""

    def __init__(
        self,
        process_batch: Callable[[list[ItemT]], Awaitable[Sequence[ResultT]]],
        *,
        maximum_batch_size: int,
        maximum_batch_count: int,
    ) -> None:
        """`process_batch` returns one result for each item. At most `maximum_batch_count` calls overlap."""
        self._process_batch = process_batch
        self.maximum_batch_size = maximum_batch_size
        self._slots = asyncio.Semaphore(maximum_batch_count)
        self._queue: deque[tuple[ItemT, int, asyncio.Future[ResultT]]] = deque()
        self._queued_size = 0
        self._dispatcher: asyncio.Task[None] | None = None
        self._batches: set[asyncio.Task[None]] = set()
        self._started_at = -math.inf

    async def submit_item(self, item: ItemT, *, size: int = 1) -> ResultT:
        """Return the result for `item`, or raise the exception of its batch."""
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._queue.append((item, size, future))
        self._queued_size += size
        if self._dispatcher is None or self._dispatcher.done():
            self._dispatcher = asyncio.create_task(self._dispatch_batches())
        return await future

    async def _dispatch_batches(self) -> None:
        while self._queue:
            if self._queued_size < self.maximum_batch_size:
                await asyncio.sleep(self._started_at + _INTERVAL_SECONDS - time.monotonic())
            await self._slots.acquire()
            self._started_at = time.monotonic()
            task = asyncio.create_task(self._run_batch(self._take_batch()))
            self._batches.add(task)
            task.add_done_callback(self._batches.discard)

    def _take_batch(self) -> dict[asyncio.Future[ResultT], ItemT]:
        """An item that exceeds the maximum size is a batch by itself."""
        batch: dict[asyncio.Future[ResultT], ItemT] = {}
        batch_size = 0
        while self._queue and (not batch or batch_size + self._queue[0][1] <= self.maximum_batch_size):
            item, size, future = self._queue.popleft()
            self._queued_size -= size
            if not future.cancelled():
                batch[future] = item
                batch_size += size
        return batch

    async def _run_batch(self, batch: dict[asyncio.Future[ResultT], ItemT]) -> None:
        try:
            results = await self._process_batch(list(batch.values())) if batch else ()
            for future, result in zip(batch, results, strict=True):
                if not future.done():
                    future.set_result(result)
        except Exception as error:
            for future in batch:
                if not future.done():
                    future.set_exception(error)
        finally:
            self._slots.release()
