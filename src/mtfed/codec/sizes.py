"""The division of a rate, in bits per quantized parameter, among the parts of a delta."""

from mtfed.codec.geometry import BLOCK_SIZE, Geometry
from mtfed.codec.small_tensors import VALUE_WIDTHS, get_small_tensors_size
from mtfed.protocol.errors import ConfigurationError

MINIMUM_BITS = 0.012
"""The lowest level of every block, and the row masks, fit in this rate. A lower rate is raised to it."""
MAXIMUM_QUANTIZED_BITS = 8.125
"""The highest level of every block, and masks of rows of 9 or more values, fit in this rate."""
UNCOMPRESSED_BITS = 32

_SMALL_TENSOR_FRACTION = 0.04
_NEGLIGIBLE_SIZE = 1024
"""The bytes that the small tensors may take at any rate."""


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
