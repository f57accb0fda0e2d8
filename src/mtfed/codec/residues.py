"""The additive code: real values as integers modulo a power of two. See journal/additive-code.md.

The modular sum of several sites' residues decodes to the sum of their values. So does that of masked
residues, once the masks' sum is subtracted.
"""

import functools
from typing import Any

import blake3
import numpy as np
from numpy.typing import NDArray

from mtfed.codec import kernels
from mtfed.codec.geometry import BLOCK_SIZE, Vector
from mtfed.codec.hash_stream import generate_sign_bits, read_hash_stream
from mtfed.protocol.base import Buffer

Residues = NDArray[np.unsignedinteger[Any]]
"""Little-endian unsigned integers. NumPy adds them modulo their range."""

FIXED_POINT_TYPE = np.dtype("<u8")
FIXED_POINT_SCALE = 2.0**20
CHECKSUM_LENGTH = 32
"""A change of only the top bits escapes each of these sums with a probability of one half."""
LANE_COUNT = 3
_LANE_BITS = 21
_LANE_RADIUS = 1 << (_LANE_BITS - 1)
_CHECKSUM_ROW_LENGTHS = (4093, 4091)
"""Two primes, so that two changes share both of their columns only at a distance of 16.7 million."""


@functools.cache
def get_residue_type(bits: int) -> np.dtype[Any]:
    """Residues of 9 to 15 `bits` fill the highest bits of 16, so that they too add as NumPy integers."""
    return np.dtype(f"<u{(bits + 7) // 8}")


def count_zero_bits(bits: int) -> int:
    return -bits % 8


def get_packed_size(length: int, bits: int) -> int:
    return ((length - CHECKSUM_LENGTH) * bits) // 8 + CHECKSUM_LENGTH * get_residue_type(bits).itemsize


def pack_residues(residues: Residues, bits: int) -> memoryview:
    """Omit the zero bits: return the checksum, the high bytes, and then a plane of each further bit."""
    if not count_zero_bits(bits):
        return residues.data.cast("B")
    low_bytes, high_bytes = residues[:-CHECKSUM_LENGTH].view(np.uint8).reshape(-1, 2).T
    planes = (np.packbits(low_bytes & (0x80 >> index), bitorder="little") for index in range(bits - 8))
    return np.concatenate([residues[-CHECKSUM_LENGTH:].view(np.uint8), high_bytes, *planes]).data


def unpack_residues(data: Buffer, bits: int) -> Residues:
    """Invert `pack_residues`. `data` must have a `get_packed_size`."""
    dtype = get_residue_type(bits)
    if not count_zero_bits(bits):
        return np.frombuffer(data, dtype)
    body = np.frombuffer(data, np.uint8, offset=CHECKSUM_LENGTH * dtype.itemsize)
    length = 8 * len(body) // bits
    residues = np.empty(length + CHECKSUM_LENGTH, dtype)
    residues[length:] = np.frombuffer(data, dtype, CHECKSUM_LENGTH)
    values = np.multiply(body[:length], np.uint16(256), out=residues[:length])
    planes = np.unpackbits(body[length:], bitorder="little").reshape(bits - 8, -1)
    for index, plane in enumerate(planes):
        plane *= np.uint8(0x80 >> index)
    values |= functools.reduce(np.bitwise_or, planes)
    return residues


