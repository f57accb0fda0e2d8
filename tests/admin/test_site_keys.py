"""Inviting sites, and what a restore does to their keys."""

import asyncio
import contextlib
import json
import shutil
import sys
import tomllib

import pytest
from msgspec.structs import replace

from mtfed.admin.client import AdminClient
from mtfed.admin.directory import AdminDirectory
from mtfed.admin.invitations import read_site_ids
from mtfed.admin.revocations import Revocation, reapply_revocations, record_pending_revocation
from mtfed.protocol.admin_api import REVOKE
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import MetadataDump
from mtfed.protocol.commands import CANCEL_COMMAND
from mtfed.protocol.errors import ConfigurationError, RequestError, StorageError, UnavailableError
from mtfed.protocol.trust import PUBLISH_TRUST
from mtfed.simulation.registration import register_tasks
from mtfed.site.commands.enrollment import read_invitation
from mtfed.storage.records import ROUND_KEY
from mtfed.storage.seed import get_round, get_sites
from tests.admin.commands import are_replicas_ready, run_command, run_replicas, wait_for_status
from tests.support.open_bugs import create_open_case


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


async def test_an_invitation_that_cannot_be_written_voids_no_earlier_one(cluster, enroll_site, tmp_path):
    await run_command("admin", "invite", "alpha", "--output-directory", tmp_path)
    command = (sys.executable, "-m", "mtfed", "admin", "invite", "alpha", "--output-directory", tmp_path)
    process = await asyncio.create_subprocess_exec(
        "sh", "-c", 'ulimit -f 0; exec "$@"', "sh", *command, stderr=asyncio.subprocess.PIPE
    )
    assert b"cannot write" in (await process.communicate())[1]
    await enroll_site(tmp_path / "alpha.invitation.json", "alpha")


@contextlib.asynccontextmanager
async def restore_backup(cluster, directory, *options):
    await cluster.replicas["replica-1"].kill()
    await run_command(
        "coordinator", "restore", directory / "backup", "--output-directory", directory / "new", *options
    )
    async with run_replicas(directory / "new/replica-1"):
        await wait_for_status(cluster.admin_directory, are_replicas_ready)
        yield


async def test_an_invitation_that_was_used_after_the_backup_stays_used(cluster, enroll_site, tmp_path):
    await run_command("admin", "invite", "alpha", "--output-directory", tmp_path)
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
    await enroll_site(tmp_path / "alpha.invitation.json", "alpha")
    async with restore_backup(cluster, tmp_path):
        with pytest.raises(RequestError, match="was used, replaced or revoked"):
            await enroll_site(tmp_path / "alpha.invitation.json", "replayed")
        await run_command("site", "accept-epoch", 2, "--state-directory", tmp_path / "alpha")


async def test_a_longer_list_of_sites_costs_no_enrolled_site_its_key(cluster, enroll_site, tmp_path):
    path, options = tmp_path / "sites.txt", ("--output-directory", tmp_path)
    path.write_text("alpha\n")
    await run_command("admin", "invite", "--sites-file", path, *options)
    await enroll_site(tmp_path / "alpha.invitation.json", "alpha")
    path.write_text("alpha\nbeta\n")
    await run_command("admin", "invite", "--sites-file", path, *options)
    await enroll_site(tmp_path / "beta.invitation.json", "beta")
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
    async with restore_backup(cluster, tmp_path):
        for name in ("alpha", "beta"):
            await run_command("site", "accept-epoch", 2, "--state-directory", tmp_path / name)


async def test_a_list_of_sites_undoes_no_revocation(cluster, enroll_site, tmp_path):
    path, options = tmp_path / "sites.txt", ("--output-directory", tmp_path)
    path.write_text("alpha\n")
    await run_command("admin", "invite", "--sites-file", path, *options)
    await enroll_site(tmp_path / "alpha.invitation.json", "alpha")
    await run_command("admin", "revoke", "alpha")
    path.write_text("alpha\nbeta\n")
    output = await run_command("admin", "invite", "--sites-file", path, *options)
    dump = await cluster.admin.dump_metadata()
    assert [site_id for site_id, site in get_sites(dump).items() if site.unused_token_hash] == ["beta"]
    assert await is_revoked_by_restore(cluster, dump)
    assert "revoked" in output and "alpha" in output
    await run_command("admin", "invite", "alpha", "--sites-file", path, *options)
    await enroll_site(tmp_path / "alpha.invitation.json", "alpha")


