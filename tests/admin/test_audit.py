"""The audit of a backup, with damaged files and with histories that a dishonest leader signed."""

import json

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from mtfed.admin.audit import audit_federation
from mtfed.admin.backup import OfflineArchive, create_backup, open_backup, write_backup_metadata
from mtfed.admin.client import AdminClient
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import BlobKind, MetadataDump
from mtfed.protocol.errors import (
    ConfigurationError,
    FormatError,
    MtfedError,
    UnavailableError,
    VerificationError,
)
from mtfed.protocol.manifest_header import ManifestTree
from mtfed.protocol.trust import RetiredKey, TrustChain, TrustRecord
from mtfed.storage import records
from mtfed.storage.blobs import BlobStore
from tests.admin.commands import (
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
from tests.support.system import corrupt_file


def corrupt_blob(backup, kind, index):
    blobs = BlobStore(backup.directory / "blobs")
    corrupt_file(blobs.get_path(blobs.list_keys(kind)[index]))


async def forge_version(backup, version, change_manifest, *, signing_key=None):
    archive = open_backup(backup.directory)
    result = archive.results[version]
    manifest = change_manifest(await archive.get_manifest(version))
    record = records.create_version_record(
        manifest,
        snapshot_size=result.version.snapshot_size,
        step_size=result.version.step_size,
        federation_id=(await archive.get_definition()).federation_id,
        signing_key=signing_key
        or Ed25519PrivateKey.from_private_bytes((backup.admin_directory / "signing.key").read_bytes()),
    )
    BlobStore(backup.directory / "blobs").put_blob(records.get_manifest_key(record), encode(manifest))
    entries = archive.dump.entries | records.encode_result(replace(result, version=record))
    write_backup_metadata(backup.directory, MetadataDump(entries=entries))


async def list_violations(backup, **options):
    return "\n".join((await audit_federation(open_backup(backup.directory), **options)).violations)


def change_update(manifest, **changes):
    return replace(manifest, updates=(replace(manifest.updates[0], **changes), *manifest.updates[1:]))


def change_receipt(manifest, **changes):
    return change_update(manifest, receipt=replace(manifest.updates[0].receipt, **changes))


def change_head(manifest, task, **changes):
    return replace(manifest, heads=manifest.heads | {task: replace(manifest.heads[task], **changes)})


def mark_changed_head_stale(manifest):
    sites = tuple(manifest.heads["mortality"].site_weights)
    return change_head(
        manifest,
        "mortality",
        is_stale=True,
        quorum=9,
        site_weights={},
        withheld_sites=sites,
        changed_version=1,
    )


def misstate_summary(manifest):
    return change_receipt(manifest, summary=replace(manifest.updates[0].receipt.summary, encoder_norm=0.0))


def omit_update(manifest):
    """List the version as if its first site had not taken part."""
    site_weights = dict(manifest.heads["mortality"].site_weights)
    del site_weights[manifest.updates[0].receipt.site_id]
    return change_head(
        replace(manifest, updates=manifest.updates[1:]), "mortality", site_weights=site_weights
    )


def test_audit_passes_and_leaves_the_backup_unchanged(backup):
    modification_times = {path: path.stat().st_mtime_ns for path in backup.directory.rglob("*")}
    assert json.loads(invoke_command("audit", "--backup", backup.directory, "--json").output) == {
        "first_version": 0,
        "last_version": BACKUP_VERSION,
        "refused_round_count": 0,
        "update_count": 3 * BACKUP_VERSION,
        "rebuilt_version_count": BACKUP_VERSION + 1,
        "recomputed_versions": [BACKUP_VERSION],
        "skipped_versions": [],
        "violations": [],
    }
    assert {path: path.stat().st_mtime_ns for path in backup.directory.rglob("*")} == modification_times


async def test_audit_of_a_range_starts_from_the_nearest_snapshot(backup):
    corrupt_blob(backup, BlobKind.STEP, 4)
    assert await list_violations(backup, first_version=BACKUP_VERSION - 1) == ""
    assert await list_violations(backup, last_version=4) == ""
    assert "version 5 cannot be rebuilt" in await list_violations(backup, first_version=5, last_version=5)


@pytest.mark.parametrize(
    ("change_manifest", "expected"),
    [
        (lambda manifest: replace(manifest, parent_hash="0" * 64), "parent_hash is 000"),
        (lambda manifest: replace(manifest, model_hash="0" * 64), "cannot be rebuilt"),
        (lambda manifest: replace(manifest, updates=manifest.updates * 2), "site alpha has 2 updates"),
        (lambda manifest: replace(manifest, encoder_quorum=4), "below the encoder quorum of 4"),
        (lambda manifest: change_receipt(manifest, digest="0" * 64), "signature of the update of site"),
        (lambda manifest: change_receipt(manifest, round_number=1), "is for round 1"),
        (
            lambda manifest: change_head(manifest, "mortality", quorum=4),
            "fresh with 3 updates and a quorum of 4",
        ),
        (lambda manifest: change_head(manifest, "sepsis", withheld_sites=()), "does not list exactly"),
        (lambda manifest: change_head(manifest, "mortality", is_converged=True), "converged in phase"),
        (mark_changed_head_stale, "stale head mortality differs from its parent"),
        (lambda manifest: change_update(manifest, weight=0.9), "listed updates give another updates"),
        (misstate_summary, "misstates its update"),
        (omit_update, "listed updates give another model_hash"),
    ],
)
async def test_audit_detects_a_signed_false_manifest(backup, change_manifest, expected):
    await forge_version(backup, BACKUP_VERSION, change_manifest)
    assert expected in await list_violations(backup)


async def test_audit_detects_a_signed_header_that_hides_an_update(backup, monkeypatch):
    manifest = await open_backup(backup.directory).get_manifest(BACKUP_VERSION)
    forged_tree = ManifestTree(encode(replace(manifest, updates=manifest.updates[1:])))
    monkeypatch.setattr(records, "build_manifest_tree", lambda _: forged_tree)
    await forge_version(backup, BACKUP_VERSION, lambda manifest: manifest)
    assert "is not that of the manifest" in await list_violations(backup)


async def test_audit_detects_a_rewritten_old_manifest(backup):
    await forge_version(backup, 3, lambda manifest: change_update(manifest, weight=0.9))
    assert "(version 4): the manifest's parent_hash" in await list_violations(backup)


async def test_audit_detects_a_foreign_signature(backup):
    await forge_version(backup, 3, lambda manifest: manifest, signing_key=Ed25519PrivateKey.generate())
    with pytest.raises(VerificationError, match="the signature of version 3 is invalid"):
        await list_violations(backup)


async def test_audit_detects_a_deleted_round(backup):
    entries = open_backup(backup.directory).dump.entries
    del entries[records.format_history_key(records.RESULT_PREFIX, 7)]
    write_backup_metadata(backup.directory, MetadataDump(entries=entries))
    with pytest.raises(VerificationError, match="not all recorded"):
        await list_violations(backup)


@pytest.mark.parametrize("kind", sorted(set(BlobKind) - {BlobKind.REFUSAL, BlobKind.MIGRATION}))
def test_audit_fails_on_any_corrupt_blob(backup, kind):
    corrupt_blob(backup, kind, -1)
    with pytest.raises(VerificationError):
        invoke_command("audit", "--backup", backup.directory)


def test_corrupt_or_absent_metadata_is_refused(backup):
    corrupt_file(backup.directory / "metadata.msgpack")
    with pytest.raises(FormatError, match="is corrupt"):
        invoke_command("audit", "--backup", backup.directory)
    with pytest.raises(ConfigurationError, match="not a complete backup"):
        invoke_command("audit", "--backup", backup.admin_directory)


@pytest.mark.parametrize("has_admin_directory", [True, False])
async def test_a_backup_cannot_vouch_for_its_own_signing_key(backup, tmp_path, has_admin_directory):
    key = Ed25519PrivateKey.generate()
    original_key = (await open_backup(backup.directory).get_definition()).public_key
    await forge_version(backup, BACKUP_VERSION, lambda manifest: manifest, signing_key=key)
    retired_key = RetiredKey(public_key=original_key, last_epoch=1, last_version=BACKUP_VERSION)
    record = TrustRecord(
        generation=1,
        ca_certificate="",
        public_key=key.public_key().public_bytes_raw(),
        retired_keys=(retired_key,),
    )
    entries = open_backup(backup.directory).dump.entries | {
        records.TRUST_KEY: encode(TrustChain(records=(record,)))
    }
    write_backup_metadata(backup.directory, MetadataDump(entries=entries))
    source = (
        "--backup",
        backup.directory,
        *("--admin-directory", backup.admin_directory) * has_admin_directory,
    )
    for command in (("audit",), ("export", "--snapshot", tmp_path / "snapshot")):
        with pytest.raises(MtfedError, match="certificate authority"):
            await run_command(*command, *source)


async def test_a_divided_audit_omits_no_refused_round(start_training, tmp_path):
    """A restore refuses the round that was open, which is then between the versions 2 and 3."""
    async with start_training(replica_count=1) as cluster:
        await train_until(cluster, 2)
        for site in cluster.sites.values():
            await site.kill()
        await apply_settings(cluster, last_version=3)
        await wait_for_status(cluster.admin_directory, lambda status: status.current_round)
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "first")
        await cluster.replicas["replica-1"].kill()
        await run_command(
            "coordinator", "restore", tmp_path / "first", "--output-directory", tmp_path / "new"
        )
        async with run_replicas(tmp_path / "new/replica-1"):
            await wait_for_status(cluster.admin_directory, are_replicas_ready)
            assert (await read_json("audit", "--last-version", 2))["refused_round_count"] == 1
            await accept_epoch(cluster, 2)
            for site in cluster.sites.values():
                await site.start()
            await train_until(cluster, 3)
            reports = [
                await read_json("audit", *part)
                for part in (("--last-version", 2), ("--first-version", 3), ())
            ]
    first_count, second_count, total_count = (report["refused_round_count"] for report in reports)
    assert first_count + second_count == total_count > 0


