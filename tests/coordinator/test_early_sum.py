"""Updates that are added while their round is open give the same version as those added at the seal."""

import asyncio
import itertools
import shutil

import pytest

from mtfed.admin.audit import audit_federation
from mtfed.coordinator.rounds.following import BATCH_LENGTH
from mtfed.protocol.cluster import BlobKind
from mtfed.runtime.failpoints import Failpoint
from tests.coordinator.clusters import apply_settings, list_blob_paths, read_metrics
from tests.support.system import corrupt_file

SITE_COUNT = BATCH_LENGTH + 2


async def wait_for_early_sums(cluster):
    for replica in cluster.replicas.values():
        while not (await read_metrics(replica))["mtfed_early_updates_total"]:
            await asyncio.sleep(0.1)


@pytest.fixture
async def cluster(start_cluster, small_cohort):
    """Three replicas, and one site too few to open a round."""
    cluster = await start_cluster(replica_count=3, minimum_site_count=SITE_COUNT + 1, last_version=1)
    data_directories = itertools.cycle(sorted((small_cohort / "sites").iterdir()))
    await cluster.add_sites({f"site-{index}": next(data_directories) for index in range(SITE_COUNT)})
    return cluster


async def check_first_version(cluster):
    await cluster.wait_for_version(1)
    assert cluster.rounds[1].update_count == SITE_COUNT
    report = await audit_federation(cluster.admin)  # It adds all updates at once.
    assert (report.violations, report.recomputed_versions) == ((), (1,))
    assert not [alert for replica in (await cluster.admin.get_status()).replicas for alert in replica.alerts]


async def test_early_sums_give_the_audited_version_although_one_update_is_corrupt(cluster):
    with (
        cluster.breakpoints.arm_breakpoint(
            Failpoint.SITE_TRAINED, lambda _: True
        ),  # One site keeps the round open.
        cluster.breakpoints.arm_breakpoint(Failpoint.SITE_RECEIPT_RECEIVED, lambda _: True) as first_receipt,
    ):
        await apply_settings(cluster, minimum_site_count=SITE_COUNT)
        await cluster.supervise_operation(first_receipt, "the first receipt")
        replica = cluster.replicas["replica-1"]
        await cluster.wait_until(lambda: list_blob_paths(replica, BlobKind.UPDATE), "a stored update")
        corrupt_file(list_blob_paths(replica, BlobKind.UPDATE)[0])
        await cluster.supervise_operation(wait_for_early_sums(cluster), "the early sums")
    await check_first_version(cluster)


async def test_replicas_that_rejoin_in_an_open_round_add_its_updates_again(cluster):
    with cluster.breakpoints.arm_breakpoint(
        Failpoint.SITE_TRAINED, lambda _: True
    ):  # One site keeps the round open, by the quorum also once it counts as stalled.
        await apply_settings(cluster, minimum_site_count=SITE_COUNT, encoder_quorum=SITE_COUNT)
        await cluster.supervise_operation(wait_for_early_sums(cluster), "the early sums")
        # Every replica restarts, so the version comes from a rebuilt sum whichever of them leads.
        for name, replica in cluster.replicas.items():
            await replica.kill()
            if name == "replica-1":
                shutil.rmtree(replica.paths.data_directory)
            await replica.start()
            await cluster.wait_until_ready(name)
        await cluster.supervise_operation(wait_for_early_sums(cluster), "the early sums of the new processes")
        assert cluster.last_round == 0
    await check_first_version(cluster)
