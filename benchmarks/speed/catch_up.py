"""How soon a 1 Mbps site takes part again after a day offline, and from an empty disk.

python -m benchmarks.speed.catch_up --output-directory DIR

Short rounds, all of which change the encoder, first build the history. Then rounds run at the default pace,
and a site of each kind starts at each of `--start-seconds` after one of them opens.
"""

import argparse
import asyncio
import time
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from benchmarks.speed.cluster import run_benchmark_cluster
from mtfed.protocol.learning import TrainingSettings
from mtfed.simulation.cluster import LocalCluster
from mtfed.simulation.members import SiteOptions
from mtfed.simulation.network.link import Link
from mtfed.simulation.network.shaper import run_link_shaper
from mtfed.site.activity import read_activity
from mtfed.site.egress_log import read_records
from mtfed.site.records import InstallRecord

ROUND_SECONDS = 600
MISSED_VERSION_COUNT = 144
ONLINE_SITES = ("online-1", "online-2", "online-3")
"""A masked round needs three key holders."""
SLOW_LINK = Link(
    uplink_kilobits_per_second=1000, downlink_kilobits_per_second=1000, round_trip_milliseconds=40
)
_CYCLE_VERSION_COUNT = 10
"""A new cycle starts this often, so that no step is empty."""


async def apply_settings(cluster: LocalCluster, **changes: object) -> None:
    await cluster.admin.apply_settings(replace((await cluster.admin.get_status()).settings, **changes))


async def run_until_version(cluster: LocalCluster, last_version: int) -> None:
    while (version := (await cluster.admin.get_latest()).version) < last_version:
        version = min(version + _CYCLE_VERSION_COUNT, last_version)
        await cluster.admin.request_retraining()
        await apply_settings(cluster, last_version=version)
        await cluster.wait_for_version(version, timeout_seconds=3600)


def get_installation_times(cluster: LocalCluster, site_id: str) -> dict[int, float]:
    records = read_records(cluster.sites[site_id].state.directory)
    return {record.version: record.unix_time for record in records if isinstance(record, InstallRecord)}


async def time_site(cluster: LocalCluster, site_id: str, delay_seconds: float) -> None:
    await asyncio.sleep(delay_seconds)
    site, start_time = cluster.sites[site_id], time.time()
    await site.start()
    async with asyncio.timeout(4 * ROUND_SECONDS):
        while not (
            (rounds := read_activity(site.state).rounds)
            and rounds[0].result == "acknowledged"
            and rounds[0].unix_time > start_time
        ):
            await asyncio.sleep(1)
    times = get_installation_times(cluster, site_id).values()
    current_time = max(value for value in times if value < rounds[0].unix_time)
    print(
        f"{site_id}: held the base version after {current_time - start_time:.0f} s, "
        f"receipt for round {rounds[0].round_number} after {rounds[0].unix_time - start_time:.0f} s",
        flush=True,
    )


async def run_benchmark(directory: Path, *, version: int, start_seconds: Sequence[float]) -> None:
    delays = {f"{kind}-{seconds:g}": seconds for kind in ("offline", "empty") for seconds in start_seconds}
    offline_sites = [site_id for site_id in delays if site_id.startswith("offline")]
    empty_sites = [site_id for site_id in delays if site_id.startswith("empty")]
    last_installed_version = version - MISSED_VERSION_COUNT
    async with (
        run_link_shaper(dict.fromkeys((*ONLINE_SITES, *delays), Link())) as shaper,
        run_benchmark_cluster(
            directory,
            replica_count=1,
            pace="continuous",
            encoder_quorum=2,
            minimum_site_count=2,
            last_version=1,
            training=TrainingSettings(step_count=1),
        ) as cluster,
    ):
        data_directories = sorted((directory / "cohort" / "sites").iterdir())
        options = {
            site_id: SiteOptions(data_directory=data_directories[index], proxy_url=proxy_url)
            for index, (site_id, proxy_url) in enumerate(shaper.proxy_urls.items())
        }
        await cluster.add_sites({site_id: options[site_id] for site_id in (*ONLINE_SITES, *offline_sites)})
        await run_until_version(cluster, last_installed_version)
        await cluster.wait_until(
            lambda: all(
                last_installed_version in get_installation_times(cluster, item) for item in offline_sites
            ),
            "the last installation",
        )
        await asyncio.sleep(10)  # A site writes its model in the background.
        await asyncio.gather(*(cluster.sites[site_id].kill() for site_id in offline_sites))
        cluster.create_sites({site_id: options[site_id] for site_id in empty_sites})
        await cluster.enroll_sites(empty_sites)
        await run_until_version(cluster, version - 1)
        for site_id in delays:
            await shaper.set_link(site_id, SLOW_LINK)
        await cluster.admin.request_retraining()
        await apply_settings(cluster, last_version=version, training=TrainingSettings())  # It opens a round.
        sites = asyncio.gather(*(time_site(cluster, *item) for item in delays.items()))
        await cluster.wait_for_version(version, timeout_seconds=ROUND_SECONDS)
        await apply_settings(cluster, last_version=version + 5, pace="fixed")
        records = await cluster.admin.list_versions(1, version)
        print(f"{version} steps of {sum(record.step_size for record in records):,} bytes in all", flush=True)
        await sites


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--version", type=int, default=159, help="the version at which the sites start")
    parser.add_argument("--start-seconds", type=float, nargs="+", default=[20, 400], help="at most 2 values")
    arguments = parser.parse_args()
    asyncio.run(
        run_benchmark(
            arguments.output_directory, version=arguments.version, start_seconds=arguments.start_seconds
        )
    )
