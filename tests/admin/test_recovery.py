"""Backup, restore, replacement, recovery and certificate rotation, on real replicas."""

import asyncio
import shutil

import pytest
from cryptography import x509
from msgspec.structs import replace

from mtfed.admin.backup import create_backup, open_backup, write_backup_metadata
from mtfed.admin.directory import AdminDirectory
from mtfed.admin.revocations import (
    IssuedInvitation,
    Revocation,
    list_valid_invitations,
    reapply_revocations,
    record_invitation,
    record_revocation,
)
from mtfed.protocol.base import decode, encode
from mtfed.protocol.cluster import BlobKind, ReplicaConfiguration, ReplicaPaths, Service
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.protocol.errors import ConfigurationError, StorageError, VerificationError
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.storage.blobs import BlobStore
from mtfed.storage.records import ROUND_KEY, SITE_PREFIX, SiteRecord
from mtfed.storage.seed import ROUNDS_PER_EPOCH, get_round
from mtfed.storage.tls import create_client_context
from tests.admin.commands import (
    TIMEOUT_SECONDS,
    accept_epoch,
    are_replicas_ready,
    read_json,
    run_command,
    run_replicas,
    train_until,
    wait_for_status,
)
from tests.admin.federation import BACKUP_VERSION
from tests.coordinator.clusters import apply_settings
from tests.support.commands import invoke_command


async def fetch_certificate(replica, service):
    context = create_client_context(replica.paths)
    _, writer = await asyncio.open_connection(HOST, replica.address.port + service, ssl=context)
    data = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
    writer.transport.abort()
    return x509.load_der_x509_certificate(data)


def delete_blob(directory, kind, index):
    blobs = BlobStore(directory)
    blobs.delete_blob(blobs.list_keys(kind)[index])


async def test_restore_continues_in_a_new_epoch_with_its_optimizer_state(start_training, tmp_path):
    backup = ("coordinator", "backup", "--output-directory", tmp_path / "backup")
    async with start_training(replica_count=1) as cluster:
        await run_command(*backup)
        await train_until(cluster, 3)
        delete_blob(tmp_path / "backup/blobs", BlobKind.STEP, 0)
        summary = await read_json(*backup)
        # The deleted step, and version 3's manifest, step, optimizer state, plan and three updates.
        assert (summary["version"], summary["copied_blob_count"]) == (3, 8)
        assert (await read_json(*backup))["copied_blob_count"] == 0
        await train_until(cluster, 5)
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "newer")
        await run_command("admin", "revoke", "alpha")
        await cluster.sites.pop("alpha").kill()
        await cluster.replicas["replica-1"].kill()

        await run_command(
            "coordinator", "restore", tmp_path / "backup", "--output-directory", tmp_path / "new"
        )
        async with run_replicas(tmp_path / "new/replica-1"):
            status = await wait_for_status(cluster.admin_directory, are_replicas_ready)
            assert (status.epoch, status.latest.version) == (2, 3)
            assert [site.site_id for site in status.sites if site.state == "revoked"] == ["alpha"]
            await accept_epoch(cluster, 2)
            await train_until(cluster, 6)
            manifest = await cluster.admin.get_manifest(4)
            assert (manifest.epoch, manifest.is_optimizer_reset) == (2, False)
            assert manifest.round_number > ROUNDS_PER_EPOCH
            assert (await read_json("audit"))["rebuilt_version_count"] == 7
            assert (await read_json(*backup))["version"] == 6
            with pytest.raises(
                ConfigurationError, match="has version 4, which is not in the cluster's history"
            ):
                await run_command("coordinator", "backup", "--output-directory", tmp_path / "newer")
            with pytest.raises(ConfigurationError, match="neither empty nor a backup"):
                await run_command("coordinator", "backup", "--output-directory", tmp_path)


async def test_failed_backups_accumulate_no_temporary_blobs(start_training, tmp_path, monkeypatch):
    def fail_write(*_):
        raise StorageError("no space left on device")

    directory = tmp_path / "backup"
    async with start_training(replica_count=1) as cluster:
        version = (await create_backup(cluster.admin, directory)).version
        paths = set(directory.glob("blobs/*/*"))
        monkeypatch.setattr("mtfed.admin.backup.write_backup_metadata", fail_write)
        for offset in (1, 2):
            await train_until(cluster, version + offset)
            with pytest.raises(StorageError):
                await create_backup(cluster.admin, directory)
    assert paths <= set(directory.glob("blobs/*/*"))
    assert len({key.round_number for key in BlobStore(directory / "blobs").list_keys(BlobKind.UPDATE)}) == 2


