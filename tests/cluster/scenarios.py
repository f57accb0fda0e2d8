"""Running the scenario files, and the assertions that every such run must pass."""

from pathlib import Path

from msgspec.structs import replace

from mtfed.protocol.configuration import read_toml
from mtfed.protocol.errors import RefusalReason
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
    """Two concurrent site faults can stop two key holders, which is the only reason to refuse a round."""
    kinds = (FaultKind.KILL, FaultKind.PAUSE, FaultKind.OUTAGE, FaultKind.LOSE_STATE)

    def count_stopped_holders(summary):
        faults = (item for item in report.faults if 0 <= summary.round_number - item.round_number <= 1)
        targets = {target for fault in faults if fault.kind in kinds for target in fault.targets}
        return sum(target in summary.refusal_message for target in targets)

    return [
        summary
        for summary in report.rounds
        if summary.refusal_reason
        and (
            summary.refusal_reason is not RefusalReason.KEY_HOLDERS_LOST or count_stopped_holders(summary) < 2
        )
    ]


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
