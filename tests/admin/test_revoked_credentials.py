"""A revoked credential stays revoked, whoever has revoked it."""

import secrets
import shutil

import pytest
from msgspec.structs import replace

from mtfed.admin.client import AdminClient
from mtfed.admin.directory import AdminDirectory, hash_token
from mtfed.admin.revocations import list_valid_invitations, record_invitation
from mtfed.protocol import accounts, admin_api
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.commands import LogPosition
from mtfed.protocol.errors import MtfedError
from mtfed.protocol.roles import Role
from mtfed.site.commands.enrollment import enroll_site, read_invitation
from mtfed.storage import records, sqlite
from tests.admin.commands import read_json, run_command
from tests.admin.test_site_keys import restore_backup
from tests.support.open_bugs import check_setup, create_open_case

OPERATOR = "--admin-directory", "staff"


@pytest.fixture
async def cluster(start_cluster, tmp_path, monkeypatch):
    """It has the operator `staff`, whose directory is in the working directory."""
    cluster = await start_cluster()
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
    monkeypatch.chdir(tmp_path)
    await run_command("admin", "user", "add", "staff", "--role", "operator", "--output-directory", "staff")
    return cluster


@pytest.fixture
def enroll_with_invitation(small_cohort, tmp_path):
    def enroll(invitation, name):
        data_directory = small_cohort / "sites/site-000"
        return enroll_site(invitation, state_directory=tmp_path / name, data_directory=data_directory)

    return enroll


async def is_accepted(request):
    try:
        await request
    except MtfedError:
        return False
    return True


async def invite_site(directory, site_id, *options):
    path = directory / f"{secrets.token_hex(4)}.json"
    await run_command("admin", "invite", site_id, "--output", path, *options)
    return read_invitation(path)


@pytest.mark.parametrize("user", [(), OPERATOR])
@pytest.mark.parametrize("is_revoked", [False, True])
async def test_a_key_that_was_replaced_before_the_backup_stays_invalid(
    cluster, enroll_with_invitation, tmp_path, user, is_revoked
):
    await enroll_with_invitation(await invite_site(tmp_path, "alpha"), "leaked")
    await enroll_with_invitation(await invite_site(tmp_path, "alpha", *user), "current")
    if is_revoked:
        await run_command("admin", "revoke", "alpha", *user)
    await run_command("coordinator", "backup", "--output-directory", "backup")
    async with restore_backup(cluster, tmp_path):
        outcomes = {
            name: await is_accepted(run_command("site", "accept-epoch", 2, "--state-directory", name))
            for name in ("leaked", "current")
        }
    assert outcomes == {"leaked": False, "current": not is_revoked}


@pytest.mark.parametrize("is_reused", [False, True])
async def test_a_rotation_voids_an_invitation_with_another_sites_token(
    cluster, enroll_with_invitation, tmp_path, is_reused
):
    await enroll_with_invitation(used := await invite_site(tmp_path, "alpha"), "alpha")
    await enroll_with_invitation(await invite_site(tmp_path, "beta"), "beta")
    invitation = replace(used, site_id="beta", token=used.token if is_reused else secrets.token_bytes(32))
    request = admin_api.InviteRequest(token_hashes={"beta": hash_bytes(invitation.token)})
    async with AdminClient(tmp_path / "staff") as client:
        is_issued = await is_accepted(client.execute_command(admin_api.INVITE, request))
    check_setup(is_issued or is_reused, "the invitation with a new token was refused")
    await run_command("admin", "user", "revoke", "staff")
    await run_command("coordinator", "rotate-token")
    assert not await is_accepted(enroll_with_invitation(invitation, "other"))


@pytest.mark.parametrize("is_reused", [False, True])
async def test_a_rotation_revokes_an_account_with_another_users_token(cluster, tmp_path, is_reused):
    """The requests are those of someone who has the administration token, but not its directory."""
    await run_command("admin", "user", "add", "reader", "--role", "viewer", "--output-directory", "reader")
    path = tmp_path / "reader/token"
    revocation = accounts.RevokeUserRequest(name="reader", token_hash=hash_token(path.read_bytes()))
    await cluster.admin.execute_command(accounts.REVOKE_USER, revocation)
    if not is_reused:
        path.write_text(secrets.token_hex(32))
    account = accounts.Account(role=Role.OPERATOR, token_hash=hash_token(path.read_bytes()))
    request = accounts.AddUserRequest(name="other", account=account)
    is_issued = await is_accepted(cluster.admin.execute_command(accounts.ADD_USER, request))
    check_setup(is_issued or is_reused, "the account with a new token was refused")
    await run_command("coordinator", "rotate-token")
    assert not await is_accepted(run_command("admin", "pause", "--admin-directory", "reader"))


