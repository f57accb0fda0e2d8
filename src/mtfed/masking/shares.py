"""Mask streams, and the shares from which any two key holders' answers give their sum.

Key holder j has the streams `s[j + 1]` and `s[j + 2]`. Its share is `y[j] = (1 + w) s[j + 1] + s[j + 2]`,
where `w * w + w + 1 = 0`, so `y[j + 1] - w y[j]` is the sum of all three. That is Shamir's scheme over a
Galois ring, whose elements are pairs of residues. A share thus has the size of one stream, not of two.
"""

import hashlib
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import DTypeLike

from mtfed.codec.residues import Residues, compute_checksum, count_zero_bits, get_residue_type
from mtfed.protocol.base import Buffer
from mtfed.protocol.errors import FormatError
from mtfed.protocol.masking import KEY_HOLDER_COUNT, SegmentTerms

STREAM_CHECKSUM_SIZE = 32
"""In bytes. A key holder downloads three for each segment of each site."""

_BLOCK_SIZE = 16
"""`update_into` needs this much space after its output."""
_MODE = modes.CTR(bytes(_BLOCK_SIZE))


def get_share_size(segment: SegmentTerms) -> int:
    """Return the bytes of a stream or a share. Their length is the segment's, rounded up to whole pairs."""
    return (segment.length + segment.length % 2) * get_residue_type(segment.bits).itemsize


def parse_share(data: Buffer, segment: SegmentTerms) -> Residues:
    if len(data) != get_share_size(segment):
        raise FormatError(f"a share has {len(data)} bytes, expected {get_share_size(segment)}")
    return np.frombuffer(data, get_residue_type(segment.bits))


def generate_stream(seed: bytes, name: str, segment: SegmentTerms) -> Residues:
    """Return the AES-CTR stream of `seed` for the segment `name`."""
    buffer = StreamBuffer(name, segment, row_count=1)
    buffer.write_streams([StreamGenerator(seed)])
    return align_stream(buffer.streams[0], segment)


def align_stream(values: Residues, segment: SegmentTerms) -> Residues:
    """Shift `values` into the highest `segment.bits` of their type. It is linear, so it also aligns a sum."""
    shift = count_zero_bits(segment.bits)
    return values * values.dtype.type(1 << shift) if shift else values  # NumPy's shift is slower.


def fold_checksum(checksum: Residues) -> Residues:
    """Reduce a result of `compute_checksum` to `STREAM_CHECKSUM_SIZE` bytes. It stays linear."""
    return np.asarray(checksum.reshape(-1, STREAM_CHECKSUM_SIZE // checksum.itemsize).sum(0, checksum.dtype))


def compute_stream_checksums(streams: Iterable[Residues], segment: SegmentTerms) -> Residues:
    """Return a row for each of the aligned `streams`, or of their sums."""
    return np.array([fold_checksum(compute_checksum(stream[: segment.length])) for stream in streams])


def parse_stream_checksums(data: bytes, dtype: DTypeLike) -> Residues:
    """Return a row for each seed, or raise `FormatError`."""
    if len(data) != (size := KEY_HOLDER_COUNT * STREAM_CHECKSUM_SIZE):
        raise FormatError(f"stream_checksums has {len(data)} bytes, expected {size}")
    return np.frombuffer(data, dtype).reshape(KEY_HOLDER_COUNT, -1)


class StreamGenerator:
    """The streams of one seed share its cipher, whose creation takes longer than a task's stream."""

    def __init__(self, seed: bytes) -> None:
        self._encryptor = Cipher(algorithms.AES(seed), _MODE).encryptor()

    def write_stream(self, nonce: bytes, zeros: bytes, output: memoryview) -> None:
        self._encryptor.reset_nonce(nonce)
        self._encryptor.update_into(zeros, output)


class StreamBuffer:
    """The streams of several seeds for the segment `name`. A key holder overwrites them for each site."""

    def __init__(self, name: str, segment: SegmentTerms, *, row_count: int) -> None:
        size = get_share_size(segment)
        self._nonce, self._zeros = hashlib.sha256(name.encode()).digest()[:16], bytes(size)
        rows = np.empty((row_count, size + _BLOCK_SIZE), np.uint8)
        self._outputs = [row.data for row in rows]
        self.streams: Residues = rows[:, :size].view(get_residue_type(segment.bits))
        """A row for each seed, before `align_stream`."""

    def write_streams(self, generators: Sequence[StreamGenerator]) -> None:
        for generator, output in zip(generators, self._outputs, strict=True):
            generator.write_stream(self._nonce, self._zeros, output)


def create_share(first_sum: Residues, second_sum: Residues) -> Residues:
    """Return a key holder's share, from the sums of its first and of its second streams."""
    return first_sum + _multiply_by_root(first_sum) + second_sum


def combine_shares(shares: Mapping[int, Residues]) -> Residues:
    """Return the sum of the masks from exactly two `shares`, which are keyed by key holder index."""
    (index,) = (index for index in shares if (index + 1) % KEY_HOLDER_COUNT in shares)
    return shares[(index + 1) % KEY_HOLDER_COUNT] - _multiply_by_root(shares[index])


def _multiply_by_root(values: Residues) -> Residues:
    """The halves `u` and `v` of `values` stand for `u + v w`."""
    first, second = values.reshape(2, len(values) // 2)
    return np.concatenate([-second, first - second])
