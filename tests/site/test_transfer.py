"""Uploads and downloads over proxies and links that fail."""

import asyncio
import time

import msgspec
import pytest
from aiohttp import web

from mtfed.protocol import site_api
from mtfed.protocol.base import encode
from mtfed.protocol.endpoint import CONTENT_TYPE, ErrorResponse
from mtfed.protocol.errors import ErrorCode
from mtfed.protocol.site_api import MAXIMUM_PIECE_SIZE
from mtfed.runtime.failpoints import Failpoint
from mtfed.site import client as client_module
from mtfed.site.activity import read_activity
from mtfed.site.configuration import NetworkSettings
from mtfed.site.egress_log import read_records
from mtfed.site.records import ResponseRecord, UpdateRecord
from tests.site.encoders import MEDIUM_ENCODER
from tests.site.federation import (
    decode_piece,
    list_installations,
    wait_for_installation,
    wait_until,
)
from tests.site.inspecting_proxy import MAXIMUM_BODY_SIZE, TruncatedResponse

UNCOMPRESSED = {"uplink_bits": 32}


def is_last_piece(exchange):
    piece = decode_piece(exchange)
    return piece is not None and piece.offset + len(piece.data) == piece.size


def count_resent_bytes(federation):
    pieces = federation.list_pieces()
    return sum(len(piece.data) for piece in pieces) - pieces[0].size


async def test_a_160_mb_snapshot_and_a_10_mb_update_pass_a_body_cap(start_federation):
    federation = await start_federation(
        encoder="tests.site.encoders:create_large", codec={"uplink_bits": 2.05}, training={"step_count": 2}
    )
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_installation(site, 1)

    latest = await federation.admin.get_latest()
    assert latest.snapshot_size > 160e6
    assert [record.source for record in list_installations(site)] == ["snapshot", "step"]
    assert list_installations(site)[-1].model_hash == latest.model_hash
    assert (await federation.admin.get_manifest(1)).updates[0].receipt.size > 10e6
    assert max(len(exchange.body) for exchange in federation.proxy.exchanges) < MAXIMUM_BODY_SIZE


async def test_an_update_counts_once_after_a_proxy_drops_idle_connections(start_federation, install_hook):
    federation = await start_federation()
    site = await federation.enroll_site()
    federation.proxy.idle_timeout_seconds = 1
    install_hook(lambda step, _: time.sleep(1.2) if step == Failpoint.SITE_UPDATE_STORED else None)
    federation.start_site(site)
    await federation.wait_for_version(1)

    # The loss of a heartbeat, which is smaller than the piece, would not make the site repeat its upload.
    assert federation.proxy.dropped_uplink_size > max(len(piece.data) for piece in federation.list_pieces())
    assert await federation.list_contributors(1) == ["alpha"]
    assert count_resent_bytes(federation) == 0


@pytest.mark.parametrize("fault", ["reset", "gateway_timeout", "login_page"])
async def test_nothing_is_resent_after_a_lost_acknowledgement(start_federation, fault):
    federation = await start_federation(encoder=MEDIUM_ENCODER, codec=UNCOMPRESSED)
    site = await federation.enroll_site()
    replacements = {
        "reset": None,
        "gateway_timeout": web.Response(status=504, text="<html>Gateway Timeout</html>"),
        "login_page": web.Response(text="<html>Please log in</html>"),
    }

    async def lose_acknowledgement(exchange, forward):
        response = await forward()
        return replacements[fault] if is_last_piece(exchange) else response

    federation.proxy.intercept = lose_acknowledgement
    federation.start_site(site)
    rounds = await wait_until(lambda: read_activity(site).rounds)
    await federation.wait_for_version(1)

    assert rounds[0].result == "acknowledged"
    assert count_resent_bytes(federation) == 0
    assert await federation.list_contributors(1) == ["alpha"]


async def test_a_moving_upload_does_not_time_out_when_the_link_slows_down(start_federation):
    federation = await start_federation(encoder=MEDIUM_ENCODER, codec=UNCOMPRESSED)
    site = await federation.enroll_site()
    piece_times = []

    async def slow_down_one_piece(exchange, forward):
        if decode_piece(exchange) and not piece_times:
            piece_times.append(time.monotonic())
            federation.proxy.uplink_bytes_per_second = 100_000
        elif decode_piece(exchange) and len(piece_times) == 1:
            piece_times.append(time.monotonic())
            federation.proxy.uplink_bytes_per_second = None
        return await forward()

    federation.proxy.intercept = slow_down_one_piece
    federation.start_site(site)
    await federation.wait_for_version(1)

    assert piece_times[1] - piece_times[0] >= len(federation.list_pieces()[1].data) / 100_000
    assert count_resent_bytes(federation) == 0


