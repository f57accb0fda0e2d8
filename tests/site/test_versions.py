"""Catch-up, verification and the state that survives a crash."""

import asyncio
import math
import signal
import subprocess
import sys

import msgspec
import pytest
from aiohttp import web

from mtfed.codec import hash_model, serialize_model
from mtfed.protocol import site_api
from mtfed.protocol.base import decode, encode
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.endpoint import ErrorResponse
from mtfed.protocol.errors import ConfigurationError, ErrorCode, VerificationError
from mtfed.runtime.failpoints import Failpoint
from mtfed.site.activity import read_activity
from mtfed.site.commands.audit import audit_site
from mtfed.site.commands.snapshot_import import import_snapshot
from mtfed.site.configuration import NetworkSettings
from mtfed.site.egress_log import read_records
from mtfed.site.loop import run_site
from mtfed.site.records import UpdateRecord
from mtfed.site.versions.catch_up import STEP_OVERHEAD_SIZE, choose_snapshot
from mtfed.site.versions.store import VersionStore, read_installed_version
from mtfed.storage.blobs import get_blob_path
from mtfed.storage.records import get_snapshot_key
from tests.site.encoders import MEDIUM_ENCODER
from tests.site.federation import get_site_status, list_installations, wait_for_installation, wait_until
from tests.site.inspecting_proxy import TruncatedResponse
from tests.support.records import create_version_record

DIRECT = NetworkSettings(proxy="")
SITE_STEPS = [step for step in Failpoint if step.startswith("site.")]
CRASHING_SITE = """
import asyncio, os, pathlib, signal, sys
import mtfed.model.training.trainer
from mtfed.runtime.failpoints import install_hook
from mtfed.site.loop import run_site

for crash_round, crash_step in enumerate(sys.argv[2:], start=1):
    if os.fork() == 0:
        def crash(step, round_number):
            if step == crash_step and round_number >= crash_round:
                os.kill(os.getpid(), signal.SIGKILL)
        install_hook(crash)
        asyncio.run(run_site(pathlib.Path(sys.argv[1])))
    print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
"""

pytestmark = pytest.mark.usefixtures("endless_cycle")


def create_records(first_version, last_version, step_size):
    return [
        create_version_record(version, step_size=step_size)
        for version in range(first_version, last_version + 1)
    ]


@pytest.mark.parametrize(
    ("base_version", "snapshot_kilobytes", "expected"),
    [
        (94, {96: 160}, None),
        (43, {96: 160, 80: 160}, None),
        (42, {96: 160, 80: 160}, 96),
        (0, {96: 160, 80: 100}, 80),
        (None, {96: 160, 0: 160}, 96),
    ],
)
def test_catch_up_takes_the_route_with_the_fewest_bytes(base_version, snapshot_kilobytes, expected):
    snapshot_costs = {version: 1000 * size for version, size in snapshot_kilobytes.items()}
    records = create_records(1, 100, 3000 - STEP_OVERHEAD_SIZE)
    assert choose_snapshot(base_version, snapshot_costs, records) == expected


@pytest.mark.parametrize(
    ("early_step_size", "late_step_size", "expected"), [(100, 400_000, None), (400_000, 100, 992)]
)
def test_the_latest_steps_do_not_stand_for_the_earlier_ones(early_step_size, late_step_size, expected):
    records = create_records(1, 900, early_step_size) + create_records(901, 1000, late_step_size)
    assert choose_snapshot(0, {992: 160_000_000}, records) == expected


async def test_a_site_that_is_killed_at_each_step_delivers_each_update_once(start_federation):
    last_version = len(SITE_STEPS) + 1
    federation = await start_federation(last_version=last_version)
    site = await federation.enroll_site()
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", CRASHING_SITE, site.directory, *SITE_STEPS, stdout=subprocess.PIPE
    )
    output, _ = await process.communicate()
    assert output.split() == [str(-signal.SIGKILL).encode()] * len(SITE_STEPS)
    federation.start_site(site)
    await wait_for_installation(site, last_version)

    versions = [record.version for record in list_installations(site)]
    assert versions == sorted(versions)
    updates = [record for record in read_records(site.directory) if isinstance(record, UpdateRecord)]
    assert [update.round_number for update in updates] == list(range(1, last_version + 1))
    report = await audit_site(site.directory)
    assert (report.included_versions, report.discrepancies) == (tuple(range(1, last_version + 1)), ())


