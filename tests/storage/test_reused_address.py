"""A replacement runs at the former address of another replica."""

import contextlib

import pytest

from mtfed.protocol.errors import UnavailableError
from mtfed.storage.etcd.gateway import Message
from tests.storage.cluster import create_cluster


@pytest.fixture
async def cluster(tmp_path):
    """The second replica has moved to a spare host, and the third to the second's former host."""
    async with create_cluster(tmp_path, 3) as cluster:
        await cluster.start()
        await cluster.write_keys(cluster.replicas[0])
        port = None
        for replica in cluster.replicas[1:]:
            replica.kill()
            await cluster.replace_replica(replica, port=port)
            await cluster.start()
            port = replica.address.port
        yield cluster


async def test_a_rejoin_keeps_the_member_at_its_former_address(cluster):
    first, second, third = cluster.replicas
    member_id = await third.fetch_member_id()
    second.wipe_disk()
    second.start()
    await cluster.wait_for_log(second, "rejoining as a learner")
    await cluster.wait_until(lambda: second.is_ready or "permanently removed" in third.read_log())
    assert member_id in [member.member_id for member in await cluster.list_members(first)]
    await cluster.verify_writes()


async def test_a_replica_that_an_earlier_release_has_evicted_rejoins(cluster):
    first, second, third = cluster.replicas
    second.wipe_disk()
    await cluster.start()
    request = {"ID": str(await third.fetch_member_id())}
    third.wipe_disk()
    while len(await cluster.list_members(first)) == 3:
        with contextlib.suppress(UnavailableError):
            await first.gateway.call_endpoint("/v3/cluster/member/remove", request, Message)
    await cluster.start()
    await cluster.verify_writes()
