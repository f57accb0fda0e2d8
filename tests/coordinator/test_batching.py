"""Batches of calls, batches of receipts, and transactions that etcd loses."""

import asyncio

import pytest

from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.rounds.receipts import ReceiptWriter
from mtfed.protocol.base import encode
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.rounds import Receipt, UpdateSummary
from mtfed.runtime.batching import Batcher
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.storage.metadata import ABSENT
from mtfed.storage.records import RECEIPT_PREFIX, REPLICA_PREFIX, SITE_PREFIX, SiteRecord
from mtfed.storage.sqlite import SqliteStore


@pytest.fixture
async def view(tmp_path):
    view = ClusterView(timeout_seconds=60, minimum_extension_seconds=30)
    async with SqliteStore(tmp_path / "metadata") as store:
        await view.attach_store(store)
        task = asyncio.create_task(view.follow_changes())
        yield view
        await cancel_tasks([task])


async def read_revisions(view, prefix="test/"):
    return {entry.key: entry.revision for entry in (await view.store.get_range(prefix)).entries}


def create_receipt(site_id, digest="0" * 64):
    return Receipt(
        site_id=site_id,
        round_number=1,
        digest=digest,
        size=1,
        public_key=bytes(32),
        signature=bytes(64),
        summary=UpdateSummary(tasks=("task",)),
    )


def encode_sites(site_ids, **fields):
    return {SITE_PREFIX + site_id: encode(SiteRecord(public_key=bytes(32), **fields)) for site_id in site_ids}


async def create_writer(view, site_ids):
    await view.commit_transaction(conditions={}, puts=encode_sites(site_ids))
    return ReceiptWriter(view, RECEIPT_PREFIX)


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


async def test_concurrent_receipts_share_keys(view):
    receipts = {site_id: create_receipt(site_id) for site_id in map(str, range(300))}
    writer = await create_writer(view, receipts)
    await asyncio.gather(*(writer.write_receipt(receipt, {}) for receipt in receipts.values()))
    assert view.receipts == receipts
    assert len(await read_revisions(view, RECEIPT_PREFIX)) == 2


async def test_a_failed_condition_refuses_only_its_own_receipt(view):
    writer = await create_writer(view, "ab")
    await asyncio.gather(
        writer.write_receipt(create_receipt("a"), {REPLICA_PREFIX + "rejoined": 1}),
        writer.write_receipt(create_receipt("b"), {REPLICA_PREFIX + "rejoined": ABSENT}),
    )
    assert list(view.receipts) == ["b"]


async def test_a_revocation_that_the_view_lacks_refuses_only_its_sites_receipt(view, monkeypatch):
    writer = await create_writer(view, "ab")

    async def revoke_first(**transaction):
        monkeypatch.undo()
        await view.store.commit_transaction(conditions={}, puts=encode_sites("a", is_revoked=True))
        return await view.store.commit_transaction(**transaction)

    monkeypatch.setattr(view.store, "commit_transaction", revoke_first)
    await asyncio.gather(*(writer.write_receipt(create_receipt(site_id), {}) for site_id in "ab"))
    assert list(view.receipts) == ["b"]


async def test_every_view_takes_the_first_receipt_of_a_site_until_all_are_deleted(view):
    """The keys sort against their revisions. The oldest has the format of release 0.4.3."""
    first, second, other = create_receipt("a", "1" * 64), create_receipt("a", "2" * 64), create_receipt("b")
    for name, value in (("c", create_receipt("c")), ("2", [first]), ("1", [second, other])):
        await view.commit_transaction(conditions={}, puts={RECEIPT_PREFIX + name: encode(value)})
    restarted = ClusterView(timeout_seconds=60, minimum_extension_seconds=30)
    await restarted.attach_store(view.store)
    expected = [create_receipt("c"), first, other]
    assert list(view.receipts.values()) == list(restarted.receipts.values()) == expected
    await view.commit_transaction(conditions={}, puts={}, deleted_prefixes=[RECEIPT_PREFIX])
    await view.commit_transaction(conditions={}, puts={RECEIPT_PREFIX + "3": encode([second])})
    await restarted.attach_store(view.store)
    assert view.receipts == restarted.receipts == {"a": second}


async def test_a_lost_transaction_is_sent_again(view, monkeypatch):
    async def lose_transaction(**_):
        monkeypatch.undo()
        await asyncio.Event().wait()

    monkeypatch.setattr(view.store, "commit_transaction", lose_transaction)
    assert await view.swap_records(conditions={"test/a": ABSENT}, puts={"test/a": b""})
    assert (await read_revisions(view)).keys() == {"test/a"}
