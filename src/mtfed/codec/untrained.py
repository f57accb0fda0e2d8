"""An encoder's weights without any update: those of version 0, after the migrations.

A migration that freezes a tensor stores its trained values among the specification's constants, and one that
unfreezes it stores them in the step. See journal/forgetting-frozen-layers.md.
"""

import json
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from msgspec.structs import replace

from mtfed.codec.geometry import Vector
from mtfed.codec.migration import (
    AxisRuns,
    IndexRun,
    Migration,
    TensorMapping,
    encode_migration,
    iterate_tensors,
    migrate_encoder,
    parse_migration,
)
from mtfed.codec.snapshot import create_initial_model
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.definition import Layout, ModelSpecification, TensorSpec

_LENGTH_SIZE = 8
_NUMPY_TYPES = {"F64": "<f8", "F32": "<f4", "F16": "<f2"}
_BFLOAT16 = "BF16"


@dataclass(frozen=True)
class UntrainedWeights:
    specification: ModelSpecification
    encoder: Vector
    frozen_tensors: dict[str, Vector] = field(default_factory=dict)
    """The values of those constants that an earlier specification trained."""

    def apply_migration(self, step: bytes) -> "UntrainedWeights":
        migration, values = parse_migration(step)
        source, target = self.specification, migration.specification
        encoder = migrate_encoder(migration, values, self.encoder)
        if target.is_pretrained and target.encoder != source.encoder:  # It copies no tensor.
            return UntrainedWeights(target, encoder)
        for name, tensor in iterate_tensors(target.layout, encoder):
            if (frozen := self.frozen_tensors.get(name)) is not None and frozen.ndim == tensor.ndim:
                tensor[...] = _fit_shape(frozen, tensor.shape, migration.seed)
        sources = self.frozen_tensors | dict(iterate_tensors(source.layout, self.encoder))
        frozen_tensors = {
            name: _fit_shape(sources[name], entry["shape"], migration.seed)
            for name, entry in _read_constant_entries(target.constants).items()
            if name in sources and sources[name].ndim == len(entry["shape"])
        }
        return UntrainedWeights(target, encoder, frozen_tensors)

    def create_reset_step(self, specification_version: int) -> bytes | None:
        """Return the migration that gives a challenger the untrained constants, unless they are in force."""
        source = self.specification
        constants = _replace_constants(source.constants, self.frozen_tensors)
        if constants == source.constants:
            return None
        runs: dict[str, AxisRuns] = {
            tensor.name: tuple((IndexRun(0, 0, size),) for size in tensor.shape)
            for tensor in source.layout.tensors
        }
        migration = Migration(
            base_specification_version=specification_version,
            specification=replace(source, constants=constants, constants_hash=hash_bytes(constants)),
            mapping=TensorMapping(source_layout=source.layout, runs=runs),
            fills={},
            seed=0,
            head_runs=(),
            removed_outputs=(),
            code_runs=(),
            keeps_output_paths=True,
            served_specification=source,
        )
        return encode_migration(migration)


def freezes_tensors(step: bytes) -> bool:
    """Decide whether a trainable tensor's name is that of a stored constant after the migration `step`."""
    migration, _ = parse_migration(step)
    names = _read_constant_entries(migration.specification.constants)
    return any(tensor.name in names for tensor in migration.mapping.source_layout.tensors)


def _fit_shape(tensor: Vector, shape: Sequence[int], seed: int) -> Vector:
    """A step maps no entries of a constant, so another shape gets random values with the same moments."""
    if tensor.shape == tuple(shape):
        return tensor.copy()
    values = tensor.ravel().astype(np.float64)
    mean = math.fsum(values) / len(values)
    bound = math.sqrt(3 * math.fsum(np.square(values - mean)) / len(values))
    spec = TensorSpec(
        name="tensor", shape=tuple(shape), is_quantized=False, initial_mean=mean, initial_bound=bound
    )
    return create_initial_model(Layout(tensors=(spec,), head_size=1), seed).encoder.reshape(shape)


def _find_data_start(constants: bytes) -> int:
    return _LENGTH_SIZE + int.from_bytes(constants[:_LENGTH_SIZE], "little")


def _read_constant_entries(constants: bytes) -> dict[str, Any]:
    """Return the safetensors header's floating-point entries. The library needs PyTorch for bfloat16."""
    header = json.loads(constants[_LENGTH_SIZE : _find_data_start(constants)]) if constants else {}
    return {name: entry for name, entry in header.items() if entry.get("dtype") in (*_NUMPY_TYPES, _BFLOAT16)}


def _replace_constants(constants: bytes, tensors: dict[str, Vector]) -> bytes:
    """Keep the header, so that an encoder that has loaded the result serializes to the same bytes."""
    result, entries, offset = (
        bytearray(constants),
        _read_constant_entries(constants),
        _find_data_start(constants),
    )
    for name, tensor in tensors.items():
        dtype, (start, stop) = entries[name]["dtype"], entries[name]["data_offsets"]
        values = tensor.ravel()
        if dtype == _BFLOAT16:
            data = (values.view(np.uint32) >> 16).astype("<u2").tobytes()
        else:
            data = values.astype(_NUMPY_TYPES[dtype]).tobytes()
        result[offset + start : offset + stop] = data
    return bytes(result)
