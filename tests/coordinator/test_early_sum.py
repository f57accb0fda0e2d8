"""Updates that are added while their round is open give the same version as those added at the seal."""

from mtfed.admin.audit import audit_federation
from mtfed.codec.summation import BATCH_LENGTH
from mtfed.protocol.cluster import BlobKind
from mtfed.protocol.failpoints import Step
from tests.coordinator.clusters import apply_settings, list_blob_paths
from tests.support.system import corrupt_file


async def test_the_audit_reproduces_rounds_whose_updates_were_added_early(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=BATCH_LENGTH + 2, last_version=3)
    with cluster.breakpoints.arm(Step.SUM_EXTENDED, lambda _: True) as arrival:
        await cluster.supervise(arrival, "an early sum")
    await cluster.wait_for_version(3)

    report = await audit_federation(cluster.admin)
    assert (report.violations, report.recomputed_versions[-1]) == ((), 3)
    assert not [alert for replica in (await cluster.admin.get_status()).replicas for alert in replica.alerts]


async def test_a_corrupt_update_discards_the_early_sum_and_is_repaired(start_cluster):
    site_count = BATCH_LENGTH + 2
    cluster = await start_cluster(replica_count=3, site_count=site_count, last_version=1)
    await cluster.wait_for_version(1)
    with cluster.breakpoints.arm(Step.SUM_STARTED, lambda arrival: arrival.round_number == 2) as hold:
        await apply_settings(cluster, last_version=2)
        replica = cluster.replicas[(await cluster.supervise(hold, "an early sum")).arrival.name]
        # The paused replica is about to read `BATCH_LENGTH` of its updates, so one of any three is among them.
        for path in list_blob_paths(replica, BlobKind.UPDATE)[-3:]:
            corrupt_file(path)
    await cluster.wait_for_version(2)

    assert cluster.rounds[2].update_count == site_count
    report = await audit_federation(cluster.admin)
    assert (report.violations, report.recomputed_versions[-1]) == ((), 2)
    assert not [alert for replica in (await cluster.admin.get_status()).replicas for alert in replica.alerts]
