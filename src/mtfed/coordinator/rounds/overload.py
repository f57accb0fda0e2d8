"""Whether a replica is too slow to notice its sites' requests. Pure: the caller supplies the time."""

import contextlib
import math
from collections.abc import Iterator

TIMER_SECONDS = 0.25
_TOLERATED_DELAY_SECONDS = 0.1
"""For each timer. A request on a new connection needs about ten iterations of the event loop."""
_OVERLOAD_SECONDS = 2.0
"""It is below the time in which a site must reconnect."""
_MAXIMUM_LAG_SECONDS = 2 * _OVERLOAD_SECONDS
_SUSTAINED_TIMER_COUNT = 4


class OverloadDetector:
    """The lag is a leaky bucket of the timers' delays, because a saturated event loop works in bursts."""

    def __init__(self) -> None:
        self._due_at = math.inf
        self._lag_seconds = 0.0
        self._lag_started_at = math.inf
        self._late_timer_count = 0
        self._arrival_times: dict[object, float] = {}
        """Those of the requests that cannot be attributed to a site yet, oldest first."""

    @property
    def lacks_cpu_time(self) -> bool:
        """False after a pause or one long call."""
        return self._lag_seconds > _OVERLOAD_SECONDS and self._late_timer_count >= _SUSTAINED_TIMER_COUNT

    @contextlib.contextmanager
    def track_request(self, now: float) -> Iterator[None]:
        self._arrival_times[key := object()] = now
        try:
            yield
        finally:
            del self._arrival_times[key]

    def start_timer(self, now: float) -> None:
        self._due_at = now + TIMER_SECONDS
        if not self._lag_seconds:
            self._lag_started_at, self._late_timer_count = now, 0

    def end_timer(self, now: float) -> None:
        excess_seconds = self._get_excess_seconds(now)
        self._lag_seconds = min(max(0.0, self._lag_seconds + excess_seconds), _MAXIMUM_LAG_SECONDS)
        self._late_timer_count += excess_seconds > 0
        self._due_at = math.inf

    def find_overload_start(self, now: float) -> float | None:
        """Return when the current overload began, if there is one. An overdue timer already counts."""
        excess_seconds = self._get_excess_seconds(now)
        if excess_seconds > 0 and self._lag_seconds + excess_seconds > _OVERLOAD_SECONDS:
            return self._lag_started_at
        arrival_time = next(iter(self._arrival_times.values()), now)
        return arrival_time if now - arrival_time > _OVERLOAD_SECONDS else None

    def _get_excess_seconds(self, now: float) -> float:
        return now - self._due_at - _TOLERATED_DELAY_SECONDS
