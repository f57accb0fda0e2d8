"""A frontend's reverse proxy for all paths outside the site API. Bodies are streamed in both directions."""

import asyncio
from collections.abc import Mapping

import aiohttp
from aiohttp import web
from yarl import URL

from mtfed.coordinator.api.listeners import INTERNAL_HOST
from mtfed.coordinator.api.serving import STALL_TIMEOUT_SECONDS
from mtfed.protocol.errors import UnavailableError

_CONNECTION_HEADERS = frozenset({"connection", "expect", "keep-alive", "te", "transfer-encoding", "upgrade"})


def create_forwarding_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        cookie_jar=aiohttp.DummyCookieJar(),
        timeout=aiohttp.ClientTimeout(total=None),
        skip_auto_headers=("Accept", "Accept-Encoding", "Content-Type", "User-Agent"),
        auto_decompress=False,
    )


async def forward_request(
    session: aiohttp.ClientSession, port: int, request: web.BaseRequest
) -> web.StreamResponse:
    """Return the response of the main process, whose body has been sent. That process limits the request."""
    target = request.rel_url
    try:
        source = await session.request(
            request.method,
            URL.build(
                scheme="http",
                host=INTERNAL_HOST,
                port=port,
                path="/" + target.raw_path.removeprefix("/"),
                query_string=target.raw_query_string,
                encoded=True,
            ),
            headers=_select_headers(request.headers),
            data=request.content.iter_any() if request.body_exists else None,
            allow_redirects=False,
        )
    except (aiohttp.ClientError, ValueError) as error:
        raise UnavailableError(f"the request did not reach the main process: {error}") from error
    async with source:
        response = web.StreamResponse(status=source.status, headers=_select_headers(source.headers))
        if source.headers.get("Connection") == "close":
            response.force_close()
        try:
            await response.prepare(request)
            async for chunk in source.content.iter_any():
                async with asyncio.timeout(STALL_TIMEOUT_SECONDS):
                    await response.write(chunk)
        except (aiohttp.ClientError, OSError):  # Includes the timeout.
            if request.transport is not None:
                request.transport.abort()
    return response


def _select_headers(headers: Mapping[str, str]) -> list[tuple[str, str]]:
    return [(name, value) for name, value in headers.items() if name.lower() not in _CONNECTION_HEADERS]
