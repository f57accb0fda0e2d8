"""A gateway may send each request of a site to another replica."""

import asyncio
import contextlib
import itertools
import socket
from collections import Counter

from msgspec.structs import replace

from mtfed.protocol import site_api
from mtfed.protocol.cluster import Service
from mtfed.protocol.errors import UnavailableError
from mtfed.simulation.ports import HOST
from mtfed.site.client import connect_site
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings
from mtfed.site.loop import run_site
from tests.coordinator.clusters import is_replica_ready
from tests.formats.sample import update_site_configuration
from tests.site.federation import REPLICA_URLS, cancel_task, decode_piece, wait_for_installation, wait_until
from tests.site.inspecting_proxy import InspectingProxy


async def test_a_round_robin_gateway_receives_each_byte_of_an_update_once(
    start_cluster, small_cohort, tmp_path
):
    cluster = await start_cluster(replica_count=3, minimum_site_count=1, encoder_quorum=1, last_version=1)
    replicas = list(cluster.replicas.values())
    urls = itertools.cycle(replica.url for replica in replicas)

    async def forward_to_next_replica(exchange, forward):
        if exchange.path == site_api.UPLOAD.path:
            proxy._upstream_url = next(urls)
        return await forward()

    def has_repeated_pieces():
        pieces = [piece for exchange in proxy.exchanges if (piece := decode_piece(exchange))]
        sent_sizes = Counter()
        for piece in pieces:  # A refused round is repeated with another update.
            sent_sizes[piece.round_number] += len(piece.data)
        return any(sent_sizes[piece.round_number] > 1.5 * piece.size for piece in pieces)

    async def has_ended():
        return has_repeated_pieces() or (await cluster.admin.get_latest()).version == 1

    async with InspectingProxy(tmp_path, replicas[0].url, cluster.admin_directory / "ca.pem") as proxy:
        proxy.intercept = forward_to_next_replica
        network = NetworkSettings(
            proxy=proxy.url,
            ca_certificate=proxy.ca_certificate,
            urls=REPLICA_URLS[:1],
            maximum_kilobits_per_second=500,
        )
        await enroll_site(
            await cluster.admin.invite_site("alpha"),
            state_directory=tmp_path / "alpha",
            data_directory=small_cohort / "sites/site-000",
            network=network,
        )
        task = asyncio.create_task(run_site(tmp_path / "alpha"))
        try:
            await wait_until(has_ended, timeout_seconds=300)
        finally:
            await cancel_task(task)
    assert not has_repeated_pieces()


async def test_a_request_that_a_gateway_loses_is_repeated_before_its_timeout(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(network=replace(federation.network, urls=REPLICA_URLS[:1]))
    lost_paths, pending_paths, hedged_paths = set(), set(), set()

    async def lose_first_requests(exchange, forward):
        path = exchange.path
        if path in pending_paths:
            hedged_paths.add(path)
        is_affected = path in (site_api.POLL.path, site_api.UPLOAD.path) or path.endswith("/step")
        if path in lost_paths or not is_affected:
            return await forward()
        lost_paths.add(path)
        pending_paths.add(path)
        try:
            await asyncio.Event().wait()  # As a paused replica does, until the site closes the connection.
        finally:
            pending_paths.remove(path)

    federation.proxy.intercept = lose_first_requests
    federation.start_site(site)
    await wait_for_installation(site, 1)
    assert len(lost_paths) == 3
    assert site_api.UPLOAD.path in hedged_paths
    assert await federation.list_contributors(1) == ["alpha"]


async def test_a_download_through_a_buffering_gateway_is_not_repeated_each_time(start_federation, tmp_path):
    federation = await start_federation()
    site = await federation.enroll_site(network=replace(federation.network, urls=REPLICA_URLS[:1]))
    record = await federation.admin.get_version(0)

    async def buffer_response(_, forward):
        await asyncio.sleep(2)
        return await forward()

    federation.proxy.intercept = buffer_response
    timeout = UnavailableError("no response")
    timeout.__cause__ = TimeoutError()
    async with connect_site(site, retries_forever=True) as client:
        await client.leave_replica(client.url, timeout)
        await client.download_manifest(record, tmp_path / "first")
        federation.proxy.exchanges.clear()
        await client.download_manifest(record, tmp_path / "second")
    assert len(federation.proxy.exchanges) == 1


async def test_a_site_behind_a_tcp_gateway_leaves_a_replica_that_is_not_ready(start_cluster, small_cohort):
    cluster = await start_cluster(replica_count=3)
    cluster.create_sites({"alpha": small_cohort / "sites/site-000"})
    await cluster.enroll_sites(["alpha"])
    await cluster.wait_until_ready()
    unready, ready, _ = cluster.replicas.values()
    await unready.kill()
    targets = itertools.chain([unready], itertools.repeat(ready))

    async def copy_stream(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                writer.write(data)

    async def forward_connection(reader, writer):
        connections.append(asyncio.current_task())
        address = next(targets).address
        replica_reader, replica_writer = await asyncio.open_connection(address.host, address.port)
        await asyncio.gather(copy_stream(reader, replica_writer), copy_stream(replica_reader, writer))

    async def is_refusing():
        with contextlib.suppress(OSError):
            return not await is_replica_ready(unready)

    connections, state = [], cluster.sites["alpha"].state
    # The replica listens for sites, but its etcd member cannot start.
    with socket.create_server((HOST, unready.address.port + Service.ETCD_PEER)):
        await unready.start()
        await wait_until(is_refusing)
        async with await asyncio.start_server(forward_connection, HOST, 0) as gateway:
            url = f"https://{HOST}:{gateway.sockets[0].getsockname()[1]}"
            update_site_configuration(state, network=NetworkSettings(proxy="", urls=(url,)))
            async with connect_site(state) as client:

                async def reaches_ready_replica():
                    with contextlib.suppress(UnavailableError):
                        return await client.get_federation()

                await wait_until(reaches_ready_replica, timeout_seconds=60)
            await asyncio.gather(*connections)
