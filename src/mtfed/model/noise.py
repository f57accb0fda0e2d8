"""Random numbers that are a pure function of a secret key, so that repeating a query repeats its noise."""

from dataclasses import dataclass

import blake3
import numpy as np
import torch
from numpy.typing import NDArray

from mtfed.protocol.base import encode


def derive_key(secret_seed: bytes, *context: str | bytes) -> bytes:
    """Return a 32-byte key that is independent of the key of any other `context`."""
    return blake3.blake3(encode([secret_seed, *context]), derive_key_context="mtfed noise 1").digest()


def draw_normal_vector(key: bytes, size: int) -> NDArray[np.float64]:
    """Return standard normal numbers from a cryptographic stream, so that none predicts another."""
    return convert_to_normal(np.frombuffer(blake3.blake3(key=key).digest(16 * size), "<u8").reshape(size, 2))


def convert_to_normal(words: NDArray[np.uint64]) -> NDArray[np.float64]:
    """Map each row of two uniform words to a standard normal number, with tails out to 13.1.

    One bit is the sign, and the others are a probability below 1/2, where floats have the precision for a
    long tail. A subject shifts a release by at most 7.1 standard deviations under the largest budget.
    """
    probabilities = words[:, 0] * 2.0**-65 + (words[:, 1] | np.uint64(1)) * 2.0**-129
    values: NDArray[np.float64] = torch.special.ndtri(torch.from_numpy(probabilities)).numpy()
    return np.where(words[:, 1] & np.uint64(1), values, -values)


@dataclass(frozen=True)
class KeyedNoise:
    """Gives one number for each of `identifiers`, which depends only on `key` and on that identifier."""

    key: bytes
    identifiers: NDArray[np.int64]

    def draw_uniform(self) -> NDArray[np.float64]:
        """Return uniform numbers in the open interval from 0 to 1."""
        digests = b"".join(
            blake3.blake3(identifier.to_bytes(8, signed=True), key=self.key).digest(4)
            for identifier in self.identifiers.tolist()
        )
        return (np.frombuffer(digests, "<u4").astype(np.float64) + 0.5) / 2**32

    def draw_normal(self) -> NDArray[np.float64]:
        """Return standard normal numbers."""
        values: NDArray[np.float64] = torch.special.ndtri(torch.from_numpy(self.draw_uniform())).numpy()
        return values
