"""An administrative change takes effect at most once, before its command returns or never."""

import asyncio
import contextlib
import functools
import shutil
import ssl

import aiohttp
import pytest

from mtfed.admin import client as client_module
from mtfed.admin import rotation
from mtfed.admin.client import AdminClient
from mtfed.admin.directory import AdminDirectory
from mtfed.admin.invitations import write_invitations
from mtfed.protocol import admin_api, listings
from mtfed.protocol.base import encode
from mtfed.protocol.endpoint import PROTOCOL_HEADER, Empty
from mtfed.protocol.errors import RequestError, UnavailableError
from mtfed.site.commands.enrollment import enroll_site
from tests.coordinator.clusters import apply_settings
from tests.site.federation import wait_until


class FaultyNetwork:
    """Keeps a copy of each request of an `AdminClient` to `endpoint`, and can lose requests or responses."""

    def __init__(self, monkeypatch, endpoint):
        self.loses_requests = False
        self.lost_response_count = 0
        self._copies = []
        call_endpoint = client_module.call_endpoint

        async def send_request(session, url, called_endpoint, request, **options):
            send = functools.partial(call_endpoint, session, url, called_endpoint, request, **options)
            if called_endpoint is not endpoint:
                return await send()
            self._copies.append(send)
            if self.loses_requests:
                raise UnavailableError("the request timed out")
            response = await send()
            if self.lost_response_count:
                self.lost_response_count -= 1
                raise UnavailableError("the response was lost")
            return response

        monkeypatch.setattr(client_module, "call_endpoint", send_request)

    async def deliver_copy(self, index=0):
        with contextlib.suppress(RequestError):
            await self._copies[index]()


async def kill_sites(cluster, site_ids):
    for site_id in site_ids:
        await cluster.sites[site_id].kill()

    async def are_sites_absent():
        sites = (await cluster.admin.get_status()).sites
        return all(site.outcome == "absent" for site in sites if site.site_id in site_ids)

    await wait_until(are_sites_absent)


async def test_a_delayed_resume_does_not_undo_a_later_pause(start_cluster, monkeypatch):
    admin, network = (await start_cluster()).admin, FaultyNetwork(monkeypatch, admin_api.PAUSE)
    await admin.resume_training()
    await admin.pause_training()
    await network.deliver_copy()
    assert (await admin.get_status()).is_paused


async def test_a_delayed_apply_does_not_undo_a_later_one(start_cluster, monkeypatch):
    cluster, network = await start_cluster(), FaultyNetwork(monkeypatch, admin_api.APPLY_MODEL)
    await apply_settings(cluster, last_version=1)
    await apply_settings(cluster, last_version=2)
    await network.deliver_copy()
    assert (await cluster.admin.get_status()).settings.last_version == 2


async def test_a_delayed_tag_does_not_undo_its_deletion(start_cluster, monkeypatch):
    admin, network = (await start_cluster()).admin, FaultyNetwork(monkeypatch, listings.SET_TAG)
    await admin.set_tag("clinical", 0)
    network.lost_response_count = 1
    assert await admin.delete_tag("clinical") == 0
    await network.deliver_copy()
    assert await admin.get_tags() == {}


async def test_a_delayed_invitation_does_not_undo_a_revocation(
    start_cluster, small_cohort, tmp_path, monkeypatch
):
    admin, network = (await start_cluster()).admin, FaultyNetwork(monkeypatch, admin_api.INVITE)
    invitation = await admin.invite_site("a")
    await admin.revoke_site("a")
    await network.deliver_copy()
    with pytest.raises(RequestError, match="was used, replaced or revoked"):
        await enroll_site(
            invitation, state_directory=tmp_path / "a", data_directory=small_cohort / "sites" / "site-000"
        )