async def test_a_copy_that_keeps_deleted_files_has_the_revocation(cluster, enroll_site, tmp_path):
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
    await run_command("admin", "invite", "alpha", "--output-directory", tmp_path)
    await enroll_site(tmp_path / "alpha.invitation.json", "alpha")
    copy = shutil.copytree(cluster.admin_directory, tmp_path / "copy")
    await run_command("admin", "revoke", "alpha")
    shutil.copytree(cluster.admin_directory, copy, dirs_exist_ok=True)
    async with restore_backup(cluster, tmp_path, "--admin-directory", copy):
        with pytest.raises(RequestError, match=r"revoked|needs a new invitation"):
            await run_command("site", "accept-epoch", 2, "--state-directory", tmp_path / "alpha")


@pytest.mark.parametrize("command", ["revoke", "invite"])
async def test_a_backup_of_a_rolled_back_cluster_revives_no_key(cluster, enroll_site, tmp_path, command):
    """The cluster has lost the change, and has reached a later round since."""
    await run_command("admin", "invite", "alpha", "--output-directory", tmp_path)
    await enroll_site(tmp_path / "alpha.invitation.json", "leaked")
    dump = await cluster.admin.dump_metadata()
    await (cluster.admin.revoke_site if command == "revoke" else cluster.admin.invite_site)("alpha")
    entries = dump.entries | {ROUND_KEY: encode(replace(get_round(dump), round_number=5))}
    restored = reapply_revocations(AdminDirectory(cluster.admin_directory), MetadataDump(entries=entries))
    site = get_sites(restored)["alpha"]
    assert site.is_revoked or site.public_key is None


async def is_revoked_by_restore(cluster, dump):
    restored = reapply_revocations(AdminDirectory(cluster.admin_directory), dump)
    return get_sites(restored)["alpha"].is_revoked


@pytest.mark.parametrize(
    ("error_type", "is_delivered"),
    [(UnavailableError, True), (asyncio.CancelledError, True), (UnavailableError, False)],
)
async def test_a_restore_agrees_with_a_revocation_that_ended_in_an_error(
    cluster, monkeypatch, error_type, is_delivered
):
    await cluster.admin.invite_site("alpha")
    dump = await cluster.admin.dump_metadata()
    call_endpoint = AdminClient.call_endpoint

    async def drop_message(self, endpoint, request, **options):
        if endpoint is REVOKE and is_delivered:
            await call_endpoint(self, endpoint, request, **options)
        if endpoint is REVOKE or (endpoint is CANCEL_COMMAND and is_delivered):
            raise error_type
        return await call_endpoint(self, endpoint, request, **options)

    monkeypatch.setattr(AdminClient, "call_endpoint", drop_message)
    with pytest.raises(error_type):
        await cluster.admin.revoke_site("alpha")
    assert get_sites(await cluster.admin.dump_metadata())["alpha"].is_revoked == is_delivered
    assert await is_revoked_by_restore(cluster, dump) == is_delivered


async def test_a_revocation_that_cannot_be_recorded_has_no_effect(cluster):
    await cluster.admin.invite_site("alpha")
    dump = await cluster.admin.dump_metadata()
    blocking_file = AdminDirectory(cluster.admin_directory).revocation_directory
    blocking_file.touch()
    with pytest.raises(StorageError, match=r"alpha is not revoked, .* repeat the command"):
        await cluster.admin.revoke_site("alpha")
    assert not get_sites(await cluster.admin.dump_metadata())["alpha"].is_revoked
    blocking_file.unlink()
    await cluster.admin.revoke_site("alpha")
    assert await is_revoked_by_restore(cluster, dump)