async def test_a_site_resumes_its_upload_after_an_outage_that_affects_no_other_site(start_federation):
    federation = await start_federation(
        encoder=MEDIUM_ENCODER, codec=UNCOMPRESSED, minimum_site_count=2, encoder_quorum=2
    )
    interrupted = await federation.enroll_site("alpha")
    other = await federation.enroll_site("beta", network=NetworkSettings(proxy=""))

    async def cut_link_after_first_piece(exchange, forward):
        response = await forward()
        federation.proxy.is_down |= len(federation.list_pieces()) == 1 and decode_piece(exchange) is not None
        return response

    def count_failures():
        records = read_records(interrupted.directory)
        return sum(isinstance(record, ResponseRecord) and record.error is not None for record in records)

    federation.proxy.intercept = cut_link_after_first_piece
    federation.start_site(interrupted)
    federation.start_site(other)
    await wait_until(lambda: count_failures() >= 2 and read_activity(other).rounds)
    assert read_activity(other).rounds[0].result == "acknowledged"
    federation.proxy.is_down = False
    await federation.wait_for_version(1)

    assert await federation.list_contributors(1) == ["alpha", "beta"]
    assert count_resent_bytes(federation) == 0
    assert len({exchange.host for exchange in federation.proxy.exchanges if decode_piece(exchange)}) == 1


@pytest.mark.parametrize(("reset_count", "probe_seconds"), [(2, 0), (3, 0), (1, 1.5)])
async def test_an_interrupted_upload_resumes_at_the_replica_that_has_its_pieces(
    start_federation, reset_count, probe_seconds
):
    """After the first piece, requests to its replica are reset. With a slow probe, one is never answered."""
    federation = await start_federation(encoder=MEDIUM_ENCODER, codec=UNCOMPRESSED)
    site = await federation.enroll_site()
    receiver_host = federation.proxy.exchanges[0].host
    interruptions = []

    async def interrupt_upload(exchange, forward):
        is_affected = exchange.host == receiver_host and len(federation.list_pieces()) > 1
        if is_affected and exchange.path == site_api.UPLOAD.path and len(interruptions) < reset_count:
            interruptions.append(exchange)
            return await asyncio.Event().wait() if probe_seconds else None
        if is_affected and exchange.path in (site_api.PROBE.path, site_api.HEARTBEAT.path) and probe_seconds:
            has_failed_over = (
                federation.proxy.select_exchanges(site_api.UPLOAD.path)[-1].host != receiver_host
            )
            await (asyncio.sleep(probe_seconds) if has_failed_over else asyncio.Event().wait())
        return await forward()

    federation.proxy.intercept = interrupt_upload
    federation.start_site(site)
    await federation.wait_for_version(1)

    assert len(interruptions) == reset_count
    assert {exchange.host for exchange in federation.proxy.exchanges if decode_piece(exchange)} == {
        receiver_host
    }
    assert [piece.offset for piece in federation.list_pieces()].count(0) == 1


@pytest.mark.parametrize("stored_piece_count", [0, 1])
async def test_a_site_leaves_a_replica_that_answers_but_cannot_store(start_federation, stored_piece_count):
    federation = await start_federation(encoder=MEDIUM_ENCODER, codec=UNCOMPRESSED)
    site = await federation.enroll_site()
    preferred_host = federation.proxy.exchanges[0].host
    refusal = encode(ErrorResponse(code=ErrorCode.UNAVAILABLE, message="No space left on device"))

    async def refuse_pieces_at_preferred_host(exchange, forward):
        is_full = exchange.host == preferred_host and len(federation.list_pieces()) > stored_piece_count
        if is_full and decode_piece(exchange):
            return web.Response(status=503, body=refusal, content_type=CONTENT_TYPE)
        return await forward()

    federation.proxy.intercept = refuse_pieces_at_preferred_host
    federation.start_site(site)
    await federation.wait_for_version(1)

    hosts = [exchange.host for exchange in federation.proxy.exchanges if decode_piece(exchange)]
    assert hosts[0] == preferred_host != hosts[-1]
    assert await federation.list_contributors(1) == ["alpha"]


