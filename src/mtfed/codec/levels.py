"""The 16 quantization levels of a block, and the allocation of a byte budget to blocks."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from mtfed.codec.geometry import BLOCK_SIZE

SECTION_LEVEL_COUNT = 10
"""The levels below this use the section code, with sections of `2 ** (MAXIMUM_SECTION_BITS - level)`."""
MAXIMUM_SECTION_BITS = 11
MAXIMUM_GROUP_BITS = 6
MAXIMUM_GROUP_SIZE = 2**MAXIMUM_GROUP_BITS
MAXIMUM_WORD_LENGTH = 8
CELLS_PER_DEVIATION = 64
CELL_COUNT = 8 * CELLS_PER_DEVIATION
"""A scalar quantizer is a lookup table of this many cells, from -4 to 4 standard deviations."""


class _ScalarQuantizer(NamedTuple):
    word_length: int
    """The symbols in one byte."""
    step: float
    """The value of the symbol 1, in standard deviations."""
    magnitudes: tuple[int, ...]


# Integer approximations of the Lloyd-Max quantizers of a normal distribution, except the uniform last one.
_SCALAR_QUANTIZERS = (
    _ScalarQuantizer(8, 0.8, (1,)),
    _ScalarQuantizer(5, 1.224, (0, 1)),
    _ScalarQuantizer(4, 0.151, (3, 10)),
    _ScalarQuantizer(3, 0.32, (1, 3, 6)),
    _ScalarQuantizer(2, 0.0427, (3, 9, 15, 22, 29, 38, 48, 64)),
    _ScalarQuantizer(1, 1 / 32, tuple(range(128))),
)

LEVEL_SIZES = np.array(
    [-(-(BLOCK_SIZE >> bits) * (bits + 1) // 8) for bits in range(MAXIMUM_SECTION_BITS, 1, -1)]
    + [-(-BLOCK_SIZE // quantizer.word_length) for quantizer in _SCALAR_QUANTIZERS]
    + [0]
)
"""The bytes of a block's code, by level."""
LEVEL_VARIANCES = np.array(
    [154.8, 85.4, 47.5, 26.6, 15.0, 8.5, 4.81, 2.71, 1.52, 0.864, 0.571, 0.235, 0.133, 0.062, 0.0096, 1e-4, 0]
)
"""The expected energy of a block's quantization noise divided by the block's energy, by level."""
ZERO_LEVEL = LEVEL_SIZES.size - 1
"""The pseudo-level of an all-zero block, which has no code."""


class CodeTables(NamedTuple):
    """The constants of the kernels. The first index is the level, except in `hadamard_rows`."""

    sizes: NDArray[np.int64]
    word_lengths: NDArray[np.int64]
    alphabet_sizes: NDArray[np.int64]
    cell_digits: NDArray[np.uint8]
    """The index in the alphabet of the symbol that is nearest to each cell."""
    word_symbols: NDArray[np.int8]
    hadamard_rows: NDArray[np.int8]
    """Each row of the Hadamard matrix of `MAXIMUM_GROUP_SIZE`, followed by its negation."""


def _build_code_tables() -> CodeTables:
    indexes = np.arange(MAXIMUM_GROUP_SIZE)
    hadamard = np.where(np.bitwise_count(indexes[:, None] & indexes) % 2, -1, 1).astype(np.int8)
    tables = CodeTables(
        sizes=LEVEL_SIZES,
        word_lengths=np.zeros(ZERO_LEVEL, np.int64),
        alphabet_sizes=np.zeros(ZERO_LEVEL, np.int64),
        cell_digits=np.zeros((ZERO_LEVEL, CELL_COUNT), np.uint8),
        word_symbols=np.zeros((ZERO_LEVEL, 256, MAXIMUM_WORD_LENGTH), np.int8),
        hadamard_rows=np.stack([hadamard, -hadamard], axis=1),
    )
    centers = (np.arange(CELL_COUNT) - (CELL_COUNT - 1) / 2) / CELLS_PER_DEVIATION
    for level, (word_length, step, magnitudes) in enumerate(_SCALAR_QUANTIZERS, SECTION_LEVEL_COUNT):
        alphabet = np.union1d(magnitudes, np.negative(magnitudes))
        symbols = alphabet[np.arange(256)[:, None] // alphabet.size ** np.arange(word_length) % alphabet.size]
        tables.word_lengths[level], tables.alphabet_sizes[level] = word_length, alphabet.size
        tables.cell_digits[level] = np.abs(centers[:, None] - step * alphabet).argmin(axis=1)
        tables.word_symbols[level, :, :word_length] = symbols
    return tables


CODE_TABLES = _build_code_tables()


def allocate_levels(energies: NDArray[np.float64], code_size: int) -> NDArray[np.uint8]:
    """Return the levels that minimize the noise energy with at most `code_size` bytes of code.

    A nonzero block gets at least level 0, even if that exceeds `code_size`: omitting it would be a bias.
    """
    levels = np.full(energies.size, ZERO_LEVEL, np.uint8)
    blocks = np.argsort(-energies, kind="stable")[: np.count_nonzero(energies)]
    if blocks.size:
        increments = np.diff(LEVEL_SIZES[:ZERO_LEVEL])
        # The variance is convex in the size, so this order has each block's increments in ascending order.
        slopes = np.outer(np.diff(LEVEL_VARIANCES[:ZERO_LEVEL]) / increments, energies[blocks])
        rows, columns = np.divmod(np.argsort(slopes, axis=None, kind="stable"), blocks.size)
        is_granted = np.cumsum(increments[rows]) <= code_size - LEVEL_SIZES[0] * blocks.size
        levels[blocks] = np.bincount(columns[is_granted], minlength=blocks.size)
    return levels
