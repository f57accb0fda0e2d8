"""A disk without space for the repair of a torn log is not a corrupt disk."""

import asyncio
import contextlib
import shutil
import signal

import psutil

from mtfed.protocol.errors import UnavailableError
from tests.storage.cluster import TIMEOUT_SECONDS
from tests.storage.corruption import tear_log
from tests.storage.test_corrupt_database import stop_leader_last
from tests.support.system import is_alive, mount_file_system

FILE_SIZE_LIMIT = 1 << 20
"""etcd copies the 64 MB segment before it repairs it."""


async def test_a_full_disk_with_the_only_copy_of_a_write_keeps_its_log(cluster):
    holder, rolled_back, behind = cluster.replicas
    rolled_back.kill()
    copy = rolled_back.copy_disk()
    await cluster.start()
    behind.kill()
    await cluster.write_keys(holder)
    cluster.kill_all()
    rolled_back.restore_disk(copy)
    tear_log(holder.disk.etcd_directory)

    holder.start("--file-size-limit", FILE_SIZE_LIMIT)
    rolled_back.start()
    behind.start()
    await cluster.wait_until(lambda: holder.read_log().count("failed to repair WAL") >= 2 or behind.is_ready)
    assert not any(replica.is_ready for replica in cluster.replicas)
    holder.process.send_signal(signal.SIGUSR1)
    await cluster.verify_writes()


async def test_the_cluster_resumes_once_its_disks_have_space(cluster):
    cluster.kill_all()
    for replica in cluster.replicas:
        tear_log(replica.disk.etcd_directory)
        replica.start("--file-size-limit", FILE_SIZE_LIMIT)
    await cluster.wait_until(
        lambda: sum("failed to repair WAL" in replica.read_log() for replica in cluster.replicas) >= 2
    )
    for replica in cluster.replicas:
        replica.process.send_signal(signal.SIGUSR1)
    await cluster.verify_writes()
    assert not any("coordinator recover" in replica.read_log() for replica in cluster.replicas)


async def test_a_slightly_lagging_member_replaces_a_full_disk_in_a_cold_start(cluster):
    first, second, behind = cluster.replicas
    await asyncio.gather(*(cluster.write_keys(first, 64) for _ in range(30)))
    behind.kill()
    await cluster.write_keys(first, 100)
    await cluster.wait_until(lambda: first.disk.find_snapshot_index() and second.disk.find_snapshot_index())
    leader, follower = await stop_leader_last(cluster, [first, second])
    tear_log(follower.disk.etcd_directory)
    follower.start("--file-size-limit", FILE_SIZE_LIMIT)
    leader.start()
    behind.start()
    await cluster.wait_until(lambda: follower.read_log().count("cold start of") >= 8 or behind.is_ready)
    assert behind.is_ready
    await cluster.write_keys(behind)
    follower.process.send_signal(signal.SIGUSR1)
    await cluster.verify_writes()


async def test_a_halt_ends_when_the_disks_are_readable_again(cluster):
    cluster.kill_all()
    directories = [replica.disk.etcd_directory for replica in cluster.replicas[:2]]
    for directory in directories:
        directory.rename(directory.with_name("unmounted"))
    for replica in cluster.replicas:
        replica.start()
    await cluster.wait_for_log(cluster.replicas[2], "halted: the disks of")
    for directory in directories:
        directory.with_name("unmounted").rename(directory)
    await cluster.verify_writes()


async def test_a_bare_majority_resumes_once_its_full_disk_has_space(new_cluster):
    cluster = new_cluster
    writer, full, stopped = cluster.replicas
    directory, initial_disk = full.paths.data_directory, full.copy_disk()
    with mount_file_system(directory, "-t", "tmpfs", "-o", "size=300m", "tmpfs"):
        shutil.copytree(initial_disk, directory, dirs_exist_ok=True)
        await cluster.start()
        stopped.kill()
        await asyncio.gather(*(cluster.write_keys(writer, 40) for _ in range(30)))
        await cluster.wait_until(lambda: full.disk.database_path.stat().st_blocks * 512 >= 2**24)
        etcd = full.list_processes()[-1]
        with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as file:
            while True:
                file.write(bytes(1024**2))
        await asyncio.sleep(6)  # The supervisor notices the full disk and the missing peer.
        assert etcd.status() != psutil.STATUS_STOPPED
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while is_alive(etcd) and etcd.status() != psutil.STATUS_STOPPED:
                with contextlib.suppress(UnavailableError):
                    await cluster.try_write(writer)
                await asyncio.sleep(0.02)
        assert is_alive(etcd)
        (directory / "filler").unlink()
        await cluster.write_keys(writer)
        await cluster.start()
        await cluster.verify_writes()
