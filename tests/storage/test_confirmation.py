"""The confirmation of revisions needs only a majority, and survives the loss of the watched history."""

import asyncio
import contextlib

import pytest

from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.storage.etcd.comparison import compare_databases
from mtfed.storage.etcd.confirmation import ConfirmedStore, RevisionConfirmer
from tests.storage.cluster import create_cluster, retry_until_available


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


@pytest.mark.parametrize("has_received_change", [True, False])
async def test_a_member_that_has_rejected_a_write_returns_no_stale_read(cluster, has_received_change):
    """The member is cut off from one peer. Its store is a stub, which stays at the earlier revision."""
    peer, _, stopped = cluster.replicas
    stopped.kill()
    stale_listing = await retry_until_available(lambda: peer.store.get_range("data/"))

    class StaleStore:
        async def get_range(self, *_, **__):
            return stale_listing

    confirmer = RevisionConfirmer(lambda: [stopped.gateway, peer.gateway, stopped.gateway])
    confirmer.confirm_revision(stale_listing.revision)
    await cluster.write_keys(peer)
    task, listing = asyncio.create_task(confirmer.follow_members(asyncio.Event().wait)), None
    try:
        if has_received_change:
            await cluster.wait_until(lambda: confirmer._digests)
        with contextlib.suppress(UnavailableError):
            listing = await ConfirmedStore(StaleStore(), confirmer).get_range("data/")
    finally:
        await cancel_tasks([task])
    assert listing is None


async def test_a_peer_that_has_committed_alone_delays_no_read(cluster, tmp_path):
    """A cluster of one member stands for the diverged peer. The intact peer is the last to be asked."""
    member, intact, _ = cluster.replicas
    revision = (await retry_until_available(member.store.fetch_position)).revision
    async with create_cluster(tmp_path / "other", 1) as other:
        await other.start()
        (diverged,) = other.replicas
        await other.write_keys(diverged, revision + 10)
        confirmer = RevisionConfirmer(lambda: [member.gateway, diverged.gateway, intact.gateway])
        confirmer.confirm_revision(revision)
        task, listing = asyncio.create_task(confirmer.follow_members(asyncio.Event().wait)), None
        try:
            await cluster.wait_until(lambda: confirmer._digests)
            for _ in range(3):  # An election can fail a read.
                with contextlib.suppress(UnavailableError):
                    listing = await ConfirmedStore(member.store, confirmer).get_range("data/")
        finally:
            await cancel_tasks([task])
    assert listing is not None
