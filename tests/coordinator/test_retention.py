from mtfed.admin import backup
from mtfed.coordinator.blobs import retention
from mtfed.coordinator.blobs.retention import list_retained_snapshots
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.manifest import CHECKPOINT_INTERVAL, SNAPSHOT_INTERVAL
from mtfed.storage.blobs import get_blob_path
from mtfed.storage.records import get_snapshot_key
from tests.formats.sample import run_in_background

YEAR_OF_VERSIONS = 52_560


def test_retention_keeps_the_checkpoints_and_the_newest_snapshots_and_never_needs_a_deleted_one():
    previous = {0}
    for version in range(SNAPSHOT_INTERVAL, YEAR_OF_VERSIONS, SNAPSHOT_INTERVAL):
        retained = set(list_retained_snapshots(version))
        assert {0, version - SNAPSHOT_INTERVAL, version} <= retained
        assert retained <= previous | {version}
        checkpoints = set(range(0, version, CHECKPOINT_INTERVAL))
        assert checkpoints <= retained and len(retained - checkpoints) <= 5
        previous = retained


async def test_a_lost_checkpoint_is_rebuilt_and_backed_up(start_cluster, tmp_path, monkeypatch):
    cluster = await start_cluster(site_count=2, last_version=3 * SNAPSHOT_INTERVAL)
    await cluster.wait_for_version(3 * SNAPSHOT_INTERVAL)
    replica = cluster.replicas["replica-1"]
    key = get_snapshot_key(await cluster.admin.get_version(SNAPSHOT_INTERVAL))
    await replica.kill()
    path = get_blob_path(replica.paths.blob_directory, key)
    path.unlink(missing_ok=True)
    for module in (retention, backup):
        monkeypatch.setattr(module, "CHECKPOINT_INTERVAL", SNAPSHOT_INTERVAL)
    async with run_in_background(run_replica(replica.paths.root)):
        await cluster.wait_until(path.exists, "the checkpoint")
        await backup.create_backup(cluster.admin, tmp_path / "backup")
    assert await backup.open_backup(tmp_path / "backup").find_blob(key) == path.read_bytes()