async def test_the_audit_passes_only_if_it_has_recomputed_every_retained_version(start_training):
    async with start_training(replica_count=1) as cluster:
        await train_until(cluster, 6)
        assert (await read_json("audit"))["recomputed_versions"] == [4, 5, 6]
        blobs = BlobStore(cluster.replicas["replica-1"].paths.blob_directory)
        blobs.delete_blob(records.get_update_key((await cluster.admin.get_manifest(5)).receipts[0]))
        with pytest.raises(UnavailableError, match="incomplete: the updates of version 5 "):
            await run_command("audit")


async def test_a_corrupt_history_replaces_no_backup(start_training, tmp_path):
    async with start_training(replica_count=1) as cluster:
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
        expected = (tmp_path / "backup/metadata.msgpack").read_bytes()
        dump = await cluster.admin.dump_metadata()
        result = OfflineArchive(dump, []).results[1]
        damaged = replace(result, version=replace(result.version, model_hash="0" * 64))

        class DamagedClient(AdminClient):
            async def dump_metadata(self):
                return MetadataDump(entries=dump.entries | records.encode_result(damaged))

        async with DamagedClient(cluster.admin_directory) as client:
            with pytest.raises(VerificationError, match="signature of version 1"):
                await create_backup(client, tmp_path / "backup")
    assert (tmp_path / "backup/metadata.msgpack").read_bytes() == expected
