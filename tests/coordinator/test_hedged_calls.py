"""When a call to one peer is repeated at another. The clock is a variable."""

import asyncio
import types

import pytest

from mtfed.coordinator.cluster import peers as peers_module
from mtfed.coordinator.cluster.peers import Peers
from mtfed.protocol.cluster import ReplicaAddress, ReplicaConfiguration, ReplicaPaths


@pytest.mark.parametrize(("is_peer_working", "repeated_at"), [(False, 1), (True, 10)])
async def test_a_call_that_queues_at_a_working_peer_is_repeated_only_late(
    tmp_path, monkeypatch, is_peer_working, repeated_at
):
    configuration = ReplicaConfiguration(
        name="a",
        federation_id="federation",
        metadata_store="etcd",
        admin_token_hash="0" * 64,
        replicas=tuple(ReplicaAddress(name=name, host=name, port=8443) for name in "abc"),
    )
    peers, now, is_released = Peers(ReplicaPaths(tmp_path), configuration, None), 100, asyncio.Event()

    async def answer_call(name):
        return name

    async def answer_at_last_peer(name):
        if name == "b":
            await is_released.wait()
        return name, now - 100

    async def wait_one_second(tasks, *, timeout, return_when):
        nonlocal now
        await asyncio.sleep(0)
        if not (finished := {task for task in tasks if task.done()}):
            now += 1
            if is_peer_working:
                assert await peers.call_hedged(answer_call, required_count=1, size=0) == ["b"]
        return finished, set(tasks) - finished

    monkeypatch.setattr(peers_module, "time", types.SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(
        peers_module, "asyncio", types.SimpleNamespace(wait=wait_one_second, FIRST_COMPLETED=None)
    )
    assert await peers.call_hedged(answer_at_last_peer, required_count=1, size=0) == [("c", repeated_at)]
    is_released.set()
