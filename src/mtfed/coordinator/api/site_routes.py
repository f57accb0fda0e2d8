"""The handlers of `mtfed.protocol.site_api`."""

import contextlib
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

from async_lru import alru_cache
from msgspec.structs import replace

from mtfed.coordinator.api import serving
from mtfed.coordinator.api.authentication import SiteAuthenticator, parse_caller, verify_request
from mtfed.coordinator.api.dispatch import Connection, PartialBody, ResponseBody
from mtfed.coordinator.api.frontend_messages import DOWNLOAD_PATTERN, SiteRequest
from mtfed.coordinator.api.polling import Polling
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster import registry
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds.admission import AdmissionQueue
from mtfed.coordinator.rounds.availability import require_availability
from mtfed.coordinator.rounds.envelopes import EnvelopeRelay
from mtfed.coordinator.rounds.ingest import AnswerIngest, Ingest
from mtfed.coordinator.rounds.site_monitor import AuthenticatedSite, SiteMonitor
from mtfed.protocol import site_api
from mtfed.protocol.base import Struct, decode, encode
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.endpoint import PROTOCOL_VERSION, Empty, Endpoint, RequestT, ResponseT
from mtfed.protocol.errors import ErrorCode, MtfedError, RequestError, UnavailableError
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL, VersionRecord
from mtfed.protocol.signing import create_enrollment_statement
from mtfed.protocol.site_api import Phase
from mtfed.storage import records

_PATHS_OF_ANY_EPOCH = (site_api.GET_FEDERATION.path, site_api.HEARTBEAT.path)
"""Through these a site learns of a new epoch, and says that it has not accepted it."""
_SHORT_BODY_SIZE = 16 * 1024
_MAXIMUM_CACHED_STEP_SIZE = 1024**2
"""Each download copies the step to a frontend."""

_Route = Callable[[SiteRequest, Connection], Awaitable[ResponseBody]]


