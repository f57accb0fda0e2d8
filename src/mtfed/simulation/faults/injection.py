"""One firing of a fault: its targets, its duration, and the evidence that it took effect."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Literal

from mtfed.simulation.cluster import LocalCluster
from mtfed.simulation.faults.specification import Fault
from mtfed.simulation.history.events import FaultChanged, append_event
from mtfed.simulation.members import Member, Replica, Site
from mtfed.simulation.processes.breakpoints import Hold
from mtfed.simulation.processes.control import SimulatorStep, Switches

SIMULATOR_HISTORY_NAME = "simulator.jsonl"


class NotFiredError(Exception):
    """The run ended before a fault took effect."""


async def wait_unless_finished(awaitable: Awaitable[Any], run_end: asyncio.Future[None]) -> None:
    """Await `awaitable`, or raise `NotFiredError` once the run is finishing."""
    task = asyncio.ensure_future(awaitable)
    try:
        await asyncio.wait([task, run_end], return_when=asyncio.FIRST_COMPLETED)
        if not task.done():
            raise NotFiredError
        task.result()
    finally:
        task.cancel()


@contextlib.contextmanager
def set_switches(processes: Sequence[Member], **changes: object) -> Iterator[None]:
    """Change fields of the processes' `Switches` for the duration of the block."""
    for process in processes:
        process.control.update_switches(**changes)
    try:
        yield
    finally:
        for process in processes:
            process.control.update_switches(**{name: getattr(Switches(), name) for name in changes})


@dataclass(kw_only=True)
class Injection:
    cluster: LocalCluster
    fault: Fault
    replicas: list[Replica]
    sites: list[Site]
    round_number: int
    generator: random.Random
    run_end: asyncio.Future[None]
    announce: Callable[["Injection"], None]
    hold: Hold | None = None
    """The process that is blocked at the fault's step."""
    started_at: float | None = None
    ended_at: float | None = None
    recovered_at: float | None = None
    detail: str = ""

    @property
    def processes(self) -> list[Member]:
        return [*self.replicas, *self.sites]

    @property
    def target_names(self) -> tuple[str, ...]:
        return tuple([replica.name for replica in self.replicas] + [site.name for site in self.sites])

    def release_process(self) -> None:
        if self.hold is not None:
            self.hold.release_process()

    def mark_started(self) -> None:
        """Record that the fault has taken effect."""
        self.started_at = self._record_change("started")
        self.announce(self)

    def mark_ended(self) -> None:
        self.ended_at = self._record_change("ended")

    async def run_for_duration(self, *, skipped_round_count: int = 0) -> None:
        """Record that the fault has taken effect, release the step, and wait until the fault is to end."""
        self.mark_started()
        self.release_process()
        last_round = self.round_number - 1 + (self.fault.duration_rounds or -math.inf) - skipped_round_count
        deadline = time.monotonic() + self.fault.duration_seconds
        await self.wait_until(lambda: time.monotonic() >= deadline and self.cluster.last_round >= last_round)

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        """Wait for `condition` or for the end of the run."""
        while not condition() and not self.run_end.done():
            await asyncio.sleep(0.02)

    async def apply_switches(self, **changes: object) -> None:
        """Set the targets' switches, wait until one takes effect, and reset them after the duration."""
        names = {process.name for process in self.processes}
        arming = self.cluster.breakpoints.arm_breakpoint(
            SimulatorStep.SWITCH_APPLIED, lambda arrival: arrival.name in names
        )
        with arming as applied, set_switches(self.processes, **changes):
            self.release_process()
            await wait_unless_finished(applied, self.run_end)
            applied.result().release_process()
            await self.run_for_duration()

    def _record_change(self, state: Literal["started", "ended"]) -> float:
        event = FaultChanged(
            client="simulator",
            time=time.monotonic(),
            kind=self.fault.kind,
            state=state,
            targets=self.target_names,
        )
        append_event(self.cluster.directory / SIMULATOR_HISTORY_NAME, event)
        return event.time
