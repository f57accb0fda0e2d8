"""A slow site at continuous pace."""

import asyncio

from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.simulation.members import SiteOptions


async def test_the_heads_are_calibrated_for_a_slow_site_that_meets_the_deadline(start_cluster, small_cohort):
    tasks = read_toml(small_cohort / "federation.toml", FederationConfiguration).tasks
    name = "length_of_stay"
    directories = [path for path in (small_cohort / "sites").iterdir() if (path / "labels" / name).exists()]
    directory = max(directories, key=lambda path: sum(item.stat().st_size for item in path.glob("data/*")))
    cluster = await start_cluster(
        tasks={name: tasks[name]}, last_version=None, round_seconds=60, minimum_site_count=5
    )
    sites = {f"site-{index}": SiteOptions(data_directory=directory) for index in range(4)}
    await cluster.add_sites(sites | {"slow": SiteOptions(data_directory=directory, training_seconds=4)})
    await cluster.wait_for_version(1)
    while ((status := await cluster.admin.get_status()).seconds_to_next_round or 0) < 60:
        await asyncio.sleep(0.5)
    assert not (await cluster.admin.get_manifest(status.latest.version)).heads[name].mismatches
