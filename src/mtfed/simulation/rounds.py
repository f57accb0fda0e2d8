"""The training phase of a simulation: following the rounds while the faults fire, and ending cleanly."""

import asyncio
import math

from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import DeclineReason
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.runtime.progress import ProgressCallback
from mtfed.simulation.cluster import TIMEOUT_SECONDS, LocalCluster
from mtfed.simulation.errors import SimulationError
from mtfed.simulation.faults.injector import FaultInjector
from mtfed.simulation.processes.launcher import describe_log
from mtfed.simulation.resources import ResourceSample, sample_replicas
from mtfed.simulation.scenario import Scenario
from mtfed.site.versions.store import read_installed_version

_MAXIMUM_CONSECUTIVE_REFUSAL_COUNT = 5
_SAMPLE_COUNT = 50
_DIAGNOSIS_INTERVAL_SECONDS = 5.0
_PERMANENT_DECLINE_REASONS = (
    DeclineReason.POLICY,
    DeclineReason.DATA_ERROR,
    DeclineReason.TRAINING_ERROR,
    DeclineReason.MODEL_MISMATCH,
)


async def check_membership(cluster: LocalCluster, settings: Settings) -> None:
    """Raise `SimulationError` if too few sites are enrolled for any round to commit."""
    status = await cluster.admin.get_status()
    member_count = sum(bool(site.label_counts) for site in status.sites)
    for name, minimum in (
        ("minimum_site_count", settings.minimum_site_count),
        ("encoder_quorum", settings.encoder_quorum or 0),
        ("the number of key holders of a masked round", status.required_site_count),
    ):
        if member_count < minimum:
            raise SimulationError(
                f"{member_count} sites have enough labels for a task of the federation "
                f"({', '.join(settings.tasks)}), but {name} is {minimum}"
            )


class TrainingPhase:
    def __init__(
        self, cluster: LocalCluster, injector: FaultInjector, scenario: Scenario, *, round_seconds: float
    ) -> None:
        self._cluster = cluster
        self._injector = injector
        self._scenario = scenario
        durations = [fault.duration_seconds for fault in scenario.faults if fault.duration_seconds < math.inf]
        self._timeout_seconds = TIMEOUT_SECONDS + 3 * round_seconds + max(durations, default=0)
        self.resource_samples: list[ResourceSample] = []

    async def run_rounds(self, report_progress: ProgressCallback) -> None:
        """Resume the paused cluster. Return when it is paused again, idle and free of faults."""
        cluster, round_count = self._cluster, self._scenario.round_count
        faults = asyncio.create_task(self._injector.inject_faults())
        try:
            await asyncio.sleep(0.1)  # Lets the faults of the first round arm their steps.
            await cluster.admin.resume_training()
            while True:
                await self._sample_resources(
                    interval=max(round_count, cluster.latest_version) // _SAMPLE_COUNT
                )
                report_progress("Rounds", cluster.latest_version, max(round_count, cluster.latest_version))
                if self._is_complete():
                    break
                await cluster.supervise_operation(
                    self._wait_for_round(cluster.last_round + 1, faults),
                    f"round {cluster.last_round + 1} to finish",
                    timeout_seconds=self._timeout_seconds,
                )
            self._injector.finish_faults()
            await cluster.supervise_operation(faults, "the faults to recover")
        finally:
            await cancel_tasks([faults])
        await cluster.admin.pause_training()
        await cluster.supervise_operation(
            self._wait_until_idle(), "the last round", timeout_seconds=self._timeout_seconds
        )
        await self._sample_resources(interval=1)

    def _is_complete(self) -> bool:
        if self._cluster.latest_version < self._scenario.round_count:
            return False
        return self._scenario.last_version is not None or self._injector.is_done(self._timeout_seconds)

    async def _wait_for_round(self, round_number: int, faults: asyncio.Task[None]) -> None:
        cluster = self._cluster
        diagnosis = asyncio.create_task(self._detect_failing_sites())
        try:
            while cluster.last_round < round_number:
                for task in (faults, diagnosis):
                    if task.done():
                        task.result()
                await asyncio.sleep(0.02)
        finally:
            await cancel_tasks([diagnosis])
        recent = cluster.rounds[-_MAXIMUM_CONSECUTIVE_REFUSAL_COUNT:]
        if not any(result.version for result in recent):
            raise SimulationError(
                f"{len(recent)} rounds in a row were refused, the last with {recent[-1].update_count} "
                f"updates; the logs are in {cluster.directory}"
            )

    async def _detect_failing_sites(self) -> None:
        """Raise `SimulationError` as soon as errors at the sites put the encoder quorum out of reach."""
        while True:
            await asyncio.sleep(_DIAGNOSIS_INTERVAL_SECONDS)
            try:
                status = await self._cluster.admin.get_status()
            except UnavailableError:
                continue
            current = status.current_round
            failed = [
                site
                for site in status.sites
                if site.label_counts  # A site without a task is not a member, and counts toward no quorum.
                and site.outcome == "declined"
                and site.decline_reason in _PERMANENT_DECLINE_REASONS
            ]
            if current and failed and current.member_count - len(failed) < current.quorums.encoder:
                log_path = self._cluster.sites[failed[0].site_id].log_path
                raise SimulationError(
                    f"{len(failed)} of {current.member_count} sites declined round {current.round_number}, "
                    f"the first with {failed[0].decline_reason}; {describe_log(log_path)}"
                )

    async def _wait_until_idle(self) -> None:
        """Wait until the paused cluster has no open round, and every site holds the last version."""
        while (status := await self._cluster.admin.get_status()).current_round is not None:
            await asyncio.sleep(0.2)
        for site in self._cluster.sites.values():
            while site.is_running:
                installed = read_installed_version(site.state, status.epoch)
                if installed is not None and installed.record.version >= status.latest.version:
                    break
                await asyncio.sleep(0.05)
        await self._cluster.wait_for_version(status.latest.version)

    async def _sample_resources(self, *, interval: int) -> None:
        version, samples = self._cluster.latest_version, self.resource_samples
        if not samples or version >= samples[-1].version + max(1, interval):
            samples.append(await asyncio.to_thread(sample_replicas, self._cluster.replicas, version=version))
