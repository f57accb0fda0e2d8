import asyncio
import contextlib
import socket

import pytest

from mtfed.admin.certificates import CertificateAuthority
from mtfed.protocol.cluster import PORT_COUNT, ReplicaAddress, ReplicaPaths, Service
from mtfed.simulation.faults.partition import ReplicaNetwork
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.storage.files import write_atomically
from mtfed.storage.tls import create_client_context, create_server_context


@pytest.fixture
async def network_and_ports(tmp_path):
    network, ports = ReplicaNetwork(), {}
    authority = CertificateAuthority.create_root("test")
    with contextlib.ExitStack() as stack:
        for name in "abc":
            ports[name] = stack.enter_context(reserve_ports())
            address, paths = (
                ReplicaAddress(name=name, host=HOST, port=ports[name]),
                ReplicaPaths(tmp_path / name),
            )
            write_atomically(paths.ca_certificate, authority.serialize_certificate())
            write_atomically(paths.certificate, authority.issue_certificate(address))
            network.start_relays(address, paths)
        yield network, ports


async def test_a_partition_holds_one_direction_of_one_link_until_it_heals(network_and_ports, tmp_path):
    network, ports = network_and_ports
    accepted = asyncio.Queue()
    server = await asyncio.start_server(
        lambda *streams: accepted.put_nowait(streams),
        HOST,
        ports["a"] + PORT_COUNT + Service.PEER,
        ssl=create_server_context(ReplicaPaths(tmp_path / "a"), requires_client_certificate=True),
    )
    readers, writers = {}, {}
    for name in "bc":
        context = create_client_context(ReplicaPaths(tmp_path / name))
        readers["a", name], writers[name, "a"] = await asyncio.open_connection(
            HOST, ports["a"] + Service.PEER, ssl=context
        )
        readers[name, "a"], writers["a", name] = await accepted.get()

    with network.cut_links(frozenset({("b", "a")})) as partition:
        for writer in writers.values():
            writer.write(b"x")
        reads = {direction: asyncio.create_task(reader.read(1)) for direction, reader in readers.items()}
        delayed_read = reads.pop(("b", "a"))
        await partition.has_delayed_data.wait()
        assert await asyncio.gather(*reads.values()) == [b"x"] * 3
        assert not delayed_read.done()
    assert await delayed_read == b"x"

    server.close()
    for writer in writers.values():
        writer.transport.abort()
    await network.close()


@pytest.mark.parametrize("service", [Service.API, Service.PEER])
@pytest.mark.parametrize("iteration_count", range(5))
async def test_closing_the_relays_closes_a_connection_at_any_stage(
    iteration_count, service, network_and_ports
):
    network, ports = network_and_ports
    with socket.create_connection((HOST, ports["a"] + service), timeout=30) as connection:
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        await network.close()
        with contextlib.suppress(ConnectionResetError):  # The connection was still in the backlog.
            assert await asyncio.to_thread(connection.recv, 1) == b""


async def test_a_relay_makes_no_handshake_for_a_stopped_replica(network_and_ports, tmp_path):
    network, ports = network_and_ports
    context = create_client_context(ReplicaPaths(tmp_path / "b"))
    with pytest.raises(ConnectionResetError):
        await asyncio.open_connection(HOST, ports["a"] + Service.ETCD_PEER, ssl=context)
    await network.close()
