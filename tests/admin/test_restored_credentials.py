"""The credentials with which a backup is audited and restored."""

import contextlib

import pytest

from mtfed.admin.directory import AdminDirectory, get_pending_path
from mtfed.protocol.errors import ConfigurationError, RequestError, UnavailableError
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.site.client import SiteClient
from tests.admin.commands import run_command
from tests.admin.test_site_keys import restore_backup


async def test_a_repeated_list_of_invitations_after_a_restore_costs_no_key(
    start_cluster, small_cohort, tmp_path, monkeypatch
):
    cluster = await start_cluster()
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
    (tmp_path / "sites.txt").write_text("alpha\n")
    invite_command = (
        "admin",
        "invite",
        "--sites-file",
        tmp_path / "sites.txt",
        "--output-directory",
        tmp_path,
    )
    state_option = ("--state-directory", tmp_path / "alpha")
    data_option = ("--data-directory", small_cohort / "sites/site-000")
    await run_command(*invite_command)
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
    await run_command("site", "enroll", tmp_path / "alpha.invitation.json", *data_option, *state_option)
    output = ""
    async with restore_backup(cluster, tmp_path):
        await run_command(*invite_command)
        with contextlib.suppress(RequestError):
            output = await run_command("site", "accept-epoch", 2, *state_option)
    assert "Accepted epoch 2" in output


async def test_a_list_of_invitations_between_two_restores_costs_no_key(
    start_cluster, small_cohort, tmp_path, monkeypatch
):
    cluster = await start_cluster()
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
    monkeypatch.chdir(tmp_path)

    async def enroll_site(name):
        options = ("--data-directory", small_cohort / "sites/site-000", "--state-directory", name)
        await run_command("site", "enroll", f"{name}.invitation.json", *options)

    (tmp_path / "sites.txt").write_text("alpha\npending\n")
    await run_command("admin", "invite", "--sites-file", "sites.txt")
    await run_command("coordinator", "backup", "--output-directory", "backup")
    await enroll_site("alpha")
    async with restore_backup(cluster, tmp_path):
        (tmp_path / "sites.txt").write_text("alpha\npending\nadded\n")
        invite_output = await run_command("admin", "invite", "--sites-file", "sites.txt")
        await run_command("site", "accept-epoch", 2, "--state-directory", "alpha")
        await run_command("admin", "invite", "pending")
        for name in ("pending", "added"):
            await enroll_site(name)
        await run_command("coordinator", "backup", "--output-directory", "second/backup")
    accepted_names = []
    async with restore_backup(cluster, tmp_path / "second"):
        for name in ("alpha", "pending", "added"):
            with contextlib.suppress(RequestError):
                await run_command("site", "accept-epoch", 3, "--state-directory", name)
                accepted_names.append(name)
    assert accepted_names == ["alpha", "pending", "added"]
    assert "alpha pending" in invite_output


@pytest.mark.parametrize("rank", [1, 2])
async def test_a_site_accepts_the_epoch_while_its_preferred_replica_is_gone(
    start_cluster, small_cohort, tmp_path, monkeypatch, rank
):
    cluster = await start_cluster()
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
    monkeypatch.chdir(tmp_path)
    await run_command("coordinator", "backup", "--output-directory", "backup")
    await run_command("admin", "invite", "alpha")
    options = ("--data-directory", small_cohort / "sites/site-000", "--state-directory", "alpha")
    await run_command("site", "enroll", "alpha.invitation.json", *options)
    output = ""
    async with restore_backup(cluster, tmp_path):
        with reserve_ports() as port, contextlib.suppress(UnavailableError):
            urls = [f"https://{HOST}:{port + index}" for index in range(2)]
            urls.insert(rank, cluster.replicas["replica-1"].url)
            monkeypatch.setattr(SiteClient, "_rank_urls", lambda *_: urls)
            output = await run_command("site", "accept-epoch", 2, "--state-directory", "alpha")
    assert "Accepted epoch 2" in output


@pytest.mark.parametrize("name", ["missing", "admin"])
async def test_the_audit_of_a_backup_refuses_a_missing_admin_directory(backup, tmp_path, monkeypatch, name):
    (tmp_path / "empty").mkdir()
    monkeypatch.chdir(tmp_path / "empty")
    output = ""
    with contextlib.suppress(ConfigurationError):
        output = await run_command("audit", "--backup", backup.directory, "--admin-directory", name)
    assert "The audit passed" not in output


async def test_a_restore_from_a_copy_that_keeps_deleted_files_trusts_no_retired_authority(
    start_cluster, tmp_path, monkeypatch
):
    cluster = await start_cluster()
    admin = AdminDirectory(cluster.admin_directory)
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(admin.root))
    await run_command("coordinator", "rotate-authority")
    retired_key, retired_certificate = admin.ca_key.read_bytes(), admin.ca_certificate.read_bytes()
    await run_command("coordinator", "rotate-authority")
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
    # `cp -a` leaves this file in a copy that was refreshed during the first rotation.
    get_pending_path(admin.ca_key).write_bytes(retired_key)
    async with restore_backup(cluster, tmp_path):
        trusted_certificates = (tmp_path / "new/replica-1/tls/ca.pem").read_bytes()
    assert retired_certificate not in trusted_certificates
