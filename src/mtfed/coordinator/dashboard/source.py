"""The replica's reads that the dashboard is built on."""

import asyncio
from dataclasses import dataclass

from mtfed.coordinator.api.status import StatusReporter
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.dashboard.views import Highlights
from mtfed.learning.served_metrics import find_best_versions, list_task_alerts
from mtfed.protocol import admin_api
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.manifest import Manifest, RoundResult, VersionRecord
from mtfed.reporting.card_page import create_card_page
from mtfed.reporting.elements import Element
from mtfed.reporting.model_card import create_model_card, list_evaluation_manifests


@dataclass
class ReplicaSource:
    """The dashboard's `DashboardSource`."""

    _health: ReplicaHealth
    _view: ClusterView
    _history: History
    _replicator: Replicator
    _status: StatusReporter

    async def get_status(self) -> admin_api.ClusterStatus:
        return await self._status.get_cluster_status()

    async def get_highlights(self) -> Highlights:
        with self._health.translate_store_errors():
            latest = await self._history.get_manifest(self._view.round.latest)
        best_versions = find_best_versions(latest)
        return Highlights(
            tags=self._view.tags.versions,
            best_versions=best_versions,
            task_alerts=list_task_alerts(latest),
            commit_times={
                best.version: await self.get_commit_time(best.version) for best in best_versions.values()
            },
        )

    async def create_card_page(self, version: int) -> Element:
        history = self._history

        async def get_manifest(number: int) -> Manifest:
            return await history.get_manifest(await history.get_version(number))

        with self._health.translate_store_errors():
            latest = await history.get_manifest(self._view.round.latest)
            manifest = await get_manifest(version)
            evaluations = await list_evaluation_manifests(latest, manifest, get_manifest)
            versions = [item.version for item in (manifest, *evaluations[:1])]
            card = await asyncio.to_thread(
                create_model_card,
                await history.get_definition(manifest.served_specification_version),
                manifest,
                evaluations,
                tags=self._view.tags.versions,
                commit_times={item: await history.get_commit_time(item) for item in versions},
            )
        return create_card_page(card)

    async def get_commit_time(self, version: int) -> float | None:
        with self._health.translate_store_errors():
            return await self._history.get_commit_time(version)

    async def list_versions(self, first_version: int, version_count: int) -> list[VersionRecord]:
        with self._health.translate_store_errors():
            return await self._history.list_versions(first_version, version_count)

    async def list_rounds(self, first_round: int, round_count: int) -> list[RoundResult]:
        with self._health.translate_store_errors():
            return await self._history.list_results(first_round, round_count)

    async def read_blob(self, key: BlobKey) -> bytes | None:
        return await self._replicator.read_blob(key)
