"""The requests that a replica holds open: polls for a version or an assignment, and heartbeats."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds.admission import AdmissionQueue
from mtfed.coordinator.rounds.site_monitor import AuthenticatedSite, SiteMonitor
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.errors import MtfedError, UnavailableError
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.masking import MaskingTerms
from mtfed.protocol.rounds import Assignment, RoundPlan
from mtfed.protocol.site_api import (
    HEARTBEAT_SECONDS,
    LARGE_MODEL_SIZE,
    MAXIMUM_ATTACHED_STEP_SIZE,
    PASSIVE_POLL,
    HeartbeatRequest,
    HeartbeatResponse,
    Phase,
    PollRequest,
    PollResponse,
    VersionArtifacts,
    compute_transfer_seconds,
)
from mtfed.storage.records import ROUND_KEY, RoundState, get_manifest_key, get_step_key
from mtfed.updates.assignments import create_assignment

_OPENING_WAIT_SECONDS = 0.5
"""How long after a commit a poll waits for the next round, so that one response has the step and the plan."""
_MINIMUM_OPENING_WAIT_SECONDS, _MAXIMUM_OPENING_WAIT_SECONDS = 0.1, 2.0
"""It also waits while its step is on the link. The maximum is half of a site's shortest timeout."""
_MAXIMUM_WAITING_SITE_COUNT = 500
"""Opening a larger round takes longer than a second poll, so it only overlaps the step's download."""
_MAXIMUM_OVERLAPPING_SITE_COUNT = 1500
"""A still larger round opens after the step has arrived, and its planning would delay the response's end."""
_SHORT_STEP_SECONDS = 0.15
_LONG_HEARTBEAT_SECONDS = HEARTBEAT_SECONDS + 2
"""For those larger federations, whose rounds are longer. A site's timeout is at least 2 s longer still."""


