"""The codec's size and speed on one core, for the layout of a built-in encoder.

python -m benchmarks.speed.codec [--encoder small]
"""

import argparse
import functools
import statistics
import time
import timeit
from collections.abc import Callable

import numpy as np

from mtfed import codec
from mtfed.cli.output import print_table
from mtfed.model.encoder import Encoder
from mtfed.protocol.definition import Layout

SIGN_SEED = codec.derive_sign_seed(0, 1, "uplink")
SUMMED_COUNT = 64


def measure_milliseconds(function: Callable[[], object]) -> float:
    return 1000 * statistics.median(timeit.repeat(function, number=1, repeat=5, timer=time.process_time))


def measure_rate(layout: Layout, bits: float) -> list[str]:
    delta = np.random.default_rng(0).standard_normal(layout.parameter_count, dtype=np.float32)
    encode = functools.partial(codec.encode_delta, layout, delta, sign_seed=SIGN_SEED, bits=bits)
    payload = encode()
    step = codec.encode_step(
        layout,
        encoder_delta=delta,
        parent_factors=[0.99] * len(layout.tensors),
        heads={},
        training_heads={},
        sign_seed=SIGN_SEED,
        bits=bits,
    )
    parent = codec.apply_step(layout, codec.create_initial_model(layout, 0), step)
    error = np.mean(np.square(codec.decode_delta(layout, payload, sign_seed=SIGN_SEED) - delta))
    copies = [(0.1, bytearray(payload)) for _ in range(SUMMED_COUNT)]
    total = codec.DeltaSum(layout, exponent=24)
    milliseconds = [
        measure_milliseconds(encode),
        measure_milliseconds(lambda: codec.hash_model(codec.apply_step(layout, parent, step))),
        measure_milliseconds(lambda: codec.measure_delta_norm(layout, payload)),
        measure_milliseconds(lambda: total.add_deltas(copies)) / SUMMED_COUNT,
    ]
    return [f"{value:.4g}" for value in (bits, len(payload) / 1e6, error, *milliseconds)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--encoder", default="40m")
    encoder_layout = Encoder(parser.parse_args().encoder, 32).layout
    codec.compile_kernels()
    print_table(
        ["Bits", "MB", "Squared error", "Encode", "Apply and hash", "Validate", "Accumulate"],
        [measure_rate(encoder_layout, bits) for bits in (0.02, 0.08, 0.3, 1, 2.01)],
        title=f"{encoder_layout.parameter_count:,} parameters (CPU milliseconds, median of 5)",
    )
