"""Sync time, inclusion, seal-to-commit time, and replica CPU and memory, on one machine.

python -m benchmarks.speed.rounds benchmarks/speed/workloads/sites_240.toml --output-directory DIR
"""

import argparse
import asyncio
import math
import time
from pathlib import Path

import msgspec

from benchmarks.speed.cluster import (
    ResourceMonitor,
    enter_network_namespace,
    limit_replica_bandwidth,
    run_benchmark_cluster,
)
from benchmarks.speed.usage import UsageMonitor
from mtfed.cli.load import print_load_report
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.manifest import RoundResult
from mtfed.protocol.settings import CodecSettings
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import LocalCluster
from mtfed.simulation.load_generator.generator import generate_load
from mtfed.simulation.load_generator.phases import format_phases
from mtfed.simulation.load_generator.report import summarize_runs
from mtfed.simulation.load_generator.workload import Workload

SETTLING_SECONDS = 20.0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--last-round", type=int, help="overrides the workload")
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--replica-cpus", type=int, default=8, help="0 shares all CPUs")
    parser.add_argument(
        "--replica-megabits", type=int, default=1000, help="needs unshare and tc; 0 is unlimited"
    )
    parser.add_argument("--bits", type=float, help="in both directions; automatic by default")
    parser.add_argument("--round-seconds", type=float, default=600)
    parser.add_argument("--pace", choices=["fixed", "continuous"], default="continuous")
    parser.add_argument("--encoder", default="40m")
    parser.add_argument("--kill-round", type=int, help="kill the leader once it has sealed this round")
    parser.add_argument(
        "--kill-delay-seconds", type=float, help="kill it this long after the end of the training instead"
    )
    parser.add_argument("--idle-seconds", type=float, help="measure an idle period before the last round")
    parser.add_argument(
        "--stolen-fraction", type=float, help="suspend the leader for this fraction of every 0.1 s"
    )
    return parser.parse_args()


async def kill_leader(cluster: LocalCluster, round_number: int, *, age_seconds: float | None) -> float:
    """Kill at the round's `age_seconds` or at its seal, and return the time. Restart after the commit."""
    step = Failpoint.SEAL_WRITTEN if age_seconds is None else Failpoint.OPEN_WRITTEN
    with cluster.breakpoints.arm_breakpoint(
        step, lambda arrival: arrival.round_number == round_number
    ) as future:
        hold = await future
        leader = cluster.replicas[hold.arrival.name]
        if age_seconds is not None:
            hold.release_process()
            await asyncio.sleep(age_seconds)
        killed_at = time.time()
        await leader.kill()
    await cluster.wait_until(lambda: cluster.last_round >= round_number, f"round {round_number}")
    await leader.start()
    return killed_at


async def throttle_leader(cluster: LocalCluster, stolen_fraction: float) -> None:
    await cluster.wait_until(cluster.get_leader_name, "a leader", timeout_seconds=math.inf)
    leader = cluster.replicas[cluster.get_leader_name()]
    try:
        while True:
            leader.pause()
            await asyncio.sleep(0.1 * stolen_fraction)
            leader.resume()
            await asyncio.sleep(0.1 * (1 - stolen_fraction))
    finally:
        leader.resume()


async def measure_idle_cpu(
    cluster: LocalCluster, monitor: ResourceMonitor, *, last_round: int, seconds: float
) -> list[float]:
    """Return each replica's share of a core while the sites only poll, then let the last round open."""
    await cluster.wait_for_version(last_round - 1, timeout_seconds=math.inf)
    settings = msgspec.structs.replace((await cluster.admin.get_status()).settings, last_version=last_round)
    await cluster.admin.apply_settings(msgspec.structs.replace(settings, pace="fixed", round_seconds=1e6))
    await asyncio.sleep(SETTLING_SECONDS)
    cluster.follows_rounds, before = False, monitor.get_cpu_seconds()
    print("idle", flush=True)
    await asyncio.sleep(seconds)
    cluster.follows_rounds, after = True, monitor.get_cpu_seconds()
    await cluster.admin.apply_settings(settings)
    return [(after[name] - before[name]) / seconds for name in before]


async def run_benchmark(arguments: argparse.Namespace) -> None:
    workload = read_toml(arguments.workload, Workload)
    workload = msgspec.structs.replace(workload, last_round=arguments.last_round or workload.last_round)
    directory = arguments.output_directory
    async with run_benchmark_cluster(
        directory,
        replica_count=arguments.replicas,
        replica_cpu_count=arguments.replica_cpus,
        encoder=arguments.encoder,
        pace=arguments.pace,
        round_seconds=arguments.round_seconds,
        minimum_site_count=workload.site_count,
        last_version=workload.last_round - bool(arguments.idle_seconds),
        codec=CodecSettings(uplink_bits=arguments.bits, downlink_bits=arguments.bits),
    ) as cluster:
        if arguments.replica_megabits:
            limit_replica_bandwidth(cluster.replicas.values(), arguments.replica_megabits)
        monitor = ResourceMonitor({name: item.list_processes for name, item in cluster.replicas.items()})
        usage = UsageMonitor(cluster, has_shaped_links=bool(arguments.replica_megabits))

        def report_round(result: RoundResult) -> None:
            print(f"round {result.round_number}: {result.update_count} updates", flush=True)

        tasks = [asyncio.create_task(monitor.run()), asyncio.create_task(usage.run())]
        delay_seconds = arguments.kill_delay_seconds
        age_seconds = None if delay_seconds is None else workload.training_seconds + delay_seconds
        kill = arguments.kill_round and asyncio.create_task(
            kill_leader(cluster, arguments.kill_round, age_seconds=age_seconds)
        )
        if arguments.stolen_fraction:
            tasks.append(asyncio.create_task(throttle_leader(cluster, arguments.stolen_fraction)))
        idle = arguments.idle_seconds and asyncio.create_task(
            measure_idle_cpu(cluster, monitor, last_round=workload.last_round, seconds=arguments.idle_seconds)
        )
        run = await generate_load(
            workload,
            admin_directory=cluster.admin_directory,
            output_directory=directory / "load",
            sites_directory=directory / "cohort" / "sites",
            report_round=report_round,
        )
        await cancel_tasks(tasks)
    report = summarize_runs([run], first_round=min(2, workload.last_round))
    print_load_report(report)
    if kill:
        commit_time = run.rounds[arguments.kill_round - 1].result.finished_at
        print(f"leader kill to commit: {commit_time - await kill:.2f} s")
    if idle:
        print("replica idle CPU:", *(f"{share:.1%}" for share in await idle))
    fault_rounds = (arguments.kill_round, workload.reconnection_round, workload.key_holder_crash_round)
    plain_rounds = report.rounds[1 : min(filter(None, fault_rounds), default=workload.last_round) - 1]
    print(*format_phases([run], first_round=2), sep="\n")
    if plain_rounds and not idle:
        ended_at = report.rounds[len(plain_rounds) + 1].opened_at
        print(*usage.format_usage(plain_rounds, site_count=workload.site_count, ended_at=ended_at), sep="\n")
    print("updates by round:", *(entry.update_count for entry in report.rounds))
    print(
        "replica peak resident GB:", *(f"{size / 1e9:.2f}" for size in monitor.peak_resident_bytes.values())
    )
    print("p99 sync time by round:", *(f"{entry.percentile_99_sync_seconds:.2f}" for entry in report.rounds))
    print(f"p99 sync time: {report.groups[0].sync_seconds.percentile_99:.2f} s")


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    if parsed_arguments.replica_megabits:
        enter_network_namespace()
    asyncio.run(run_benchmark(parsed_arguments))
