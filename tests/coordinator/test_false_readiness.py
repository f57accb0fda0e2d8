"""A replica that cannot store the new versions is not ready, so it permits no maintenance of another."""

import asyncio

from mtfed.admin.drain import drain_replica
from mtfed.protocol.errors import UnavailableError
from mtfed.simulation.cluster import ClusterOptions
from tests.coordinator.clusters import train_until
from tests.coordinator.full_blob_disk import MARKER_NAME
from tests.support.open_bugs import mark_open_bug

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
