"""The Numba kernels that encode and decode blocks. The rules of `kernels` apply.

A level's code has a fixed size and every bit pattern is valid, so untrusted `codes` are safe once their
size is the sum of the sizes of `levels`. `site_signs` has one entry of 1 or -1 per value of a block.
"""

import numpy as np
from numpy.typing import NDArray

from mtfed.codec.geometry import BLOCK_SIZE, Vector
from mtfed.codec.intrinsics import copy_bytes
from mtfed.codec.kernels import (
    LANE_COUNT,
    Bytes,
    Symbols,
    allocate_block,
    apply_butterflies,
    rotate_block,
)
from mtfed.codec.levels import (
    CELL_COUNT,
    CELLS_PER_DEVIATION,
    MAXIMUM_GROUP_BITS,
    MAXIMUM_GROUP_SIZE,
    MAXIMUM_SECTION_BITS,
    MAXIMUM_WORD_LENGTH,
    SECTION_LEVEL_COUNT,
    ZERO_LEVEL,
    CodeTables,
)
from mtfed.runtime.compilation import compile_kernel

Doubles = NDArray[np.float64]

_BLOCK_BITS = BLOCK_SIZE.bit_length() - 1
_SPARSE_LEVEL_COUNT = MAXIMUM_SECTION_BITS - MAXIMUM_GROUP_BITS + 1
"""The levels below this have one nonzero group of `MAXIMUM_GROUP_SIZE` symbols per section."""
_SHORT_GROUP_SIZE = 16


