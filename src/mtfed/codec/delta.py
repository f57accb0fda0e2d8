"""The encoding and the decoding of an encoder delta."""

import math
import struct

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import block_kernels, kernels
from mtfed.codec.framing import Reader, encode_bitmap, get_bitmap_size
from mtfed.codec.geometry import BLOCK_SIZE, Chunk, Geometry, Vector, convert_vector, get_geometry
from mtfed.codec.hash_stream import generate_dither, generate_sign_bits, generate_site_signs, read_hash_stream
from mtfed.codec.kernels import Bytes
from mtfed.codec.legacy import delta as legacy_delta
from mtfed.codec.levels import CODE_TABLES, LEVEL_SIZES, ZERO_LEVEL, allocate_levels
from mtfed.codec.parallel import run_tasks
from mtfed.codec.row_masks import clear_masked_rows, encode_row_masks, read_row_masks
from mtfed.codec.sizes import UNCOMPRESSED_BITS, get_block_budget, select_value_width
from mtfed.codec.small_tensors import encode_small_tensors, read_small_tensors
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError

_PREAMBLE = b"MTFD\x03"
_HEADER_FORMAT = "<B2xQ"
_ROTATED_HEADER_FORMAT = "<8sBH"
_PLAIN_MODE, _ROTATED_MODE, _ZERO_MODE = range(3)
_DESCRIPTOR_SIZE = 2
_SCALE_FIELD_BITS = 12
"""A block's descriptor is its level, followed by this many bits of its scale."""
_SCALE_FIELD_MASK = 2**_SCALE_FIELD_BITS - 1
_SCALE_SHIFT = 17
"""The low bits of a float32 scale that are zero. Six bits of the mantissa remain."""
_INFINITE_SCALE = 0x7F800000 >> _SCALE_SHIFT


def encode_delta(
    layout: Layout,
    delta: Vector,
    *,
    sign_seed: bytes,
    bits: float,
    thread_count: int = 1,
) -> bytes:
    """Encode `delta` without bias in at most `bits` per quantized parameter, or exactly if `bits` is 32.

    Raises `FormatError` if `delta` has the wrong shape or a non-finite value.
    """
    geometry = get_geometry(layout)
    budget, width = get_block_budget(geometry, bits), select_value_width(geometry, bits)
    delta = kernels.get_read_only_view(convert_vector(delta, geometry.parameter_count, "the encoder delta"))
    if not delta.any():
        return _encode_header(geometry, _ZERO_MODE)
    if bits == UNCOMPRESSED_BITS:
        return b"".join([_encode_header(geometry, _PLAIN_MODE), delta.data])
    energies = _measure_energies(geometry, delta, thread_count)
    unquantized = geometry.unquantized.gather(delta)

    weights = _weigh_blocks(geometry, energies)
    row_masks = encode_row_masks(geometry, delta, budget=budget)
    budget -= len(row_masks) - get_bitmap_size(len(geometry.matrices))
    is_nonzero = energies > 0
    levels = allocate_levels(energies * weights, budget - _DESCRIPTOR_SIZE * int(is_nonzero.sum()))
    site_seed = read_hash_stream(sign_seed + b"/site/", 0, 8)
    site_signs, offsets = generate_site_signs(site_seed), _compute_code_offsets(levels)
    codes, scales = np.empty(offsets[-1], np.uint8), np.zeros(geometry.block_count, np.float32)

    def encode_chunk(chunk: Chunk) -> None:
        block_kernels.encode_blocks(
            delta[chunk.values],
            energies[chunk.blocks],
            levels[chunk.blocks],
            generate_sign_bits(sign_seed, chunk.blocks),
            site_signs,
            CODE_TABLES,
            codes[offsets[chunk.blocks.start] :],
            scales[chunk.blocks],
        )

    run_tasks(encode_chunk, geometry.chunks, thread_count=thread_count)
    scale_offset, scale_fields = _round_scales(scales[is_nonzero], site_seed)
    return b"".join(
        [
            _encode_header(geometry, _ROTATED_MODE),
            struct.pack(_ROTATED_HEADER_FORMAT, site_seed, width, scale_offset),
            encode_small_tensors(geometry, unquantized, width=width, dither_seed=site_seed),
            row_masks,
            encode_bitmap(is_nonzero),
            (levels[is_nonzero].astype(np.int64) << _SCALE_FIELD_BITS | scale_fields).astype("<u2").data,
            codes.data,
        ]
    )


