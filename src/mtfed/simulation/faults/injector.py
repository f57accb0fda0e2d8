"""Scheduling a scenario's faults: when each one fires, and on which targets."""

import asyncio
import contextlib
import itertools
import math
import random
import time
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence

from mtfed.protocol.errors import ConfigurationError
from mtfed.runtime.concurrency import cancel_tasks, run_concurrently
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import LocalCluster
from mtfed.simulation.faults import actions, updates
from mtfed.simulation.faults.campaign import draw_fault_sequences
from mtfed.simulation.faults.injection import Injection, NotFiredError, set_switches, wait_unless_finished
from mtfed.simulation.faults.specification import (
    UPDATE_KINDS,
    Fault,
    FaultKind,
    is_holder_step,
    is_ingest_step,
    is_site_step,
)
from mtfed.simulation.members import Member, list_api_ports
from mtfed.simulation.processes.control import Arrival, SimulatorStep
from mtfed.simulation.scenario import Scenario, check_names

_ACTIONS: dict[FaultKind, Callable[[Injection], Awaitable[None]]] = {
    FaultKind.KILL: actions.kill_processes,
    FaultKind.PAUSE: actions.pause_processes,
    FaultKind.POWER_LOSS: actions.cut_power,
    FaultKind.PARTITION: actions.partition_network,
    FaultKind.WIPE_DISK: actions.wipe_disks,
    FaultKind.ROLL_BACK_DISK: actions.roll_back_disks,
    FaultKind.CORRUPT_DISK: actions.corrupt_disks,
    FaultKind.FULL_DISK: actions.fill_disks,
    FaultKind.SLOW_DISK: actions.slow_disks,
    FaultKind.DRAIN: actions.drain_replicas,
    FaultKind.OUTAGE: actions.disconnect_sites,
    FaultKind.LOSE_STATE: actions.lose_site_state,
    FaultKind.LATE_JOIN: actions.join_sites,
    FaultKind.CLOCK_SKEW: actions.skew_clocks,
    FaultKind.LOSE_ACKNOWLEDGEMENT: updates.lose_acknowledgement,
    FaultKind.DUPLICATE_UPDATE: updates.send_duplicates,
    FaultKind.CONFLICTING_UPDATE: updates.send_conflicting_update,
    FaultKind.LATE_UPDATE: updates.delay_update,
    FaultKind.REPLAYED_UPDATE: updates.replay_update,
    FaultKind.ABANDONED_UPDATE: updates.abandon_uploads,
    FaultKind.CORRUPT_UPDATE: updates.send_corrupt_update,
    FaultKind.INVALID_UPDATE: updates.send_invalid_updates,
}
_POLL_INTERVAL_SECONDS = 0.02


