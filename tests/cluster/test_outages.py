"""A region's outage and a replica's maintenance. `run_simulation` checks the promises."""

from msgspec.structs import replace

from mtfed.simulation.faults.specification import FaultKind, RandomFaults
from mtfed.simulation.runner import run_simulation
from tests.cluster.scenarios import (
    ENDLESS_CYCLE,
    assert_same_versions_as_without_faults,
    list_unexplained_refusals,
    read_scenario,
    run_without_violation,
)


async def test_the_outage_of_a_region_and_its_replica_refuses_no_round(tmp_path):
    report = await run_without_violation(read_scenario("region_outage"), tmp_path, ENDLESS_CYCLE)
    assert [len(fault.targets) for fault in report.faults] == [5] * 4
    assert all(fault.longest_gap_seconds > 0 for fault in report.faults)


async def test_restarts_while_a_replica_is_drained_change_no_version(tmp_path):
    await assert_same_versions_as_without_faults(read_scenario("maintenance"), tmp_path)


async def test_random_drains_and_region_outages_violate_no_promise(tmp_path):
    faults = RandomFaults(replica_fault_count=4, drain_count=2, region_fault_count=2)
    scenario = replace(read_scenario("region_outage"), site_count=9, faults=(), random_faults=faults)
    report = await run_simulation(scenario, tmp_path, ENDLESS_CYCLE)
    assert (report.violations, report.unfired_faults, list_unexplained_refusals(report)) == ([], [], [])
    assert sum(fault.kind == FaultKind.DRAIN for fault in report.faults) == 2