def test_a_restore_reuses_no_round_number_of_a_long_epoch(backup, tmp_path):
    dump = open_backup(backup.directory).dump
    entries = dump.entries | {ROUND_KEY: encode(replace(get_round(dump), round_number=ROUNDS_PER_EPOCH + 5))}
    write_backup_metadata(backup.directory, replace(dump, entries=entries))
    options = ("--admin-directory", backup.admin_directory, "--output-directory", tmp_path / "new")
    assert "Epoch 3 " in invoke_command("coordinator", "restore", backup.directory, *options).output


def test_restoring_one_backup_twice_never_reuses_an_epoch(backup, tmp_path):
    restore = ("coordinator", "restore", backup.directory, "--admin-directory", backup.admin_directory)
    assert "Epoch 2 " in invoke_command(*restore, "--output-directory", tmp_path / "a").output
    assert "Epoch 3 " in invoke_command(*restore, "--output-directory", tmp_path / "b").output
    assert (
        "Epoch 9 "
        in invoke_command(*restore, "--output-directory", tmp_path / "c", "--minimum-epoch=9").output
    )


@pytest.mark.parametrize(("round_offset", "is_revoked"), [(-1, False), (0, True), (1, True)])
def test_restore_reapplies_only_revocations_that_may_be_newer(backup, round_offset, is_revoked):
    """Alpha's invitation is of the round before the backup, and follows a revocation of that round."""
    admin = AdminDirectory(backup.admin_directory)
    (invitation,) = (item for item in list_valid_invitations(admin) if item.site_id == "alpha")
    shutil.rmtree(admin.invitation_directory)
    for site_id in ("alpha", "invited-later"):
        record_revocation(admin, Revocation(site_id=site_id, round_number=BACKUP_VERSION + round_offset))
    record_invitation(admin, replace(invitation, round_number=BACKUP_VERSION - 1))
    dump = open_backup(backup.directory).dump
    entries = reapply_revocations(admin, dump).entries
    assert entries.keys() == dump.entries.keys() | {f"{SITE_PREFIX}invited-later"}
    assert decode(entries[f"{SITE_PREFIX}invited-later"], SiteRecord).is_revoked  # It counts for masking.
    assert decode(entries[f"{SITE_PREFIX}alpha"], SiteRecord).is_revoked == is_revoked


@pytest.mark.parametrize(("round_offset", "is_revoked"), [(-1, False), (0, True), (1, True)])
def test_a_site_that_another_directory_invited_again_keeps_its_key(backup, round_offset, is_revoked):
    """A site that is enrolled by an unknown token, in a backup after its revocation, has enrolled again."""
    admin = AdminDirectory(backup.admin_directory)
    shutil.rmtree(admin.invitation_directory)
    record_invitation(admin, IssuedInvitation(site_id="alpha", round_number=0, token_hash="0" * 64))
    record_revocation(admin, Revocation(site_id="alpha", round_number=BACKUP_VERSION + round_offset))
    dump = open_backup(backup.directory).dump
    entries = reapply_revocations(admin, dump).entries
    assert entries.keys() == dump.entries.keys()
    site = decode(entries[f"{SITE_PREFIX}alpha"], SiteRecord)
    assert site.is_revoked == is_revoked
    assert is_revoked or site.public_key is not None


def test_restore_of_a_damaged_backup_writes_nothing(backup, tmp_path):
    delete_blob(backup.directory / "blobs", BlobKind.STEP, 3)
    options = ("--admin-directory", backup.admin_directory, "--output-directory", tmp_path / "new")
    with pytest.raises(VerificationError, match="blob step/4/"):
        invoke_command("coordinator", "restore", backup.directory, *options)
    assert list(tmp_path.glob("new/*")) == []
    assert AdminDirectory(backup.admin_directory).read_configuration().epoch == 1


