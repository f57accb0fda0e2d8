"""The time in which a site should answer a round at continuous pace. See journal/fast-round.md."""

from mtfed.codec.subspace import reduce_layout
from mtfed.protocol.definition import Layout
from mtfed.protocol.rounds import UplinkCode

_TRANSFER_FACTOR = 1.4
"""A step and an assignment have about 40% of the size of an update."""

_TRAINING_SECONDS = 1.2
"""What remains for the local steps at `_SLOW_BYTES_PER_SECOND`. The other work overlaps the upload."""
_SLOW_BYTES_PER_SECOND = 100_000
"""The part of 1 Mbps that the encoder's coefficients get, beside the tasks' sums and the headers."""
_SCORING_SECONDS = 8.0
"""For a round that trains no encoder, in which a site cannot shorten its work."""
_LARGE_MEMBER_COUNT = 100
"""Fewer members get proportionally more time, because each one's rows matter (journal/time-to-target.md)."""


def compute_target_seconds(layout: Layout, code: UplinkCode | None, *, member_count: int) -> float:
    seconds = _SCORING_SECONDS
    if code is not None:
        seconds = _TRAINING_SECONDS + estimate_transfer_seconds(layout, code)
    return seconds * max(_LARGE_MEMBER_COUNT / max(member_count, 1), 1)


def estimate_transfer_seconds(layout: Layout, code: UplinkCode) -> float:
    """Return the time of a round's download and upload at 1 Mbps."""
    size = reduce_layout(layout, code.subspace).parameter_count * code.bits / 8 / (1 + code.is_halved)
    return _TRANSFER_FACTOR * size / _SLOW_BYTES_PER_SECOND
