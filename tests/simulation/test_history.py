"""The history checker's rules for concurrent requests and for downloads in segments."""

import pytest
from msgspec.structs import replace

from mtfed.protocol.base import hash_bytes
from mtfed.protocol.site_api import (
    DOWNLOAD_PATH,
    HEARTBEAT,
    LIST_ENVELOPES,
    POLL,
    PROBE,
    UPLOAD_ANSWER,
    KnownVersion,
)
from mtfed.simulation.history.checker import _check_fetches, _check_version_order
from mtfed.simulation.history.events import Request
from mtfed.simulation.history.exchanges import MessageParser, describe_request, describe_response
from mtfed.simulation.history.observer import observe_cluster
from mtfed.storage.records import get_manifest_key

MANIFEST_PATH = DOWNLOAD_PATH.format(version=0, artifact="manifest")


def create_requests(requests):
    """`requests` has the path and the known version of each request."""
    return [
        Request(
            client="site",
            time=index,
            port=1,
            path=path,
            size=0,
            requested_version=0 if path == MANIFEST_PATH else None,
            known_version=KnownVersion(epoch=1, version=version, manifest_hash=hash_bytes(b"")),
        )
        for index, (path, version) in enumerate(requests)
    ]


@pytest.mark.parametrize("path", [HEARTBEAT.path, LIST_ENVELOPES.path, UPLOAD_ANSWER.path])
def test_a_background_request_may_be_overtaken_only_since_its_predecessor(path):
    def list_violations(*requests):
        return list(_check_version_order(create_requests(requests)))

    expected = ["site went back from version 2 to 1"]
    assert list_violations((path, 1), (POLL.path, 2), (path, 1), (path, 2)) == []
    assert list_violations((POLL.path, 2), (path, 1), (path, 1)) == expected
    assert list_violations((POLL.path, 2), (path, 2), (POLL.path, 3), (path, 1)) == expected
    assert list_violations((path, 2), (path, 1)) == expected
    assert list_violations((path, 2), (POLL.path, 1)) == expected
    assert list_violations((POLL.path, 2), (path, 1), (POLL.path, 1)) == expected


@pytest.mark.parametrize(
    ("requests", "violation_count"),
    [
        ([(POLL.path, 2), (MANIFEST_PATH, 1), (POLL.path, 2)], 0),
        ([(MANIFEST_PATH, 2), (POLL.path, 1)], 1),
        ([(POLL.path, 2), (PROBE.path, 1), (POLL.path, 2)], 0),
        ([(PROBE.path, 2), (POLL.path, 1)], 1),
        ([(POLL.path, 2), (PROBE.path, 1), (POLL.path, 1)], 1),
        ([(POLL.path, 2), (MANIFEST_PATH, 1), (POLL.path, 1)], 1),
    ],
)
def test_only_a_request_that_was_overtaken_may_name_an_older_version(requests, violation_count):
    assert len(list(_check_version_order(create_requests(requests)))) == violation_count


def test_a_probe_cannot_be_overtaken_for_longer_than_its_timeout():
    poll, probe = create_requests([(POLL.path, 5), (PROBE.path, 4)])
    assert list(_check_version_order([poll, replace(probe, time=29)])) == []
    assert list(_check_version_order([poll, replace(probe, time=31)])) == [
        "site went back from version 5 to 4"
    ]


def create_partial_response(byte_range, body):
    request_text = f"GET {MANIFEST_PATH} HTTP/1.1\r\nHost: 127.0.0.1:1\r\nRange: bytes={byte_range}\r\n\r\n"
    (request,) = MessageParser(parses_requests=True).parse_messages(request_text.encode())
    head = f"HTTP/1.1 206 OK\r\nContent-Range: bytes {byte_range}/*\r\nContent-Length: {len(body)}\r\n\r\n"
    (response,) = MessageParser(parses_requests=False).parse_messages(head.encode() + body)
    return describe_response(describe_request("site", request, lambda _: None)[0], response)


async def test_a_download_must_have_exactly_the_requested_bytes(start_cluster):
    admin = (await start_cluster()).admin
    data = await admin.find_blob(get_manifest_key(await admin.get_version(0)))
    correct = [create_partial_response("5-9", data[5:10]), create_partial_response("5-", data[5:])]
    incorrect = [
        create_partial_response("5-9", data[5:9]),
        create_partial_response("5-9", data[5:]),
        create_partial_response("5-9", data[6:11]),
        create_partial_response("5-", data[5:10]),
    ]
    downloads = [response.download for response in correct + incorrect]
    observation = await observe_cluster(admin, {"replica-1": admin}, downloads)
    assert list(_check_fetches(correct, observation)) == []
    assert len(list(_check_fetches(incorrect, observation))) == len(incorrect)
