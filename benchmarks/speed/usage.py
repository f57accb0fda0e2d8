"""What each kind of process, the replicas' links and the disk do in each phase of a round. Linux only."""

import asyncio
import contextlib
import json
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NoReturn

import numpy as np
import psutil

from mtfed.simulation.cluster import LocalCluster
from mtfed.simulation.load_generator.report import RoundReport

_INTERVAL_SECONDS = 0.2
_SAMPLES_PER_LISTING = 15
_REPLICA_ROLES = ("main", "frontends", "jobs", "etcd")


class UsageMonitor:
    def __init__(self, cluster: LocalCluster, *, has_shaped_links: bool) -> None:
        self._cluster = cluster
        self._has_shaped_links = has_shaped_links
        self._cpu_seconds = defaultdict[str, dict[int, float]](dict)
        self._samples: list[tuple[float, dict[str, float]]] = []
        self.peak_bytes = Counter[str]()
        """By replica, with each shared page divided among its processes."""

    async def run(self) -> NoReturn:
        while True:
            processes = await asyncio.to_thread(self._list_processes)
            for _ in range(_SAMPLES_PER_LISTING):
                self._samples.append((time.time(), await asyncio.to_thread(self._read_counters, processes)))
                await asyncio.sleep(_INTERVAL_SECONDS)

    def _list_processes(self) -> dict[psutil.Process, str]:
        """Return each process's role, and record the replicas' memory."""
        roles = {}
        with contextlib.suppress(psutil.Error):
            for server in psutil.Process().children():
                if "emulated_site" in server.cmdline()[-1]:
                    roles |= dict.fromkeys(server.children(), "generator")
        for name, replica in self._cluster.replicas.items():
            with contextlib.suppress(psutil.Error, ValueError):
                main, *children = members = replica.list_processes()
                workers = [child for child in children if child.cmdline() == main.cmdline()]
                workers.sort(key=lambda worker: worker.pid)
                roles |= {main: "main"} | dict.fromkeys(children, "etcd") | dict.fromkeys(workers, "jobs")
                roles |= dict.fromkeys(workers[: len(workers) // 2], "frontends")
                size = sum(member.memory_full_info().pss for member in members)
                self.peak_bytes[name] = max(self.peak_bytes[name], size)
        return roles

    def _read_counters(self, processes: dict[psutil.Process, str]) -> dict[str, float]:
        for process, role in processes.items():
            with contextlib.suppress(psutil.Error):
                self._cpu_seconds[role][process.pid] = sum(process.cpu_times()[:2])
        counters: dict[str, float] = {role: sum(pids.values()) for role, pids in self._cpu_seconds.items()}
        if disk := psutil.disk_io_counters():
            counters["disk"] = disk.busy_time / 1000
        if self._has_shaped_links:
            output = subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "lo"])
            for queue in json.loads(output):
                if "parent" in queue:  # See `limit_replica_bandwidth`.
                    direction = "in" if int(queue["parent"].partition(":")[2]) % 2 else "out"
                    counters[direction] = counters.get(direction, 0) + 8e-9 * queue["bytes"]
                    counters["drops"] = counters.get("drops", 0) + queue["drops"]
        return counters

    def _measure_increase(self, name: str, start_time: float, end_time: float) -> float:
        times, values = zip(*((time, counters.get(name, 0)) for time, counters in self._samples), strict=True)
        start, end = np.interp([start_time, end_time], times, values)
        return float(end - start)

    def format_usage(
        self, rounds: Sequence[RoundReport], *, site_count: int, ended_at: float
    ) -> Iterator[str]:
        """Yield the means of `rounds`, which are consecutive. The next one opens at `ended_at`."""
        replica_count = len(self._cluster.replicas)
        divisors = dict.fromkeys((*_REPLICA_ROLES, "in", "out"), replica_count)
        divisors |= {"generator": 1, "disk": 1, "drops": 1000}
        yield "Cores, Gbps, the disk's busy share, and 1,000 drops/s: " + "/".join(divisors)
        offsets = [
            (
                0,
                item.training_to_seal_seconds,
                item.training_to_commit_seconds,
                item.percentile_99_sync_seconds,
            )
            for item in rounds
        ]
        times = np.array(offsets) + [[item.training_ended_at] for item in rounds]
        for index, phase in enumerate(("upload", "seal to commit", "download")):
            periods = times[:, index : index + 2]
            rates = (
                sum(self._measure_increase(name, *period) for period in periods) / divisor
                for name, divisor in divisors.items()
            )
            yield f"{phase}: " + "/".join(f"{rate / np.diff(periods).sum():.2f}" for rate in rates)
        period, site_round_count = (rounds[0].opened_at, ended_at), site_count * len(rounds)
        milliseconds = {
            role: 1000 * self._measure_increase(role, *period) / site_round_count / divisors[role]
            for role in (*_REPLICA_ROLES, "generator")
        }
        milliseconds["replica"] = sum(milliseconds[role] for role in _REPLICA_ROLES)
        yield "CPU ms per site and round: " + ", ".join(
            f"{role} {value:.2f}" for role, value in milliseconds.items()
        )
        yield "Peak GB of each replica: " + " ".join(f"{size / 1e9:.2f}" for size in self.peak_bytes.values())
