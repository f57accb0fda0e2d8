"""The handlers of `mtfed.protocol.site_api`."""

import importlib.metadata
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import get_args

from aiohttp import web
from msgspec.structs import replace

from mtfed.aggregation.planning import create_assignment
from mtfed.coordinator import registry, round_logic, serving
from mtfed.coordinator.authentication import SiteAuthenticator, parse_caller
from mtfed.coordinator.ingest import Ingest
from mtfed.coordinator.node import Node
from mtfed.protocol import site_api
from mtfed.protocol.base import decode, hash_bytes
from mtfed.protocol.cluster import BlobKey, Service
from mtfed.protocol.endpoint import Empty, Endpoint, RequestT, ResponseT
from mtfed.protocol.errors import ErrorCode, RequestError, UnavailableError
from mtfed.protocol.evolution import BASELINE_CAPABILITIES, list_missing_capabilities
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL, VersionRecord
from mtfed.protocol.rounds import Assignment
from mtfed.protocol.signing import create_enrollment_statement
from mtfed.protocol.site_api import Caller, DeclineReason, Phase
from mtfed.storage import records
from mtfed.storage.records import RoundState

_READINESS_CHECK_SECONDS = 2.0
_RELEASE = importlib.metadata.version("mtfed")
_PATHS_OF_ANY_EPOCH = (site_api.GET_FEDERATION.path, site_api.HEARTBEAT.path)
"""Through these a site learns of a new epoch, and says that it has not accepted it."""


@dataclass(frozen=True)
class _Site:
    """An authenticated caller."""

    caller: Caller
    public_key: bytes
    connection: web.RequestHandler

    @property
    def site_id(self) -> str:
        return self.caller.site_id

    def lacks_version(self, version: int) -> bool:
        return self.caller.known_version is None or self.caller.known_version.version < version


