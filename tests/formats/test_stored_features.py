"""What the optional features of any release have stored must open, and stay usable."""

import contextlib
import json
import tarfile
from pathlib import Path

import msgspec
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import mtfed
from mtfed.admin.audit import audit_federation
from mtfed.admin.backup import open_backup
from mtfed.admin.client import AdminClient
from mtfed.admin.restore import restore_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.model.inference.export import load_export
from mtfed.protocol.cluster import Service
from mtfed.protocol.errors import StaleHeadWarning
from mtfed.reporting.model_card import ModelCard
from mtfed.site.configuration import NetworkSettings
from mtfed.site.privacy_ledger import LedgerFile
from mtfed.site.state import SiteState
from tests.admin.commands import read_json, run_command
from tests.formats.feature_sample import (
    ERASED_SUBJECT,
    EXPORT_NAMES,
    FEATURE_SAMPLE_DIRECTORY,
    REPORTS,
    TASKS,
    import_patients,
    predict_rows,
    read_report,
)
from tests.formats.sample import (
    ENCODER,
    list_sites,
    move_replica,
    run_in_background,
    train_sites,
    update_site_configuration,
)
from tests.support.exports import create_patients


@pytest.fixture(autouse=True, params=sorted(FEATURE_SAMPLE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def sample(request, tmp_path, monkeypatch):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)
    return tmp_path


def flatten_json(value, prefix=""):
    if not isinstance(value, dict | list):
        return {prefix: value}
    items = value.items() if isinstance(value, dict) else enumerate(value)
    return {path: leaf for key, item in items for path, leaf in flatten_json(item, f"{prefix}/{key}").items()}


async def assert_stored_reports():
    """A later release may add keys, and a restore adds an entry to the history."""
    for name, command in REPORTS.items():
        expected = flatten_json(json.loads(Path(f"{name}.json").read_bytes()))
        actual = flatten_json(json.loads(await read_report(command)))
        if name == "evaluation":
            msgspec.json.decode(Path(f"{name}.json").read_bytes(), type=ModelCard)
            expected["/format_version"] = 2
        assert {key: actual[key] for key in expected} == pytest.approx(expected, abs=1e-4)


def read_labels(directory):
    return [pl.read_parquet(f"{directory}/labels/{task}/*.parquet").sort(pl.all()).rows() for task in TASKS]


def read_spent_cost():
    return LedgerFile(SiteState(Path("budget")).ledger_path).read_record().spent_cost


async def test_a_backup_passes_the_audit_and_is_restored_with_its_records(sample, address):
    backup = open_backup(sample / "backup")
    report = await audit_federation(backup)
    assert (report.violations, report.rebuilt_version_count) == ((), len(backup.versions))
    assert sum([bool((await backup.read_manifest(record)).is_forgetting) for record in backup.versions]) == 1
    await restore_cluster(backup, sample / "admin", sample / "new", addresses=[address])
    async with run_in_background(run_replica(sample / "new" / "replica")):
        await assert_stored_reports()


async def test_a_challenger_and_a_privacy_budget_continue(sample, address):
    move_replica(sample, address)
    for site in list_sites(sample):
        update_site_configuration(
            site, network=NetworkSettings(proxy="", urls=(address.get_url(Service.API),))
        )
    spent_cost = read_spent_cost()
    async with (
        run_in_background(run_replica(sample / "replica")),
        AdminClient(sample / "admin", timeout_seconds=120) as admin,
    ):
        before = await admin.get_status()
        await assert_stored_reports()
        (sample / "admin-li-wei/admin.toml").write_bytes((sample / "admin/admin.toml").read_bytes())
        await run_command("admin", "untag", "clinical", "--admin-directory", "admin-li-wei")
        await train_sites(sample, admin, before.latest.version + 1, encoder_quorum=len(list_sites(sample)))
        cycle, manifest = (await admin.get_status()).cycle, await admin.get_manifest()
        assert (cycle.challenger, cycle.base_version) == ("training", before.cycle.base_version)
        assert (manifest.is_optimizer_reset, manifest.stale_tasks) == (False, ())
        assert len(manifest.receipts) == len(list_sites(sample))
        assert (await audit_federation(admin, first_version=before.latest.version)).violations == ()
    assert read_spent_cost() > spent_cost > 0


@pytest.mark.parametrize("name", EXPORT_NAMES)
def test_an_export_gives_the_same_predictions(name):
    """The noise of a sample's privacy budget can leave a head stale, of which each prediction must warn."""
    has_stale_head = bool(mtfed.load_model(name, permitted_encoder=ENCODER).stale_tasks)
    with pytest.warns(StaleHeadWarning) if has_stale_head else contextlib.nullcontext():
        predictions = predict_rows(name)
    assert_frame_equal(predictions, pl.read_parquet(f"{name}.parquet"), abs_tol=1e-4)


def test_an_approval_names_its_export():
    (directory,) = Path("alpha/serving").glob("approved-*")
    assert load_export(directory).model_hash == load_export(Path("site-export")).model_hash


async def test_a_revoked_site_audits_its_updates_with_exported_manifests():
    options = ("--state-directory", "revoked/forgotten", "--manifest-directory", "manifests")
    report = await read_json("site", "audit", *options)
    assert report["included_versions"] and not report["discrepancies"]


@pytest.mark.parametrize(("source_format", "seed"), [("omop", 1), ("fhir", 2)])
async def test_a_repeated_export_changes_no_event_and_no_label(source_format, seed):
    """The export includes the erased subject."""
    labels, event_count = read_labels(source_format), pl.read_parquet(f"{source_format}/data").height
    await import_patients(source_format, source_format, create_patients(200, seed))
    assert (read_labels(source_format), pl.read_parquet(f"{source_format}/data").height) == (
        labels,
        event_count,
    )


async def test_a_stored_batch_is_undone():
    await run_command("data", "undo", "omop")
    expected = {patient.identifier for patient in create_patients(180, seed=1)} - {int(ERASED_SUBJECT)}
    assert set(pl.read_parquet("omop/data")["subject_id"]) == expected
    assert set(pl.read_parquet("omop/labels/mortality/*.parquet")["subject_id"]) == expected
