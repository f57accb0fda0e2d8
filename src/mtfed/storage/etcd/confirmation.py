"""Withholds what the local member has applied until a majority has applied the same.

Raft agrees only on the log. Each member evaluates a transaction's conditions on its own database, so a
corrupt one can commit a transaction that fails everywhere else.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from typing import NoReturn, TypeVar

from mtfed.protocol.base import Digest, encode, hash_bytes
from mtfed.protocol.cluster import MetadataPosition, get_majority
from mtfed.protocol.errors import MetadataStoreError, UnavailableError
from mtfed.runtime.concurrency import cancel_tasks, create_shared_task
from mtfed.storage.etcd.gateway import TIMEOUT_SECONDS, Gateway
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.metadata import Change, Listing

_RETRY_SECONDS = 0.25
_READS_IN_FLIGHT = 8
"""For each peer. It bounds the connections to a silent one."""
_STALL_CHECK_SECONDS = 0.5
_STALL_CHECK_COUNT = 4
"""Checks are counted in place of seconds, so that a busy event loop is no stall."""

_ReadT = TypeVar("_ReadT", Listing, MetadataPosition)


class RevisionConfirmer:
    """Watches all members. A revision is confirmed once a majority has the same changes up to it."""

    def __init__(self, list_gateways: Callable[[], Sequence[Gateway]]) -> None:
        """`list_gateways` returns those of all members in a fixed order, with the local one first."""
        self._list_gateways = list_gateways
        self._member_count = len(list_gateways())
        self._majority = get_majority(self._member_count)
        self._confirmed_revision = 0
        self._has_baseline = asyncio.Event()
        self._digests: dict[int, dict[int, Digest]] = {}
        """By unconfirmed revision and member index, the hash of that revision's changes."""
        self._waiters: dict[asyncio.Event, int] = {}
        self._read_slots = [asyncio.Semaphore(_READS_IN_FLIGHT) for _ in range(self._member_count)]
        self._next_reads: dict[int, asyncio.Task[int]] = {}
        """By peer index, the read that has not been sent yet."""
        self._reads: set[asyncio.Task[int]] = set()

    async def close(self) -> None:
        await cancel_tasks(list(self._reads))

    async def wait_for_peers(self) -> None:
        """Return once the current revisions of a majority are confirmed, or raise `UnavailableError`.

        The local member is part of that majority, which includes an intact database.
        """
        tasks = [asyncio.create_task(self._wait_for_peer(index)) for index in range(1, self._member_count)]
        results = asyncio.as_completed(tasks)
        success_count, failure_count = 1, 0
        try:
            while success_count < self._majority:
                try:
                    await next(results)
                    success_count += 1
                except UnavailableError:
                    failure_count += 1
                    if self._member_count - failure_count < self._majority:
                        raise
        finally:
            await cancel_tasks(tasks)

    async def _wait_for_peer(self, index: int) -> None:
        if (read := self._next_reads.get(index)) is None:
            read = self._next_reads[index] = create_shared_task(self._read_revision(index))
            self._reads.add(read)
            read.add_done_callback(self._reads.discard)
        await asyncio.wait([read])  # Its cancellation would close the connection.
        if read.cancelled():
            raise MetadataStoreError("the local member has stopped")
        await self.wait_for_revision(read.result())

    async def _read_revision(self, index: int) -> int:
        async with self._read_slots[index]:
            del self._next_reads[index]
            return (await EtcdStore(self._list_gateways()[index]).fetch_position()).revision

    def confirm_revision(self, revision: int) -> None:
        """Accept `revision`, at which a majority has the member's database, and equal later changes."""
        if revision > self._confirmed_revision:
            self._confirmed_revision = revision
            self._digests = {key: value for key, value in self._digests.items() if key > revision}
        self._has_baseline.set()
        self._advance_revision()

    async def wait_for_revision(self, revision: int) -> None:
        """Return once `revision` is confirmed, or raise `MetadataStoreError`."""
        if revision <= self._confirmed_revision:
            return
        is_confirmed = asyncio.Event()
        self._waiters[is_confirmed] = revision
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                await is_confirmed.wait()
        except TimeoutError as error:
            raise MetadataStoreError(
                f"no majority of the members has confirmed revision {revision}"
            ) from error
        finally:
            del self._waiters[is_confirmed]

    async def follow_members(self, compare_contents: Callable[[], Awaitable[object]]) -> NoReturn:
        """Confirm each revision after the first `confirm_revision`.

        That stalls if the changes differ or have been compacted, or a watch is silent. `compare_contents`
        then compares the whole databases, and calls `confirm_revision` if they are equal.
        """
        await self._has_baseline.wait()
        has_stalled = False
        while True:
            indexes = range(self._member_count)
            tasks = [asyncio.create_task(self._follow_member(index)) for index in indexes]
            try:
                if has_stalled:
                    with contextlib.suppress(UnavailableError):
                        await compare_contents()
                await self._wait_for_stall()
                has_stalled = True
            finally:
                await cancel_tasks(tasks)

    async def _wait_for_stall(self) -> None:
        check_count = 0
        while check_count < _STALL_CHECK_COUNT:
            revision = self._confirmed_revision
            await asyncio.sleep(_STALL_CHECK_SECONDS)
            check_count = check_count + 1 if self._waiters and revision == self._confirmed_revision else 0

    async def _follow_member(self, index: int) -> NoReturn:
        while True:
            store = EtcdStore(self._list_gateways()[index])
            with contextlib.suppress(UnavailableError):
                async for changes in store.watch_changes(self._confirmed_revision):
                    for revision, group in itertools.groupby(changes, key=lambda change: change.revision):
                        if revision > self._confirmed_revision:
                            self._digests.setdefault(revision, {})[index] = hash_bytes(encode(list(group)))
                    self._advance_revision()
            await asyncio.sleep(_RETRY_SECONDS)

    def _advance_revision(self) -> None:
        while 0 in (digests := self._digests.get(self._confirmed_revision + 1, {})):
            if sum(digest == digests[0] for digest in digests.values()) < self._majority:
                break
            self._confirmed_revision += 1
            del self._digests[self._confirmed_revision]
        for is_confirmed, revision in self._waiters.items():
            if revision <= self._confirmed_revision:
                is_confirmed.set()


