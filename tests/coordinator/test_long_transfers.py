"""A transfer that advances never starts again, however slow or unreliable its link is."""

import asyncio
import contextvars
import math
from collections import Counter
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from mtfed.admin.audit import audit_federation
from mtfed.coordinator.blobs.piece_writer import PieceWriter
from mtfed.coordinator.blobs.transfers import Receiver
from mtfed.coordinator.processes.jobs import JobPool
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.cluster import PORT_COUNT, BlobKind, Service
from mtfed.protocol.configuration import ModelConfiguration
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.faults.partition import ReplicaNetwork
from mtfed.simulation.members import SiteOptions
from mtfed.site.configuration import Policy
from mtfed.storage.blobs import BlobStore
from mtfed.storage.records import get_snapshot_key, get_step_key
from tests.cluster.test_challengers import TASKS
from tests.coordinator.clusters import get_replica_blob_path, train_until
from tests.coordinator.test_transfers import DATA, KEY, create_piece, receive_piece
from tests.coordinator.wide_encoder import WIDE_ENCODER


@dataclass
class Links:
    """The faults of the connections to `ports`."""

    ports: set[int] = field(default_factory=set)
    bytes_per_second: float = math.inf
    reset_size: float = math.inf
    """A connection is reset after this many bytes in one direction."""
    sizes: Counter = field(default_factory=Counter)
    """By sender and receiver."""

    def select_service(self, cluster, service):
        self.ports = {replica.address.port + PORT_COUNT + service for replica in cluster.replicas.values()}


@pytest.fixture
def links(monkeypatch):
    links, relay_connection = Links(), ReplicaNetwork._relay_connection
    relayed_port = contextvars.ContextVar("relayed_port")

    async def relay_with_port(network, relay, connection):
        relayed_port.set(relay.upstream_port)
        await relay_connection(network, relay, connection)

    async def copy_data(_network, reader, writer, direction):
        size = 0
        while size < links.reset_size and (data := await reader.read(2**16)) and not writer.is_closing():
            if relayed_port.get() in links.ports:
                size += len(data)
                links.sizes[direction] += len(data)
                await asyncio.sleep(len(data) / links.bytes_per_second)
            writer.write(data)
            await writer.drain()
        raise ConnectionResetError

    monkeypatch.setattr(ReplicaNetwork, "_relay_connection", relay_with_port)
    monkeypatch.setattr(ReplicaNetwork, "_copy_data", copy_data)
    return links


@pytest.fixture
async def cluster(start_cluster, links):
    return await start_cluster(
        replica_count=3,
        options=ClusterOptions(has_relays=True),
        model=ModelConfiguration(encoder=WIDE_ENCODER),
        minimum_site_count=3,
        tasks=TASKS,
        last_version=1,
    )


async def restart_challenger(cluster, site_id, version):
    await cluster.sites[site_id].kill()
    await cluster.admin.revoke_site(site_id, forgets=True)
    await train_until(cluster, version)
    return await cluster.admin.get_version(version)


async def test_initial_weights_cross_a_slow_link_once_and_the_leader_stays(cluster, links, small_cohort):
    options = SiteOptions(
        data_directory=small_cohort / "sites" / "site-000", policy=Policy(permitted_encoder=WIDE_ENCODER)
    )
    await cluster.add_sites(dict.fromkeys("abcde", options))
    await cluster.wait_for_version(1)
    links.select_service(cluster, Service.PEER)
    links.bytes_per_second = 250_000  # The step takes longer than a leader may hang.
    first = await restart_challenger(cluster, "e", 2)
    assert first.step_size > 30 * links.bytes_per_second
    assert not [
        name
        for name, item in cluster.replicas.items()
        if "a step has taken over" in item.log_path.read_text()
    ]
    paths = [get_replica_blob_path(replica, get_step_key(first)) for replica in cluster.replicas.values()]
    await cluster.wait_until(lambda: all(path.exists() for path in paths), "the third copy")

    links.sizes.clear()
    second = await restart_challenger(cluster, "d", 3)
    assert second.step_hash == first.step_hash
    assert max(links.sizes.values()) < second.step_size * 0.75
    links.ports.clear()
    assert (await audit_federation(cluster.admin)).violations == ()


async def test_an_administrator_resumes_a_broken_download(cluster, links):
    key = get_snapshot_key(await cluster.admin.get_version(0))
    links.select_service(cluster, Service.API)
    links.reset_size = 1_000_000
    assert hash_bytes(await cluster.admin.find_blob(key)) == key.digest


async def test_a_replica_resumes_a_broken_fetch(cluster, links):
    key = get_snapshot_key(await cluster.admin.get_version(0))
    links.select_service(cluster, Service.PEER)
    links.reset_size = 1_500_000
    (path := get_replica_blob_path(cluster.replicas["replica-3"], key)).unlink()
    await cluster.wait_until(path.exists, "the repair", timeout_seconds=120)
    assert hash_bytes(path.read_bytes()) == key.digest


@pytest.mark.parametrize("kind", [BlobKind.STEP, BlobKind.MIGRATION])
async def test_the_end_of_a_round_discards_no_partial_step(tmp_path, kind):
    receiver, key = Receiver(PieceWriter(blobs := BlobStore(tmp_path), JobPool())), replace(KEY, kind=kind)
    offsets = []
    for offset in (0, 10, 20):
        offsets.append(await receive_piece(receiver, replace(create_piece(offset), key=key)))
        receiver.discard_transfers(key.round_number)
    assert (offsets, blobs.get_blob(key)) == ([10, 20, None], DATA)


@pytest.mark.parametrize(
    ("stored_data", "expected"), [(DATA, None), (bytes(len(DATA)), 10)], ids=["intact", "corrupt"]
)
async def test_a_first_piece_is_acknowledged_only_for_an_intact_equal_blob(tmp_path, stored_data, expected):
    receiver = Receiver(PieceWriter(blobs := BlobStore(tmp_path), JobPool()))
    earlier, key = (replace(KEY, kind=BlobKind.STEP, round_number=number) for number in (1, 2))
    blobs.get_path(earlier).write_bytes(stored_data)
    assert await receive_piece(receiver, replace(create_piece(0), key=key)) == expected
    assert blobs.contains_blob(key) == (expected is None)
