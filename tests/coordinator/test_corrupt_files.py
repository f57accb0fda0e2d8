"""The seed and the address file are verified before they are trusted."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from mtfed.admin.provisioning import initialize_cluster
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.cluster import ReplicaAddress, ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.errors import FormatError
from mtfed.protocol.learning import AggregationSettings
from mtfed.simulation.ports import HOST, reserve_ports
from tests.admin.commands import are_replicas_ready, run_replicas, wait_for_status


def flip_momentum(path):
    data = bytearray(path.read_bytes())
    data[data.index(b"\xa8momentum\xcb") + 11] ^= 0x08
    path.write_bytes(data)


@pytest.fixture
def create_replicas(small_cohort, tmp_path):
    def initialize_replicas(replica_count):
        addresses = [
            ReplicaAddress(name=f"replica-{index}", host=HOST, port=stack.enter_context(reserve_ports()))
            for index in range(replica_count)
        ]
        initialize_cluster(small_cohort / "federation.toml", tmp_path, addresses=addresses)
        return [ReplicaPaths(tmp_path / address.name) for address in addresses]

    with contextlib.ExitStack() as stack:
        yield initialize_replicas


async def test_a_flipped_bit_in_the_only_seed_stops_the_replica(create_replicas):
    (paths,) = create_replicas(1)
    flip_momentum(paths.seed)
    with pytest.raises(FormatError, match=r"seed\.msgpack is corrupt"):
        async with asyncio.timeout(60):
            await run_replica(paths.root)


async def test_a_cluster_starts_from_its_intact_seed(create_replicas, tmp_path):
    replicas = create_replicas(3)
    for paths in replicas[:2]:
        flip_momentum(paths.seed)
    async with run_replicas(*(paths.root for paths in replicas)):
        status = await wait_for_status(tmp_path / "admin", are_replicas_ready)
    assert status.settings.aggregation.momentum == AggregationSettings().momentum


async def test_a_flipped_generation_in_the_address_file_is_not_adopted(create_replicas):
    paths = create_replicas(3)[0]
    configuration = read_toml(paths.configuration, ReplicaConfiguration)
    await Peers(paths, configuration, None).update_addresses(
        [*configuration.replicas[:2], replace(configuration.replicas[2], generation=2)]
    )
    assert [item.generation for item in Peers(paths, configuration, None).get_addresses()] == [1, 1, 2]
    (path,) = paths.data_directory.glob("addresses.*")
    data = bytearray(path.read_bytes())
    data[data.index(b"generation", data.index(b"replica-1")) + len(b"generation")] ^= 2
    path.write_bytes(data)
    assert Peers(paths, configuration, None).get_addresses()[1].generation == 1


async def test_an_unreadable_address_file_is_ignored(create_replicas):
    paths = create_replicas(3)[0]
    configuration = read_toml(paths.configuration, ReplicaConfiguration)
    (paths.data_directory / "addresses.v2.msgpack").mkdir()
    assert Peers(paths, configuration, None).get_addresses() == list(configuration.replicas)
