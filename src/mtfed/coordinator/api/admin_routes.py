"""The handlers of `admin_api`, `accounts` and `listings` in `mtfed.protocol`."""

import functools
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass

from aiohttp import web
from msgspec.structs import replace

from mtfed.coordinator.api import serving
from mtfed.coordinator.api.admin_access import AdminAccess
from mtfed.coordinator.api.status import StatusReporter
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.listings import Listings
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster import changes, quorums
from mtfed.coordinator.cluster.command_log import Change, CommandLog
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.rounds.migrations import Migrator
from mtfed.coordinator.rounds.site_monitor import SiteMonitor
from mtfed.protocol import accounts, admin_api, commands, listings
from mtfed.protocol.base import decode
from mtfed.protocol.cluster import BlobKind, MetadataDump, MetadataPosition
from mtfed.protocol.endpoint import Empty, RequestT
from mtfed.protocol.errors import ErrorCode, RequestError, UnavailableError
from mtfed.protocol.roles import Role
from mtfed.protocol.site_api import VersionsRequest, VersionsResponse
from mtfed.storage import records
from mtfed.storage.metadata import iterate_pages
from mtfed.storage.records import RoundRecord

_CHANGE_PAGE_SIZE = 500


@dataclass
class AdminRoutes:
    _view: ClusterView
    _history: History
    _replicator: Replicator
    _listings: Listings
    _monitor: SiteMonitor
    _migrator: Migrator
    _status: StatusReporter
    _access: AdminAccess

    def __post_init__(self) -> None:
        self._commands = CommandLog(self._view)

    def create_routes(self) -> list[web.RouteDef]:
        create_route = self._access.create_query_route
        blob_path = admin_api.BLOB_PATH.format(key=serving.BLOB_KEY_PATTERN)
        return [
            self._access.create_route(admin_api.INVITE, self._invite_sites),
            self._create_command_route(
                admin_api.REVOKE, changes.revoke_site, list_site_ids=lambda request: [request.site_id]
            ),
            self._create_command_route(admin_api.PAUSE, changes.set_paused),
            self._create_command_route(admin_api.RETRAIN, changes.request_retraining),
            self._create_command_route(admin_api.EVALUATE, self._request_evaluation),
            self._create_command_route(listings.SET_TAG, changes.set_tag),
            self._create_command_route(accounts.ADD_USER, changes.add_user),
            self._create_command_route(accounts.REVOKE_USER, changes.revoke_user),
            self._create_command_route(admin_api.EXCLUDE_ABSENT, self._exclude_absent),
            self._create_command_route(
                admin_api.APPLY_MODEL,
                lambda _, request: self._migrator.schedule_migration(request),
                maximum_size=admin_api.MAXIMUM_MIGRATION_SIZE,
            ),
            create_route(commands.GET_POSITION, self._get_position),
            self._access.create_route(commands.CANCEL_COMMAND, self._cancel_command),
            create_route(accounts.GET_ACCOUNTS, self._get_accounts),
            create_route(accounts.LIST_CHANGES, self._list_changes),
            create_route(admin_api.GET_STATUS, self._get_status),
            create_route(admin_api.LIST_ROUNDS, self._list_rounds),
            create_route(admin_api.LIST_VERSIONS, self._list_versions),
            create_route(admin_api.DUMP_METADATA, self._dump_metadata),
            create_route(listings.GET_TAGS, self._get_tags),
            create_route(listings.LIST_CONTRIBUTIONS, self._list_contributions),
            create_route(listings.LIST_VALIDATION, self._list_validation),
            web.get(blob_path, self._download_blob, allow_head=False),
        ]

    def _create_command_route(
        self,
        endpoint: commands.CommandEndpoint[RequestT],
        create_change: Callable[[ClusterView, RequestT], Awaitable[Change]],
        *,
        list_site_ids: Callable[[RequestT], Collection[str]] = lambda _: (),
        maximum_size: int | None = None,
    ) -> web.RouteDef:
        async def execute_command(message: RequestT, request: web.Request) -> commands.CommandResponse:
            return await self._execute_command(
                request, endpoint.roles, lambda: create_change(self._view, message), list_site_ids(message)
            )

        return self._access.create_route(endpoint, execute_command, maximum_size=maximum_size)

    async def _execute_command(
        self,
        request: web.Request,
        roles: Collection[Role],
        create_change: Callable[[], Awaitable[Change]],
        site_ids: Collection[str],
    ) -> commands.CommandResponse:
        return await self._commands.execute_command(
            commands.CommandHeader.parse_value(request.headers.get(commands.COMMAND_HEADER, "")),
            create_change,
            site_ids=site_ids,
            authorize=lambda: self._access.authorize_request(request, *roles),
        )

    async def _invite_sites(
        self, message: admin_api.InviteRequest, request: web.Request
    ) -> commands.CommandResponse:
        roles = admin_api.INVITE.roles
        account = self._view.accounts.users.get(self._access.authorize_request(request, *roles).user)
        create_change = functools.partial(changes.invite_sites, self._view, message, account)
        return await self._execute_command(request, roles, create_change, message.token_hashes)

    async def _request_evaluation(self, view: ClusterView, request: admin_api.EvaluateRequest) -> Change:
        latest = await self._history.get_manifest(view.round.latest)
        return await changes.request_evaluation(view, request, latest)

    async def _get_position(self, _: Empty) -> commands.LogPosition:
        return self._commands.get_position()

    async def _cancel_command(
        self, header: commands.CommandHeader, request: web.Request
    ) -> commands.CommandResponse:
        authorize = functools.partial(self._access.authorize_request, request, Role.VIEWER)
        if authorize().role is Role.VIEWER:
            return commands.CommandResponse(result=None, position=self._commands.get_position())
        return await self._commands.cancel_command(header, authorize=authorize)

    async def _get_accounts(self, _: Empty) -> accounts.Accounts:
        return self._view.accounts

    async def _list_changes(self, request: accounts.ChangesRequest) -> accounts.ChangesResponse:
        prefix = records.CHANGE_PREFIX
        listing = await self._view.store.get_range(
            prefix, first_key=f"{prefix}{request.cursor}\0", limit=_CHANGE_PAGE_SIZE
        )
        return accounts.ChangesResponse(
            changes=[decode(entry.value, accounts.ChangeRecord) for entry in listing.entries],
            cursor=listing.entries[-1].key.removeprefix(prefix) if listing.entries else request.cursor,
        )

    async def _exclude_absent(self, view: ClusterView, _: Empty) -> Change:
        if self._monitor.get_context().is_recovering:
            raise UnavailableError("running sites may still be reconnecting to this replica")
        await self._monitor.synchronize_table()
        sites = await self._status.list_site_statuses()
        counted_tasks = quorums.select_counted_tasks(view.sites, view.settings)
        absent_ids = (site.site_id for site in sites if not site.is_available)
        site_ids = [
            item for item in absent_ids if item in counted_tasks and not view.sites[item].has_departed
        ]
        self._monitor.require_known_absence(site_ids)
        return changes.exclude_sites(view, site_ids)

    async def _get_status(self, request: admin_api.StatusRequest) -> admin_api.ClusterStatus:
        status = await self._status.get_cluster_status()
        return replace(status, sites=status.sites[request.first_site_index :][: request.site_count])

    async def _list_rounds(self, request: admin_api.RoundsRequest) -> admin_api.RoundsResponse:
        results = await self._history.list_results(request.first_round, request.round_count)
        return admin_api.RoundsResponse(rounds=tuple(results))

    async def _list_versions(self, request: VersionsRequest) -> VersionsResponse:
        versions = await self._history.list_versions(request.first_version, request.version_count)
        return VersionsResponse(versions=tuple(versions))

    async def _get_tags(self, _: Empty) -> listings.Tags:
        return self._view.tags

    async def _list_contributions(
        self, request: listings.ContributionsRequest
    ) -> listings.ContributionsResponse:
        items = await self._listings.list_contributions(
            request.site_id, request.first_version, request.version_count
        )
        return listings.ContributionsResponse(contributions=items)

    async def _list_validation(self, request: VersionsRequest) -> listings.ValidationResponse:
        versions = await self._listings.list_validation(request.first_version, request.version_count)
        return listings.ValidationResponse(versions=versions)

    async def _dump_metadata(self, _: Empty) -> MetadataDump:
        """Read the live keys at one revision, and add the immutable history up to that revision."""
        term = (await self._view.store.fetch_position()).term
        listing = await self._view.store.get_range(records.LIVE_PREFIX)
        entries = {entry.key: entry.value for entry in listing.entries}
        last_round = decode(entries[records.ROUND_KEY], RoundRecord).last_finished_round
        async for page in self._history.iterate_result_pages(0):
            for result in page:
                if result.round_number <= last_round:
                    entries |= records.encode_result(result)
        async for changes_page in iterate_pages(self._view.store, records.CHANGE_PREFIX):
            entries |= {item.key: item.value for item in changes_page if item.revision <= listing.revision}
        return MetadataDump(entries=entries, position=MetadataPosition(term=term, revision=listing.revision))

    async def _download_blob(self, request: web.Request) -> web.StreamResponse:
        await self._access.confirm_request(request, Role.VIEWER)
        key = serving.parse_blob_key(request)
        if key.kind is BlobKind.UPDATE:  # Without masks, it shows one site's result.
            self._access.authorize_request(request, Role.OPERATOR)
        if await self._replicator.repair_blobs([key], verifies_hash=not serving.is_resumed_download(request)):
            raise RequestError(ErrorCode.NOT_FOUND, f"this replica has no blob {key}")
        return await serving.send_file(request, self._replicator.blobs.get_path(key))
