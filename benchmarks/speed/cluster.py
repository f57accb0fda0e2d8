"""A local cluster for the speed benchmarks: the 40M-parameter model, confined and measured replicas."""

import asyncio
import contextlib
import itertools
import os
import subprocess
import sys
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Mapping
from pathlib import Path
from typing import Any

import msgspec
import psutil

from mtfed.protocol.cluster import PORT_COUNT
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration, format_toml, read_toml
from mtfed.simulation.cluster import ClusterOptions, LocalCluster, run_cluster
from mtfed.simulation.members import Replica
from mtfed.simulation.synthetic import synthesize_cohort

_NAMESPACE_VARIABLE = "MTFED_BENCHMARK_NAMESPACE"
_SAMPLE_INTERVAL_SECONDS = 0.1
_QUEUE_SIZES = {"dport": "4m", "sport": "32m"}
"""A switch's buffer in front of a replica, and the memory limit of Linux's default queue behind it."""


@contextlib.asynccontextmanager
async def run_benchmark_cluster(
    directory: Path, *, replica_count: int, replica_cpu_count: int = 0, encoder: str = "40m", **settings: Any
) -> AsyncIterator[LocalCluster]:
    """Write a cohort to `directory`/cohort and start the replicas, each on `replica_cpu_count` CPUs.

    This process and its later children keep the other CPUs. With a count of 0, all CPUs are shared.
    """
    synthesize_cohort(directory / "cohort", site_count=8, subject_count=4000)
    path = directory / "cohort" / "federation.toml"
    update_federation(path, encoder=encoder, **settings)
    replica_cpus = []
    if replica_cpu_count:
        cpus = sorted(os.sched_getaffinity(0))
        if len(cpus) <= replica_count * replica_cpu_count:
            sys.exit(
                f"{len(cpus)} CPUs do not suffice for {replica_count} x {replica_cpu_count} and the sites"
            )
        replica_cpus = [tuple(cpus.pop() for _ in range(replica_cpu_count)) for _ in range(replica_count)]
        os.sched_setaffinity(0, cpus)
    options = ClusterOptions(replica_cpus=replica_cpus)
    async with run_cluster(path, directory, replica_count=replica_count, options=options) as cluster:
        yield cluster


def update_federation(path: Path, *, encoder: str, **settings: Any) -> None:
    federation, model = read_toml(path, FederationConfiguration), ModelConfiguration(encoder=encoder)
    path.write_bytes(format_toml(msgspec.structs.replace(federation, model=model, **settings)))


def enter_network_namespace() -> None:
    """Run this program again in a private network namespace, so that `tc` affects nothing else."""
    if _NAMESPACE_VARIABLE not in os.environ:
        os.environ[_NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.orig_argv[1:]])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def limit_replica_bandwidth(replicas: Iterable[Replica], megabits_per_second: int) -> None:
    """Limit the traffic to each replica's ports, and the traffic from them, inside the private namespace.

    A replica's pushes to a peer leave from other ports, so they count only against the receiver.
    """
    assert _NAMESPACE_VARIABLE in os.environ
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, (replica, field) in enumerate(itertools.product(replicas, ("dport", "sport")), start=1):
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb rate {megabits_per_second}mbit "
            "burst 256k cburst 256k quantum 65536",
            f"qdisc add dev lo parent 1:{index} bfifo limit {_QUEUE_SIZES[field]}",
        ]
        commands += [
            f"filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid 1:{index}"
            for port in range(replica.address.port, replica.address.port + PORT_COUNT)
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class ResourceMonitor:
    """The CPU time and the peak resident memory of each replica, with its workers and its etcd member."""

    def __init__(self, process_listers: Mapping[str, Callable[[], list[psutil.Process]]]) -> None:
        self._process_listers = process_listers
        self._cpu_seconds: dict[str, dict[int, float]] = defaultdict(dict)
        self.peak_resident_bytes: dict[str, int] = defaultdict(int)

    def get_cpu_seconds(self) -> dict[str, float]:
        return {name: sum(by_process.values()) for name, by_process in self._cpu_seconds.items()}

    async def run(self) -> None:
        while True:
            processes = {name: list_processes() for name, list_processes in self._process_listers.items()}
            for _ in range(40):  # Listing a process's children is slow.
                for name, members in processes.items():
                    with contextlib.suppress(psutil.NoSuchProcess):
                        self._sample_replica(name, members)
                await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)

    def _sample_replica(self, name: str, members: list[psutil.Process]) -> None:
        for process in members:
            self._cpu_seconds[name][process.pid] = sum(process.cpu_times()[:2])
        # Pages that the forked workers share count repeatedly.
        resident_bytes = sum(process.memory_info().rss for process in members)
        self.peak_resident_bytes[name] = max(self.peak_resident_bytes[name], resident_bytes)
