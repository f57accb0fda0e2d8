"""A process of sites that use the site package's client and uploader, but hold no model.

They send and fetch all that real sites do. Steps and manifests are checked against their signed hashes, and
then discarded.
"""

import asyncio
import contextlib
import gc
import math
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import cast

import msgspec
import uvloop

from mtfed import codec
from mtfed.protocol import site_api
from mtfed.protocol.base import decode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ErrorCode, RequestError, UnavailableError
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.rounds import Assignment
from mtfed.protocol.signing import verify_version
from mtfed.protocol.site_api import Phase
from mtfed.runtime.concurrency import run_concurrently
from mtfed.runtime.failpoints import Failpoint
from mtfed.runtime.logs import configure_logging
from mtfed.simulation.load_generator.emulated_link import ShapedEgress
from mtfed.simulation.load_generator.emulated_updates import UpdateFactory
from mtfed.simulation.load_generator.records import InvitedSite, ProcessArguments, RequestTiming
from mtfed.simulation.processes.control import EMULATED_BATCH_SECONDS
from mtfed.site.client import SiteClient
from mtfed.site.loop import ASSIGNMENT_LIFETIME_SECONDS
from mtfed.site.rounds.early_upload import is_prefix_useful, select_prefix, send_prefix
from mtfed.site.rounds.progress import PhaseTracker
from mtfed.site.rounds.upload import upload_update
from mtfed.site.state import Credential, Identity
from mtfed.storage.files import raise_open_file_limit

_COLLECTION_THRESHOLD = 50_000


@dataclass
class _ProcessState:
    updates: UpdateFactory = field(default_factory=UpdateFactory)
    timings: list[RequestTiming] = field(default_factory=list)
    deadlines: dict[int, float] = field(default_factory=dict)
    """By round, the earliest estimate. A delayed assignment must not extend a training."""


def prepare_fork() -> None:
    codec.compile_kernels()


def run_process(argument: bytes) -> None:
    arguments = decode(argument, ProcessArguments)
    configure_logging()
    raise_open_file_limit()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    shared = _ProcessState()

    async def run_sites() -> None:
        # Two key holders in two threads would each take four times as long, in their contention for the GIL.
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        await run_concurrently(_run_site(arguments, invited, shared) for invited in arguments.sites)

    uvloop.run(run_sites())
    arguments.requests_path.write_bytes(msgspec.json.encode(shared.timings))


async def _run_site(arguments: ProcessArguments, invited: InvitedSite, shared: _ProcessState) -> None:
    invitation = invited.invitation
    credential = Credential(private_key=secrets.token_bytes(32), token_hash=hash_bytes(invitation.token))
    identity = Identity.from_invitation(invitation, (credential,))
    async with ShapedEgress(identity, invited.site.link, shared.timings) as egress:
        client = SiteClient(egress)
        request = site_api.EnrollRequest(token=invitation.token, public_key=credential.public_key)
        federation = await client.call_endpoint(site_api.ENROLL, request)
        site = _EmulatedSite(arguments, invited, client, federation.get_latest_definition(), shared)
        label_counts = invited.site.draw_label_counts(list(federation.tasks))
        async with site.progress.announce_site(client):
            registration = site_api.RegisterTasksRequest(label_counts=label_counts)
            await client.call_endpoint(site_api.REGISTER_TASKS, registration)
            await site.run_rounds(federation.epoch)