@dataclass
class Polling:
    _view: ClusterView
    _history: History
    _monitor: SiteMonitor
    _peers: Peers
    _admission: AdmissionQueue
    _check_access: Callable[[str], None]
    """Takes a site's ID, and raises if the site is revoked or this replica cannot serve it."""
    _read_latest_step: Callable[[BlobKey], Awaitable[bytes]]
    _metrics: Metrics
    _waking_lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    async def answer_poll(self, site: AuthenticatedSite, request: PollRequest) -> PollResponse:
        if request.handled_round == PASSIVE_POLL.handled_round:
            return await self._wait_for_change(site, request)
        self._monitor.record_request(
            site, Phase.IDLE, poll=request, uplink_kilobits_per_second=request.uplink_kilobits_per_second
        )
        transfer_size = 0
        try:
            response = await self._wait_for_change(site, request)
            if transfer_size := _get_transfer_size(response):
                self._metrics.downloaded_bytes.inc(transfer_size)
            return response
        finally:
            self._monitor.record_poll_end(site, transfer_size=transfer_size)

    def get_opening_deadline(self, request: PollRequest, response: PollResponse) -> float | None:
        """Return the monotonic time until which `response` waits for the next round, or None if it ends."""
        view, now = self._view, time.monotonic()
        is_due = view.round.state is RoundState.FINISHED and view.get_seconds_to_next_round() == 0
        if not (is_due and response.artifacts and response.assignment is None):
            return None
        if len(view.sites) > _MAXIMUM_OVERLAPPING_SITE_COUNT:
            return None
        deadline = now + min(_get_step_seconds(request, response.artifacts), _MAXIMUM_OPENING_WAIT_SECONDS)
        if len(view.sites) <= _MAXIMUM_WAITING_SITE_COUNT:
            deadline = max(deadline, view.round_changed_at + _OPENING_WAIT_SECONDS)
        return deadline if deadline - now >= _MINIMUM_OPENING_WAIT_SECONDS else None

    async def wait_for_assignment(
        self, site: AuthenticatedSite, request: PollRequest, response: PollResponse, *, deadline: float
    ) -> Assignment | None:
        """Return the assignment that completes `response`, unless its other fields have become outdated."""
        view, assignment = self._view, None
        if view.round.state is RoundState.FINISHED:
            await view.round_changed.wait(deadline - time.monotonic())
        await self._admission.wait_for_turn()
        with contextlib.suppress(MtfedError):  # The site's next poll meets the same error.
            self._check_access(site.site_id)
            assignment = await self._find_assignment(site, request.handled_round)
        self._monitor.record_poll_end(site, transfer_size=_get_transfer_size(response))
        is_current = (view.round.latest, view.settings.hash_tasks()) == (response.latest, response.tasks_hash)
        return assignment if is_current else None

    async def _end_idling(self) -> None:
        """Concurrent polls share one write. If that fails, the site's next poll repeats it."""
        async with self._waking_lock:
            if (record := self._view.round).is_idle:
                await self._view.swap_records(
                    conditions=self._view.get_conditions(ROUND_KEY),
                    puts={ROUND_KEY: encode(replace(record, is_idle=False, quiet_round_count=0))},
                )

    async def answer_heartbeat(self, site: AuthenticatedSite, request: HeartbeatRequest) -> HeartbeatResponse:
        """Hold the request, so that also a proxy that pools its connections passes on the site's exit."""

        def get_closed_round() -> int:
            return self._view.round.round_number - (self._view.round.state is RoundState.OPEN)

        self._monitor.record_request(
            site, request.phase, uplink_kilobits_per_second=request.uplink_kilobits_per_second
        )
        is_large = len(self._view.sites) > _MAXIMUM_WAITING_SITE_COUNT
        deadline = time.monotonic() + (_LONG_HEARTBEAT_SECONDS if is_large else HEARTBEAT_SECONDS)
        self._monitor.record_heartbeat_end(site, deadline)
        has_delivered = self._monitor.table.has_delivered
        while get_closed_round() <= request.closed_round or has_delivered(site.caller, get_closed_round()):
            if not await self._view.round_changed.wait(deadline - time.monotonic()):
                break
        else:
            self._monitor.record_heartbeat_end(site, time.monotonic())
        await self._admission.wait_for_turn()
        return HeartbeatResponse(closed_round=get_closed_round(), masking=await self._find_held_terms(site))

    async def _wait_for_change(self, site: AuthenticatedSite, request: PollRequest) -> PollResponse:
        view, arrival_time = self._view, time.monotonic()
        settings, tags, arrival_version = view.settings, view.tags, view.round.latest.version
        while settings is view.settings and tags is view.tags:
            if view.round.is_idle and request.requested_round > view.round.round_number:
                await self._end_idling()
            record = view.round
            if site.lacks_version(record.latest.version):
                break
            if await self._find_plan(site, request.handled_round):
                break
            remaining_seconds = arrival_time + request.wait_seconds - time.monotonic()
            if record is view.round and not await view.round_changed.wait(remaining_seconds):
                break
            self._check_access(site.site_id)
        is_delivery = view.round.latest.version > arrival_version
        with self._admission.track_delivery() if is_delivery else contextlib.nullcontext():
            # Any read since the arrival makes the response linearizable, so waiting polls share one.
            await view.synchronize_revision(since=arrival_time)
            latest = view.round.latest
            can_attach = self._can_attach_artifacts(site, request, latest)
            artifacts = await self._find_artifacts(request, latest) if can_attach else None
            await self._admission.wait_for_turn()  # One change of the round ends all polls.
            if artifacts and _get_step_seconds(request, artifacts) < _SHORT_STEP_SECONDS:
                await self._admission.wait_for_turn()  # The slow links start first, and all end together.
        self._check_access(site.site_id)
        assignment = await self._find_assignment(site, request.handled_round)
        masking = await self._find_held_terms(site)
        federation, registered = view.settings.settings, view.get_current_site(site.site_id)
        return PollResponse(
            latest=view.round.latest,
            assignment=assignment,
            masking=None if assignment else masking,
            masked_only_tasks=registered.masked_only_tasks,
            task_names=tuple(federation.tasks),
            tasks_hash=view.settings.hash_tasks(),
            budget_spending=registered.budget_spending,
            label_counts=registered.label_counts,
            excluded_tasks=registered.excluded_tasks,
            noise_scope=registered.noise_scope,
            allows_reduced_encoder_noise=registered.allows_reduced_encoder_noise,
            noisy_counts=registered.noisy_counts,
            checked_tasks=registered.checked_tasks,
            urls=self._peers.list_api_urls(),
            tags=view.tags.versions,
            minimum_timeout_seconds=self._admission.site_timeout.get_seconds(time.monotonic()),
            trust_generation=view.trust.generation,
            expected_idle_seconds=self._get_expected_idle_seconds(),
            catch_up_seconds=federation.deadline_seconds if federation.pace == "fixed" else 0.0,
            artifacts=artifacts if latest.version == view.round.latest.version else None,
        )

    def _can_attach_artifacts(
        self, site: AuthenticatedSite, request: PollRequest, latest: VersionRecord
    ) -> bool:
        known = site.caller.known_version
        return (
            request.accepts_artifacts
            and self._view.settings.settings.pace == "continuous"
            and known is not None
            and known.version == latest.version - 1
            and bool(latest.header_hash)
            and latest.step_size <= MAXIMUM_ATTACHED_STEP_SIZE
        )

    async def _find_artifacts(self, request: PollRequest, latest: VersionRecord) -> VersionArtifacts | None:
        """Return None if a blob is unavailable. The site then meets that error in its download."""
        with contextlib.suppress(UnavailableError):
            artifacts = VersionArtifacts(step=await self._read_latest_step(get_step_key(latest)))
            if (
                latest.snapshot_size >= LARGE_MODEL_SIZE
                and len(self._view.sites) <= _MAXIMUM_WAITING_SITE_COUNT  # More would send too many requests.
                and _get_step_seconds(request, artifacts) >= _SHORT_STEP_SECONDS
            ):
                return artifacts
            tree = await self._history.get_manifest_tree(get_manifest_key(latest))
            return replace(artifacts, header=tree.header)
        return None

    async def _find_held_terms(self, site: AuthenticatedSite) -> MaskingTerms | None:
        """Return the terms of the unfinished round, if the site is one of its key holders, to be sent."""
        record = self._view.round
        plan = None if record.state is RoundState.FINISHED else await self._history.find_plan(record)
        terms = plan.masking if plan else None
        return terms if terms is not None and site.site_id in terms.holder_ids else None

    async def _find_plan(self, site: AuthenticatedSite, handled_round: int) -> RoundPlan | None:
        """Return the plan of the open round, if the site has yet to answer it."""
        record = self._view.round
        if record.state is not RoundState.OPEN or record.round_number <= handled_round:
            return None
        plan = await self._history.get_plan(record)
        is_pending = site.site_id in plan.members and site.site_id not in self._view.receipts
        return plan if is_pending and record is self._view.round else None

    async def _find_assignment(self, site: AuthenticatedSite, handled_round: int) -> Assignment | None:
        if (plan := await self._find_plan(site, handled_round)) is None:
            return None
        seconds_remaining = self._monitor.get_seconds_remaining(plan, site.site_id)
        return create_assignment(plan, site.site_id, seconds_remaining=seconds_remaining)

    def _get_expected_idle_seconds(self) -> float | None:
        view = self._view
        if view.round.state is not RoundState.FINISHED:
            return 0.0
        if view.round.quorums is None:  # The first round waits for its sites.
            return None
        return view.get_seconds_to_next_round()


def _get_step_seconds(request: PollRequest, artifacts: VersionArtifacts) -> float:
    return compute_transfer_seconds(len(artifacts.step), request.uplink_kilobits_per_second or math.inf)


def _get_transfer_size(response: PollResponse) -> int:
    return len(artifacts.step) + len(artifacts.header or b"") if (artifacts := response.artifacts) else 0
