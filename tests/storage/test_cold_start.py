"""Replicas start while there is no quorum."""

import asyncio
import errno
import os
import signal

import pytest
from msgspec.structs import replace

from mtfed.protocol.base import encode
from mtfed.protocol.configuration import format_toml
from mtfed.protocol.errors import ConfigurationError, FormatError, UnavailableError
from mtfed.storage.dump import dump_stopped_member
from mtfed.storage.etcd.disk import mark_for_bootstrap
from mtfed.storage.etcd.gateway import Message
from mtfed.storage.records import FEDERATION_KEY, FederationRecord
from tests.storage.corruption import find_log, overwrite_database_header


@pytest.mark.parametrize("new_cluster", [1, 3, 5], indirect=True)
async def test_whole_cluster_restarts_with_no_operator(cluster):
    cluster.kill_all()
    await cluster.start()
    await cluster.verify_writes()


@pytest.mark.parametrize("fault", ["wipe", "roll back", "roll back to the initial disk"])
async def test_write_on_one_intact_disk_survives(new_cluster, fault):
    """Two replicas acknowledge. One dies, and the other returns without the write, beside the third."""
    cluster = new_cluster
    holder, faulty, behind = cluster.replicas
    copy = faulty.copy_disk()
    await cluster.start()
    if fault == "roll back":
        faulty.kill()
        copy = faulty.copy_disk()
        await cluster.start()
    behind.kill()
    await cluster.write_keys(holder)
    cluster.kill_all()
    faulty.wipe_disk() if fault == "wipe" else faulty.restore_disk(copy)
    for replica in (faulty, behind):
        replica.start()
        await cluster.wait_for_log(replica, f"Missing: {holder.name}")
    assert len(faulty.list_processes()) == len(behind.list_processes()) == 1
    await cluster.start()
    await cluster.verify_writes()


async def test_survivor_without_quorum_joins_the_cold_start(cluster):
    for replica in cluster.replicas[1:]:
        replica.kill()
    cluster.replicas[1].wipe_disk()
    await cluster.start()
    await cluster.verify_writes()


async def test_cold_start_excludes_a_corrupt_database_with_the_newest_log(cluster):
    cluster.replicas[0].kill()
    await cluster.write_keys(cluster.replicas[1])
    cluster.kill_all()
    overwrite_database_header(cluster.replicas[1].disk.etcd_directory)
    await cluster.start()
    await cluster.verify_writes()


@pytest.mark.parametrize("step", ["add", "promote", "unmark"])
async def test_power_loss_during_a_rejoin(cluster, step):
    replica = cluster.replicas[0]
    replica.wipe_disk()
    replica.start("--step", step)
    await cluster.wait_until(lambda: replica.has_fault_fired)
    await cluster.write_keys(cluster.replicas[1])
    cluster.kill_all()
    await cluster.start()
    await cluster.verify_writes()


async def test_running_learner_joins_the_cold_start(cluster):
    learner, *others = cluster.replicas
    learner.wipe_disk()
    learner.start("--step", "promote", "--signal", int(signal.SIGSTOP))
    await cluster.wait_until(lambda: learner.has_fault_fired)
    for replica in others:
        replica.kill()
    learner.send_signal(signal.SIGCONT)
    await cluster.start()
    await cluster.verify_writes()


async def test_replacement_of_a_lost_machine_ends_a_halt(cluster):
    cluster.kill_all()
    await cluster.replace_replica(cluster.replicas[0])
    await cluster.start()
    await cluster.verify_writes()


async def test_an_intact_predecessor_ends_the_halt_after_a_majority_was_replaced(cluster):
    lost, intact, _ = cluster.replicas
    for replica in (lost, intact):
        replica.kill()
    for replica in (lost, intact):
        (await cluster.replace_replica(replica)).start()
    for replica in cluster.replicas:
        await cluster.wait_for_log(replica, "halted: the disks of")
    cluster.replicas[1].kill()
    cluster.replicas[1] = intact
    intact.start()
    await cluster.wait_until(lambda: intact.is_ready or not intact.is_running)
    assert intact.is_running
    await cluster.verify_writes()


@pytest.mark.parametrize("step", ["launch", "launched", "unmark"])
async def test_crash_during_bootstrap(new_cluster, step):
    for replica in new_cluster.replicas:
        replica.start("--step", step)
    await new_cluster.wait_until(lambda: any(replica.has_fault_fired for replica in new_cluster.replicas))
    new_cluster.kill_all()
    await new_cluster.start()
    await new_cluster.write_keys(new_cluster.replicas[0])
    await new_cluster.verify_writes()


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EBADMSG])
async def test_an_unreadable_log_blocks_no_cold_start(cluster, error_number):
    cluster.kill_all()
    cluster.replicas[0].start("--log-errno", error_number)
    await cluster.start()
    await cluster.verify_writes()
    assert os.strerror(error_number) in cluster.replicas[0].read_log()