def get_rotated_length(value_count: int) -> int:
    return -(-value_count // BLOCK_SIZE) * BLOCK_SIZE


def rotate_values(values: Vector, *, sign_seed: bytes) -> Vector:
    """Return `values`, padded to whole blocks and rotated. Every block gets about the same energy.

    Each block is rotated, dealt out to all blocks, and rotated again. That preserves the norm.
    """
    rotated = np.zeros(get_rotated_length(len(values)), np.float32)
    rotated[: len(values)] = values
    first_signs, second_signs = _generate_signs(sign_seed, len(rotated))
    kernels.apply_rotation(rotated, first_signs)
    rotated = rotated.reshape(-1, BLOCK_SIZE).T.flatten()
    kernels.apply_rotation(rotated, second_signs)
    return rotated


def encode_rotated(
    values: Vector, *, sign_seed: bytes, bits: int, generator: np.random.Generator
) -> Residues:
    """Rotate `values` and round them stochastically to `bits`, so that the modulus spans -1 to 1.

    The rotation makes a sum's values about normal, so a range of a few times their RMS seldom overflows. A
    value that does wraps around, which the inverse rotation turns into a little white noise.
    """
    scaled = rotate_values(values, sign_seed=sign_seed).astype(np.float64) * (1 << (bits - 1))
    rounded = np.floor(scaled + generator.random(len(scaled))).astype(np.int64)
    residues: Residues = (rounded << count_zero_bits(bits)).astype(get_residue_type(bits))
    return residues


def decode_rotated(residues: Residues, *, sign_seed: bytes, value_count: int) -> Vector:
    """Return the values of a sum of `encode_rotated` results, bit for bit on any CPU."""
    values = center_residues(residues)
    first_signs, second_signs = _generate_signs(sign_seed, len(values))
    kernels.invert_rotation(values, second_signs)
    values = values.reshape(BLOCK_SIZE, -1).T.flatten()
    kernels.invert_rotation(values, first_signs)
    return values[:value_count] * np.float32(1 / 64**2)


def select_half(value_count: int, *, sign_seed: bytes) -> NDArray[np.intp]:
    """Return a pseudorandom index of each pair of adjacent values, and a last single one."""
    firsts = np.arange(0, value_count, 2)
    offsets = np.frombuffer(read_hash_stream(sign_seed + b"/half", 0, len(firsts)), np.uint8) % 2
    return np.asarray(np.minimum(firsts + offsets, value_count - 1))


def center_residues(residues: Residues) -> Vector:
    """Return the rotated values, from -1 to 1."""
    signed = residues.view(f"<i{residues.itemsize}")
    return signed.astype(np.float32) / np.float32(_get_half_modulus(residues.dtype))


def is_within_bound(residues: Residues, bound: int) -> bool:
    signed = residues.view(f"<i{residues.itemsize}")
    return -bound <= int(signed.min(initial=0)) and int(signed.max(initial=0)) < bound


def encode_fixed_point(values: NDArray[np.float64]) -> Residues:
    return np.rint(values * FIXED_POINT_SCALE).astype("<i8").view(FIXED_POINT_TYPE)


def decode_fixed_point(residues: Residues) -> NDArray[np.float64]:
    values: NDArray[np.float64] = residues.view("<i8") / FIXED_POINT_SCALE
    return values


def encode_lanes(values: NDArray[np.float64], generator: np.random.Generator) -> Residues:
    """Round `values`, whose sum over the sites is between -1 and 1, without bias. Three share one residue.

    A lane that overflows wraps around, and changes the next by one unit.
    """
    padded = np.pad(values.clip(-1, 1), (0, -len(values) % LANE_COUNT))
    lanes = np.floor(padded * _LANE_RADIUS + generator.random(len(padded))).astype("<i8")
    return np.asarray(lanes.reshape(-1, LANE_COUNT) @ (1 << _get_lane_shifts())).view(FIXED_POINT_TYPE)


def decode_lanes(residues: Residues, value_count: int) -> NDArray[np.float64]:
    shifts = _get_lane_shifts().astype(np.uint64)
    lanes = (residues + (_LANE_RADIUS << shifts).sum())[:, None] >> shifts
    return np.asarray((lanes.ravel()[:value_count] % (2 * _LANE_RADIUS)) / _LANE_RADIUS - 1)


def _get_lane_shifts() -> NDArray[np.int64]:
    return _LANE_BITS * np.arange(LANE_COUNT, dtype=np.int64)


def append_checksum(residues: Residues) -> Residues:
    """Append `CHECKSUM_LENGTH` residues that make `compute_checksum` all ones, which no scaling preserves."""
    extended = np.concatenate([residues, np.zeros(CHECKSUM_LENGTH, residues.dtype)])
    extended[-CHECKSUM_LENGTH:] = 1 - compute_checksum(extended)
    return extended


def compute_checksum(residues: Residues) -> Residues:
    """Return the last `CHECKSUM_LENGTH` residues plus pseudorandom sums of all others. It is linear."""
    body, dtype = residues[:-CHECKSUM_LENGTH], residues.dtype
    if len(body) > sum(_CHECKSUM_ROW_LENGTHS):
        body = np.concatenate([_sum_columns(body, row_length) for row_length in _CHECKSUM_ROW_LENGTHS])
    weights = _generate_checksum_weights(dtype)[:, : len(body)]
    sums = weights @ body if dtype == FIXED_POINT_TYPE else (weights * body).sum(axis=1, dtype=dtype)
    return np.asarray(residues[-CHECKSUM_LENGTH:] + sums)


def _sum_columns(residues: Residues, row_length: int) -> Residues:
    last_row_length = len(residues) % row_length
    rows, last_row = residues[: len(residues) - last_row_length], residues[len(residues) - last_row_length :]
    sums: Residues = rows.reshape(-1, row_length).sum(axis=0, dtype=residues.dtype)
    sums[:last_row_length] += last_row
    return sums


@functools.cache
def _generate_checksum_weights(dtype: np.dtype[Any]) -> Residues:
    size = CHECKSUM_LENGTH * sum(_CHECKSUM_ROW_LENGTHS) * dtype.itemsize
    data = blake3.blake3(b"mtfed checksum").digest(size)
    return np.frombuffer(data, dtype).reshape(CHECKSUM_LENGTH, -1)


def _get_half_modulus(dtype: np.dtype[Any]) -> int:
    return 1 << (8 * dtype.itemsize - 1)


def _generate_signs(sign_seed: bytes, length: int) -> NDArray[np.uint8]:
    """Return a row of sign bits for each of the two rotations."""
    return generate_sign_bits(sign_seed, slice(0, 2 * length // BLOCK_SIZE)).reshape(2, -1)