async def test_a_corrupt_record_of_an_invitation_does_not_block_a_revocation(cluster):
    await cluster.admin.invite_site("alpha")
    (path,) = AdminDirectory(cluster.admin_directory).invitation_directory.iterdir()
    record, dump = path.read_bytes(), await cluster.admin.dump_metadata()
    path.write_bytes(bytes(100))
    await cluster.admin.revoke_site("alpha")
    assert get_sites(await cluster.admin.dump_metadata())["alpha"].is_revoked
    path.write_bytes(record)
    assert await is_revoked_by_restore(cluster, dump)


async def test_an_invitation_follows_a_revocation_that_met_a_corrupt_record(cluster):
    await cluster.admin.invite_site("alpha")
    (path,) = AdminDirectory(cluster.admin_directory).invitation_directory.iterdir()
    record = path.read_bytes()
    path.write_bytes(bytes(100))
    await cluster.admin.revoke_site("alpha")
    path.write_bytes(record)
    await cluster.admin.invite_site("alpha")
    dump, record = await cluster.admin.dump_metadata(), path.read_bytes()
    assert not await is_revoked_by_restore(cluster, dump)
    path.write_bytes(bytes(100))
    await cluster.admin.revoke_site("alpha")
    path.write_bytes(record)
    assert await is_revoked_by_restore(cluster, dump)


async def test_an_invitation_that_meets_a_corrupt_record_has_no_effect(cluster):
    await cluster.admin.invite_site("alpha")
    (path,) = AdminDirectory(cluster.admin_directory).invitation_directory.iterdir()
    sites = get_sites(await cluster.admin.dump_metadata())
    path.write_bytes(bytes(100))
    with pytest.raises(ConfigurationError, match=path.name):
        await cluster.admin.invite_site("alpha")
    assert get_sites(await cluster.admin.dump_metadata()) == sites


@pytest.mark.parametrize(
    ("old", "new", "has_checksum"),
    [("alpha", "alphc", True), ("alpha", "alphc", False), ("round_number = 0", "round_number = 1", True)],
)
async def test_a_restore_refuses_an_altered_record_of_a_revocation(cluster, old, new, has_checksum):
    await cluster.admin.invite_site("alpha")
    dump = await cluster.admin.dump_metadata()
    await cluster.admin.revoke_site("alpha")
    (path,) = AdminDirectory(cluster.admin_directory).revocation_directory.iterdir()
    if not has_checksum:  # As release 0.4.0 stores it.
        path.write_text(path.read_text().partition("[position]")[0].replace("version = 5", "version = 2"))
    path.write_text(path.read_text(), newline="\r\n")
    assert await is_revoked_by_restore(cluster, dump)
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(ConfigurationError, match=f"{path.name} is corrupt"):
        await is_revoked_by_restore(cluster, dump)


async def test_a_restore_refuses_a_truncated_record(cluster):
    dump, admin = await cluster.admin.dump_metadata(), AdminDirectory(cluster.admin_directory)
    await cluster.admin.invite_site("alpha")
    await cluster.admin.revoke_site("alpha")
    accepted_prefixes = []
    for path in (*admin.invitation_directory.iterdir(), *admin.revocation_directory.iterdir()):
        record = path.read_bytes()
        for size in range(len(record.rstrip())):
            path.write_bytes(record[:size])
            with contextlib.suppress(ConfigurationError):
                reapply_revocations(admin, dump)
                accepted_prefixes.append(record[:size])
        path.write_bytes(record)
    assert accepted_prefixes == []


@pytest.mark.parametrize(
    "is_truncated", [False, create_open_case(True, reason="that release can have written the same bytes")]
)
async def test_a_revocation_of_release_040_holds_without_its_last_line(cluster, is_truncated):
    """That release wrote no checksum."""
    admin = AdminDirectory(cluster.admin_directory)
    await cluster.admin.invite_site("alpha")
    dump = await cluster.admin.dump_metadata()
    await cluster.admin.revoke_site("alpha")
    for path in (*admin.invitation_directory.glob("*.toml"), *admin.revocation_directory.glob("*.toml")):
        record = tomllib.loads(path.read_text()) | {"format_version": 2}
        names = ["format_version", "site_id", "round_number", "token_hash"]
        if is_truncated and path.parent == admin.revocation_directory:
            names.pop()
        path.write_text("".join(f"{name} = {json.dumps(record[name])}\n" for name in names))
    assert await is_revoked_by_restore(cluster, dump)


