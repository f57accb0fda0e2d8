"""Upgrades, downgrades and mixed releases. An earlier release's source comes from the Git history."""

import asyncio
import contextlib
import io
import os
import re
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from mtfed.admin.audit import audit_federation
from mtfed.admin.client import AdminClient
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.base import format_json
from mtfed.protocol.configuration import ModelConfiguration
from mtfed.protocol.endpoint import RELEASE, RELEASE_NUMBERS
from mtfed.protocol.errors import RefusalReason, RequestError
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.site.activity import read_activity
from mtfed.site.loop import run_site
from mtfed.site.state import SiteState
from tests.admin.commands import run_command
from tests.admin.federation import write_federation
from tests.formats.sample import run_in_background
from tests.site.federation import get_site_status, wait_for_installation, wait_until, write_dataset

RELEASED_COMMIT = "63de519"
RELEASE_0_3_1_COMMIT = "974f262"
RELEASE_0_4_3_COMMIT = "5e7e6b94"

pytestmark = pytest.mark.timeout(1800)


async def wait_for_released_build(condition):
    """A released build first compiles all of its kernels, which takes minutes on a busy machine."""
    await wait_until(condition, timeout_seconds=900)


class ReleasedBuild:
    def __init__(self, directory, commit=RELEASED_COMMIT):
        archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=Path(__file__).parents[2])
        with tarfile.open(fileobj=io.BytesIO(archive)) as source:
            source.extractall(directory / "released", filter="data")
        environment = os.environ | {
            "PYTHONPATH": str(directory / "released" / "src"),
            "NO_PROXY": HOST,
            "MTFED_ADMIN_DIRECTORY": "cluster/admin",
        }
        self._options = {"cwd": directory, "env": environment}

    async def run_command(self, *arguments, exit_status=0):
        command = [sys.executable, "-m", "mtfed", *arguments]
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, **self._options)
        output = " ".join((result.stdout + result.stderr).decode().split())
        assert result.returncode == exit_status, output
        return output

    async def enroll_site(self, site_id, **options):
        paths = ("--state-directory", site_id, "--data-directory", "data")
        return await self.run_command("site", "enroll", f"{site_id}.invitation.json", *paths, **options)

    @contextlib.contextmanager
    def run_service(self, *arguments):
        with subprocess.Popen([sys.executable, "-m", "mtfed", *arguments], **self._options) as process:
            try:
                yield
            finally:
                process.kill()


@pytest.fixture
def port():
    with reserve_ports() as port:
        yield port


async def test_sites_of_the_released_build_are_told_to_upgrade_and_then_continue(tmp_path, port):
    released = ReleasedBuild(tmp_path)
    alpha, beta = SiteState(tmp_path / "alpha"), SiteState(tmp_path / "beta")
    write_dataset(tmp_path / "data")
    path = write_federation(tmp_path, encoder_quorum=1, pace="fixed", round_seconds=3600)
    await released.run_command("init", path, "--output-directory", "cluster", "--replica", f"{HOST}:{port}")
    with released.run_service("coordinator", "run", "cluster/replica-1"):
        for site_id in ("alpha", "beta"):
            await wait_for_released_build(
                (tmp_path / "cluster/replica-1/data/metadata/metadata.sqlite").exists
            )
            await released.run_command("admin", "invite", site_id)
            await released.enroll_site(site_id)
        with released.run_service("site", "run", "--state-directory", "alpha"):
            with released.run_service("site", "run", "--state-directory", "beta"):
                await wait_for_released_build(lambda: list(beta.model_directory.glob("snapshot/*1-*")))
            write_federation(tmp_path, encoder_quorum=2, pace="continuous", round_seconds=3600)
            await released.run_command("admin", "apply", path)
            await wait_for_released_build(lambda: read_activity(alpha).rounds[0].round_number == 2)
        write_federation(tmp_path, encoder_quorum=1, pace="fixed", round_seconds=3600)
        await released.run_command("admin", "apply", path)

    # The coordinator is upgraded while round 2 is open, with the receipt of an old update.
    async with (
        run_in_background(run_replica(tmp_path / "cluster" / "replica-1")),
        AdminClient(tmp_path / "cluster" / "admin", timeout_seconds=120) as admin,
    ):

        async def is_outdated():
            return (await get_site_status(admin, "beta")).outcome == "outdated"

        async def has_open_round():
            """A replica answers sites before it is elected, and so before it has refused round 2."""
            return (await admin.get_status()).current_round is not None

        with released.run_service("site", "run", "--state-directory", "beta"):
            await wait_for_released_build(is_outdated)
            await wait_until(has_open_round)
            status = await admin.get_status()
            assert (status.refusal_reason, status.last_round_number) == (RefusalReason.OUTDATED_PLAN, 3)
            assert "beta" not in status.current_round.awaited_sites
            output = await released.run_command("site", "status", "--state-directory", "beta")
            assert "Problem: this mtfed has protocol version '1'" in output and f"mtfed {RELEASE}" in output
            async with run_in_background(run_site(alpha.directory)):
                await wait_for_installation(alpha, 2)
                output = await run_command("status", "--admin-directory", tmp_path / "cluster" / "admin")
                assert re.search(rf"alpha .* {'.'.join(map(str, RELEASE_NUMBERS))} ", output)
                assert re.search(r"beta +outdated .* 0\.4\.3 or earlier", output)

        (tmp_path / "gamma.invitation.json").write_bytes(format_json(await admin.invite_site("gamma")))
        assert f"mtfed {RELEASE}" in await released.enroll_site("gamma", exit_status=1)
        assert (await get_site_status(admin, "gamma")).state == "invited"

        async with run_in_background(run_site(beta.directory)):
            await admin.apply_settings(replace(status.settings, pace="continuous", last_version=3))
            await wait_for_installation(beta, 3)
        assert [receipt.site_id for receipt in (await admin.get_manifest(3)).receipts] == ["beta"]
        assert (await audit_federation(admin)).violations == ()


