"""Running the scenario files, and the assertions that every such run must pass."""

import re
from pathlib import Path

from msgspec.structs import replace

from mtfed.protocol.configuration import read_toml
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.faults.specification import FaultKind
from mtfed.simulation.runner import RunOptions, run_simulation
from mtfed.simulation.scenario import Scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
ENDLESS_CYCLE = RunOptions(cluster=ClusterOptions(replica_modules=["tests.cluster.endless_cycle"]))


def read_scenario(name):
    return read_toml(SCENARIO_DIRECTORY / f"{name}.toml", Scenario)


async def run_without_violation(scenario, output_directory, options=None):
    report = await run_simulation(scenario, output_directory, options)
    assert report.violations == []
    assert report.unfired_faults == []
    assert len(report.faults) >= len(scenario.faults)
    assert report.refused_round_count == 0
    return report


def list_unexplained_refusals(report):
    """Two site faults can stop two key holders, which refuses one round. Nothing else may refuse one."""
    kinds = (FaultKind.KILL, FaultKind.PAUSE, FaultKind.OUTAGE, FaultKind.LOSE_STATE)
    unused_faults, unexplained = [fault for fault in report.faults if fault.kind in kinds], []
    for summary in (summary for summary in report.rounds if summary.refusal_reason):
        match = re.fullmatch(
            r"[01] of the key holders (.*) answered; 2 are required", summary.refusal_message
        )
        holders = set(match[1].split(", ") if match else ())
        causes = [
            fault
            for fault in unused_faults
            if 0 <= summary.round_number - fault.round_number <= 1 and holders.intersection(fault.targets)
        ]
        unused_faults = [fault for fault in unused_faults if fault not in causes]
        if len(holders.intersection(target for fault in causes for target in fault.targets)) < 2:
            unexplained.append(summary)
    return unexplained


async def assert_same_versions_as_without_faults(scenario, directory):
    """Run `scenario`, and then the same federation on one replica with no fault. Return the first report.

    Equal hashes show that no update was lost or repeated, and that the optimizer state survived.
    """
    report = await run_without_violation(scenario, directory / "faults", ENDLESS_CYCLE)
    assert [summary.update_count for summary in report.rounds] == [scenario.site_count] * len(report.rounds)
    reference_scenario = replace(
        scenario, faults=(), sites=(), replica_count=1, round_count=report.committed_version_count
    )
    reference = await run_without_violation(reference_scenario, directory / "reference", ENDLESS_CYCLE)
    assert list_model_hashes(report) == list_model_hashes(reference)
    return report


def list_model_hashes(report):
    return [summary.model_hash for summary in report.rounds]
