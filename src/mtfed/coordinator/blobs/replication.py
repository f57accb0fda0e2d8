"""Making blobs durable on a majority of the replicas, and reading them from any."""

import asyncio
import contextlib
import functools
import itertools
import logging
import time
import weakref
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from mtfed.coordinator.blobs.piece_writer import PieceWriter
from mtfed.coordinator.blobs.transfers import PROGRESS_TIMEOUT_SECONDS, OutgoingTransfer, Receiver, Sender
from mtfed.coordinator.cluster.peer_api import (
    SELECT_KNOWN_BLOBS,
    Acknowledgement,
    BlobKeys,
    StorePiecesRequest,
    StorePiecesResponse,
)
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.processes.jobs import JobPool
from mtfed.protocol.base import Buffer, hash_bytes
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.errors import ErrorCode, StorageError, UnavailableError
from mtfed.runtime.concurrency import create_shared_task
from mtfed.storage import records
from mtfed.storage.blobs import BlobStore

_FETCH_COUNT = 16
"""The limit on the concurrent fetches of one call. It bounds memory."""
_LINKED_BLOB_SIZE = 4 * 1024**2
"""A larger blob shares its file with an equal one: every restart of a custom encoder has the same step."""
_DISPENSABLE_KINDS = (BlobKind.PLAN, BlobKind.UPDATE, BlobKind.OPTIMIZER, BlobKind.SNAPSHOT)
"""Without one of these, a round is refused or the blob is computed again."""

_logger = logging.getLogger(__name__)


class _UndecidedBlobError(UnavailableError):
    """A majority lacks a dispensable blob, but only if the replicas that are catching up are counted."""


