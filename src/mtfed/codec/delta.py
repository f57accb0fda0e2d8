"""The encoding, the validation and the decoding of an encoder delta."""

import functools
import math
import struct
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import kernels, word_kernels
from mtfed.codec.entropy import MAXIMUM_RADIUS, Dictionary, build_dictionary, compress_words, decompress_words
from mtfed.codec.framing import Reader
from mtfed.codec.geometry import (
    BLOCK_SIZE,
    Geometry,
    Vector,
    check_finite,
    convert_vector,
    get_chunk_blocks,
    get_geometry,
)
from mtfed.codec.hash_stream import generate_sign_bits
from mtfed.codec.kernels import Bytes
from mtfed.codec.parallel import open_thread_pool
from mtfed.codec.rate import SIGN_QUANTIZER, UNCOMPRESSED_BITS, Quantizer, get_maximum_bits, select_quantizer
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError

_PREAMBLE = b"MTFD\x02"
_HEADER_FORMAT = "<B2xQ"
_HEADER_SIZE = len(_PREAMBLE) + struct.calcsize(_HEADER_FORMAT)
_PLAIN_MODE, _ROTATED_MODE = 0, 1
_MAXIMUM_DICTIONARY_SIZE = 1 + 2 * (MAXIMUM_RADIUS + 1)


@dataclass(frozen=True)
class RotatedBlocks:
    """The quantized tensors of a delta. The kernel that decodes `words` validates them."""

    dictionary: Dictionary
    scales: Vector
    word_offsets: NDArray[np.int64]
    """The start of each chunk in `words`, followed by the size of `words`."""
    words: Bytes

    def get_chunk_words(self, chunk_index: int) -> Bytes:
        return self.words[self.word_offsets[chunk_index] : self.word_offsets[chunk_index + 1]]


@dataclass(frozen=True)
class Delta:
    values: Vector
    """The unquantized values, or all values if `blocks` is None."""
    blocks: RotatedBlocks | None = None


def encode_delta(
    layout: Layout, delta: Vector, *, sign_seed: bytes, bits: float, thread_count: int = 1
) -> bytes:
    """Encode `delta` without bias at about `bits` per quantized parameter, or exactly if `bits` is 32.

    Raises `FormatError` if `delta` has the wrong shape or a non-finite value.
    """
    geometry = get_geometry(layout)
    delta = convert_vector(delta, geometry.parameter_count, "the encoder delta")
    mode = _PLAIN_MODE if bits == UNCOMPRESSED_BITS or not geometry.chunks else _ROTATED_MODE
    header = _PREAMBLE + struct.pack(_HEADER_FORMAT, mode, geometry.parameter_count)
    if mode == _PLAIN_MODE:
        return b"".join([header, delta.data])
    for quantizer in (select_quantizer(bits), SIGN_QUANTIZER):
        with open_thread_pool(thread_count, len(geometry.chunks)) as map_tasks:
            encode_chunk = functools.partial(_encode_chunk, geometry, delta, sign_seed, quantizer)
            chunks = list(map_tasks(encode_chunk, range(len(geometry.chunks))))
        word_counts = [words.size for _, words in chunks]
        # Only a delta that is correlated with the signs is far enough from Gaussian to exceed this.
        if sum(word_counts) <= _get_maximum_word_count(geometry, bits):
            break
    unquantized = np.empty(geometry.unquantized.value_count, np.float32)
    geometry.unquantized.gather(delta, unquantized)
    return b"".join(
        [
            header,
            unquantized.data,
            *(scales.data for scales, _ in chunks),
            struct.pack(f"<{len(chunks)}I", *word_counts),
            struct.pack(f"<B{quantizer.radius + 1}H", quantizer.radius, *quantizer.frequencies),
            compress_words(np.concatenate([words for _, words in chunks])),
        ]
    )


def get_maximum_delta_size(layout: Layout, bits: float) -> int:
    """Return a size that `encode_delta` never exceeds, for any input, at `bits` or a lower rate."""
    geometry = get_geometry(layout)
    word_count = _get_maximum_word_count(geometry, bits)
    frame_size = word_count + word_count // 256 + 64  # ZSTD_compressBound.
    field_count = geometry.unquantized.value_count + geometry.block_count + len(geometry.chunks)
    rotated_size = 4 * field_count + _MAXIMUM_DICTIONARY_SIZE + frame_size
    plain_size = 4 * geometry.parameter_count if bits == UNCOMPRESSED_BITS else 0
    return _HEADER_SIZE + max(rotated_size, plain_size)


def measure_delta_norm(layout: Layout, payload: Buffer) -> float:
    """Validate all of `payload` and return the decoded delta's norm, which includes quantization noise.

    The result is finite and the same on any CPU. Raises `FormatError`.
    """
    delta = parse_delta(get_geometry(layout), payload)
    squared_norm = kernels.sum_squares(delta.values)
    if (blocks := delta.blocks) is not None:
        energies = np.empty(blocks.scales.size, np.int32)
        table, lengths = blocks.dictionary.table, blocks.dictionary.lengths
        check_words(
            word_kernels.measure_energies(blocks.words, blocks.word_offsets, table, lengths, energies)
        )
        squared_norm += BLOCK_SIZE * math.fsum(
            (np.square(blocks.scales, dtype=np.float64) * energies).tolist()
        )
    return math.sqrt(squared_norm)