async def test_recover_reports_the_versions_whose_blobs_are_lost(backup, tmp_path, monkeypatch):
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(backup.admin_directory))
    survivor = tmp_path / "old/replica-1"
    recover = ("coordinator", "recover", survivor, "--output-directory")
    with reserve_ports() as port:
        options = ("--output-directory", survivor.parent, "--replica", f"{HOST}:{port}")
        await run_command("coordinator", "restore", backup.directory, *options)
        async with run_replicas(survivor):
            await wait_for_status(backup.admin_directory, are_replicas_ready)
            with pytest.raises(ConfigurationError, match="in use by another mtfed process"):
                await run_command(*recover, tmp_path / "new", "--accept-data-loss")
        delete_blob(ReplicaPaths(survivor).blob_directory, BlobKind.STEP, -2)

        arguments = (*recover, tmp_path / "new", "--backup", backup.directory)
        declined = await asyncio.to_thread(invoke_command, *arguments, stdin="n\n")
        assert f"continues from version {BACKUP_VERSION}." in declined.output
        assert (declined.exit_code, (tmp_path / "new").exists()) == (1, False)

        output = await run_command(*recover, tmp_path / "new", "--accept-data-loss")
        assert f"Versions {BACKUP_VERSION - 1} to {BACKUP_VERSION} were committed and will be lost" in output
        async with run_replicas(tmp_path / "new/replica-1"):
            status = await wait_for_status(backup.admin_directory, are_replicas_ready)
            assert (status.epoch, status.latest.version) == (3, BACKUP_VERSION - 2)
            assert (await read_json("audit"))["violations"] == []


async def test_recover_from_one_survivor_of_three(start_training, tmp_path):
    async with start_training(replica_count=3) as cluster:
        await cluster.wait_until_ready()
        expected = await cluster.admin.get_version(2)
        survivor = cluster.replicas[cluster.get_leader_name()]
        for replica in cluster.replicas.values():
            await replica.kill()
            if replica is not survivor:
                shutil.rmtree(replica.paths.root)
        options = ("--output-directory", tmp_path / "new", "--accept-data-loss")
        await run_command("coordinator", "recover", survivor.paths.root, *options)
        async with run_replicas(*(tmp_path / "new" / name for name in cluster.replicas)):
            assert (await wait_for_status(cluster.admin_directory, are_replicas_ready)).latest == expected
            await accept_epoch(cluster, 2)
            assert (await train_until(cluster, 4)).latest.epoch == 2
            assert (await read_json("audit"))["violations"] == []


async def test_replace_a_replica_at_a_new_address(start_training, tmp_path):
    async with start_training(replica_count=3) as cluster:
        await cluster.replicas["replica-1"].kill()
        await train_until(cluster, 3)
        assert (await read_json("audit"))["violations"] == []
        with reserve_ports() as port:
            options = ("--address", f"{HOST}:{port}", "--output-directory", tmp_path / "new")
            await run_command("coordinator", "replace", "replica-1", *options)
            async with run_replicas(tmp_path / "new/replica-1"):
                status = await wait_for_status(cluster.admin_directory, are_replicas_ready)
                assert (status.replicas[0].address.port, status.replicas[0].address.generation) == (port, 2)
                await cluster.replicas["replica-2"].kill()
                await train_until(cluster, 5)
                assert (await read_json("audit"))["violations"] == []
                async with run_replicas(cluster.replicas["replica-1"].paths.root) as (predecessor,):
                    assert await predecessor.wait() == 1
                log = cluster.replicas["replica-1"].paths.root.with_suffix(".log").read_text()
                assert "replaced" in log


