"""The migrations that any release has stored must open. See "Changing a format" in CONTRIBUTING.md."""

import tarfile

import pytest

from mtfed.admin.audit import audit_federation
from mtfed.admin.backup import open_backup
from mtfed.admin.client import AdminClient
from mtfed.admin.restore import restore_cluster
from mtfed.codec import hash_model
from mtfed.coordinator.replica import run_replica
from mtfed.model.inference.export import load_export
from mtfed.protocol.cluster import ReplicaAddress
from mtfed.simulation.ports import HOST, reserve_ports
from tests.formats.migration_sample import MIGRATION_SAMPLE_DIRECTORY, MIGRATION_VERSIONS
from tests.formats.sample import SAMPLE_DIRECTORY, run_in_background
from tests.site.federation import CODES

FILE_NAMES = sorted({path.name for path in SAMPLE_DIRECTORY.iterdir()} - {"0.1.0.tar.xz"})
"""Release 0.1.0 had no migrations."""


@pytest.mark.parametrize("file_name", FILE_NAMES)
async def test_a_history_with_migrations_is_rebuilt_and_restored(file_name, tmp_path):
    with tarfile.open(MIGRATION_SAMPLE_DIRECTORY / file_name) as archive:
        archive.extractall(tmp_path, filter="data")
    backup = open_backup(tmp_path / "backup")
    report = await audit_federation(backup)
    assert (report.violations, report.rebuilt_version_count) == ((), MIGRATION_VERSIONS[-1] + 1)
    manifests = [await backup.read_manifest(record) for record in backup.versions]
    assert tuple(manifest.version for manifest in manifests if manifest.is_migration) == MIGRATION_VERSIONS
    assert hash_model(load_export(tmp_path / "export").model) == manifests[-1].model_hash
    with reserve_ports() as port:
        address = ReplicaAddress(name="replica", host=HOST, port=port)
        await restore_cluster(backup, tmp_path / "admin", tmp_path / "new", addresses=[address])
        async with (
            run_in_background(run_replica(tmp_path / "new" / "replica")),
            AdminClient(tmp_path / "admin", timeout_seconds=120) as admin,
        ):
            assert await admin.find_best_versions() == await backup.find_best_versions()
            definition = await admin.read_definition(await admin.get_manifest())
            assert [feature.code for feature in definition.features] == list(CODES[1:])
