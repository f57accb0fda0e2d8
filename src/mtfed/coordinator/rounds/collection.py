"""The sum and the envelopes of a round's updates, which are collected in batches while the updates arrive.

A replica stores only some of the updates. For the others, a peer that has them returns their sum and their
envelopes, which for a batch take little more than the size of one update. Residues add exactly, so the total
does not depend on the batches. Losing a collection costs only time.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path

from mtfed.aggregation.answers import UpdateEnvelopes, extract_envelopes
from mtfed.coordinator.alerts import AlertKind, Alerts
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.peer_api import MAXIMUM_BLOB_SIZE
from mtfed.coordinator.cluster.peers import TIMEOUT_SECONDS, Peers
from mtfed.coordinator.processes.jobs import COMPUTE_LOCK, JobPool
from mtfed.protocol.base import Digest, Struct, decode, encode
from mtfed.protocol.definition import Layout
from mtfed.protocol.endpoint import Endpoint
from mtfed.protocol.errors import RefusalReason, RoundRefusedError, UnavailableError
from mtfed.protocol.manifest import RoundResult
from mtfed.protocol.rounds import Receipt, RoundPlan, Update
from mtfed.runtime.concurrency import create_shared_task
from mtfed.storage.blobs import read_intact_blob
from mtfed.storage.records import RoundRecord, get_plan_key, get_update_key
from mtfed.updates.sums import PartialSum, UpdateSum

_MAXIMUM_BATCH_LENGTH = 128
_MAXIMUM_BATCH_SIZE = 64 * 1024**2
_MAXIMUM_BATCH_COUNT = 8
_PEER_TIMEOUT_SECONDS = 4 * TIMEOUT_SECONDS
_ALERT_ROUND_COUNT = 3
_CLAIM_BATCH_LENGTH = 32
"""These updates share the NumPy calls for their range claims, and hold `COMPUTE_LOCK` together."""


class UpdateBatch(Struct, frozen=True, kw_only=True):
    """It covers those of the requested updates that its replica has an intact copy of."""

    partial_sum: PartialSum
    envelopes: dict[str, UpdateEnvelopes]
    """By site, in a masked round."""


class BatchRequest(Struct, frozen=True, kw_only=True):
    round_number: int
    plan_hash: str
    receipts: tuple[Receipt, ...]


SUMMARIZE_UPDATES = Endpoint("/v1/peer/sums", BatchRequest, UpdateBatch)


class Collection:
    """What a replica has collected of one round."""

    def __init__(self, layout: Layout, plan: RoundPlan, plan_hash: Digest) -> None:
        """`plan_hash` is that of the stored bytes. Encoding `plan` again can give others."""
        self.layout, self.plan, self.plan_hash = layout, plan, plan_hash
        self.update_sum = UpdateSum(layout, plan)
        self.envelopes: dict[str, UpdateEnvelopes] = {}
        self.tasks: dict[str, asyncio.Task[None]] = {}
        """By site, the task of the last batch that had its update."""

    def add_batch(self, receipts: Sequence[Receipt], batch: UpdateBatch) -> list[Receipt]:
        """Return those of `receipts` that `batch` does not cover."""
        self.update_sum.add_partial_sum(batch.partial_sum, receipts)
        self.envelopes |= batch.envelopes
        return [receipt for receipt in receipts if not self.update_sum.contains_update(receipt)]


class UpdateCollector:
    def __init__(
        self, history: History, replicator: Replicator, peers: Peers, jobs: JobPool, alerts: Alerts
    ) -> None:
        self._history = history
        self._replicator = replicator
        self._peers = peers
        self._jobs = jobs
        self._alerts = alerts
        self._fallback_rounds = range(0)
        """The last consecutive rounds in which no peer has returned a requested partial sum."""
        self._newest: Collection | None = None
        self._slots = asyncio.Semaphore(_MAXIMUM_BATCH_COUNT)

    async def collect_updates(
        self, record: RoundRecord | RoundResult, receipts: Sequence[Receipt]
    ) -> Collection:
        """Return the round's collection once it has `receipts`. Raise `RoundRefusedError` if one is lost."""
        plan = await self._history.get_plan(record)
        layout = (await self._history.get_definition(plan.base_version)).layout
        collection = self._get_collection(layout, plan, get_plan_key(record).digest)
        missing = [receipt for receipt in receipts if not collection.update_sum.contains_update(receipt)]
        local, remote = list[Receipt](), list[Receipt]()
        for receipt in missing:
            if (task := collection.tasks.get(receipt.site_id)) is None or task.done():
                (local if self._replicator.blobs.is_known(get_update_key(receipt)) else remote).append(
                    receipt
                )
        for group, add_updates in ((local, self._add_local_updates), (remote, self._add_remote_updates)):
            for batch in _split_batches(group):
                task = create_shared_task(self._run_in_slot(add_updates, collection, batch))
                collection.tasks |= dict.fromkeys((receipt.site_id for receipt in batch), task)
        if tasks := {collection.tasks[receipt.site_id] for receipt in missing}:
            await asyncio.wait(tasks)  # Unlike `gather`, it cancels none that other callers share.
        for task in tasks:
            task.result()
        return collection

    async def summarize_updates(self, request: BatchRequest) -> UpdateBatch:
        """Answer a peer."""
        plan = await self._history.get_plan(
            RoundResult(round_number=request.round_number, plan_hash=request.plan_hash)
        )
        layout = (await self._history.get_definition(plan.base_version)).layout
        return await self._summarize_local_updates(layout, plan, request.receipts)

    def _get_collection(self, layout: Layout, plan: RoundPlan, plan_hash: Digest) -> Collection:
        newest = self._newest
        if newest is not None and newest.plan.round_number > plan.round_number:
            return Collection(layout, plan, plan_hash)
        if newest is None or newest.plan_hash != plan_hash:
            newest = self._newest = Collection(layout, plan, plan_hash)
            if plan.round_number > self._fallback_rounds.stop:
                self._alerts.update_alert(AlertKind.PARTIAL_SUMS, None)
        return newest

    def _record_fallback(self, round_number: int, error: UnavailableError) -> None:
        rounds = self._fallback_rounds
        if round_number < rounds.stop:
            return
        start = rounds.start if rounds and round_number == rounds.stop else round_number
        self._fallback_rounds = range(start, round_number + 1)
        if len(self._fallback_rounds) == _ALERT_ROUND_COUNT:
            message = (
                f"since round {start}, this replica fetches whole updates in place of their sums: {error}"
            )
            self._alerts.update_alert(AlertKind.PARTIAL_SUMS, message)

    async def _run_in_slot(
        self,
        add_updates: Callable[[Collection, Sequence[Receipt]], Awaitable[None]],
        collection: Collection,
        receipts: Sequence[Receipt],
    ) -> None:
        async with self._slots:
            await add_updates(collection, receipts)

    async def _summarize_local_updates(
        self, layout: Layout, plan: RoundPlan, receipts: Sequence[Receipt]
    ) -> UpdateBatch:
        directory = self._replicator.blobs.directory
        batch = await self._jobs.run_job(
            _summarize_updates, layout, directory, encode(receipts), context=plan
        )
        return decode(batch, UpdateBatch)

    async def _add_local_updates(self, collection: Collection, receipts: Sequence[Receipt]) -> None:
        """Fetch the updates that are absent or corrupt."""
        layout, plan = collection.layout, collection.plan
        if receipts := collection.add_batch(
            receipts, await self._summarize_local_updates(layout, plan, receipts)
        ):
            if lost_keys := await self._replicator.repair_blobs(map(get_update_key, receipts)):
                message = f"no reachable replica has an intact copy of {lost_keys[0]}"
                raise RoundRefusedError(RefusalReason.UNRECOVERABLE_UPDATE, message)
            if receipts := collection.add_batch(
                receipts, await self._summarize_local_updates(layout, plan, receipts)
            ):
                raise UnavailableError(
                    f"the local copy of the update of site {receipts[0].site_id} is corrupt"
                )

    async def _add_remote_updates(self, collection: Collection, receipts: Sequence[Receipt]) -> None:
        """With five replicas, no one peer has all of them."""

        async def request_batch(name: str, request: BatchRequest) -> UpdateBatch:
            batch = await self._peers.call_endpoint(
                name,
                SUMMARIZE_UPDATES,
                request,
                timeout_seconds=_PEER_TIMEOUT_SECONDS,
                maximum_size=MAXIMUM_BLOB_SIZE,
            )
            if not batch.partial_sum.step_scales:
                raise UnavailableError(f"replica {name} has none of the updates")
            return batch

        while receipts:
            request = BatchRequest(
                round_number=collection.plan.round_number,
                plan_hash=collection.plan_hash,
                receipts=tuple(receipts),
            )
            try:
                batch, *_ = await self._peers.call_hedged(
                    functools.partial(request_batch, request=request), required_count=1, size=receipts[0].size
                )
            except UnavailableError as error:
                self._record_fallback(collection.plan.round_number, error)
                await self._add_local_updates(collection, receipts)
                return
            receipts = collection.add_batch(receipts, batch)