def decode_delta(layout: Layout, payload: Buffer, *, sign_seed: bytes, thread_count: int = 1) -> Vector:
    """Return the values of a delta, bit for bit on any CPU, or raise `FormatError`."""
    geometry = get_geometry(layout)
    delta = parse_delta(geometry, payload)
    values = delta.values + np.float32(0)  # A copy in which -0 is +0.
    if (blocks := delta.blocks) is None:
        return values

    def dequantize_chunk(chunk_index: int, rotated: Vector) -> None:
        words, scales = blocks.get_chunk_words(chunk_index), blocks.scales[get_chunk_blocks(chunk_index)]
        table, lengths = blocks.dictionary.table, blocks.dictionary.lengths
        check_words(word_kernels.dequantize_chunk(words, table, lengths, scales, rotated))

    return assemble_delta(geometry, values, dequantize_chunk, sign_seed=sign_seed, thread_count=thread_count)


def assemble_delta(
    geometry: Geometry,
    unquantized: Vector,
    fill_chunk: Callable[[int, Vector], None],
    *,
    sign_seed: bytes,
    thread_count: int,
) -> Vector:
    """Return the vector of `unquantized` and of the rotated chunks that `fill_chunk(index, out)` stores."""
    delta = np.empty(geometry.parameter_count, np.float32)
    geometry.unquantized.scatter(unquantized, delta)

    def invert_chunk(chunk_index: int) -> None:
        selection = geometry.chunks[chunk_index]
        values = np.empty(selection.block_count * BLOCK_SIZE, np.float32)
        fill_chunk(chunk_index, values)
        kernels.invert_rotation(values, generate_sign_bits(sign_seed, chunk_index, values.size))
        selection.scatter(values, delta)

    with open_thread_pool(thread_count, len(geometry.chunks)) as map_tasks:
        list(map_tasks(invert_chunk, range(len(geometry.chunks))))
    return delta


def parse_delta(geometry: Geometry, payload: Buffer) -> Delta:
    reader = Reader(payload, "delta")
    reader.read_preamble(_PREAMBLE)
    mode, parameter_count = reader.read_fields(_HEADER_FORMAT)
    if parameter_count != geometry.parameter_count:
        raise FormatError(f"the delta has {parameter_count} parameters, expected {geometry.parameter_count}")
    if mode == _PLAIN_MODE:
        values = reader.read_floats(parameter_count)
        reader.check_end()
        return Delta(values)
    if mode != _ROTATED_MODE:
        raise FormatError(f"the delta has mode {mode}, expected {_PLAIN_MODE} or {_ROTATED_MODE}")
    values = reader.read_floats(geometry.unquantized.value_count)
    scales = reader.read_floats(geometry.block_count).copy()  # A view would retain all of `payload`.
    word_offsets = np.cumsum([0, *reader.read_fields(f"<{len(geometry.chunks)}I")], dtype=np.int64)
    symbol_count = geometry.block_count * BLOCK_SIZE
    if not 0 < word_offsets[-1] <= symbol_count:
        raise FormatError(f"the delta declares {word_offsets[-1]} words, expected 1 to {symbol_count}")
    (radius,) = reader.read_fields("<B")
    dictionary = build_dictionary(reader.read_fields(f"<{radius + 1}H"))
    words = decompress_words(reader.read_remainder(), int(word_offsets[-1]))
    return Delta(values, RotatedBlocks(dictionary, scales, word_offsets, words))


def check_words(are_valid: bool) -> None:
    if not are_valid:
        raise FormatError("the words of a chunk of the delta do not decode to exactly its blocks")


def _get_maximum_word_count(geometry: Geometry, bits: float) -> int:
    # The last word of each chunk can be incomplete.
    return math.ceil(geometry.block_count * BLOCK_SIZE * get_maximum_bits(bits) / 8) + len(geometry.chunks)


def _encode_chunk(
    geometry: Geometry, delta: Vector, sign_seed: bytes, quantizer: Quantizer, chunk_index: int
) -> tuple[Vector, Bytes]:
    """Return the chunk's scales and words."""
    selection = geometry.chunks[chunk_index]
    values = np.empty(selection.block_count * BLOCK_SIZE, np.float32)
    selection.gather(delta, values)
    values[selection.value_count :] = 0
    sign_bits = generate_sign_bits(sign_seed, chunk_index, values.size)
    symbols, words = np.empty(values.size, np.int8), np.empty(values.size, np.uint8)
    scales = np.empty(selection.block_count, np.float32)
    kernels.quantize_blocks(values, sign_bits, quantizer.step, quantizer.radius, symbols, scales)
    check_finite(scales, "the list of block scales")
    transitions = build_dictionary(quantizer.frequencies).transitions
    return scales, words[: word_kernels.encode_words(symbols, quantizer.radius, transitions, words)].copy()
