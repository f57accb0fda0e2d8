"""The states `ready` and `drained` permit only maintenance that leaves the cluster a working majority."""

import asyncio

from mtfed.admin.drain import drain_replica
from mtfed.protocol.errors import UnavailableError
from mtfed.simulation.cluster import ClusterOptions
from tests.admin.commands import are_replicas_ready, wait_for_status
from tests.coordinator.clusters import is_replica_ready, read_metrics, train_until
from tests.coordinator.full_blob_disk import MARKER_NAME
from tests.support.open_bugs import check_setup

ATTEMPT_COUNT = 8
"""On an overloaded machine, a single drain can be refused for another reason."""


async def test_no_replica_is_drained_while_another_cannot_store_blobs(start_cluster):
    options = ClusterOptions(replica_modules=["tests.coordinator.full_blob_disk"])
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1, options=options)
    await cluster.wait_for_version(1)
    full, other = (name for name in cluster.replicas if name != cluster.get_leader_name())
    (cluster.replicas[full].paths.data_directory / MARKER_NAME).touch()
    await train_until(cluster, 3)
    refusals = []
    while len(refusals) < ATTEMPT_COUNT:
        try:
            await drain_replica(cluster.admin_directory, other)
            break
        except UnavailableError as error:
            refusals.append(str(error))
            await asyncio.sleep(2)
    assert len(refusals) == ATTEMPT_COUNT and full in refusals[-1]


async def test_a_replica_with_a_full_disk_is_nowhere_ready_and_can_be_drained(start_cluster):
    options = ClusterOptions(emulates_disk=True)
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1, options=options)
    await cluster.wait_for_version(1)
    full = next(item for name, item in cluster.replicas.items() if name != cluster.get_leader_name())

    def get_state(status):
        return next(item.state for item in status.replicas if item.address.name == full.name)

    for version in (3, 5):
        full.control.update_switches(is_disk_full=False)
        await wait_for_status(cluster.admin_directory, are_replicas_ready)
        full.control.update_switches(is_disk_full=True)
        await train_until(cluster, version)
        status = await wait_for_status(cluster.admin_directory, lambda item: get_state(item) != "ready")
        assert get_state(status) == "degraded"
        assert not await is_replica_ready(full)
        assert (await read_metrics(full))["mtfed_ready"] == 0
    await drain_replica(cluster.admin_directory, full.name)
    assert get_state(await wait_for_status(cluster.admin_directory, bool)) == "drained"


async def test_a_failed_drain_is_not_shown_as_drained(start_cluster):
    options = ClusterOptions(replica_modules=["tests.coordinator.full_marker_disk"])
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1, options=options)
    await cluster.wait_for_version(1)
    await cluster.wait_until_ready(*cluster.replicas)
    healthy, full, stopped = cluster.replicas.values()
    (full.paths.data_directory / MARKER_NAME).touch()
    await stopped.stop()
    check_setup("is not drained" in stopped.control.log_path.read_text(), "the drain has succeeded")
    await cluster.wait_until_ready(healthy.name, full.name)
    states = {item.address.name: item.state for item in (await healthy.admin.get_status()).replicas}
    assert states[stopped.name] == "unreachable"


async def test_one_of_two_concurrent_drains_is_refused_before_its_member_stops(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    await cluster.wait_until_ready(*cluster.replicas)
    replicas = list(cluster.replicas.values())[:2]
    await asyncio.gather(
        *(drain_replica(cluster.admin_directory, item.name) for item in replicas), return_exceptions=True
    )
    logs = [item.control.log_path.read_text() for item in replicas]
    assert sum("the replica is drained" in log or "the replica is not drained" in log for log in logs) == 1
