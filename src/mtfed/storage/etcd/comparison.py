"""Compares running members' databases. That finds what no checksum shows, such as a lost write."""

import asyncio
import enum
from collections.abc import Sequence
from dataclasses import dataclass

from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.cluster import get_majority
from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.storage.checksums import CorruptRecordError
from mtfed.storage.etcd.gateway import Gateway, Message
from mtfed.storage.etcd.maintenance import fetch_status
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.metadata import iterate_pages, verify_entries

_HASH_TIMEOUT_SECONDS = 30.0
_MINIMUM_HASHED_BYTES_PER_SECOND = 10 * 1024**2


class _Hash(Message, frozen=True, kw_only=True):
    hash: int = 0
    compact_revision: int = 0


class _Result(enum.Enum):
    EQUAL = enum.auto()
    DIFFERENT = enum.auto()
    UNKNOWN = enum.auto()


@dataclass
class Comparison:
    """It is undecided unless the member `is_confirmed` or `is_outvoted`."""

    replica_count: int
    revision: int
    equal_count: int = 1
    """It includes the member itself."""
    different_count: int = 0

    @property
    def is_confirmed(self) -> bool:
        return self.equal_count >= get_majority(self.replica_count)

    @property
    def is_confirmed_by_peers(self) -> bool:
        """Whether a majority is equal without the member itself, which is no witness if it is a copy."""
        return self.equal_count > get_majority(self.replica_count)

    @property
    def is_outvoted(self) -> bool:
        """A majority includes an intact disk, so the member's own is faulty."""
        return self.different_count >= get_majority(self.replica_count)


async def compare_databases(
    gateway: Gateway, peers: Sequence[Gateway], *, waits_for_all: bool = False, ignores_history: bool = False
) -> Comparison:
    """Compare the member at `gateway` with all others. Stop once that is decided, unless `waits_for_all`.

    With `ignores_history`, databases are equal if they differ only in what no replica reads: superseded
    values, and etcd's own fields of a record.
    """
    revision = await _read_revision(gateway)
    own_hash = await _fetch_hash(gateway, revision)
    comparison = Comparison(len(peers) + 1, revision)
    tasks = [
        asyncio.create_task(_compare_peer(gateway, peer, revision, own_hash, ignores_history))
        for peer in peers
    ]
    try:
        for task in asyncio.as_completed(tasks):
            result = await task
            comparison.equal_count += result is _Result.EQUAL
            comparison.different_count += result is _Result.DIFFERENT
            if comparison.is_outvoted or (comparison.is_confirmed and not waits_for_all):
                break
    finally:
        await cancel_tasks(tasks)
    return comparison


async def _compare_peer(
    gateway: Gateway, peer: Gateway, revision: int, own_hash: _Hash, ignores_history: bool
) -> _Result:
    """A peer that is down, at another compaction, or corrupt by its own checksums is not counted."""
    try:
        # Linearizable reads of equal databases return ascending revisions.
        if revision <= await _read_revision(peer) <= await _read_revision(gateway):
            peer_hash = await _fetch_hash(peer, revision)
            if peer_hash.compact_revision != own_hash.compact_revision:
                return _Result.UNKNOWN
            if peer_hash.hash == own_hash.hash:
                return _Result.EQUAL
            if ignores_history and await _has_equal_entries(gateway, peer, revision):
                return _Result.EQUAL
        await verify_entries(EtcdStore(peer))
    except UnavailableError:
        return _Result.UNKNOWN
    return _Result.DIFFERENT


async def _has_equal_entries(gateway: Gateway, peer: Gateway, revision: int) -> bool:
    """A corrupt record of the peer raises `UnavailableError`, and one of the member is a difference."""

    async def hash_pages(member: Gateway) -> list[str]:
        pages = iterate_pages(EtcdStore(member, read_revision=revision))
        return [hash_bytes(encode(page)) async for page in pages]

    peer_hashes = await hash_pages(peer)
    try:
        return peer_hashes == await hash_pages(gateway)
    except CorruptRecordError:
        return False


async def _read_revision(gateway: Gateway) -> int:
    return (await EtcdStore(gateway).fetch_position()).revision


async def _fetch_hash(gateway: Gateway, revision: int) -> _Hash:
    database_size = (await fetch_status(gateway)).db_size
    timeout_seconds = _HASH_TIMEOUT_SECONDS + database_size / _MINIMUM_HASHED_BYTES_PER_SECOND
    return await gateway.call_endpoint(
        "/v3/maintenance/hashkv", {"revision": revision}, _Hash, timeout_seconds=timeout_seconds
    )
