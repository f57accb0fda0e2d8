"""The Numba kernels of the Tunstall code, which maps runs of symbols to one-byte words.

They do no bounds checking, so each one states what it requires of its arguments. Words are untrusted:
a kernel that decodes them returns whether each chunk's words hold exactly its blocks.
"""

from collections.abc import Callable
from typing import Any, cast

import numba
import numpy as np
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from mtfed.codec.geometry import BLOCK_SIZE, CHUNK_BLOCK_COUNT, Vector
from mtfed.codec.kernels import Bytes, Symbols, compile_kernel

WORD_COUNT = 256
MAXIMUM_WORD_LENGTH = 64

_SHORT_WORD_LENGTH = 16
_GROUP_LENGTH = 4
"""The words that are decoded between two checks of the bounds."""
_OVERRUN_SIZE = _GROUP_LENGTH * MAXIMUM_WORD_LENGTH
_BUFFER_SIZE = BLOCK_SIZE + _OVERRUN_SIZE
_Cursor = NDArray[np.uint64]
"""The index of the next word, and the count of decoded symbols beyond the current block."""


def _type_copy_bytes(
    typing_context: Any, destination: Any, destination_index: Any, source: Any, source_index: Any, size: Any
) -> Any:
    """`memcpy` between int8 arrays. With a constant `size` it compiles to a few vector moves."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointers = [
            builder.gep(
                context.make_array(signature.args[index])(context, builder, arguments[index]).data,
                [arguments[index + 1]],
            )
            for index in (0, 2)
        ]
        cgutils.raw_memcpy(builder, *pointers, arguments[4], 1)  # type: ignore[no-untyped-call,call-arg]

    return numba.void(destination, numba.intp, source, numba.intp, numba.intp), generate_code


_copy_bytes = cast(Callable[[Symbols, int, Symbols, int, int], None], intrinsic(_type_copy_bytes))


@compile_kernel
def build_tunstall_code(
    probabilities: NDArray[np.float64], table: Symbols, lengths: Bytes, transitions: NDArray[np.uint32]
) -> None:
    """Fill the zeroed tables of `entropy.Dictionary`, for an odd alphabet of 3 to 255 symbols."""
    symbol_count = probabilities.size
    word_probabilities = np.zeros(WORD_COUNT)
    word_probabilities[0] = 1.0
    incoming = np.zeros(WORD_COUNT, np.intp)
    word_count, state = 1, 0
    while word_count + symbol_count - 1 <= WORD_COUNT:
        parent = np.argmax(word_probabilities)
        probability, length = word_probabilities[parent], lengths[parent]
        transitions[incoming[parent]] = state
        for symbol_index in range(symbol_count):
            word = parent if symbol_index == 0 else word_count + symbol_index - 1
            table[word] = table[parent]
            table[word, length] = symbol_index - symbol_count // 2
            lengths[word] = length + 1
            is_extensible = length + 1 < MAXIMUM_WORD_LENGTH
            word_probabilities[word] = probability * probabilities[symbol_index] if is_extensible else -1.0
            incoming[word] = state + symbol_index
            transitions[incoming[word]] = word << 16
        word_count += symbol_count - 1
        state += symbol_count


@compile_kernel
def encode_words(symbols: Symbols, radius: int, transitions: NDArray[np.uint32], words: Bytes) -> int:
    """Parse `symbols` into `words`, which is as long, and return the word count."""
    state, word_count = np.uint64(0), np.uint64(0)
    for index in range(symbols.size):
        transition = transitions[state + np.uint64(symbols[index] + radius)]
        words[word_count] = transition >> 16
        state = np.uint64(transition & 0xFFFF)
        word_count += np.uint64(state == 0)
    while state != 0:  # Complete the last word with zeros.
        transition = transitions[state + np.uint64(radius)]
        words[word_count] = transition >> 16
        state = np.uint64(transition & 0xFFFF)
        word_count += np.uint64(state == 0)
    return np.intp(word_count)  # type: ignore[return-value]


@compile_kernel
def _decode_block(
    words: Bytes, table: Symbols, lengths: Bytes, has_short_words: bool, cursor: _Cursor, symbols: Symbols
) -> bool:
    """Decode a chunk's next block into `symbols`. `cursor` starts at zero, and both persist across calls."""
    _copy_bytes(symbols, 0, symbols, BLOCK_SIZE, _OVERRUN_SIZE)
    word_index, symbol_count = cursor
    # Unsigned indexes need no check for wraparound, and Numba compares mixed signs as floats.
    block_size, group_length, word_count = (
        np.uint64(BLOCK_SIZE),
        np.uint64(_GROUP_LENGTH),
        np.uint64(words.size),
    )
    is_valid = True
    while symbol_count < block_size and word_index + group_length <= word_count:
        for offset in range(_GROUP_LENGTH):
            word = words[word_index + np.uint64(offset)]
            length = lengths[word]
            if has_short_words:
                _copy_bytes(symbols, symbol_count, table, word * MAXIMUM_WORD_LENGTH, _SHORT_WORD_LENGTH)
            else:
                _copy_bytes(symbols, symbol_count, table, word * MAXIMUM_WORD_LENGTH, MAXIMUM_WORD_LENGTH)
            is_valid &= length > 0
            symbol_count += length
        word_index += group_length
    while symbol_count < block_size and word_index < word_count:
        word = words[word_index]
        _copy_bytes(symbols, symbol_count, table, word * MAXIMUM_WORD_LENGTH, MAXIMUM_WORD_LENGTH)
        is_valid &= lengths[word] > 0
        symbol_count += lengths[word]
        word_index += np.uint64(1)
    cursor[0], cursor[1] = word_index, symbol_count - block_size
    return bool(is_valid and symbol_count >= block_size)


