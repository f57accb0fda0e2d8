"""Accounts, roles and the history of changes, on real replicas."""

import asyncio
import contextlib
import shutil
import ssl

import aiohttp
import msgspec
import pytest

from mtfed.admin import accounts as account_commands
from mtfed.admin import rotation
from mtfed.admin.client import AdminClient
from mtfed.protocol import accounts, admin_api, commands, listings, trust
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import BlobKey, BlobKind, Service
from mtfed.protocol.endpoint import PROTOCOL_HEADER, PROTOCOL_VERSION
from mtfed.protocol.errors import ConfigurationError, RequestError
from mtfed.protocol.roles import AdminEndpoint, Role
from tests.admin.commands import are_replicas_ready, read_json, run_command, run_replicas, wait_for_status
from tests.coordinator.test_commands import FaultyNetwork

ROLES = ("viewer", "operator", "approver")
REASON = '委员会 <b>[red]</b> "2027-03" 100%\n'
ENDPOINTS = [
    value
    for module in (accounts, admin_api, commands, listings, trust)
    for value in vars(module).values()
    if isinstance(value, AdminEndpoint)
]


async def add_users(cluster, directory):
    """Add one user for each role, under the role's name. Return each one's --admin-directory option."""
    for role in ROLES:
        await account_commands.add_user(cluster.admin, role, Role(role), directory / role)
    return [("--admin-directory", directory / role) for role in ROLES]


def summarize_history(history):
    return [(change["user"], change["description"]) for change in history]


async def test_each_role_can_do_only_its_own_work(start_training, tmp_path):
    async with start_training(replica_count=1) as cluster:
        viewer, operator, approver = await add_users(cluster, tmp_path)
        assert not {"ca.key", "signing.key"} & {path.name for path in (tmp_path / "operator").iterdir()}
        for command in ("status", "versions", "admin history", "admin user list", "admin dashboard"):
            await run_command(*command.split(), *viewer)
        await run_command("export", "--output-directory", tmp_path / "model", *viewer)
        await run_command("admin", "pause", *operator)
        await run_command("audit", *operator)
        await run_command("admin", "tag", "clinical", 2, *approver)

        add_user = f"admin user add x --role viewer --output-directory {tmp_path / 'x'}"
        for command, users, role in [
            ("admin tag clinical 1 --move", [viewer, operator], "approver"),
            ("admin untag clinical", [viewer, operator], "approver"),
            ("admin resume", [viewer, approver], "operator"),
            ("admin revoke alpha", [viewer, approver], "operator"),
            (f"coordinator backup --output-directory {tmp_path / 'backup'}", [viewer], "operator"),
            (add_user, [viewer, operator, approver], "administrator"),
            ("admin user revoke approver", [viewer, operator, approver], "administrator"),
        ]:
            for user in users:
                with pytest.raises(RequestError, match=f"this needs the role {role}"):
                    await run_command(*command.split(), *user)
        with pytest.raises(ConfigurationError, match=r"has no ca\.key"):
            await run_command("coordinator", "rotate-token", *operator)
        assert not (tmp_path / "x").exists()
        assert await cluster.admin.get_tags() == {"clinical": 2}
        assert summarize_history(await read_json("admin", "history"))[-2:] == [
            ("operator", "paused the rounds"),
            ("approver", "tagged version 2 as clinical"),
        ]
        async with AdminClient(tmp_path / "viewer") as client:
            with pytest.raises(RequestError, match="this needs the role operator"):
                await client.find_blob(BlobKey(kind=BlobKind.UPDATE, round_number=1, digest="0" * 64))


async def test_a_viewer_changes_nothing_on_any_route(start_cluster, tmp_path):
    cluster = await start_cluster()
    await add_users(cluster, tmp_path)
    url = cluster.admin.configuration.replicas[0].get_url(Service.API)
    position = await cluster.admin.call_endpoint(commands.GET_POSITION, commands.Empty())
    header = commands.CommandHeader(position=position, command_id="0" * 32)
    headers = {
        "Authorization": f"Bearer {(tmp_path / 'viewer/token').read_text().strip()}",
        PROTOCOL_HEADER: str(PROTOCOL_VERSION),
        commands.COMMAND_HEADER: header.format_value(),
    }
    entries = (await cluster.admin.dump_metadata()).entries
    context = ssl.create_default_context(cafile=tmp_path / "viewer/ca.pem")
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context), headers=headers) as session:
        for endpoint in ENDPOINTS:
            body = encode(header if endpoint is commands.CANCEL_COMMAND else {})
            async with session.post(url + endpoint.path, data=body) as response:
                assert (response.status == 403) == (endpoint.role is not Role.VIEWER), endpoint.path
            assert endpoint.role is not Role.VIEWER or not isinstance(endpoint, commands.CommandEndpoint)
        async with session.get(f"{url}/dashboard/api/status") as response:
            assert response.status == 200
    later_entries = (await cluster.admin.dump_metadata()).entries
    assert later_entries | {"live/leader": b""} == entries | {"live/leader": b""}
    # No barrier has committed, so a command from the earlier position still takes effect.
    response = await cluster.admin.call_endpoint(
        admin_api.RETRAIN, commands.Empty(), headers={commands.COMMAND_HEADER: header.format_value()}
    )
    assert response.result is not None


