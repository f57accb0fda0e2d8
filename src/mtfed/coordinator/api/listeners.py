"""A replica's listening sockets, and the HTTP servers of its main process."""

import asyncio
import contextlib
import select
import socket
import ssl
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence

from aiohttp import web
from aiohttp.typedefs import Handler

from mtfed.coordinator.api import serving
from mtfed.protocol.errors import ConfigurationError, UnavailableError

INTERNAL_HOST = "127.0.0.1"

_CONNECTION_BACKLOG = 8192
_PEER_CLOSED_EVENT = getattr(select, "POLLRDHUP", select.POLLHUP)  # Only Linux has the first.


@contextlib.contextmanager
def bind_listeners(host: str, port: int) -> Iterator[list[socket.socket]]:
    """Bind every address of `host`. Connections are refused until `start_listening`."""
    with contextlib.ExitStack() as stack:
        listeners = []
        with _translate_errors(host, port):
            addresses = socket.getaddrinfo(
                host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE
            )
            # The resolver can repeat an address, and only one socket can listen on it.
            for family, *_, address in dict.fromkeys(addresses):
                listeners.append(listener := stack.enter_context(socket.socket(family)))
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                if family == socket.AF_INET6:
                    listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
                listener.setblocking(False)
                listener.bind(address)
        yield listeners


def start_listening(listeners: Iterable[socket.socket]) -> None:
    """It also applies to the copies of `listeners` in child processes."""
    for listener in listeners:
        with _translate_errors(*listener.getsockname()[:2]):
            listener.listen(_CONNECTION_BACKLOG)


@contextlib.contextmanager
def _translate_errors(host: str, port: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error.strerror}") from error


def has_peer_closed(connection: socket.socket) -> bool:
    """Whether the client has given up, although its bytes are still unread."""
    events = select.poll()
    events.register(connection, _PEER_CLOSED_EVENT)
    return bool(events.poll(0))


async def wait_until_readable(endpoint: socket.socket) -> None:
    """Unlike `sock_accept` and `sock_recv`, it takes nothing from `endpoint`."""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor := endpoint.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(descriptor)


@contextlib.asynccontextmanager
async def serve_routes(
    routes: Iterable[web.RouteDef],
    listeners: Sequence[socket.socket],
    outcomes: serving.RequestOutcomes,
    *,
    maximum_request_size: int,
    context: ssl.SSLContext | None = None,
) -> AsyncIterator[None]:
    @web.middleware
    async def disconnect_after_stop(request: web.Request, handler: Handler) -> web.StreamResponse:
        """`runner.cleanup` does not close a connection whose TLS handshake is still in progress."""
        if runner.sites:
            return await handler(request)
        if request.transport is not None:
            request.transport.abort()
        raise UnavailableError("the server has stopped")

    application = web.Application(
        middlewares=[serving.create_error_middleware(outcomes), disconnect_after_stop],
        client_max_size=maximum_request_size,
    )
    application.add_routes(routes)
    runner = web.AppRunner(application, shutdown_timeout=0.1, **serving.CONNECTION_OPTIONS)
    await runner.setup()
    try:
        start_listening(listeners)  # uvloop would ignore an error of its own call.
        for listener in listeners:
            await web.SockSite(
                runner, listener.dup(), ssl_context=context, backlog=_CONNECTION_BACKLOG
            ).start()
        yield
    finally:
        await runner.cleanup()