class SiteRoutes:
    def __init__(self, node: Node, ingest: Ingest) -> None:
        self._node = node
        self._view = node.view
        self._monitor = node.site_monitor
        self._ingest = ingest
        self._authenticator = SiteAuthenticator(node)

    def create_routes(self) -> list[web.RouteDef]:
        download_path = site_api.DOWNLOAD_PATH.format(
            version="{version:[0-9]{1,12}}", artifact=f"{{artifact:{'|'.join(get_args(site_api.Artifact))}}}"
        )
        return [
            web.post(site_api.ENROLL.path, self._enroll),
            web.post(site_api.REINSTATE.path, self._reinstate),
            web.get(download_path, self._download, allow_head=False),
            self._create_route(site_api.GET_FEDERATION, self._get_federation),
            self._create_route(site_api.REGISTER_TASKS, self._register_tasks),
            self._create_route(site_api.POLL, self._poll),
            self._create_route(site_api.LIST_VERSIONS, self._list_versions),
            self._create_route(site_api.UPLOAD, self._upload),
            self._create_route(site_api.DECLINE, self._decline),
            self._create_route(site_api.HEARTBEAT, self._receive_heartbeat),
            self._create_route(site_api.GET_OUTCOME, self._get_outcome),
            self._create_route(site_api.PROBE, self._probe),
        ]

    def _create_route(
        self,
        endpoint: Endpoint[RequestT, ResponseT],
        handler: Callable[[_Site, RequestT], Awaitable[ResponseT]],
    ) -> web.RouteDef:
        async def handle_request(request: web.Request) -> web.Response:
            site, body = await self._authenticate(request)
            return serving.create_response(await handler(site, decode(body, endpoint.request_type)))

        return web.post(endpoint.path, handle_request)

    async def _read_request(self, request: web.Request) -> tuple[site_api.Caller, bytes]:
        serving.check_protocol_version(request)
        self._node.require_ready()
        return parse_caller(request), await serving.read_body(request)

    async def _authenticate(self, request: web.Request) -> tuple[_Site, bytes]:
        caller, body = await self._read_request(request)
        public_key = await self._authenticator.authenticate(request, caller, body)
        site = _Site(caller, public_key, request.protocol)
        self._check_capabilities(site, BASELINE_CAPABILITIES)
        if request.path not in _PATHS_OF_ANY_EPOCH:
            await self._authenticator.check_known_version(caller)
        return site, body

    def _check_capabilities(self, site: _Site, required: int) -> None:
        """Refuse a site that is too old, with a code that every release knows and shows to its operator."""
        if required & ~site.caller.capabilities:
            caller = replace(site.caller, failure_reason=DeclineReason.OUTDATED_RELEASE)
            self._monitor.table.record_request(caller, Phase.CONNECTING, self._monitor.get_moment())
            missing = list_missing_capabilities(required=required, announced=caller.capabilities)
            raise RequestError(
                ErrorCode.PROTOCOL_MISMATCH,
                f"this site's mtfed is too old for the federation (it lacks {', '.join(missing)}). Upgrade "
                f"it to mtfed {_RELEASE} or later and restart it; it keeps its identity and state",
            )

    async def _synchronize(self, site: _Site) -> None:
        """Make the view linearizable, and refuse the site if that shows it to be revoked."""
        await self._view.synchronize()
        self._authenticator.get_site(site.site_id)

    def _record_request(
        self,
        site: _Site,
        phase: Phase,
        *,
        poll: site_api.PollRequest | None = None,
        transfer_size: int = 0,
        uplink_kilobits_per_second: int | None = None,
    ) -> None:
        """Only `mtfed site run` has an instance ID, so no other command makes a round wait."""
        if site.caller.instance_id:
            self._monitor.watch_connection(site.caller, site.connection)
            self._monitor.table.record_request(
                site.caller,
                phase,
                self._monitor.get_moment(),
                poll=poll,
                transfer_size=transfer_size,
                uplink_kilobits_per_second=uplink_kilobits_per_second,
            )

    def _get_urls(self) -> tuple[str, ...]:
        return tuple(address.get_url(Service.API) for address in self._node.peers.get_addresses())

    async def _enroll(self, request: web.Request) -> web.Response:
        caller, body = await self._read_request(request)
        enrollment = decode(body, site_api.EnrollRequest)
        self._authenticator.verify_request(request, body, enrollment.public_key)
        site = _Site(caller, enrollment.public_key, request.protocol)
        await self._view.synchronize()
        invited = self._view.sites.get(caller.site_id)
        if invited and hash_bytes(enrollment.token) in (invited.unused_token_hash, invited.used_token_hash):
            self._check_capabilities(site, BASELINE_CAPABILITIES)  # Before the invitation is used up.
        await registry.enroll_site(self._view, caller.site_id, enrollment)
        return serving.create_response(await self._get_federation(site, Empty()))

    async def _reinstate(self, request: web.Request) -> web.Response:
        caller, body = await self._read_request(request)
        enrollment = decode(body, site_api.ReinstateRequest)
        self._authenticator.verify_request(request, body, enrollment.public_key)
        await registry.reinstate_site(self._view, self._node.history.definition, caller.site_id, enrollment)
        site = _Site(caller, enrollment.public_key, request.protocol)
        return serving.create_response(await self._get_federation(site, Empty()))

    def _sign_enrollment(self, site: _Site) -> bytes:
        record = self._view.sites[site.site_id]
        if record.public_key != site.public_key:
            raise RequestError(ErrorCode.UNAUTHORIZED, f"the key of site {site.site_id} has been replaced")
        return self._node.get_signing_key().sign(
            create_enrollment_statement(
                self._node.configuration.federation_id,
                site_id=site.site_id,
                public_key=site.public_key,
                token_hash=record.used_token_hash,
            )
        )

    async def _get_federation(self, site: _Site, _: Empty) -> site_api.FederationResponse:
        await self._synchronize(site)
        return site_api.FederationResponse(
            epoch=self._view.federation.epoch,
            definition=self._node.history.definition,
            tasks=self._view.settings.settings.tasks,
            label_counts=self._view.sites[site.site_id].label_counts,
            urls=self._get_urls(),
            unix_time=time.time(),
            trust_chain=self._view.trust,
            enrollment_proof=self._sign_enrollment(site),
        )

    async def _register_tasks(self, site: _Site, request: site_api.RegisterTasksRequest) -> Empty:
        """A copy of a running site changes nothing. A successor repeats the request after each poll."""
        self._record_request(site, Phase.CONNECTING)
        if not self._monitor.table.is_copy(site.caller, time.monotonic()):
            await registry.register_tasks(self._view, site.site_id, request.label_counts)
        return Empty()

    async def _poll(self, site: _Site, request: site_api.PollRequest) -> site_api.PollResponse:
        if request.handled_round == site_api.PASSIVE_POLL.handled_round:
            return await self._wait_for_news(site, request)
        self._record_request(site, Phase.IDLE, poll=request)
        try:
            return await self._wait_for_news(site, request)
        finally:
            # The site may have abandoned this poll for another, whose timeout must stand.
            if site.connection.connected:
                self._monitor.table.start_timeout(
                    site.site_id, site.caller.instance_id, time.monotonic(), is_disconnected=False
                )

    async def _wait_for_news(self, site: _Site, request: site_api.PollRequest) -> site_api.PollResponse:
        view = self._view
        deadline = time.monotonic() + request.wait_seconds
        await self._synchronize(site)
        settings, tags, registration = view.settings, view.tags, view.sites[site.site_id]
        while True:
            record = view.round
            assignment = await self._find_assignment(site, request.handled_round)
            if record is not view.round:
                continue
            has_changed = settings is not view.settings or registration is not view.sites[site.site_id]
            remaining_seconds = deadline - time.monotonic()
            if (
                assignment
                or site.lacks_version(record.latest.version)
                or has_changed
                or tags is not view.tags
                or remaining_seconds <= 0
            ):
                return site_api.PollResponse(
                    latest=record.latest,
                    assignment=assignment,
                    task_names=tuple(view.settings.settings.tasks),
                    label_counts=view.sites[site.site_id].label_counts,
                    urls=self._get_urls(),
                    tags=view.tags.versions,
                    trust_generation=view.trust.generation,
                    expected_idle_seconds=self._get_expected_idle_seconds(),
                )
            await view.round_changed.wait(min(remaining_seconds, _READINESS_CHECK_SECONDS))
            self._node.require_ready()
            self._authenticator.get_site(site.site_id)

    def _get_expected_idle_seconds(self) -> float | None:
        view = self._view
        if view.round.state is not RoundState.FINISHED:
            return 0.0
        seconds = round_logic.get_seconds_to_next_round(
            view.round, view.settings, age_seconds=view.round_age_seconds
        )
        return None if view.round.round_number == 0 else seconds  # The first round waits for its sites.

    async def _receive_heartbeat(
        self, site: _Site, request: site_api.HeartbeatRequest
    ) -> site_api.HeartbeatResponse:
        """Hold the request, so that also a proxy that pools its connections passes on the site's exit."""

        def get_closed_round() -> int:
            return self._view.round.round_number - (self._view.round.state is RoundState.OPEN)

        self._record_request(
            site, request.phase, uplink_kilobits_per_second=request.uplink_kilobits_per_second
        )
        deadline = time.monotonic() + site_api.HEARTBEAT_SECONDS
        while get_closed_round() <= request.closed_round and time.monotonic() < deadline:
            await self._view.round_changed.wait(deadline - time.monotonic())
        return site_api.HeartbeatResponse(closed_round=get_closed_round())

    async def _find_assignment(self, site: _Site, handled_round: int) -> Assignment | None:
        node, record = self._node, self._view.round
        if record.state is not RoundState.OPEN or record.round_number <= handled_round:
            return None
        plan = await node.history.get_plan(record)
        if site.site_id not in plan.members or site.site_id in self._view.receipts:
            return None
        self._check_capabilities(site, plan.required_capabilities)
        seconds_remaining = round_logic.get_seconds_remaining(
            plan,
            age_seconds=self._view.round_age_seconds,
            minimum_extension_seconds=node.minimum_extension_seconds,
        )
        return create_assignment(
            node.history.definition, plan, site.site_id, seconds_remaining=seconds_remaining
        )

    async def _list_versions(
        self, site: _Site, request: site_api.VersionsRequest
    ) -> site_api.VersionsResponse:
        await self._synchronize(site)
        versions = await self._node.history.list_versions(request.first_version, request.version_count)
        return site_api.VersionsResponse(versions=tuple(versions))

    async def _upload(self, site: _Site, request: site_api.UploadRequest) -> site_api.UploadResponse:
        self._record_request(
            site,
            Phase.UPLOADING,
            transfer_size=max(0, request.size - request.offset - len(request.data)),
            uplink_kilobits_per_second=request.uplink_kilobits_per_second,
        )
        response = await self._ingest.receive_piece(site.site_id, site.public_key, request)
        if response.receipt is not None:
            self._monitor.table.record_delivery(site.caller, request.round_number)
        return response

    async def _decline(self, site: _Site, request: site_api.DeclineRequest) -> Empty:
        if request.round_number > self._view.round.round_number:
            await self._synchronize(site)
        if request.round_number <= self._view.round.round_number:
            self._monitor.table.record_decline(site.caller, request.round_number, request.reason)
        return Empty()

    async def _get_outcome(self, site: _Site, request: site_api.OutcomeRequest) -> site_api.OutcomeResponse:
        history = self._node.history
        await self._synchronize(site)
        is_finished = request.round_number <= self._view.round.last_finished_round
        receipt = await self._ingest.find_receipt(site.site_id, request.round_number)
        if not is_finished:
            return site_api.OutcomeResponse(state="pending", receipt=receipt)
        result = await history.find_result(request.round_number)
        if result is None:
            raise RequestError(
                ErrorCode.NOT_FOUND, f"round {request.round_number} is not in the backup that was restored"
            )
        if result.version is None:
            reason = (await history.get_refusal(result)).reason
            return site_api.OutcomeResponse(state="refused", receipt=receipt, refusal_reason=reason)
        manifest = await history.get_manifest(result.version)
        return site_api.OutcomeResponse(
            state="committed",
            receipt=receipt,
            version=result.version.version,
            applied_tasks=manifest.list_applied_tasks(site.site_id),
            withheld_tasks=manifest.list_withheld_tasks(site.site_id),
        )

    async def _probe(self, _: _Site, request: site_api.ProbeRequest) -> site_api.ProbeResponse:
        if request.padding.strip(b"\0"):
            raise RequestError(ErrorCode.BAD_REQUEST, "padding must be all zeros")
        return site_api.ProbeResponse(padding=bytes(request.response_size))

    async def _download(self, request: web.Request) -> web.StreamResponse:
        site, _ = await self._authenticate(request)
        node, artifact = self._node, request.match_info["artifact"]
        version = int(request.match_info["version"])
        if version > self._view.round.latest.version:  # A view that lacks it may lack a revocation too.
            await self._synchronize(site)
        key = _get_artifact_key(await node.history.get_version(version), artifact)
        # Hashing a snapshot for each segment is quadratic. A site that gets a corrupt copy restarts at 0.
        if await node.replicator.repair([key], verifies=not serving.is_resumed_download(request)):
            if artifact == "snapshot":
                raise RequestError(ErrorCode.NOT_FOUND, f"snapshot {key} is not retained")
            raise UnavailableError(f"no reachable replica has blob {key}")
        latest = self._view.round.latest
        if artifact == "step" and version == latest.version and site.lacks_version(version):
            self._record_request(site, Phase.DOWNLOADING, transfer_size=latest.step_size)
        return await serving.send_file(
            request, node.blobs.get_path(key), on_chunk=node.metrics.downloaded_bytes.inc
        )


def _get_artifact_key(record: VersionRecord, artifact: str) -> BlobKey:
    if artifact == "manifest":
        return records.get_manifest_key(record)
    if artifact == "step" and record.step_hash is not None:
        return records.get_step_key(record)
    if artifact == "snapshot" and record.version % SNAPSHOT_INTERVAL == 0:
        return records.get_snapshot_key(record)
    raise RequestError(ErrorCode.NOT_FOUND, f"version {record.version} has no {artifact}")