class _EmulatedSite:
    def __init__(
        self,
        arguments: ProcessArguments,
        invited: InvitedSite,
        client: SiteClient,
        definition: Definition,
        shared: _ProcessState,
    ) -> None:
        self._shared = shared
        self._manifest_download: asyncio.Task[None] | None = None
        self._arguments = arguments
        self._site = invited.site
        self._client = client
        self._definition = definition
        self.progress = PhaseTracker()

    async def run_rounds(self, epoch: int) -> None:
        """Start as if holding the latest version, and return after the workload's last round."""
        current = await self._client.get_latest(self._definition)
        handled_round = 0
        while current.round_number < self._arguments.workload.last_round:
            self._client.egress.known_version = site_api.KnownVersion(
                epoch=epoch, version=current.version, manifest_hash=current.manifest_hash
            )
            self.progress.enter_phase(Phase.IDLE)
            response = await self._client.poll_coordinator(handled_round=handled_round)
            response_time = time.monotonic()
            if response.latest.version > current.version:
                current = await self._download_steps(current, response.latest)
            assignment = response.assignment
            is_current = time.monotonic() - response_time < ASSIGNMENT_LIFETIME_SECONDS
            if assignment and is_current and assignment.round_number <= self._arguments.workload.last_round:
                sent_at = cast(ShapedEgress, self._client.egress).response_sent_at[site_api.POLL.path]
                deadlines = self._shared.deadlines
                deadline = deadlines[assignment.round_number] = min(
                    sent_at + assignment.seconds_remaining, deadlines.get(assignment.round_number, math.inf)
                )
                if assignment.round_number == self._site.crash_round:
                    await self._remain_silent(assignment.round_number)
                elif self._is_crashing_key_holder(assignment):
                    await self._train_round(assignment, deadline)
                    return
                else:
                    await self._upload_payload(assignment, await self._train_round(assignment, deadline))
                handled_round = assignment.round_number
        if self._manifest_download is not None:
            await self._manifest_download

    def _is_crashing_key_holder(self, assignment: Assignment) -> bool:
        is_first_holder = (
            assignment.masking is not None and assignment.masking.holder_ids[0] == self._site.site_id
        )
        return is_first_holder and assignment.round_number == self._arguments.workload.key_holder_crash_round

    async def _remain_silent(self, round_number: int) -> None:
        """Send nothing that counts as a sign of life until the round has finished."""
        request = site_api.OutcomeRequest(round_number=round_number)
        while (await self._client.call_endpoint(site_api.GET_OUTCOME, request)).state == "pending":
            await asyncio.sleep(1.0)

    async def _download_steps(self, current: VersionRecord, latest: VersionRecord) -> VersionRecord:
        verify_version(self._definition, latest, self._client.egress.trust)
        records = [latest]
        if (count := latest.version - current.version) > 1:
            count = min(count, site_api.MAXIMUM_VERSION_COUNT)
            records = await self._client.list_versions(self._definition, current.version + 1, count)
        self.progress.enter_phase(Phase.CATCHING_UP if count > 1 else Phase.DOWNLOADING)
        path = Path(self._arguments.directory, f"{self._site.site_id}.step")
        for record in records:
            assert record.step_hash is not None
            await self._client.download_artifact(
                record.version, "step", path, digest=record.step_hash, size=record.step_size
            )
            path.unlink()
            await asyncio.sleep(self._arguments.workload.computation_seconds)
            self._arguments.record_event(self._site, Failpoint.SITE_VERSION_STORED, record.round_number)
        if self._manifest_download is None or self._manifest_download.done():
            self._manifest_download = asyncio.create_task(self._download_manifest(records[-1]))
        return records[-1]

    async def _download_manifest(self, record: VersionRecord) -> None:
        """A real site does this in the background, for its exports."""
        path = Path(self._arguments.directory, f"{self._site.site_id}.manifest")
        with contextlib.suppress(UnavailableError):
            await self._client.create_background_client().download_manifest(record, path)
        path.unlink(missing_ok=True)

    async def _train_round(self, assignment: Assignment, deadline: float) -> bytes:
        """Return the update at the time at which the training ends."""
        round_number = assignment.round_number
        if round_number == self._arguments.workload.reconnection_round:
            await cast(ShapedEgress, self._client.egress).drop_connections()
        seconds = self._arguments.record_assignment(self._site, round_number, deadline - time.monotonic())
        training_end = time.monotonic() + seconds
        self.progress.enter_phase(Phase.TRAINING)
        training = asyncio.create_task(self._emulate_training(training_end))
        payload = self._shared.updates.create_update(self._definition.layout, assignment, self._site)
        await training
        self.progress.enter_phase(Phase.UPLOADING)
        self._arguments.record_event(self._site, Failpoint.SITE_TRAINED, round_number)
        return payload

    async def _emulate_training(self, end_time: float) -> None:
        while (remaining_seconds := end_time - time.monotonic()) > 0:
            await asyncio.sleep(min(remaining_seconds, EMULATED_BATCH_SECONDS))
            self.progress.report_progress()

    async def _send_prefix(self, assignment: Assignment, payload: bytes) -> int:
        """Return the size that the replica has stored. A real site starts earlier, during its training."""
        client = self._client
        if not is_prefix_useful(
            client, assignment, upload_seconds=client.link.get_best_seconds(len(payload))
        ):
            return 0
        prefix = select_prefix(client, payload)
        return len(prefix) if await send_prefix(client, assignment.round_number, prefix) == client.url else 0

    async def _upload_payload(self, assignment: Assignment, payload: bytes) -> None:
        round_number = assignment.round_number
        prefix_size, _ = await asyncio.gather(
            self._send_prefix(assignment, payload),
            asyncio.sleep(self._arguments.workload.computation_seconds),
        )
        try:
            await upload_update(
                self._client,
                round_number=round_number,
                payload=payload,
                is_resumed=False,
                prefix_size=prefix_size,
            )
        except RequestError as error:
            if error.code is not ErrorCode.LATE:
                raise
        else:
            self._arguments.record_event(self._site, Failpoint.SITE_RECEIPT_RECEIVED, round_number)
