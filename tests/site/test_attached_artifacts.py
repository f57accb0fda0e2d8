"""At continuous pace a poll's response has the next version's step and header. Downloads are the fallback."""

import asyncio
import threading

import pytest

from mtfed.coordinator.api import polling
from mtfed.coordinator.rounds.driver import RoundDriver
from mtfed.protocol import site_api
from mtfed.protocol.base import decode, hash_bytes
from mtfed.site.client import connect_site
from mtfed.site.configuration import NetworkSettings
from mtfed.site.versions.store import VersionStore
from tests.site.federation import change_artifacts, list_installations, register_tasks, wait_for_installation
from tests.site.inspecting_proxy import TruncatedResponse
from tests.site.test_export import wait_for_retention


async def run_until_version_2(start_federation, intercept):
    """Return the paths of the downloads for version 2."""
    federation = await start_federation(codec={"downlink_bits": 2})
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_retention(state, "installed", 1)
    federation.proxy.intercept = intercept
    await federation.apply_settings(last_version=2)
    await wait_for_retention(state, "installed", 2)
    assert list_installations(state)[-1].model_hash == (await federation.admin.get_latest()).model_hash
    return [exchange.path for exchange in federation.proxy.exchanges if "/versions/2/" in exchange.path]


async def test_a_site_that_keeps_pace_downloads_nothing(start_federation):
    assert await run_until_version_2(start_federation, lambda _, forward: forward()) == []


async def test_a_slow_link_gets_the_header_of_a_large_model_only_when_the_site_asks(
    start_federation, monkeypatch
):
    monkeypatch.setattr(polling, "LARGE_MODEL_SIZE", 0)
    monkeypatch.setattr(polling, "_SHORT_STEP_SECONDS", 0)
    paths = await run_until_version_2(start_federation, lambda _, forward: forward())
    assert paths == ["/v1/site/versions/2/manifest"]


async def test_a_corrupt_attached_step_is_downloaded(start_federation):
    async def corrupt_step(exchange, forward):
        return change_artifacts(exchange, await forward(), step=b"corrupt")

    assert await run_until_version_2(start_federation, corrupt_step) == ["/v1/site/versions/2/step"]


async def test_a_link_that_breaks_every_long_poll_response_falls_back_on_downloads(start_federation):
    async def truncate_artifacts(exchange, forward):
        response = await forward()
        if exchange.path == site_api.POLL.path and decode(response.body, site_api.PollResponse).artifacts:
            return TruncatedResponse(response, 1000)
        return response

    paths = await run_until_version_2(start_federation, truncate_artifacts)
    assert paths == ["/v1/site/versions/2/step", "/v1/site/versions/2/manifest"]


@pytest.mark.parametrize("changes_tasks", [False, True])
async def test_a_step_is_sent_before_the_next_round_opens_and_its_assignment_follows(
    start_federation, monkeypatch, changes_tasks
):
    monkeypatch.setattr(polling, "_OPENING_WAIT_SECONDS", 600)
    may_open, has_started, open_round = asyncio.Event(), asyncio.Event(), RoundDriver._open_round

    async def open_round_later(driver, previous, conditions):
        if previous.round_number == 0 or may_open.is_set():
            await open_round(driver, previous, conditions)

    async def record_start(request, send_request):
        response = await send_request(request)
        has_started.set()
        return response

    monkeypatch.setattr(RoundDriver, "_open_round", open_round_later)
    federation = await start_federation(last_version=2)
    state = await federation.enroll_site()
    observer = await federation.enroll_site("beta", network=NetworkSettings())
    federation.start_site(state)
    await wait_for_installation(state, 1)
    await federation.stop_site(state)
    await register_tasks(observer.directory)
    (first,) = await federation.admin.get_versions(0, 0)
    async with connect_site(observer) as client:
        client.egress._middlewares.append(record_start)
        client.egress.known_version = site_api.KnownVersion(
            epoch=1, version=0, manifest_hash=first.manifest_hash
        )
        request = site_api.PollRequest(handled_round=1, wait_seconds=0, accepts_artifacts=True)
        poll = asyncio.create_task(
            client.egress.call_endpoint(client.url, site_api.POLL, request, timeout_seconds=60)
        )
        await asyncio.wait_for(has_started.wait(), 50)
        assert not poll.done()
        if changes_tasks:
            tasks = (await federation.admin.get_status()).settings.tasks
            await federation.apply_settings(tasks=dict(list(tasks.items())[1:]))
        may_open.set()
        response = await poll
    assert hash_bytes(response.artifacts.step) == response.latest.step_hash
    assert (response.assignment and response.assignment.round_number) == (None if changes_tasks else 2)


async def test_a_blocked_write_of_the_model_delays_no_round(start_federation, monkeypatch):
    is_released, save_model = threading.Event(), VersionStore._save_model
    monkeypatch.setattr(VersionStore, "_save_model", lambda *items: is_released.wait() and save_model(*items))
    federation = await start_federation(last_version=3)
    state = await federation.enroll_site()
    federation.start_site(state)
    try:
        await wait_for_installation(state, 3)
    finally:
        is_released.set()
    await wait_for_retention(state, "installed", 3)