async def test_a_revocation_that_meets_two_corrupt_records_follows_the_invitation(cluster):
    admin = AdminDirectory(cluster.admin_directory)
    for _ in range(2):
        await cluster.admin.invite_site("alpha")
        dump = await cluster.admin.dump_metadata()
        assert not await is_revoked_by_restore(cluster, dump)
        (invitation_path,) = admin.invitation_directory.iterdir()
        record = invitation_path.read_bytes()
        for path in (invitation_path, *admin.revocation_directory.glob("*")):
            path.write_bytes(bytes(100))
        await cluster.admin.revoke_site("alpha")
        invitation_path.write_bytes(record)
        assert await is_revoked_by_restore(cluster, dump)


async def test_a_failed_revocation_keeps_the_record_of_a_concurrent_one(cluster):
    await cluster.admin.invite_site("alpha")
    dump, admin = await cluster.admin.dump_metadata(), AdminDirectory(cluster.admin_directory)
    restore_record = record_pending_revocation(admin, Revocation(site_id="alpha", round_number=0))
    await cluster.admin.revoke_site("alpha")
    restore_record()
    assert await is_revoked_by_restore(cluster, dump)


async def test_a_refused_revocation_leaves_no_record(cluster):
    with pytest.raises(RequestError, match="never invited"):
        await cluster.admin.revoke_site("alhpa")
    dump = reapply_revocations(AdminDirectory(cluster.admin_directory), await cluster.admin.dump_metadata())
    assert get_sites(dump) == {}


async def test_a_restore_makes_no_revoked_site_a_member(cluster, enroll_site, tmp_path):
    await run_command("admin", "invite", "alpha", "--output-directory", tmp_path)
    await enroll_site(tmp_path / "alpha.invitation.json", "alpha")
    await register_tasks(tmp_path / "alpha")
    await run_command("admin", "revoke", "alpha")
    await run_command("admin", "invite", "alpha", "--output-directory", tmp_path)
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
    async with restore_backup(cluster, tmp_path):
        (site,) = (await cluster.admin.get_status()).sites
        assert site.state == "revoked" or not site.label_counts


async def test_a_new_token_voids_the_invitations_of_its_thief(cluster, enroll_site, tmp_path):
    stolen = shutil.copytree(cluster.admin_directory, tmp_path / "stolen")
    await run_command("admin", "invite", "alpha", "beta", "--output-directory", tmp_path)
    await enroll_site(tmp_path / "alpha.invitation.json", "alpha")
    await run_command(
        "admin", "invite", "alpha", "--output", tmp_path / "forged.json", "--admin-directory", stolen
    )
    output = await run_command("coordinator", "rotate-token")
    with pytest.raises(RequestError, match="was used, replaced or revoked"):
        await enroll_site(tmp_path / "forged.json", "thief")
    assert "alpha" in output and "beta" not in output
    await enroll_site(tmp_path / "beta.invitation.json", "beta")
    assert "Coordinator:" not in await run_command("site", "status", "--state-directory", tmp_path / "alpha")


@pytest.mark.parametrize("command", ["rotate-token", "rotate-signing-key", "rotate-authority"])
async def test_a_restore_finishes_a_rotation_that_was_interrupted_after_its_publication(
    cluster, enroll_site, tmp_path, monkeypatch, command
):
    async def interrupt_after_publication(self, endpoint, request, **options):
        response = await call_endpoint(self, endpoint, request, **options)
        if endpoint is PUBLISH_TRUST:
            raise InterruptedError
        return response

    await run_command("admin", "invite", "alpha", "--output-directory", tmp_path)
    await enroll_site(tmp_path / "alpha.invitation.json", "alpha")
    call_endpoint = AdminClient.call_endpoint
    with monkeypatch.context() as patch:
        patch.setattr(AdminClient, "call_endpoint", interrupt_after_publication)
        with pytest.raises(InterruptedError):
            await run_command("coordinator", command)
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
    async with restore_backup(cluster, tmp_path):
        await run_command("site", "accept-epoch", 2, "--state-directory", tmp_path / "alpha")
        await run_command("audit")
    assert not list(cluster.admin_directory.glob("*.new"))
