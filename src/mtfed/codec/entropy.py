"""Entropy coding: a Tunstall code maps runs of symbols to bytes, and zstd Huffman-codes those."""

import functools
from dataclasses import dataclass

import numpy as np
import zstandard
from numpy.typing import NDArray

from mtfed.codec.kernels import Bytes, Symbols
from mtfed.codec.word_kernels import MAXIMUM_WORD_LENGTH, WORD_COUNT, build_tunstall_code
from mtfed.protocol.errors import FormatError

MAXIMUM_RADIUS = 127

# The words have no repetitions to find, so the match finder is as small and strict as zstd allows.
_COMPRESSION_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, write_content_size=True
)


@dataclass(frozen=True)
class Dictionary:
    """A complete prefix code of at most 256 words over the symbols -radius to radius."""

    table: Symbols
    """The symbols of each word."""
    lengths: Bytes
    """The length of each word. It is 0 for an unused byte value."""
    transitions: NDArray[np.uint32]
    """The parser, indexed by state + radius + symbol: the next state, or a complete word << 16."""


@functools.lru_cache(maxsize=256)
def build_dictionary(frequencies: tuple[int, ...]) -> Dictionary:
    """Build the code in which the symbols k and -k each have the relative frequency `frequencies[k]`."""
    if not 2 <= len(frequencies) <= MAXIMUM_RADIUS + 1 or 0 in frequencies:
        raise FormatError(f"expected 2 to {MAXIMUM_RADIUS + 1} positive frequencies, got {frequencies}")
    symbol_frequencies = frequencies[:0:-1] + frequencies
    dictionary = Dictionary(
        table=np.zeros((WORD_COUNT, MAXIMUM_WORD_LENGTH), np.int8),
        lengths=np.zeros(WORD_COUNT, np.uint8),
        transitions=np.zeros(2 * WORD_COUNT, np.uint32),
    )
    probabilities = np.array(symbol_frequencies, np.float64) / sum(symbol_frequencies)
    build_tunstall_code(probabilities, dictionary.table, dictionary.lengths, dictionary.transitions)
    return dictionary


def compress_words(words: Bytes) -> bytes:
    return zstandard.ZstdCompressor(compression_params=_COMPRESSION_PARAMETERS).compress(words.data)


def decompress_words(frame: memoryview, word_count: int) -> Bytes:
    """Decompress one untrusted zstd frame of exactly `word_count` bytes."""
    try:
        if (declared_count := zstandard.frame_content_size(frame)) != word_count:
            raise FormatError(f"the zstd frame declares {declared_count} words, expected {word_count}")
        words = zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise FormatError(f"the words are not one valid zstd frame: {error}") from error
    return np.frombuffer(words, dtype=np.uint8)
