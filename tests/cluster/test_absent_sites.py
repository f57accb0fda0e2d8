"""No round waits for a site that is gone. A round that waited for its deadline would time a test out."""

import asyncio
import time

from msgspec.structs import replace

from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.members import SiteOptions
from mtfed.simulation.network.link import Link
from mtfed.simulation.network.shaper import run_link_shaper
from tests.coordinator.clusters import apply_settings, train_until
from tests.site.federation import get_site_status, wait_until
from tests.support.commands import invoke_successfully

ROUND_SECONDS = 3600


async def list_contributors(cluster, version):
    return [receipt.site_id for receipt in (await cluster.admin.get_manifest(version)).receipts]


async def run_admin_command(cluster, *arguments):
    arguments = (*arguments, "--admin-directory", cluster.admin_directory)
    return " ".join((await asyncio.to_thread(invoke_successfully, *arguments)).output.split())


async def test_rounds_do_not_wait_for_crashed_stopped_or_silent_sites(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=7, last_version=1, round_seconds=ROUND_SECONDS)
    await cluster.wait_for_version(1)
    crashed, stopped, silent, *others = cluster.sites.values()
    settings = (await cluster.admin.get_status()).settings
    task = next(iter((await get_site_status(cluster.admin, crashed.name)).label_counts))
    site_count = len((await cluster.admin.get_manifest(1)).heads[task].site_weights) or 1
    tasks = settings.tasks | {task: replace(settings.tasks[task], quorum=site_count)}
    await stopped.stop()
    silent.pause()
    with cluster.breakpoints.arm_breakpoint(
        Failpoint.SITE_TRAINED, lambda arrival: arrival.name == crashed.name
    ) as hold:
        await apply_settings(cluster, last_version=4, tasks=tasks)
        await cluster.supervise_operation(hold, "the end of the training")
        await crashed.kill()
    await cluster.wait_for_version(4)

    for version in (2, 3, 4):
        assert await list_contributors(cluster, version) == [site.name for site in others]
    assert task in (await cluster.admin.get_latest()).stale_tasks
    for replica in cluster.replicas.values():
        for site in (crashed, stopped):
            status = await get_site_status(replica.admin, site.name)
            assert (status.outcome, status.phase, status.last_update_round) == ("absent", None, 1)
            assert status.seconds_since_seen > 3


async def test_a_slow_site_stays_in_a_round_whose_leader_dies(start_cluster, small_cohort):
    cluster = await start_cluster(replica_count=3, last_version=1, round_seconds=ROUND_SECONDS)
    paths = sorted((small_cohort / "sites").iterdir())
    link = Link(uplink_kilobits_per_second=250, downlink_kilobits_per_second=250, round_trip_milliseconds=150)
    async with run_link_shaper({"slow": link}) as shaper:
        slow = SiteOptions(data_directory=paths[0], proxy_url=shaper.proxy_urls["slow"], training_seconds=25)
        await cluster.add_sites({"first": paths[1], "second": paths[2], "slow": slow})

        async def is_awaited_alone():
            return "It waits for slow (training)." in await run_admin_command(cluster, "status")

        await wait_until(is_awaited_alone)
        await cluster.replicas[cluster.get_leader_name()].kill()
        await cluster.wait_for_version(1)
    assert await list_contributors(cluster, 1) == ["first", "second", "slow"]


async def test_one_command_continues_after_most_sites_have_left(start_cluster):
    cluster = await start_cluster(site_count=7, last_version=1, round_seconds=ROUND_SECONDS)
    await cluster.wait_for_version(1)
    *departed, _, _, _ = cluster.sites.values()
    for site in departed:
        await site.kill()
    await apply_settings(cluster, last_version=2)

    async def is_stalled():
        return (await cluster.admin.get_status()).is_stalled

    await wait_until(is_stalled)
    output = await run_admin_command(cluster, "status")
    assert "4 absent" in output and "Missing: site-000, site-001, site-002, site-003" in output
    await wait_until(lambda: "training is stalled" in cluster.replicas["replica-1"].log_path.read_text())
    output = await run_admin_command(cluster, "admin", "exclude-absent")
    assert "site-000, site-001, site-002, site-003" in output
    await cluster.wait_for_version(2)
    assert await list_contributors(cluster, 2) == ["site-004", "site-005", "site-006"]
    assert (await cluster.admin.get_status()).alerts == ()

    async def has_registered_again():
        status = await get_site_status(cluster.admin, "site-000")
        return status.label_counts and status.installed_version == 2

    await departed[0].start()
    await wait_until(has_registered_again)
    await train_until(cluster, 3)
    assert await list_contributors(cluster, 3) == ["site-000", "site-004", "site-005", "site-006"]

    assert (await get_site_status(cluster.admin, "site-001")).seconds_since_seen > 3

    replica = cluster.replicas["replica-1"]
    await replica.stop()
    await replica.start()

    async def get_known_status():
        status = await get_site_status(cluster.admin, "site-001")
        return status.outcome != "unknown" and status

    status = await wait_until(get_known_status)
    assert (status.outcome, status.seconds_since_seen, status.label_counts) == ("absent", None, {})
    await train_until(cluster, 4)
    assert await list_contributors(cluster, 4) == ["site-000", "site-004", "site-005", "site-006"]


async def test_a_restarted_replica_learns_from_its_peers_when_an_absent_site_was_last_seen(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    await cluster.sites["site-001"].kill()
    killed_at, replica = time.monotonic(), cluster.replicas["replica-1"]
    await replica.kill()
    await replica.start()
    await cluster.wait_until_ready(replica.name)

    async def has_last_seen():
        return (await get_site_status(replica.admin, "site-001")).seconds_since_seen is not None

    await wait_until(has_last_seen)
    absent_seconds = time.monotonic() - killed_at
    assert (await get_site_status(replica.admin, "site-001")).seconds_since_seen > absent_seconds - 1


async def test_a_site_that_never_finishes_delays_only_one_round(start_cluster, small_cohort):
    cluster = await start_cluster(last_version=3, round_seconds=20)
    paths = sorted((small_cohort / "sites").iterdir())
    endless = SiteOptions(data_directory=paths[0], training_seconds=ROUND_SECONDS)
    await cluster.add_sites({"endless": endless, "first": paths[1], "second": paths[2]})
    with cluster.breakpoints.arm_breakpoint(
        Failpoint.SITE_TRAINED, lambda arrival: arrival.round_number == 2
    ) as hold:
        await cluster.supervise_operation(hold, "the training of round 2")
        assert "endless" not in (await cluster.admin.get_status()).current_round.awaited_sites
        status = await get_site_status(cluster.admin, "endless")
        assert (status.outcome, status.phase) == ("late", "training")
    await cluster.wait_for_version(3)
    assert await list_contributors(cluster, 3) == ["first", "second"]


async def test_the_status_applies_the_minimum_site_count_only_to_the_first_round(start_cluster):
    cluster = await start_cluster(site_count=2, last_version=2, pace="fixed", round_seconds=ROUND_SECONDS)
    await cluster.wait_for_version(1)
    assert (await cluster.admin.get_status()).settings.minimum_site_count == 2
    await run_admin_command(cluster, "admin", "revoke", "site-000")
    assert "The next round opens in" in await run_admin_command(cluster, "status")