async def test_certificates_rotate_in_an_open_round_without_a_restart(start_training):
    async with start_training(replica_count=3) as cluster:
        rotate = ("coordinator", "rotate-certificates", "--output-directory", cluster.admin_directory.parent)
        process_ids = [replica.pid for replica in cluster.replicas.values()]
        cluster.sites["beta"].pause()
        await apply_settings(cluster, last_version=3)
        await wait_for_status(
            cluster.admin_directory,
            lambda status: status.current_round and status.current_round.receipt_count == 2,
        )
        await run_command(*rotate, "--validity-days", 10)
        await wait_for_status(
            cluster.admin_directory, lambda status: all(item.alerts for item in status.replicas)
        )
        assert (await run_command("status")).count("the certificate expires on") == 3
        await run_command(*rotate)
        await wait_for_status(
            cluster.admin_directory, lambda status: not any(item.alerts for item in status.replicas)
        )
        for replica in cluster.replicas.values():
            expected = x509.load_pem_x509_certificate(replica.paths.certificate.read_bytes())
            for service in Service:
                assert await fetch_certificate(replica, service) == expected
        cluster.sites["beta"].resume()
        await cluster.wait_for_version(3)
        assert len((await cluster.admin.get_manifest(3)).updates) == 3
        assert [replica.pid for replica in cluster.replicas.values()] == process_ids
        cluster.check_processes()


async def test_a_restore_beside_the_running_cluster_has_no_side_effect(start_training, tmp_path):
    def read_files(directory):
        return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    async with start_training(replica_count=3) as cluster:
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
        files = read_files(cluster.admin_directory)
        with reserve_ports() as port:
            options = ("--output-directory", tmp_path / "drill", "--replica", f"{HOST}:{port}")
            assert "as a drill" in await run_command("coordinator", "restore", tmp_path / "backup", *options)
            async with run_replicas(tmp_path / "drill/replica-1"):
                assert (await wait_for_status(tmp_path / "drill/admin", are_replicas_ready)).epoch == 2
                await run_command("audit", "--admin-directory", tmp_path / "drill/admin")
        assert read_files(cluster.admin_directory) == files

        admin = AdminDirectory(cluster.admin_directory)
        admin.write_configuration(replace(admin.read_configuration(), epoch=2))  # As after an unused restore.
        await cluster.replicas["replica-1"].kill()
        await wait_for_status(admin.root, lambda status: not are_replicas_ready(status))
        await run_command("coordinator", "replace", "replica-1", "--output-directory", tmp_path / "new")
        async with run_replicas(tmp_path / "new/replica-1"):
            assert (await wait_for_status(admin.root, are_replicas_ready)).replicas[0].address.generation == 2


async def test_a_replacement_gets_the_running_epoch_while_no_replica_is_ready(start_cluster, tmp_path):
    cluster = await start_cluster(replica_count=3)
    admin = AdminDirectory(cluster.admin_directory)
    admin.write_configuration(replace(admin.read_configuration(), epoch=2))  # As after an unused restore.
    for replica in cluster.replicas.values():
        await replica.kill()
    command = ("coordinator", "replace", "replica-1", "--admin-directory", admin.root, "--output-directory")
    assert "gets epoch 2 from admin.toml" in await run_command(*command, tmp_path / "unused")

    # A cold start needs all three replicas, so these two are not ready before the replacement runs.
    survivors = [cluster.replicas[name].paths.root for name in ("replica-2", "replica-3")]
    async with run_replicas(*survivors), asyncio.timeout(TIMEOUT_SECONDS):
        while not all("waiting for a quorum" in path.with_suffix(".log").read_text() for path in survivors):
            await asyncio.sleep(0.1)
        await run_command(*command, tmp_path / "new")
        paths = ReplicaPaths(tmp_path / "new/replica-1")
        assert read_toml(paths.configuration, ReplicaConfiguration).epoch == 1
        async with run_replicas(paths.root):
            assert (await wait_for_status(admin.root, are_replicas_ready)).replicas[0].address.generation == 3


async def test_a_copy_of_a_running_replica_exits_and_raises_an_alert(start_cluster, tmp_path):
    cluster = await start_cluster(replica_count=3)
    original = cluster.replicas["replica-2"]
    await original.kill()
    copy = ReplicaPaths(shutil.copytree(original.paths.root, tmp_path / "copy"))
    with reserve_ports() as port:
        configuration = replace(read_toml(copy.configuration, ReplicaConfiguration), listen_port=port)
        copy.configuration.write_bytes(format_toml(configuration))
        async with run_replicas(copy.root) as (process,):
            await original.start()
            assert await process.wait() == 1
    await wait_for_status(
        cluster.admin_directory,
        lambda status: are_replicas_ready(status) and "was fenced" in "".join(status.replicas[1].alerts),
    )