async def test_accounts_and_history_survive_a_failover_and_a_restore(start_cluster, tmp_path, monkeypatch):
    cluster = await start_cluster(replica_count=3)
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
    monkeypatch.chdir(tmp_path)
    for name, role in (("李 Wei", "operator"), ("leaver", "approver")):
        await run_command("admin", "user", "add", name, "--role", role, "--reason", "new")
    operator = ("--admin-directory", "admin-李 Wei")
    await run_command("admin", "invite", "a", "b", *operator)
    status = await wait_for_status(cluster.admin_directory, are_replicas_ready)
    await cluster.replicas[next(item.address.name for item in status.replicas if item.is_leader)].kill()
    await wait_for_status(cluster.admin_directory, lambda _: True)
    await run_command("admin", "revoke", "a", "--reason", REASON, *operator)
    async with AdminClient(tmp_path / "admin-李 Wei") as client:
        await client.apply_settings(msgspec.structs.replace(status.settings, last_version=7))

    history = await read_json("admin", "history")
    assert summarize_history(history) == [
        ("admin", "added user 李 Wei as operator"),
        ("admin", "added user leaver as approver"),
        ("李 Wei", "invited a, b"),
        ("李 Wei", "revoked site a"),
        ("李 Wei", "applied the settings, which changed last_version from 1000000000 to 7"),
    ]
    assert [change["reason"] for change in history] == ["new", "new", "", REASON, ""]
    assert "<b>[red]</b>" in await run_command("admin", "history", "--user", "李 Wei")

    await run_command("coordinator", "backup", "--output-directory", "backup", *operator)
    assert await read_json("admin", "history", "--backup", "backup") == history
    await run_command("admin", "user", "revoke", "leaver")
    with pytest.raises(RequestError, match="token is missing or wrong"):
        await run_command("status", "--admin-directory", "admin-leaver")
    for replica in cluster.replicas.values():
        await replica.kill()
    await run_command("coordinator", "restore", "backup", "--output-directory", "restored")
    async with run_replicas(*(tmp_path / "restored" / name for name in cluster.replicas)):
        await wait_for_status(cluster.admin_directory, are_replicas_ready)
        await run_command("admin", "pause", *operator)
        assert await read_json("admin", "user", "list") == {"李 Wei": "operator"}
        assert summarize_history(await read_json("admin", "history")) == [
            *summarize_history(history),
            ("admin", "started epoch 2 from version 0, without the revoked users leaver"),
            ("李 Wei", "paused the rounds"),
        ]


async def test_a_repeated_request_has_one_entry_and_a_revoked_users_delayed_one_has_none(
    start_cluster, tmp_path, monkeypatch
):
    cluster = await start_cluster()
    await add_users(cluster, tmp_path)
    network = FaultyNetwork(monkeypatch, listings.SET_TAG)
    async with AdminClient(tmp_path / "approver") as client:
        network.lost_response_count = 1
        await client.set_tag("clinical", 0)
        network.loses_requests, request_count = True, network.request_count
        command = asyncio.create_task(client.set_tag("delayed", 0))
        while network.request_count == request_count:
            await asyncio.sleep(0.01)
        command.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await command
        await account_commands.revoke_user(cluster.admin, "approver")
        await network.deliver_copy(-1)
    assert await cluster.admin.get_tags() == {"clinical": 0}
    changes = await account_commands.list_changes(cluster.admin)
    assert [item.description for item in changes[3:]] == [
        "tagged version 0 as clinical",
        "revoked user approver",
    ]


async def test_a_rotation_revokes_the_accounts_that_a_thief_has_added(start_cluster, tmp_path):
    cluster = await start_cluster()
    await add_users(cluster, tmp_path)
    async with AdminClient(shutil.copytree(cluster.admin_directory, tmp_path / "stolen")) as thief:
        await account_commands.add_user(thief, "thief", Role.APPROVER, tmp_path / "thief")
    assert await rotation.rotate_token(cluster.admin_directory, reason="stolen") == ([], ["thief"])
    assert (await account_commands.list_accounts(cluster.admin)).keys() == set(ROLES)
    changes = await account_commands.list_changes(cluster.admin)
    assert [(item.description, item.author.reason) for item in changes[-2:]] == [
        ("rotated the administration token", "stolen"),
        ("revoked user thief", "stolen"),
    ]


async def test_invalid_accounts_and_reasons_are_refused(start_cluster, tmp_path):
    cluster = await start_cluster()
    await add_users(cluster, tmp_path)
    for name, role, message in [
        ("Admin", Role.VIEWER, "user admin already exists"),
        ("VIEWER", Role.VIEWER, "user viewer already exists"),
        ("root", Role.ADMINISTRATOR, "only the administration token"),
        ("../x", Role.VIEWER, "invalid user name"),
    ]:
        with pytest.raises((RequestError, ConfigurationError), match=message):
            await account_commands.add_user(cluster.admin, name, role, tmp_path / "new")
    with pytest.raises(ConfigurationError, match="is never overwritten"):
        await account_commands.add_user(cluster.admin, "new", Role.VIEWER, tmp_path / "viewer")
    with pytest.raises(ConfigurationError, match="501 characters"):
        AdminClient(cluster.admin_directory, reason="x" * 501)
    async with AdminClient(cluster.admin_directory, reason="😀" * 500) as client:
        await client.pause_training()
    assert (await account_commands.list_changes(cluster.admin))[-1].author.reason == "😀" * 500
