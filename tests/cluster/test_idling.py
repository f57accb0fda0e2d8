"""A converged federation opens no round until something changes."""

import asyncio
import shutil

import polars as pl

from tests.cluster.test_absent_sites import list_contributors, run_admin_command
from tests.site.federation import wait_until


async def wait_until_idle(cluster, *, after_version=0):
    async def get_idle_status():
        status = await cluster.admin.get_status()
        return status.seconds_to_next_round and status.latest.version > after_version and status

    return await wait_until(get_idle_status, timeout_seconds=240)


async def test_a_converged_federation_idles_until_a_site_returns_or_its_labels_change(
    start_cluster, small_cohort, tmp_path
):
    cluster = await start_cluster(replica_count=3, last_version=None, minimum_site_count=3)
    paths = sorted((small_cohort / "sites").iterdir())[:3]
    paths[0] = shutil.copytree(paths[0], tmp_path / paths[0].name)
    await cluster.add_sites({path.name: path for path in paths})
    status = await wait_until_idle(cluster)
    assert status.cycle.state == "converged" and not status.is_stalled
    await cluster.replicas[cluster.get_leader_name()].kill()
    await cluster.sites["site-001"].kill()
    await asyncio.sleep(5)
    assert (await cluster.admin.get_status()).last_round_number == status.last_round_number
    assert "Idle: the next round opens at any change" in await run_admin_command(cluster, "status")

    await cluster.start_sites(["site-001"])
    version, status = (
        status.latest.version,
        await wait_until_idle(cluster, after_version=status.latest.version),
    )
    assert status.latest.version <= version + 4
    assert "site-001" in await list_contributors(cluster, status.latest.version)

    for path in (paths[0] / "labels").rglob("*.parquet"):
        labels = pl.read_parquet(path)
        labels.with_columns(pl.col("^.*_value$").shuffle(seed=0)).write_parquet(path)

    async def has_started_cycle():
        return (await cluster.admin.get_status()).cycle.reason == "shift"

    await wait_until(has_started_cycle)
    status = await wait_until_idle(cluster)
    await run_admin_command(cluster, "admin", "retrain")
    await cluster.wait_for_version(status.latest.version + 5)
    assert (await cluster.admin.get_status()).cycle.reason == "request"
