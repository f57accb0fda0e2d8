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
from mtfed.codec.residues import decode_rotated, encode_rotated
from mtfed.codec.subspace import reduce_layout, select_shapes
from mtfed.model.encoders.encoder import Encoder
from mtfed.protocol.definition import FeatureSpec, Layout, Subspace
from mtfed.updates.codes import STEP_BITS, UPDATE_SIZE

SIGN_SEED = codec.derive_sign_seed(0, 1, "uplink")
CODE_COUNT = 32


def measure_milliseconds(function: Callable[[], object]) -> float:
    return 1000 * statistics.median(timeit.repeat(function, number=1, repeat=5, timer=time.process_time))


def measure_size(layout: Layout, update_size: int) -> list[str]:
    shapes = select_shapes(layout, code_count=CODE_COUNT, value_count=update_size)
    subspace, generator = Subspace(seed=SIGN_SEED, shapes=shapes), np.random.default_rng(0)
    value_count = reduce_layout(layout, subspace).parameter_count
    coefficients = generator.standard_normal(value_count, dtype=np.float32) / 6
    encode_update = functools.partial(
        encode_rotated, coefficients, sign_seed=SIGN_SEED, bits=8, generator=generator
    )
    encode_step = functools.partial(
        codec.encode_step,
        layout,
        subspace=subspace,
        coefficients=coefficients,
        parent_factors=[0.99] * len(layout.tensors),
        heads={},
        training_heads={},
        sign_seed=SIGN_SEED,
        bits=STEP_BITS,
    )
    residues, step = encode_update(), encode_step()
    parent = codec.apply_step(layout, codec.create_initial_model(layout, 0), step)
    milliseconds = [
        measure_milliseconds(encode_update),
        measure_milliseconds(lambda: residues + residues),
        measure_milliseconds(lambda: decode_rotated(residues, sign_seed=SIGN_SEED, value_count=value_count)),
        measure_milliseconds(encode_step),
        measure_milliseconds(lambda: codec.hash_model(codec.apply_step(layout, parent, step))),
    ]
    return [f"{value:.4g}" for value in (residues.nbytes / 1e6, len(step) / 1e6, *milliseconds)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--encoder", default="40m")
    features = [FeatureSpec(code=str(index), mean=0, std=1) for index in range(CODE_COUNT)]
    encoder_layout = Encoder(parser.parse_args().encoder, features).layout
    codec.compile_kernels()
    print_table(
        ["Update MB", "Step MB", "Encode update", "Add", "Decode sum", "Encode step", "Apply and hash"],
        [measure_size(encoder_layout, size) for size in (UPDATE_SIZE // 4, UPDATE_SIZE, 4 * UPDATE_SIZE)],
        title=f"{encoder_layout.parameter_count:,} parameters (CPU milliseconds, median of 5)",
    )
