"""A slow or interrupted site takes part again, and a failing one stops delaying the others."""

import asyncio
import itertools

import pytest

from mtfed.protocol.base import encode, hash_bytes
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.members import SiteOptions
from mtfed.site.configuration import NetworkSettings
from tests.cluster.test_absent_sites import ROUND_SECONDS, list_contributors
from tests.coordinator.clusters import apply_settings, train_until
from tests.formats.sample import update_site_configuration
from tests.site.federation import get_site_status, wait_until


@pytest.fixture
def add_site(small_cohort):
    async def add(cluster, name, **options):
        data_directory = small_cohort / "sites" / "site-002"
        await cluster.add_sites({name: SiteOptions(data_directory=data_directory, **options)})
        return cluster.sites[name]

    return add


async def wait_for_contribution(cluster, site_id):
    """Wait for a version after the latest one that contains an update of `site_id`."""

    async def find_contribution():
        for version in itertools.count(cluster.latest_version + 1):
            await cluster.wait_for_version(version)
            if site_id in await list_contributors(cluster, version):
                return

    await cluster.supervise_operation(find_contribution(), f"an update of {site_id}", timeout_seconds=180)


async def wait_until_awaited_alone(cluster, site_id):
    async def is_awaited_alone():
        current_round = (await cluster.admin.get_status()).current_round
        phase = (await get_site_status(cluster.admin, site_id)).phase
        return current_round and current_round.awaited_sites == (site_id,) and phase == "training"

    await wait_until(is_awaited_alone)


@pytest.mark.parametrize("round_seconds", [ROUND_SECONDS, 10])
async def test_a_site_rejoins_although_versions_appear_faster_than_it_downloads_them(
    start_cluster, add_site, round_seconds
):
    cluster = await start_cluster(site_count=2, last_version=1, round_seconds=round_seconds)
    await cluster.wait_for_version(1)
    site = await add_site(cluster, "slow")
    await train_until(cluster, 2)
    await site.kill()
    await train_until(cluster, 5)
    # A step then takes 3 s, and a round without the site far less.
    rate = round((await cluster.admin.get_latest()).step_size / 3 / 125)
    update_site_configuration(site.state, network=NetworkSettings(proxy="", maximum_kilobits_per_second=rate))
    await apply_settings(cluster, last_version=10**9)
    await site.start()
    await wait_for_contribution(cluster, "slow")


async def test_a_site_with_long_batches_returns_from_its_backoff(start_cluster, add_site):
    options = ClusterOptions(site_modules=["tests.cluster.slow_batches"])
    cluster = await start_cluster(site_count=2, last_version=1, round_seconds=30, options=options)
    await cluster.wait_for_version(1)
    site = await add_site(cluster, "slow", training_seconds=15)
    await apply_settings(cluster, last_version=10**9)
    await wait_for_contribution(cluster, "slow")
    await wait_until_awaited_alone(cluster, "slow")
    version = (await cluster.admin.get_latest()).version + 1
    site.pause()
    await cluster.wait_for_version(version)
    site.resume()
    assert "slow" not in await list_contributors(cluster, version)
    await asyncio.sleep(5)
    site.pause()
    await asyncio.sleep(14)
    site.resume()
    await wait_for_contribution(cluster, "slow")


async def test_rounds_wait_for_a_slower_site_again_after_one_absence(start_cluster, add_site):
    cluster = await start_cluster(site_count=2, last_version=1, round_seconds=ROUND_SECONDS)
    await cluster.wait_for_version(1)
    site = await add_site(cluster, "slow", training_seconds=4)
    await train_until(cluster, 2)
    with cluster.breakpoints.arm_breakpoint(
        Failpoint.SITE_TRAINED, lambda arrival: arrival.name == "site-000"
    ) as hold:
        await apply_settings(cluster, last_version=3)
        await cluster.supervise_operation(hold, "the training of round 3")
        site.pause()
    await cluster.wait_for_version(3)
    site.resume()

    async def is_idle():
        status = await get_site_status(cluster.admin, "slow")
        return (status.installed_version, status.phase) == (3, "idle")

    await wait_until(is_idle)
    await train_until(cluster, 4)
    assert "slow" in await list_contributors(cluster, 4)


async def test_a_site_that_crashes_in_every_round_stops_holding_rounds(start_cluster, add_site):
    cluster = await start_cluster(site_count=2, last_version=1, round_seconds=ROUND_SECONDS)
    await cluster.wait_for_version(1)
    site = await add_site(cluster, "crashing", training_seconds=ROUND_SECONDS)
    await apply_settings(cluster, last_version=2)
    await wait_until_awaited_alone(cluster, "crashing")
    await asyncio.sleep(15)
    await site.kill()
    await cluster.wait_for_version(2)
    await cluster.start_sites(["crashing"])
    await apply_settings(cluster, last_version=4)
    await cluster.wait_for_version(4, timeout_seconds=60)
    assert (await get_site_status(cluster.admin, "crashing")).outcome == "late"


async def test_a_round_does_not_wait_for_a_site_that_restarts_before_its_first_receipt(
    start_cluster, add_site
):
    cluster = await start_cluster(site_count=1, minimum_site_count=1, encoder_quorum=1, last_version=1)
    await cluster.wait_for_version(1)
    site = await add_site(cluster, "restarted", training_seconds=ROUND_SECONDS)
    await cluster.admin.exclude_absent_sites()  # It succeeds once the replica's start counts as no outage.
    with cluster.breakpoints.arm_breakpoint(
        Failpoint.SITE_TRAINED, lambda arrival: arrival.name == "site-000"
    ) as hold:
        await apply_settings(cluster, last_version=2)
        await cluster.supervise_operation(hold, "the training of round 2")
        await asyncio.sleep(4)
        await site.kill()
        await cluster.start_sites(["restarted"])
        await asyncio.sleep(1)
    await cluster.wait_for_version(2, timeout_seconds=60)
    assert await list_contributors(cluster, 2) == ["site-000"]


async def test_a_site_stays_in_its_round_while_its_first_two_replicas_are_paused(start_cluster, add_site):
    cluster = await start_cluster(replica_count=5, site_count=2, last_version=1, round_seconds=ROUND_SECONDS)
    await cluster.wait_for_version(1)

    def list_preferred_replicas(site_id):
        replicas = cluster.replicas.values()
        return sorted(replicas, key=lambda replica: hash_bytes(encode((site_id, replica.url))))[:2]

    # The loss of the leader would give every site more time.
    leader = cluster.replicas[cluster.get_leader_name()]
    site_ids = (f"slow-{index}" for index in itertools.count())
    site_id = next(site_id for site_id in site_ids if leader not in list_preferred_replicas(site_id))
    await add_site(cluster, site_id, training_seconds=30)
    await apply_settings(cluster, last_version=2)
    await wait_until_awaited_alone(cluster, site_id)
    for replica in list_preferred_replicas(site_id):
        replica.pause()
    await cluster.wait_for_version(2)
    assert site_id in await list_contributors(cluster, 2)
