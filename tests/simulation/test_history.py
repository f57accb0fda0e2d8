"""The history checker's rules for concurrent requests and for downloads in segments."""

import pytest

from mtfed.protocol.base import hash_bytes
from mtfed.protocol.manifest_header import ManifestTree
from mtfed.protocol.site_api import (
    DOWNLOAD_PATH,
    HEARTBEAT,
    LIST_ENVELOPES,
    POLL,
    PROBE,
    UPLOAD_ANSWER,
    KnownVersion,
)
from mtfed.simulation.history.checker import _check_fetches
from mtfed.simulation.history.events import FaultChanged, Request, VersionInstalled
from mtfed.simulation.history.exchanges import MessageParser, describe_request, describe_response
from mtfed.simulation.history.observer import observe_cluster
from mtfed.simulation.history.version_order import check_version_order
from mtfed.storage.records import get_manifest_key

MANIFEST_PATH = DOWNLOAD_PATH.format(version=0, artifact="manifest")


def create_version(version):
    return KnownVersion(epoch=1, version=version, manifest_hash=hash_bytes(b""))


def install_version(time, version):
    return VersionInstalled(client="site", time=time, version=create_version(version))


def send_request(time, version, *, signed_at=None, path=POLL.path):
    known_version = create_version(version)
    return Request(
        client="site", time=time, port=1, path=path, size=0, known_version=known_version, signed_at=signed_at
    )


@pytest.mark.parametrize(
    "path", [POLL.path, HEARTBEAT.path, LIST_ENVELOPES.path, UPLOAD_ANSWER.path, PROBE.path, MANIFEST_PATH]
)
def test_only_a_request_that_was_signed_earlier_may_name_an_older_version(path):
    def list_violations(signed_at):
        events = [install_version(0, 1), install_version(2, 2), send_request(4, 2, signed_at=3)]
        return list(check_version_order([*events, send_request(5, 1, signed_at=signed_at, path=path)]))

    assert list_violations(1) == []
    assert list_violations(3.5) == list_violations(None) == ["site went back from version 2 to 1"]


def test_a_rollback_needs_no_request_to_be_reported():
    events = [install_version(time, version) for time, version in enumerate([2, 3, 3, 2, 3])]
    assert list(check_version_order(events)) == ["site installed version 2 after version 3"]


def test_a_request_must_name_an_installed_version():
    violations = check_version_order([install_version(0, 1), send_request(1, 2), install_version(2, 2)])
    assert list(violations) == ["site named version 2 without having installed it"]


def test_only_a_site_that_has_lost_its_state_may_start_again():
    def list_violations(target):
        fault = FaultChanged(
            client="simulator", time=2, kind="lose_state", state="started", targets=(target,)
        )
        events = [install_version(0, 2), send_request(1, 2), fault, install_version(3, 1), send_request(4, 1)]
        return list(check_version_order(events))

    assert list_violations("site") == []
    assert len(list_violations("other")) == 2


def create_partial_response(byte_range, body):
    request_text = f"GET {MANIFEST_PATH} HTTP/1.1\r\nHost: 127.0.0.1:1\r\nRange: bytes={byte_range}\r\n\r\n"
    (request,) = MessageParser(parses_requests=True).parse_messages(request_text.encode())
    head = f"HTTP/1.1 206 OK\r\nContent-Range: bytes {byte_range}/*\r\nContent-Length: {len(body)}\r\n\r\n"
    (response,) = MessageParser(parses_requests=False).parse_messages(head.encode() + body)
    return describe_response(describe_request("site", request, lambda _: None)[0], response)


async def test_a_download_must_have_exactly_the_requested_bytes(start_cluster):
    admin = (await start_cluster()).admin
    data = ManifestTree(await admin.find_blob(get_manifest_key(await admin.get_version(0)))).header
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
