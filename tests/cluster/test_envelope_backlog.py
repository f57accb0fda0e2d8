from mtfed.simulation.cluster import ClusterOptions
from tests.site.federation import wait_until


async def test_a_sealed_round_waits_for_key_holders_that_keep_receiving_envelopes(start_cluster):
    modules = ["tests.cluster.slow_key_holders"]
    options = ClusterOptions(replica_modules=modules, site_modules=modules)
    cluster = await start_cluster(replica_count=3, site_count=10, options=options, last_version=1)
    await wait_until(lambda: cluster.last_round >= 1)
    assert cluster.rounds[1].version is not None


async def test_a_batch_of_envelopes_stays_within_the_size_limit_of_a_response(start_cluster):
    modules = ["tests.cluster.small_responses"]
    options = ClusterOptions(replica_modules=modules, site_modules=modules)
    cluster = await start_cluster(site_count=5, options=options, last_version=1)
    await wait_until(lambda: cluster.last_round >= 1)
    assert cluster.rounds[1].version is not None