@pytest.mark.parametrize("is_rotated", [True, False])
async def test_a_revoked_operators_invitation_enrolls_no_site(
    cluster, enroll_with_invitation, tmp_path, is_rotated
):
    invitation = await invite_site(tmp_path, "alpha", *OPERATOR)
    await run_command("admin", "user", "revoke", "staff")
    if is_rotated:
        await run_command("coordinator", "rotate-token")
    assert not await is_accepted(enroll_with_invitation(invitation, "alpha"))


@pytest.mark.parametrize("user", [(), OPERATOR])
async def test_a_site_that_was_revoked_after_the_backup_stays_revoked(
    cluster, enroll_with_invitation, tmp_path, user
):
    await enroll_with_invitation(await invite_site(tmp_path, "alpha"), "alpha")
    await run_command("coordinator", "backup", "--output-directory", "backup")
    await run_command("admin", "revoke", "alpha", *user)
    async with restore_backup(cluster, tmp_path):
        assert not await is_accepted(run_command("site", "accept-epoch", 2, "--state-directory", "alpha"))


async def list_accepted_keys(*names):
    return [
        name
        for name in names
        if await is_accepted(run_command("site", "accept-epoch", 2, "--state-directory", name))
    ]


@pytest.mark.parametrize(
    "options",
    [
        ("--operator-directory", "laptop"),
        create_open_case((), reason="only the lost replicas and the operator's directory had the changes"),
    ],
)
async def test_a_restore_orders_the_later_changes_of_an_operator_on_another_host(
    cluster, enroll_with_invitation, tmp_path, options
):
    remote = "--admin-directory", shutil.copytree(tmp_path / "staff", tmp_path / "laptop")
    for site_id in ("revoked", "replaced", "returned", "unchanged"):
        await enroll_with_invitation(await invite_site(tmp_path, site_id), f"{site_id}-0")
    await run_command("coordinator", "backup", "--output-directory", "backup")
    for site_id, users in (("replaced", [(), remote]), ("revoked", [()]), ("returned", [remote, ()])):
        for number, user in enumerate(users, 1):
            await enroll_with_invitation(await invite_site(tmp_path, site_id, *user), f"{site_id}-{number}")
    await run_command("admin", "revoke", "revoked", *remote)
    async with restore_backup(cluster, tmp_path, *options):
        accepted = await list_accepted_keys(*sorted(path.name for path in tmp_path.glob("*ed-[0-9]")))
    assert accepted == ["replaced-2", "returned-2", "unchanged-0"]


async def test_a_restore_keeps_what_an_operator_has_readmitted_or_ended_before_the_backup(
    cluster, enroll_with_invitation, tmp_path
):
    await enroll_with_invitation(await invite_site(tmp_path, "readmitted"), "former")
    await run_command("admin", "revoke", "readmitted")
    await enroll_with_invitation(await invite_site(tmp_path, "readmitted", *OPERATOR), "current")
    await invite_site(tmp_path, "readmitted", *OPERATOR)  # It ends with the account, and so costs no key.
    await invite_site(tmp_path, "dismissed")
    await run_command("admin", "revoke", "dismissed", *OPERATOR)
    await run_command("admin", "user", "revoke", "staff")
    await run_command("coordinator", "backup", "--output-directory", "backup")
    async with restore_backup(cluster, tmp_path):
        assert await list_accepted_keys("former", "current") == ["current"]
        states = {site.site_id: site.state for site in (await cluster.admin.get_status()).sites}
    assert states["dismissed"] == "revoked"


@pytest.mark.parametrize("directory_name", ["staff", "admin"])
async def test_a_forged_or_undated_record_revives_no_key(
    cluster, enroll_with_invitation, tmp_path, directory_name
):
    """A former operator edits a record, or release 0.5.0 has written the administrator's."""
    await enroll_with_invitation(await invite_site(tmp_path, "alpha"), "leaked")
    (record,) = list_valid_invitations(admin := AdminDirectory(cluster.admin_directory))
    await enroll_with_invitation(await invite_site(tmp_path, "alpha", *OPERATOR), "current")
    await run_command("admin", "user", "revoke", "staff")
    await run_command("coordinator", "backup", "--output-directory", "backup")
    if directory_name == "admin":
        record_invitation(admin, replace(record, format_version=3, position=None))
    else:
        position = LogPosition(epoch=1, revision=10**6)
        record_invitation(AdminDirectory(tmp_path / "staff"), replace(record, position=position))
    async with restore_backup(cluster, tmp_path):
        assert await list_accepted_keys("leaked") == []


