"""One contract for SQLite and etcd, then what is particular to each."""

import asyncio
import contextlib
import signal
import sqlite3
import ssl

import aiohttp
import pytest

from mtfed.protocol.cluster import ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.errors import FormatError, StorageError, UnavailableError
from mtfed.storage.dump import dump_stopped_member
from mtfed.storage.etcd.gateway import Gateway, Message
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.metadata import ABSENT, MAXIMUM_OPERATION_COUNT, Change, Entry
from mtfed.storage.sqlite import FILE_NAME, SqliteStore
from tests.storage.cluster import create_cluster, retry_until_available


@pytest.fixture(params=["sqlite", "etcd"])
async def store(request, tmp_path):
    if request.param == "sqlite":
        async with SqliteStore(tmp_path / FILE_NAME) as store:
            yield store
    else:
        async with create_cluster(tmp_path, 1) as cluster:
            await cluster.start()
            yield cluster.replicas[0].store


async def put_keys(store, **puts):
    return await store.commit_transaction(conditions={}, puts=puts)


async def read_changes(store, after_revision, last_revision):
    batches = []
    async with contextlib.aclosing(store.watch_changes(after_revision)) as watch:
        async for changes in watch:
            batches.append(changes)
            if changes[-1].revision >= last_revision:
                break
    return batches


async def test_transactions_compare_revisions_and_apply_atomically(store):
    first = await store.commit_transaction(
        conditions={"a": ABSENT}, puts={"a": b"1", "b/1": b"", "b/2": b"\0\xff"}
    )
    assert await store.commit_transaction(conditions={"a": first, "b/1": ABSENT}, puts={"a": b"2"}) is None
    assert (
        await store.commit_transaction(conditions={"a": first}, puts={}, deleted_prefixes=["none"]) == first
    )
    assert await store.commit_transaction(conditions={"a": first}, puts={}) == first
    assert await store.get_range("b/") == ([Entry("b/1", b"", first), Entry("b/2", b"\0\xff", first)], first)

    contenders = [
        store.commit_transaction(conditions={"a": first}, puts={"a": bytes([index])}, deleted_prefixes=["b/"])
        for index in range(8)
    ]
    revisions = await asyncio.gather(*contenders)
    assert revisions.count(None) == 7
    assert (await store.get_range("a")).entries == [
        Entry("a", bytes([revisions.index(first + 1)]), first + 1)
    ]
    assert (await store.get_range("b/")).entries == []

    largest = {f"c/{index}": b"" for index in range(MAXIMUM_OPERATION_COUNT)}
    assert await store.commit_transaction(conditions=dict.fromkeys(largest, ABSENT), puts=largest)
    with pytest.raises(ValueError, match="8193 operations"):
        await store.commit_transaction(conditions={}, puts=largest, deleted_prefixes=["a"])
    with pytest.raises(ValueError, match="both writes and deletes"):
        await store.commit_transaction(conditions={}, puts={"b/1": b""}, deleted_prefixes=["b/"])


async def test_ranges_are_sorted_and_paged(store):
    keys = ["s/ a", "s/A", "s/a", "s/a%_", "s/医院", "s/\U0001f3e5"]
    await put_keys(store, **dict.fromkeys(["s", "s0", *reversed(keys)], b""))

    async def list_keys(prefix, **options):
        return [entry.key for entry in (await store.get_range(prefix, **options)).entries]

    assert await list_keys("s/") == await list_keys("s/", first_key="a") == keys
    assert await list_keys("s/", first_key="s/a", limit=3) == keys[2:5]
    assert await list_keys("s/", first_key="t") == []
    assert set(await list_keys("")) >= {"s", "s0", *keys}


async def test_etcd_reads_a_long_range_in_bounded_requests_at_one_revision(tmp_path, monkeypatch):
    """The records of 4,000 sites with 256 long task names exceeded the timeout of a single request."""
    keys, call_endpoint, entry_counts = [f"s/{index:04}" for index in range(1100)], Gateway.call_endpoint, []

    async def write_after_each_read(gateway, path, request, response_type, **options):
        response = await call_endpoint(gateway, path, request, response_type, **options)
        if path == "/v3/kv/range" and request["key"].startswith(b"s/"):
            entry_counts.append(len(response.kvs))
            await put_keys(store, **{keys[-1]: b"changed", "s/added": b""})
        return response

    async with create_cluster(tmp_path, 1) as cluster:
        await cluster.start()
        store = cluster.replicas[0].store
        revision = await put_keys(store, **dict.fromkeys(keys, b""))
        monkeypatch.setattr(Gateway, "call_endpoint", write_after_each_read)
        listing = await store.get_range("s/")
        assert listing.entries == [Entry(key, b"", revision) for key in keys]
        assert revision <= listing.revision < (await store.get_range(keys[-1])).entries[0].revision
        for limit in (500, 501):
            assert (await store.get_range("s/", first_key=keys[7], limit=limit)).entries == listing.entries[
                7 : 7 + limit
            ]
    assert max(entry_counts) <= 500


