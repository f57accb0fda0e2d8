"""The estimate of a site's uplink, and the piece sizes and time limits that follow from it. Pure."""

import math
from collections import deque

from mtfed.protocol.site_api import MAXIMUM_PIECE_SIZE

MINIMUM_SAMPLE_SIZE = 32 * 1024
"""A smaller transfer measures latency and a shaper's burst allowance instead of bandwidth."""
_SHORT_PIECE_SECONDS = 1.5
_LONG_PIECE_SECONDS = 5.0
"""The most that a broken connection loses. The link is idle for a round trip after each piece."""
_SAMPLE_DECAY = 0.6
_ASSUMED_BYTES_PER_SECOND = 125_000.0
_SAFETY_FACTOR = 1.25
_RECENT_SAMPLE_COUNT = 8


class LinkEstimator:
    """A moving average of the uplink's throughput, in which a sample weighs as much as it lasted."""

    def __init__(self, *, maximum_kilobits_per_second: int | None = None) -> None:
        self._maximum_bytes_per_second = 125 * (maximum_kilobits_per_second or 10**9)
        self._size = 0.0
        self._seconds = 0.0
        self._recent_rates: deque[float] = deque(maxlen=_RECENT_SAMPLE_COUNT)

    def add_sample(self, size: int, seconds: float) -> None:
        """Record that `size` bytes were sent and acknowledged in `seconds`."""
        if size >= MINIMUM_SAMPLE_SIZE and seconds > 0:
            self._size = _SAMPLE_DECAY * self._size + size
            self._seconds = _SAMPLE_DECAY * self._seconds + seconds
            self._recent_rates.append(min(size / seconds, self._maximum_bytes_per_second))

    @property
    def bytes_per_second(self) -> float:
        measured = self._size / self._seconds if self._seconds else _ASSUMED_BYTES_PER_SECOND
        return min(measured, self._maximum_bytes_per_second)

    @property
    def kilobits_per_second(self) -> int | None:
        """None until the link is measured."""
        return max(1, round(self.bytes_per_second / 125)) if self._seconds else None

    @property
    def maximum_burst_size(self) -> int:
        """The most that one request may send or ask for, as socket buffers fill regardless of the cap."""
        return max(MINIMUM_SAMPLE_SIZE, int(_SHORT_PIECE_SECONDS * self._maximum_bytes_per_second))

    def get_piece_size(self, *, acknowledged_size: int, unsent_size: int, has_failed: bool = False) -> int:
        """Pieces grow with `acknowledged_size`, the bytes since the last failure, and shrink at the end.

        The receipt waits until the last piece has been forwarded to a peer, so that one should be short.
        A busy replica lowers the estimate too, and smaller pieces would add to its load. So until the upload
        `has_failed`, the short piece is that of the best recent sample, and at least that of 1 Mbps.
        """
        seconds = self.get_transfer_seconds(min(3 * acknowledged_size, 2 * unsent_size / 3))
        size = min(max(seconds, _SHORT_PIECE_SECONDS), _LONG_PIECE_SECONDS) * self.bytes_per_second
        if not has_failed:
            size = max(size, _SHORT_PIECE_SECONDS * max([_ASSUMED_BYTES_PER_SECOND, *self._recent_rates]))
        size = min(int(size), MAXIMUM_PIECE_SIZE, self.maximum_burst_size)
        return max(MINIMUM_SAMPLE_SIZE, size)

    def get_transfer_seconds(self, size: float) -> float:
        return size / self.bytes_per_second

    def get_best_seconds(self, size: int) -> float:
        """Use the best recent sample, because a replica can stall. Return 0 until the link is measured."""
        return size / max(self._recent_rates, default=math.inf)

    def get_minimum_seconds(self, size: int) -> float:
        """The time that `size` bytes must take under the operator's bandwidth cap."""
        return size / self._maximum_bytes_per_second

    def get_training_seconds(self, update_size: int, seconds_remaining: float) -> float:
        """Leave time for the upload, its ingest and one failover, but at least a quarter for training."""
        margin_seconds = min(15.0, 0.1 * seconds_remaining)
        upload_seconds = _SAFETY_FACTOR * self.get_transfer_seconds(update_size)
        return max(seconds_remaining - margin_seconds - upload_seconds, seconds_remaining / 4)
