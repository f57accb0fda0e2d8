"""The optimizer state: what the coordinator carries from one round to the next, and sites never receive.

The format is a preamble, a MessagePack header, padding to a multiple of 64 bytes, and the header's tensors
as little-endian float32 values.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from mtfed.aggregation.metrics import ValidationState
from mtfed.codec import Vector
from mtfed.codec.framing import Reader, encode_header
from mtfed.protocol.base import Buffer, Struct

_PREAMBLE = b"MTFO\x02"
_VERSION_1_PREAMBLE = b"mtfed-optimizer\x01"
_ALIGNMENT = 64


class _Header(Struct, frozen=True, kw_only=True):
    tensor_names: tuple[str, ...]
    parameter_count: int
    validation: ValidationState


@dataclass(frozen=True)
class OptimizerState:
    tensors: Mapping[str, Vector] = field(default_factory=dict)
    """These are views of `data`."""
    validation: ValidationState = field(default_factory=dict)
    data: Buffer = b""


def parse_state(data: Buffer | None) -> OptimizerState:
    """Parse `data` without copying it. Version 1 has the momentum of another algorithm, which is dropped."""
    if data is None or data[: len(_VERSION_1_PREAMBLE)] == _VERSION_1_PREAMBLE:
        return OptimizerState()
    reader = Reader(data, "optimizer state")
    reader.read_preamble(_PREAMBLE)
    header = reader.read_header(_Header)
    reader.read_bytes(-len(_PREAMBLE + encode_header(header)) % _ALIGNMENT)
    tensors = {
        name: np.frombuffer(reader.read_bytes(4 * header.parameter_count), "<f4")
        for name in header.tensor_names
    }
    reader.check_end()
    return OptimizerState(tensors, header.validation, data)


def copy_state(
    previous: OptimizerState,
    *,
    tensor_names: Sequence[str],
    parameter_count: int,
    validation: ValidationState,
) -> OptimizerState:
    """Return a state with writable tensors. One that `previous` lacks, or has in another size, is zeros."""
    header = _Header(tensor_names=tuple(tensor_names), parameter_count=parameter_count, validation=validation)
    prefix = _PREAMBLE + encode_header(header)
    prefix += bytes(-len(prefix) % _ALIGNMENT)
    data = np.empty(len(prefix) + 4 * parameter_count * len(tensor_names), np.uint8).data
    data[: len(prefix)] = prefix
    vectors = np.frombuffer(data, "<f4", offset=len(prefix)).reshape(-1, parameter_count)
    for name, vector in zip(tensor_names, vectors, strict=True):
        source = previous.tensors.get(name)
        vector[:] = source if source is not None and source.size == parameter_count else 0
    return OptimizerState(dict(zip(tensor_names, vectors, strict=True)), validation, data)
