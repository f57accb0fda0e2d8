"""The log reader, against files that real etcd wrote."""

import asyncio
import logging
import os
import shutil

import pytest

from mtfed.protocol.errors import FormatError
from mtfed.storage.dump import dump_stopped_member
from mtfed.storage.etcd.maintenance import fetch_status
from mtfed.storage.etcd.wal import _iterate_records, read_log_state
from tests.storage.cluster import retry_until_available, run_stopped_member
from tests.storage.corruption import find_log, measure_log, overwrite_bytes, tear_log


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_a_truncated_log_ends_at_its_last_whole_record(cluster):
    (replica,) = cluster.replicas
    directory = replica.disk.etcd_directory
    status = await fetch_status(replica.gateway)
    replica.kill()
    log = read_log_state(directory)
    last_index = log.last_index
    assert log.member_id == status.header.member_id
    assert last_index >= status.raft_applied_index
    assert log.current_term == log.last_term == 2

    # Moving the end toward the start never lengthens the log, and passes through every length.
    last_indexes = []
    for offset in range(measure_log(directory), 0, -7):
        os.truncate(find_log(directory), offset)
        log = read_log_state(directory)
        last_indexes.append(log.last_index if log else 0)
    assert last_indexes == sorted(last_indexes, reverse=True)
    assert set(last_indexes) == set(range(last_index + 1))


async def is_accepted_by_etcd(replica):
    async with run_stopped_member(replica) as process:
        status = asyncio.create_task(replica.fetch_status())
        await asyncio.wait([status, process.exited], return_when=asyncio.FIRST_COMPLETED)
        return not status.cancel()


def is_accepted_by_reader(replica):
    try:
        return replica.disk.read_log() is not None
    except FormatError:
        return False


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_the_reader_refuses_the_same_logs_as_etcd(cluster):
    (replica,) = cluster.replicas
    await cluster.write_keys(replica, 20)
    replica.kill()
    directory, intact_disk = replica.disk.etcd_directory, replica.copy_disk()
    contents = find_log(directory).read_bytes()
    ends = [record.end_offset for record in _iterate_records([find_log(directory)])]
    write_offset = contents.index(b"data/10")
    frame_offset = max(end for end in ends if end < write_offset)

    def flip_bit(offset):
        return lambda _: overwrite_bytes(find_log(directory), offset, bytes([contents[offset] ^ 1]))

    for damage_log, is_valid in [
        (tear_log, True),
        (flip_bit(write_offset), False),
        (flip_bit(frame_offset + 1), False),  # The length.
        (flip_bit(frame_offset + 8), False),  # The first protobuf tag.
        (flip_bit(contents.rindex(b"data/19")), False),
    ]:
        replica.restore_disk(intact_disk)
        damage_log(directory)
        assert (is_accepted_by_reader(replica), await is_accepted_by_etcd(replica)) == (is_valid, is_valid)


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_recovery_drops_the_writes_after_a_corrupt_record_only_once_the_log_is_truncated(cluster):
    (replica,) = cluster.replicas
    replica.kill()
    database = replica.disk.database_path.read_bytes()
    await cluster.start()
    await cluster.write_keys(replica, 100)
    replica.kill()
    replica.disk.database_path.write_bytes(database)  # etcd flushes it only every 2 s.
    segment = find_log(replica.disk.etcd_directory)
    overwrite_bytes(segment, segment.read_bytes().rindex(b"data/60"), b"e")
    with pytest.raises(FormatError, match=r"the record at byte \d+ of .*\.wal is corrupt") as error:
        await dump_stopped_member(replica.paths, replica.configuration)

    os.truncate(segment, int(str(error.value).partition("at byte ")[2].split()[0]))
    entries = (await dump_stopped_member(replica.paths, replica.configuration)).entries
    assert "data/59" in entries and "data/60" not in entries


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_a_snapshot_file_without_a_record_in_the_log_is_ignored(cluster, caplog, tmp_path):
    """etcd writes the file first, so a crash while it receives a snapshot leaves one."""
    (replica,) = cluster.replicas
    disk = replica.disk
    replica.kill()
    earlier_disk = replica.copy_disk()
    await cluster.start()
    await asyncio.gather(*(cluster.write_keys(replica, 42) for _ in range(50)))
    await cluster.wait_until(disk.find_snapshot_index)
    await cluster.write_keys(replica)
    replica.kill()
    (path,) = disk.database_path.parent.glob("*.snap")
    assert disk.read_log().snapshot_index == disk.find_snapshot_index() == int(path.stem[-16:], 16)

    orphan = shutil.copy(path, tmp_path)
    replica.restore_disk(earlier_disk)
    shutil.copy(orphan, path)
    assert disk.read_log().snapshot_index == 0
    with caplog.at_level(logging.DEBUG, "mtfed.storage.etcd.process"):
        async with run_stopped_member(replica, **{"log-level": "info"}):
            await replica.fetch_status()
            assert disk.find_snapshot_index() == 0
    assert "No snapshot found" in caplog.text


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
