"""The HTTP client side of `Endpoint`s and of downloads, with all error translation.

    response = await call_endpoint(session, "https://replica:8443", GET_STATUS, Empty())

A replica's permanent refusal is a `RequestError`. Every other failure, including a transient code and
a reply from a proxy, is an `UnavailableError` whose `__cause__` is the original error, if any.
The proxy and the TLS context are settings of the session.
"""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from pathlib import Path

import aiohttp
from msgspec import ValidationError

from mtfed.protocol.base import decode, encode
from mtfed.protocol.endpoint import (
    CONTENT_TYPE,
    PROTOCOL_HEADER,
    PROTOCOL_VERSION,
    Endpoint,
    ErrorResponse,
    RequestT,
    ResponseT,
)
from mtfed.protocol.errors import ErrorCode, FormatError, RequestError, StorageError, UnavailableError

DEFAULT_TIMEOUT_SECONDS = 10.0
MAXIMUM_RESPONSE_SIZE = 64 * 1024**2
_MAXIMUM_ERROR_SIZE = 64 * 1024
_CONTENT_RANGE = re.compile(r"bytes (\d{1,18})-\d+/(\d{1,18})")


async def call_endpoint(
    session: aiohttp.ClientSession,
    base_url: str,
    endpoint: Endpoint[RequestT, ResponseT],
    request: RequestT,
    *,
    headers: Mapping[str, str] = {},
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    maximum_size: int = MAXIMUM_RESPONSE_SIZE,
) -> ResponseT:
    """POST `encode(request)` once, and return the validated response of at most `maximum_size` bytes.

    `timeout_seconds` bounds the time until the response begins, and then each wait for more of it.
    """
    url = base_url + endpoint.path
    async with _send_request(session, url, encode(request), headers, timeout_seconds) as response:
        body = await _read_body(response, maximum_size, timeout_seconds)
        try:
            return decode(body, endpoint.response_type)
        except FormatError as error:
            # Malformed bytes were damaged in transit, and another content type is a proxy's own reply.
            if response.content_type != CONTENT_TYPE or not isinstance(error.__cause__, ValidationError):
                raise
            raise RequestError(
                ErrorCode.PROTOCOL_MISMATCH,
                f"this release of mtfed cannot read the response of {url} ({error}); "
                "install the coordinator's release",
            ) from error


async def fetch_bytes(
    session: aiohttp.ClientSession,
    url: str,
    *,
    maximum_size: int,
    headers: Mapping[str, str] = {},
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    received: bytearray | None = None,
    on_chunk: Callable[[], None] = lambda: None,
) -> bytes:
    """GET `url` into memory. The caller verifies the contents.

    `received` collects the bytes. After an `UnavailableError`, pass it again to resume at any replica.
    """
    received = bytearray() if received is None else received
    if offset := max(0, len(received) - 1):
        headers = {**headers, "Range": f"bytes={offset}-"}
    async with _send_request(session, url, None, headers, timeout_seconds) as response:
        if response.status == 416:
            received.clear()
        del received[_read_range(response, offset)[0] :]
        while chunk := await _read_chunk(response, timeout_seconds):
            if len(received) + len(chunk) > maximum_size:
                raise FormatError(f"the response exceeds {maximum_size} bytes")
            received += chunk
            on_chunk()
    return bytes(received)


async def download_file(
    session: aiohttp.ClientSession,
    url: str,
    path: Path,
    *,
    maximum_size: int,
    headers: Mapping[str, str] = {},
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    segment_size: int | None = None,
    on_chunk: Callable[[int], Awaitable[None]] | None = None,
) -> bool:
    """GET the immutable `url` into `path`, resuming after the bytes that `path` already has.

    After an `UnavailableError`, call it again, with any replica's URL. The caller verifies the file,
    which is not fsynced, and deletes it if it is corrupt. `on_chunk` receives the size of each chunk.
    Returns whether the file is complete, which it always is unless `segment_size` bounds the request.
    """
    # Asking for the last byte again keeps the range satisfiable when the file is already complete.
    offset = max(0, path.stat().st_size - 1) if path.exists() else 0
    if offset or segment_size:
        headers = {**headers, "Range": f"bytes={offset}-{offset + segment_size if segment_size else ''}"}
    async with _send_request(session, url, None, headers, timeout_seconds) as response:
        if response.status == 416:
            path.unlink(missing_ok=True)
        offset, total_size = _read_range(response, offset)
        while chunk := await _read_chunk(response, timeout_seconds):
            if offset + len(chunk) > maximum_size:
                raise FormatError(f"the response exceeds {maximum_size} bytes")
            _write_chunk(path, offset, chunk)
            offset += len(chunk)
            if on_chunk is not None:
                await on_chunk(len(chunk))
        _write_chunk(path, offset, b"")
        if offset < total_size and not segment_size:
            raise FormatError(f"the response ends after {offset} of {total_size} bytes")
    return offset >= total_size


