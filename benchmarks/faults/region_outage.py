"""Time the next versions after a third of the sites and one replica vanish, at each step of a round.

    python benchmarks/faults/region_outage.py OUTPUT_DIRECTORY --site-count 24

Each outage lasts for three rounds.
"""

import argparse
import asyncio
import itertools
import random
import statistics
import sys
from pathlib import Path

from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.faults.specification import REGION_KINDS, Fault, is_ingest_step
from mtfed.simulation.runner import run_simulation
from mtfed.simulation.scenario import Scenario

REGION_COUNT = 3
OUTAGE_ROUND_COUNT = 3
ROUNDS_PER_OUTAGE = 7


def create_scenario(arguments: argparse.Namespace) -> Scenario:
    cases = list(itertools.product(REGION_KINDS, [step for step in Failpoint if not is_ingest_step(step)]))
    generator = random.Random(arguments.seed)
    faults = [
        Fault(
            kind=kind,
            step=step,
            region=f"region-{generator.randint(1, REGION_COUNT)}",
            replicas=generator.choice(["leader", "follower"]),
            round=2 + ROUNDS_PER_OUTAGE * index,
            duration_rounds=OUTAGE_ROUND_COUNT,
        )
        for index, (kind, step) in enumerate(generator.sample(cases, min(len(cases), arguments.outage_count)))
    ]
    return Scenario(
        site_count=arguments.site_count,
        region_count=REGION_COUNT,
        replica_count=3,
        round_count=2 + ROUNDS_PER_OUTAGE * len(faults),
        round_seconds=600,
        seed=arguments.seed,
        faults=tuple(faults),
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--site-count", type=int, default=24)
    parser.add_argument("--outage-count", type=int, default=36)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    scenario = create_scenario(arguments)
    report = asyncio.run(run_simulation(scenario, arguments.output_directory))
    roles = {(fault.kind, fault.step): fault.replicas for fault in scenario.faults}
    for fault in report.faults:
        role = roles[fault.kind, fault.step]
        print(f"{fault.kind:6} {role:9} {fault.step:24} {fault.longest_gap_seconds} s")
    gaps = [fault.longest_gap_seconds for fault in report.faults if fault.longest_gap_seconds]
    print(f"longest wait for a version: median {statistics.median(gaps):.1f} s, maximum {max(gaps):.1f} s")
    print(f"refused rounds: {report.refused_round_count}, violations: {len(report.violations)}")
    print(f"faults that did not fire: {report.unfired_faults}")
    return int(bool(report.violations or report.refused_round_count))


if __name__ == "__main__":
    sys.exit(main())