async def test_a_slow_download_that_overlaps_commits_and_cleanup_gives_one_whole_version(
    start_federation, monkeypatch
):
    federation = await start_federation(codec={"downlink_bits": 32}, last_version=17)
    federation.start_site(await federation.enroll_site("alpha", network=DIRECT))
    await federation.wait_for_version(17)

    snapshot_key = get_snapshot_key(await federation.admin.get_version(16))
    snapshot_path = get_blob_path(ReplicaPaths(federation.directory / "replica").blob_directory, snapshot_key)
    await wait_until(snapshot_path.exists)
    resume_statuses, installed_hashes = [], []
    install = VersionStore.install_version

    async def record_installation(store, record, model, source):
        installed_hashes.append((hash_model(model), record.model_hash))
        await install(store, record, model, source)

    async def stall_first_snapshot(exchange, forward):
        """Deliver half of it, and hold every attempt to resume until the replica has deleted it."""
        if not exchange.path.endswith("/16/snapshot"):
            return await forward()
        if "Range" in exchange.headers:
            await federation.apply_settings(last_version=50)
            await federation.wait_for_version(50)
            await wait_until(lambda: not snapshot_path.exists())
            response = await forward()
            resume_statuses.append(response.status)
            return response
        response = await forward()
        return TruncatedResponse(response, len(response.body) // 2)

    monkeypatch.setattr(VersionStore, "install_version", record_installation)
    federation.proxy.intercept = stall_first_snapshot
    late = await federation.enroll_site("beta", tasks=())
    federation.start_site(late)
    await wait_for_installation(late, 50)

    records = await federation.admin.list_versions(0, 51)
    installations = list_installations(late)
    assert set(resume_statuses) == {404}
    assert all(actual == expected for actual, expected in installed_hashes)
    assert installations[0].source == "snapshot" and len(installations) < 10
    assert all(record.model_hash == records[record.version].model_hash for record in installations)
    await federation.stop_site(late)
    (stored,) = (late.model_directory / "snapshot").iterdir()
    assert stored.read_bytes() == serialize_model(await federation.admin.fetch_model(50))


@pytest.mark.parametrize(("interval_seconds", "first_version"), [(-math.inf, 1), (math.inf, 21)])
async def test_a_site_that_is_far_behind_follows_the_steps_if_no_snapshot_is_served(
    interval_seconds, first_version, start_federation, monkeypatch
):
    monkeypatch.setattr("mtfed.site.versions.catch_up._INSTALLATION_INTERVAL_SECONDS", interval_seconds)
    federation = await start_federation(codec={"downlink_bits": 32}, last_version=36)
    federation.start_site(await federation.enroll_site("alpha", network=DIRECT))
    await federation.wait_for_version(36)

    async def withhold_snapshots(exchange, forward):
        if not exchange.path.endswith("/snapshot"):
            return await forward()
        return web.Response(status=404, body=encode(ErrorResponse(code=ErrorCode.NOT_FOUND, message="")))

    federation.proxy.intercept = withhold_snapshots
    late = await federation.enroll_site("beta", registers_tasks=True)
    federation.start_site(late)
    await wait_for_installation(late, 36)
    installations = list_installations(late)
    assert [record.source for record in installations] == ["seed"] + ["step"] * (len(installations) - 1)
    versions = await federation.admin.list_versions(0, 37)
    assert [(record.version, record.model_hash) for record in installations] == [
        (record.version, record.model_hash) for record in (versions[0], *versions[first_version:])
    ]
    steps = [exchange.path for exchange in federation.proxy.exchanges if exchange.path.endswith("/step")]
    assert sorted(steps) == sorted(f"/v1/site/versions/{version}/step" for version in range(1, 37))


async def test_a_corrupt_local_model_is_fetched_again_without_going_backwards(start_federation):
    federation = await start_federation(last_version=3)
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_installation(site, 3)
    await federation.stop_site(site)
    for path in (site.model_directory / "snapshot").iterdir():
        path.write_bytes(path.read_bytes()[::-1])

    await federation.apply_settings(last_version=4)
    federation.start_site(site)
    await wait_for_installation(site, 4)
    assert [record.version for record in list_installations(site)] == [0, 1, 2, 3, 3, 4]


@pytest.mark.parametrize("fault", ["rollback", "forgery"])
async def test_an_older_or_unsigned_version_is_never_installed(start_federation, fault):
    federation = await start_federation(last_version=2)
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_installation(site, 2)
    await federation.stop_site(site)
    (older,) = await federation.admin.list_versions(1, 1)
    announced = older if fault == "rollback" else msgspec.structs.replace(older, version=3)

    async def replace_latest(exchange, forward):
        if exchange.path != site_api.POLL.path:
            return await forward()
        response = await forward()
        poll = decode(response.body, site_api.PollResponse)
        response.body = encode(msgspec.structs.replace(poll, latest=announced))
        return response

    federation.proxy.intercept = replace_latest
    federation.start_site(site)
    blocking_error = await wait_until(lambda: read_activity(site).blocking_error)
    assert ("has installed version 2" if fault == "rollback" else "signature of version 3") in blocking_error
    assert read_installed_version(site, 1).record.version == 2


async def test_the_last_version_at_which_a_head_was_fresh_is_kept_while_it_is_stale(start_federation):
    federation = await start_federation(last_version=2)
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_installation(site, 2)
    tasks = (await federation.admin.get_status()).settings.tasks

    def list_stored_versions():
        return sorted(int(path.name.split("-")[0]) for path in (site.model_directory / "snapshot").iterdir())

    unreachable_quorum = msgspec.structs.replace(tasks["sepsis"], quorum=2)
    await federation.apply_settings(tasks=tasks | {"sepsis": unreachable_quorum}, last_version=5)
    await wait_until(lambda: list_stored_versions() == [2, 5])
    assert read_installed_version(site, 1).anchor_versions == {"sepsis": 2}
    assert (await federation.admin.get_manifest(5)).heads["sepsis"].changed_version == 2

    await federation.apply_settings(tasks=tasks, last_version=6)
    await wait_until(lambda: list_stored_versions() == [6])


async def test_an_imported_snapshot_replaces_the_download(start_federation, tmp_path):
    federation = await start_federation(encoder=MEDIUM_ENCODER, last_version=3)
    federation.start_site(await federation.enroll_site("alpha", network=DIRECT))
    await federation.wait_for_version(3)
    site = await federation.enroll_site("beta", registers_tasks=True)
    snapshot = serialize_model(await federation.admin.fetch_model(2))

    (tmp_path / "carried.snapshot").write_bytes(snapshot[:-1])
    with pytest.raises(VerificationError, match="no version of federation"):
        await import_snapshot(site.directory, tmp_path / "carried.snapshot")
    (tmp_path / "carried.snapshot").write_bytes(snapshot)
    assert (await import_snapshot(site.directory, tmp_path / "carried.snapshot")).version == 2
    federation.start_site(site)
    await wait_for_installation(site, 3)

    downloads = [exchange.path for exchange in federation.proxy.exchanges if "/versions/" in exchange.path]
    assert [path for path in downloads if not path.endswith("/manifest")] == ["/v1/site/versions/3/step"]
    assert len(downloads) == len(set(downloads))
    assert all(path.startswith(("/v1/site/versions/2/", "/v1/site/versions/3/")) for path in downloads)


async def test_an_update_that_cannot_be_stored_is_not_sent(start_federation, install_hook):
    federation = await start_federation()
    site = await federation.enroll_site()
    install_hook(
        lambda step, _: (
            site.pending_update_path.mkdir(exist_ok=True) if step == Failpoint.SITE_TRAINED else None
        )
    )
    federation.start_site(site)
    declines = await wait_until(lambda: federation.proxy.select_exchanges(site_api.DECLINE.path))

    assert decode(declines[0].body, site_api.DeclineRequest).reason == site_api.DeclineReason.DISK_FULL
    assert federation.list_pieces() == []


async def test_a_site_that_cannot_store_a_download_declines_its_assignment(start_federation):
    federation = await start_federation(round_seconds=3600)
    site = await federation.enroll_site(registers_tasks=True)
    site.download_directory.touch()
    federation.start_site(site)
    declines = await wait_until(lambda: federation.proxy.select_exchanges(site_api.DECLINE.path))

    assert decode(declines[0].body, site_api.DeclineRequest).reason == site_api.DeclineReason.DISK_FULL


async def test_a_round_does_not_wait_for_a_site_that_cannot_store_a_download(start_federation):
    federation = await start_federation(minimum_site_count=2, encoder_quorum=1, round_seconds=3600)
    failing = await federation.enroll_site("alpha", registers_tasks=True)
    failing.download_directory.touch()
    federation.start_site(failing)
    federation.start_site(await federation.enroll_site("beta", network=DIRECT))
    await federation.wait_for_version(1)

    status = await get_site_status(federation.admin, "alpha")
    assert (status.outcome, status.decline_reason) == ("declined", site_api.DeclineReason.DISK_FULL)
    assert await federation.list_contributors(1) == ["beta"]


async def test_a_state_directory_serves_one_process(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_installation(site, 0)
    with pytest.raises(ConfigurationError, match="in use"):
        await run_site(site.directory)
