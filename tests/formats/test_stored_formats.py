"""What any release has stored must open. If a test fails, see "Changing a format" in CONTRIBUTING.md."""

import json
import tarfile

import pytest

import mtfed
from mtfed.admin import rotation
from mtfed.admin.audit import audit_federation
from mtfed.admin.backup import create_backup, open_backup
from mtfed.admin.client import AdminClient
from mtfed.admin.export import export_version
from mtfed.admin.restore import restore_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.data.rules.selection import PREVIOUS_RELEASE_RULES
from mtfed.model.inference.export import load_export
from mtfed.protocol.base import decode, encode
from mtfed.protocol.cluster import Service
from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.protocol.listings import extract_validation
from mtfed.protocol.manifest import MANIFEST_VERSION
from mtfed.protocol.rounds import PLAN_VERSION
from mtfed.site.commands.audit import audit_site
from mtfed.site.commands.enrollment import enroll_site, read_invitation
from mtfed.site.configuration import NetworkSettings, Policy
from mtfed.storage.records import METADATA_VERSION
from tests.admin.commands import read_json
from tests.formats.sample import (
    ENCODER,
    SAMPLE_DIRECTORY,
    list_sites,
    move_replica,
    run_in_background,
    train_sites,
    update_site_configuration,
)
from tests.site.federation import list_installations


@pytest.fixture(params=sorted(SAMPLE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def sample_path(request):
    return request.param


@pytest.fixture
def release(sample_path):
    return tuple(map(int, sample_path.name.split(".")[:3]))


@pytest.fixture
def sample(sample_path, tmp_path):
    with tarfile.open(sample_path) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


@pytest.fixture
def version(sample):
    return json.loads((sample / "export" / "export.json").read_bytes())["version"]


async def test_a_backup_passes_the_audit_and_its_last_version_is_recomputed(sample, version):
    report = await audit_federation(open_backup(sample / "backup"))
    plan = decode(next((sample / "backup").rglob("plan/*")).read_bytes(), dict)
    expected_versions = () if plan["format_version"] < PLAN_VERSION else (version,)
    assert (report.violations, report.recomputed_versions) == ((), expected_versions)
    assert (report.rebuilt_version_count, report.refused_round_count) == (version + 1, 1)


async def test_a_backup_is_restored_with_the_later_revocation(sample, address, version):
    await restore_cluster(
        open_backup(sample / "backup"), sample / "admin", sample / "new", addresses=[address]
    )
    async with (
        run_in_background(run_replica(sample / "new" / "replica")),
        AdminClient(sample / "admin", timeout_seconds=120) as admin,
    ):
        status = await admin.get_status()
    assert (status.epoch, status.latest.version) == (2, version)
    assert [site.site_id for site in status.sites if site.state == "revoked"] == ["revoked"]


async def test_the_sites_follow_a_rotation_of_every_credential_while_they_were_offline(
    sample, address, version
):
    move_replica(sample, address)
    sites = list_sites(sample)
    for site in sites:
        update_site_configuration(
            site, network=NetworkSettings(proxy="", urls=(address.get_url(Service.API),))
        )
    async with run_in_background(run_replica(sample / "replica")):
        for rotate_credential in 2 * (
            rotation.rotate_authority,
            rotation.rotate_signing_key,
            rotation.rotate_token,
        ):
            await rotate_credential(sample / "admin")
        async with AdminClient(sample / "admin") as admin:
            await train_sites(sample, admin, version + 1)
            assert (await audit_federation(admin)).violations == ()
        for site in sites:
            assert site.read_trust().record.generation == 6
            assert len((await audit_site(site.directory)).included_versions) == version + 1


async def test_a_replica_and_its_sites_continue_from_their_directories(sample, address, version):
    move_replica(sample, address)
    network = NetworkSettings(proxy="", urls=(address.get_url(Service.API),))
    sites = list_sites(sample)
    for site in sites:
        update_site_configuration(site, network=network)
    async with (
        run_in_background(run_replica(sample / "replica")),
        AdminClient(sample / "admin", timeout_seconds=120) as admin,
    ):
        await admin.request_retraining()
        await train_sites(sample, admin, version + 1)
        manifest = await admin.get_manifest()
        assert (manifest.format_version, manifest.is_optimizer_reset) == (MANIFEST_VERSION, False)
        await create_backup(admin, sample / "new-backup")
        assert open_backup(sample / "new-backup").federation.format_version == METADATA_VERSION
        assert (manifest.settings.aggregation.learning_rate, manifest.settings.codec.uplink_bits) == (1, None)
        assert (await audit_federation(admin)).violations == ()
        for site in sites:
            assert [record.source for record in list_installations(site)[-2:]] == ["disk", "step"]
            report = await audit_site(site.directory)
            assert (len(report.included_versions), report.discrepancies) == (version + 1, ())
        await enroll_site(
            read_invitation(sample / "invitation.json"),
            state_directory=sample / "invited",
            data_directory=sample / "data",
            policy=Policy(permitted_encoder=ENCODER),
            network=network,
        )


async def test_a_backup_is_listed(sample, version):
    source = ("--backup", sample / "backup")
    assert len(await read_json("versions", *source)) == version + 1
    assert len(await read_json("versions", "--site", "alpha", *source)) == version


def test_the_site_means_of_release_0_1_0_are_listed_under_the_parent_version():
    metric = {"site_count": 3, "mean": 0.8, "percentile_10": 0.7, "percentile_90": 0.9}
    heads = {"death": {"auprc": metric, "auroc": metric}, "stay": {"r2": metric}, "rare": {}}
    validation = extract_validation(
        encode({"version": 7, "heads": {task: {"metrics": metrics} for task, metrics in heads.items()}})
    )
    scores = {task: (summary.auroc, summary.r2) for task, summary in validation.tasks.items()}
    assert (validation.version, scores) == (6, {"death": (0.8, None), "stay": (None, 0.8)})


def test_an_export_selects_the_reading_of_its_release(sample, release):
    assert load_export(sample / "export").rules == (PREVIOUS_RELEASE_RULES if release < (0, 5) else None)


def test_an_export_gives_the_same_predictions(sample):
    predictions = mtfed.load_model(sample / "export", permitted_encoder=ENCODER).predict(sample / "data")
    expected = json.loads((sample / "predictions.json").read_bytes())
    assert predictions["prediction"].to_list() == pytest.approx(expected, abs=1e-5)


async def test_a_version_is_exported_again_with_its_signed_manifest_hash(sample, version):
    await export_version(open_backup(sample / "backup"), version, output_directory=sample / "again")
    old, new = (json.loads((sample / name / "export.json").read_bytes()) for name in ("export", "again"))
    assert new["manifest_hash"] == old["manifest_hash"]


def test_a_federation_file_is_read(sample):
    assert read_toml(sample / "federation.toml", FederationConfiguration).model.encoder == ENCODER
