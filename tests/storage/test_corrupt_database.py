"""A corrupt database is never served, copied, or preferred to an intact one."""

import asyncio
import contextlib
import random
import re
import shutil
import signal

import pytest

from mtfed.protocol.errors import FormatError, UnavailableError
from mtfed.storage.checksums import add_checksum
from mtfed.storage.dump import dump_stopped_member
from mtfed.storage.etcd.gateway import Message
from tests.storage.cluster import retry_until_available
from tests.storage.corruption import get_database, overwrite_bytes, replace_database_bytes, tear_log

KEY, VALUE, ALTERED_VALUE = "record", b"the stored value", b"the stored valuf"


async def flush_databases(*replicas):
    for replica in replicas:
        await retry_until_available(lambda store=replica.store: store.get_range(KEY))
        await retry_until_available(
            lambda gateway=replica.gateway: gateway.call_endpoint("/v3/maintenance/hash", {}, Message)
        )
        # Otherwise the next write can give the emptied buffer the version of its cached copy.
        await retry_until_available(lambda store=replica.store: store.get_range(KEY))
    # etcd reads from a copy of its write buffer until the next write.
    await retry_until_available(lambda: replica.store.commit_transaction(conditions={}, puts={"flush": b""}))


@pytest.fixture
async def cluster(cluster):
    store = cluster.replicas[0].store
    await retry_until_available(lambda: store.commit_transaction(conditions={}, puts={KEY: VALUE}))
    await flush_databases(*cluster.replicas)
    return cluster


def flip_bit(replica):
    replace_database_bytes(replica.disk.etcd_directory, VALUE, ALTERED_VALUE)


def alter_with_valid_checksum(replica):
    """Only a comparison shows this, as it does for a lost write or a record of release 0.3.1."""
    values = (add_checksum(KEY.encode(), value) for value in (VALUE, ALTERED_VALUE))
    replace_database_bytes(replica.disk.etcd_directory, *values)


async def read_value(replica):
    return (await retry_until_available(lambda: replica.store.get_range(KEY))).entries[0].value


async def write_past_a_snapshot(cluster, replica):
    await asyncio.gather(*(cluster.write_keys(replica, 70) for _ in range(30)))
    await cluster.wait_until(lambda: any(replica.disk.etcd_directory.glob("member/snap/*.snap")))


async def stop_leader_last(cluster, replicas):
    """Leave the newest log on the leader of the two `replicas`. Return it, and the follower."""
    statuses = [await replica.fetch_status() for replica in replicas]
    leader, follower = replicas if statuses[0].leader == statuses[0].header.member_id else replicas[::-1]
    follower.kill()
    with pytest.raises(UnavailableError):
        await leader.store.commit_transaction(conditions={}, puts={"uncommitted": b""})
    leader.kill()
    return leader, follower


@pytest.mark.parametrize("corrupt_database", [flip_bit, alter_with_valid_checksum])
async def test_a_cold_start_serves_no_altered_value(cluster, corrupt_database):
    cluster.replicas[2].kill()
    await cluster.write_keys(cluster.replicas[0])
    corrupt, _ = await stop_leader_last(cluster, cluster.replicas[:2])
    corrupt_database(corrupt)
    await cluster.start()
    assert [await read_value(replica) for replica in cluster.replicas] == [VALUE] * 3
    await cluster.verify_writes()


async def test_a_flipped_bit_does_not_reach_a_member_that_needs_a_snapshot(cluster):
    cluster.replicas[2].kill()
    await write_past_a_snapshot(cluster, cluster.replicas[0])
    corrupt, _ = await stop_leader_last(cluster, cluster.replicas[:2])
    flip_bit(corrupt)
    await cluster.start()
    assert [await read_value(replica) for replica in cluster.replicas] == [VALUE] * 3
    await cluster.verify_writes()


async def start_dispute(cluster, *, purges_log):
    """Start a corrupt, an intact and a lagging member, and return them once the last one has decided."""
    absent = cluster.replicas[2]
    absent.kill()
    store = cluster.replicas[0].store
    for _ in range(90 * purges_log):  # Failed transactions fill the log's first segment, but no database.
        await retry_until_available(
            lambda: store.commit_transaction(conditions={KEY: 0}, puts={KEY: bytes(720_000)})
        )
    await write_past_a_snapshot(cluster, cluster.replicas[0])
    await cluster.wait_until(cluster.replicas[1].disk.find_snapshot_index)
    corrupt, intact = await stop_leader_last(cluster, cluster.replicas[:2])
    for replica in (corrupt, intact) if purges_log else ():
        min(replica.disk.etcd_directory.glob("member/wal/*.wal")).unlink()  # etcd does so a segment later.
    alter_with_valid_checksum(corrupt)
    for replica in cluster.replicas:
        replica.start()
    await cluster.wait_until(lambda: "no longer has index" in absent.read_log() or absent.is_ready)
    return corrupt, intact, absent


