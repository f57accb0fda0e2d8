"""Layouts and inputs that the codec's tests share."""

from pathlib import Path

import numpy as np

from mtfed import codec
from mtfed.protocol.definition import Layout, Subspace, TensorSpec

SIGN_SEED = codec.derive_sign_seed(1, 2, "uplink")
VERSION_2_DIRECTORY = Path(__file__).with_name("version_2_steps")
"""Steps with deltas of format 2, which the first release encoded."""


def create_layout(*shapes):
    """Alternate quantized and unquantized tensors of the given shapes or sizes."""
    tensors = tuple(
        TensorSpec(
            name=f"tensor{index}",
            shape=shape if isinstance(shape, tuple) else (shape,),
            is_quantized=index % 2 == 0,
            initial_mean=float(index % 2),
            initial_bound=0.1,
        )
        for index, shape in enumerate(shapes)
    )
    return Layout(tensors=tensors, head_size=5)


SMALL_LAYOUT = create_layout((50, 100), 7, 4000, 3)
LARGE_LAYOUT = create_layout(300_001, 33, (1000, 800), 2018)
"""Three chunks, two of them with a padded block."""


def create_delta(layout, seed=0):
    """Heavy-tailed values."""
    return np.random.default_rng(seed).standard_t(5, layout.parameter_count).astype(np.float32)


def create_uneven_delta(layout, seed=0):
    """Block energies that span all levels, zero blocks and zero rows. The same under any NumPy."""
    delta = codec.create_initial_model(layout, seed).encoder
    delta /= np.float32(1 + (np.arange(delta.size) // 4096 + 7 * seed) % 89) ** 2
    delta[400_000 : 420_000 + 1000 * seed] = 0
    return delta


def encode_delta(layout, delta, bits=0.57, **options):
    return codec.encode_delta(layout, delta, sign_seed=SIGN_SEED, bits=bits, **options)


def decode_delta(layout, payload):
    return codec.decode_delta(layout, payload, sign_seed=SIGN_SEED)


def encode_step(
    layout, delta, tasks=("a", "死亡 [率]"), bits=0.57, parent_factors=(0.99, 1, 0.3, 0.7), shapes=None
):
    heads = {task: delta[index : index + layout.head_size] for index, task in enumerate(tasks)}
    return codec.encode_step(
        layout,
        subspace=Subspace(seed=SIGN_SEED, shapes=shapes or {}),
        coefficients=delta,
        parent_factors=parent_factors,
        heads=heads,
        training_heads={task: head[::-1] for task, head in heads.items()},
        sign_seed=SIGN_SEED,
        bits=bits,
    )