async def test_exclude_absent_reports_its_sites_after_a_lost_response_and_excludes_no_later_one(
    start_cluster, monkeypatch
):
    cluster = await start_cluster(site_count=4, last_version=1)
    await cluster.wait_for_version(1)
    await kill_sites(cluster, ["site-000"])
    network = FaultyNetwork(monkeypatch, admin_api.EXCLUDE_ABSENT)
    network.lost_response_count = 1
    assert await cluster.admin.exclude_absent_sites() == ("site-000",)
    await kill_sites(cluster, ["site-001"])
    await network.deliver_copy(-1)
    assert (await cluster.admin.get_status()).sites[1].label_counts


async def test_a_command_that_has_failed_never_takes_effect(start_cluster, monkeypatch):
    cluster, network = await start_cluster(), FaultyNetwork(monkeypatch, admin_api.PAUSE)
    network.loses_requests = True
    async with AdminClient(cluster.admin_directory, timeout_seconds=0) as admin:
        with pytest.raises(UnavailableError, match="timed out"):
            await admin.pause_training()
        await network.deliver_copy()
        assert not (await admin.get_status()).is_paused


async def test_a_command_whose_only_response_is_lost_succeeds(start_cluster, monkeypatch):
    cluster, network = await start_cluster(), FaultyNetwork(monkeypatch, admin_api.RETRAIN)
    network.lost_response_count = 1
    async with AdminClient(cluster.admin_directory, timeout_seconds=0) as admin:
        await admin.request_retraining()
        await network.deliver_copy()
        assert (await admin.get_status()).retraining_count == 1


async def test_each_command_of_concurrent_administrators_takes_effect_once(start_cluster):
    cluster = await start_cluster(replica_count=3)

    async def request_retraining(replica):
        async with AdminClient(cluster.admin_directory, urls=[replica.url], timeout_seconds=120) as admin:
            await asyncio.gather(*(admin.request_retraining() for _ in range(10)))

    await asyncio.gather(*map(request_retraining, cluster.replicas.values()))
    assert (await cluster.admin.get_status()).retraining_count == 30


@pytest.mark.parametrize("endpoint", [admin_api.GET_STATUS, admin_api.EXCLUDE_ABSENT])
async def test_a_request_that_began_before_a_rotation_of_the_token_is_refused(start_cluster, endpoint):
    cluster = await start_cluster()
    directory = AdminDirectory(cluster.admin_directory)
    body = encode(Empty())

    async def send_body():
        yield b""
        await rotation.rotate_token(cluster.admin_directory)
        yield body

    async with (
        aiohttp.ClientSession() as session,
        session.post(
            cluster.replicas["replica-1"].url + endpoint.path,
            headers={PROTOCOL_HEADER: "1", "Authorization": f"Bearer {directory.read_token()}"},
            data=send_body(),
            ssl=ssl.create_default_context(cafile=directory.ca_certificate),
        ) as response,
    ):
        assert response.status == 401


async def test_an_invitation_that_cannot_be_saved_is_reported_as_made(start_cluster, tmp_path):
    cluster = await start_cluster()
    path = tmp_path / "output" / "a.invitation.json"
    register_invitation = cluster.admin.register_invitation

    async def register_and_block_path(invitation):
        await register_invitation(invitation)
        path.mkdir()

    cluster.admin.register_invitation = register_and_block_path
    with pytest.raises(UnavailableError, match="a is invited, and an earlier invitation of it is void"):
        await write_invitations(cluster.admin, {"a": path})


async def test_a_lost_response_before_a_rotation_of_the_token_has_an_unknown_outcome(
    start_cluster, tmp_path, monkeypatch
):
    cluster = await start_cluster()
    copy, call_endpoint = (
        shutil.copytree(cluster.admin_directory, tmp_path / "copy"),
        client_module.call_endpoint,
    )

    async def lose_response(session, url, endpoint, request, **options):
        response = await call_endpoint(session, url, endpoint, request, **options)
        if endpoint is admin_api.PAUSE:
            await rotation.rotate_token(cluster.admin_directory)
            raise UnavailableError("the response was lost")
        return response

    monkeypatch.setattr(client_module, "call_endpoint", lose_response)
    async with AdminClient(copy) as client:
        with pytest.raises((RequestError, UnavailableError), match="may have taken effect"):
            await client.pause_training()
    assert (await cluster.admin.get_status()).is_paused