async def test_a_copy_does_not_decide_between_two_databases(cluster):
    corrupt, intact, _ = await start_dispute(cluster, purges_log=True)
    assert not any(replica.is_ready for replica in cluster.replicas)
    assert await read_value(intact) == VALUE

    corrupt.wipe_disk()
    await cluster.start()
    await cluster.verify_writes()
    assert [await read_value(replica) for replica in cluster.replicas] == [VALUE] * 3


@pytest.mark.parametrize(
    "purges_log",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="without the log, no third database decides"
            ),
        ),
    ],
)
async def test_one_wrong_database_beside_a_lagging_member_needs_no_operator(cluster, purges_log):
    _, intact, absent = await start_dispute(cluster, purges_log=purges_log)
    assert absent.is_ready
    await start_and_verify(cluster, intact)


async def test_a_bit_that_flips_in_a_running_leader_is_neither_read_nor_copied(cluster):
    leader = await cluster.find_leader()
    wiped = await cluster.find_follower()
    await cluster.write_keys(leader)
    with pytest.raises(UnavailableError, match="does not match its checksum"):
        for _ in range(10):  # etcd may answer from its buffer, or copy the page just before the flip.
            if VALUE in get_database(leader.disk.etcd_directory).read_bytes():
                flip_bit(leader)
            assert (await leader.store.get_range(KEY)).entries[0].value == VALUE
            await cluster.write_keys(leader, 1)
    wiped.wipe_disk()
    wiped.start()
    await cluster.wait_until(
        lambda: "so it is not copied" in wiped.read_log() or "database is corrupt" in leader.read_log()
    )
    assert not wiped.disk.etcd_directory.exists()


async def send_snapshot(cluster, corrupt_database, *, stops_follower=False):
    """Reconnect a far lagging member just after the leader's database has turned corrupt.

    Return the leader, the intact follower, and that member.
    """
    isolated = await cluster.find_follower()
    others = [replica for replica in cluster.replicas if replica is not isolated]
    with cluster.isolate_replica(isolated):
        # A running leader keeps 5,000 entries behind its snapshot.
        await asyncio.gather(*(cluster.write_keys(others[0], 130) for _ in range(50)))
        await flush_databases(*others)
        status = await others[0].fetch_status()
        leader, intact = others if status.leader == status.header.member_id else others[::-1]
        corrupt_database(leader)
        if stops_follower:
            intact.kill()
    await cluster.wait_until(isolated.disk.find_snapshot_index)
    return leader, intact, isolated


async def start_and_verify(cluster, intact):
    """Start the stopped replicas, and require that all recover without an operator."""
    for replica in cluster.replicas:
        if not replica.is_running:
            replica.start()
    await cluster.wait_until(
        lambda: (
            all(replica.is_ready for replica in cluster.replicas)
            or "halted: the disks of" in intact.read_log()
        )
    )
    assert all(replica.is_ready for replica in cluster.replicas)
    await cluster.verify_writes()
    assert [await read_value(replica) for replica in cluster.replicas] == [VALUE] * 3


async def test_a_member_that_reconnects_keeps_no_copy_of_a_running_corrupt_leader(cluster):
    leader, intact, receiver = await send_snapshot(cluster, flip_bit)
    await cluster.wait_for_log(receiver, "differs from a peer's, and was deleted")
    leader.kill()  # It would stop at its next comparison.
    await start_and_verify(cluster, intact)
    assert not any(ALTERED_VALUE in replica.disk.database_path.read_bytes() for replica in cluster.replicas)


async def test_a_member_that_stops_just_after_a_corrupt_copy_survives_the_loss_of_its_source(cluster):
    leader, intact, receiver = await send_snapshot(cluster, flip_bit)
    await cluster.wait_until(
        lambda: (
            receiver.disk.copy_marker.exists() or ALTERED_VALUE in receiver.disk.database_path.read_bytes()
        )
    )
    receiver.kill()
    cluster.kill_all()
    leader.wipe_disk()
    await start_and_verify(cluster, intact)


