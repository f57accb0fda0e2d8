"""Verifies a stopped member's database. etcd can send it to a peer before it serves any client.

The file is a bbolt B+ tree of buckets. The bucket `key` maps each revision to a protobuf `KeyValue`.
"""

import mmap
import os
import re
import struct
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import BinaryIO, NamedTuple

import blake3
import msgspec
from google.protobuf.message import DecodeError

from mtfed.protocol.base import decode
from mtfed.protocol.errors import FormatError
from mtfed.storage.checksums import CorruptRecordError, has_checksum, verify_checksum
from mtfed.storage.etcd import wal_messages
from mtfed.storage.records import FEDERATION_KEY, FederationRecord

_PAGE_HEADER = struct.Struct("=QHHI")  # ID, flags, element count, overflow page count.
_META = struct.Struct("=8xI4xQ16xQQQ")  # Page size, root page, page count, transaction ID, checksum.
_BRANCH_ELEMENT = struct.Struct("=IIQ")  # Key offset, key size, child page.
_LEAF_ELEMENT = struct.Struct("=4xIII")  # Key offset, key size, value size.
_BUCKET_HEADER = struct.Struct("=Q8x")  # Root page, or 0 if the bucket's only page follows.
_REVISION = struct.Struct(">Q9x")  # A deletion has one more byte.
_BRANCH_FLAG, _LEAF_FLAG = 1, 2
_MAXIMUM_DEPTH = 32
_DIGEST_SIZE = 16
_FNV_OFFSET, _FNV_PRIME = 0xCBF29CE484222325, 0x100000001B3
_MEMBER_ID = re.compile(rb"[0-9a-f]{1,16}")

_Items = Iterator[tuple[bytes, bytes]]


class DatabaseState(NamedTuple):
    term: int = 0
    """The term of the last applied entry."""
    applied_index: int = 0
    """The index of that entry. After a crash it can be past the end of an intact log."""
    epoch: int | None = None
    """None until the store is seeded."""
    digests: Mapping[int, bytes] = {}
    """By revision, a hash of all keys and values at that revision. The highest is the database's own."""


class _Member(msgspec.Struct):
    id: int


def verify_database(path: Path, digest_revisions: Collection[int] = ()) -> DatabaseState:
    """Check the tree and every record, or raise `FormatError`. A missing database has applied nothing.

    The result has a digest for each of `digest_revisions` that is in the database's history.
    """
    if not path.exists() or path.stat().st_size == 0:
        return DatabaseState()
    try:
        with path.open("rb", buffering=0) as file:
            tree = _Tree(file)
            _require(tree.buckets.keys() >= {b"key", b"meta"}, "a bucket is missing")
            _verify_members(tree)
            meta = dict(tree.iterate_bucket(b"meta"))
            compacted_revision = max(
                _REVISION.unpack(meta.get(name, bytes(_REVISION.size)))[0]
                for name in (b"scheduledCompactRev", b"finishedCompactRev")
            )
            epoch, digests = _verify_records(
                tree.iterate_bucket(b"key"), compacted_revision, digest_revisions
            )
    except (FormatError, CorruptRecordError, DecodeError, msgspec.DecodeError, struct.error) as error:
        raise FormatError(f"invalid database {path}: {error}") from error
    term, applied_index = (int.from_bytes(meta.get(name, b"")) for name in (b"term", b"consistent_index"))
    return DatabaseState(term=term, applied_index=applied_index, epoch=epoch, digests=digests)


def _verify_members(tree: "_Tree") -> None:
    for key, value in tree.iterate_bucket(b"members"):
        member = msgspec.json.decode(value.decode(errors="replace"), type=_Member)
        _require(key == b"%x" % member.id, f"member {member.id:x} is stored as {key!r}")
    for key, _ in tree.iterate_bucket(b"members_removed"):
        _require(_MEMBER_ID.fullmatch(key) is not None, f"{key!r} is not a member ID")


