"""A site that `exclude-absent` has excluded returns, and raises the quorums, only once it can train."""

from mtfed.simulation.cluster import ClusterOptions
from tests.cluster.declining_sites import get_marker_path
from tests.coordinator.clusters import apply_settings, train_until
from tests.site.federation import wait_until


async def test_sites_that_decline_every_round_do_not_undo_their_exclusion(start_cluster):
    options = ClusterOptions(site_modules=["tests.cluster.declining_sites"])
    cluster = await start_cluster(
        site_count=7, options=options, last_version=1, round_seconds=3600, minimum_site_count=7
    )
    await cluster.wait_for_version(1)
    failing_sites = list(cluster.sites.values())[:4]
    markers = [get_marker_path(site.state.read_configuration().data_directory) for site in failing_sites]
    for path in markers:
        path.touch()
    await apply_settings(cluster, last_version=3)

    async def is_stalled():
        status = await cluster.admin.get_status()
        return status.is_stalled and sum(site.outcome == "declined" for site in status.sites) == 4

    await wait_until(is_stalled)
    full_quorum = (await cluster.admin.get_status()).current_round.quorums.encoder
    assert await cluster.admin.exclude_absent_sites() == tuple(site.name for site in failing_sites)
    await wait_until(lambda: cluster.latest_version == 3, timeout_seconds=90)

    for process in (cluster.replicas["replica-1"], failing_sites[0]):
        await process.kill()
        await process.start()
    await train_until(cluster, 4)
    assert (await cluster.admin.get_manifest(4)).encoder_quorum < full_quorum

    for path in markers:
        path.unlink()
    await apply_settings(cluster, last_version=10**9)

    async def has_full_quorum():
        manifest = await cluster.admin.get_manifest(cluster.latest_version)
        return (len(manifest.receipts), manifest.encoder_quorum) == (7, full_quorum)

    await wait_until(has_full_quorum)
