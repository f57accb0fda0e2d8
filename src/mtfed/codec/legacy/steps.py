"""Steps of versions 1 and 4. Version 2 is version 3 without a subspace, and is never `UNCHANGED_STEP`."""

import numpy as np

from mtfed.codec.framing import Reader
from mtfed.codec.geometry import Vector, check_finite, convert_vector
from mtfed.codec.heads import read_heads
from mtfed.codec.snapshot import Model, get_head
from mtfed.protocol.base import Fraction, Name, Struct
from mtfed.protocol.definition import Layout

PREAMBLES = (b"MTFS\x01", b"MTFS\x02", b"MTFS\x04")


class _Version1Header(Struct, frozen=True, kw_only=True):
    sign_seed: bytes
    encoder_decay: Fraction
    head_decay: Fraction
    tasks: tuple[Name, ...]


class _Version4Header(Struct, frozen=True, kw_only=True):
    tasks: tuple[Name, ...]


def read_version_1_step(
    layout: Layout, parent: Model, reader: Reader
) -> tuple[dict[str, Vector], bytes, tuple[float, ...]]:
    """Return the new heads, and the sign seed and parent factors of the delta that remains in `reader`.

    Version 1 applies at once. It has one factor for all quantized tensors, and a delta for each head.
    """
    header = reader.read_header(_Version1Header)
    heads = read_heads(reader, header.tasks, layout.head_size)
    for task, head in heads.items():
        parent_head = convert_vector(get_head(layout, parent, task), layout.head_size, f"head {task!r}")
        with np.errstate(over="ignore"):
            head += np.float32(header.head_decay) * parent_head
        check_finite(head, f"head {task!r} after the step")
    factors = tuple(header.encoder_decay if tensor.is_quantized else 1.0 for tensor in layout.tensors)
    return heads, header.sign_seed, factors


def apply_version_4_step(layout: Layout, parent: Model, reader: Reader) -> Model:
    """Version 4 has one vector for each task, and no pending change."""
    heads = read_heads(reader, reader.read_header(_Version4Header).tasks, layout.head_size)
    reader.check_end()
    parent.training_encoder_cache.clear()
    return Model(
        encoder=parent.encoder,
        heads={**parent.heads, **heads},
        training_heads={**parent.training_heads, **heads},
        specification=parent.specification,
        linear_paths=parent.linear_paths,
    )
