"""The server side of the HTTP conventions: request bodies, error responses and ranged downloads."""

import asyncio
import functools
import logging
import os
import re
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from mtfed.coordinator.api.token_bucket import TokenBucket
from mtfed.coordinator.metrics import Metrics
from mtfed.protocol.base import Struct, decode, encode
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.endpoint import (
    CONTENT_TYPE,
    OLDEST_ADMIN_VERSION,
    PROTOCOL_HEADER,
    PROTOCOL_VERSION,
    RELEASE,
    Endpoint,
    ErrorResponse,
    RequestT,
    ResponseT,
)
from mtfed.protocol.errors import ErrorCode, FormatError, RequestError, UnavailableError, VerificationError

MAXIMUM_REQUEST_SIZE = 1024**2
STALL_TIMEOUT_SECONDS = 60.0
"""A transfer is closed when no bytes move for this long."""
BLOB_KEY_PATTERN = "{key:.+}"
CONNECTION_OPTIONS: dict[str, Any] = {
    "access_log": None,
    "auto_decompress": False,
    "keepalive_timeout": 120.0,
    "read_bufsize": 2
    * 1024**2,  # A connection delivers at most twice this much in one iteration of the loop.
}

_CHUNK_SIZE = 256 * 1024
_MINIMUM_BYTES_PER_SECOND = 1000
"""A site gives up a transfer far above this rate."""
_DISCONNECTIONS_PER_SECOND = 50.0
"""Each costs a TLS handshake, which must not overload the replicas while none of them is ready."""
_DISCONNECTION_BURST = 500.0
_BLOB_KEY = re.compile(rf"({'|'.join(BlobKind)})/([0-9]{{1,12}})/([0-9a-f]{{64}})")
_ERROR_CODES = {
    FormatError: ErrorCode.BAD_REQUEST,
    VerificationError: ErrorCode.UNAUTHORIZED,
    UnavailableError: ErrorCode.UNAVAILABLE,
    OSError: ErrorCode.UNAVAILABLE,
}
REFUSED_ERRORS: tuple[type[Exception], ...] = (RequestError, *_ERROR_CODES)

_logger = logging.getLogger(__name__)


def describe_error(error: Exception) -> ErrorResponse:
    """Return the response to one of `REFUSED_ERRORS`."""
    if isinstance(error, RequestError):
        return ErrorResponse(code=error.code, message=str(error))
    code = next(code for error_type, code in _ERROR_CODES.items() if isinstance(error, error_type))
    return ErrorResponse(code=code, message=str(error))


class RequestOutcomes:
    """Counts the requests of one port, and decides which refusals close their connection.

    `disconnects_if_unavailable` lets a TCP gateway, which routes only new connections, try another replica.
    """

    def __init__(self, metrics: Metrics, *, disconnects_if_unavailable: bool = False) -> None:
        self._get_counter = functools.cache(metrics.requests.labels)
        self._disconnects_if_unavailable = disconnects_if_unavailable
        self._disconnections = TokenBucket(_DISCONNECTIONS_PER_SECOND, _DISCONNECTION_BURST)

    def record_success(self, route: str) -> None:
        self._get_counter(route, "ok").inc()

    def record_failure(self, route: str) -> None:
        self._get_counter(route, "internal_error").inc()

    def record_refusal(self, route: str, refusal: ErrorResponse) -> bool:
        """Return whether to close the connection."""
        self._get_counter(route, refusal.code).inc()
        _logger.debug("refused %s: %s", route, refusal.message)
        may_disconnect = self._disconnects_if_unavailable and refusal.code is ErrorCode.UNAVAILABLE
        return may_disconnect and self._disconnections.take_token()


def create_error_middleware(outcomes: RequestOutcomes) -> Middleware:
    @web.middleware
    async def translate_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
        resource = request.match_info.route.resource
        route = "unknown" if resource is None else resource.canonical
        try:
            response = await handler(request)
        except REFUSED_ERRORS as error:
            response = create_refusal(refusal := describe_error(error))
            if outcomes.record_refusal(route, refusal):
                response.force_close()
        except web.HTTPException:
            raise
        except Exception:
            outcomes.record_failure(route)
            raise
        else:
            outcomes.record_success(route)
        return await send_response(request, response)

    return translate_errors


async def send_response(request: web.BaseRequest, response: web.StreamResponse) -> web.StreamResponse:
    """Close the connection of a client that does not read. aiohttp would wait for it without end."""
    if not response.prepared:
        seconds = STALL_TIMEOUT_SECONDS + (response.content_length or 0) / _MINIMUM_BYTES_PER_SECOND
        try:
            async with asyncio.timeout(seconds):
                await response.prepare(request)
                await response.write_eof()
        except OSError:  # Includes the timeout.
            if request.transport is not None:
                request.transport.abort()
    return response


def create_response(message: Struct) -> web.Response:
    return create_encoded_response(encode(message), status=200)


def create_refusal(refusal: ErrorResponse) -> web.Response:
    return create_encoded_response(encode(refusal), status=refusal.code.http_status)


def create_encoded_response(body: bytes, *, status: int) -> web.Response:
    response = web.Response(body=body, status=status, content_type=CONTENT_TYPE)
    if status == ErrorCode.UNAUTHORIZED.http_status:  # RFC 9110 requires a challenge.
        response.headers["WWW-Authenticate"] = 'Bearer realm="mtfed"'
    return response


def create_route(
    endpoint: Endpoint[RequestT, ResponseT], handler: Callable[[RequestT], Awaitable[ResponseT]]
) -> web.RouteDef:
    """Create a route that checks no credential, for the peer port. See `AdminAccess` for the others."""

    async def handle_request(request: web.Request) -> web.Response:
        check_protocol_version(request)
        return create_response(await handler(decode(await read_body(request), endpoint.request_type)))

    return web.post(endpoint.path, handle_request)


