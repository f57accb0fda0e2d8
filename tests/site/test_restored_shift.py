"""A shift of the data is found again after a restore has undone its cycle."""

import asyncio

from mtfed.admin.backup import create_backup, open_backup
from mtfed.admin.restore import restore_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.learning import CycleReason
from mtfed.site.activity import read_activity
from mtfed.site.commands.enrollment import accept_epoch
from tests.site.federation import cancel_task, wait_for_installation, wait_until, write_dataset


async def test_a_restored_model_keeps_its_baseline(start_federation, tmp_path):
    federation = await start_federation(last_version=32)
    write_dataset(tmp_path / "alpha-data", subject_count=2000)
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_installation(site, 32)
    await create_backup(federation.admin, tmp_path / "backup")
    await federation.stop_site(site)
    write_dataset(tmp_path / "alpha-data", subject_count=2000, scale=-1.0)
    federation.start_site(site)
    await federation.apply_settings(last_version=70)
    await wait_for_installation(site, 70)
    cycle = (await federation.admin.get_status()).cycle
    assert (cycle.state, cycle.reason) == ("converged", CycleReason.SHIFT)

    await cancel_task(federation.replica_task)
    await restore_cluster(open_backup(tmp_path / "backup"), tmp_path / "admin", tmp_path / "restored")
    replica = asyncio.create_task(run_replica(tmp_path / "restored" / "replica"))
    try:
        await wait_until(lambda: "accept-epoch 2" in (read_activity(site).blocking_error or ""))
        await accept_epoch(site.directory, 2)
        await federation.admin.resume_training()
        await federation.apply_settings(last_version=40)
        await federation.wait_for_version(40)
        assert (await federation.admin.get_status()).cycle.reason is CycleReason.SHIFT
    finally:
        await cancel_task(replica)
