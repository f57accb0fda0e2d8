"""The retry loop of every client of the replicas. It sends nothing itself."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable, Callable, Collection, Sequence

from mtfed.protocol.base import T
from mtfed.protocol.errors import MtfedError, RequestError, UnavailableError

_INITIAL_BACKOFF_SECONDS = 0.15
_MAXIMUM_BACKOFF_SECONDS = 5.0


class Failover:
    """Tries each of `urls` once, then `minimum_retry_count` times more, and then until `retry_seconds`."""

    minimum_retry_count = 0

    def __init__(self, urls: Sequence[str], *, retry_seconds: float) -> None:
        self.urls = list(urls)
        """In order of preference."""
        self.url = self.urls[0]
        self.report_outage: Callable[[MtfedError], None] = lambda _: None
        """It is called once for an operation that has failed at every replica, and that is retried."""
        self._retry_seconds = retry_seconds

    async def retry_operation(self, operation: Callable[[str], Awaitable[T]]) -> T:
        """Await `operation(url)` until it returns, or until it fails in a way that is not retried."""
        deadline = time.monotonic() + self._retry_seconds
        errors: dict[str, MtfedError] = {}
        for failure_count in itertools.count(1):
            url = self.url
            try:
                return await operation(url)
            except MtfedError as error:
                if not self._handle_failure(error, failure_count):
                    raise
                errors[url] = error
                await self.leave_replica(url, error)
            if failure_count >= len(self.urls) + self.minimum_retry_count and time.monotonic() >= deadline:
                break
            if failure_count == len(self.urls):
                self.report_outage(_combine_errors(errors.values()))
            await self.wait_before_retry(failure_count)
        if not isinstance(errors[url], UnavailableError):
            raise errors[url]
        raise _combine_errors(errors.values())

    async def leave_replica(self, url: str, error: Exception) -> None:
        """Select another replica after `error` at `url`, unless a concurrent request has done so."""
        if self.url == url:
            self.url = self._list_urls_after(url)[0]

    async def wait_before_retry(self, failure_count: int) -> None:
        """The random delay doubles with each cycle through the replicas."""
        seconds = _INITIAL_BACKOFF_SECONDS * 2 ** min(10.0, failure_count / len(self.urls))
        await asyncio.sleep(random.uniform(0.2, 1) * min(_MAXIMUM_BACKOFF_SECONDS, seconds))

    def _handle_failure(self, error: MtfedError, failure_count: int) -> bool:
        """Return whether to retry after `error`, which is the operation's failure number `failure_count`."""
        return isinstance(error, UnavailableError)

    def _list_urls_after(self, url: str) -> list[str]:
        index = self.urls.index(url) + 1
        return self.urls[index:] + self.urls[:index]


def _combine_errors(errors: Collection[MtfedError]) -> MtfedError:
    """A replica that does not answer must not hide another's answer."""
    for error in errors:
        if isinstance(error, RequestError):
            return error
    return UnavailableError("no replica is available:" + "".join(f"\n  {error}" for error in errors))
