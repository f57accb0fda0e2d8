"""The confirmation of revisions needs only a majority, and survives the loss of the watched history."""

import asyncio

from mtfed.runtime.concurrency import cancel_tasks
from mtfed.storage.etcd.comparison import compare_databases
from mtfed.storage.etcd.confirmation import ConfirmedStore, RevisionConfirmer
from tests.storage.cluster import retry_until_available


async def test_a_comparison_confirms_compacted_revisions_while_a_member_is_down(cluster):
    replica, _, stopped = cluster.replicas
    gateways = [item.gateway for item in cluster.replicas]
    confirmer = RevisionConfirmer(lambda: gateways)
    store = ConfirmedStore(replica.store, confirmer)

    async def compare_contents():
        if (comparison := await compare_databases(gateways[0], gateways[1:])).is_confirmed:
            confirmer.confirm_revision(comparison.revision)

    confirmer.confirm_revision(1)
    stopped.kill()
    await cluster.write_keys(replica)
    revision = max(cluster.acknowledged_revisions.values())
    await retry_until_available(lambda: store.compact_history(revision))
    task = asyncio.create_task(confirmer.follow_members(compare_contents))
    try:
        listing = await retry_until_available(lambda: store.get_range("data/"))
        assert cluster.acknowledged_revisions.keys() <= {entry.key for entry in listing.entries}
        assert await retry_until_available(lambda: store.commit_transaction(conditions={}, puts={"key": b""}))
    finally:
        await cancel_tasks([task])