class ConfirmedStore:
    """A `MetadataStore` that returns only what `store` has at a confirmed revision."""

    def __init__(self, store: EtcdStore, confirmer: RevisionConfirmer) -> None:
        self._store = store
        self._confirmer = confirmer

    async def get_range(self, prefix: str, *, first_key: str | None = None, limit: int = 0) -> Listing:
        return await self._confirm_read(self._store.get_range(prefix, first_key=first_key, limit=limit))

    async def fetch_position(self) -> MetadataPosition:
        return await self._confirm_read(self._store.fetch_position())

    async def _confirm_read(self, read: Awaitable[_ReadT]) -> _ReadT:
        """A member that has wrongly rejected a transaction stays behind, which only its peers can show."""
        peer_check = asyncio.create_task(self._confirmer.wait_for_peers())
        try:
            result = await read
            await self._confirmer.wait_for_revision(result.revision)
            await peer_check
            return result
        finally:
            await cancel_tasks([peer_check])

    async def commit_transaction(
        self,
        *,
        conditions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
    ) -> int | None:
        revision = await self._store.commit_transaction(
            conditions=conditions, puts=puts, deleted_prefixes=deleted_prefixes
        )
        await self._confirmer.wait_for_revision(revision or 0)
        return revision

    async def watch_changes(self, after_revision: int) -> AsyncGenerator[list[Change], None]:
        async with contextlib.aclosing(self._store.watch_changes(after_revision)) as batches:
            async for changes in batches:
                await self._confirmer.wait_for_revision(changes[-1].revision)
                yield changes

    async def compact_history(self, revision: int) -> None:
        await self._store.compact_history(revision)