@compile_kernel
def _is_at_end(words: Bytes, lengths: Bytes, cursor: _Cursor) -> bool:
    """Whether the last of `words` completed the block that was just decoded."""
    return bool(cursor[0] == words.size and cursor[1] < lengths[words[-1]])


@compile_kernel
def measure_energies(
    words: Bytes, word_offsets: NDArray[np.int64], table: Symbols, lengths: Bytes, energies: NDArray[np.int32]
) -> bool:
    """Store the sum of squares of every block's symbols."""
    symbols, has_short_words = np.zeros(_BUFFER_SIZE, np.int8), lengths.max() <= _SHORT_WORD_LENGTH
    for chunk_index in range(word_offsets.size - 1):
        chunk_words = words[word_offsets[chunk_index] : word_offsets[chunk_index + 1]]
        cursor, first_block = np.zeros(2, np.uint64), chunk_index * CHUNK_BLOCK_COUNT
        for block_index in range(first_block, min(first_block + CHUNK_BLOCK_COUNT, energies.size)):
            if not _decode_block(chunk_words, table, lengths, has_short_words, cursor, symbols):
                return False
            energy = np.int32(0)
            for index in range(BLOCK_SIZE):
                energy = np.int32(energy + symbols[index] * symbols[index])
            energies[block_index] = energy
        if not _is_at_end(chunk_words, lengths, cursor):
            return False
    return True


@compile_kernel
def dequantize_chunk(words: Bytes, table: Symbols, lengths: Bytes, scales: Vector, values: Vector) -> bool:
    """Store one chunk's symbols, times the scales of their blocks, in `values`."""
    symbols, has_short_words = np.zeros(_BUFFER_SIZE, np.int8), lengths.max() <= _SHORT_WORD_LENGTH
    cursor = np.zeros(2, np.uint64)
    for block_index, scale in enumerate(scales):
        if not _decode_block(words, table, lengths, has_short_words, cursor, symbols):
            return False
        block = values[block_index * BLOCK_SIZE :]
        for index in range(BLOCK_SIZE):
            block[index] = np.float32(0) + scale * np.float32(symbols[index])  # The sum turns -0 into +0.
    return _is_at_end(words, lengths, cursor)


@compile_kernel
def accumulate_chunk(
    words: tuple[Bytes, ...],
    word_offsets: NDArray[np.int64],
    tables: Symbols,
    lengths: Bytes,
    factors: NDArray[np.float64],
    chunk_index: int,
    sums: NDArray[np.float64],
) -> bool:
    """Add one chunk's symbols, times the factors of their blocks, to `sums`, for `len(factors)` deltas.

    The first index of `sums` is the block, and that of the other arrays is the delta. The loop over the
    deltas is the inner one, so that `sums` passes through the cache once.
    """
    delta_count, block_count = factors.shape
    row_count = delta_count + -delta_count % 4
    symbols, block_factors = np.zeros((row_count, _BUFFER_SIZE), np.int8), np.zeros(row_count)
    cursors = np.zeros((delta_count, 2), np.uint64)
    has_short_words = [lengths[row].max() <= _SHORT_WORD_LENGTH for row in range(delta_count)]
    starts, ends = word_offsets[:, chunk_index], word_offsets[:, chunk_index + 1]
    parts = [words[row][starts[row] : ends[row]] for row in range(delta_count)]
    first_block = chunk_index * CHUNK_BLOCK_COUNT
    for block_index in range(first_block, min(first_block + CHUNK_BLOCK_COUNT, block_count)):
        for row in range(delta_count):
            block_factors[row] = factors[row, block_index]
            if not _decode_block(
                parts[row], tables[row], lengths[row], has_short_words[row], cursors[row], symbols[row]
            ):
                return False
        for row in range(0, row_count, 4):
            _add_four_rows(sums[block_index], block_factors[row:], symbols[row:])
    are_valid = True
    for row in range(delta_count):
        are_valid &= _is_at_end(parts[row], lengths[row], cursors[row])
    return are_valid


@compile_kernel
def _add_four_rows(sums: NDArray[np.float64], factors: NDArray[np.float64], symbols: Symbols) -> None:
    first, second, third, fourth = factors[0], factors[1], factors[2], factors[3]
    for index in range(BLOCK_SIZE):
        sums[index] += (first * symbols[0, index] + second * symbols[1, index]) + (
            third * symbols[2, index] + fourth * symbols[3, index]
        )
