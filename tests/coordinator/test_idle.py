"""A cluster between two rounds at a fixed pace."""

import asyncio


async def test_replicas_stay_ready_while_no_round_is_due(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, pace="fixed", round_seconds=3600)
    await cluster.wait_for_version(1)
    for _ in range(40):  # This outlasts the longest interval between the leader's heartbeats.
        await asyncio.sleep(0.25)
        for replica in cluster.replicas.values():
            await replica.admin.get_status()  # It does not retry.
