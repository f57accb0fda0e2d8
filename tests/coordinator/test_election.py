"""Replacing the leader."""

from msgspec.structs import replace

from mtfed.protocol.cluster import ReplicaConfiguration
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.runtime.failpoints import Failpoint
from tests.coordinator.clusters import apply_settings


async def test_a_killed_leader_is_replaced_before_its_timeout(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    for replica in cluster.replicas.values():
        await replica.kill()
        configuration = read_toml(replica.paths.configuration, ReplicaConfiguration)
        replica.paths.configuration.write_bytes(
            format_toml(replace(configuration, leader_timeout_seconds=60))
        )
    for replica in cluster.replicas.values():
        await replica.start()
    await cluster.wait_until_ready()
    with cluster.breakpoints.arm_breakpoint(Failpoint.SEAL_WRITTEN, lambda _: True) as hold:
        await apply_settings(cluster, last_version=2)
        await cluster.replicas[(await hold).arrival.name].kill()
    await cluster.wait_for_version(2, timeout_seconds=45)  # The last heartbeat is at most 10 s old.
