"""`recover` changes nothing before its confirmation, and keeps the newest of all that it is given."""

import asyncio
import contextlib
import shutil

import pytest

from mtfed.admin.audit import audit_federation
from mtfed.admin.backup import open_backup
from mtfed.admin.client import AdminClient
from mtfed.protocol.cluster import BlobKind
from mtfed.protocol.errors import FormatError
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.storage import records
from mtfed.storage.blobs import get_blob_path
from mtfed.storage.etcd.disk import MemberDisk
from tests.admin.commands import are_replicas_ready, run_command, run_replicas, wait_for_status
from tests.coordinator.clusters import apply_settings, get_replica_blob_path, list_blob_paths
from tests.storage.corruption import replace_database_bytes
from tests.support.commands import invoke_command
from tests.support.system import corrupt_file


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@contextlib.asynccontextmanager
async def run_recovered_replica(cluster, directory, *arguments):
    """Yield the output of `recover`, and a client of its single replica."""
    with reserve_ports() as port:
        options = ("--output-directory", directory, "--replica", f"{HOST}:{port}", "--accept-data-loss")
        admin_option = ("--admin-directory", cluster.admin_directory)
        output = await run_command("coordinator", "recover", *arguments, *options, *admin_option)
        async with run_replicas(directory / "replica-1"), AdminClient(cluster.admin_directory) as client:
            await wait_for_status(cluster.admin_directory, are_replicas_ready)
            yield output, client


async def test_a_declined_recovery_disturbs_no_running_replica(start_cluster, tmp_path):
    cluster = await start_cluster(replica_count=3)
    stopped, *others = cluster.replicas.values()
    await stopped.kill()
    files = read_files(stopped.paths.root)
    arguments = ("coordinator", "recover", stopped.paths.root, "--output-directory", tmp_path / "new")
    for _ in range(3):
        result = await asyncio.to_thread(invoke_command, *arguments, stdin="n\n")
        assert result.exit_code == 1 and "continues from version 0" in result.output
    assert not any("permanently removed" in replica.control.log_path.read_text() for replica in others)
    await cluster.admin.pause_training()
    assert read_files(stopped.paths.root) == files


@pytest.mark.parametrize("source", ["backup", "survivor"])
async def test_recover_keeps_a_tag_that_the_last_survivor_has_missed(start_cluster, tmp_path, source):
    cluster = await start_cluster(replica_count=3)
    await cluster.admin.set_tag("earlier", 0)
    current, _, stale = cluster.replicas.values()
    await stale.kill()
    await cluster.admin.set_tag("clinical", 0)
    backup = ("coordinator", "backup", "--admin-directory", cluster.admin_directory)
    await run_command(*backup, "--output-directory", tmp_path / "backup")
    for replica in cluster.replicas.values():
        await replica.kill()
    newest = ("--backup", tmp_path / "backup") if source == "backup" else (current.paths.root,)
    async with run_recovered_replica(cluster, tmp_path / "new", *newest, stale.paths.root) as (_, client):
        assert await client.get_tags() == {"earlier": 0, "clinical": 0}


async def test_recover_needs_no_certificate_and_uses_the_blobs_of_a_survivor_without_metadata(
    start_cluster, tmp_path
):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=2)
    await cluster.wait_for_version(2)
    key = records.get_step_key(await cluster.admin.get_version(2))
    first, second, _ = cluster.replicas.values()
    await cluster.wait_until(get_replica_blob_path(second, key).exists, "the step")
    await cluster.wait_until_ready()
    for replica in cluster.replicas.values():
        await replica.kill()
    first.paths.certificate.unlink()
    get_replica_blob_path(first, key).unlink(missing_ok=True)
    shutil.rmtree(second.paths.metadata_directory)
    directories = (first.paths.root, second.paths.root)
    async with run_recovered_replica(cluster, tmp_path / "new", *directories) as (output, client):
        assert "supplies only its blobs" in output
        assert (await client.get_latest()).version == 2


async def test_recover_keeps_the_versions_after_a_lost_refusal_record(start_cluster, tmp_path):
    cluster = await start_cluster(site_count=3, last_version=1)
    await cluster.wait_for_version(1)
    replica = cluster.replicas["replica-1"]
    with cluster.breakpoints.arm_breakpoint(Failpoint.SEAL_DECIDED, lambda _: True) as hold:
        await apply_settings(cluster, last_version=3)
        await cluster.supervise_operation(hold, "the seal")
        corrupt_file(list_blob_paths(replica, BlobKind.UPDATE)[-1])
    await cluster.wait_for_version(3)
    await replica.kill()
    corrupt_file(get_replica_blob_path(replica, records.get_refusal_key(cluster.rounds[2])))
    async with run_recovered_replica(cluster, tmp_path / "new", replica.paths.root) as (output, client):
        report = await audit_federation(client)
    assert (report.last_version, report.violations) == (3, ())
    assert "refused rounds are lost" in output


def test_an_unreadable_blob_is_taken_from_the_next_directory(backup, tmp_path):
    archive = open_backup(backup.directory)
    key = records.get_step_key(archive.versions[1])
    expected = archive.read_blob(key)
    get_blob_path(tmp_path / "survivor", key).mkdir(parents=True)
    archive.blob_directories = [tmp_path / "survivor", *archive.blob_directories]
    assert expected is not None and archive.read_blob(key) == expected


async def test_a_recovery_keeps_a_change_that_only_the_log_beside_a_corrupt_database_has(
    start_cluster, tmp_path
):
    cluster = await start_cluster(replica_count=3)
    behind, corrupt, lost = cluster.replicas.values()
    disks = [MemberDisk(replica.paths) for replica in (behind, corrupt)]

    def are_databases_flushed():
        with contextlib.suppress(FormatError):  # etcd may be writing them.
            return all(disk.verify_database().epoch for disk in disks)

    await cluster.wait_until(are_databases_flushed, "the flush")
    await behind.kill()
    await cluster.admin.set_tag("approved", 0)
    for replica in (corrupt, lost):
        await replica.kill()
    replace_database_bytes(disks[1].etcd_directory, b"live/federation", b"live/federatiom")
    survivors = (behind.paths.root, corrupt.paths.root)
    async with run_recovered_replica(cluster, tmp_path / "new", *survivors) as (_, client):
        assert await client.get_tags() == {"approved": 0}
