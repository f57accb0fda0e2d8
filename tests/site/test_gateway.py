"""A gateway may send each request of a site to another replica."""

import asyncio
import itertools

from mtfed.protocol import site_api
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings
from mtfed.site.loop import run_site
from tests.site.federation import REPLICA_URLS, cancel_task, decode_piece, wait_until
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
        return bool(pieces) and sum(len(piece.data) for piece in pieces) > 1.5 * pieces[0].size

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