class FaultInjector:
    """A process has one fault at a time: a fault whose target is busy waits for it to recover."""

    def __init__(
        self,
        cluster: LocalCluster,
        scenario: Scenario,
        *,
        site_tasks: Mapping[str, Collection[str]],
        site_regions: Mapping[str, str],
        announce: Callable[[Injection], None],
    ) -> None:
        self._cluster = cluster
        self._site_tasks = site_tasks
        self._site_regions = site_regions
        self._announce = announce
        self._generator = random.Random(scenario.seed)
        self._run_end: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._busy: set[Member] = set()
        self.start_time = 0.0
        self.injections: list[Injection] = []
        self.unfired_faults: list[Fault] = []
        self.late_sites: list[str] = []
        """The runner does not enroll these."""

        sequences: list[list[Fault]] = []
        for fault in scenario.faults:
            if not sequences or not fault.follows_previous:
                sequences.append([])
            sequences[-1].append(fault)
        sequences += draw_fault_sequences(
            scenario.random_faults,
            self._generator,
            replica_count=len(cluster.replicas),
            regions=sorted(set(site_regions.values())),
        )
        self._sequences = [[(fault, self._choose_sites(fault)) for fault in faults] for faults in sequences]
        self._pending_count = sum(map(len, sequences))
        self._busy |= {cluster.sites[name] for name in self.late_sites}

    def set_registered_tasks(self, site_tasks: Mapping[str, Collection[str]]) -> None:
        """Choose again for each fault that has drawn a site whose policy excludes the fault's task."""
        self._site_tasks = {**self._site_tasks, **site_tasks}
        for fault, names in itertools.chain(*self._sequences):
            is_drawn = fault.task is not None and not isinstance(fault.sites, tuple)
            if is_drawn and any(fault.task not in self._site_tasks[name] for name in names):
                names[:] = self._choose_sites(fault)

    def is_done(self, timeout_seconds: float) -> bool:
        """Whether every fault has recovered or is permanent, or none has fired for `timeout_seconds`."""
        if self._pending_count == 0 and all(
            item.recovered_at or (item.started_at and item.fault.duration_seconds == math.inf)
            for item in self.injections
        ):
            return True
        due_times = [
            self.start_time + (fault.at_seconds or 0) for faults in self._sequences for fault, _ in faults
        ]
        change_times = [item.recovered_at or item.started_at or 0 for item in self.injections]
        return time.monotonic() > max(self.start_time, *due_times, *change_times) + timeout_seconds

    async def inject_faults(self) -> None:
        """Return when every fault has recovered."""
        self.start_time = time.monotonic()
        await run_concurrently(map(self._run_sequence, self._sequences))

    def finish_faults(self) -> None:
        """End the faults in progress, and give up the others."""
        self._run_end.set_result(None)

    def _choose_sites(self, fault: Fault) -> list[str]:
        """Validate `fault`, and fix its sites from the seed so that they do not depend on timing."""
        replica_names = list(self._cluster.replicas)
        check_names(
            fault.replicas if isinstance(fault.replicas, tuple) else (), replica_names, subject="replica"
        )
        required_count = {"any": fault.count, "follower": fault.count + 1}.get(str(fault.replicas), 0)
        if len(replica_names) < max(
            required_count, 2 * (fault.kind in (FaultKind.PARTITION, FaultKind.DRAIN))
        ):
            raise ConfigurationError(f"the fault `{fault}` needs more than {len(replica_names)} replicas")
        if fault.region is not None:
            check_names([fault.region], sorted(set(self._site_regions.values())), subject="region")
            return [name for name, region in self._site_regions.items() if region == fault.region]
        if (fault.sites is None and fault.task is None) or _targets_key_holders(fault):
            return []
        names = [name for name, tasks in self._site_tasks.items() if fault.task in (None, *tasks)]
        if isinstance(fault.sites, tuple):
            check_names(fault.sites, names, subject="site")
            names = list(fault.sites)
        elif fault.sites != "all":
            names = [name for name in names if name not in self.late_sites and self._site_tasks[name]]
            count = min(len(names), fault.count) if fault.replicas else fault.count
            if len(names) < count:
                raise ConfigurationError(f"the fault `{fault}` needs {count} sites, but {len(names)} match")
            names = sorted(self._generator.sample(names, count))
        if not names:
            raise ConfigurationError(f"no site trains the task {fault.task!r} of the fault `{fault}`")
        if fault.kind == FaultKind.LATE_JOIN:
            self.late_sites += names
        return names

    async def _run_sequence(self, sequence: Sequence[tuple[Fault, list[str]]]) -> None:
        for fault, sites in sequence:
            step = _get_trigger_step(fault)
            groups: list[list[str]]
            if _targets_key_holders(fault):
                groups = [[]] * fault.count  # The targets are the first sites that reach the step.
            elif (
                fault.replicas is fault.region is None
                and fault.kind != FaultKind.LATE_JOIN
                and _is_reached_by_sites(step)
            ):
                groups = [[site] for site in sites]  # Each site has the fault when it reaches the step.
            else:
                groups = [sites]
            self._pending_count += len(groups) - 1
            await run_concurrently(self._run_fault(fault, step, group) for group in groups)

    async def _run_fault(self, fault: Fault, step: str | None, sites: list[str]) -> None:
        cluster = self._cluster
        claimed: list[Injection] = []

        def claim_targets(arrival: Arrival | None) -> bool:
            if arrival is not None and arrival.round_number < (fault.round or 0):
                return False
            replicas = self._select_replicas(fault, arrival)
            targets = [arrival.name] if arrival and _targets_key_holders(fault) else sites
            if replicas is None or not self._are_sites_ready(fault, targets, arrival):
                return False
            injection = Injection(
                cluster=cluster,
                fault=fault,
                replicas=[cluster.replicas[name] for name in replicas],
                sites=[cluster.sites[name] for name in targets],
                round_number=arrival.round_number if arrival else cluster.last_round + 1,
                generator=random.Random(self._generator.random()),
                run_end=self._run_end,
                announce=self._announce,
            )
            self._busy.update(injection.replicas, injection.sites)
            claimed.append(injection)
            return True

        try:
            delay_seconds = self.start_time + (fault.at_seconds or 0) - time.monotonic()
            if delay_seconds > 0:
                await wait_unless_finished(asyncio.sleep(delay_seconds), self._run_end)
            with contextlib.ExitStack() as stack:
                if step is None:
                    while not claim_targets(None):
                        await wait_unless_finished(asyncio.sleep(_POLL_INTERVAL_SECONDS), self._run_end)
                else:
                    hold = stack.enter_context(cluster.breakpoints.arm_breakpoint(step, claim_targets))
                    steering = asyncio.create_task(self._steer_uploads(fault))
                    try:
                        await wait_unless_finished(hold, self._run_end)
                    finally:
                        await cancel_tasks([steering])
                    claimed[0].hold = hold.result()
                await self._inject_fault(claimed[0])
        except NotFiredError:
            self.unfired_faults.append(fault)

    async def _steer_uploads(self, fault: Fault) -> None:
        """If no site uploads to the target of a fault at an ingest step, leave one site no other replica."""
        cluster = self._cluster
        while fault.replicas is not None and is_ingest_step(fault.step or ""):
            await self._wait_for_round(max(cluster.last_round, (fault.round or 0) - 1) + 1)
            targets = self._select_replicas(fault, None)
            site = next((site for site in cluster.sites.values() if site not in self._busy), None)
            if targets and site is not None:
                self._busy.add(site)
                try:
                    others = [replica for name, replica in cluster.replicas.items() if name != targets[0]]
                    with set_switches([site], blocked_ports=list_api_ports(others)):
                        await self._wait_for_round(cluster.last_round + 2)
                finally:
                    self._busy.remove(site)

    async def _wait_for_round(self, round_number: int) -> None:
        while self._cluster.last_round < round_number:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _inject_fault(self, injection: Injection) -> None:
        if self._run_end.done():
            raise NotFiredError
        self.injections.append(injection)
        self._pending_count -= 1
        await _ACTIONS[injection.fault.kind](injection)
        injection.release_process()
        injection.mark_ended()
        for replica in injection.replicas:
            await self._cluster.wait_until_ready(replica.name)
        injection.recovered_at = time.monotonic()
        self._busy.difference_update(injection.replicas, injection.sites)

    def _are_sites_ready(self, fault: Fault, sites: list[str], arrival: Arrival | None) -> bool:
        if fault.kind == FaultKind.LATE_JOIN:
            return True
        if sites and arrival is not None and arrival.is_site and arrival.name not in sites:
            return False
        return self._busy.isdisjoint(self._cluster.sites[name] for name in sites)

    def _select_replicas(self, fault: Fault, arrival: Arrival | None) -> list[str] | None:
        replicas, leader = self._cluster.replicas, self._cluster.get_leader_name()
        idle = [name for name, replica in replicas.items() if replica not in self._busy]
        match fault.replicas:
            case None:
                return []
            case "leader":
                candidates, count = [name for name in idle if name == leader], 1
            case "follower":
                candidates, count = [name for name in idle if name != leader], fault.count
            case "any":
                candidates, count = idle, fault.count
            case "all":
                candidates, count = idle, len(replicas)
            case names:
                candidates, count = [name for name in idle if name in names], len(set(names))
        if len(candidates) < count:
            return None
        self._generator.shuffle(candidates)
        # Every replica ingests, so at such a step the target is the one that has reached it.
        if arrival is not None and (is_ingest_step(arrival.step) or fault.replicas == "leader"):
            if not arrival.is_site and arrival.name not in candidates:
                return None
            candidates.sort(key=lambda name: name != arrival.name)
        return candidates[:count]


def _get_trigger_step(fault: Fault) -> str | None:
    if fault.kind == FaultKind.LOSE_ACKNOWLEDGEMENT:
        return SimulatorStep.RECEIPT_ARRIVED
    if fault.kind in UPDATE_KINDS:
        return Failpoint.SITE_UPDATE_STORED
    return fault.step or (None if fault.round is None else Failpoint.OPEN_WRITTEN)


def _targets_key_holders(fault: Fault) -> bool:
    return fault.replicas is None and fault.sites == "any" and is_holder_step(fault.step or "")


def _is_reached_by_sites(step: str | None) -> bool:
    return step is not None and (is_site_step(step) or step == SimulatorStep.RECEIPT_ARRIVED)
