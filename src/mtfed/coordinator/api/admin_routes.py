"""The handlers of `mtfed.protocol.admin_api`."""

import functools

from aiohttp import web

from mtfed.coordinator.api import serving
from mtfed.coordinator.api.authentication import authorize_admin
from mtfed.coordinator.api.listing_routes import create_listing_routes
from mtfed.coordinator.api.status import get_cluster_status
from mtfed.coordinator.cluster import registry
from mtfed.coordinator.dashboard.views import Highlights
from mtfed.coordinator.node import Node
from mtfed.coordinator.rounds.migrations import schedule_migration
from mtfed.protocol import admin_api
from mtfed.protocol.base import decode
from mtfed.protocol.cluster import BlobKey, MetadataDump
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.manifest import RoundResult, VersionRecord
from mtfed.protocol.site_api import VersionsRequest, VersionsResponse
from mtfed.storage import records
from mtfed.storage.records import RoundRecord


class AdminReads:
    """The dashboard's `DashboardSource`."""

    def __init__(self, node: Node) -> None:
        self._node = node

    async def get_status(self) -> admin_api.ClusterStatus:
        self._node.require_ready()
        return await get_cluster_status(self._node)

    async def get_highlights(self) -> Highlights:
        self._node.require_ready()
        view = self._node.view
        ranking = await self._node.listings.update_ranking(view.round.latest.version)
        return Highlights(
            tags=view.tags.versions,
            best_versions=ranking.find_best_versions(),
            task_alerts=ranking.list_alerts(view.settings.settings.tasks),
        )

    async def list_versions(self, first_version: int, version_count: int) -> list[VersionRecord]:
        self._node.require_ready()
        return await self._node.history.list_versions(first_version, version_count)

    async def list_rounds(self, first_round: int, round_count: int) -> list[RoundResult]:
        self._node.require_ready()
        return await self._node.history.list_results(first_round, round_count)

    async def read_blob(self, key: BlobKey) -> bytes | None:
        return await self._node.replicator.read(key)


class AdminRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._view = node.view

    def create_routes(self) -> list[web.RouteDef]:
        authorize = functools.partial(authorize_admin, self._node)
        return [
            serving.create_route(admin_api.INVITE, self._invite, authorize=authorize),
            serving.create_route(admin_api.REVOKE, self._revoke, authorize=authorize),
            serving.create_route(admin_api.PAUSE, self._pause, authorize=authorize),
            serving.create_route(admin_api.APPLY, self._apply, authorize=authorize),
            serving.create_route(
                admin_api.APPLY_MODEL,
                self._apply_model,
                authorize=authorize,
                maximum_size=admin_api.MAXIMUM_MIGRATION_SIZE,
            ),
            serving.create_route(admin_api.EXCLUDE_ABSENT, self._exclude_absent, authorize=authorize),
            serving.create_route(admin_api.GET_STATUS, self._get_status, authorize=authorize),
            serving.create_route(admin_api.LIST_ROUNDS, self._list_rounds, authorize=authorize),
            serving.create_route(admin_api.LIST_VERSIONS, self._list_versions, authorize=authorize),
            serving.create_route(admin_api.DUMP_METADATA, self._dump_metadata, authorize=authorize),
            *create_listing_routes(self._view, self._node.listings, authorize=authorize),
            web.get(
                admin_api.BLOB_PATH.format(key=serving.BLOB_KEY_PATTERN), self._download, allow_head=False
            ),
        ]

    async def _invite(self, request: admin_api.InviteRequest) -> admin_api.RegistryResponse:
        await registry.invite_site(self._view, request.site_id, request.token_hash)
        return admin_api.RegistryResponse(last_round_number=self._view.round.round_number)

    async def _revoke(self, request: admin_api.RevokeRequest) -> admin_api.RegistryResponse:
        await registry.revoke_site(self._view, request.site_id)
        return admin_api.RegistryResponse(last_round_number=self._view.round.round_number)

    async def _pause(self, request: admin_api.PauseRequest) -> Empty:
        await registry.set_paused(self._view, is_paused=request.is_paused)
        return Empty()

    async def _apply(self, request: admin_api.ApplyRequest) -> Empty:
        await registry.apply_settings(self._view, request.settings)
        return Empty()

    async def _apply_model(self, request: admin_api.ApplyModelRequest) -> Empty:
        await schedule_migration(self._node, request)
        return Empty()

    async def _exclude_absent(self, _: Empty) -> admin_api.ExcludeResponse:
        if self._node.site_monitor.get_moment().is_recovering:
            raise UnavailableError("running sites may still be reconnecting to this replica")
        sites = (await get_cluster_status(self._node)).sites
        site_ids = tuple(site.site_id for site in sites if site.label_counts and not site.is_available)
        await registry.exclude_sites(self._view, site_ids)
        return admin_api.ExcludeResponse(site_ids=site_ids)

    async def _get_status(self, _: Empty) -> admin_api.ClusterStatus:
        return await get_cluster_status(self._node)

    async def _list_rounds(self, request: admin_api.RoundsRequest) -> admin_api.RoundsResponse:
        results = await self._node.history.list_results(request.first_round, request.round_count)
        return admin_api.RoundsResponse(rounds=tuple(results))

    async def _list_versions(self, request: VersionsRequest) -> VersionsResponse:
        versions = await self._node.history.list_versions(request.first_version, request.version_count)
        return VersionsResponse(versions=tuple(versions))

    async def _dump_metadata(self, _: Empty) -> MetadataDump:
        """Read the live keys at one revision, and add the immutable history up to that revision."""
        listing = await self._view.store.get_range(records.LIVE_PREFIX)
        entries = {entry.key: entry.value for entry in listing.entries}
        last_round = decode(entries[records.ROUND_KEY], RoundRecord).last_finished_round
        async for page in self._node.history.iterate_result_pages(0):
            for result in page:
                if result.round_number <= last_round:
                    entries |= records.encode_result(result)
        return MetadataDump(entries=entries)

    async def _download(self, request: web.Request) -> web.StreamResponse:
        authorize_admin(self._node, request)
        key = serving.parse_blob_key(request)
        await self._node.replicator.repair([key], verifies=not serving.is_resumed_download(request))
        return await serving.send_file(request, self._node.blobs.get_path(key))