async def test_a_new_cluster_starts_with_one_empty_disk(new_cluster):
    new_cluster.replicas[0].wipe_disk()
    await new_cluster.start()
    await new_cluster.write_keys(new_cluster.replicas[0])
    await new_cluster.verify_writes()


@pytest.mark.parametrize("is_first_start", [False, True])
async def test_a_disk_from_before_a_restore_blocks_no_start(cluster, is_first_start):
    replica = cluster.replicas[0]
    federation = FederationRecord(epoch=1, definition_hash="0" * 64, initial_snapshot_hash=None)
    if is_first_start:  # Otherwise the log's cluster ID shows it.
        await replica.store.commit_transaction(conditions={}, puts={FEDERATION_KEY: encode(federation)})
    for _ in range(2):  # It gives the former cluster the higher term.
        cluster.kill_all()
        await cluster.start()
    await replica.gateway.call_endpoint("/v3/maintenance/hash", {}, Message)  # It flushes the database.
    cluster.kill_all()
    copy = replica.copy_disk()
    for other in cluster.replicas:
        other.wipe_disk()
        other.paths.configuration.write_bytes(format_toml(replace(other.configuration, epoch=2)))
        mark_for_bootstrap(other.paths)
    cluster.acknowledged_revisions.clear()
    if not is_first_start:
        await cluster.start()
        await cluster.write_keys(replica)
        cluster.kill_all()
    replica.restore_disk(copy)
    await cluster.start()
    await cluster.write_keys(replica)
    await cluster.verify_writes()


async def test_lost_majority_halts_and_founds_no_second_cluster(new_cluster):
    cluster = new_cluster
    survivor, *others = cluster.replicas
    initial_copies = {replica: replica.copy_disk() for replica in others}
    await cluster.start()
    await cluster.write_keys(survivor)
    for replica, copy in initial_copies.items():
        replica.restore_disk(copy)
    for replica in others:
        replica.start()
    await cluster.wait_for_log(survivor, "halted: the disks of")
    assert all(len(replica.list_processes()) == 1 for replica in cluster.replicas)

    survivor.kill()
    log = survivor.disk.read_log()
    dump = await dump_stopped_member(survivor.paths, survivor.configuration)
    assert dump.entries.keys() == {
        *cluster.acknowledged_revisions,
        *(f"replicas/{replica.name}" for replica in cluster.replicas),
    }
    assert survivor.disk.read_log() == log
    with pytest.raises(ConfigurationError, match="cannot mark"):
        mark_for_bootstrap(survivor.paths)
    with pytest.raises(ConfigurationError, match="no metadata"):
        await dump_stopped_member(others[0].paths, others[0].configuration)
    overwrite_database_header(survivor.disk.etcd_directory)
    with pytest.raises(FormatError, match="invalid database"):
        await dump_stopped_member(survivor.paths, survivor.configuration)


async def test_dump_includes_entries_that_the_member_does_not_know_to_be_committed(cluster):
    leader = await cluster.find_leader()
    with cluster.isolate_replica(leader):
        with pytest.raises(UnavailableError):
            await leader.store.commit_transaction(conditions={}, puts={"uncommitted": b"value"})
        cluster.kill_all()
    dump = await dump_stopped_member(leader.paths, leader.configuration)
    assert dump.entries["uncommitted"] == b"value"


@pytest.mark.parametrize("write_count", [1, 2100])  # etcd takes a snapshot every 2,000 entries.
async def test_dump_reads_a_database_that_is_ahead_of_its_log(cluster, write_count):
    """etcd can apply a committed entry before it has flushed that entry to its own log."""
    replica = cluster.replicas[0]
    replica.kill()
    old_log = find_log(replica.disk.etcd_directory).read_bytes()
    await cluster.start()
    for start in range(0, write_count, 100):
        await asyncio.gather(*(cluster.write_keys(replica, 1) for _ in range(min(100, write_count - start))))
    await replica.gateway.call_endpoint("/v3/maintenance/hash", {}, Message)  # It flushes the database.
    cluster.kill_all()
    find_log(replica.disk.etcd_directory).write_bytes(old_log)
    dump = await dump_stopped_member(replica.paths, replica.configuration)
    assert dump.entries.keys() >= cluster.acknowledged_revisions.keys()
