"""An uplink below `SLOWEST_BYTES_PER_SECOND` sends no piece twice, once it is measured."""

import asyncio

from mtfed.site.link import LinkEstimator
from tests.site.encoders import MEDIUM_ENCODER
from tests.site.federation import decode_piece
from tests.site.test_transfer import UNCOMPRESSED, count_resent_bytes

BYTES_PER_SECOND = 7000


async def test_a_piece_has_the_time_of_a_measured_slow_link(start_federation, monkeypatch):
    def create_measured_link(**options):
        link = LinkEstimator(**options)
        link.add_sample(10 * BYTES_PER_SECOND, 10)
        return link

    async def delay_first_piece(exchange, forward):
        if (piece := decode_piece(exchange)) and len(federation.list_pieces()) == 1:
            await asyncio.sleep(len(piece.data) / BYTES_PER_SECOND)
        return await forward()

    federation = await start_federation(encoder=MEDIUM_ENCODER, codec=UNCOMPRESSED)
    site = await federation.enroll_site()
    monkeypatch.setattr("mtfed.site.client.LinkEstimator", create_measured_link)
    federation.proxy.intercept = delay_first_piece
    federation.start_site(site)
    await federation.wait_for_version(1)
    assert len(federation.list_pieces()[0].data) > 25 * BYTES_PER_SECOND
    assert count_resent_bytes(federation) == 0