async def test_the_copy_of_a_reconnected_member_does_not_outvote_the_intact_database(cluster):
    leader, intact, _ = await send_snapshot(cluster, alter_with_valid_checksum)
    intact.start()  # It is compared with the two others at once.
    await cluster.wait_until(lambda: intact.is_ready or "no majority confirms either" in intact.read_log())
    assert await read_value(intact) == VALUE
    leader.wipe_disk()
    await start_and_verify(cluster, intact)


async def test_a_correct_copy_is_kept_if_a_returning_member_differs_only_in_unused_fields(cluster):
    def flip_create_revision(replica):
        path = replica.disk.database_path
        data = path.read_bytes()
        for match in re.finditer(b"\x0a\x06" + KEY.encode() + b"\x10", data):
            overwrite_bytes(path, match.end(), bytes([data[match.end()] ^ 1]))

    _, returning, receiver = await send_snapshot(cluster, lambda _: None, stops_follower=True)
    await cluster.wait_until(receiver.disk.copy_marker.exists)
    flip_create_revision(returning)
    returning.start()
    await cluster.wait_until(lambda: returning.is_ready or "and was deleted" in receiver.read_log())
    assert returning.is_ready and "differs from that of a majority" in returning.read_log()
    await cluster.verify_writes()


@pytest.mark.parametrize("is_third_disk_empty", [False, True])
async def test_two_corrupt_databases_are_repaired_only_if_every_log_is_known(cluster, is_third_disk_empty):
    intact, second, third = cluster.replicas
    intact.kill()
    await cluster.write_keys(second)
    cluster.kill_all()
    flip_bit(second)
    if not is_third_disk_empty:
        flip_bit(third)
        await start_and_verify(cluster, intact)
        return
    third.wipe_disk()  # The second disk is faulty too, so its log may lack writes that only the third had.
    for replica in cluster.replicas:
        replica.start()
    await cluster.wait_until(lambda: intact.is_ready or "halted: the disks of" in intact.read_log())
    assert not intact.is_ready


@pytest.mark.parametrize("is_intact_member_behind", [True, False])
async def test_one_intact_database_and_a_second_log_recover_every_write(cluster, is_intact_member_behind):
    """Only the operator may continue: the second log could have lost writes that only the empty disk had."""
    intact, receiver, wiped = cluster.replicas
    (intact if is_intact_member_behind else receiver).kill()
    await cluster.write_keys(wiped)
    await flush_databases(receiver if is_intact_member_behind else intact)
    cluster.kill_all()
    flip_bit(receiver)
    wiped.wipe_disk()
    for replica in cluster.replicas:
        replica.start()
    await cluster.wait_until(lambda: intact.is_ready or "halted: the disks of" in intact.read_log())
    assert not intact.is_ready

    cluster.kill_all()
    dumps = []
    for replica in (intact, receiver):
        with contextlib.suppress(FormatError):
            dumps.append(await dump_stopped_member(replica.paths, replica.configuration, [intact.paths]))
    entries = max(dumps, key=lambda dump: dump.position).entries
    assert entries[KEY] == VALUE
    assert all(entries.get(key) == key.encode() for key in cluster.acknowledged_revisions)


async def test_a_power_loss_that_removes_a_received_database_loses_no_write(cluster):
    """etcd before 3.5.35 does not flush the rename, so the log can continue from a missing snapshot."""
    old_path = cluster.replicas[0].paths.root / "old-database"
    receiver = await cluster.find_follower()
    shutil.copy(receiver.disk.database_path, old_path)
    leader, behind, isolated = await send_snapshot(cluster, lambda _: None)
    assert isolated is receiver
    await flush_databases(behind)
    behind.kill()
    await cluster.write_keys(leader)  # Once the leader's disk is lost, only the receiver's log has these.
    cluster.kill_all()
    old_path.replace(receiver.disk.database_path)
    leader.wipe_disk()
    await start_and_verify(cluster, behind)


