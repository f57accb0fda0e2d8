"""The time in which no replica accepts an answer does not count against the key holders."""

import asyncio

from mtfed.protocol.base import decode
from mtfed.protocol.cluster import Service
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.manifest import Refusal
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.faults.partition import ReplicaNetwork
from mtfed.storage.records import get_refusal_key
from tests.coordinator import test_faulty_leader
from tests.coordinator.clusters import apply_settings

block_ports = test_faulty_leader.block_ports


async def test_a_partition_of_the_peer_ports_after_the_seal_blames_no_key_holder(
    block_ports, start_cluster, monkeypatch
):
    cluster = await start_cluster(
        replica_count=3, site_count=5, last_version=1, options=ClusterOptions(has_relays=True)
    )
    await cluster.wait_for_version(1)
    last_round = (await cluster.admin.get_manifest(1)).round_number

    def is_next_round(arrival):
        return arrival.round_number > last_round

    with (
        cluster.breakpoints.arm_breakpoint(Failpoint.HOLDER_ANSWER_CREATED, is_next_round) as first,
        cluster.breakpoints.arm_breakpoint(Failpoint.HOLDER_ANSWER_CREATED, is_next_round) as second,
    ):
        await apply_settings(cluster, last_version=2)
        await cluster.supervise_operation(asyncio.gather(first, second), "two answers")
        for replica in cluster.replicas.values():
            block_ports(replica, Service.PEER)
    await asyncio.sleep(45)  # It outlasts the wait for the key holders' answers.
    monkeypatch.setattr(ReplicaNetwork, "_find_partition", lambda *_: None)
    await cluster.wait_for_version(2)
    keys = [get_refusal_key(result) for result in await cluster.admin.get_rounds(1) if result.version is None]
    reasons = [decode(await cluster.admin.get_blob(key), Refusal).reason for key in keys]
    assert RefusalReason.KEY_HOLDERS_LOST not in reasons
