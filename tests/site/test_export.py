"""`mtfed site export`, against the administrator's export of the same version."""

import asyncio
import shutil
from datetime import datetime

import numpy as np
import pytest
from aiohttp import web

import mtfed
from mtfed.admin.export import export_version
from mtfed.data.rules.records import DataRules, StatedRules, write_rules
from mtfed.protocol.errors import ConfigurationError, DataError, UnavailableError, VerificationError
from mtfed.site.configuration import Policy
from mtfed.site.versions.retained import RetainedVersion, list_retained_versions
from tests.data.samples import NOW, create_labels, write_meds
from tests.site.federation import (
    change_artifacts,
    list_installations,
    wait_for_installation,
    wait_until,
    write_labels,
)
from tests.support.commands import invoke_successfully


async def wait_for_retention(state, kind, version):
    await wait_until(RetainedVersion(state, kind, 1, version).read_record)


async def check_export(federation, state, *, tag=None, offline=False):
    """Export at the site, compare the files with the administrator's, and return the version."""
    actual, expected = federation.directory / "actual", federation.directory / "expected"
    version = await asyncio.to_thread(
        mtfed.export_site_version, state.directory, actual, tag=tag, shared=True, offline=offline
    )
    await export_version(federation.admin, version, output_directory=expected)
    assert {path.name: path.read_bytes() for path in actual.iterdir()} == {
        path.name: path.read_bytes() for path in expected.iterdir()
    }
    return version


async def test_a_site_exports_while_it_trains(start_federation):
    federation = await start_federation(last_version=10_000)
    state = await federation.enroll_site()
    with pytest.raises(ConfigurationError, match="no version yet"):
        await check_export(federation, state)
    federation.start_site(state)
    version = 0
    for _ in range(3):
        await wait_for_installation(state, version + 1)
        previous_version, version = version, await check_export(federation, state)
        assert version > previous_version
    assert len(list((state.retained_directory / "installed").iterdir())) <= 2


async def test_the_default_export_adapts_the_allowed_heads_and_says_so(start_federation, tmp_path):
    federation = await start_federation(minimum_site_count=2, encoder_quorum=2)
    state = await federation.enroll_site(policy=Policy(allowed_tasks=("sepsis",)))
    for site in (state, await federation.enroll_site("beta")):
        federation.start_site(site)
    await wait_for_retention(state, "installed", 1)
    await federation.stop_site(state)
    write_labels(tmp_path / "alpha-data", "sepsis", 300, positive_interval=10)
    files = {path: path.read_bytes() for path in state.directory.rglob("*") if path.is_file()}

    directory = tmp_path / "actual"
    arguments = ("site", "export", "--state-directory", state.directory, "--output-directory", directory)
    result = await asyncio.to_thread(invoke_successfully, *arguments)
    assert "adapted to this site's data: sepsis." in result.stdout
    assert "patient data" in (directory / "PRIVACY.txt").read_text()
    adapted = mtfed.load_model(directory)
    assert adapted.model_hash in result.stdout and adapted.export.manifest.model_hash not in result.stdout
    predictions = adapted.predict(tmp_path / "alpha-data", tasks=["sepsis"])
    assert predictions["prediction"].mean() == pytest.approx(0.1, abs=0.02)
    assert files == {path: path.read_bytes() for path in state.directory.rglob("*") if path.is_file()}

    shutil.rmtree(tmp_path / "alpha-data")
    with pytest.raises(DataError, match="--shared reads no data"):
        await asyncio.to_thread(invoke_successfully, *arguments)
    await check_export(federation, state)  # It also removes the adapted export's additional files.
    shared_heads = mtfed.load_model(directory).export.model.heads
    assert np.array_equal(adapted.export.model.heads["mortality"], shared_heads["mortality"])


async def test_a_missing_manifest_delays_no_round_and_leaves_the_previous_version(start_federation, tmp_path):
    federation = await start_federation()
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_retention(state, "installed", 1)

    async def refuse_manifests(exchange, forward):
        if exchange.path.endswith("manifest"):
            return web.Response(status=503)
        return change_artifacts(exchange, await forward(), header=b"")

    federation.proxy.intercept = refuse_manifests
    await federation.apply_settings(last_version=3)
    await wait_for_installation(state, 3)
    await federation.stop_site(state)
    log = (state.directory / "egress.jsonl").read_bytes()
    arguments = (
        "site",
        "export",
        "--state-directory",
        state.directory,
        "--output-directory",
        tmp_path / "model",
    )
    result = await asyncio.to_thread(invoke_successfully, *arguments)
    assert "Wrote version 1" in result.stdout and "installed version 3" in result.stderr
    assert (state.directory / "egress.jsonl").read_bytes() == log