@pytest.mark.parametrize("is_copy_corrupt", [False, True])
async def test_a_lost_copy_is_rebuilt_from_a_database_that_is_behind_its_log(cluster, is_copy_corrupt):
    """A power loss follows the transfer. etcd has flushed neither the follower's database nor the rename."""
    receiver = await cluster.find_follower()
    others = [replica for replica in cluster.replicas if replica is not receiver]
    old_databases = {receiver: receiver.disk.database_path.read_bytes()}
    with cluster.isolate_replica(receiver):
        await asyncio.gather(*(cluster.write_keys(others[0], 130) for _ in range(50)))
        await flush_databases(*others)
        old_databases |= {replica: replica.disk.database_path.read_bytes() for replica in others}
        await cluster.write_keys(others[0])
        status = await others[0].fetch_status()
        leader, behind = others if status.leader == status.header.member_id else others[::-1]
        behind.kill()
        if is_copy_corrupt:
            flip_bit(leader)
        receiver.process.send_signal(signal.SIGSTOP)  # Only etcd runs, so the copy gets no marker.
    await cluster.write_keys(leader)  # Once the leader's disk is lost, only the receiver's log has these.
    await receiver.fetch_status()
    await cluster.wait_until(lambda: not any(receiver.disk.database_path.parent.glob("*.snap.db")))
    cluster.kill_all()
    for replica in [behind] if is_copy_corrupt else [behind, receiver]:
        replica.disk.database_path.write_bytes(old_databases[replica])
    assert behind.disk.verify_database().applied_index < receiver.disk.find_snapshot_index()
    assert not receiver.disk.copy_marker.exists()
    leader.wipe_disk()
    await start_and_verify(cluster, behind)


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_only_a_replaced_database_counts_as_a_copy(cluster):
    (replica,) = cluster.replicas
    replica.kill()
    disk = replica.disk
    assert not disk.has_unconfirmed_copy()
    shutil.copy(disk.database_path, replica.paths.root / "received").replace(disk.database_path)
    assert disk.has_unconfirmed_copy()
    disk.unmark_copy()
    assert not disk.has_unconfirmed_copy()
    replica.restore_disk(replica.copy_disk())
    assert not disk.has_unconfirmed_copy()


async def test_a_full_disk_with_another_database_lets_no_member_copy_the_leader(cluster):
    absent = cluster.replicas[2]
    absent.kill()
    await write_past_a_snapshot(cluster, cluster.replicas[0])
    corrupt, intact = await stop_leader_last(cluster, cluster.replicas[:2])
    alter_with_valid_checksum(corrupt)
    tear_log(intact.disk.etcd_directory)
    intact.start("--file-size-limit", 1 << 20)
    corrupt.start()
    absent.start()
    await cluster.wait_until(lambda: intact.read_log().count("cold start of") >= 4 or absent.is_ready)
    assert not any(replica.is_ready for replica in cluster.replicas)


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_the_check_of_a_stopped_database_finds_each_flip_that_changes_a_record(cluster):
    (replica,) = cluster.replicas
    await cluster.write_keys(replica, 200)
    await replica.store.commit_transaction(conditions={}, puts={}, deleted_prefixes=["data/1"])
    await flush_databases(replica)
    replica.kill()
    path = get_database(replica.disk.etcd_directory)
    data = path.read_bytes()
    replica.disk.verify_database()

    stored_value = add_checksum(KEY.encode(), VALUE)
    for offset in range(len(stored_value)):
        altered = bytearray(stored_value)
        altered[offset] ^= 1 << offset % 8
        path.write_bytes(data.replace(stored_value, altered))
        with pytest.raises(FormatError, match="does not match its checksum"):
            replica.disk.verify_database()
    for old, new in ((b"data/150", b"data/250"), (b"key", b"kex"), (b"meta", b"metc")):
        path.write_bytes(data.replace(old, new))
        with pytest.raises(FormatError):
            replica.disk.verify_database()

    # Most offsets are in free space. Any other exception than `FormatError` would end the replica.
    generator, error_count = random.Random(0), 0
    path.write_bytes(data)
    for offset in generator.sample(range(len(data.rstrip(b"\0"))), 300):
        overwrite_bytes(path, offset, bytes([data[offset] ^ 1 << generator.randrange(8)]))
        try:
            replica.disk.verify_database()
        except FormatError:
            error_count += 1
        overwrite_bytes(path, offset, data[offset : offset + 1])
    assert error_count > 0


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_records_of_an_earlier_release_get_checksums(cluster):
    (replica,) = cluster.replicas
    # This leaves the records as release 0.3.1 stores them.
    entries = (await replica.store.get_range("")).entries
    await replica.store.commit_transaction(conditions={}, puts={}, deleted_prefixes=[""])
    for entry in entries:
        if "checksums" not in entry.key:
            request = {"key": entry.key.encode(), "value": entry.value}
            await replica.gateway.call_endpoint("/v3/kv/put", request, Message)
    request = {"revision": (await replica.store.get_range(KEY)).revision, "physical": True}
    await replica.gateway.call_endpoint("/v3/kv/compaction", request, Message)
    await replica.gateway.call_endpoint("/v3/maintenance/hash", {}, Message)

    await cluster.start(replica)
    assert await read_value(replica) == VALUE
    await flush_databases(replica)
    flip_bit(replica)
    with pytest.raises(UnavailableError, match="does not match its checksum"):
        await replica.store.get_range(KEY)
