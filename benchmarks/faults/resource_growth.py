"""Print how the replicas' memory, open files and disk use grew during a simulation.

mtfed simulate scenarios/long_run.toml --output-directory long-run
python benchmarks/faults/resource_growth.py long-run/report.json
"""

import sys
from pathlib import Path

import msgspec

from mtfed.cli.output import print_table
from mtfed.simulation.report import SimulationReport

ROW_COUNT = 10


def main() -> None:
    samples = msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=SimulationReport).resources
    kinds = list(next(iter(samples[-1].replicas.values())).disk_bytes)
    rows = []
    for sample in [*samples[: -1 : max(1, len(samples) // ROW_COUNT)], samples[-1]]:
        replicas = sample.replicas.values()
        sizes = [
            max(replica.resident_bytes for replica in replicas),
            max(replica.etcd_resident_bytes for replica in replicas),
            *(max(replica.disk_bytes[kind] for replica in replicas) for kind in kinds),
        ]
        open_file_count = max(replica.open_file_count for replica in replicas)
        rows.append([sample.version, open_file_count, *(f"{size / 1e6:.1f}" for size in sizes)])
    columns = ["version", "open files", "memory", "etcd memory", *kinds]
    print_table(columns, rows, title="The maximum over the replicas. Sizes are in MB.")


if __name__ == "__main__":
    main()
