"""The conversion between a rate, in bits per quantized parameter, and the size of a delta."""

import bisect

from mtfed.codec.framing import get_bitmap_size
from mtfed.codec.geometry import BLOCK_SIZE, Geometry, get_geometry
from mtfed.codec.small_tensors import VALUE_WIDTHS, get_small_tensors_size
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import ConfigurationError

MINIMUM_BITS = 0.012
"""The lowest level of every block, and the row masks, fit in this rate. A lower rate is raised to it."""
MAXIMUM_QUANTIZED_BITS = 8.125
"""The highest level of every block, and masks of rows of 9 or more values, fit in this rate."""
UNCOMPRESSED_BITS = 32

_PLAIN_HEADER_SIZE = 16
_ROTATED_HEADER_SIZE = 27
_SMALL_TENSOR_FRACTION = 0.04
_NEGLIGIBLE_SIZE = 1024
"""The bytes that the small tensors may take at any rate."""
_RATE_RESOLUTION = 10_000
"""`select_bits` returns a multiple of the reciprocal of this number."""


def get_block_budget(geometry: Geometry, bits: float) -> int:
    """Return the bytes for the row masks and for the blocks' descriptors and codes."""
    if not 0 < bits <= UNCOMPRESSED_BITS:
        raise ConfigurationError(f"bits must be above 0 and at most {UNCOMPRESSED_BITS}, got {bits}")
    return int(min(max(bits, MINIMUM_BITS), MAXIMUM_QUANTIZED_BITS) * geometry.block_count * BLOCK_SIZE / 8)


def select_value_width(geometry: Geometry, bits: float) -> int:
    """Return the small tensors' width. They get twice the rate, plus a fraction of the blocks' bytes."""
    size = _SMALL_TENSOR_FRACTION * get_block_budget(geometry, bits) + _NEGLIGIBLE_SIZE
    size += 2 * bits * geometry.unquantized.value_count / 8
    widths = [width for width in VALUE_WIDTHS if get_small_tensors_size(geometry, width) <= size]
    return max(widths, default=VALUE_WIDTHS[0])


def get_maximum_delta_size(layout: Layout, bits: float) -> int:
    """Return a size that `encode_delta` never exceeds at `bits` or a lower rate.

    Up to 8 bits, a delta without zero blocks is at most 2 kB smaller.
    """
    return _get_maximum_size(get_geometry(layout), bits)


def select_bits(layout: Layout, size: float) -> float:
    """Return the highest quantized rate whose deltas fit in `size` bytes, or else `MINIMUM_BITS`."""
    geometry = get_geometry(layout)
    rates = range(round(MINIMUM_BITS * _RATE_RESOLUTION), int(MAXIMUM_QUANTIZED_BITS * _RATE_RESOLUTION) + 1)
    count = bisect.bisect(rates, size, key=lambda rate: _get_maximum_size(geometry, rate / _RATE_RESOLUTION))
    return rates[max(count - 1, 0)] / _RATE_RESOLUTION


def _get_maximum_size(geometry: Geometry, bits: float) -> int:
    size = (
        _ROTATED_HEADER_SIZE
        + get_small_tensors_size(geometry, select_value_width(geometry, bits))
        + get_bitmap_size(len(geometry.matrices))
        + get_bitmap_size(geometry.block_count)
        + get_block_budget(geometry, bits)
    )
    return max(size, _PLAIN_HEADER_SIZE + 4 * geometry.parameter_count) if bits == UNCOMPRESSED_BITS else size
