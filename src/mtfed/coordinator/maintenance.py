"""The background work of every replica, leader or not."""

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import NoReturn

from mtfed.coordinator.alerts import AlertKind, Alerts
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.repair import BlobRepair
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.blobs.retention import BlobRetention
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.rounds.admission import AdmissionQueue
from mtfed.coordinator.rounds.following import RoundFollower
from mtfed.coordinator.rounds.ingest import Ingest
from mtfed.learning.served_metrics import list_task_alerts
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL
from mtfed.storage.supervisor import EtcdSupervisor

SCRUB_SECONDS = 24 * 3600.0
COMPACTION_SECONDS = 30.0
HOST_CHECK_SECONDS = 2.0
LOW_DISK_BYTES = 1024**3
_RETRY_SECONDS = 1.0
_LISTED_FILES_PER_SECOND = 10_000
"""It bounds the CPU time of an idle replica with a long history."""

_logger = logging.getLogger(__name__)


@dataclass
class Maintenance:
    _view: ClusterView
    _peers: Peers
    _election: Election
    _replicator: Replicator
    _history: History
    _repair: BlobRepair
    _retention: BlobRetention
    _ingests: Sequence[Ingest]
    _follower: RoundFollower
    _admission: AdmissionQueue
    _alerts: Alerts

    def __post_init__(self) -> None:
        self._next_repaired_round = max(
            0, self._view.round.last_finished_round - self._view.settings.settings.retained_round_count + 1
        )
        self._pruned_snapshot_index = -1
        self._is_scrub_due = False
        """The replica has verified every blob when it joined."""
        self._compactable_revision = self._view.revision

    async def run_jobs(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._repeat_on_round_change(self._follower.follow_round))
            tasks.create_task(self._repeat_on_round_change(self._maintain_blobs))
            tasks.create_task(self._repeat_on_round_change(self._repair.repair_optimizer_state))
            tasks.create_task(self._repeat_on_round_change(self._update_task_alerts))
            tasks.create_task(self._monitor_files())
            tasks.create_task(_repeat_job(self._repair.repair_lost_blobs, HOST_CHECK_SECONDS))
            tasks.create_task(_repeat_job(self._scrub_blobs, SCRUB_SECONDS))
            tasks.create_task(_repeat_job(self._compact_metadata, COMPACTION_SECONDS))
            tasks.create_task(_repeat_job(self._update_addresses, HOST_CHECK_SECONDS))
            tasks.create_task(_repeat_job(self._repair.repair_migration, HOST_CHECK_SECONDS))
            tasks.create_task(_repeat_job(self._retention.delete_dropped_migrations, HOST_CHECK_SECONDS))

    async def _repeat_on_round_change(self, job: Callable[[], Awaitable[None]]) -> NoReturn:
        while True:
            await self._admission.wait_for_deliveries()
            record = self._view.round
            await _retry_job(job)
            while self._view.round is record:
                await self._view.round_changed.wait(SCRUB_SECONDS)

    async def _maintain_blobs(self) -> None:
        record = self._view.round
        for ingest in self._ingests:
            ingest.discard_closed_uploads()
        self._replicator.receiver.discard_transfers(record.last_finished_round)
        if self._next_repaired_round > record.last_finished_round:
            return
        # Deleting comes first, because a full disk fails the repair.
        await self._retention.delete_expired_payloads()
        if self._pruned_snapshot_index != record.latest.version // SNAPSHOT_INTERVAL:
            await self._retention.delete_expired_snapshots()
            self._pruned_snapshot_index = record.latest.version // SNAPSHOT_INTERVAL
        async for page in self._history.iterate_result_pages(self._next_repaired_round):
            for result in page:
                await self._repair.repair_round(result)
                self._next_repaired_round = result.round_number + 1
        self._repair.incomplete_since = None

    async def _update_task_alerts(self) -> None:
        latest = await self._history.get_manifest(self._view.round.latest)
        self._alerts.set_task_alerts(list_task_alerts(latest))

    async def _monitor_files(self) -> NoReturn:
        while True:
            await _retry_job(self._repair.repair_missing_files)
            file_count = self._replicator.blobs.count_expected_files()
            await asyncio.sleep(max(HOST_CHECK_SECONDS, file_count / _LISTED_FILES_PER_SECOND))

    async def _scrub_blobs(self) -> None:
        await self._retention.delete_unreferenced_blobs()
        if self._is_scrub_due:
            await self._repair.repair_all_blobs()
        await self._retention.repair_checkpoints()
        self._is_scrub_due = True

    async def _compact_metadata(self) -> None:
        # The history of one interval stays, so that a watch that lags a little need not reload.
        if self._election.is_leader:
            await self._view.store.compact_history(self._compactable_revision)
        self._compactable_revision = self._view.revision

    async def _update_addresses(self) -> None:
        await self._peers.update_addresses(self._view.replicas.values())


async def monitor_host(
    paths: ReplicaPaths,
    credentials: Credentials,
    health: ReplicaHealth,
    alerts: Alerts,
    client_context: ssl.SSLContext,
) -> None:
    """Follow the certificate files and the free disk space. Return when the replica must restart."""
    while not credentials.reload_certificate(client_context, alerts):
        message = f"{paths.data_directory} has under 1 GiB free"
        alerts.update_alert(
            AlertKind.DISK_SPACE, message if health.free_disk_bytes < LOW_DISK_BYTES else None
        )
        await asyncio.sleep(HOST_CHECK_SECONDS)


async def monitor_supervisor(alerts: Alerts, supervisor: EtcdSupervisor) -> NoReturn:
    while True:
        alerts.update_alert(AlertKind.METADATA_STORE, supervisor.start_failure)
        alerts.update_alert(AlertKind.DUPLICATE_REPLICA, supervisor.describe_duplicate())
        await asyncio.sleep(HOST_CHECK_SECONDS)


async def _retry_job(job: Callable[[], Awaitable[None]]) -> None:
    while True:
        try:
            return await job()
        except UnavailableError as error:
            _logger.warning("%s failed: %s", job.__name__.strip("_"), error)
        await asyncio.sleep(_RETRY_SECONDS)


async def _repeat_job(job: Callable[[], Awaitable[None]], interval_seconds: float) -> NoReturn:
    while True:
        await _retry_job(job)
        await asyncio.sleep(interval_seconds)
