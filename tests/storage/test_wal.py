"""The log reader, against files that real etcd wrote."""

import asyncio
import os

import pytest

from mtfed.storage.etcd.maintenance import fetch_status
from mtfed.storage.etcd.wal import read_log_state
from tests.storage.cluster import retry_until_available
from tests.storage.corruption import find_log, measure_log, overwrite_bytes


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_log_ends_at_the_last_intact_record(cluster):
    (replica,) = cluster.replicas
    directory = replica.disk.etcd_directory
    status = await fetch_status(replica.gateway)
    replica.kill()
    log = read_log_state(directory)
    last_index = log.last_index
    assert log.member_id == status.header.member_id
    assert last_index >= status.raft_applied_index
    assert log.current_term == log.last_term == 2

    # Moving the damage toward the start never lengthens the log, and passes through every length.
    last_indexes = []
    for offset in range(measure_log(directory), 0, -7):
        overwrite_bytes(find_log(directory), offset, b"\xa5" * 3)
        if offset % 2:
            os.truncate(find_log(directory), offset)
        log = read_log_state(directory)
        last_indexes.append(log.last_index if log else 0)
    assert last_indexes == sorted(last_indexes, reverse=True)
    assert set(last_indexes) == set(range(last_index + 1))


async def test_rejoin_and_cold_start_after_snapshots_and_a_new_segment(cluster):
    writer, behind, wiped = cluster.replicas
    behind.kill()

    async def write_entries():
        for _ in range(250):
            await retry_until_available(
                lambda: writer.store.commit_transaction(conditions={}, puts={"filler": bytes(8500)})
            )

    # etcd keeps 5,000 entries behind each snapshot, and a segment holds 64 MB.
    await asyncio.gather(*(write_entries() for _ in range(34)))
    assert not find_log(writer.disk.etcd_directory).name.startswith("0" * 16)
    await writer.store.compact_history((await writer.store.get_range("data/")).revision)
    await cluster.start()
    assert "the disk is current" in behind.read_log()
    wiped.wipe_disk()
    await cluster.start()
    await cluster.write_keys(writer)
    applied_indexes = [
        (await fetch_status(replica.gateway)).raft_applied_index for replica in cluster.replicas
    ]
    cluster.kill_all()
    for replica, applied_index in zip(cluster.replicas, applied_indexes, strict=True):
        assert abs(replica.disk.read_log().last_index - applied_index) < 10
    await cluster.start()
    await cluster.verify_writes()
