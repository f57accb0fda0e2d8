"""A single replica has no peer that could replace a blob."""

import pytest

from mtfed.data.schema import read_features
from mtfed.protocol.cluster import BlobKind
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from tests.cluster.test_migrations import apply_changes
from tests.coordinator.clusters import apply_settings, list_blob_paths
from tests.site.federation import wait_until
from tests.support.system import corrupt_file


async def test_one_read_error_does_not_discard_a_migration(start_cluster, small_cohort):
    cluster = await start_cluster(
        options=ClusterOptions(replica_modules=["tests.coordinator.failing_migration_read"])
    )
    await apply_changes(cluster, features=read_features(small_cohort / "features.csv")[:-1])

    async def has_no_pending_migration():
        return not (await cluster.admin.get_status()).has_pending_migration

    await wait_until(has_no_pending_migration)
    assert "ignoring unreadable blob" in cluster.replicas["replica-1"].control.log_path.read_text()
    assert (await cluster.admin.get_latest()).version == 1


@pytest.mark.parametrize("step", [Failpoint.OPEN_WRITTEN, Failpoint.SEAL_WRITTEN])
async def test_a_round_whose_plan_is_corrupt_is_refused(start_cluster, step):
    cluster = await start_cluster(site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    replica = cluster.replicas["replica-1"]
    with cluster.breakpoints.arm_breakpoint(step, lambda arrival: arrival.round_number == 2) as hold:
        await apply_settings(cluster, last_version=2)
        await cluster.supervise_operation(hold, "round 2")
        await replica.kill()
    (path,) = (
        path for path in list_blob_paths(replica, BlobKind.PLAN) if int(path.name.partition("-")[0]) == 2
    )
    corrupt_file(path)
    await replica.start()
    await wait_until(lambda: cluster.latest_version == 2, timeout_seconds=90)
    assert cluster.rounds[2].refusal_hash is not None
