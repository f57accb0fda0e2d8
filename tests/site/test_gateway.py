"""A gateway may send each request of a site to another replica."""

import asyncio
import itertools
from collections import Counter

from msgspec.structs import replace

from mtfed.protocol import site_api
from mtfed.protocol.errors import UnavailableError
from mtfed.site.client import connect_site
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings
from mtfed.site.loop import run_site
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
