"""A revoked site audits its updates from the manifests that the administrator exports."""

import json

import pytest
from msgspec.structs import replace

from mtfed.admin.manifest_export import export_manifests
from mtfed.protocol.base import encode
from mtfed.protocol.errors import ConfigurationError, RequestError, VerificationError
from mtfed.site.commands.audit import audit_site
from mtfed.storage.manifest_export import ManifestExport
from tests.admin.commands import run_command
from tests.site.test_privacy_budget import run_until_version


@pytest.fixture
async def federation(start_federation):
    """Its site `alpha` is in versions 1 to 3, and is revoked."""
    federation = await start_federation()
    federation.site = await federation.enroll_site()
    await run_until_version(federation, federation.site, 3)
    await federation.admin.revoke_site("alpha")
    return federation


async def test_a_revoked_site_audits_its_earlier_updates(federation, tmp_path):
    site, directory = federation.site, tmp_path / "manifests"
    with pytest.raises(RequestError, match="is revoked"):
        await audit_site(site.directory)
    options = ("--admin-directory", next(federation.directory.rglob("admin.toml")).parent)
    await run_command("coordinator", "rotate-signing-key", *options)
    output = await run_command("admin", "export-manifests", "--output-directory", directory, *options)
    assert "versions 1 to 3" in output
    arguments = ("site", "audit", "--state-directory", site.directory, "--manifest-directory", directory)
    report = json.loads(await run_command(*arguments, "--json"))
    assert (report["included_versions"], report["discrepancies"]) == ([1, 2, 3], [])

    log_path = site.directory / "egress.jsonl"
    digest = (await federation.admin.get_manifest(2)).receipts[0].digest
    log_path.write_text("".join(line for line in log_path.read_text().splitlines(True) if digest not in line))
    (discrepancy,) = (await audit_site(site.directory, manifest_directory=directory)).discrepancies
    assert discrepancy.startswith(f"version 2 lists update {digest}, which is not in the egress log")


async def test_an_export_that_was_changed_or_is_incomplete_is_refused(federation, tmp_path):
    async def audit_export():
        await audit_site(federation.site.directory, manifest_directory=export.directory)

    export = ManifestExport(tmp_path / "manifests")
    with pytest.raises(ConfigurationError, match=r"index\.msgpack is missing"):
        await audit_export()
    await export_manifests(federation.admin, export.directory)
    with pytest.raises(ConfigurationError, match="is not empty"):
        await export_manifests(federation.admin, export.directory)
    first, second, third = (index := export.read_index()).records
    export.get_manifest_path(second).write_bytes(export.get_manifest_path(first).read_bytes())
    for records, message in (
        ((first, second, third), "not the signed manifest of version 2"),
        ((first, replace(second, manifest_hash=first.manifest_hash), third), "signature of version 2"),
        ((first, third), "does not list consecutive versions"),
    ):
        export.index_path.write_bytes(encode(replace(index, records=records)))
        with pytest.raises(VerificationError, match=message):
            await audit_export()
