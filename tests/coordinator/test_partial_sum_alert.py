"""A replica that keeps fetching whole updates in place of partial sums says so."""

from mtfed.simulation.cluster import ClusterOptions
from tests.coordinator.clusters import train_until
from tests.coordinator.failing_partial_sums import LAST_FAILING_ROUND
from tests.site.federation import wait_until


async def test_a_fallback_in_three_consecutive_rounds_is_an_alert_until_it_ends(start_cluster):
    async def list_alerts():
        replicas = (await cluster.admin.get_status()).replicas
        return [alert for replica in replicas for alert in replica.alerts if "whole updates" in alert]

    async def has_no_alert():
        return not await list_alerts()

    cluster = await start_cluster(
        replica_count=3,
        site_count=3,
        last_version=LAST_FAILING_ROUND - 1,
        options=ClusterOptions(replica_modules=["tests.coordinator.failing_partial_sums"]),
    )
    await cluster.wait_for_version(LAST_FAILING_ROUND - 1)
    assert not await list_alerts()
    await train_until(cluster, LAST_FAILING_ROUND)
    assert "no partial sum in this round" in (await wait_until(list_alerts))[0]
    await train_until(cluster, LAST_FAILING_ROUND + 2)
    await wait_until(has_no_alert)
