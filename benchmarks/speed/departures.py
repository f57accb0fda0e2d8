"""The time that a crashed, stopped or silent site adds to a round, with real sites and 3 replicas.

python -m benchmarks.speed.departures --output-directory DIR
"""

import argparse
import asyncio
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.speed.cluster import run_benchmark_cluster
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import LocalCluster

FAULTS = ("none", "crash", "shutdown", "silence", "silence of a key holder")
STEPS = (Failpoint.SITE_ASSIGNED, Failpoint.SITE_TRAINED, Failpoint.SITE_UPDATE_STORED)


async def wait_for_sites(cluster: LocalCluster) -> None:
    """Wait until every site polls with the latest version."""
    while True:
        status = await cluster.admin.get_status()
        if all(
            (site.phase, site.installed_version) == ("idle", status.latest.version) for site in status.sites
        ):
            return
        await asyncio.sleep(0.2)


async def time_round(cluster: LocalCluster, fault: str, step: Failpoint) -> float:
    """Run one round, and return the time from the fault to the seal."""
    answers = (await cluster.admin.get_manifest(cluster.latest_version)).answers
    site_id = answers[0].site_id if "key holder" in fault else sorted(cluster.sites)[-1 - STEPS.index(step)]
    site, version = cluster.sites[site_id], cluster.latest_version + 1
    await wait_for_sites(cluster)
    with cluster.breakpoints.arm_breakpoint(step, lambda arrival: arrival.name == site_id) as hold:
        await cluster.admin.apply_settings(
            replace((await cluster.admin.get_status()).settings, last_version=version)
        )
        await hold
        fault_time = time.time()
        if fault.startswith("silence"):
            site.pause()
        elif fault != "none":
            await (site.kill() if fault == "crash" else site.stop())
    await cluster.wait_for_version(version)
    result = cluster.rounds[-1]
    assert result.update_count == len(cluster.sites) - (fault != "none")
    if fault != "none":
        await site.kill()
        await cluster.start_sites([site_id])
    return result.finished_at - result.seal_to_finish_seconds - fault_time


async def run_benchmark(directory: Path) -> None:
    async with run_benchmark_cluster(
        directory, replica_count=3, encoder="small", pace="continuous", last_version=1
    ) as cluster:
        await cluster.add_sites(
            {path.name: path for path in sorted((directory / "cohort" / "sites").iterdir())}
        )
        await cluster.wait_for_version(1)
        print("seconds from the fault to the seal, at", ", ".join(STEPS))
        for fault in FAULTS:
            seconds = [await time_round(cluster, fault, step) for step in STEPS]
            print(f"{fault}:", *(f"{value:.1f}" for value in seconds), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    asyncio.run(run_benchmark(parser.parse_args().output_directory))
