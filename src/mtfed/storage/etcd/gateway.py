"""HTTP requests to etcd's JSON gateway, with timeouts and error translation."""

import asyncio
import contextlib
import io
from collections.abc import AsyncIterator
from dataclasses import dataclass

import aiohttp
import msgspec

from mtfed.protocol.base import T
from mtfed.protocol.errors import MetadataStoreError

TIMEOUT_SECONDS = 5.0

# With this header a member that has no leader refuses at once, and ends its watch streams.
_REQUIRE_LEADER = {"Grpc-Metadata-hasleader": "true"}


class Message(msgspec.Struct, frozen=True, kw_only=True):
    """Part of a response. The gateway omits zero, false and empty fields, so they need defaults."""


class Header(Message, frozen=True, kw_only=True):
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0


def decode_response(data: bytes | bytearray, response_type: type[T]) -> T:
    try:
        return msgspec.json.decode(data, type=response_type, strict=False)  # int64 values are strings.
    except msgspec.DecodeError as error:
        raise MetadataStoreError(f"invalid response from etcd: {error}") from error


@dataclass(frozen=True)
class Gateway:
    """One member's client URL. Every failure is a `MetadataStoreError` that quotes etcd's message."""

    session: aiohttp.ClientSession
    url: str
    server_hostname: str | None = None
    """The name in the member's certificate, if it is not the host of `url`."""

    async def call_endpoint(
        self, path: str, request: object, response_type: type[T], *, timeout_seconds: float = TIMEOUT_SECONDS
    ) -> T:
        """POST `request` as JSON, or GET if it is None."""
        timeout = asyncio.timeout(timeout_seconds)
        async with self._translate_errors(path), timeout, self.open_stream(path, request) as stream:
            return decode_response(await stream.read(), response_type)

    @contextlib.asynccontextmanager
    async def open_stream(self, path: str, request: object) -> AsyncIterator[aiohttp.StreamReader]:
        """Yield the response body. The timeout ends when the response begins."""
        async with self._translate_errors(path), contextlib.AsyncExitStack() as stack:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                response = await self.session.request(
                    "GET" if request is None else "POST",
                    self.url + path,
                    data=None if request is None else io.BytesIO(msgspec.json.encode(request)),
                    headers=_REQUIRE_LEADER,
                    server_hostname=self.server_hostname,
                    timeout=aiohttp.ClientTimeout(total=None),
                )
                await stack.enter_async_context(response)
                if response.status != 200:
                    text = await response.text(errors="replace")
                    raise MetadataStoreError(f"etcd at {self.url} refused {path}: {text[:300]}")
            yield response.content

    @contextlib.asynccontextmanager
    async def _translate_errors(self, path: str) -> AsyncIterator[None]:
        try:
            yield
        except TimeoutError as error:
            raise MetadataStoreError(f"etcd at {self.url} timed out on {path}") from error
        except (aiohttp.ClientError, OSError) as error:
            raise MetadataStoreError(f"etcd at {self.url} failed on {path}: {error}") from error