def decode_delta(layout: Layout, payload: Buffer, *, sign_seed: bytes, thread_count: int = 1) -> Vector:
    """Return the values of a delta of format 2 or 3, bit for bit on any CPU, or raise `FormatError`."""
    if memoryview(payload)[: len(_PREAMBLE)] == legacy_delta.PREAMBLE:
        return legacy_delta.decode_delta(layout, payload, sign_seed=sign_seed, thread_count=thread_count)
    geometry, reader = get_geometry(layout), Reader(payload, "delta")
    reader.read_preamble(_PREAMBLE)
    mode, parameter_count = reader.read_fields(_HEADER_FORMAT)
    if parameter_count != geometry.parameter_count:
        raise FormatError(f"the delta has {parameter_count} parameters, expected {geometry.parameter_count}")
    if mode == _ROTATED_MODE:
        delta = _decode_rotated_delta(reader, geometry, sign_seed, thread_count)
    elif mode == _PLAIN_MODE:
        delta = reader.read_floats(parameter_count).copy()
    elif mode == _ZERO_MODE:
        delta = np.zeros(parameter_count, np.float32)
    else:
        raise FormatError(f"the delta has mode {mode}, expected at most {_ZERO_MODE}")
    reader.check_end()
    return delta


def _decode_rotated_delta(reader: Reader, geometry: Geometry, sign_seed: bytes, thread_count: int) -> Vector:
    site_seed, width, scale_offset = reader.read_fields(_ROTATED_HEADER_FORMAT)
    unquantized = read_small_tensors(reader, geometry, width)
    row_masks = read_row_masks(reader, geometry)
    is_nonzero = reader.read_bitmap(geometry.block_count)
    descriptors = np.frombuffer(reader.read_bytes(_DESCRIPTOR_SIZE * int(is_nonzero.sum())), "<u2")
    patterns = (descriptors & _SCALE_FIELD_MASK).astype(np.uint32) + scale_offset
    if (patterns >= _INFINITE_SCALE).any():
        raise FormatError("the delta has a non-finite block scale")
    levels, scales = np.full(is_nonzero.size, ZERO_LEVEL, np.uint8), np.zeros(is_nonzero.size, np.float32)
    levels[is_nonzero] = descriptors >> _SCALE_FIELD_BITS
    scales[is_nonzero] = (patterns << _SCALE_SHIFT).view(np.float32)
    offsets = _compute_code_offsets(levels)
    codes = np.frombuffer(reader.read_bytes(offsets[-1]), np.uint8)
    site_signs, delta = generate_site_signs(site_seed), np.empty(geometry.parameter_count, np.float32)
    geometry.unquantized.scatter(unquantized, delta)

    def decode_chunk(chunk: Chunk) -> None:
        blocks, is_padded = chunk.blocks, chunk.value_count % BLOCK_SIZE != 0
        values = np.empty(chunk.block_count * BLOCK_SIZE, np.float32) if is_padded else delta[chunk.values]
        block_kernels.dequantize_blocks(
            codes[offsets[blocks.start] :], levels[blocks], scales[blocks], site_signs, CODE_TABLES, values
        )
        kernels.invert_rotation(values, generate_sign_bits(sign_seed, blocks))
        if is_padded:
            chunk.scatter(values, delta)

    run_tasks(decode_chunk, geometry.chunks, thread_count=thread_count)
    clear_masked_rows(geometry, row_masks, delta)
    return delta


def _encode_header(geometry: Geometry, mode: int) -> bytes:
    return _PREAMBLE + struct.pack(_HEADER_FORMAT, mode, geometry.parameter_count)


def _measure_energies(geometry: Geometry, delta: Vector, thread_count: int) -> NDArray[np.float64]:
    energies = np.empty(geometry.block_count)
    run_tasks(
        lambda chunk: block_kernels.measure_block_energies(delta[chunk.values], energies[chunk.blocks]),
        geometry.chunks,
        thread_count=thread_count,
    )
    return energies


def _weigh_blocks(geometry: Geometry, block_energies: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the weights that give the delta's relative squared error plus the mean of its tensors'.

    The second term protects a tensor whose values are small only because of its parameterization.
    """
    # The floor is below the square of any nonzero float32.
    energies = np.maximum(np.bincount(geometry.block_matrices, block_energies), 1e-100)
    weights: NDArray[np.float64] = 1 / (math.fsum(energies) or 1) + np.reciprocal(energies.size * energies)
    return weights[geometry.block_matrices]


def _compute_code_offsets(levels: Bytes) -> NDArray[np.int64]:
    return np.concatenate([[0], np.cumsum(LEVEL_SIZES[levels])])


def _round_scales(scales: Vector, site_seed: bytes) -> tuple[int, NDArray[np.int64]]:
    """Round `scales` stochastically. Return their common offset, and the field of each."""
    dither = generate_dither(site_seed + b"scales", scales.size) >> (32 - _SCALE_SHIFT)
    patterns = (scales.view(np.uint32).astype(np.int64) + dither) >> _SCALE_SHIFT
    if (maximum := int(patterns.max(initial=_SCALE_FIELD_MASK))) >= _INFINITE_SCALE:
        raise FormatError("the encoder delta is so large that it has a non-finite block scale")
    offset = maximum - _SCALE_FIELD_MASK
    return offset, np.maximum(patterns - offset, 0)
