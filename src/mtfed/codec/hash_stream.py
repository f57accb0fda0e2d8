"""Pseudorandom bytes from BLAKE3's extendable output, independent of any library's generator."""

from typing import Literal

import blake3
import numpy as np
from numpy.typing import NDArray

from mtfed.codec.geometry import BLOCK_SIZE


def read_hash_stream(seed: bytes, offset: int, size: int) -> bytes:
    return blake3.blake3(seed).digest(size, seek=offset)


def derive_sign_seed(seed: int, round_number: int, direction: Literal["uplink", "downlink"]) -> bytes:
    """Return the seed of the rotation's signs. All sites share a round's uplink signs."""
    return blake3.blake3(f"mtfed/1/signs/{seed}/{round_number}/{direction}".encode()).digest()


def generate_sign_bits(sign_seed: bytes, blocks: slice) -> NDArray[np.uint8]:
    """Return two bits per value of `blocks`: for each block, its first and then its second round of signs."""
    size = BLOCK_SIZE // 4
    stream = read_hash_stream(sign_seed, blocks.start * size, (blocks.stop - blocks.start) * size)
    return np.unpackbits(np.frombuffer(stream, dtype=np.uint8), bitorder="little")


def generate_site_signs(site_seed: bytes) -> NDArray[np.int8]:
    """Return the signs of the section code, which all blocks of one delta share."""
    stream = np.frombuffer(read_hash_stream(site_seed, 0, BLOCK_SIZE // 8), np.uint8)
    return 1 - 2 * np.unpackbits(stream, bitorder="little").astype(np.int8)


def generate_dither(seed: bytes, count: int) -> NDArray[np.uint32]:
    return np.frombuffer(read_hash_stream(seed, 0, 4 * count), "<u4")