def _split_batches(receipts: Sequence[Receipt]) -> Iterator[Sequence[Receipt]]:
    largest_size = max((receipt.size for receipt in receipts), default=1)
    length = min(max(_MAXIMUM_BATCH_SIZE // largest_size, 1), _MAXIMUM_BATCH_LENGTH)
    return (receipts[start : start + length] for start in range(0, len(receipts), length))


def _summarize_updates(layout: Layout, directory: Path, receipts: bytes, context: RoundPlan) -> bytes:
    """Take and return encoded messages, which cost a tenth of pickled ones."""
    update_sum, envelopes = UpdateSum(layout, context), dict[str, UpdateEnvelopes]()
    requested = decode(receipts, list[Receipt])
    for start in range(0, len(requested), _CLAIM_BATCH_LENGTH):
        with COMPUTE_LOCK:
            updates, segments = {}, []
            for receipt in requested[start : start + _CLAIM_BATCH_LENGTH]:
                if (payload := read_intact_blob(directory, get_update_key(receipt))) is not None:
                    updates[receipt.site_id] = update = decode(payload, Update)
                    segments.append(update_sum.add_update(receipt, update))
            if context.masking is not None:
                envelopes.update(
                    zip(updates, extract_envelopes(list(updates.values()), segments), strict=True)
                )
    return encode(UpdateBatch(partial_sum=update_sum.get_partial_sum(), envelopes=envelopes))
