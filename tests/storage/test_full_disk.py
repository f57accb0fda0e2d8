"""A disk without space for the repair of a torn log is not a corrupt disk."""

import asyncio
import contextlib
import os
import shutil
import signal

import psutil
import pytest

from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.concurrency import cancel_tasks
from tests.storage.cluster import TIMEOUT_SECONDS
from tests.storage.corruption import find_log, measure_log, tear_log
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


def fill_disk(directory):
    with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1024**2))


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
        fill_disk(directory)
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


async def can_write_after_exit(cluster, writer, restarted, *, timeout_seconds=15):
    await cluster.wait_for_log(restarted, "etcd exited")
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await cluster.write_keys(writer)
            return True
    return False


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a member that exited waits for every replica")
async def test_a_bare_majority_resumes_after_the_exit_of_one_etcd_process(cluster):
    writer, restarted, stopped = cluster.replicas
    stopped.kill()
    await cluster.write_keys(writer)
    restarted.list_processes()[-1].kill()
    assert await can_write_after_exit(cluster, writer, restarted)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="etcd exits before its supervisor pauses it")
async def test_a_bare_majority_resumes_if_its_disk_was_full_between_two_checks(new_cluster):
    cluster = new_cluster
    writer, full, stopped = cluster.replicas
    directory, initial_disk = full.paths.data_directory, full.copy_disk()
    with mount_file_system(directory, "-t", "tmpfs", "-o", "size=300m", "tmpfs"):
        shutil.copytree(initial_disk, directory, dirs_exist_ok=True)
        await cluster.start()
        stopped.kill()
        etcd = full.list_processes()[-1]
        full.process.send_signal(signal.SIGSTOP)  # It extends the interval between two checks.
        fill_disk(directory)
        writes = [asyncio.create_task(cluster.write_keys(writer, 1000)) for _ in range(30)]
        await cluster.wait_until(lambda: not is_alive(etcd))
        await cancel_tasks(writes)
        (directory / "filler").unlink()
        full.process.send_signal(signal.SIGCONT)
        assert await can_write_after_exit(cluster, writer, full)


async def test_a_member_whose_log_loses_its_end_under_a_running_supervisor_loses_no_write(cluster):
    """The reason for the two expected failures: this log looks like that of a member that has only exited."""
    holder = await cluster.find_leader()
    truncated, behind = (replica for replica in cluster.replicas if replica is not holder)
    with cluster.network.cut_links(frozenset({(holder.name, behind.name)})):
        await cluster.write_keys(holder)
        log_size = measure_log(truncated.disk.etcd_directory)
        truncated.process.send_signal(signal.SIGSTOP)
        await cluster.write_keys(holder)
        etcd = truncated.list_processes()[-1]
        etcd.kill()
        holder.kill()
        await cluster.wait_until(lambda: not is_alive(etcd))
        os.truncate(find_log(truncated.disk.etcd_directory), log_size)
        truncated.process.send_signal(signal.SIGCONT)
        await can_write_after_exit(cluster, behind, truncated, timeout_seconds=8)
    await cluster.start()
    await cluster.verify_writes()
