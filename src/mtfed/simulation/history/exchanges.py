"""Parsing the plaintext of one HTTP connection into history events."""

import base64
import re
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import h11
from msgspec.structs import replace

from mtfed.protocol import site_api
from mtfed.protocol.base import Struct, decode, encode, hash_bytes
from mtfed.protocol.endpoint import PROTOCOL_HEADER, Endpoint, ErrorResponse
from mtfed.protocol.errors import FormatError
from mtfed.simulation.history.events import AssignmentSummary, Download, Piece, Request, Response

_ENDPOINTS: dict[str, Endpoint[Any, Any]] = {
    value.path: value for value in vars(site_api).values() if isinstance(value, Endpoint)
}
_DOWNLOAD_PATH = re.compile(
    site_api.DOWNLOAD_PATH.format(version=r"(\d+)", artifact="(step|snapshot|manifest)")
)
_RANGE_PATTERN = r"bytes=\d{1,12}-(\d{0,12})"
_HEADER_PATTERNS = {
    "accept": r"\*/\*",
    "accept-encoding": "identity",
    "connection": "close|keep-alive",
    "content-length": r"\d+",
    "content-type": "application/msgpack",
    "host": r"127\.0\.0\.1:\d+",
    "range": _RANGE_PATTERN,
    "user-agent": r"mtfed(/[\w.]+)?|Python/[\d.]+ aiohttp/[\w.]+",
    PROTOCOL_HEADER.lower(): r"\d+",
    site_api.CALLER_HEADER.lower(): r"[\w=-]+",
    site_api.SIGNATURE_HEADER.lower(): r"[\w-]{86}==",
}


@dataclass(frozen=True)
class Message:
    head: h11.Request | h11.Response
    body: bytes
    size: int
    started_at: float

    def get_header(self, name: str) -> str:
        return dict(self.head.headers).get(name.lower().encode(), b"").decode("latin-1")


class MessageParser:
    """Splits one direction of a connection into messages. Raises `h11.ProtocolError`."""

    def __init__(self, *, parses_requests: bool) -> None:
        self._parses_requests = parses_requests
        self._reset_connection()

    def _reset_connection(self) -> None:
        self._connection = h11.Connection(h11.SERVER if self._parses_requests else h11.CLIENT)
        if not self._parses_requests:
            self._connection.send(h11.Request(method="GET", target="/", headers=[("Host", "replica")]))
            self._connection.send(h11.EndOfMessage())
        self._head: h11.Request | h11.Response | None = None
        self._chunks: list[bytes] = []
        self._size = 0
        self._started_at = 0.0

    def parse_messages(self, data: bytes) -> Iterator[Message]:
        """Yield the messages that `data` completes."""
        if not data:
            return
        self._started_at = self._started_at or time.monotonic()
        self._size += len(data)
        self._connection.receive_data(data)
        while (event := self._connection.next_event()) is not h11.NEED_DATA:
            if isinstance(event, h11.Request | h11.Response):
                self._head = event
            elif isinstance(event, h11.Data):
                self._chunks.append(event.data)
            elif isinstance(event, h11.EndOfMessage):
                assert self._head is not None
                rest = self._connection.trailing_data[0]
                message = Message(
                    self._head, b"".join(self._chunks), self._size - len(rest), self._started_at
                )
                self._reset_connection()
                yield message
                yield from self.parse_messages(rest)
                return


