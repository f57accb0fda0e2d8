"""A site is stalled only if its work neither reports progress nor uses the CPU."""

import asyncio
import contextlib
import threading
import time

import pytest

from mtfed.protocol.site_api import Phase
from mtfed.site.compute import run_computation
from mtfed.site.rounds import progress
from tests.site.federation import wait_until


@pytest.fixture
def tracker(monkeypatch):
    monkeypatch.setattr(progress, "COMPUTATION_TIMEOUT_SECONDS", 2.0)
    return progress.PhaseTracker()


@contextlib.asynccontextmanager
async def run_busy_thread(run_function=run_computation):
    is_finished = threading.Event()

    def compute_sums():
        while not is_finished.is_set():
            sum(range(1000))

    task = asyncio.create_task(run_function(compute_sums))
    try:
        yield
    finally:
        is_finished.set()
        await task


async def collect_phases(tracker, seconds):
    phases, end_time = set(), time.monotonic() + seconds
    while time.monotonic() < end_time:
        await asyncio.sleep(0.1)
        phases.add(tracker.reported_phase)
    return phases | {tracker.reported_phase}


@pytest.mark.parametrize(
    ("phase", "run_function"), [(Phase.LOADING, asyncio.to_thread), (Phase.TRAINING, run_computation)]
)
async def test_a_computation_without_progress_calls_is_stalled_only_once_it_blocks(
    tracker, phase, run_function
):
    tracker.enter_phase(phase)
    async with run_busy_thread(run_function):
        assert Phase.STALLED not in await collect_phases(tracker, 4)
    await wait_until(lambda: tracker.reported_phase is Phase.STALLED)


async def test_an_endless_loop_is_stalled_after_the_deadline_of_its_round(tracker):
    tracker.enter_phase(Phase.TRAINING, deadline=time.monotonic() + 1)
    async with run_busy_thread():
        await wait_until(lambda: tracker.reported_phase is Phase.STALLED)


@pytest.mark.parametrize("phase", [Phase.LOADING, Phase.TRAINING])
def test_a_pause_that_recurs_in_every_round_is_a_stall_only_once(monkeypatch, phase):
    now, phases = 0.0, []
    monkeypatch.setattr(progress.time, "monotonic", lambda: now)
    tracker = progress.PhaseTracker()
    for pause_seconds in (100, 100, 1000):
        tracker.enter_phase(phase)
        now += pause_seconds
        phases.append(tracker.reported_phase)
    assert [item is Phase.STALLED for item in phases] == [True, False, True]
