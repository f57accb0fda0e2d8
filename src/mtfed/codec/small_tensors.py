"""The code of biases, norms and other tensors that are not rotated: stochastic rounding in groups."""

import numpy as np

from mtfed.codec.framing import Reader
from mtfed.codec.geometry import Geometry, Vector, check_finite
from mtfed.codec.hash_stream import generate_dither
from mtfed.protocol.errors import FormatError

VALUE_WIDTHS = (4, 8, 16, 32)
"""The bits per value. 32 is plain float32."""


def get_small_tensors_size(geometry: Geometry, width: int) -> int:
    value_size = -(-geometry.unquantized.value_count * width // 8)
    return value_size if width == 32 else value_size + 2 * geometry.group_sizes.size


def encode_small_tensors(geometry: Geometry, values: Vector, *, width: int, dither_seed: bytes) -> bytes:
    """Encode the finite `values` without bias. A zero stays zero."""
    if width == 32:
        return values.tobytes()
    sizes, radius = geometry.group_sizes, 2 ** (width - 1) - 1
    maxima = np.maximum.reduceat(np.abs(values), np.cumsum(sizes) - sizes)
    bound_fields = ((maxima.view(np.uint32) + 0xFFFF) >> 16).astype("<u2").tobytes()
    bounds = _expand_bounds(geometry, bound_fields)
    ratios = np.divide(values, bounds, out=np.zeros(values.size), where=bounds > 0, dtype=np.float64)
    dither = generate_dither(dither_seed + b"values", values.size) / 2**32
    integers = np.floor((ratios + 1) * radius + dither).astype("<u2" if width == 16 else "u1")
    if width == 4:
        integers = integers[::2] | np.pad(integers[1::2], (0, values.size % 2)) << 4
    return b"".join([bound_fields, integers.tobytes()])


def read_small_tensors(reader: Reader, geometry: Geometry, width: int) -> Vector:
    """Return the finite values that `encode_small_tensors` stored."""
    count = geometry.unquantized.value_count
    if width not in VALUE_WIDTHS:
        raise FormatError(f"the delta has value width {width}, expected one of {VALUE_WIDTHS}")
    if width == 32:
        return reader.read_floats(count)
    bounds = _expand_bounds(geometry, reader.read_bytes(2 * geometry.group_sizes.size))
    integers = np.frombuffer(reader.read_bytes(-(-count * width // 8)), "<u2" if width == 16 else "u1")
    if width == 4:
        integers = np.stack([integers & 15, integers >> 4], axis=1).ravel()[:count]
    radius = np.float32(2 ** (width - 1) - 1)
    values: Vector = np.minimum(integers.astype(np.float32) - radius, radius) / radius * bounds
    return values


def _expand_bounds(geometry: Geometry, fields: bytes | memoryview) -> Vector:
    """Return each value's bound, from one bfloat16 per group."""
    bounds = (np.frombuffer(fields, "<u2").astype(np.uint32) << 16).view(np.float32)
    check_finite(bounds, "the list of group bounds")
    return np.repeat(bounds, geometry.group_sizes)