async def test_a_key_stays_replaced_by_the_invitation_of_an_operator_who_was_revoked_later(
    cluster, enroll_with_invitation, tmp_path
):
    await enroll_with_invitation(await invite_site(tmp_path, "alpha"), "leaked")
    invitation = await invite_site(tmp_path, "alpha", *OPERATOR)
    await run_command("coordinator", "backup", "--output-directory", "backup")
    await enroll_with_invitation(invitation, "current")
    await run_command("admin", "user", "revoke", "staff")
    async with restore_backup(cluster, tmp_path):
        assert await list_accepted_keys("leaked", "current") == ["current"]


async def test_a_rotation_voids_a_used_token_that_was_registered_again(
    cluster, enroll_with_invitation, tmp_path
):
    await enroll_with_invitation(used := await invite_site(tmp_path, "alpha"), "alpha")
    request = admin_api.InviteRequest(token_hashes={"alpha": hash_bytes(used.token)})
    await cluster.admin.execute_command(admin_api.INVITE, request)
    await run_command("coordinator", "rotate-token")
    assert not await is_accepted(enroll_with_invitation(used, "other"))


async def test_a_thief_keeps_no_account_by_reviving_or_hiding_it(cluster, tmp_path):
    stolen = "--admin-directory", shutil.copytree(cluster.admin_directory, tmp_path / "stolen")
    await run_command("admin", "user", "add", "thief", "--role", "operator", *stolen)
    await run_command("coordinator", "backup", "--output-directory", "backup")
    await run_command("admin", "user", "revoke", "thief", *stolen)
    await run_command("admin", "user", "revoke", "staff")
    account = accounts.Account(
        role=Role.OPERATOR, token_hash=hash_token((tmp_path / "staff/token").read_bytes())
    )
    request = accounts.AddUserRequest(name="staff", account=account)
    await cluster.admin.execute_command(accounts.ADD_USER, request)
    await run_command("coordinator", "rotate-token")
    assert await read_json("admin", "user", "list") == {}
    async with restore_backup(cluster, tmp_path):
        assert await read_json("admin", "user", "list") == {}


async def remove_inviters(cluster):
    """Store the sites' records as release 0.5.0 did."""
    await (replica := cluster.replicas["replica-1"]).kill()
    async with sqlite.SqliteStore(replica.paths.metadata_directory / sqlite.FILE_NAME) as store:
        for entry in (await store.get_range(records.SITE_PREFIX)).entries:
            site = replace(decode(entry.value, records.SiteRecord), inviter_token_hash=None)
            await store.commit_transaction(conditions={}, puts={entry.key: encode(site)})
    await replica.start()


async def test_a_revoked_operators_invitation_of_release_050_enrolls_no_site(
    cluster, enroll_with_invitation, tmp_path
):
    invitation = await invite_site(tmp_path, "alpha", *OPERATOR)
    await remove_inviters(cluster)
    await run_command("admin", "user", "revoke", "staff")
    assert not await is_accepted(enroll_with_invitation(invitation, "alpha"))


async def test_a_revocation_voids_only_that_operators_invitations_of_release_050(
    cluster, enroll_with_invitation, tmp_path
):
    """The history truncates the long list of sites before it names `last`."""
    await run_command("admin", "user", "add", "other", "--role", "operator", "--output-directory", "other")
    invitations = {"earlier": await invite_site(tmp_path, "earlier")}
    site_ids = ["replaced", *(f"{index:060}" for index in range(140)), "last"]
    await run_command("admin", "invite", *site_ids, "--output-directory", "bulk", *OPERATOR)
    invitations["last"] = read_invitation(tmp_path / "bulk/last.invitation.json")
    invitations["replaced"] = await invite_site(tmp_path, "replaced", "--admin-directory", "other")
    await remove_inviters(cluster)
    await run_command("admin", "user", "revoke", "staff")
    outcomes = {
        name: await is_accepted(enroll_with_invitation(item, name)) for name, item in invitations.items()
    }
    assert outcomes == {"earlier": True, "last": False, "replaced": True}
