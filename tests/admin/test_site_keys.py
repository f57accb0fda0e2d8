"""Inviting sites, and what a restore does to their keys."""

import pytest

from mtfed.admin.invitations import read_site_ids
from mtfed.protocol.errors import ConfigurationError, RequestError
from mtfed.site.commands.enrollment import read_invitation
from tests.admin.commands import are_replicas_ready, run_command, run_replicas, wait_for_status


@pytest.fixture
async def cluster(start_cluster, tmp_path, monkeypatch):
    cluster = await start_cluster()
    await cluster.admin.pause_training()
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
    return cluster


@pytest.fixture
def enroll_site(small_cohort, tmp_path):
    async def enroll_into_directory(invitation_path, directory_name):
        options = (
            "--data-directory",
            small_cohort / "sites/site-000",
            "--state-directory",
            tmp_path / directory_name,
        )
        await run_command("site", "enroll", invitation_path, *options)

    return enroll_into_directory


async def test_one_command_invites_many_sites(cluster, enroll_site, tmp_path):
    site_ids = [f"site-{index:03}" for index in range(238)] + ["协和 医院"]
    path = tmp_path / "sites.txt"
    path.write_text("\r\n".join(["# The north", *site_ids, "", " site-000 "]), encoding="utf-8-sig")
    await run_command(
        "admin", "invite", "extra", "--sites-file", path, "--output-directory", tmp_path / "out"
    )
    invitations = [read_invitation(path) for path in (tmp_path / "out").iterdir()]
    assert len({invitation.token for invitation in invitations}) == 240
    assert await cluster.admin.list_site_ids() == ["extra", *site_ids]
    await enroll_site(tmp_path / "out/协和 医院.invitation.json", "state")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("a", "b/c"), "invalid site ID"),
        (("a", "A"), "letter case"),
        (("a", "b", "--output=x"), "takes one site"),
        ((), "no site"),
    ],
)
async def test_an_invalid_list_is_refused_before_any_request(arguments, message):
    with pytest.raises(ConfigurationError, match=message):
        await run_command("admin", "invite", *arguments)


@pytest.mark.parametrize("contents", [b"Site ID\nalpha\n", b"alpha;North\n", "alpha\n".encode("utf-16")])
def test_a_table_is_not_read_as_site_ids(tmp_path, contents):
    (tmp_path / "sites.csv").write_bytes(contents)
    with pytest.raises(ConfigurationError, match=r"line 1|UTF-8"):
        read_site_ids(tmp_path / "sites.csv")


async def test_a_restore_keeps_a_replaced_key_invalid_and_readmits_its_successor(
    cluster, enroll_site, tmp_path
):
    async def invite_sites(*site_ids):
        await run_command("admin", "invite", *site_ids, "--output-directory", tmp_path)

    async def enroll_sites(suffix, *site_ids):
        for site_id in site_ids:
            await enroll_site(tmp_path / f"{site_id}.invitation.json", f"{site_id}-{suffix}")

    async def accept_epoch(directory):
        await run_command("site", "accept-epoch", 2, "--state-directory", directory)

    site_ids = ("replaced", "revoked", "pending", "twice")
    await invite_sites(*site_ids, "unchanged")
    await enroll_sites("former", *site_ids)
    await enroll_sites("current", "unchanged")
    await invite_sites("pending")
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
    await invite_sites("twice", "dismissed")
    await enroll_sites("second-former", "twice", "dismissed")
    for site_id in ("revoked", "dismissed"):
        await run_command("admin", "revoke", site_id)
    await invite_sites("replaced", "revoked", "twice", "added")
    await enroll_sites("current", *site_ids, "added")
    await cluster.replicas["replica-1"].kill()

    await run_command("coordinator", "restore", tmp_path / "backup", "--output-directory", tmp_path / "new")
    async with run_replicas(tmp_path / "new/replica-1"):
        await wait_for_status(cluster.admin_directory, are_replicas_ready)
        for directory in tmp_path.glob("*-former"):
            with pytest.raises(RequestError, match="needs a new invitation"):
                await accept_epoch(directory)
        with pytest.raises(RequestError, match="was used, replaced or revoked"):
            await enroll_sites("replayed", "replaced")
        for directory in tmp_path.glob("*-current"):
            await accept_epoch(directory)
        states = {site.site_id: site.state for site in (await cluster.admin.get_status()).sites}
        assert states.pop("dismissed") == "revoked"
        assert states == dict.fromkeys((*site_ids, "unchanged", "added"), "enrolled")
