"""A leader with a slow disk or a wrong MTU is replaced, but not one that is only as slow as its peers."""

import asyncio
import contextlib
import math
import threading
from types import SimpleNamespace

import aiohttp
import pytest

from mtfed.coordinator.cluster import disk_monitor
from mtfed.protocol.cluster import Service
from mtfed.protocol.endpoint import PROTOCOL_VERSION
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.faults.partition import ReplicaNetwork
from mtfed.storage.tls import create_client_context
from tests.coordinator.clusters import is_replica_ready, train_until
from tests.coordinator.slow_disk import MARKER_NAME
from tests.site.federation import wait_until

MAXIMUM_PACKET_SIZE = 1400


async def train_with_timeout(cluster, version, *, timeout_seconds):
    """Return once `version` has committed, or after `timeout_seconds`."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await train_until(cluster, version)


async def test_another_replica_leads_while_the_disk_of_the_leader_is_slow(start_cluster):
    options = ClusterOptions(replica_modules=["tests.coordinator.slow_disk"])
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1, options=options)
    await cluster.wait_for_version(1)
    replica = cluster.replicas[cluster.get_leader_name()]
    (marker := replica.paths.data_directory / MARKER_NAME).touch()
    await train_with_timeout(cluster, 3, timeout_seconds=40)  # A hanging disk is detected after 30 s.
    version = cluster.latest_version
    assert version == 3

    async def has_alert(*, expected):
        alerts = [alert for item in (await cluster.admin.get_status()).replicas for alert in item.alerts]
        return any("much slower" in alert for alert in alerts) == expected

    await wait_until(lambda: has_alert(expected=True))
    assert not await is_replica_ready(replica)
    reader, writer = await asyncio.open_connection(
        replica.address.host, replica.address.port, ssl=create_client_context(replica.paths)
    )
    try:
        writer.write(
            b"POST /v1/site/poll HTTP/1.1\r\nHost: test\r\nMtfed-Protocol: %d\r\n\r\n" % PROTOCOL_VERSION
        )
        assert b" 503 " in await asyncio.wait_for(reader.read(), 30)  # It returns once the connection closes.
    finally:
        writer.transport.abort()
    marker.unlink()
    await wait_until(lambda: has_alert(expected=False))


@pytest.mark.parametrize(
    ("own_seconds", "peer_seconds", "expected"),
    [
        (60, [0, 0], True),
        (60, [0, 0, 0, math.inf], True),
        (0.2, [2, 2], False),
        (0.2, [0, 2], False),
        (60, [0, math.inf], False),
    ],
)
async def test_a_disk_is_slow_only_beside_a_faster_majority(monkeypatch, own_seconds, peer_seconds, expected):
    """The times are scaled down, so that a flush of 0.2 s is far over the absolute threshold."""
    monkeypatch.setattr(disk_monitor, "_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(disk_monitor, "_SLOW_FLUSH_SECONDS", 0.01)
    is_finished, probed_names = threading.Event(), []

    async def time_peer_probe(name):
        probed_names.append(name)
        return peer_seconds[name]

    blobs = SimpleNamespace(
        is_slow=False,
        get_longest_write_seconds=lambda: 1,
        flush_probe_file=lambda: is_finished.wait(own_seconds),
    )
    peers = SimpleNamespace(get_names=lambda: range(len(peer_seconds)), majority=len(peer_seconds) // 2 + 1)
    monitor = disk_monitor.DiskMonitor(blobs, peers, SimpleNamespace())
    monitor._time_peer_probe = time_peer_probe
    task = asyncio.create_task(monitor.monitor_disk())
    try:
        await wait_until(lambda: probed_names.count(0) > disk_monitor._COMPARISON_COUNT)
        assert blobs.is_slow == expected
    finally:
        is_finished.set()
        await cancel_tasks([task])


async def find_etcd_leader(cluster):
    async with aiohttp.ClientSession() as session:
        for name, replica in cluster.replicas.items():
            port = replica.address.port + Service.ETCD_CLIENT
            url = f"https://{replica.address.host}:{port}/v3/maintenance/status"
            async with session.post(url, json={}, ssl=create_client_context(replica.paths)) as response:
                status = await response.json()
            if status.get("leader") == status["header"]["member_id"]:
                return name
    return None


async def test_rounds_continue_if_the_leader_of_etcd_loses_its_large_packets(start_cluster, monkeypatch):
    copy_data, faulty_names, is_repaired = ReplicaNetwork._copy_data, set(), asyncio.Event()

    async def copy_small_packets(network, reader, writer, direction):
        class StallingReader:
            """TCP delivers nothing after a segment that is lost in every retransmission."""

            async def read(self, size):
                data = await reader.read(size)
                sender, receiver = direction
                is_faulty_link = sender in faulty_names and receiver not in (sender, "")  # Not to clients.
                if is_faulty_link and len(data) > MAXIMUM_PACKET_SIZE:
                    await is_repaired.wait()
                return data

        await copy_data(network, StallingReader(), writer, direction)

    monkeypatch.setattr(ReplicaNetwork, "_copy_data", copy_small_packets)
    options = ClusterOptions(has_relays=True)
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1, options=options)
    await cluster.wait_for_version(1)
    faulty_names.add(await wait_until(lambda: find_etcd_leader(cluster)))
    await train_with_timeout(cluster, 3, timeout_seconds=30)
    version = cluster.latest_version
    is_repaired.set()
    assert version == 3
