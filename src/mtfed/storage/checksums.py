"""The checksums of the metadata store's values, and of the files that no hash or signature refers to."""

from pathlib import Path

import blake3

from mtfed.protocol.base import T, decode, encode, hash_bytes
from mtfed.protocol.errors import FormatError, MetadataStoreError
from mtfed.storage.files import write_atomically

_MAGIC = b"\xc1MT1"
"""MessagePack never uses the byte 0xc1, so no record of release 0.3.1 or earlier starts like this."""
_CHECKSUM_SIZE = 8
_HEADER_SIZE = len(_MAGIC) + _CHECKSUM_SIZE
_DIGEST_LENGTH = 64


class CorruptRecordError(MetadataStoreError):
    """A stored key and value do not match their checksum."""


def add_checksum(key: bytes, value: bytes) -> bytes:
    return _MAGIC + _compute_checksum(key, value) + value


def has_checksum(stored_value: bytes) -> bool:
    return stored_value.startswith(_MAGIC)


def verify_checksum(key: bytes, stored_value: bytes) -> bytes:
    """Return the value without its header, or raise `CorruptRecordError`.

    A value of release 0.3.1 or earlier has neither the magic number nor the checksum, and is returned whole.
    """
    value = stored_value[_HEADER_SIZE:]
    is_matching = stored_value[len(_MAGIC) : _HEADER_SIZE] == _compute_checksum(key, value)
    if is_matching != has_checksum(stored_value):
        raise CorruptRecordError(f"the record {key.decode(errors='replace')!r} does not match its checksum")
    return value if is_matching else stored_value


def write_hashed_file(path: Path, value: object) -> None:
    """Write the hash of the encoded `value`, in hexadecimal, and then the value."""
    data = encode(value)
    write_atomically(path, [hash_bytes(data).encode(), data])


def read_hashed_file(path: Path, value_type: type[T]) -> T:
    """Return the value that `write_hashed_file` wrote, or raise `FormatError`."""
    contents = path.read_bytes()
    digest, data = contents[:_DIGEST_LENGTH], contents[_DIGEST_LENGTH:]
    if digest != hash_bytes(data).encode():
        raise FormatError(f"{path} is corrupt: its contents do not match the hash at its start")
    return decode(data, value_type)


def _compute_checksum(key: bytes, value: bytes) -> bytes:
    return blake3.blake3(len(key).to_bytes(4) + key + value).digest(_CHECKSUM_SIZE)