async def initialize_release(directory, port, commit):
    released = ReleasedBuild(directory, commit)
    write_dataset(directory / "data")
    path = write_federation(directory)
    await released.run_command("init", path, "--output-directory", "cluster", "--replica", f"{HOST}:{port}")
    return released


@contextlib.asynccontextmanager
async def run_released_replica(released, replica_directory):
    with released.run_service("coordinator", "run", replica_directory):
        async with AdminClient(Path("cluster/admin"), timeout_seconds=900) as admin:
            assert await admin.is_cluster_ready()
        yield


async def enroll_site(site_id, state_directory):
    paths = ("--state-directory", state_directory, "--data-directory", "data")
    await run_command("site", "enroll", f"{site_id}.invitation.json", *paths)


async def test_a_site_that_is_newer_than_its_replicas_is_told_so(tmp_path, port, monkeypatch):
    monkeypatch.chdir(tmp_path)
    released = await initialize_release(tmp_path, port, RELEASE_0_4_3_COMMIT)
    async with run_released_replica(released, "cluster/replica-1"):
        await released.run_command("admin", "invite", "alpha")
        with pytest.raises(RequestError, match="client has protocol version '3', and the coordinator has 1"):
            await enroll_site("alpha", "alpha")


async def test_an_earlier_release_rotates_no_credential(start_cluster):
    """It cannot read a later definition version, and would stop before this check."""
    cluster = await start_cluster(model=ModelConfiguration(version=3))
    released = ReleasedBuild(cluster.directory, RELEASE_0_3_1_COMMIT)
    tls_directory = cluster.replicas["replica-1"].paths.certificate.parent
    files = {path: path.read_bytes() for path in tls_directory.iterdir()}
    for command in ("rotate-signing-key", "rotate-token"):
        output = await released.run_command("coordinator", command, exit_status=1)
        assert "install the coordinator's release" in output
    assert await cluster.admin.fetch_trust() is None
    assert {path: path.read_bytes() for path in tls_directory.iterdir()} == files
    await run_command("coordinator", "rotate-token", "--admin-directory", cluster.admin_directory)
    assert (await cluster.admin.fetch_trust()).admin_token_hash


async def test_the_downgrade_of_the_changelog_keeps_no_replaced_credential(tmp_path, port, monkeypatch):
    async def accept_epoch(state_directory, **options):
        await released.run_command(
            "site", "accept-epoch", "2", "--state-directory", state_directory, **options
        )

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", "cluster/admin")
    released = await initialize_release(tmp_path, port, RELEASE_0_3_1_COMMIT)
    async with run_released_replica(released, "cluster/replica-1"):
        await released.run_command("admin", "invite", "replaced", "revoked")
        await asyncio.gather(released.enroll_site("replaced"), released.enroll_site("revoked"))
        await released.run_command("coordinator", "backup", "--output-directory", "backup")
    shutil.copytree("cluster/admin", "admin-copy")

    changes = [
        ("admin", "revoke", "revoked"),
        ("admin", "invite", "replaced"),
        ("coordinator", "rotate-token"),
    ]
    async with (
        run_in_background(run_replica(tmp_path / "cluster/replica-1")),
        AdminClient(tmp_path / "cluster/admin", timeout_seconds=120) as admin,
    ):
        await admin.get_status()
        for change in changes:
            await run_command(*change)
        await enroll_site("replaced", "upgraded")

    shutil.rmtree("cluster/admin")
    shutil.copytree("admin-copy", "cluster/admin")
    await released.run_command("coordinator", "restore", "backup", "--output-directory", "restored")
    async with run_released_replica(released, "restored/replica-1"):
        await accept_epoch("replaced")  # Its key is valid again until the changes are repeated.
        for change in changes:
            await released.run_command(*change)
        (tmp_path / "replaced").rename(tmp_path / "leaked")
        await released.enroll_site("replaced")
        await accept_epoch("leaked", exit_status=1)
        await accept_epoch("revoked", exit_status=1)
        output = await released.run_command("status", "--admin-directory", "admin-copy", exit_status=1)
        assert "token is missing or wrong" in output
