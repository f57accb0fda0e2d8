"""The decoder of delta format 2, in which release 0.1.0 stored its steps. journal/codec.md specifies it."""

import functools

import numpy as np
import zstandard

from mtfed.codec.framing import Reader
from mtfed.codec.geometry import BLOCK_SIZE, CHUNK_BLOCK_COUNT, CHUNK_SIZE, Selection, Vector, get_geometry
from mtfed.codec.hash_stream import generate_sign_bits
from mtfed.codec.intrinsics import copy_bytes
from mtfed.codec.kernels import Bytes, Symbols, invert_rotation
from mtfed.codec.parallel import run_tasks
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError
from mtfed.runtime.compilation import compile_kernel

PREAMBLE = b"MTFD\x02"

_WORD_COUNT = 256
_MAXIMUM_WORD_LENGTH = 64


def decode_delta(layout: Layout, payload: Buffer, *, sign_seed: bytes, thread_count: int) -> Vector:
    geometry, chunks = get_geometry(layout), _divide_into_chunks(layout)
    reader = Reader(payload, "delta")
    reader.read_preamble(PREAMBLE)
    is_rotated, parameter_count = reader.read_fields("<?2xQ")
    if parameter_count != geometry.parameter_count:
        raise FormatError(f"the delta has {parameter_count} parameters, expected {geometry.parameter_count}")
    # Adding 0 turns -0 into +0.
    values = reader.read_floats(geometry.unquantized.value_count if is_rotated else parameter_count) + 0
    if not is_rotated:
        reader.check_end()
        return values
    scales = reader.read_floats(sum(chunk.block_count for chunk in chunks)).copy()
    offsets = np.cumsum([0, *reader.read_fields(f"<{len(chunks)}I")])
    if not 0 < offsets[-1] <= scales.size * BLOCK_SIZE:
        raise FormatError(f"the delta declares {offsets[-1]} words, expected 1 to {scales.size * BLOCK_SIZE}")
    (radius,) = reader.read_fields("<B")
    table, lengths = _build_dictionary(reader.read_fields(f"<{radius + 1}H"))
    words = _decompress_words(reader.read_remainder(), int(offsets[-1]))
    delta = np.empty(parameter_count, np.float32)
    geometry.unquantized.scatter(values, delta)

    def decode_chunk(index: int) -> None:
        blocks = slice(index * CHUNK_BLOCK_COUNT, index * CHUNK_BLOCK_COUNT + chunks[index].block_count)
        rotated = np.empty(chunks[index].block_count * BLOCK_SIZE, np.float32)
        chunk_words = words[offsets[index] : offsets[index + 1]]
        if not _dequantize_words(chunk_words, table, lengths, scales[blocks], rotated):
            raise FormatError(f"the words of chunk {index} of the delta do not decode to exactly its blocks")
        invert_rotation(rotated, generate_sign_bits(sign_seed, blocks))
        chunks[index].scatter(rotated, delta)

    run_tasks(decode_chunk, range(len(chunks)), thread_count=thread_count)
    return delta


def _divide_into_chunks(layout: Layout) -> list[Selection]:
    """Divide the concatenation of the quantized tensors: in this format, a block can span tensors."""
    chunks: list[list[slice]] = []
    free_count = 0
    for matrix in get_geometry(layout).matrices:
        offset = matrix.values.start
        while offset < matrix.values.stop:
            if free_count == 0:
                chunks.append([])
                free_count = CHUNK_SIZE
            count = min(free_count, matrix.values.stop - offset)
            chunks[-1].append(slice(offset, offset + count))
            offset, free_count = offset + count, free_count - count
    return [Selection(tuple(ranges)) for ranges in chunks]


@functools.lru_cache(maxsize=16)
def _build_dictionary(frequencies: tuple[int, ...]) -> tuple[Symbols, Bytes]:
    """Return the symbols and the length of each word of the Tunstall code. An unused word has length 0."""
    if not 2 <= len(frequencies) <= _WORD_COUNT // 2 or 0 in frequencies:
        raise FormatError(f"expected 2 to {_WORD_COUNT // 2} positive frequencies, got {frequencies}")
    alphabet = np.arange(1 - len(frequencies), len(frequencies))
    symbol_frequencies = np.array(frequencies)[np.abs(alphabet)]
    table, lengths = np.zeros((_WORD_COUNT, _MAXIMUM_WORD_LENGTH), np.int8), np.zeros(_WORD_COUNT, np.uint8)
    probabilities = np.zeros(_WORD_COUNT)
    probabilities[0] = 1
    for word_count in range(1, _WORD_COUNT - alphabet.size + 2, alphabet.size - 1):
        parent = int(np.argmax(np.where(lengths < _MAXIMUM_WORD_LENGTH, probabilities, -1)))
        children = [parent, *range(word_count, word_count + alphabet.size - 1)]
        table[children] = table[parent]
        table[children, lengths[parent]] = alphabet
        lengths[children] = lengths[parent] + 1
        probabilities[children] = probabilities[parent] * (symbol_frequencies / symbol_frequencies.sum())
    return table, lengths


def _decompress_words(frame: memoryview, word_count: int) -> Bytes:
    """Decompress one untrusted zstd frame of exactly `word_count` bytes."""
    try:
        if (declared_count := zstandard.frame_content_size(frame)) != word_count:
            raise FormatError(f"the zstd frame declares {declared_count} words, expected {word_count}")
        words = zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise FormatError(f"the words are not one valid zstd frame: {error}") from error
    return np.frombuffer(words, dtype=np.uint8)


@compile_kernel
def _dequantize_words(words: Bytes, table: Symbols, lengths: Bytes, scales: Vector, values: Vector) -> bool:
    """Store the symbols times their blocks' scales in `values`. Return whether `words` fill it exactly."""
    symbols, symbol_count = np.empty(values.size + _MAXIMUM_WORD_LENGTH, np.int8), 0
    for word in words:
        if symbol_count >= values.size or lengths[word] == 0:
            return False
        copy_bytes(symbols, symbol_count, table, word * _MAXIMUM_WORD_LENGTH, _MAXIMUM_WORD_LENGTH)
        symbol_count += lengths[word]
    for block_index, scale in enumerate(scales):
        block, block_symbols = values[block_index * BLOCK_SIZE :], symbols[block_index * BLOCK_SIZE :]
        for index in range(BLOCK_SIZE):
            block[index] = np.float32(0) + scale * np.float32(block_symbols[index])
    return symbol_count >= values.size