def _read_range(response: aiohttp.ClientResponse, offset: int) -> tuple[int, int]:
    """Return the body's offset and the resource's size, or zeros if the body is the whole resource."""
    if response.status == 416:
        raise FormatError(f"the partial file is longer than the resource ({offset + 1} bytes)")
    if response.status != 206:
        return 0, 0
    match = _CONTENT_RANGE.fullmatch(response.headers.get("Content-Range", ""))
    if match is None or int(match[1]) != offset:
        raise FormatError(f"Content-Range does not start at the requested offset {offset}")
    return offset, int(match[2])


def _write_chunk(path: Path, offset: int, chunk: bytes) -> None:
    try:
        with path.open("ab") as file:
            if file.tell() != offset:
                file.truncate(offset)
            file.write(chunk)
    except OSError as error:
        raise StorageError(f"cannot write {path}: {error.strerror}") from error


@contextlib.asynccontextmanager
async def _send_request(
    session: aiohttp.ClientSession,
    url: str,
    body: bytes | None,
    headers: Mapping[str, str],
    timeout_seconds: float,
) -> AsyncIterator[aiohttp.ClientResponse]:
    """Yield a successful response to a POST of `body`, or to a GET if it is None."""
    headers = {PROTOCOL_HEADER: str(PROTOCOL_VERSION), "Accept-Encoding": "identity", **headers}
    if body is not None:
        headers["Content-Type"] = CONTENT_TYPE
    try:
        # aiohttp's `sock_read` covers neither connecting nor a blocked write, and runs during `on_chunk`.
        async with asyncio.timeout(timeout_seconds):
            response = await session.request(
                "GET" if body is None else "POST",
                url,
                data=body,
                headers=headers,
                timeout=aiohttp.ClientTimeout(total=None),
                allow_redirects=False,
                auto_decompress=False,
            )
        async with response:
            if response.status not in ((200, 206, 416) if "Range" in headers else (200,)):
                await _raise_refusal(url, response, timeout_seconds)
            yield response
    except TimeoutError as error:
        raise UnavailableError(f"{url}: no response for {timeout_seconds:.1f} s") from error
    except aiohttp.ClientResponseError as error:  # Its own text can contain the proxy's password.
        raise UnavailableError(f"{url}: HTTP status {error.status}: {error.message}") from error
    except (aiohttp.ClientError, OSError, FormatError) as error:
        raise UnavailableError(f"{url}: {str(error) or type(error).__name__}") from error


async def _raise_refusal(url: str, response: aiohttp.ClientResponse, timeout_seconds: float) -> None:
    try:
        refusal = decode(await _read_body(response, _MAXIMUM_ERROR_SIZE, timeout_seconds), ErrorResponse)
    except FormatError:
        raise aiohttp.ClientResponseError(
            response.request_info, (), status=response.status, message="the reply is not from a replica"
        ) from None
    error = RequestError(refusal.code, refusal.message)
    if refusal.code.is_transient:
        raise UnavailableError(f"{url}: {refusal.message}") from error
    raise error


async def _read_chunk(response: aiohttp.ClientResponse, timeout_seconds: float) -> bytes:
    async with asyncio.timeout(timeout_seconds):
        return await response.content.readany()


async def _read_body(response: aiohttp.ClientResponse, maximum_size: int, timeout_seconds: float) -> bytes:
    chunks = []
    size = 0
    while chunk := await _read_chunk(response, timeout_seconds):
        size += len(chunk)
        if size > maximum_size:
            raise FormatError(f"the response exceeds {maximum_size} bytes")
        chunks.append(chunk)
    return b"".join(chunks)
