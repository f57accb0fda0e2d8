"""A site that cannot take part delays nothing, says why, and returns by itself."""

import asyncio
import os
import shutil
import threading

import msgspec
import pytest

from mtfed.coordinator.replica import run_replica
from mtfed.data import site_cache
from mtfed.protocol import site_api
from mtfed.protocol.base import encode
from mtfed.site.activity import read_activity
from mtfed.site.loop import run_site
from mtfed.site.rounds import progress
from mtfed.site.state import SiteState
from mtfed.updates.encoding import encode_update
from tests.formats.sample import update_site_configuration
from tests.site.federation import (
    cancel_task,
    get_site_status,
    list_installations,
    wait_for_installation,
    wait_until,
    write_dataset,
)


async def wait_for_outcome(federation, site_id, outcome):
    async def get_matching_status():
        status = await get_site_status(federation.admin, site_id)
        return status if status.outcome == outcome else None

    return await wait_until(get_matching_status)


async def wait_for_alert(federation, text):
    async def has_alert():
        return any(text in alert for alert in (await federation.admin.get_status()).alerts)

    await wait_until(has_alert)


@pytest.mark.parametrize("field_name", ["directive", "unknown_field"])
async def test_a_site_that_cannot_read_its_assignment_reports_that_it_is_outdated(
    start_federation, field_name
):
    federation = await start_federation()
    site = await federation.enroll_site()

    async def change_field(exchange, forward):
        response = await forward()
        if exchange.path == site_api.POLL.path and response.status == 200:
            document = msgspec.msgpack.decode(response.body)
            if document["assignment"]:
                document["assignment"][field_name] = "changed"
            response.body = encode(document)
        return response

    federation.proxy.intercept = change_field
    federation.start_site(site)
    await wait_for_outcome(federation, "alpha", "outdated")
    assert (await federation.admin.get_status()).current_round.awaited_sites == ()
    assert "install the coordinator's release" in read_activity(site).blocking_error