@pytest.mark.parametrize("file_name", ["snapshot", "manifest.msgpack"])
async def test_a_corrupt_file_is_refused_and_replaced_at_the_next_start(start_federation, file_name):
    federation = await start_federation()
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_retention(state, "installed", 1)
    await federation.stop_site(state)
    retained = RetainedVersion(state, "installed", 1, 1)
    record, path = retained.read_record(), retained.directory / file_name
    path.write_bytes(path.read_bytes()[::-1])
    with pytest.raises(VerificationError, match=file_name):
        await check_export(federation, state)
    federation.start_site(state)
    await wait_until(lambda: retained.matches_record(record))
    assert await check_export(federation, state) == 1


@pytest.mark.usefixtures("endless_cycle")
async def test_a_site_rebuilds_tagged_versions_without_delaying_its_rounds(start_federation):
    federation = await start_federation(last_version=20)
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_installation(state, 20)
    for tag, version in (("clinical", 3), ("newest", 20)):
        await federation.admin.set_tag(tag, version)
        await wait_for_retention(state, "tagged", version)
        assert await check_export(federation, state, tag=tag) == version

    is_requested, is_released = asyncio.Event(), asyncio.Event()

    async def block_old_step(exchange, forward):
        if exchange.path.endswith("/10/step"):
            is_requested.set()
            await is_released.wait()
        return await forward()

    federation.proxy.intercept = block_old_step
    await federation.admin.delete_tag("clinical")
    await federation.admin.set_tag("clinical", 12)
    await wait_until(is_requested.is_set)
    await federation.apply_settings(last_version=23)
    await wait_for_installation(state, 23)
    with pytest.raises(UnavailableError, match="version 12"):
        await check_export(federation, state, tag="clinical")
    is_released.set()
    await wait_for_retention(state, "tagged", 12)
    await wait_until(lambda: len(list_retained_versions(state, "tagged", 1)) == 2)
    assert [item.read_record().version for item in list_retained_versions(state, "tagged", 1)] == [20, 12]

    await federation.stop_site(state)
    assert [await check_export(federation, state, tag=tag) for tag in ("clinical", "newest", None)] == [
        12,
        20,
        23,
    ]
    assert [record.version for record in list_installations(state)] == list(range(24))
    with pytest.raises(ConfigurationError, match="its tags are: clinical, newest"):
        await check_export(federation, state, tag="absent")


async def test_a_stopped_or_revoked_site_exports_no_obsolete_tag(start_federation):
    federation = await start_federation(last_version=3)
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_retention(state, "installed", 3)
    await federation.admin.set_tag("clinical", 1)
    await wait_for_retention(state, "tagged", 1)
    await federation.stop_site(state)

    await federation.admin.set_tag("clinical", 2, allows_move=True)
    with pytest.raises(UnavailableError, match="version 2, which tag 'clinical' names"):
        await check_export(federation, state, tag="clinical")
    await federation.admin.set_tag("clinical", 3, allows_move=True)
    assert await check_export(federation, state, tag="clinical") == 3
    await federation.admin.delete_tag("clinical")
    with pytest.raises(ConfigurationError, match="no tag 'clinical'"):
        await check_export(federation, state, tag="clinical")
    await federation.admin.revoke_site("alpha")
    with pytest.raises(UnavailableError, match=r"is revoked.*--offline"):
        await check_export(federation, state, tag="clinical")
    assert await check_export(federation, state, tag="clinical", offline=True) == 1


@pytest.mark.usefixtures("endless_cycle")
async def test_a_new_site_fetches_an_old_tag_from_a_snapshot_in_segments(start_federation):
    federation = await start_federation(last_version=66)
    federation.start_site(await federation.enroll_site())
    await federation.wait_for_version(66)
    state = await federation.enroll_site("beta")
    federation.start_site(state)
    await wait_for_retention(state, "installed", 66)  # Until then, the tag could start from its version 64.
    await federation.admin.set_tag("clinical", 65)
    await wait_for_retention(state, "tagged", 65)
    assert await check_export(federation, state, tag="clinical") == 65
    ranges = [
        item.headers.get("Range") for item in federation.proxy.exchanges if item.path.endswith("/64/snapshot")
    ]
    assert "bytes=0-131072" in ranges


async def test_an_export_reads_one_patient_by_the_sites_rules(start_federation, tmp_path):
    federation = await start_federation()
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_retention(state, "installed", 1)
    await federation.stop_site(state)
    spec = state.read_definition().features[0]
    events = [(1, datetime(2024, 5, 30, 9, 10), spec.code, 0.0), (1, datetime(2024, 6, 1), spec.code, 2.0)]
    patient = write_meds(tmp_path / "patient", events, {"sepsis": create_labels([(1, NOW, True)])})

    def predict_risk():
        mtfed.export_site_version(state.directory, tmp_path / "model")
        return mtfed.load_model(tmp_path / "model").predict(patient, tasks=["sepsis"])["prediction"].item()

    without_midnight = await asyncio.to_thread(predict_risk)
    write_rules(state.rules_path, DataRules(stated=StatedRules(time_codes=(spec.code,))))
    assert abs(await asyncio.to_thread(predict_risk) - without_midnight) > 1e-4
    (tmp_path / "model/rules.toml").write_text("")
    with pytest.raises(VerificationError, match=r"rules\.toml"):
        mtfed.load_model(tmp_path / "model")
