"""The optimizer state is not part of a commit, so each replica has to obtain its own copy."""

from mtfed.protocol.cluster import BlobKind
from mtfed.simulation.cluster import ClusterOptions
from tests.coordinator.clusters import list_round_numbers, train_until


async def test_the_optimizer_state_survives_a_leader_whose_followers_lag_beyond_the_retention(start_cluster):
    modules = ["tests.coordinator.lagging_followers", "tests.cluster.endless_cycle"]
    cluster = await start_cluster(
        replica_count=3, site_count=2, last_version=7, options=ClusterOptions(replica_modules=modules)
    )
    await cluster.wait_for_version(7)
    replicas = cluster.replicas.values()
    await cluster.wait_until(
        lambda: all(min(list_round_numbers(replica, BlobKind.PLAN)) >= 5 for replica in replicas),
        "the retention",
    )
    await cluster.wait_until(
        lambda: all(list_round_numbers(replica, BlobKind.OPTIMIZER) & {5, 6, 7} for replica in replicas),
        "a recent optimizer state at every replica",
    )
    statuses = (await cluster.admin.get_status()).replicas
    await cluster.replicas[next(item.address.name for item in statuses if item.is_leader)].kill()
    await train_until(cluster, 8)
    assert not (await cluster.admin.get_manifest(8)).is_optimizer_reset
