"""The link shaper against a real echo server. Time has only lower bounds, which load cannot break."""

import asyncio
import contextlib
import os
import socket
import time
from urllib.parse import urlsplit

import pytest

from mtfed.simulation.network.link import PAYLOAD_FRACTION, ByteCounts, Link
from mtfed.simulation.network.shaper import run_link_shaper


@pytest.fixture
async def echo_port():
    async def echo_bytes(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(65536):
                writer.write(data)
                await writer.drain()

    async with await asyncio.start_server(echo_bytes, "127.0.0.1", 0) as server:
        yield server.sockets[0].getsockname()[1]


@contextlib.asynccontextmanager
async def open_tunnel(proxy_url, port, expected_status=b"200"):
    reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(proxy_url).port)
    try:
        writer.write(f"CONNECT 127.0.0.1:{port} HTTP/1.1\r\n\r\n".encode())
        assert (await reader.readuntil(b"\r\n\r\n")).split()[1] == expected_status
        yield reader, writer
    finally:
        writer.transport.abort()
        await writer.wait_closed()


async def measure_echo_seconds(proxy_url, port, size):
    data = os.urandom(size)
    start = time.monotonic()
    async with open_tunnel(proxy_url, port) as (reader, writer):
        writer.write(data)
        writer.write_eof()
        assert await reader.read() == data
    return time.monotonic() - start


@pytest.mark.parametrize("field", ["uplink_kilobits_per_second", "downlink_kilobits_per_second"])
async def test_connections_of_one_site_share_its_rate(echo_port, field):
    async with run_link_shaper({"医院 1": Link(**{field: 1000}), "idle": Link()}) as shaper:
        start = time.monotonic()
        await asyncio.gather(
            *(measure_echo_seconds(shaper.proxy_urls["医院 1"], echo_port, 25_000) for _ in range(4))
        )
        assert time.monotonic() - start >= 0.99 * 0.8 / PAYLOAD_FRACTION
        assert await shaper.get_byte_counts() == {
            "医院 1": ByteCounts(uplink=100_000, downlink=100_000),
            "idle": ByteCounts(uplink=0, downlink=0),
        }


async def test_handshake_and_exchange_each_take_a_round_trip(echo_port):
    async with run_link_shaper({"a": Link(round_trip_milliseconds=200)}) as shaper:
        assert await measure_echo_seconds(shaper.proxy_urls["a"], echo_port, 1) >= 0.39


async def test_slow_link_blocks_the_sender_until_its_rate_rises(echo_port):
    size = 1_000_000
    async with (
        run_link_shaper({"a": Link(uplink_kilobits_per_second=20)}) as shaper,
        open_tunnel(shaper.proxy_urls["a"], echo_port) as (reader, writer),
    ):
        writer.write(bytes(size))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(writer.drain(), 0.3)
        await shaper.set_link("a", Link())
        assert await reader.readexactly(size) == bytes(size)


async def test_refused_destination_gets_status_502_and_the_proxy_continues(echo_port):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        async with run_link_shaper({"a": Link()}) as shaper:
            async with open_tunnel(shaper.proxy_urls["a"], closed_socket.getsockname()[1], b"502"):
                pass
            await measure_echo_seconds(shaper.proxy_urls["a"], echo_port, 10)


async def test_sites_are_spread_over_several_processes(echo_port):
    async with run_link_shaper({f"site {index}": Link() for index in range(300)}) as shaper:
        await asyncio.gather(
            *(measure_echo_seconds(url, echo_port, 100) for url in list(shaper.proxy_urls.values())[::7])
        )
        byte_counts = await shaper.get_byte_counts()
    assert len(byte_counts) == 300
    assert sum(counts.uplink for counts in byte_counts.values()) == 43 * 100
