"""A process of sites that use the site package's client and uploader, but hold no model.

The sites share a few encoded arrays of noise per rate. The signs change every round, so the same bytes are
a new, valid delta each time. Steps are downloaded and checked against their signed hashes, not applied.
"""

import asyncio
import fcntl
import math
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import uvloop

from mtfed import codec
from mtfed.aggregation.rates import select_nominal_bits
from mtfed.codec.sizes import MINIMUM_BITS
from mtfed.protocol import site_api
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.definition import Definition, Layout
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.learning import TaskReport
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.rounds import Assignment, HeadUpdate, Update
from mtfed.protocol.settings import Settings
from mtfed.protocol.signing import verify_version
from mtfed.protocol.site_api import Phase
from mtfed.runtime.concurrency import run_concurrently
from mtfed.runtime.failpoints import Failpoint
from mtfed.runtime.logs import configure_logging
from mtfed.simulation.egress import create_unlogged_egress
from mtfed.simulation.load_generator.records import InvitedSite, ProcessArguments
from mtfed.simulation.processes.control import EMULATED_BATCH_SECONDS
from mtfed.site.client import SiteClient
from mtfed.site.configuration import NetworkSettings
from mtfed.site.link import UploadBudget
from mtfed.site.loop import ASSIGNMENT_LIFETIME_SECONDS
from mtfed.site.progress import PhaseTracker
from mtfed.site.state import Credential, Identity
from mtfed.site.upload import upload_update

_DELTA_SCALE = 1e-3
_RATE_RATIO = 1.1
_NOISE_SEED_COUNT = 6
"""The number of distinct deltas per rate. One for each site would take the CPU that the cluster needs."""


def prepare_fork() -> None:
    codec.compile_kernels()


def run_process(argument: bytes) -> None:
    arguments = decode(argument, ProcessArguments)
    configure_logging()
    source = _DeltaSource(Path(arguments.directory).parent, arguments.settings)
    uvloop.run(run_concurrently(_run_site(arguments, invited, source) for invited in arguments.sites))


class _DeltaSource:
    """Encodes noise once per seed and rate for all processes of a shard, which share the results as files."""

    def __init__(self, directory: Path, settings: Settings) -> None:
        self._directory = directory
        self._settings = settings
        self._executor = ThreadPoolExecutor(1)
        self._deltas: dict[tuple[int, float], asyncio.Future[bytes]] = {}

    async def get_delta(self, layout: Layout, site_index: int, bits_per_parameter: float) -> bytes:
        """Return a delta at the highest rate of a geometric series up to `bits_per_parameter`."""
        nominal_bits = select_nominal_bits(layout, self._settings)
        exponent = math.floor(math.log(bits_per_parameter / nominal_bits, _RATE_RATIO) + 0.1)
        bits_per_parameter = max(
            MINIMUM_BITS, min(bits_per_parameter, round(nominal_bits * _RATE_RATIO**exponent, 4))
        )
        key = (site_index % _NOISE_SEED_COUNT, bits_per_parameter)
        if key not in self._deltas:
            loop = asyncio.get_running_loop()
            self._deltas[key] = loop.run_in_executor(self._executor, self._load_delta, layout, *key)
        return await self._deltas[key]

    def _load_delta(self, layout: Layout, seed: int, bits_per_parameter: float) -> bytes:
        with (self._directory / f"delta-{seed}-{bits_per_parameter}").open("a+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.seek(0)
            if not (data := file.read()):
                noise = np.random.default_rng(seed).standard_normal(layout.parameter_count, dtype=np.float32)
                data = codec.encode_delta(
                    layout, _DELTA_SCALE * noise, sign_seed=b"", bits=bits_per_parameter
                )
                file.write(data)
            return data


async def _run_site(arguments: ProcessArguments, invited: InvitedSite, source: _DeltaSource) -> None:
    invitation = invited.invitation
    credential = Credential(private_key=secrets.token_bytes(32), token_hash=hash_bytes(invitation.token))
    identity = Identity.from_invitation(invitation, (credential,))
    async with create_unlogged_egress(identity, NetworkSettings(proxy=invited.proxy_url)) as egress:
        client = SiteClient(egress)
        request = site_api.EnrollRequest(token=invitation.token, public_key=credential.public_key)
        federation = await client.call_endpoint(site_api.ENROLL, request)
        site = _EmulatedSite(arguments, invited, client, federation.definition, source)
        layout = federation.definition.layout
        await source.get_delta(layout, invited.site.index, select_nominal_bits(layout, arguments.settings))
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
        source: _DeltaSource,
    ) -> None:
        self._arguments = arguments
        self._site = invited.site
        self._client = client
        self._definition = definition
        self._source = source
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
                if assignment.round_number == self._site.crash_round:
                    await self._remain_silent(assignment.round_number)
                else:
                    await self._answer_assignment(assignment, response_time + assignment.seconds_remaining)
                handled_round = assignment.round_number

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
        return records[-1]

    async def _answer_assignment(self, assignment: Assignment, deadline: float) -> None:
        round_number = assignment.round_number
        seconds = self._arguments.record_assignment(self._site, round_number, deadline - time.monotonic())
        training_end = time.monotonic() + seconds
        self.progress.enter_phase(Phase.TRAINING)
        training = asyncio.create_task(self._emulate_training(training_end))
        if self._client.link.kilobits_per_second is None:
            await self._client.measure_uplink()
        budget = UploadBudget(self._definition.layout, assignment, self._client.link)
        delta = await self._source.get_delta(
            self._definition.layout, self._site.index, budget.choose_bits(deadline - training_end)
        )
        payload = self._create_update(assignment, delta)
        await training
        self.progress.enter_phase(Phase.UPLOADING)
        self._arguments.record_event(self._site, Failpoint.SITE_TRAINED, round_number)
        await asyncio.sleep(self._arguments.workload.computation_seconds)
        await self._upload_payload(round_number, payload)

    async def _emulate_training(self, end_time: float) -> None:
        while (remaining_seconds := end_time - time.monotonic()) > 0:
            await asyncio.sleep(min(remaining_seconds, EMULATED_BATCH_SECONDS))
            self.progress.report_progress()

    async def _upload_payload(self, round_number: int, payload: bytes) -> None:
        try:
            await upload_update(self._client, round_number=round_number, payload=payload, is_resumed=False)
        except RequestError as error:
            if error.code is not ErrorCode.LATE:
                raise
        else:
            self._arguments.record_event(self._site, Failpoint.SITE_RECEIPT_RECEIVED, round_number)

    def _create_update(self, assignment: Assignment, encoder_delta: bytes) -> bytes:
        generator = np.random.default_rng([assignment.round_number, *self._site.site_id.encode()])
        head_size = self._definition.layout.head_size
        heads = {
            task: HeadUpdate(
                delta=generator.normal(0, _DELTA_SCALE, head_size).astype("<f4").tobytes(),
                training_delta=bytes(4 * head_size),
                report=TaskReport(squared_error=0.1),
            )
            for task in assignment.directive.loss_weights
        }
        return encode(
            Update(
                site_id=self._site.site_id,
                round_number=assignment.round_number,
                base_model_hash=assignment.base_model_hash,
                heads=heads,
                encoder_delta=memoryview(encoder_delta),
            )
        )