async def test_watch_yields_whole_transactions_until_they_are_compacted(store):
    large_value = bytes(300_000)
    first = await put_keys(store, a=large_value, b=b"")
    watcher = asyncio.create_task(read_changes(store, first - 1, first + 2))
    await store.commit_transaction(conditions={}, puts={"c": b"3"}, deleted_prefixes=["a", "b"])
    await put_keys(store, d=b"4")
    batches = await watcher
    expected = [
        ("a", large_value, 0),
        ("b", b"", 0),
        ("a", None, 1),
        ("b", None, 1),
        ("c", b"3", 1),
        ("d", b"4", 2),
    ]
    assert [change for batch in batches for change in batch] == [
        Change(key, value, first + offset) for key, value, offset in expected
    ]
    assert sum(len({change.revision for change in batch}) for batch in batches) == 3

    await store.compact_history(first + 2)
    await store.compact_history(first + 2)
    assert await read_changes(store, first + 1, first + 2) == [[Change("d", b"4", first + 2)]]
    with pytest.raises(UnavailableError, match="compact"):
        await read_changes(store, first, first + 2)


async def test_sqlite_keeps_keys_and_revisions_across_restarts(tmp_path):
    paths = ReplicaPaths(tmp_path)
    path = paths.metadata_directory / FILE_NAME
    async with SqliteStore(path) as store:
        revision = await put_keys(store, a=b"1")
    async with SqliteStore(path) as store:
        assert await store.commit_transaction(conditions={"a": revision}, puts={"b": b"2"}) == revision + 1
    configuration = ReplicaConfiguration(
        name="a", federation_id="test", metadata_store="sqlite", admin_token_hash="0" * 64, replicas=()
    )
    assert (await dump_stopped_member(paths, configuration)).entries == {"a": b"1", "b": b"2"}


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_sqlite_refuses_an_altered_value(tmp_path, is_upgraded):
    path = tmp_path / FILE_NAME
    async with SqliteStore(path) as store:
        await put_keys(store, a=b"the stored value")
    if is_upgraded:
        with contextlib.closing(sqlite3.connect(path)) as connection:
            connection.executescript(
                "UPDATE entries SET value = CAST('the stored value' AS BLOB); PRAGMA user_version = 1;"
            )
    async with SqliteStore(path) as store:
        assert (await store.get_range("a")).entries[0].value == b"the stored value"
    path.write_bytes(path.read_bytes().replace(b"stored value", b"stored valuf"))
    with pytest.raises(FormatError, match="does not match its checksum"):
        await SqliteStore(path).__aenter__()


async def test_sqlite_refuses_another_format(tmp_path):
    path = tmp_path / FILE_NAME
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 3")
    with pytest.raises(FormatError, match="format version 3, expected 2"):
        await SqliteStore(path).__aenter__()
    path.write_bytes(b"not a database" * 100)
    with pytest.raises(StorageError, match="not a database"):
        await SqliteStore(path).__aenter__()


async def test_etcd_watch_and_writes_fail_without_a_leader_or_a_running_member(cluster):
    isolated, paused, _ = cluster.replicas
    watches = [replica.store.watch_changes(1) for replica in (isolated, paused)]
    for watch in watches:
        await anext(watch)

    async def expect_failures(replica, watch):
        with pytest.raises(UnavailableError):
            async for _ in watch:
                pass
        with pytest.raises(UnavailableError):
            await replica.store.commit_transaction(conditions={}, puts={})

    with cluster.isolate_replica(isolated):
        paused.send_signal(signal.SIGSTOP)
        await asyncio.gather(expect_failures(isolated, watches[0]), expect_failures(paused, watches[1]))


async def test_etcd_accepts_writes_again_after_a_space_alarm(cluster):
    replica = cluster.replicas[0]
    alarm = {"action": "ACTIVATE", "memberID": str(await replica.fetch_member_id()), "alarm": "NOSPACE"}
    await retry_until_available(
        lambda: replica.gateway.call_endpoint("/v3/maintenance/alarm", alarm, Message)
    )
    await cluster.write_keys(replica)
    assert any("space quota" in replica.read_log() for replica in cluster.replicas)
    await cluster.verify_writes()


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_etcd_refuses_a_client_without_a_certificate(cluster):
    replica = cluster.replicas[0]
    context = ssl.create_default_context(cafile=replica.paths.ca_certificate)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as session:
        with pytest.raises(UnavailableError):
            await EtcdStore(Gateway(session, replica.gateway.url)).get_range("")
