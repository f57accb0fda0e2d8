"""Open bugs of the coordinator. README.md lists them under "Known issues"."""

import asyncio
import contextlib

import aiohttp
import pytest

from mtfed.protocol.cluster import Service
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.faults.partition import ReplicaNetwork
from mtfed.storage.tls import create_client_context
from tests.coordinator.clusters import train_until
from tests.coordinator.slow_disk import MARKER_NAME
from tests.site.federation import wait_until

MAXIMUM_PACKET_SIZE = 1400


async def train_with_timeout(cluster, version, *, timeout_seconds):
    """Return once `version` has committed, or after `timeout_seconds`."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await train_until(cluster, version)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="only a single write of over 30 s is a fault")
async def test_another_replica_leads_while_the_disk_of_the_leader_is_slow(start_cluster):
    options = ClusterOptions(replica_modules=["tests.coordinator.slow_disk"])
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1, options=options)
    await cluster.wait_for_version(1)
    (marker := cluster.replicas[cluster.get_leader_name()].paths.data_directory / MARKER_NAME).touch()
    await train_with_timeout(cluster, 3, timeout_seconds=40)  # A hanging disk is detected after 30 s.
    version = cluster.latest_version
    marker.unlink()
    await train_until(cluster, 3)
    assert version == 3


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


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="its small heartbeats prevent an election")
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
