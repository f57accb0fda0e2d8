from mtfed.admin import backup
from mtfed.coordinator.blobs import retention
from mtfed.coordinator.blobs.retention import list_retained_snapshots
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.cluster import BlobKind
from mtfed.protocol.manifest import CHECKPOINT_INTERVAL, SNAPSHOT_INTERVAL
from mtfed.simulation.members import SiteOptions
from mtfed.storage.blobs import BlobStore, adopt_files, get_blob_path, list_blob_keys
from mtfed.storage.records import get_migration_key, get_snapshot_key
from tests.formats.sample import run_in_background
from tests.site.federation import wait_until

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


async def test_a_replaced_or_cancelled_migration_is_deleted(start_cluster, small_cohort):
    cluster = await start_cluster(replica_count=3, minimum_site_count=1, encoder_quorum=1, round_seconds=3600)
    site = SiteOptions(data_directory=small_cohort / "sites/site-000", training_seconds=3600)
    await cluster.add_sites({"endless": site})

    async def has_open_round():
        return (await cluster.admin.get_status()).current_round

    async def has_only_blobs(expected_keys):
        await cluster.admin.pause_training()  # A replica may have listed it only after the last command.
        directories = (replica.paths.blob_directory for replica in cluster.replicas.values())
        return all(list_blob_keys(path, BlobKind.MIGRATION) == expected_keys for path in directories)

    await wait_until(has_open_round)  # A migration stays pending until it ends.
    settings = (await cluster.admin.get_status()).settings
    for step in (b"first", b"second", b"first", b""):
        await cluster.admin.apply_model(settings, step, base_specification_version=0)
        keys = [get_migration_key(hash_bytes(step))] if step else []
        await wait_until(lambda keys=keys: has_only_blobs(keys), timeout_seconds=60)


def test_a_blob_that_is_stored_again_is_no_longer_marked_for_deletion(tmp_path):
    blobs, key = BlobStore(tmp_path), get_migration_key(hash_bytes(b"step"))
    (path := blobs.temporary_directory / "received").write_bytes(b"step")

    def adopt_file():
        with blobs.track_adoption([key]):
            adopt_files(tmp_path, {path: key})

    for store_blob in (lambda: blobs.put_blob(key, b"step"), adopt_file):
        assert blobs.mark_blob(key) and not blobs.mark_blob(key)
        store_blob()
        blobs.delete_marked_blob(key)
        assert blobs.contains_blob(key)
