"""Rotation, rate allocation, quantization and step application. Pure; docs/codec.md has the formats."""

from mtfed.codec.delta import decode_delta, encode_delta
from mtfed.codec.geometry import Vector
from mtfed.codec.hash_stream import derive_sign_seed
from mtfed.codec.heads import Head, split_head
from mtfed.codec.snapshot import (
    Model,
    create_initial_model,
    get_head,
    get_training_head,
    hash_head,
    hash_model,
    iterate_snapshot_parts,
    measure_snapshot_size,
    parse_model,
    serialize_model,
)
from mtfed.codec.step import (
    UNCHANGED_STEP,
    UNCHANGED_STEP_HASH,
    amend_step,
    apply_step,
    apply_verified_step,
    compile_kernels,
    compute_training_encoder,
    encode_step,
)

__all__ = [
    "UNCHANGED_STEP",
    "UNCHANGED_STEP_HASH",
    "Head",
    "Model",
    "Vector",
    "amend_step",
    "apply_step",
    "apply_verified_step",
    "compile_kernels",
    "compute_training_encoder",
    "create_initial_model",
    "decode_delta",
    "derive_sign_seed",
    "encode_delta",
    "encode_step",
    "get_head",
    "get_training_head",
    "hash_head",
    "hash_model",
    "iterate_snapshot_parts",
    "measure_snapshot_size",
    "parse_model",
    "serialize_model",
    "split_head",
]
