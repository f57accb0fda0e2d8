"""A migration that is repeated after a restore leaves the held initial weights usable."""

import asyncio

import pytest

from mtfed.admin.backup import create_backup, open_backup
from mtfed.admin.restore import restore_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.site.commands.enrollment import accept_epoch
from tests.admin.commands import run_command
from tests.site.encoders import WIDTH_VARIABLE
from tests.site.federation import cancel_task, list_installations, wait_for_installation, wait_until
from tests.site.test_held_weights import ENCODER, list_downloads


async def apply_features(federation):
    options = ("--admin-directory", federation.directory / "admin")
    version = (await federation.admin.get_latest()).version + 1
    await run_command("admin", "apply", federation.directory / "federation.toml", *options)
    await federation.wait_for_version(version)


@pytest.mark.parametrize("is_migration_lost", [False, True])
async def test_a_restart_after_a_repeated_migration_downloads_no_weights(
    start_federation, tmp_path, monkeypatch, is_migration_lost
):
    monkeypatch.setenv(WIDTH_VARIABLE, "300")
    federation = await start_federation(encoder=ENCODER)
    federation.start_site(site := await federation.enroll_site())
    await wait_for_installation(site, 1)
    await create_backup(federation.admin, tmp_path / "backup")
    await federation.apply_settings(last_version=4)
    await wait_for_installation(site, 4)
    path = federation.directory / "features.csv"
    path.write_text(path.read_text() + "added_code,0,1\n")
    if is_migration_lost:
        await apply_features(federation)
        await wait_for_installation(site, 5)
    await cancel_task(federation.replica_task)
    await restore_cluster(open_backup(tmp_path / "backup"), tmp_path / "admin", tmp_path / "restored")
    federation.replica_task = replica = asyncio.create_task(run_replica(tmp_path / "restored" / "replica"))
    try:
        await federation.admin.resume_training()
        await accept_epoch(site.directory, 2)
        await wait_until(lambda: list_installations(site)[-1].epoch == 2)
        await apply_features(federation)
        federation.proxy.exchanges.clear()
        await federation.enroll_site("beta")
        await federation.admin.revoke_site("beta", forgets=True)
        await federation.apply_settings(last_version=3)
        await wait_until(lambda: list_installations(site)[-1].version == 3)
        if (await federation.admin.get_version(3)).step_size < 300_000:
            pytest.fail("version 3 is no restart")
        assert list_downloads(federation, "/3/step") == []
    finally:
        await cancel_task(replica)