def get_ascii_header(request: web.BaseRequest, name: str) -> str:
    """Return an empty string for an absent header. Any other byte is replaced."""
    return request.headers.get(name, "").encode("ascii", errors="replace").decode()


def check_protocol_version(request: web.Request) -> None:
    oldest = OLDEST_ADMIN_VERSION if request.path.startswith("/v1/admin/") else PROTOCOL_VERSION
    if (version := get_ascii_header(request, PROTOCOL_HEADER)) not in map(
        str, range(oldest, PROTOCOL_VERSION + 1)
    ):
        raise create_mismatch_error(version)


def create_mismatch_error(version: str) -> RequestError:
    return RequestError(
        ErrorCode.PROTOCOL_MISMATCH,
        f"this mtfed has protocol version {version[:16]!a}, and the coordinator has {PROTOCOL_VERSION}. "
        f"Install the coordinator's release, mtfed {RELEASE}, and restart it; a site keeps its identity and "
        "state",
    )


async def read_body(request: web.BaseRequest) -> bytes:
    """Read a body of at most the application's `client_max_size`, unless it stalls or only trickles."""
    chunks: list[bytes] = []
    size, loop = 0, asyncio.get_running_loop()
    started_at = loop.time()
    try:
        async with asyncio.timeout(STALL_TIMEOUT_SECONDS) as timeout:
            while max(size, request.content_length or 0) <= request.client_max_size:
                if not (chunk := await request.content.readany()):
                    return b"".join(chunks)
                chunks.append(chunk)
                size += len(chunk)
                earned_until = started_at + size / _MINIMUM_BYTES_PER_SECOND
                deadline = min(loop.time(), earned_until) + STALL_TIMEOUT_SECONDS
                if deadline - (timeout.when() or 0) > STALL_TIMEOUT_SECONDS / 60:  # A new timer is costly.
                    timeout.reschedule(deadline)
    except (OSError, web.RequestPayloadError) as error:
        raise UnavailableError(f"the request body ended after {size} bytes") from error
    raise RequestError(ErrorCode.TOO_LARGE, f"the request body exceeds {request.client_max_size} bytes")


def parse_blob_key(request: web.Request) -> BlobKey:
    match = _BLOB_KEY.fullmatch(request.match_info["key"])
    if match is None:
        raise RequestError(ErrorCode.BAD_REQUEST, "a blob key has the form kind/round_number/digest")
    return BlobKey(kind=BlobKind(match[1]), round_number=int(match[2]), digest=match[3])


async def send_file(
    request: web.BaseRequest, path: Path, *, on_chunk: Callable[[int], None] | None = None
) -> web.StreamResponse:
    """Stream an immutable file, or one `Range` of it. Deleting the file meanwhile has no effect.

    Unlike `web.FileResponse`, this reports progress to `on_chunk` and closes a stalled transfer.
    """
    try:
        file = path.open("rb", buffering=0)
    except FileNotFoundError:
        raise RequestError(ErrorCode.NOT_FOUND, f"this replica has no blob {path.name}") from None

    async def read_chunk(size: int, offset: int) -> bytes:
        return await asyncio.to_thread(os.pread, file.fileno(), size, offset)

    with file:
        return await _send_chunks(request, os.fstat(file.fileno()).st_size, read_chunk, on_chunk)


async def send_bytes(
    request: web.BaseRequest, data: bytes, *, on_chunk: Callable[[int], None]
) -> web.StreamResponse:
    """Like `send_file`, from memory."""

    async def read_chunk(size: int, offset: int) -> bytes:
        return data[offset : offset + size]

    return await _send_chunks(request, len(data), read_chunk, on_chunk)


async def _send_chunks(
    request: web.BaseRequest,
    size: int,
    read_chunk: Callable[[int, int], Awaitable[bytes]],
    on_chunk: Callable[[int], None] | None,
) -> web.StreamResponse:
    response, byte_range = _create_range_response(request, size)
    try:
        await response.prepare(request)
        for offset in byte_range[::_CHUNK_SIZE]:
            chunk = await read_chunk(min(_CHUNK_SIZE, byte_range.stop - offset), offset)
            async with asyncio.timeout(STALL_TIMEOUT_SECONDS):
                await response.write(chunk)
            if on_chunk is not None:
                on_chunk(len(chunk))
    except OSError:  # Includes the timeout. The client resumes.
        if request.transport is not None:
            request.transport.abort()
    return response


def is_resumed_download(request: web.BaseRequest) -> bool:
    """Whether `request` asks for a range that starts after the first byte."""
    return bool(_parse_range(request).start)


def _parse_range(request: web.BaseRequest) -> slice:
    # No validator is ever sent, so none in `If-Range` can match, and RFC 9110 requires the whole file.
    if "If-Range" in request.headers:
        return slice(None)
    try:
        return request.http_range
    except ValueError:  # RFC 9110 lets a server ignore a range that it does not support.
        return slice(None)


def _create_range_response(request: web.BaseRequest, size: int) -> tuple[web.StreamResponse, range]:
    response = web.StreamResponse(headers={"Accept-Ranges": "bytes", "Cache-Control": "no-store"})
    byte_range = range(size)
    requested_range = _parse_range(request)
    if requested_range.start is not None:
        byte_range = byte_range[requested_range]
        response.set_status(206 if byte_range else 416)
        extent = f"{byte_range[0]}-{byte_range[-1]}" if byte_range else "*"
        response.headers["Content-Range"] = f"bytes {extent}/{size}"
    response.content_length = len(byte_range)
    return response, byte_range
