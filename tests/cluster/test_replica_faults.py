import itertools

import pytest
from msgspec.structs import replace

from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.faults.specification import Fault, FaultKind, is_site_step
from mtfed.simulation.runner import run_simulation
from mtfed.simulation.scenario import Scenario
from tests.cluster.scenarios import (
    ENDLESS_CYCLE,
    assert_same_versions_as_without_faults,
    list_unexplained_refusals,
    read_scenario,
    run_without_violation,
)


@pytest.mark.parametrize("name", ["leader_killed", "leader_paused"])
async def test_a_leader_that_fails_at_any_step_changes_no_version(name, tmp_path):
    report = await assert_same_versions_as_without_faults(read_scenario(name), tmp_path)
    assert [fault.step for fault in report.faults] == [step for step in Failpoint if not is_site_step(step)]


async def test_a_leader_whose_clock_jumps_by_minutes_changes_no_version(tmp_path):
    steps = (Failpoint.OPEN_WRITTEN, Failpoint.SEAL_WRITTEN)
    faults = tuple(
        Fault(
            kind=FaultKind.CLOCK_SKEW,
            replicas="leader",
            step=step,
            round=1 + index,
            offset_seconds=offset_seconds,
            duration_seconds=0,
            duration_rounds=1,
        )
        for index, (step, offset_seconds) in enumerate(itertools.product(steps, (1800, -1800)))
    )
    scenario = Scenario(site_count=5, replica_count=3, round_count=12, round_seconds=600, faults=faults)
    await assert_same_versions_as_without_faults(scenario, tmp_path)


async def test_partitions_violate_no_promise(tmp_path):
    report = await run_without_violation(read_scenario("partitions"), tmp_path, ENDLESS_CYCLE)
    assert [len(fault.targets) for fault in report.faults] == [1, 1, 1, 2, 4]


async def test_an_old_and_an_empty_disk_do_not_outvote_the_absent_replica(tmp_path):
    await assert_same_versions_as_without_faults(read_scenario("lost_majority"), tmp_path)


async def test_a_fault_at_an_ingest_step_fires_on_a_replica_that_no_site_prefers(tmp_path):
    faults = [
        Fault(
            kind=FaultKind.PAUSE,
            replicas=(f"replica-{number}",),
            step=Failpoint.INGEST_DURABLE,
            duration_seconds=0,
        )
        for number in range(1, 6)
    ]
    await run_without_violation(
        Scenario(site_count=2, replica_count=5, round_count=1, faults=faults), tmp_path
    )


@pytest.mark.parametrize(("replica_count", "has_endless_cycle"), [(3, True), (5, True), (3, False)])
async def test_random_faults_violate_no_promise(replica_count, has_endless_cycle, tmp_path):
    scenario = replace(read_scenario("random_faults"), replica_count=replica_count, seed=replica_count)
    report = await run_simulation(scenario, tmp_path, ENDLESS_CYCLE if has_endless_cycle else None)
    assert (report.violations, report.unfired_faults, list_unexplained_refusals(report)) == ([], [], [])
    assert {fault.kind for fault in report.faults} == set(FaultKind) - {FaultKind.LATE_JOIN, FaultKind.DRAIN}