class Replicator:
    def __init__(self, blobs: BlobStore, peers: Peers, jobs: JobPool) -> None:
        self.blobs = blobs
        self.writer = PieceWriter(blobs, jobs)
        self.incarnation: int | None = None
        """None until this replica holds every referenced blob. It acknowledges nothing until then."""
        self._peers = peers
        self.receiver = Receiver(self.writer)
        self._sender = Sender(peers)
        self._repairs: dict[BlobKey, asyncio.Task[bool]] = {}
        self.snapshot_request_times: dict[BlobKey, float] = {}
        """When a site last continued the download of each snapshot."""
        self._push_locks = weakref.WeakValueDictionary[tuple[BlobKey, str], asyncio.Lock]()

    @property
    def is_pushing(self) -> bool:
        """Whether a long push of `store_blobs_durably` advances."""
        return time.monotonic() - self._sender.progressed_at < PROGRESS_TIMEOUT_SECONDS

    @property
    def is_fetching(self) -> bool:
        return time.monotonic() - self._peers.fetched_at < PROGRESS_TIMEOUT_SECONDS

    async def receive_pieces(self, request: StorePiecesRequest) -> StorePiecesResponse:
        results = await self.receiver.receive_pieces(request.pieces, self._create_acknowledgement())
        return StorePiecesResponse(results=tuple(results))

    def create_transfer(self, key: BlobKey, path: Path, *, size: int, owner: str) -> OutgoingTransfer:
        return OutgoingTransfer(self._sender, key, path, size=size, owner=owner)

    async def store_blobs_durably(self, blobs: Mapping[BlobKey, Buffer]) -> dict[str, int]:
        """Store `blobs` here and on a majority. Return the conditions of a transaction that names them.

        A repeated call continues the pushes of an earlier one.
        """

        def store_locally(key: BlobKey, data: Buffer) -> None:
            if len(data) <= _LINKED_BLOB_SIZE or not self.blobs.reuse_blob(key):
                self.blobs.put_blob(key, data)

        await asyncio.gather(*(asyncio.to_thread(store_locally, *item) for item in blobs.items()))
        transfers = [
            self.create_transfer(key, self.blobs.get_path(key), size=len(data), owner=str(key))
            for key, data in blobs.items()
        ]
        for transfer in transfers:
            transfer.transfer_id = transfer.key.digest
            transfer.cache_bytes(0, blobs[transfer.key])
        conditions: dict[str, int] = {}
        for blob_conditions in await asyncio.gather(
            *(self.replicate_blob(item, is_for_all=True) for item in transfers)
        ):
            # If a replica rejoined between two acknowledgements, the older one must fail the transaction.
            for key, incarnation in blob_conditions.items():
                conditions[key] = min(incarnation, conditions.get(key, incarnation))
        return conditions

    async def replicate_blob(self, transfer: OutgoingTransfer, *, is_for_all: bool) -> dict[str, int]:
        """Push a locally durable blob to a majority, or to every peer, and return once a majority has it.

        The result is the conditions, on the acknowledging replicas' incarnations, of any transaction
        that refers to the blob. If one of them has rejoined since, its disk may lack the blob.
        """
        transfer.path, transfer.is_awaited = self.blobs.get_path(transfer.key), True
        acknowledgements = [self._create_acknowledgement()]
        try:
            acknowledgements += await self._peers.call_hedged(
                functools.partial(self._push_blob, transfer),
                required_count=self._peers.majority - 1,
                size=None if is_for_all else transfer.size,
            )
        except UnavailableError as error:
            raise UnavailableError(f"blob {transfer.key} is not on a majority: {error}") from error
        finally:
            transfer.is_awaited = False
        return {records.REPLICA_PREFIX + entry.name: entry.incarnation for entry in acknowledgements}

    async def select_known_blobs(self, request: BlobKeys) -> BlobKeys:
        return BlobKeys(keys=tuple(filter(self.blobs.is_known, request.keys)))

    async def list_majority_copies(self, keys: Sequence[BlobKey]) -> list[tuple[BlobKey, ...]]:
        """Return the `keys` of each replica of a majority that has some, or raise `UnavailableError`."""

        async def list_known_keys(name: str) -> tuple[BlobKey, ...]:
            response = await self._peers.call_endpoint(name, SELECT_KNOWN_BLOBS, BlobKeys(keys=tuple(keys)))
            if not response.keys:
                raise UnavailableError(f"replica {name} has none of {len(keys)} blobs")
            return response.keys

        copies = [own_keys] if (own_keys := tuple(filter(self.blobs.is_known, keys))) else []
        return copies + await self._peers.call_hedged(
            list_known_keys, required_count=self._peers.majority - len(copies), size=None
        )

    async def select_required_updates(self, keys: Sequence[BlobKey]) -> list[BlobKey]:
        """Return the updates that this replica must have: its own, and any that no majority of peers has."""

        async def list_known_keys(name: str) -> tuple[BlobKey, ...]:
            with contextlib.suppress(UnavailableError):
                return (
                    await self._peers.call_endpoint(name, SELECT_KNOWN_BLOBS, BlobKeys(keys=tuple(keys)))
                ).keys
            return ()

        if not keys:
            return []
        own_keys = set(await asyncio.to_thread(self.blobs.list_keys, BlobKind.UPDATE))
        copy_counts = Counter(
            itertools.chain(*await asyncio.gather(*map(list_known_keys, self._peers.get_names())))
        )
        return [key for key in keys if key in own_keys or copy_counts[key] < self._peers.majority]

    async def read_blob(self, key: BlobKey) -> bytes | None:
        """Return a verified blob, or None if it is lost. A corrupt local copy is repaired from a peer."""
        data = await asyncio.to_thread(self.blobs.get_blob, key)
        if data is None and (data := await self._fetch_blob(key)) is not None:
            try:
                await asyncio.to_thread(self.blobs.put_blob, key, data)
            except StorageError as error:
                _logger.warning("cannot keep the fetched blob %s: %s", key, error)
        return data

    async def read_required_blob(self, key: BlobKey) -> bytes:
        data = await self.read_blob(key)
        if data is None:
            raise UnavailableError(f"no reachable replica has blob {key}")
        return data

    async def repair_blobs(
        self, keys: Iterable[BlobKey], *, verifies_hash: bool = True, skips_undecided: bool = False
    ) -> list[BlobKey]:
        """Fetch the blobs that are missing here or, if `verifies_hash`, corrupt. Return the lost ones.

        `skips_undecided` is for blobs that may have expired, or never have been stored.
        """
        remaining_keys = (key for key in list(keys) if verifies_hash or not self.blobs.contains_blob(key))
        lost_keys = []
        errors = []

        async def repair_remaining_keys() -> None:
            for key in remaining_keys:
                try:
                    if not await self._join_repair(key):
                        lost_keys.append(key)
                except UnavailableError as error:
                    if not (skips_undecided and isinstance(error, _UndecidedBlobError)):
                        errors.append(error)
                        return

        await asyncio.gather(*(repair_remaining_keys() for _ in range(_FETCH_COUNT)))
        if errors:
            raise errors[0]
        return lost_keys

    async def _join_repair(self, key: BlobKey) -> bool:
        """Share one repair among concurrent callers: at a commit, every site asks for the same step."""
        task = self._repairs.get(key)
        if task is None:
            task = self._repairs[key] = create_shared_task(self._repair_blob(key))
        return await asyncio.shield(task)

    async def _repair_blob(self, key: BlobKey) -> bool:
        try:
            if await asyncio.to_thread(self.blobs.verify_blob, key):
                return True
            if (data := await self._fetch_blob(key)) is not None:
                await asyncio.to_thread(self.blobs.put_blob, key, data)
            return data is not None
        finally:
            del self._repairs[key]

    def _create_acknowledgement(self) -> Acknowledgement:
        if self.incarnation is None:
            raise UnavailableError(f"replica {self._peers.name} is catching up")
        return Acknowledgement(name=self._peers.name, incarnation=self.incarnation)

    async def _push_blob(self, transfer: OutgoingTransfer, name: str) -> Acknowledgement:
        """An earlier push of the same blob ends first, because both would write one file."""
        async with self._push_locks.setdefault((transfer.key, name), asyncio.Lock()):
            return await transfer.complete_transfer(name)

    async def _fetch_blob(self, key: BlobKey) -> bytes | None:
        """Return a peer's verified copy, or None if the blob is lost. Raise if that is undecided.

        A durable blob was on a majority, so it is lost once a majority lacks it. A replica that is
        catching up may have lost its disk, and proves nothing unless every other replica answers too.
        Nor does a majority for an irreplaceable blob, because one of them may have had a corrupt copy.
        """
        missing_count = int(self.incarnation is not None)
        errors = []
        for name in self._peers.get_names():
            try:
                data = await self._peers.fetch_blob(name, key)
            except UnavailableError as error:
                errors.append(str(error))
                continue
            if isinstance(data, bytes) and await asyncio.to_thread(hash_bytes, data) == key.digest:
                return data
            missing_count += data is not ErrorCode.NOT_CAUGHT_UP
        if errors and (missing_count < self._peers.majority or key.kind not in _DISPENSABLE_KINDS):
            has_majority = 1 + len(self._peers.get_names()) - len(errors) >= self._peers.majority
            # The snapshot of round 0 has the initial weights, which no step can rebuild.
            is_dispensable = has_majority and key.kind in _DISPENSABLE_KINDS and key.round_number > 0
            error_type = _UndecidedBlobError if is_dispensable else UnavailableError
            raise error_type(f"cannot fetch blob {key}: {'; '.join(errors)}")
        return None