async def test_a_site_leaves_a_paused_replica_and_returns_later(start_federation, monkeypatch):
    monkeypatch.setattr(client_module, "_FAILBACK_SECONDS", 0.2)
    federation = await start_federation(encoder=MEDIUM_ENCODER, codec=UNCOMPRESSED)
    site = await federation.enroll_site()
    preferred_host = federation.proxy.exchanges[0].host
    resumed = asyncio.Event()

    async def pause_preferred_host_during_upload(exchange, forward):
        if exchange.host == preferred_host and len(federation.list_pieces()) >= 2:
            await resumed.wait()
        return await forward()

    federation.proxy.intercept = pause_preferred_host_during_upload
    federation.start_site(site)
    await wait_for_installation(site, 1)
    assert [exchange.host for exchange in federation.proxy.exchanges if is_last_piece(exchange)] != [
        preferred_host
    ]
    assert count_resent_bytes(federation) <= MAXIMUM_PIECE_SIZE

    resumed.set()
    await wait_until(
        lambda: sum(exchange.host == preferred_host for exchange in federation.proxy.exchanges[-2:]) == 2
    )


async def test_an_upload_that_is_corrupted_in_transit_is_sent_again(start_federation, monkeypatch):
    """A proxy cannot alter a signed request, so the bytes change before they are signed."""
    federation = await start_federation()
    site = await federation.enroll_site()
    corrupted = []
    call = client_module.Egress.call_endpoint

    async def corrupt_first_piece(self, url, endpoint, request, **options):
        if endpoint is site_api.UPLOAD and request.data and not corrupted:
            request = msgspec.structs.replace(request, data=request.data[::-1])
            corrupted.append(encode(request))
        return await call(self, url, endpoint, request, **options)

    monkeypatch.setattr(client_module.Egress, "call_endpoint", corrupt_first_piece)
    federation.start_site(site)
    await federation.wait_for_version(1)

    records = list(read_records(site.directory))
    assert any(getattr(record, "error_code", None) == "digest_mismatch" for record in records)
    (update,) = (record for record in records if isinstance(record, UpdateRecord))
    assert (await federation.admin.get_manifest(1)).updates[0].receipt.digest == update.digest


async def test_an_interrupted_download_resumes_and_a_corrupt_one_moves_to_another_replica(start_federation):
    federation = await start_federation(encoder=MEDIUM_ENCODER)
    site = await federation.enroll_site()
    snapshot_path = "/v1/site/versions/0/snapshot"

    async def damage_downloads(exchange, forward):
        response = await forward()
        attempt_count = len(federation.proxy.select_exchanges(snapshot_path))
        if exchange.path == snapshot_path and attempt_count == 1:
            return TruncatedResponse(response, 1_000_000)
        if exchange.path == snapshot_path and attempt_count == 2:
            response.body = response.body[::-1]
        return response

    federation.proxy.intercept = damage_downloads
    federation.start_site(site)
    await wait_for_installation(site, 1)

    truncated, corrupt, intact = federation.proxy.select_exchanges(snapshot_path)
    assert ["Range" in exchange.headers for exchange in (truncated, corrupt, intact)] == [False, True, False]
    assert corrupt.host != intact.host
    assert list_installations(site)[-1].model_hash == (await federation.admin.get_latest()).model_hash


async def test_a_download_passes_a_proxy_that_buffers_whole_responses_from_a_slow_link(start_federation):
    federation = await start_federation(encoder=MEDIUM_ENCODER)
    site = await federation.enroll_site()

    async def buffer_response(exchange, forward):
        response = await forward()
        if len(response.body) > 1_000_000:
            await asyncio.Event().wait()
        return response

    federation.proxy.intercept = buffer_response
    federation.start_site(site)
    await wait_for_installation(site, 1)
    assert list_installations(site)[-1].model_hash == (await federation.admin.get_latest()).model_hash


async def test_the_bandwidth_cap_holds_in_both_directions(start_federation):
    federation = await start_federation(encoder=MEDIUM_ENCODER, codec=UNCOMPRESSED)
    network = msgspec.structs.replace(federation.network, maximum_kilobits_per_second=12_000)
    site = await federation.enroll_site(network=network)
    start_time = time.monotonic()
    federation.start_site(site)
    await wait_for_installation(site, 1)

    records = list(read_records(site.directory))
    update = next(record for record in records if isinstance(record, UpdateRecord))
    first, second = list_installations(site)
    assert first.monotonic_time - start_time > 2.0e6 / 1.5e6
    assert second.monotonic_time - update.monotonic_time > update.size / 1.5e6
    assert federation.list_pieces()[-1].uplink_kilobits_per_second <= 12_000
