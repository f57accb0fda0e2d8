"""A corrupt database is never served, copied, or preferred to an intact one."""

import asyncio
import random

import pytest

from mtfed.protocol.errors import FormatError, UnavailableError
from mtfed.storage.checksums import add_checksum
from mtfed.storage.etcd.gateway import Message
from tests.storage.cluster import retry_until_available
from tests.storage.corruption import get_database, overwrite_bytes, replace_database_bytes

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


async def test_a_copy_does_not_decide_between_two_databases(cluster):
    absent = cluster.replicas[2]
    absent.kill()
    await write_past_a_snapshot(cluster, cluster.replicas[0])
    corrupt, intact = await stop_leader_last(cluster, cluster.replicas[:2])
    alter_with_valid_checksum(corrupt)
    for replica in cluster.replicas:
        replica.start()
    await cluster.wait_until(lambda: "so it is not copied" in absent.read_log() or absent.is_ready)
    assert not any(replica.is_ready for replica in cluster.replicas)
    assert await read_value(intact) == VALUE

    corrupt.wipe_disk()
    await cluster.start()
    await cluster.verify_writes()
    assert [await read_value(replica) for replica in cluster.replicas] == [VALUE] * 3


async def test_a_bit_that_flips_in_a_running_leader_is_neither_read_nor_copied(cluster):
    leader = await cluster.find_leader()
    wiped = await cluster.find_follower()
    await cluster.write_keys(leader)
    flip_bit(leader)
    with pytest.raises(UnavailableError, match="does not match its checksum"):
        await leader.store.get_range(KEY)
    wiped.wipe_disk()
    wiped.start()
    await cluster.wait_until(
        lambda: "so it is not copied" in wiped.read_log() or "database is corrupt" in leader.read_log()
    )
    assert not wiped.disk.etcd_directory.exists()


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,  # The periodic comparison can come first.
    reason="etcd sends its snapshot to a reconnected member without asking the supervisor",
)
async def test_a_member_that_reconnects_does_not_copy_a_running_corrupt_leader(cluster):
    isolated = await cluster.find_follower()
    others = [replica for replica in cluster.replicas if replica is not isolated]
    database = get_database(isolated.disk.etcd_directory)
    with cluster.isolate_replica(isolated):
        # A running leader keeps 5,000 entries behind its snapshot.
        await asyncio.gather(*(cluster.write_keys(others[0], 130) for _ in range(50)))
        await flush_databases(*others)
        status = await others[0].fetch_status()
        flip_bit(others[0] if status.leader == status.header.member_id else others[1])
    await cluster.wait_until(lambda: b"data/6400" in database.read_bytes())
    is_copied = ALTERED_VALUE in database.read_bytes()
    assert not is_copied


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