@dataclass
class SiteRoutes:
    _health: ReplicaHealth
    _view: ClusterView
    _history: History
    _replicator: Replicator
    _peers: Peers
    _credentials: Credentials
    _monitor: SiteMonitor
    _ingest: Ingest
    _answer_ingest: AnswerIngest
    _relay: EnvelopeRelay
    _admission: AdmissionQueue
    _authenticator: SiteAuthenticator
    _metrics: Metrics

    def __post_init__(self) -> None:
        self._read_latest_step = alru_cache(maxsize=2)(self._replicator.read_required_blob)
        """Every site asks for it at once, while the disk is busiest."""
        self._polling = Polling(
            self._view,
            self._history,
            self._monitor,
            self._peers,
            self._admission,
            self._check_access,
            self._read_latest_step,
            self._metrics,
        )
        self._routes: dict[str, _Route] = dict(
            [
                (site_api.ENROLL.path, self._enroll_site),
                (site_api.REINSTATE.path, self._reinstate_site),
                self._create_route(site_api.GET_FEDERATION, self._get_federation),
                self._create_route(site_api.REGISTER_TASKS, self._register_tasks),
                self._create_route(site_api.CLAIM_SPENDING, self._claim_spending),
                (site_api.POLL.path, self._answer_poll),
                self._create_route(site_api.LIST_VERSIONS, self._list_versions),
                self._create_route(site_api.UPLOAD, self._receive_piece),
                self._create_route(site_api.UPLOAD_PREFIX, self._receive_prefix),
                self._create_route(site_api.LIST_ENVELOPES, self._list_envelopes),
                self._create_route(site_api.UPLOAD_ANSWER, self._receive_answer),
                self._create_route(site_api.DECLINE, self._record_decline),
                self._create_route(site_api.HEARTBEAT, self._polling.answer_heartbeat),
                self._create_route(site_api.GET_OUTCOME, self._get_outcome),
                self._create_route(site_api.GET_PROOF, self._get_proof),
                self._create_route(site_api.GET_TAGS, self._get_tags),
                self._create_route(site_api.PROBE, self._answer_probe),
            ]
        )

    async def handle_request(self, request: SiteRequest, connection: Connection) -> ResponseBody:
        with self._monitor.overload_detector.track_request(time.monotonic()):
            await self._admission.wait_for_turn(is_upload=len(request.body) > _SHORT_BODY_SIZE)
        if not connection.connected:  # The site has timed out, and has probably sent the request again.
            raise UnavailableError("the client has closed its connection")
        return await self._routes.get(request.path, self._download_artifact)(request, connection)

    def _create_route(
        self,
        endpoint: Endpoint[RequestT, ResponseT],
        handler: Callable[[AuthenticatedSite, RequestT], Awaitable[ResponseT]],
    ) -> tuple[str, _Route]:
        async def handle_request(request: SiteRequest, connection: Connection) -> bytes:
            site = await self._authenticate_site(request, connection)
            response: Struct = await handler(site, decode(request.body, endpoint.request_type))
            if isinstance(response, site_api.UploadResponse):
                response = replace(response, processing_seconds=time.monotonic() - request.received_at)
            return encode(response)

        return endpoint.path, handle_request

    async def _answer_poll(self, request: SiteRequest, connection: Connection) -> bytes | PartialBody:
        """A step is on the site's link while the next round opens, and the assignment ends the same body."""
        site, polling = await self._authenticate_site(request, connection), self._polling
        poll = decode(request.body, site_api.PollRequest)
        response = await polling.answer_poll(site, poll)
        if (deadline := polling.get_opening_deadline(poll, response)) is None:
            return encode(response)

        async def encode_assignment() -> bytes:
            return encode(await polling.wait_for_assignment(site, poll, response, deadline=deadline))

        return PartialBody(encode(response).removesuffix(encode(None)), encode_assignment)

    async def _read_caller(self, request: SiteRequest) -> site_api.Caller:
        if request.protocol_version != str(PROTOCOL_VERSION):
            await self._record_protocol_mismatch(request)
            raise serving.create_mismatch_error(request.protocol_version)
        self._health.require_serving()
        require_availability(self._replicator.blobs, self._peers, self._monitor)
        return parse_caller(request, site_api.Caller)

    async def _record_protocol_mismatch(self, request: SiteRequest) -> None:
        """Let the status name the caller and its release, if it is an enrolled site."""
        with contextlib.suppress(MtfedError):
            self._health.require_serving()
            identity = parse_caller(request, site_api.CallerIdentity)
            await self._authenticator.authenticate_request(request, identity)
            self._monitor.record_protocol_mismatch(identity)

    async def _authenticate_site(self, request: SiteRequest, connection: Connection) -> AuthenticatedSite:
        caller = await self._read_caller(request)
        # Both checks can wait for the metadata store, while the liveness table lacks the request.
        with self._monitor.overload_detector.track_request(time.monotonic()):
            public_key = await self._authenticator.authenticate_request(request, caller)
            if request.path not in _PATHS_OF_ANY_EPOCH:
                await self._authenticator.check_known_version(caller)
        return AuthenticatedSite(caller, public_key, connection)

    def _check_access(self, site_id: str) -> None:
        self._health.require_serving()
        self._authenticator.get_site(site_id)

    async def _synchronize_view(self, site: AuthenticatedSite) -> None:
        """Make the view linearizable, and refuse the site if that shows it to be revoked."""
        await self._view.synchronize_revision()
        self._authenticator.get_site(site.site_id)

    async def _enroll_site(self, request: SiteRequest, connection: Connection) -> bytes:
        caller, enrollment = await self._read_caller(request), decode(request.body, site_api.EnrollRequest)
        verify_request(self._credentials.federation_id, request, enrollment.public_key)
        await registry.enroll_site(self._view, caller.site_id, enrollment)
        site = AuthenticatedSite(caller, enrollment.public_key, connection)
        return encode(await self._get_federation(site, Empty()))

    async def _reinstate_site(self, request: SiteRequest, connection: Connection) -> bytes:
        caller, enrollment = await self._read_caller(request), decode(request.body, site_api.ReinstateRequest)
        verify_request(self._credentials.federation_id, request, enrollment.public_key)
        await registry.reinstate_site(self._view, self._history.definition, caller.site_id, enrollment)
        site = AuthenticatedSite(caller, enrollment.public_key, connection)
        return encode(await self._get_federation(site, Empty()))

    def _sign_enrollment(self, site: AuthenticatedSite) -> bytes:
        record = self._view.sites[site.site_id]
        if record.public_key != site.public_key:
            raise RequestError(ErrorCode.UNAUTHORIZED, f"the key of site {site.site_id} has been replaced")
        return self._credentials.get_signing_key(self._history.definition).sign(
            create_enrollment_statement(
                self._credentials.federation_id,
                site_id=site.site_id,
                public_key=site.public_key,
                token_hash=record.used_token_hash,
            )
        )

    async def _get_federation(self, site: AuthenticatedSite, _: Empty) -> site_api.FederationResponse:
        self._monitor.record_startup(site)
        await self._synchronize_view(site)
        specification = await self._history.get_specification(self._view.round.latest.version)
        record = self._view.get_current_site(site.site_id)
        # A site that withdraws its tasks itself gives reasons.
        is_excluded = not record.label_counts and bool(
            record.withdrawal_times.keys()
            & self._view.settings.settings.tasks.keys() - record.excluded_tasks.keys()
        )
        site_settings = self._view.settings.settings.sites.get(site.site_id)
        return site_api.FederationResponse(
            epoch=self._view.federation.epoch,
            definition=self._history.definition,
            specification=specification,
            tasks=self._view.settings.settings.tasks,
            definitions=self._view.settings.settings.definitions or {},
            tasks_hash=self._view.settings.hash_tasks(),
            is_suspended=record.is_suspended,
            trial_training=self._view.settings.settings.training if is_excluded else None,
            trial_tasks=site_settings.tasks if site_settings else None,
            label_counts=record.label_counts,
            excluded_tasks=record.excluded_tasks,
            masked_only_tasks=record.masked_only_tasks,
            noise_scope=record.noise_scope,
            allows_reduced_encoder_noise=record.allows_reduced_encoder_noise,
            noisy_counts=record.noisy_counts,
            checked_tasks=record.checked_tasks,
            added_tasks=self._view.settings.added_tasks or (),
            has_registered=bool(record.has_registered),
            budget_spending=record.budget_spending,
            is_spending_outdated=record.is_spending_outdated,
            urls=self._peers.list_api_urls(),
            unix_time=time.time(),
            trust_chain=self._view.trust,
            enrollment_proof=self._sign_enrollment(site),
        )

    async def _register_tasks(self, site: AuthenticatedSite, request: site_api.RegisterTasksRequest) -> Empty:
        """A request that changes nothing here is repeated after the site's next poll."""
        # A site that fails must not raise the quorums, least of all after `admin exclude-absent`.
        would_raise_quorums = (
            site.caller.failure_reason
            and request.label_counts
            and not self._view.sites[site.site_id].label_counts
        )
        self._monitor.record_request(site, Phase.CONNECTING)
        # A site whose ledger is incomplete registers neither, which says nothing about its spending.
        if request.label_counts or request.budget_spending:
            await registry.record_spending(self._view, site.site_id, request.budget_spending)
        if not would_raise_quorums and not self._monitor.table.is_copy(site.caller, time.monotonic()):
            await registry.register_tasks(self._view, site.site_id, request)
        return Empty()

    async def _claim_spending(
        self, site: AuthenticatedSite, request: site_api.ClaimRequest
    ) -> site_api.BudgetSpending:
        self._monitor.record_request(site, Phase.CONNECTING)
        await registry.record_spending(
            self._view, site.site_id, request.budget_spending, release_cost=request.release_cost
        )
        await self._synchronize_view(site)
        return request.budget_spending.merge_copy(self._view.sites[site.site_id].budget_spending)

    async def _list_versions(
        self, site: AuthenticatedSite, request: site_api.VersionsRequest
    ) -> site_api.VersionsResponse:
        await self._synchronize_view(site)
        versions = await self._history.list_versions(request.first_version, request.version_count)
        return site_api.VersionsResponse(versions=tuple(versions))

    async def _receive_piece(
        self, site: AuthenticatedSite, request: site_api.UploadRequest
    ) -> site_api.UploadResponse:
        self._monitor.record_request(
            site,
            Phase.UPLOADING,
            transfer_size=max(0, request.size - request.offset - len(request.data)),
            uplink_kilobits_per_second=request.uplink_kilobits_per_second,
        )
        await registry.record_spending(
            self._view, site.site_id, request.budget_spending, release_cost=request.release_cost or 0.0
        )
        try:
            response = await self._ingest.receive_piece(site.site_id, site.public_key, request)
        except RequestError as error:
            # A site reports every other refusal itself, but reads `LATE` as the end of the round.
            is_open = self._ingest.accepts_update(site.site_id, request.round_number)
            if error.code is ErrorCode.LATE and is_open and site.caller.instance_id:
                reason = site_api.DeclineReason.WRONG_BASE_MODEL
                self._monitor.table.record_decline(site.caller, request.round_number, reason)
            raise
        if response.receipt is not None:
            self._monitor.table.record_delivery(site.caller, request.round_number)
        return response

    async def _receive_prefix(self, site: AuthenticatedSite, request: site_api.PrefixRequest) -> Empty:
        await self._ingest.receive_prefix(site.site_id, request)
        return Empty()

    async def _list_envelopes(
        self, site: AuthenticatedSite, request: site_api.EnvelopesRequest
    ) -> site_api.EnvelopesResponse:
        if request.round_number == self._view.round.round_number:
            batch_count = self._relay.count_received_batches(request)
            self._monitor.table.record_envelope_progress(site.caller, request.round_number, batch_count)
        return await self._relay.list_envelopes(site.site_id, request)

    async def _receive_answer(
        self, site: AuthenticatedSite, request: site_api.UploadRequest
    ) -> site_api.UploadResponse:
        return await self._answer_ingest.receive_piece(site.site_id, site.public_key, request)

    async def _record_decline(self, site: AuthenticatedSite, request: site_api.DeclineRequest) -> Empty:
        if request.round_number > self._view.round.round_number:
            await self._synchronize_view(site)
        if request.round_number <= self._view.round.round_number:
            self._monitor.table.record_decline(site.caller, request.round_number, request.reason)
        return Empty()

    async def _get_outcome(
        self, site: AuthenticatedSite, request: site_api.OutcomeRequest
    ) -> site_api.OutcomeResponse:
        history = self._history
        await self._synchronize_view(site)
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

    async def _get_proof(
        self, site: AuthenticatedSite, request: site_api.ProofRequest
    ) -> site_api.ProofResponse:
        await self._synchronize_view(site)
        record = await self._history.get_version(request.version)
        tree = await self._history.get_manifest_tree(records.get_manifest_key(record))
        return site_api.ProofResponse(header=tree.header, proof=tree.create_proof(site.site_id))

    async def _get_tags(self, site: AuthenticatedSite, _: Empty) -> site_api.TagsResponse:
        await self._synchronize_view(site)
        return site_api.TagsResponse(epoch=self._view.federation.epoch, versions=self._view.tags.versions)

    async def _answer_probe(
        self, _: AuthenticatedSite, request: site_api.ProbeRequest
    ) -> site_api.ProbeResponse:
        if request.padding.strip(b"\0"):
            raise RequestError(ErrorCode.BAD_REQUEST, "padding must be all zeros")
        return site_api.ProbeResponse(padding=bytes(request.response_size))

    async def _download_artifact(self, request: SiteRequest, connection: Connection) -> bytes | Path:
        site, match = (
            await self._authenticate_site(request, connection),
            DOWNLOAD_PATTERN.fullmatch(request.path),
        )
        assert match is not None, f"a frontend has passed on a request to {request.path}"
        version, artifact = int(match[1]), match[2]
        if version > self._view.round.latest.version:  # A view that lacks it may lack a revocation too.
            await self._synchronize_view(site)
        record = await self._history.get_version(version)
        key = _get_artifact_key(record, artifact)
        if artifact == "manifest" and record.header_hash:
            return (await self._history.get_manifest_tree(key)).header
        if artifact == "step" and version == self._view.round.latest.version:
            if site.lacks_version(version):
                self._monitor.record_request(site, Phase.DOWNLOADING, transfer_size=record.step_size)
            if record.step_size <= _MAXIMUM_CACHED_STEP_SIZE:
                return await self._read_latest_step(key)
        # Hashing a snapshot for each segment is quadratic. A site that gets a corrupt copy restarts at 0.
        if await self._replicator.repair_blobs([key], verifies_hash=not request.is_resumed_download):
            if artifact == "snapshot":
                raise RequestError(ErrorCode.NOT_FOUND, f"snapshot {key} is not retained")
            raise UnavailableError(f"no reachable replica has blob {key}")
        if artifact == "snapshot" and request.is_resumed_download:
            self._replicator.snapshot_request_times[key] = time.monotonic()
        return self._replicator.blobs.get_path(key)


def _get_artifact_key(record: VersionRecord, artifact: str) -> BlobKey:
    if artifact == "manifest":
        return records.get_manifest_key(record)
    if artifact == "step" and record.step_hash is not None:
        return records.get_step_key(record)
    if artifact == "snapshot" and record.version % SNAPSHOT_INTERVAL == 0:
        return records.get_snapshot_key(record)
    raise RequestError(ErrorCode.NOT_FOUND, f"version {record.version} has no {artifact}")