def _verify_records(
    items: _Items, compacted_revision: int, digest_revisions: Collection[int]
) -> tuple[int | None, dict[int, bytes]]:
    """Return the epoch and the digests.

    Above `compacted_revision` no revision is missing, and every deletion has a key.
    """
    record_hashes: dict[bytes, int] = {}
    digest = 0  # The XOR of `record_hashes`, which does not depend on the compacted history.
    digests = {}
    last_revision = max(compacted_revision, 1)
    requires_checksum = False
    federation = None
    for revision_bytes, data in items:
        (revision,) = _REVISION.unpack_from(revision_bytes)
        _require(revision <= last_revision + 1, f"revision {last_revision + 1} is missing")
        if revision > last_revision and last_revision in digest_revisions:
            digests[last_revision] = digest.to_bytes(_DIGEST_SIZE)
        last_revision = max(last_revision, revision)
        record = wal_messages.KeyValue.FromString(data)
        is_known = record.key in record_hashes or revision <= compacted_revision
        digest ^= record_hashes.pop(record.key, 0)
        if len(revision_bytes) > _REVISION.size:
            _require(is_known, f"revision {revision} deletes an unknown key")
            continue
        _require(record.mod_revision == revision, f"revision {revision} has the record of another")
        value = verify_checksum(record.key, record.value)
        _require(has_checksum(record.value) or not requires_checksum, f"revision {revision} has no checksum")
        requires_checksum = has_checksum(record.value)
        record_hashes[record.key] = int.from_bytes(blake3.blake3(data).digest(_DIGEST_SIZE))
        digest ^= record_hashes[record.key]
        if record.key == FEDERATION_KEY.encode():
            federation = value
    digests[last_revision] = digest.to_bytes(_DIGEST_SIZE)
    return None if federation is None else decode(federation, FederationRecord).epoch, digests


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise FormatError(message)


class _Tree:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        first = self._read_meta(0)
        second = self._read_meta(first[1] if first else mmap.PAGESIZE)
        _require(bool(first or second), "both meta pages are corrupt")
        _, self._page_size, root_id, self._page_count = max(first, second)
        self.buckets = dict(self._iterate_page(self._read_page(root_id)))

    def iterate_bucket(self, name: bytes) -> _Items:
        """Yield the keys and values in order. A missing bucket is empty."""
        if (bucket := self.buckets.get(name)) is None:
            return
        (root_id,) = _BUCKET_HEADER.unpack_from(bucket)
        previous_key = b""
        for key, value in self._iterate_page(
            self._read_page(root_id) if root_id else bucket[_BUCKET_HEADER.size :]
        ):
            _require(key > previous_key, "the keys of a bucket are out of order")
            previous_key = key
            yield key, value

    def _read_meta(self, offset: int) -> tuple[int, ...]:
        """Return the transaction ID, page size, root page and page count, or () if the page is corrupt."""
        data = os.pread(self._file.fileno(), _META.size, offset + _PAGE_HEADER.size)
        page_size, root_id, page_count, transaction_id, checksum = _META.unpack(data)
        digest = _FNV_OFFSET
        for byte in data[:-8]:
            digest = (digest ^ byte) * _FNV_PRIME % 2**64
        return (transaction_id, page_size, root_id, page_count) if digest == checksum else ()

    def _read_page(self, page_id: int) -> bytes:
        _require(page_id < self._page_count, f"page {page_id} does not exist")
        page = os.pread(self._file.fileno(), self._page_size, page_id * self._page_size)
        stored_id, _, _, overflow_count = _PAGE_HEADER.unpack_from(page)
        is_valid = stored_id == page_id and page_id + overflow_count < self._page_count
        _require(is_valid, f"the header of page {page_id} is corrupt")
        if overflow_count:
            size = (1 + overflow_count) * self._page_size
            return os.pread(self._file.fileno(), size, page_id * self._page_size)
        return page

    def _iterate_page(self, page: bytes, depth: int = 0) -> _Items:
        page_id, flags, count, _ = _PAGE_HEADER.unpack_from(page)
        _require(flags in (_BRANCH_FLAG, _LEAF_FLAG) and depth < _MAXIMUM_DEPTH, f"page {page_id} is no node")
        element = _BRANCH_ELEMENT if flags == _BRANCH_FLAG else _LEAF_ELEMENT
        previous_end = _PAGE_HEADER.size + count * element.size
        for offset in range(_PAGE_HEADER.size, previous_end, element.size):
            key_offset, key_size, last_field = element.unpack_from(page, offset)
            # The keys and values follow the elements without a gap, so a changed count or size shows.
            _require(offset + key_offset == previous_end, f"an element of page {page_id} is corrupt")
            key_end = previous_end + key_size
            key = page[previous_end:key_end]
            if flags == _LEAF_FLAG:
                previous_end = key_end + last_field
                yield key, page[key_end:previous_end]
            else:
                previous_end = key_end
                children = self._iterate_page(self._read_page(last_field), depth + 1)
                first_child = next(children, (b"", b""))
                _require(first_child[0] == key, f"page {last_field} does not belong to page {page_id}")
                yield first_child
                yield from children
