"""Bounds-checked, zero-copy reading of the binary formats."""

import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

from mtfed.codec.geometry import Vector, check_finite
from mtfed.protocol.base import Buffer, T, decode, encode
from mtfed.protocol.errors import FormatError

_MAXIMUM_HEADER_SIZE = 2**28


def encode_header(header: object) -> bytes:
    """Encode a MessagePack header for `Reader.read_header`."""
    encoded = encode(header)
    return struct.pack("<I", len(encoded)) + encoded


def get_bitmap_size(count: int) -> int:
    return -(-count // 8)


def encode_bitmap(flags: NDArray[np.bool_]) -> bytes:
    return np.packbits(flags, bitorder="little").tobytes()


class Reader:
    """Reads little-endian fields in order. Every failure is a `FormatError` that names `format_name`."""

    def __init__(self, data: Buffer, format_name: str) -> None:
        self._remaining = memoryview(data).cast("B").toreadonly()
        self.format_name = format_name

    def read_bytes(self, size: int) -> memoryview:
        if size > len(self._remaining):
            raise FormatError(
                f"the {self.format_name} is truncated: "
                f"a field needs {size} bytes, {len(self._remaining)} remain"
            )
        field, self._remaining = self._remaining[:size], self._remaining[size:]
        return field

    def read_fields(self, field_format: str) -> tuple[Any, ...]:
        """Unpack the `struct` format `field_format`."""
        return struct.unpack(field_format, self.read_bytes(struct.calcsize(field_format)))

    def read_floats(self, count: int) -> Vector:
        """Return a read-only view of `count` finite values."""
        values = np.frombuffer(self.read_bytes(4 * count), dtype="<f4")
        check_finite(values, f"the {self.format_name}")
        return values

    def read_bitmap(self, count: int) -> NDArray[np.bool_]:
        packed = np.frombuffer(self.read_bytes(get_bitmap_size(count)), np.uint8)
        return np.unpackbits(packed, count=count, bitorder="little").view(np.bool_)

    def read_preamble(self, *preambles: bytes) -> int:
        """Return the format version. Each of `preambles` is the same magic number and a one-byte version."""
        magic, version = self.read_fields("<4sB")
        if magic != (expected := preambles[0][:4]):
            raise FormatError(f"the {self.format_name} starts with {magic!r}, expected {expected!r}")
        if version not in (versions := [preamble[4] for preamble in preambles]):
            names = " or ".join(map(str, sorted(versions)))
            raise FormatError(f"the {self.format_name} has format version {version}, expected {names}")
        return int(version)

    def read_header(self, header_type: type[T]) -> T:
        """Decode a length-prefixed MessagePack header. Only the canonical encoding is accepted."""
        (size,) = self.read_fields("<I")
        if size > _MAXIMUM_HEADER_SIZE:
            raise FormatError(f"the {self.format_name} header has {size} bytes, above {_MAXIMUM_HEADER_SIZE}")
        encoded = self.read_bytes(size)
        header = decode(encoded, header_type)
        if encode(header) != encoded:
            raise FormatError(f"the {self.format_name} header is not canonically encoded")
        return header

    def read_remainder(self) -> memoryview:
        return self.read_bytes(len(self._remaining))

    def check_end(self) -> None:
        if len(self._remaining):
            raise FormatError(f"the {self.format_name} has {len(self._remaining)} trailing bytes")
