"""docs/codec.md in plain NumPy. It shares no code with `mtfed.codec`."""

import io
import struct

import blake3
import msgspec
import numpy as np
import zstandard

BLOCK_SIZE = 4096
CHUNK_BLOCK_COUNT = 128


def read_fields(stream, field_format):
    return struct.unpack(field_format, stream.read(struct.calcsize(field_format)))


def read_floats(stream, count):
    return np.frombuffer(stream.read(4 * count), "<f4")


def get_quantized_mask(layout):
    return np.concatenate([np.full(tensor.size, tensor.is_quantized) for tensor in layout.tensors])


def build_words(frequencies):
    symbols = range(1 - len(frequencies), len(frequencies))
    total = sum(frequencies[abs(symbol)] for symbol in symbols)
    words = [((), 1.0)]
    while len(words) + len(symbols) - 1 <= 256:
        index = max((i for i, (word, _) in enumerate(words) if len(word) < 64), key=lambda i: words[i][1])
        word, probability = words[index]
        children = [((*word, symbol), probability * (frequencies[abs(symbol)] / total)) for symbol in symbols]
        words[index] = children[0]
        words += children[1:]
    return [word for word, _ in words]


def read_symbols(stream, block_count):
    word_counts = read_fields(stream, f"<{-(-block_count // CHUNK_BLOCK_COUNT)}I")
    (radius,) = read_fields(stream, "<B")
    words = build_words(read_fields(stream, f"<{radius + 1}H"))
    word_stream = io.BytesIO(zstandard.decompress(stream.read()))
    symbols = []
    for word_count in word_counts:
        chunk = [symbol for index in word_stream.read(word_count) for symbol in words[index]]
        symbols += chunk[: CHUNK_BLOCK_COUNT * BLOCK_SIZE]
    return np.array(symbols[: block_count * BLOCK_SIZE], np.int8).reshape(block_count, -1)


def read_delta(mask, payload):
    """Return the values, then the scales as a column and the symbols, which are None in a plain delta."""
    stream, block_count = io.BytesIO(payload), -(-mask.sum() // BLOCK_SIZE)
    magic, version, mode, parameter_count = read_fields(stream, "<4sBB2xQ")
    assert (magic, version, parameter_count) == (b"MTFD", 2, mask.size)
    if mode == 0:
        return read_floats(stream, mask.size), None, None
    values, scales = read_floats(stream, (~mask).sum()), read_floats(stream, block_count)
    return values, scales[:, None], read_symbols(stream, block_count)


def transform_blocks(blocks):
    for stage in range(12):
        pairs = blocks.reshape(-1, 2, 2**stage)
        blocks = np.stack([pairs[:, 0] + pairs[:, 1], pairs[:, 0] - pairs[:, 1]], axis=1)
    return blocks.reshape(-1, BLOCK_SIZE)


def assemble_delta(mask, unquantized, rotated, sign_seed):
    indexes = np.arange(2 * rotated.size).reshape(-1, 2, BLOCK_SIZE)
    sign_bytes = np.frombuffer(blake3.blake3(sign_seed).digest(indexes.size // 8), np.uint8)
    signs = (1 - 2 * ((sign_bytes[indexes // 8] >> (indexes % 8)) & 1)).astype(np.float32)
    values = transform_blocks(transform_blocks(rotated) * (signs[:, 1] / 64)) * signs[:, 0]
    delta = np.empty(mask.size, np.float32)
    delta[mask], delta[~mask] = values.ravel()[: mask.sum()], unquantized
    return delta


def decode_delta(layout, payload, sign_seed):
    mask = get_quantized_mask(layout)
    values, scales, symbols = read_delta(mask, payload)
    if symbols is None:
        return 0 + values
    return assemble_delta(mask, 0 + values, 0 + scales * symbols, sign_seed)


def average_deltas(layout, weighted_payloads, sign_seed, *, exponent, total_weight):
    """The sums are int64, which shows that the product's float64 sums are exact."""
    mask, unit = get_quantized_mask(layout), 2.0 ** (exponent - 52)
    rotated = unquantized = plain = 0
    for weight, payload in weighted_payloads:
        values, scales, symbols = read_delta(mask, payload)
        integers = np.rint(weight / unit * values.astype(np.float64)).astype(np.int64)
        if symbols is None:
            plain += integers
        else:
            unquantized += integers
            rotated += np.rint(64 * weight / unit * scales.astype(np.float64)).astype(np.int64) * symbols
    factor = unit / total_weight
    mean = assemble_delta(
        mask, np.float32(unquantized * factor), np.float32(rotated * (factor / 64)), sign_seed
    )
    return mean + np.float32(plain * factor) if np.ndim(plain) else mean


def apply_step(layout, encoder, heads, step):
    stream = io.BytesIO(step)
    magic, version, header_size = read_fields(stream, "<4sBI")
    assert (magic, version) == (b"MTFS", 1)
    header = msgspec.msgpack.decode(stream.read(header_size))
    heads = dict(heads)
    for task in header["tasks"]:
        parent_head = heads.get(task, np.zeros(layout.head_size, np.float32))
        heads[task] = np.float32(header["head_decay"]) * parent_head + read_floats(stream, layout.head_size)
    decays = np.where(get_quantized_mask(layout), np.float32(header["encoder_decay"]), np.float32(1))
    return decays * encoder + decode_delta(layout, stream.read(), header["sign_seed"]), heads


def create_initial_encoder(layout, seed):
    stream = io.BytesIO(blake3.blake3(f"mtfed/1/initial/{seed}".encode()).digest(2 * layout.parameter_count))
    tensors = []
    for tensor in layout.tensors:
        centered = np.frombuffer(stream.read(2 * tensor.size), "<u2").astype(np.float32) - np.float32(32767.5)
        tensors.append(centered * np.float32(tensor.initial_bound / 32768) + np.float32(tensor.initial_mean))
    return np.concatenate(tensors)
