"""The formats and the arithmetic of docs/codec.md, in plain NumPy. It shares no code with `mtfed.codec`."""

import io
import struct

import blake3
import msgspec
import numpy as np
from msgspec.structs import replace

BLOCK_SIZE = 4096
SCALAR_LEVELS = {
    10: (8, [1]),
    11: (5, [0, 1]),
    12: (4, [3, 10]),
    13: (3, [1, 3, 6]),
    14: (2, [3, 9, 15, 22, 29, 38, 48, 64]),
    15: (1, range(128)),
}


def read_fields(stream, field_format):
    return struct.unpack(field_format, stream.read(struct.calcsize(field_format)))


def read_floats(stream, count):
    return np.frombuffer(stream.read(4 * count), "<f4")


def get_quantized_mask(layout):
    return np.concatenate([np.full(tensor.size, tensor.is_quantized) for tensor in layout.tensors])


def unpack_bits(data):
    return np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little").astype(np.int64)


def read_bits(stream, count):
    return unpack_bits(stream.read(-(-count // 8)))[:count]


def generate_signs(seed, count):
    return 1 - 2 * unpack_bits(blake3.blake3(seed).digest(count // 8))


def transform_groups(values, group_size=BLOCK_SIZE):
    shape = values.shape
    for stage in range(group_size.bit_length() - 1):
        pairs = values.reshape(-1, 2, 2**stage)
        values = np.stack([pairs[:, 0] + pairs[:, 1], pairs[:, 0] - pairs[:, 1]], axis=1)
    return values.reshape(shape)


def read_small_tensors(stream, layout, width):
    sizes = [tensor.size for tensor in layout.tensors if not tensor.is_quantized]
    if width == 32:
        return read_floats(stream, sum(sizes))
    group_sizes = [min(128, size - start) for size in sizes for start in range(0, size, 128)]
    bounds = [struct.unpack("<f", b"\0\0" + stream.read(2))[0] for _ in group_sizes]
    radius = 2 ** (width - 1) - 1
    integers = read_bits(stream, width * sum(sizes)).reshape(-1, width) @ 2 ** np.arange(width)
    ratios = np.float32(np.minimum(integers - radius, radius)) / np.float32(radius)
    return ratios * np.repeat(np.float32(bounds), group_sizes)


def read_symbols(stream, level, site_signs):
    if level in SCALAR_LEVELS:
        word_length, magnitudes = SCALAR_LEVELS[level]
        alphabet = np.array(sorted({sign * magnitude for magnitude in magnitudes for sign in (1, -1)}))
        words = np.frombuffer(stream.read(-(-BLOCK_SIZE // word_length)), np.uint8)
        digits = words[:, None] // alphabet.size ** np.arange(word_length) % alphabet.size
        return alphabet[digits.ravel()[:BLOCK_SIZE]]
    section_count, width, group_size = 2 << level, 12 - level, min(2048 >> level, 64)
    fields = read_bits(stream, section_count * width).reshape(-1, width) @ 2 ** np.arange(width)
    pulses = np.zeros((2048 >> level, section_count), np.int64)
    pulses[fields // 2, np.arange(section_count)] = 1 - 2 * (fields % 2)
    return transform_groups(pulses.reshape(group_size, -1).T.ravel(), group_size) * site_signs


def read_delta(layout, payload):
    """Return the values, then the zero rows, the scales and the symbols, which only mode 1 has."""
    stream, matrices = io.BytesIO(payload), [tensor for tensor in layout.tensors if tensor.is_quantized]
    magic, version, mode, parameter_count = read_fields(stream, "<4sBB2xQ")
    assert (magic, version, parameter_count) == (b"MTFD", 3, layout.parameter_count)
    if mode != 1:
        values = np.zeros(parameter_count, np.float32) if mode == 2 else read_floats(stream, parameter_count)
        return values, None, None, None
    site_seed, width, scale_offset = read_fields(stream, "<8sBH")
    values, is_zero = read_small_tensors(stream, layout, width), []
    for tensor, has_mask in zip(matrices, read_bits(stream, len(matrices)), strict=True):
        row_count = tensor.shape[0] if len(tensor.shape) > 1 else 1
        rows = read_bits(stream, row_count) if has_mask else np.zeros(row_count)
        is_zero.append(np.repeat(rows == 1, tensor.size // row_count))
    block_count = sum(-(-tensor.size // BLOCK_SIZE) for tensor in matrices)
    blocks = np.flatnonzero(read_bits(stream, block_count))
    scales, symbols = np.zeros((block_count, 1), np.uint32), np.zeros((block_count, BLOCK_SIZE), np.int8)
    for block, descriptor in zip(blocks, read_fields(stream, f"<{blocks.size}H"), strict=True):
        scales[block] = (scale_offset + descriptor % 4096) << 17
        symbols[block] = read_symbols(stream, descriptor // 4096, generate_signs(site_seed, BLOCK_SIZE))
    assert not stream.read()
    return values, np.concatenate(is_zero), scales.view(np.float32), symbols


def assemble_delta(layout, unquantized, is_zero, rotated, sign_seed):
    signs = np.float32(generate_signs(sign_seed, 2 * rotated.size)).reshape(-1, 2, BLOCK_SIZE)
    values = transform_groups(transform_groups(rotated) * (signs[:, 1] / 64)) * signs[:, 0]
    sizes = [tensor.size for tensor in layout.tensors if tensor.is_quantized]
    is_parameter = np.concatenate([np.arange(size + -size % BLOCK_SIZE) < size for size in sizes])
    delta, mask = np.empty(layout.parameter_count, np.float32), get_quantized_mask(layout)
    delta[mask], delta[~mask] = np.where(is_zero, 0, values.ravel()[is_parameter]), unquantized
    return delta


def decode_delta(layout, payload, sign_seed):
    values, is_zero, scales, symbols = read_delta(layout, payload)
    return values if symbols is None else assemble_delta(layout, values, is_zero, scales * symbols, sign_seed)


def read_header(stream):
    return msgspec.msgpack.decode(stream.read(*read_fields(stream, "<I")))


def expand_axis(buckets, size, seed):
    """Return `size` rows, each of which is its weighted row of `buckets`."""
    if size == len(buckets):
        return buckets
    indexes = np.arange(size) % len(buckets)
    signs = 1 - 2.0 * (np.frombuffer(blake3.blake3(seed).digest(size), np.uint8) % 2)
    return np.float32(signs / np.sqrt(np.bincount(indexes))[indexes])[:, None] * buckets[indexes]


def decode_change(layout, header, payload):
    seed, shapes = header["subspace"].get("seed", b""), header["subspace"].get("shapes", {})
    tensors = [replace(tensor, shape=shapes.get(tensor.name, tensor.shape)) for tensor in layout.tensors]
    reduced_layout = replace(layout, tensors=tuple(tensors))
    coefficients, parts = decode_delta(reduced_layout, payload, header["sign_seed"]), []
    for tensor, (reduced, indexes) in zip(layout.tensors, reduced_layout.iterate_slices(), strict=True):
        values, tensor_seed = coefficients[indexes], seed + tensor.name.encode()
        if tensor.name in shapes:
            values = expand_axis(values.reshape(reduced.shape).T, tensor.shape[1], tensor_seed + b"\1").T
            values = expand_axis(values, tensor.shape[0], tensor_seed + b"\0")
        parts.append(values.ravel())
    return np.concatenate(parts)


def apply_step(layout, step, *, encoder, heads, training_heads, pending_change):
    """Return the next version's four parts, in the order of the keyword arguments."""
    stream = io.BytesIO(step)
    assert stream.read(5) == b"MTFS\3"
    tasks = read_header(stream)["tasks"]
    heads, training_heads = (
        group | {task: read_floats(stream, layout.head_size) for task in tasks}
        for group in (heads, training_heads)
    )
    if pending_change:
        change = io.BytesIO(pending_change)
        header = read_header(change)
        factors = np.repeat(np.float32(header["parent_factors"]), [tensor.size for tensor in layout.tensors])
        encoder = factors * encoder + decode_change(layout, header, change.read())
    return encoder, heads, training_heads, stream.read()


def create_initial_encoder(layout, seed):
    stream = io.BytesIO(blake3.blake3(f"mtfed/1/initial/{seed}".encode()).digest(2 * layout.parameter_count))
    tensors = []
    for tensor in layout.tensors:
        centered = np.frombuffer(stream.read(2 * tensor.size), "<u2").astype(np.float32) - np.float32(32767.5)
        tensors.append(centered * np.float32(tensor.initial_bound / 32768) + np.float32(tensor.initial_mean))
    return np.concatenate(tensors)
