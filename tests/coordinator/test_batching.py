"""Batches of calls, group commits, and transactions that etcd loses."""

import asyncio

import pytest

from mtfed.coordinator.cluster.group_commit import GroupCommitter
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.batching import Batcher
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.storage.metadata import ABSENT
from mtfed.storage.sqlite import SqliteStore


@pytest.fixture
async def view(tmp_path):
    view = ClusterView(timeout_seconds=60, minimum_extension_seconds=30)
    async with SqliteStore(tmp_path / "metadata") as store:
        await view.attach_store(store)
        task = asyncio.create_task(view.follow_changes())
        yield view
        await cancel_tasks([task])


async def read_revisions(view):
    return {entry.key: entry.revision for entry in (await view.store.get_range("test/")).entries}


async def test_batches_respect_their_size_and_an_error_affects_one_batch():
    batches = []

    async def negate_items(items):
        batches.append(items)
        if 9 in items:
            raise UnavailableError("9 is refused")
        return [-item for item in items]

    batcher = Batcher(negate_items, maximum_batch_size=6, maximum_batch_count=1)
    calls = [asyncio.create_task(batcher.submit_item(item, size=item)) for item in (1, 2, 3, 9, 5, 4)]
    await asyncio.sleep(0)
    calls[4].cancel()
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert batches == [[1, 2, 3], [9], [4]]
    assert (results[:3], type(results[3]), results[5]) == ([-1, -2, -3], UnavailableError, -4)


async def test_concurrent_writes_share_transactions(view):
    committer, keys = GroupCommitter(view), [f"test/{index}" for index in range(200)]
    assert all(await asyncio.gather(*(committer.commit_write(key, b"", {key: ABSENT}) for key in keys)))
    revisions = await read_revisions(view)
    assert (len(revisions), len(set(revisions.values()))) == (200, 2)


@pytest.mark.parametrize("is_shared", [False, True])
async def test_a_failed_condition_refuses_only_its_own_write(view, is_shared):
    revision = await view.store.commit_transaction(conditions={}, puts={"test/replica": b""})
    committer = GroupCommitter(view)
    outcomes = await asyncio.gather(
        committer.commit_write("test/a", b"", {"test/a": ABSENT, "test/replica": revision + 100}),
        committer.commit_write(
            "test/b", b"", {"test/b": ABSENT} | ({"test/replica": revision} if is_shared else {})
        ),
    )
    assert outcomes == [False, True]
    assert (await read_revisions(view)).keys() == {"test/b", "test/replica"}


async def test_one_of_two_writes_of_a_key_commits(view):
    committer = GroupCommitter(view)
    writes = (committer.commit_write("test/a", value, {"test/a": ABSENT}) for value in (b"1", b"2"))
    assert sorted(await asyncio.gather(*writes)) == [False, True]


async def test_a_lost_transaction_is_sent_again(view, monkeypatch):
    async def lose_transaction(**_):
        monkeypatch.undo()
        await asyncio.Event().wait()

    monkeypatch.setattr(view.store, "commit_transaction", lose_transaction)
    assert await view.swap_records(conditions={"test/a": ABSENT}, puts={"test/a": b""})
    assert (await read_revisions(view)).keys() == {"test/a"}