def describe_request(
    client: str, message: Message, report_leak: Callable[[str], None]
) -> tuple[Request, Struct | None]:
    """Return the event and the decoded body. Report whatever is not part of the closed site API."""
    assert isinstance(message.head, h11.Request)
    path = message.head.target.decode("latin-1")
    for name, value in message.head.headers:
        pattern = _HEADER_PATTERNS.get(name.decode("latin-1"))
        if pattern is None or not re.fullmatch(pattern, value.decode("latin-1")):
            report_leak(f"the header {name!r} of a request to {path} is not part of the protocol")
    caller = body = None
    try:
        caller_data = base64.urlsafe_b64decode(message.get_header(site_api.CALLER_HEADER))
        caller = decode(caller_data, site_api.Caller)
        if path in _ENDPOINTS:
            body = decode(message.body, _ENDPOINTS[path].request_type)
            if encode(body) != message.body:
                raise FormatError("the body differs from the encoding of its fields")
        elif message.body or not _DOWNLOAD_PATH.fullmatch(path):
            raise FormatError("the path is not in the site API")
    except (FormatError, ValueError) as error:
        report_leak(f"a request to {path} is not a protocol message: {error}")
    byte_range = re.fullmatch(_RANGE_PATTERN, message.get_header("range"))
    is_update = path == site_api.UPLOAD.path
    request = Request(
        client=client,
        time=message.started_at,
        port=int(message.get_header("host").rpartition(":")[2] or 0),
        path=path,
        size=message.size,
        known_version=caller.known_version if caller else None,
        piece=describe_piece(body) if isinstance(body, site_api.UploadRequest) and is_update else None,
        outcome_round=body.round_number if isinstance(body, site_api.OutcomeRequest) else None,
        excluded_tasks=tuple(body.excluded_tasks) if isinstance(body, site_api.RegisterTasksRequest) else (),
        masked_only_tasks=body.masked_only_tasks if isinstance(body, site_api.RegisterTasksRequest) else (),
        range_end=int(byte_range[1]) + 1 if byte_range and byte_range[1] else None,
    )
    return request, body


def describe_piece(upload: site_api.UploadRequest) -> Piece:
    return Piece(
        round_number=upload.round_number,
        digest=upload.digest,
        update_size=upload.size,
        offset=upload.offset,
        size=len(upload.data),
    )


def describe_response(request: Request, message: Message) -> Response:
    assert isinstance(message.head, h11.Response)
    status = message.head.status_code
    fields: dict[str, Any] = {}
    if status not in (200, 206):
        try:
            fields["error_code"] = decode(message.body, ErrorResponse).code
        except FormatError:
            fields["error_code"] = None
    elif match := _DOWNLOAD_PATH.fullmatch(request.path):
        content_range = re.match(r"bytes (\d+)-", message.get_header("content-range"))
        offset = int(content_range[1]) if content_range else 0
        fields["download"] = Download(
            version=int(match[1]),
            artifact=match[2],
            offset=offset,
            end_offset=request.range_end if content_range else None,
            digest=hash_bytes(message.body),
        )
    elif request.path in _ENDPOINTS and request.path != site_api.UPLOAD_ANSWER.path:
        fields = _describe_body(decode(message.body, _ENDPOINTS[request.path].response_type))
    return Response(
        client=request.client,
        time=time.monotonic(),
        request=request,
        status=status,
        size=message.size,
        **fields,
    )


def _describe_body(body: Struct) -> dict[str, Any]:
    match body:
        case site_api.PollResponse(artifacts=artifacts) if artifacts is not None:
            digest = hash_bytes(artifacts.step)
            step = Download(version=body.latest.version, artifact="step", offset=0, digest=digest)
            return _describe_body(replace(body, artifacts=None)) | {"download": step}
        case site_api.PollResponse(assignment=None):
            return {"latest": body.latest}
        case site_api.PollResponse(assignment=assignment) if assignment is not None:
            segments = assignment.masking.segments if assignment.masking else {}
            summary = AssignmentSummary(
                round_number=assignment.round_number,
                base_version=assignment.base_version,
                base_model_hash=assignment.base_model_hash,
                seconds_remaining=assignment.seconds_remaining,
                tasks=tuple(assignment.directive.loss_weights),
                quorums={name: segment.quorum for name, segment in segments.items()},
            )
            return {"latest": body.latest, "assignment": summary}
        case site_api.VersionsResponse():
            return {"versions": body.versions}
        case site_api.UploadResponse():
            return {"receipt": body.receipt}
        case site_api.OutcomeResponse():
            return {"outcome": body}
    return {}
