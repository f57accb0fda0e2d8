"""Running the scenario files, and the assertions that every such run must pass."""

from pathlib import Path

from msgspec.structs import replace

from mtfed.protocol.configuration import read_toml
from mtfed.simulation.cluster import ClusterOptions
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
