"""How soon a 1 Mbps site takes part again after a day offline, and from an empty disk.

python -m benchmarks.speed.catch_up --output-directory DIR

Rounds without training first build the history. Then both sites start as a round opens, at the default pace.
"""

import argparse
import asyncio
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.speed.cluster import run_benchmark_cluster
from mtfed.protocol.learning import TrainingSettings
from mtfed.simulation.cluster import LocalCluster
from mtfed.simulation.members import SiteOptions
from mtfed.simulation.network.link import Link
from mtfed.simulation.network.shaper import run_link_shaper
from mtfed.site.egress_log import read_records
from mtfed.site.records import InstallRecord

ROUND_SECONDS = 600
MISSED_VERSION_COUNT = 144
LATE_SITES = ("offline", "empty")


async def run_until_version(cluster: LocalCluster, version: int, **changes: object) -> None:
    settings = (await cluster.admin.get_status()).settings
    await cluster.admin.apply_settings(replace(settings, last_version=version, **changes))
    await cluster.wait_for_version(version, timeout_seconds=3600)


def get_installation_times(cluster: LocalCluster, site_id: str) -> dict[int, float]:
    records = read_records(cluster.sites[site_id].state.directory)
    return {record.version: record.unix_time for record in records if isinstance(record, InstallRecord)}


async def run_benchmark(directory: Path, *, version: int, speedup: float) -> None:
    last_installed_version = version - MISSED_VERSION_COUNT
    async with (
        run_link_shaper(dict.fromkeys(("online", *LATE_SITES), Link())) as shaper,
        run_benchmark_cluster(
            directory,
            replica_count=1,
            pace="continuous",
            round_seconds=60,
            encoder_quorum=1,
            last_version=last_installed_version,
            training=TrainingSettings(step_count=1),
        ) as cluster,
    ):
        data_directories = sorted((directory / "cohort" / "sites").iterdir())
        options = {
            site_id: SiteOptions(data_directory=data_directory, proxy_url=proxy_url)
            for (site_id, proxy_url), data_directory in zip(
                shaper.proxy_urls.items(), data_directories, strict=False
            )
        }
        await cluster.add_sites({site_id: options[site_id] for site_id in ("online", "offline")})
        await cluster.wait_for_version(last_installed_version, timeout_seconds=3600)
        await cluster.wait_until(
            lambda: last_installed_version in get_installation_times(cluster, "offline"),
            "the last installation",
        )
        await asyncio.sleep(10)  # The site writes its model in the background.
        await cluster.sites["offline"].kill()
        await run_until_version(cluster, version)
        cluster.create_sites({"empty": options["empty"]})
        await cluster.enroll_sites(["empty"])
        rate = 1000 * speedup
        link = Link(
            uplink_kilobits_per_second=rate, downlink_kilobits_per_second=rate, round_trip_milliseconds=40
        )
        for site_id in LATE_SITES:
            await shaper.set_link(site_id, link)
            await cluster.sites[site_id].start()
        start_time = time.time()
        # The first of these rounds opens at once. The later ones follow at the fixed pace.
        await run_until_version(
            cluster, version + 1, round_seconds=ROUND_SECONDS / speedup, training=TrainingSettings()
        )
        pending_sites = set(LATE_SITES)
        for round_count in range(1, 7):
            await run_until_version(cluster, version + round_count, pace="fixed")
            manifest = await cluster.admin.get_manifest(version + round_count)
            for site_id in pending_sites & {update.receipt.site_id for update in manifest.updates}:
                seconds = get_installation_times(cluster, site_id)[manifest.version - 1] - start_time
                print(
                    f"{site_id}: held the base version after {seconds:.0f} s, included in round {round_count}"
                )
                pending_sites.remove(site_id)
            if not pending_sites:
                return
        raise SystemExit(f"{sorted(pending_sites)} did not take part within 6 rounds")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--version", type=int, default=159, help="the version at which both sites start")
    parser.add_argument("--speedup", type=float, default=1, help="multiplies the link rate and the pace")
    arguments = parser.parse_args()
    asyncio.run(
        run_benchmark(arguments.output_directory, version=arguments.version, speedup=arguments.speedup)
    )
