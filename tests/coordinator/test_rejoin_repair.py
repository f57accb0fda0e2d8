"""A replica is ready only with a verified copy of every retained blob, so a rolling repair loses nothing."""

import shutil

import pytest

from mtfed.admin.audit import audit_federation
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.cluster import BlobKind
from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.failpoints import Failpoint
from mtfed.storage import records
from tests.cluster.scenarios import ENDLESS_CYCLE
from tests.coordinator.clusters import (
    apply_settings,
    get_replica_blob_path,
    is_replica_ready,
    list_blob_paths,
    list_round_numbers,
    train_until,
)
from tests.coordinator.test_recovery import restart_without
from tests.site.federation import wait_until
from tests.support.system import corrupt_file


def is_intact(path):
    return path.exists() and hash_bytes(path.read_bytes()) == path.name.partition("-")[2]


async def test_a_ready_replica_has_repaired_every_retained_blob(start_cluster):
    last_version = 70
    cluster = await start_cluster(
        replica_count=3, site_count=2, last_version=last_version, options=ENDLESS_CYCLE.cluster
    )
    await cluster.wait_for_version(last_version)
    _, peer, replica = sorted(
        cluster.replicas.values(), key=lambda item: len(list_blob_paths(item, BlobKind.UPDATE))
    )
    last_round = cluster.last_round
    await cluster.wait_until(
        lambda: all(last_round in list_round_numbers(item, BlobKind.OPTIMIZER) for item in (replica, peer)),
        "the optimizer state",
    )
    await replica.kill()
    paths = [
        *list_blob_paths(replica, BlobKind.STEP),
        *list_blob_paths(replica, BlobKind.MANIFEST),
        *(
            list_blob_paths(replica, kind)[-1]
            for kind in (BlobKind.PLAN, BlobKind.UPDATE, BlobKind.OPTIMIZER)
        ),
        get_replica_blob_path(replica, records.get_snapshot_key(await cluster.admin.get_version(64))),
    ]
    for path in paths:
        corrupt_file(path)
    await replica.start()
    await cluster.wait_until_ready()
    await replica.kill()
    assert [path for path in paths if not is_intact(path)] == []


async def test_a_rolling_disk_replacement_after_refusals_keeps_the_updates(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=3, last_version=2, retained_round_count=1)
    await cluster.wait_for_version(2)
    for name in list(cluster.sites):
        await cluster.sites.pop(name).kill()
    with cluster.breakpoints.arm_breakpoint(Failpoint.OPEN_WRITTEN, lambda _: True) as hold:
        await apply_settings(cluster, last_version=3, round_seconds=1)
        await cluster.supervise_operation(hold, "round 3")
        await cluster.admin.pause_training()
    await cluster.wait_until(lambda: cluster.last_round == 3, "the refusal")
    assert cluster.rounds[3].version is None

    for replica in cluster.replicas.values():
        await replica.kill()
        shutil.rmtree(replica.paths.data_directory)
        await replica.start()
        await cluster.wait_until_ready()
    report = await audit_federation(cluster.admin)
    assert (report.violations, report.recomputed_versions) == ((), (2,))


async def test_a_majority_that_is_catching_up_waits_for_no_expired_blob(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=3, retained_round_count=1)
    await cluster.wait_for_version(3)
    replicas = list(cluster.replicas.values())
    await cluster.wait_until(
        lambda: all(1 not in list_round_numbers(item, BlobKind.PLAN) for item in replicas), "the retention"
    )
    await apply_settings(cluster, retained_round_count=10)
    for replica in replicas:
        await replica.kill()
    log_offsets = {replica.name: len(replica.log_path.read_text()) for replica in replicas}

    def select_replicas(text):
        return [item for item in replicas if text in item.log_path.read_text()[log_offsets[item.name] :]]

    for replica in replicas:
        await replica.start()
    await cluster.wait_until(lambda: len(select_replicas("cold start of")) >= 2, "the cold start")
    majority = select_replicas("cold start of")[:2]
    await next(replica for replica in replicas if replica not in majority).kill()
    halt_text = "waiting to catch up: cannot fetch blob"
    await cluster.wait_until(
        lambda: select_replicas(halt_text) or all(item in select_replicas("serving at") for item in majority),
        "the catch-up",
    )
    assert not select_replicas(halt_text)


