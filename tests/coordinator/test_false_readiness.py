"""The states `ready` and `drained` permit only maintenance that leaves the cluster a working majority."""

import asyncio

import pytest

from mtfed.admin.drain import drain_replica
from mtfed.protocol.errors import UnavailableError
from mtfed.simulation.cluster import ClusterOptions
from tests.coordinator.clusters import train_until
from tests.coordinator.full_blob_disk import MARKER_NAME
from tests.support.open_bugs import check_setup, mark_open_bug

ATTEMPT_COUNT = 8
"""On an overloaded machine, a single drain can be refused for another reason."""


@mark_open_bug("the drain's readiness covers only the metadata, and no failed write")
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


@mark_open_bug("a replica's own marker decides the state, although another replica has none")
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


@pytest.mark.xfail(raises=AssertionError, reason="a race: each replica checks the majority, and then drains")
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
