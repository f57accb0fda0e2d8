"""The limits and HTTP conventions of the API listener."""

import asyncio
import gzip
import ssl

import aiohttp
import pytest
from prometheus_client.parser import text_string_to_metric_families

from mtfed.admin.directory import AdminDirectory
from mtfed.coordinator.api.authentication import RateLimiter
from mtfed.protocol import admin_api, site_api
from mtfed.protocol.base import decode, encode
from mtfed.protocol.endpoint import PROTOCOL_HEADER, PROTOCOL_VERSION, Empty, ErrorResponse
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.storage import records
from tests.coordinator.clusters import get_replica_blob_path
from tests.support.system import corrupt_file


@pytest.fixture
async def connection(start_cluster):
    """A cluster at version 1, and a session for its replica that sends the administration token."""
    cluster = await start_cluster(site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    directory = AdminDirectory(cluster.admin_directory)
    async with aiohttp.ClientSession(
        cluster.replicas["replica-1"].url,
        connector=aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=directory.ca_certificate)),
        headers={PROTOCOL_HEADER: str(PROTOCOL_VERSION), "Authorization": f"Bearer {directory.read_token()}"},
    ) as session:
        yield cluster, session


async def test_bad_requests_get_a_code_and_leave_the_replica_serving(connection):
    cluster, session = connection

    async def send_chunks():
        for _ in range(17):
            yield bytes(64 * 1024)

    status_path = admin_api.GET_STATUS.path
    cases = [
        (status_path, {"Authorization": "Bearer wrong"}, encode(Empty()), ErrorCode.UNAUTHORIZED),
        (
            status_path,
            {PROTOCOL_HEADER: str(PROTOCOL_VERSION + 1)},
            encode(Empty()),
            ErrorCode.PROTOCOL_MISMATCH,
        ),
        (status_path, {}, b"\xc1", ErrorCode.BAD_REQUEST),
        (status_path, {}, encode({"unknown": 1}), ErrorCode.BAD_REQUEST),
        (status_path, {"Content-Encoding": "gzip"}, gzip.compress(bytes(10**8)), ErrorCode.BAD_REQUEST),
        (status_path, {}, send_chunks(), ErrorCode.TOO_LARGE),
        (admin_api.REVOKE.path, {}, encode({"site_id": "../x"}), ErrorCode.BAD_REQUEST),
        (site_api.POLL.path, {}, b"", ErrorCode.UNAUTHORIZED),
        (site_api.POLL.path, {PROTOCOL_HEADER: "1"}, b"", ErrorCode.PROTOCOL_MISMATCH),
        (status_path, {PROTOCOL_HEADER: "1"}, b"\xc1", ErrorCode.BAD_REQUEST),
        (site_api.POLL.path, {site_api.CALLER_HEADER: "AAAA"}, b"", ErrorCode.BAD_REQUEST),
    ]
    for path, headers, body, expected in cases:
        async with session.post(path, headers=headers, data=body) as response:
            assert response.status == expected.http_status
            assert ("WWW-Authenticate" in response.headers) == (response.status == 401)
            assert decode(await response.read(), ErrorResponse).code is expected
    assert (await cluster.admin.get_status()).latest.version == 1


async def test_downloads_follow_rfc_9110_ranges(connection):
    cluster, session = connection
    key = records.get_step_key(await cluster.admin.get_version(1))
    step = await cluster.admin.get_blob(key)
    size = len(step)
    cases = [
        ("bytes=10-19", 206, f"bytes 10-19/{size}", step[10:20]),
        ("bytes=10-", 206, f"bytes 10-{size - 1}/{size}", step[10:]),
        ("bytes=-5", 206, f"bytes {size - 5}-{size - 1}/{size}", step[-5:]),
        (f"bytes=0-{2 * size}", 206, f"bytes 0-{size - 1}/{size}", step),
        (f"bytes={size}-", 416, f"bytes */{size}", b""),
        ("bytes=0-1,5-6", 200, None, step),
    ]
    for header, *expected in cases:
        async with session.get(admin_api.BLOB_PATH.format(key=key), headers={"Range": header}) as response:
            assert [response.status, response.headers.get("Content-Range"), await response.read()] == expected
    headers = {"Range": "bytes=10-", "If-Range": '"unknown"'}
    async with session.get(admin_api.BLOB_PATH.format(key=key), headers=headers) as response:
        assert (response.status, await response.read()) == (200, step)


async def test_a_blob_is_hashed_at_the_start_of_a_download_and_not_for_each_segment(connection):
    cluster, session = connection
    key = records.get_manifest_key(await cluster.admin.get_version(0))
    corrupt_file(get_replica_blob_path(cluster.replicas["replica-1"], key))
    for header, expected_status in (("bytes=10-19", 206), ("bytes=0-9", 404)):
        async with session.get(admin_api.BLOB_PATH.format(key=key), headers={"Range": header}) as response:
            assert response.status == expected_status


async def test_health_and_metrics_need_no_credential_and_name_no_site(connection):
    _, session = connection
    del session.headers["Authorization"]
    responses = await asyncio.gather(*map(session.get, ("/healthz", "/readyz", "/metrics")))
    assert [response.status for response in responses] == [200, 200, 200]
    metrics = await responses[-1].text()
    assert "mtfed_version 1.0" in metrics
    assert "site-000" not in metrics


def test_the_rate_limit_allows_a_burst_and_applies_per_site(monkeypatch):
    monkeypatch.setattr("time.monotonic", lambda: 0.0)
    limiter = RateLimiter()
    for _ in range(999):
        limiter.admit_request("busy")
    with pytest.raises(RequestError) as refusal:
        for _ in range(2):
            limiter.admit_request("busy")
    assert refusal.value.code is ErrorCode.RATE_LIMITED
    limiter.admit_request("quiet")
    monkeypatch.setattr("time.monotonic", lambda: 1.0)
    for _ in range(199):
        limiter.admit_request("busy")


async def test_the_metric_names_follow_the_prometheus_conventions(connection):
    _, session = connection
    families = list(text_string_to_metric_families(await (await session.get("/metrics")).text()))
    for family in families:
        words = family.name.split("_")
        assert not {"days", "hours", "minutes", "milliseconds", "bits", "kilobits", "megabytes"} & set(words)
        assert family.documentation and words[-1] not in ("count", "sum", "bucket", "total")
    values = {sample.name: sample.value for family in families for sample in family.samples}
    assert values["mtfed_certificate_remaining_seconds"] == pytest.approx(730 * 86400, abs=3600)
