"""An administrative change takes effect at most once, before its command returns or never."""

import asyncio
import contextlib
import functools
import itertools
import random
import shutil
import ssl

import aiohttp
import msgspec
import pytest

from mtfed.admin import client as client_module
from mtfed.admin import rotation
from mtfed.admin.client import AdminClient
from mtfed.admin.directory import AdminDirectory
from mtfed.admin.invitations import assign_paths, write_invitations
from mtfed.admin.revocations import list_valid_invitations
from mtfed.coordinator.cluster import changes
from mtfed.coordinator.cluster.command_log import MAXIMUM_SITE_COUNT, CommandLog
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol import admin_api, commands, listings
from mtfed.protocol.accounts import Author
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.endpoint import PROTOCOL_HEADER, Empty
from mtfed.protocol.errors import RequestError, UnavailableError
from mtfed.protocol.roles import Role
from mtfed.protocol.site_api import Invitation
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.site.commands.enrollment import enroll_site
from mtfed.storage import sqlite
from mtfed.storage.records import LEADER_KEY, SITE_PREFIX, SiteRecord
from mtfed.storage.seed import get_sites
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

    @property
    def request_count(self):
        return len(self._copies)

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


async def get_token_hashes(admin):
    sites = get_sites(await admin.dump_metadata())
    return {site_id: site.unused_token_hash for site_id, site in sites.items()}


async def test_concurrent_invitations_of_distinct_sites_need_one_request_each(start_cluster, monkeypatch):
    cluster = await start_cluster(replica_count=3)
    await cluster.wait_until_ready()
    network = FaultyNetwork(monkeypatch, admin_api.INVITE)

    async def invite_sites(index, replica):
        async with AdminClient(cluster.admin_directory, urls=[replica.url]) as admin:
            return [await admin.invite_site(f"site-{index}-{number}") for number in range(3)]

    batches = await asyncio.gather(*map(invite_sites, range(30), itertools.cycle(cluster.replicas.values())))
    expected = {item.site_id: hash_bytes(item.token) for batch in batches for item in batch}
    assert await get_token_hashes(cluster.admin) == expected
    assert network.request_count == len(expected) == 90


async def test_a_list_of_sites_is_invited_in_few_commands(start_cluster, monkeypatch, tmp_path):
    admin, network = (await start_cluster()).admin, FaultyNetwork(monkeypatch, admin_api.INVITE)
    paths = assign_paths((f"site-{index}" for index in range(250)), tmp_path / "output")
    await write_invitations(admin, paths)
    tokens = {
        name: msgspec.json.decode(path.read_bytes(), type=Invitation).token for name, path in paths.items()
    }
    assert await get_token_hashes(admin) == {name: hash_bytes(token) for name, token in tokens.items()}
    assert network.request_count == 3


async def test_the_directory_records_the_last_of_concurrent_invitations_of_each_site(start_cluster):
    cluster = await start_cluster()
    site_ids = [f"site-{index}" for index in range(20)]

    async def invite_sites(seed):
        async with AdminClient(cluster.admin_directory) as admin:
            await admin.invite_sites(random.Random(seed).sample(site_ids, 12))

    await asyncio.gather(*map(invite_sites, range(12)))
    directory = AdminDirectory(cluster.admin_directory)
    records = list_valid_invitations(directory)
    assert {item.site_id: item.token_hash for item in records} == await get_token_hashes(cluster.admin)
    assert sum(1 + len(item.earlier_token_hashes) for item in records) == 12 * 12
    assert len(list(directory.invitation_directory.iterdir())) == len(site_ids)


@pytest.mark.parametrize(("site_count", "added_count"), [(0, 2), (MAXIMUM_SITE_COUNT - 1, 1)])
async def test_two_replicas_invite_independently_up_to_the_site_limit(start_cluster, site_count, added_count):
    replica = (await start_cluster()).replicas["replica-1"]
    await replica.kill()

    async def invite_site(view, site_id):
        log, request = CommandLog(view), admin_api.InviteRequest(token_hashes={site_id: None})
        header = commands.CommandHeader(position=log.get_position(), command_id=32 * site_id)
        author = Author(user="admin", role=Role.ADMINISTRATOR)
        await log.execute_command(
            header, lambda: changes.invite_sites(view, request), authorize=lambda: author
        )

    async with sqlite.SqliteStore(replica.paths.metadata_directory / sqlite.FILE_NAME) as store:
        puts = {f"{SITE_PREFIX}{index}": encode(SiteRecord()) for index in range(site_count)}
        await store.commit_transaction(conditions={}, puts=puts)
        views = [ClusterView(timeout_seconds=30, minimum_extension_seconds=0) for _ in range(2)]
        await asyncio.gather(*(view.attach_store(store) for view in views))
        watches = [asyncio.create_task(view.follow_changes()) for view in views]
        errors = await asyncio.gather(*map(invite_site, views, "ab"), return_exceptions=True)
        await cancel_tasks(watches)
        assert len((await store.get_range(SITE_PREFIX)).entries) == site_count + added_count
    assert [str(error) for error in errors if error] == ["a federation has at most 8000 sites"] * bool(
        site_count
    )


COMMANDS = {
    "invite": (admin_api.INVITE, lambda admin: admin.invite_sites(["a", "b"])),
    "invite_one": (admin_api.INVITE, lambda admin: admin.invite_site("a")),
    "revoke": (admin_api.REVOKE, lambda admin: admin.revoke_site("a")),
    "pause": (admin_api.PAUSE, lambda admin: admin.pause_training()),
    "retrain": (admin_api.RETRAIN, lambda admin: admin.request_retraining()),
}


async def test_a_later_command_cancels_an_interrupted_one(start_cluster, monkeypatch):
    """The first delivery of the request follows the later command, and its client has not cancelled it."""
    cluster = await start_cluster()
    await cluster.admin.invite_site("a")
    for interrupted, later in [
        ("invite", "invite_one"),
        ("invite", "revoke"),
        ("invite", "pause"),
        ("revoke", "invite"),
        ("retrain", "pause"),
    ]:
        endpoint, run_command = COMMANDS[interrupted]
        async with AdminClient(cluster.admin_directory, timeout_seconds=0) as admin:
            with monkeypatch.context() as patch:
                network = FaultyNetwork(patch, endpoint)
                network.loses_requests = FaultyNetwork(patch, commands.CANCEL_COMMAND).loses_requests = True
                with pytest.raises(UnavailableError, match="may have taken effect"):
                    await run_command(admin)
            await COMMANDS[later][1](cluster.admin)
            entries = (await admin.dump_metadata()).entries
            await network.deliver_copy()
            later_entries = (await admin.dump_metadata()).entries
        assert later_entries | {LEADER_KEY: b""} == entries | {LEADER_KEY: b""}, (interrupted, later)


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
    paths = assign_paths("abc", tmp_path / "output")
    register_invitations = cluster.admin.register_invitations

    async def register_and_block_path(invitations):
        await register_invitations(invitations)
        paths["b"].mkdir()

    cluster.admin.register_invitations = register_and_block_path
    with pytest.raises(UnavailableError, match="has invited b, and any earlier invitation is void"):
        await write_invitations(cluster.admin, paths)
    assert sorted((tmp_path / "output").iterdir()) == list(paths.values())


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
