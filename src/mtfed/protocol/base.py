"""The base class, field types, encoding and hash function of all messages and records."""

from typing import Annotated, BinaryIO, TypeVar

import blake3
import msgspec
from msgspec import Meta

from mtfed.protocol.errors import FormatError

Buffer = bytes | bytearray | memoryview

Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
"""A BLAKE3 hash in hexadecimal."""

Name = Annotated[str, Meta(pattern=r"\A[^\x00-\x20\x7f/\\.][^\x00-\x1f\x7f/\\]*\Z", max_length=64)]
"""A site, task or replica name: no control character or slash, and no leading dot or space."""

PublicKey = Annotated[bytes, Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, Meta(min_length=64, max_length=64)]
Count = Annotated[int, Meta(ge=0, le=10**12)]
PositiveCount = Annotated[int, Meta(ge=1, le=10**12)]

# The bounds also exclude NaN and infinity.
Finite = Annotated[float, Meta(ge=-1e30, le=1e30)]
NonNegative = Annotated[float, Meta(ge=0, le=1e30)]
Positive = Annotated[float, Meta(gt=0, le=1e30)]
Fraction = Annotated[float, Meta(ge=0, le=1)]

T = TypeVar("T")

_READ_SIZE = 1 << 20


class Struct(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An immutable, closed message. Subclasses pass `frozen=True, kw_only=True`."""


def encode(value: object) -> bytes:
    """Encode `value` as MessagePack. Equal values give equal bytes."""
    return msgspec.msgpack.encode(value, order="deterministic")


def decode(data: Buffer, value_type: type[T]) -> T:
    """Decode and validate MessagePack `data`, or raise `FormatError`."""
    try:
        return msgspec.msgpack.decode(data, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FormatError(f"invalid {value_type.__name__}: {error}") from error


def format_json(value: object) -> bytes:
    """Encode `value` as the contents of an indented JSON file."""
    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"


def hash_bytes(data: Buffer) -> Digest:
    return blake3.blake3(data).hexdigest()


def hash_file(file: BinaryIO) -> Digest:
    """Hash `file` from its current position, in constant memory."""
    hasher = blake3.blake3()
    while part := file.read(_READ_SIZE):
        hasher.update(part)
    return hasher.hexdigest()