async def test_a_site_whose_first_load_fails_is_shown_and_joins_once_it_can(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    shutil.rmtree(site.cache_directory)
    site.cache_directory.touch()  # As on a full disk, the cache cannot be written.
    federation.start_site(site)
    status = await wait_for_outcome(federation, "alpha", "declined")
    assert status.decline_reason is not None and status.label_counts == {}
    site.cache_directory.unlink()
    await federation.wait_for_version(1)
    assert (await wait_for_outcome(federation, "alpha", "included")).decline_reason is None


async def test_a_copy_without_labels_raises_an_alert_and_does_not_exclude_the_original(start_federation):
    federation = await start_federation(minimum_site_count=2)
    site, other = await federation.enroll_site(), await federation.enroll_site("beta")
    copy = SiteState(shutil.copytree(site.directory, federation.directory / "copy"))
    write_dataset(federation.directory / "unlabelled", tasks=())
    update_site_configuration(copy, data_directory=federation.directory / "unlabelled")
    federation.start_site(copy)
    await wait_for_outcome(federation, "alpha", "declined")
    federation.start_site(site)
    federation.start_site(other)
    await wait_for_alert(federation, "two processes ran with one identity within the last hour: alpha")

    await federation.apply_settings(last_version=5)
    await federation.wait_for_version(5)
    for version in range(2, 6):
        assert await federation.list_contributors(version) == ["alpha", "beta"]


async def test_a_site_abandons_its_training_when_the_round_closes(start_federation, monkeypatch):
    federation = await start_federation(minimum_site_count=2, encoder_quorum=3)
    site = await federation.enroll_site(registers_tasks=True)
    other = await federation.enroll_site("beta", registers_tasks=True)
    monkeypatch.setattr(progress, "COMPUTATION_TIMEOUT_SECONDS", 1.0)
    may_continue = threading.Event()

    class BlockingProgress(progress.PhaseTracker):
        def report_progress(self):
            if threading.current_thread() is not threading.main_thread():
                may_continue.wait()
            super().report_progress()

    site_progress = BlockingProgress()
    federation.site_tasks[site] = asyncio.create_task(run_site(site.directory, progress=site_progress))
    try:
        await wait_until(lambda: "a training batch of round 1" in (read_activity(site).blocking_error or ""))
        await federation.admin.revoke_site(other.directory.name)
        await federation.apply_settings(encoder_quorum=1)
        await wait_until(lambda: site_progress.closed_round == 1)
    finally:
        may_continue.set()
    await wait_for_installation(site, 1)
    latest, abandoned = read_activity(site).rounds
    assert (latest.round_number, latest.result) == (2, "acknowledged")
    assert "round 1 closed during the training" in abandoned.detail


async def test_a_blocked_read_is_shown_at_the_site_and_delays_no_round(start_federation, monkeypatch):
    federation = await start_federation(minimum_site_count=2)
    site, other = await federation.enroll_site(), await federation.enroll_site("beta")
    federation.start_site(site)
    federation.start_site(other)
    await wait_for_installation(site, 1)
    await federation.stop_site(other)
    monkeypatch.setattr(progress, "COMPUTATION_TIMEOUT_SECONDS", 1.0)
    is_mounted, scan_directory = threading.Event(), os.scandir

    def scan_when_mounted(path):
        if "alpha-data" in str(path):
            is_mounted.wait()
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", scan_when_mounted)
    try:
        await federation.apply_settings(last_version=2)
        await wait_for_outcome(federation, "alpha", "stalled")
        assert "alpha" not in (await federation.admin.get_status()).current_round.awaited_sites
        assert "waiting for a read of its data directory" in await wait_until(
            lambda: read_activity(site).blocking_error
        )
    finally:
        is_mounted.set()
    await wait_for_installation(site, 2)
    assert read_activity(site).blocking_error is None


async def test_a_long_load_that_advances_is_no_error(start_federation, monkeypatch):
    federation = await start_federation(minimum_site_count=2)
    site = await federation.enroll_site()
    monkeypatch.setattr(progress, "COMPUTATION_TIMEOUT_SECONDS", 1.0)
    may_finish, write_cache = threading.Event(), site_cache.write_cache

    def write_when_allowed(*arguments, **options):
        may_finish.wait()
        write_cache(*arguments, **options)

    monkeypatch.setattr(site_cache, "write_cache", write_when_allowed)
    shutil.rmtree(site.cache_directory)
    try:
        federation.start_site(site)
        await wait_for_outcome(federation, "alpha", "loading")
        await wait_until(lambda: read_activity(site).blocking_error is None)
    finally:
        may_finish.set()
    await wait_for_installation(site, 0)


@pytest.mark.parametrize("fork_version", [1, 3, 5])
async def test_a_site_stops_at_a_history_without_its_version(start_federation, tmp_path, fork_version):
    federation = await start_federation(minimum_site_count=2)
    site, other = await federation.enroll_site(), await federation.enroll_site("beta", tasks=("sepsis",))

    async def train_alone(state, version):
        await federation.apply_settings(
            last_version=version, sites={"beta" if state is site else "alpha": {"tasks": []}}
        )
        federation.start_site(state)
        await wait_for_installation(state, version)
        await federation.stop_site(state)

    async def restart_replica(source, destination):
        await cancel_task(federation.replica_task)
        shutil.rmtree(destination, ignore_errors=True)
        shutil.copytree(source, destination)
        federation.replica_task = asyncio.create_task(run_replica(tmp_path / "replica"))

    for state in (site, other):
        federation.start_site(state)
    for state in (site, other):
        await wait_for_installation(state, 1)
        await federation.stop_site(state)
    try:
        await restart_replica(tmp_path / "replica", tmp_path / "old-disk")
        await train_alone(site, 2)
        await restart_replica(tmp_path / "old-disk", tmp_path / "replica")
        await train_alone(other, fork_version)
        installations, models = list_installations(site), sorted(site.model_directory.rglob("snapshot/*"))

        federation.start_site(site)
        await wait_for_alert(federation, "sites have installed a version that this cluster has lost: alpha")
        assert "mtfed site accept-epoch" in read_activity(site).blocking_error
        assert list_installations(site) == installations
        assert sorted(site.model_directory.rglob("snapshot/*")) == models != []
    finally:
        await cancel_task(federation.replica_task)


async def test_a_site_whose_updates_name_another_base_is_shown_as_failing(start_federation, monkeypatch):
    def encode_with_another_base(layout, assignment, *arguments, **options):
        assignment = msgspec.structs.replace(assignment, base_model_hash="0" * 64)
        return encode_update(layout, assignment, *arguments, **options)

    monkeypatch.setattr("mtfed.site.rounds.training.encode_update", encode_with_another_base)
    federation = await start_federation()
    federation.start_site(await federation.enroll_site())
    status = await wait_for_outcome(federation, "alpha", "declined")
    assert (status.decline_reason, status.is_contributing) == ("wrong_base_model", False)


@pytest.mark.usefixtures("endless_cycle")
@pytest.mark.parametrize(
    ("pace", "round_seconds", "phase"),
    [("fixed", 600, "downloading"), ("fixed", 2, "catching_up"), ("continuous", 600, "catching_up")],
)
async def test_a_round_waits_for_a_catch_up_only_if_that_postpones_no_round(
    start_federation, pace, round_seconds, phase
):
    federation = await start_federation(last_version=3)
    online = await federation.enroll_site()
    federation.start_site(online)
    await wait_for_installation(online, 3)
    await federation.apply_settings(pace=pace, round_seconds=round_seconds)
    is_released = asyncio.Event()

    async def block_old_step(exchange, forward):
        if exchange.path.endswith("/1/step"):
            await is_released.wait()
        return await forward()

    async def has_phase():
        return (await get_site_status(federation.admin, "beta")).phase == phase

    federation.proxy.intercept = block_old_step
    federation.start_site(await federation.enroll_site("beta"))
    await wait_until(has_phase)
    await federation.apply_settings(pace="continuous", round_seconds=600, last_version=4)  # It opens a round.
    await wait_until(lambda: read_activity(online).rounds[0].round_number == 4)
    if phase == "catching_up":
        await federation.wait_for_version(4)
    is_released.set()
    await federation.wait_for_version(4)
    assert ("beta" in await federation.list_contributors(4)) == (phase == "downloading")
