"""Each replica obtains its own optimizer state, and a commit replicates one only if a majority lags."""

import pytest

from mtfed.protocol.cluster import BlobKind
from mtfed.simulation.cluster import ClusterOptions
from tests.coordinator.clusters import list_blob_paths, list_round_numbers, train_until
from tests.support.open_bugs import check_setup, mark_open_bug


async def find_leader(cluster):
    statuses = (await cluster.admin.get_status()).replicas
    return cluster.replicas[next(item.address.name for item in statuses if item.is_leader)]


async def start_lagging_cluster(start_cluster, **settings):
    """Return a cluster at version 7, whose followers neither compute nor fetch an optimizer state."""
    modules = [
        "tests.coordinator.lagging_followers",
        "tests.coordinator.stalled_optimizer_fetch",
        "tests.cluster.endless_cycle",
    ]
    options = ClusterOptions(replica_modules=modules)
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=7, options=options, **settings)
    await cluster.wait_for_version(7)
    await cluster.wait_until(
        lambda: all(min(list_round_numbers(item, BlobKind.PLAN)) >= 5 for item in cluster.replicas.values()),
        "the retention",
    )
    return cluster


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
    await (await find_leader(cluster)).kill()
    await train_until(cluster, 8)
    assert not (await cluster.admin.get_manifest(8)).is_optimizer_reset


@pytest.mark.parametrize("retained_round_count", [1, 3])
async def test_the_optimizer_state_survives_a_leader_whose_followers_fetch_none(
    start_cluster, retained_round_count
):
    cluster = await start_lagging_cluster(start_cluster, retained_round_count=retained_round_count)
    await (await find_leader(cluster)).kill()
    await train_until(cluster, 8)
    assert not (await cluster.admin.get_manifest(8)).is_optimizer_reset


@mark_open_bug("the rounds do not wait for the unreachable replica that has the last copy")
async def test_the_optimizer_state_is_not_reset_while_a_stopped_replica_has_it(start_cluster):
    """One follower has missed the state's replication, and the other has lost its files."""
    cluster = await start_lagging_cluster(start_cluster)
    leader = await find_leader(cluster)
    await leader.kill()
    check_setup(list_blob_paths(leader, BlobKind.OPTIMIZER), "the leader has no optimizer state")
    for replica in cluster.replicas.values():
        for path in list_blob_paths(replica, BlobKind.OPTIMIZER) if replica is not leader else ():
            path.unlink()
    await train_until(cluster, 8)
    assert not (await cluster.admin.get_manifest(8)).is_optimizer_reset
