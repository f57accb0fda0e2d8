"""What replicas do when their blobs or their own results cannot be trusted."""

from mtfed.admin.audit import audit_federation
from mtfed.protocol.cluster import BlobKind
from mtfed.protocol.errors import RefusalReason
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from mtfed.storage import records
from tests.admin.commands import wait_for_status
from tests.coordinator.clusters import (
    apply_settings,
    get_replica_blob_path,
    list_blob_paths,
    list_round_numbers,
    train_until,
)
from tests.support.system import corrupt_file


async def restart_without(cluster, *, optimizer_rounds):
    replica = cluster.replicas["replica-1"]
    latest_round = cluster.last_round
    await cluster.wait_until(
        lambda: latest_round in list_round_numbers(replica, BlobKind.OPTIMIZER), "the optimizer state"
    )
    await replica.kill()
    for path in list_blob_paths(replica, BlobKind.OPTIMIZER):
        if int(path.name.partition("-")[0]) in optimizer_rounds:
            path.unlink()
    await replica.start()


async def test_lost_optimizer_state_is_recomputed_or_else_reset_on_record(start_cluster):
    cluster = await start_cluster(site_count=3, last_version=5)
    await cluster.wait_for_version(5)

    await restart_without(cluster, optimizer_rounds={5})
    await train_until(cluster, 6)
    assert not (await cluster.admin.get_manifest(6)).is_optimizer_reset

    await restart_without(cluster, optimizer_rounds=range(7))
    await train_until(cluster, 8)
    assert (await cluster.admin.get_manifest(7)).is_optimizer_reset
    assert not (await cluster.admin.get_manifest(8)).is_optimizer_reset
    report = await audit_federation(cluster.admin)
    assert report.violations == ()
    assert 7 in report.recomputed_versions


async def test_a_round_whose_update_is_lost_everywhere_is_refused_with_its_receipts(start_cluster):
    cluster = await start_cluster(site_count=3, last_version=1)
    await cluster.wait_for_version(1)
    with cluster.breakpoints.arm_breakpoint(Failpoint.SEAL_DECIDED, lambda _: True) as arrival:
        await apply_settings(cluster, last_version=2)
        await cluster.supervise_operation(arrival, "the seal")
        corrupt_file(list_blob_paths(cluster.replicas["replica-1"], BlobKind.UPDATE)[-1])
    await cluster.wait_for_version(2)

    refused = cluster.rounds[2]
    refusal = await cluster.admin.get_blob(records.get_refusal_key(refused))
    assert RefusalReason.UNRECOVERABLE_UPDATE.encode() in refusal
    assert refused.update_count == 3
    assert (await cluster.admin.get_version(2)).round_number == 3


async def test_a_leader_whose_updates_are_all_corrupt_needs_one_retry(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=10, last_version=1)
    await cluster.wait_for_version(1)
    with cluster.breakpoints.arm_breakpoint(Failpoint.SEAL_DECIDED, lambda _: True) as hold:
        await apply_settings(cluster, last_version=2)
        leader = cluster.replicas[(await cluster.supervise_operation(hold, "the seal")).arrival.name]
        for path in list_blob_paths(leader, BlobKind.UPDATE):
            corrupt_file(path)
    await cluster.wait_for_version(2)

    assert cluster.rounds[2].version.version == 2
    assert leader.control.log_path.read_text().count("the local copy of the update") <= 1


async def test_replicas_repair_each_other_and_alert_on_a_blob_that_none_has(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=6)
    await cluster.wait_for_version(6)
    replicas = list(cluster.replicas.values())
    repairable_key, lost_key = (records.get_step_key(cluster.rounds[number].version) for number in (2, 3))
    await cluster.wait_until(
        lambda: (
            set().union(*(list_round_numbers(replica, BlobKind.UPDATE) for replica in replicas)) == {4, 5, 6}
        ),
        "the payloads of the older rounds to be deleted",
    )
    expected = get_replica_blob_path(replicas[0], repairable_key).read_bytes()

    corrupt_file(get_replica_blob_path(replicas[0], repairable_key))
    assert await replicas[0].admin.find_blob(repairable_key) == expected
    assert get_replica_blob_path(replicas[0], repairable_key).read_bytes() == expected

    await replicas[1].kill()
    corrupt_file(get_replica_blob_path(replicas[1], repairable_key))
    for replica in replicas:
        get_replica_blob_path(replica, lost_key).unlink()
    await replicas[1].start()
    await cluster.wait_until_ready()
    assert get_replica_blob_path(replicas[1], repairable_key).read_bytes() == expected
    status = await replicas[1].admin.get_status()
    assert any(
        f"{lost_key.kind}/{lost_key.round_number}-{lost_key.digest}" in alert
        for alert in status.replicas[1].alerts
    )


async def test_a_follower_that_computes_another_model_alerts_and_adopts_the_commit(start_cluster):
    options = ClusterOptions(
        replica_modules=["tests.coordinator.divergent_replica", "tests.cluster.endless_cycle"]
    )
    cluster = await start_cluster(replica_count=3, site_count=4, last_version=16, options=options)
    await cluster.wait_for_version(16)

    snapshot_path = get_replica_blob_path(
        cluster.replicas["replica-3"], records.get_snapshot_key(cluster.rounds[16].version)
    )
    await cluster.wait_until(snapshot_path.exists, "the follower's snapshot of the committed model")
    statuses = (await cluster.replicas["replica-3"].admin.get_status()).replicas
    assert [any("adopted the commit" in alert for alert in item.alerts) for item in statuses] == [
        False,
        False,
        True,
    ]

    await apply_settings(cluster, last_version=18)
    await wait_for_status(
        cluster.admin_directory,
        lambda status: status.replicas[2].version == 18 and not status.replicas[2].alerts,
    )


async def test_revoking_sites_never_lowers_a_quorum_but_apply_does(start_cluster):
    cluster = await start_cluster(site_count=6, last_version=1)
    await cluster.wait_for_version(1)
    first = await cluster.admin.get_manifest(1)
    await cluster.admin.pause_training()
    await apply_settings(cluster, last_version=10**9)
    with cluster.breakpoints.arm_breakpoint(Failpoint.OPEN_WRITTEN, lambda _: True) as arrival:
        await cluster.admin.resume_training()
        await cluster.supervise_operation(arrival, "round 2")
        for name in list(cluster.sites)[:2]:
            await cluster.sites[name].kill()
    for name in list(cluster.sites)[:2]:
        await cluster.admin.revoke_site(name)
    await cluster.wait_for_version(4)
    manifest = await cluster.admin.get_manifest(4)
    assert len(manifest.updates) == 4
    assert manifest.encoder_quorum == first.encoder_quorum == 3
    assert all(head.quorum == first.heads[task].quorum for task, head in manifest.heads.items())

    await apply_settings(cluster)
    version = (await cluster.admin.get_latest()).version + 2
    await cluster.wait_for_version(version)
    assert (await cluster.admin.get_manifest(version)).encoder_quorum == 2