async def test_a_replica_outlasts_the_absence_of_its_data_directory(start_cluster):
    cluster = await start_cluster(replica_count=3)
    replica = cluster.replicas["replica-3"]
    directory, new_disk = replica.paths.data_directory, replica.paths.root / "new-disk"
    log_offset = len(replica.log_path.read_text())
    replica.pause()
    directory.rename(replica.paths.root / "old-disk")
    directory.symlink_to(new_disk)  # The replica cannot create the directory itself.
    replica.resume()

    def read_log():
        return replica.log_path.read_text()[log_offset:]

    await wait_until(lambda: "has under 1 GiB free" in read_log() or not replica.is_running)
    assert replica.is_running
    new_disk.mkdir()
    await cluster.wait_until(lambda: "serving at" in read_log(), "the rejoin")


async def test_a_running_replica_repairs_its_emptied_blob_directory(start_cluster):
    cluster = await start_cluster(replica_count=3)
    replica = cluster.replicas["replica-3"]
    (path,) = list_blob_paths(replica, BlobKind.MANIFEST)
    replica.paths.blob_directory.rename(replica.paths.root / "old-blobs")
    await wait_until(lambda: is_intact(path) and (replica.paths.blob_directory / "temporary").exists())
    await cluster.wait_until_ready()


async def test_a_replica_is_not_ready_until_it_has_repaired_its_deleted_blobs(start_cluster):
    cluster = await start_cluster(replica_count=3)
    holder, *replicas = cluster.replicas.values()
    await holder.kill()
    await cluster.admin.pause_training()  # It returns after any election.
    paths = [list_blob_paths(replica, BlobKind.DEFINITION)[0] for replica in replicas]
    for replica in replicas:
        replica.pause()
    for path in paths:
        path.unlink()
    for replica in replicas:
        replica.resume()
    await wait_until(lambda: "missing_files" in replica.log_path.read_text())
    assert not await is_replica_ready(replica)
    await cluster.admin.resume_training()
    await holder.start()
    await wait_until(lambda: is_replica_ready(replica))
    assert is_intact(path)


async def test_the_alert_about_a_lost_blob_names_its_file_and_ends_with_its_return(start_cluster):
    cluster = await start_cluster(site_count=2, last_version=2)
    await cluster.wait_for_version(2)
    replica = cluster.replicas["replica-1"]
    await replica.kill()
    path = list_blob_paths(replica, BlobKind.STEP)[0]
    moved_path = path.rename(replica.paths.root / "step")
    await replica.start()
    await cluster.wait_until_ready()

    async def has_alert(*, expected):
        alerts = (await cluster.admin.get_status()).replicas[0].alerts
        return any(f"step/{path.name}" in alert for alert in alerts) == expected

    assert await has_alert(expected=True)
    moved_path.rename(path)
    await wait_until(lambda: has_alert(expected=False))


async def test_a_migration_is_not_lost_while_a_replica_that_may_have_it_is_unreachable(start_cluster):
    cluster = await start_cluster(replica_count=3)
    reader, _, holder = cluster.replicas.values()
    step = b"the pending step"
    key = records.get_migration_key(hash_bytes(step))
    get_replica_blob_path(holder, key).write_bytes(step)
    get_replica_blob_path(reader, key).write_bytes(step[::-1])
    await holder.kill()
    await cluster.wait_until_ready("replica-1")
    with pytest.raises(UnavailableError, match="cannot fetch blob"):
        await reader.admin.find_blob(key)
    await holder.start()
    await cluster.wait_until_ready()
    assert await reader.admin.find_blob(key) == step


async def test_the_state_from_which_the_latest_optimizer_state_follows_is_kept(start_cluster):
    """All replicas can lose power after a commit, and before any has stored the new state."""
    cluster = await start_cluster(site_count=3, last_version=4, retained_round_count=1)
    await cluster.wait_for_version(4)
    replica = cluster.replicas["replica-1"]
    await cluster.wait_until(lambda: list_round_numbers(replica, BlobKind.UPDATE) == {4}, "the retention")
    await restart_without(cluster, optimizer_rounds={4})
    await train_until(cluster, 5)
    assert not (await cluster.admin.get_manifest(5)).is_optimizer_reset