@compile_kernel
def measure_block_energies(values: Vector, energies: Doubles) -> None:
    """Store the sum of squares of each block of `values`. The last block can be incomplete."""
    lanes = np.empty(LANE_COUNT)
    for block_index in range(energies.size):
        block = values[block_index * BLOCK_SIZE : (block_index + 1) * BLOCK_SIZE]
        lanes[:] = 0
        for row in range(block.size // LANE_COUNT):
            for lane in range(LANE_COUNT):
                value = np.float64(block[row * LANE_COUNT + lane])
                lanes[lane] += value * value
        for value in block[block.size - block.size % LANE_COUNT :]:
            lanes[0] += np.float64(value) * np.float64(value)
        total = 0.0
        for lane in range(LANE_COUNT):
            total += lanes[lane]
        energies[block_index] = total


@compile_kernel
def _transform_groups(source: Vector, destination: Vector, group_bits: int) -> tuple[Vector, Vector]:
    """Transform each group of `2 ** group_bits` values. Return the result and the other buffer.

    The result is transposed: its major index is the Hadamard row, and its minor index is the group.
    """
    for _ in range(group_bits // 2):
        apply_butterflies(source, destination)
        source, destination = destination, source
    if group_bits % 2 == 0:
        return source, destination
    for index in range(BLOCK_SIZE // 2):
        first, second = source[2 * index], source[2 * index + 1]
        destination[index], destination[index + BLOCK_SIZE // 2] = first + second, first - second
    return destination, source


@compile_kernel
def _encode_sections(rotated: Vector, scratch: Vector, level: int, site_signs: Symbols, code: Bytes) -> float:
    """Store the index and the sign of each section's largest value. Return `<rotated, symbols>`."""
    section_bits = MAXIMUM_SECTION_BITS - level
    section_count = BLOCK_SIZE >> section_bits
    for index in range(BLOCK_SIZE):
        rotated[index] *= np.float32(site_signs[index])
    values, scratch = _transform_groups(rotated, scratch, min(section_bits, MAXIMUM_GROUP_BITS))
    # A key is a truncated magnitude followed by an index, which makes argmax a vectorized integer maximum.
    patterns, keys = values.view(np.int32), scratch.view(np.int32)
    for index in range(BLOCK_SIZE):
        keys[index] = patterns[index] & (2**31 - BLOCK_SIZE) | index
    for fold_index in range(section_bits):
        half = BLOCK_SIZE >> (fold_index + 1)
        upper_keys = keys[half:]
        for index in range(half):
            keys[index] = max(keys[index], upper_keys[index])
    correlation, pending, pending_count, size = 0.0, 0, 0, 0
    for section in range(section_count):
        index = keys[section] & (BLOCK_SIZE - 1)
        correlation += abs(values[index])
        pending |= (2 * ((index << section_bits) // BLOCK_SIZE) + (values[index] < 0)) << pending_count
        pending_count += section_bits + 1
        while pending_count >= 8:
            code[size] = pending & 255
            pending, pending_count, size = pending >> 8, pending_count - 8, size + 1
    if pending_count:
        code[size] = pending
    return correlation


@compile_kernel
def _read_section(code: Bytes, level: int, section: int) -> tuple[int, int]:
    """Return the index of the section's group in the block, and that of its symbols in `hadamard_rows`."""
    width = MAXIMUM_SECTION_BITS + 1 - level
    start = section * width
    # A field has 3 to 12 bits, so it lies in 1 to 3 bytes. A repeated byte is outside the mask.
    first, last = np.uint64(start >> 3), np.uint64((start + width - 1) >> 3)
    window = code[first] | code[min(first + np.uint64(1), last)] << 8 | code[last] << 16
    field = (window >> (start & 7)) & ((1 << width) - 1)
    index = (((field >> 1) << (level + 1)) + section) << min(width - 1, MAXIMUM_GROUP_BITS)
    return index & (BLOCK_SIZE - 1), (2 * (index >> _BLOCK_BITS) + (field & 1)) * MAXIMUM_GROUP_SIZE


@compile_kernel
def _decode_sections(code: Bytes, level: int, site_signs: Symbols, rows: Symbols, symbols: Symbols) -> None:
    if level < _SPARSE_LEVEL_COUNT:
        symbols[:] = 0
    if 2**MAXIMUM_SECTION_BITS >> level > _SHORT_GROUP_SIZE:
        for section in range(2 << level):
            start, row_start = _read_section(code, level, section)
            copy_bytes(symbols, start, rows, row_start, MAXIMUM_GROUP_SIZE)
    else:
        for section in range(2 << level):
            start, row_start = _read_section(code, level, section)
            copy_bytes(symbols, start, rows, row_start, _SHORT_GROUP_SIZE)
    for index in range(BLOCK_SIZE):
        symbols[index] *= site_signs[index]


@compile_kernel
def _encode_words(rotated: Vector, scratch: Vector, level: int, tables: CodeTables, code: Bytes) -> None:
    """Quantize `rotated`, whose root mean square is 1, and pack the digits into bytes."""
    cells, digits = scratch.view(np.uint16), tables.cell_digits[level]
    for index in range(BLOCK_SIZE):
        cell = np.int32(rotated[index] * np.float32(CELLS_PER_DEVIATION) + np.float32(CELL_COUNT // 2))
        cells[index] = min(max(cell, np.int32(0)), np.int32(CELL_COUNT - 1))
    cells[BLOCK_SIZE : BLOCK_SIZE + MAXIMUM_WORD_LENGTH] = CELL_COUNT // 2
    word_length, size, multiplier = tables.word_lengths[level], tables.sizes[level], 1
    code[:size] = 0
    for offset in range(word_length):
        for index in range(size):
            code[index] += multiplier * digits[cells[np.uint64(index * word_length + offset)]]
        multiplier *= tables.alphabet_sizes[level]


@compile_kernel
def _decode_block(code: Bytes, level: int, site_signs: Symbols, tables: CodeTables, symbols: Symbols) -> None:
    if level == ZERO_LEVEL:
        symbols[:] = 0
    elif level < SECTION_LEVEL_COUNT:
        _decode_sections(code, level, site_signs, tables.hadamard_rows, symbols)
    else:
        word_length, words = tables.word_lengths[level], tables.word_symbols[level]
        for index in range(tables.sizes[level]):
            word_offset = code[index] * MAXIMUM_WORD_LENGTH
            copy_bytes(symbols, index * word_length, words, word_offset, MAXIMUM_WORD_LENGTH)


@compile_kernel
def _correlate_symbols(values: Vector, symbols: Symbols, lanes: Vector) -> float:
    lanes[:LANE_COUNT] = 0
    for row in range(BLOCK_SIZE // LANE_COUNT):
        for lane in range(LANE_COUNT):
            lanes[lane] += values[row * LANE_COUNT + lane] * np.float32(symbols[row * LANE_COUNT + lane])
    total = 0.0
    for lane in range(LANE_COUNT):
        total += np.float64(lanes[lane])
    return total


@compile_kernel
def encode_blocks(
    values: Vector,
    energies: Doubles,
    levels: Bytes,
    sign_bits: Bytes,
    site_signs: Symbols,
    tables: CodeTables,
    codes: Bytes,
    scales: Vector,
) -> None:
    """Rotate and quantize the blocks of the finite `values`, and store their codes and unbiased scales."""
    rotated, scratch = allocate_block(), allocate_block()
    symbols, offset = allocate_block().view(np.int8), 0
    for block_index in range(levels.size):
        level = int(np.int64(levels[block_index]))
        if level == ZERO_LEVEL:
            continue
        block, code = values[block_index * BLOCK_SIZE : (block_index + 1) * BLOCK_SIZE], codes[offset:]
        norm = np.sqrt(energies[block_index])
        for index in range(block.size):
            rotated[index] = block[index] * (1 / norm)
        rotated[block.size :] = 0
        rotate_block(rotated, sign_bits[2 * block_index * BLOCK_SIZE :], scratch)
        if level < SECTION_LEVEL_COUNT:
            correlation = _encode_sections(rotated, scratch, level, site_signs, code)
        else:
            _encode_words(rotated, scratch, level, tables, code)
            _decode_block(code, level, site_signs, tables, symbols)
            correlation = _correlate_symbols(rotated, symbols, scratch)
        scales[block_index] = norm / correlation
        offset += tables.sizes[level]


@compile_kernel
def dequantize_blocks(
    codes: Bytes, levels: Bytes, scales: Vector, site_signs: Symbols, tables: CodeTables, values: Vector
) -> None:
    """Store the symbols of whole blocks, times their scales, in `values`."""
    symbols, offset = allocate_block().view(np.int8), 0
    for block_index, scale in enumerate(scales):
        level, block = int(np.int64(levels[block_index])), values[block_index * BLOCK_SIZE :]
        _decode_block(codes[offset:], level, site_signs, tables, symbols)
        for index in range(BLOCK_SIZE):
            block[index] = scale * np.float32(symbols[index])
        offset += tables.sizes[level]
