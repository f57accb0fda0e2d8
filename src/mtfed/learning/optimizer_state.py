"""The optimizer state: what the coordinator carries from one round to the next, and sites never receive.

The format is a preamble, a MessagePack header, and the header's tensors as little-endian float32 values.
"""

from collections.abc import Mapping

import numpy as np

from mtfed.codec import Vector
from mtfed.codec.framing import Reader, encode_header
from mtfed.protocol.base import Buffer, Struct

_PREAMBLE = b"MTFO\x03"
_EARLIER_PREAMBLES = (b"mtfed-optimizer\x01", b"MTFO\x02")


class _Header(Struct, frozen=True, kw_only=True):
    sizes: dict[str, int]


def parse_state(data: Buffer | None) -> dict[str, Vector]:
    """Return copies of the tensors. An earlier format has another algorithm's momentum, so it gives none."""
    if data is None or bytes(data[:16]).startswith(_EARLIER_PREAMBLES):
        return {}
    reader = Reader(data, "optimizer state")
    reader.read_preamble(_PREAMBLE)
    tensors = {
        name: reader.read_floats(size).copy() for name, size in reader.read_header(_Header).sizes.items()
    }
    reader.check_end()
    return tensors


def serialize_state(tensors: Mapping[str, Vector]) -> bytes:
    header = _Header(sizes={name: tensor.size for name, tensor in tensors.items()})
    parts = (np.ascontiguousarray(tensors[name], "<f4").data for name in sorted(tensors))
    return b"".join([_PREAMBLE, encode_header(header), *parts])
