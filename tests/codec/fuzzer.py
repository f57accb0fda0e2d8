"""Mutates deltas, steps and snapshots. Run as `python -m tests.codec.fuzzer ITERATION_COUNT`."""

import collections
import json
import random
import struct
import sys

import numpy as np
import zstandard

from mtfed import codec
from mtfed.codec.snapshot import add_training_state, serialize_training_state
from mtfed.protocol.errors import FormatError
from tests.codec.samples import (
    SMALL_LAYOUT,
    VERSION_2_DIRECTORY,
    create_delta,
    create_layout,
    decode_delta,
    encode_delta,
    encode_step,
)
from tests.support.system import limit_memory_growth

DELTA_LAYOUT = create_layout((50, 100), 1501, 4000, 2)
SPECIAL_FIELDS = [b"\xff\xff\xff\xff", b"\xff\xff\xff\x7f", b"\0\0\0\0", b"\0\0\x80\x7f", b"\xdd\xff\xff\xff"]


def build_version_2_payload(frequencies, frame, scales=(1, 1, 1), word_count=192):
    """A delta of `SMALL_LAYOUT`, which has one chunk."""
    header = struct.pack("<4sBB2xQ", b"MTFD", 2, 1, SMALL_LAYOUT.parameter_count) + bytes(40)
    fields = struct.pack(f"<3fIB{len(frequencies)}H", *scales, word_count, len(frequencies) - 1, *frequencies)
    return header + fields + frame


def create_random_payload(generator):
    """A valid frame around random words of a random dictionary, which reaches the kernels."""
    frequencies = [generator.choice([1, 2, 1000, 65535]) for _ in range(generator.choice([2, 3, 9, 65, 128]))]
    size = generator.choice([1, 192, 193, 2458, 6144, 12288])
    words = generator.choice([generator.randbytes(size), generator.randbytes(1) * size])
    return build_version_2_payload(frequencies, zstandard.compress(words), word_count=size)


def mutate_bytes(generator, data):
    data = bytearray(data)
    for _ in range(generator.choice([1, 1, 2, 5])):
        index = generator.randrange(1 + min(len(data), generator.choice([20, 200, len(data)])))
        replacement = generator.choice([b"", generator.randbytes(1), generator.choice(SPECIAL_FIELDS)])
        data[index : index + generator.choice([len(replacement)] * 5 + [1, len(data)])] = replacement
    return bytes(data)


def check_delta(payload):
    assert decode_delta(DELTA_LAYOUT, payload).size == DELTA_LAYOUT.parameter_count


def check_version_2_delta(payload):
    assert decode_delta(SMALL_LAYOUT, payload).size == SMALL_LAYOUT.parameter_count


def run_fuzzer(iteration_count):
    delta, sparse_delta = create_delta(SMALL_LAYOUT), create_delta(DELTA_LAYOUT)
    sparse_delta[4000:5000] = 0
    parent = codec.Model(delta, {"a": delta[:5], "b": delta[5:10]})
    child = codec.apply_step(SMALL_LAYOUT, parent, encode_step(SMALL_LAYOUT, delta))

    def check_step(step):
        model = codec.apply_step(SMALL_LAYOUT, parent, step)
        encoders = (model.encoder, codec.compute_training_encoder(SMALL_LAYOUT, model))
        vectors = (*encoders, *model.heads.values(), *model.training_heads.values())
        assert all(np.isfinite(vector).all() for vector in vectors)

    def check_training_state(data):
        assert serialize_training_state(add_training_state(SMALL_LAYOUT, parent, data)) == data

    def check_snapshot(snapshot):
        assert codec.serialize_model(codec.parse_model(SMALL_LAYOUT, snapshot)) == snapshot

    samples = [
        (check_delta, encode_delta(DELTA_LAYOUT, sparse_delta, bits)) for bits in (0.02, 0.3, 1.5, 8, 32)
    ]
    samples += [
        (check_step, encode_step(SMALL_LAYOUT, delta)),
        (check_step, encode_step(SMALL_LAYOUT, delta[:4100], shapes={"tensor0": (9, 10)})),
        (check_step, (VERSION_2_DIRECTORY / "small-0.step").read_bytes()),
        (check_snapshot, codec.serialize_model(parent)),
        (check_snapshot, codec.serialize_model(child)),
        (check_training_state, serialize_training_state(child)),
    ]
    codec.compile_kernels()
    limit_memory_growth(128 * 2**20)
    generator = random.Random(0)
    outcomes = collections.Counter()
    for iteration in range(iteration_count):
        check, sample = generator.choice(samples)
        data = mutate_bytes(generator, sample)
        if iteration % 8 == 0:
            check, data = check_version_2_delta, create_random_payload(generator)
        try:
            check(data)
            outcomes[f"{check.__name__} accepted"] += 1
        except FormatError:
            outcomes[f"{check.__name__} refused"] += 1
    return outcomes


if __name__ == "__main__":
    print(json.dumps(run_fuzzer(int(sys.argv[1]))))
