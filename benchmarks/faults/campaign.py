"""Run scenarios/random_faults.toml with many seeds, over 3 and 5 replicas, and sum up the reports.

    python -m benchmarks.faults.campaign OUTPUT_DIRECTORY --run-count 12 --parallel-count 3

Runs that already have a report are not repeated. A failed run keeps its directories and logs.
"""

import argparse
import shutil
import statistics
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from msgspec.structs import replace

from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.simulation.faults.specification import RandomFaults
from mtfed.simulation.report import SimulationReport
from mtfed.simulation.scenario import Scenario
from tests.cluster.scenarios import list_unexplained_refusals

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "random_faults.toml"


def run_seed(seed: int, arguments: argparse.Namespace) -> SimulationReport | None:
    directory = arguments.output_directory / f"seed-{seed}"
    report_path = directory / "report.json"
    if not report_path.exists():
        replica_count = 3 if seed % 2 else 5
        faults = RandomFaults(
            # Five replicas have two faults at a time, and so take as long for twice as many.
            replica_fault_count=arguments.replica_fault_count * (replica_count // 2),
            majority_fault_count=arguments.majority_fault_count,
            site_fault_count=arguments.site_fault_count,
            drain_count=arguments.drain_count,
            region_fault_count=arguments.region_fault_count,
        )
        scenario = read_toml(SCENARIO_PATH, Scenario)
        scenario = replace(
            scenario, seed=seed, replica_count=replica_count, region_count=3, random_faults=faults
        )
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "scenario.toml").write_bytes(format_toml(scenario))
        command = ["simulate", directory / "scenario.toml", "--output-directory", directory]
        with (directory / "simulate.log").open("wb") as log:
            subprocess.run([sys.executable, "-m", "mtfed", *command], stdout=log, stderr=log, check=False)
    report = (
        msgspec.json.decode(report_path.read_bytes(), type=SimulationReport) if report_path.exists() else None
    )
    if has_passed(report):
        shutil.rmtree(directory / "run", ignore_errors=True)
    print(f"seed {seed}: {'passed' if has_passed(report) else f'FAILED, see {directory}'}", flush=True)
    return report


def has_passed(report: SimulationReport | None) -> bool:
    return report is not None and not (
        report.violations or report.unfired_faults or list_unexplained_refusals(report)
    )


def print_summary(reports: list[SimulationReport]) -> None:
    faults = [fault for report in reports for fault in report.faults]
    replica_faults = [fault for fault in faults if fault.targets[0].startswith("replica-")]
    seconds = [fault.recovery_seconds for fault in replica_faults]
    rounds = [summary for report in reports for summary in report.rounds]
    print(f"runs by replica count: {dict(Counter(report.replica_count for report in reports))}")
    print(f"faults: {len(faults)}, of which on replicas: {len(replica_faults)}")
    print(f"faults by kind: {dict(Counter(fault.kind for fault in faults))}")
    print(f"committed versions: {sum(report.committed_version_count for report in reports)}")
    print(f"acknowledged updates: {sum(report.acknowledged_update_count for report in reports)}")
    print(f"refused rounds: {sum(report.refused_round_count for report in reports)}")
    print(f"violations: {sum(len(report.violations) for report in reports)}")
    print(f"replica recovery: median {statistics.median(seconds):.1f} s, maximum {max(seconds):.1f} s")
    print(f"longest round: {max(summary.open_to_commit_seconds or 0 for summary in rounds):.1f} s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--run-count", type=int, default=12)
    parser.add_argument("--parallel-count", type=int, default=1)
    parser.add_argument("--replica-fault-count", type=int, default=36, help="per run with 3 replicas")
    parser.add_argument("--majority-fault-count", type=int, default=0, help="per run")
    parser.add_argument("--site-fault-count", type=int, default=60, help="per run")
    parser.add_argument("--drain-count", type=int, default=3, help="per run")
    parser.add_argument("--region-fault-count", type=int, default=3, help="per run")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.run_count)
    with ThreadPoolExecutor(arguments.parallel_count) as executor:
        reports = list(executor.map(lambda seed: run_seed(seed, arguments), seeds))
    if any(reports):
        print_summary([report for report in reports if report is not None])
    return 0 if all(map(has_passed, reports)) else 1


if __name__ == "__main__":
    sys.exit(main())
