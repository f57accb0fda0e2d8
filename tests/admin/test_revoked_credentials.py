"""A revoked credential stays revoked, whoever has revoked it. Unmarked cases are controls."""

import secrets

import pytest
from msgspec.structs import replace

from mtfed.admin.client import AdminClient
from mtfed.admin.directory import hash_token
from mtfed.protocol import accounts, admin_api
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.errors import MtfedError
from mtfed.protocol.roles import Role
from mtfed.site.commands.enrollment import enroll_site, read_invitation
from tests.admin.commands import run_command
from tests.admin.test_site_keys import restore_backup
from tests.support.open_bugs import check_setup, create_open_case

OPERATOR = "--admin-directory", "staff"
OLDER_INVITATION = "a restore takes admin/'s invitation of the backup's round number for a later one"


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


@pytest.mark.parametrize("user", [(), create_open_case(OPERATOR, reason=OLDER_INVITATION)])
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


@pytest.mark.parametrize(
    "is_reused", [False, create_open_case(True, reason="token hashes are compared without their site")]
)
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


@pytest.mark.parametrize(
    "is_reused", [False, create_open_case(True, reason="token hashes are compared without name and role")]
)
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


@pytest.mark.parametrize(
    "is_rotated", [True, create_open_case(False, reason="revoking an account keeps its invitations")]
)
async def test_a_revoked_operators_invitation_enrolls_no_site(
    cluster, enroll_with_invitation, tmp_path, is_rotated
):
    invitation = await invite_site(tmp_path, "alpha", *OPERATOR)
    await run_command("admin", "user", "revoke", "staff")
    if is_rotated:
        await run_command("coordinator", "rotate-token")
    assert not await is_accepted(enroll_with_invitation(invitation, "alpha"))


@pytest.mark.parametrize("user", [(), create_open_case(OPERATOR, reason="admin/ has no record of it")])
async def test_a_site_that_was_revoked_after_the_backup_stays_revoked(
    cluster, enroll_with_invitation, tmp_path, user
):
    await enroll_with_invitation(await invite_site(tmp_path, "alpha"), "alpha")
    await run_command("coordinator", "backup", "--output-directory", "backup")
    await run_command("admin", "revoke", "alpha", *user)
    async with restore_backup(cluster, tmp_path):
        assert not await is_accepted(run_command("site", "accept-epoch", 2, "--state-directory", "alpha"))
