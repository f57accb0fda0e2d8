"""The estimate of a site's uplink, and the sizes, timeouts and rates that follow from it. Pure."""

from mtfed.codec import get_maximum_delta_size, select_bits
from mtfed.protocol.definition import Layout
from mtfed.protocol.rounds import Assignment
from mtfed.protocol.site_api import MAXIMUM_PIECE_SIZE

MINIMUM_SAMPLE_SIZE = 32 * 1024
"""A smaller transfer measures latency and a shaper's burst allowance instead of bandwidth."""
RELIABLE_SAMPLE_SIZE = 4 * MINIMUM_SAMPLE_SIZE
"""An upload of this size makes a probe unnecessary."""
_SHORT_PIECE_SECONDS = 1.5
_LONG_PIECE_SECONDS = 5.0
"""The most that a broken connection loses. The link is idle for a round trip after each piece."""
_SAMPLE_DECAY = 0.6
_ASSUMED_BYTES_PER_SECOND = 125_000.0
_SAFETY_FACTOR = 1.25
_UNMEASURED_SAFETY_FACTOR = 20
_LATENESS_TOLERANCE_SECONDS = 5.0
"""A round that lacks its quorum stays open past the deadline, so a marginal upload is still attempted."""


class LinkEstimator:
    """A moving average of the uplink's throughput, in which a sample weighs as much as it lasted."""

    def __init__(self, *, maximum_kilobits_per_second: int | None = None) -> None:
        self._maximum_bytes_per_second = 125 * (maximum_kilobits_per_second or 10**9)
        self.reset_estimate()

    def reset_estimate(self) -> None:
        self._size = 0.0
        self._seconds = 0.0

    def add_sample(self, size: int, seconds: float) -> None:
        """Record that `size` bytes were sent and acknowledged in `seconds`."""
        if size >= MINIMUM_SAMPLE_SIZE and seconds > 0:
            self._size = _SAMPLE_DECAY * self._size + size
            self._seconds = _SAMPLE_DECAY * self._seconds + seconds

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

    def get_piece_size(self, *, acknowledged_size: int, unsent_size: int) -> int:
        """Pieces grow with `acknowledged_size`, the bytes since the last failure, and shrink at the end.

        The receipt waits until the last piece has been forwarded to a peer, so that one should be short.
        """
        seconds = self.get_transfer_seconds(min(3 * acknowledged_size, 2 * unsent_size / 3))
        size = min(max(seconds, _SHORT_PIECE_SECONDS), _LONG_PIECE_SECONDS) * self.bytes_per_second
        size = min(int(size), MAXIMUM_PIECE_SIZE, self.maximum_burst_size)
        return max(MINIMUM_SAMPLE_SIZE, size)

    def get_transfer_seconds(self, size: float) -> float:
        return size / self.bytes_per_second

    def get_minimum_seconds(self, size: int) -> float:
        """The time that `size` bytes must take under the operator's bandwidth cap."""
        return size / self._maximum_bytes_per_second


class UploadBudget:
    """Divides the time until an assignment's deadline between training and the upload."""

    def __init__(self, layout: Layout, assignment: Assignment, link: LinkEstimator) -> None:
        self._link = link
        self._maximum_bits = assignment.uplink_bits
        self.minimum_bits = min(assignment.minimum_uplink_bits, assignment.uplink_bits)
        self._layout = layout
        self._heads_size = 8 * layout.head_size * len(assignment.directive.loss_weights)
        # Encoding on a slow core, and then ingest and one failover, as far as the round has time for them.
        self._margin_seconds = 5e-8 * layout.parameter_count + min(15.0, 0.1 * assignment.seconds_remaining)

    def get_upload_seconds(self, bits_per_parameter: float) -> float:
        return self._link.get_transfer_seconds(
            self._heads_size + get_maximum_delta_size(self._layout, bits_per_parameter)
        )

    def can_skip_probe(self, seconds_remaining: float) -> bool:
        """Whether the upload itself measures the link, and is in time even if the link is far slower."""
        is_sample = get_maximum_delta_size(self._layout, self._maximum_bits) >= RELIABLE_SAMPLE_SIZE
        seconds = _UNMEASURED_SAFETY_FACTOR * self.get_upload_seconds(self._maximum_bits)
        return is_sample and seconds < seconds_remaining

    def is_feasible(self, seconds_remaining: float) -> bool:
        """False if the measured link cannot deliver even the lowest rate in time."""
        if self._link.kilobits_per_second is None:
            return True
        return self.get_upload_seconds(self.minimum_bits) < seconds_remaining + _LATENESS_TOLERANCE_SECONDS

    def get_training_seconds(self, seconds_remaining: float) -> float:
        """Leave time for the assigned rate, or half of the time if the lowest rate fits into it."""
        available = max(0.0, seconds_remaining - self._margin_seconds)
        upload_seconds = min(_SAFETY_FACTOR * self.get_upload_seconds(self._maximum_bits), available / 2)
        if self._link.kilobits_per_second is not None:
            upload_seconds = max(upload_seconds, _SAFETY_FACTOR * self.get_upload_seconds(self.minimum_bits))
        return max(0.0, available - upload_seconds)

    def choose_bits(self, seconds_remaining: float) -> float:
        """Return the highest permitted rate that arrives in time, or else the lowest."""
        seconds = (seconds_remaining - self._margin_seconds) / _SAFETY_FACTOR
        if self._link.kilobits_per_second is None or self.get_upload_seconds(self._maximum_bits) <= seconds:
            return self._maximum_bits
        bits_per_parameter = select_bits(
            self._layout, self._link.bytes_per_second * seconds - self._heads_size
        )
        return max(self.minimum_bits, min(self._maximum_bits, bits_per_parameter))

    def should_encode_again(self, unsent_size: int, seconds_remaining: float) -> bool:
        """Whether the rest of an upload would be late, while a new one at the lowest rate would not."""
        restart_seconds = _SAFETY_FACTOR * self.get_upload_seconds(self.minimum_bits)
        return restart_seconds < seconds_remaining < self._link.get_transfer_seconds(unsent_size)
