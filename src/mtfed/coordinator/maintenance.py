"""The background work of every replica, leader or not."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Awaitable, Callable
from typing import NoReturn

import tenacity

from mtfed.codec.summation import BATCH_LENGTH
from mtfed.coordinator.alerts import AlertKind
from mtfed.coordinator.blobs import repair, retention
from mtfed.coordinator.node import Node
from mtfed.coordinator.rounds.ingest import Ingest
from mtfed.protocol.errors import RoundRefusedError, StorageError, UnavailableError
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL
from mtfed.protocol.rounds import Receipt
from mtfed.storage import records
from mtfed.storage.records import RoundRecord, RoundState
from mtfed.storage.supervisor import EtcdSupervisor

SCRUB_SECONDS = 24 * 3600.0
COMPACTION_SECONDS = 30.0
HOST_CHECK_SECONDS = 2.0
LOW_DISK_BYTES = 1024**3
_RETRY_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class Maintenance:
    def __init__(self, node: Node, ingest: Ingest) -> None:
        self._node = node
        self._view = view = node.view
        self._ingest = ingest
        self._next_repaired_round = max(
            0, view.round.last_finished_round - view.settings.settings.retained_round_count + 1
        )
        self._thinned_index = -1
        self._compactable_revision = view.revision

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._repeat_on_round_change(self._follow_model))
            tasks.create_task(self._repeat_on_round_change(self._maintain_blobs))
            tasks.create_task(self._repeat_on_round_change(self._update_task_alerts))
            tasks.create_task(_repeat_job(self._scrub_blobs, SCRUB_SECONDS))
            tasks.create_task(_repeat_job(self._compact_metadata, COMPACTION_SECONDS))
            tasks.create_task(_repeat_job(self._update_addresses, HOST_CHECK_SECONDS))

    async def _repeat_on_round_change(self, job: Callable[[], Awaitable[None]]) -> NoReturn:
        while True:
            record = self._view.round
            await _retry_job(job)
            while self._view.round is record:
                await self._view.round_changed.wait(SCRUB_SECONDS)

    async def _follow_model(self) -> None:
        record = self._view.round
        if record.state is not RoundState.SEALED:
            await self._node.aggregator.advance(record.latest)
            if record.state is RoundState.OPEN:
                await self._add_arriving_updates(record)
        elif not self._node.election.is_leader:
            with contextlib.suppress(RoundRefusedError):
                await self._node.aggregator.aggregate(record, self._view.get_sorted_receipts())

    async def _add_arriving_updates(self, record: RoundRecord) -> None:
        """Add the updates in batches until the round is sealed, so that few remain to be added then."""
        node, view = self._node, self._view
        stored: dict[str, Receipt] = {}
        added_count = 0
        while view.round is record:
            for site_id in view.receipts.keys() - stored.keys():
                if node.blobs.contains(records.get_update_key(view.receipts[site_id])):
                    stored[site_id] = view.receipts[site_id]
            if len(stored) - added_count >= BATCH_LENGTH:
                added_count += BATCH_LENGTH  # One batch at a time, because a seal waits for this call.
                await node.aggregator.add_early(record, list(stored.values())[:added_count])
                node.metrics.early_updates.inc(BATCH_LENGTH)
            else:
                await view.wait_for_change(view.revision, _RETRY_SECONDS)

    async def _maintain_blobs(self) -> None:
        node, record = self._node, self._view.round
        self._ingest.discard_closed_uploads()
        node.replicator.receiver.discard_transfers(record.last_finished_round)
        if self._next_repaired_round > record.last_finished_round:
            return
        # Deleting comes first, because a full disk fails the repair.
        await retention.delete_expired_payloads(node)
        if self._thinned_index != record.latest.version // SNAPSHOT_INTERVAL:
            await retention.delete_expired_snapshots(node)
            self._thinned_index = record.latest.version // SNAPSHOT_INTERVAL
        async for page in node.history.iterate_result_pages(self._next_repaired_round):
            for result in page:
                await repair.repair_round(node, result)
                self._next_repaired_round = result.round_number + 1

    async def _update_task_alerts(self) -> None:
        ranking = await self._node.listings.update_ranking(self._view.round.latest.version)
        self._node.alerts.set_task_alerts(ranking.list_alerts(self._view.settings.settings.tasks))

    async def _scrub_blobs(self) -> None:
        await retention.delete_unreferenced_blobs(self._node)
        await repair.repair_history(self._node, first_verified_round=0)
        await retention.repair_checkpoints(self._node)

    async def _compact_metadata(self) -> None:
        # The history of one interval stays, so that a watch that lags a little need not reload.
        if self._node.election.is_leader:
            await self._view.store.compact(self._compactable_revision)
        self._compactable_revision = self._view.revision

    async def _update_addresses(self) -> None:
        await self._node.peers.update_addresses(self._view.replicas.values())


async def monitor_host(node: Node, client_context: ssl.SSLContext) -> None:
    """Follow the certificate files and the free disk space. Return when the replica must restart."""
    while not node.credentials.reload_certificate(client_context, node.alerts):
        message = f"{node.paths.data_directory} has under 1 GiB free"
        node.alerts.update_alert(
            AlertKind.DISK_SPACE, message if node.free_disk_bytes < LOW_DISK_BYTES else None
        )
        with contextlib.suppress(StorageError):
            node.credentials.save_trust_chain()
        await asyncio.sleep(HOST_CHECK_SECONDS)


async def monitor_supervisor(node: Node, supervisor: EtcdSupervisor) -> NoReturn:
    while True:
        node.alerts.update_alert(AlertKind.METADATA_STORE, supervisor.start_failure)
        node.alerts.update_alert(AlertKind.DUPLICATE_REPLICA, supervisor.describe_duplicate())
        await asyncio.sleep(HOST_CHECK_SECONDS)


def _log_failure(state: tenacity.RetryCallState) -> None:
    assert state.outcome is not None
    _logger.warning("%s failed: %s", state.args[0].__name__.strip("_"), state.outcome.exception())


@tenacity.retry(
    retry=tenacity.retry_if_exception_type(UnavailableError),
    wait=tenacity.wait_fixed(_RETRY_SECONDS),
    before_sleep=_log_failure,
)
async def _retry_job(job: Callable[[], Awaitable[None]]) -> None:
    await job()


async def _repeat_job(job: Callable[[], Awaitable[None]], interval_seconds: float) -> NoReturn:
    while True:
        await _retry_job(job)
        await asyncio.sleep(interval_seconds)
