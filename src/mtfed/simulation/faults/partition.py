"""Partitions between replicas, made by relays at their advertised ports.

A partition holds data back and closes nothing, as lost packets do, and what was held arrives when it
heals. Every connection comes from the loopback address, so a relay learns the source from the client
certificate: it terminates mTLS with the replicas' own keys. Sites' connections pass through unopened.
"""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass, field

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from mtfed.protocol.cluster import PORT_COUNT, ReplicaAddress, ReplicaPaths, Service
from mtfed.runtime.concurrency import cancel_tasks, run_concurrently
from mtfed.simulation.ports import HOST
from mtfed.storage.tls import create_client_context, create_server_context

_CHUNK_SIZE = 1 << 18
_BACKLOG = 4096
_HANDSHAKE_TIMEOUT_SECONDS = 10.0
"""etcd's own. The relay completes the handshake that a paused replica would leave to time out."""

Direction = tuple[str, str]
"""A sending and a receiving replica."""


@dataclass(eq=False)
class Partition:
    directions: frozenset[Direction]
    has_delayed_data: asyncio.Event = field(default_factory=asyncio.Event)
    is_healed: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass(frozen=True)
class _Relay:
    listener: socket.socket
    replica_name: str
    upstream_port: int
    context: ssl.SSLContext | None
    """None for the sites' API."""


class ReplicaNetwork:
    def __init__(self) -> None:
        self._partitions: list[Partition] = []
        self._relays: list[_Relay] = []
        self._tasks: set[asyncio.Task[None]] = set()
        self._clients: dict[bytes, tuple[str, ssl.SSLContext]] = {}
        """Each replica's name and client context, by its certificate."""

    def start_relays(self, address: ReplicaAddress, paths: ReplicaPaths) -> None:
        """Forward the advertised ports of a replica to the `PORT_COUNT` ports that follow them."""
        certificate = x509.load_pem_x509_certificate(paths.certificate.read_bytes())
        self._clients[certificate.public_bytes(Encoding.DER)] = (address.name, create_client_context(paths))
        context = create_server_context(paths, requires_client_certificate=True)
        for service in Service:
            port = address.port + service
            listener = socket.create_server((HOST, port), backlog=_BACKLOG)
            listener.setblocking(False)
            relay = _Relay(
                listener, address.name, port + PORT_COUNT, None if service == Service.API else context
            )
            self._relays.append(relay)
            asyncio.get_running_loop().add_reader(listener, self._accept_connection, relay)

    async def close(self) -> None:
        for relay in self._relays:
            asyncio.get_running_loop().remove_reader(relay.listener)
            relay.listener.close()
        await cancel_tasks(list(self._tasks))

    @contextlib.contextmanager
    def cut_links(self, directions: frozenset[Direction]) -> Iterator[Partition]:
        assert self._relays, "a partition needs `ClusterOptions.has_relays`"
        partition = Partition(directions)
        self._partitions.append(partition)
        try:
            yield partition
        finally:
            self._partitions.remove(partition)
            partition.is_healed.set()

    def _accept_connection(self, relay: _Relay) -> None:
        # Unlike `asyncio.Server`, this leaves no moment at which `close` would miss an accepted socket.
        with contextlib.suppress(BlockingIOError, ConnectionError):
            connection, _ = relay.listener.accept()
            task = asyncio.create_task(self._relay_connection(relay, connection))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
            task.add_done_callback(lambda _: connection.close())

    async def _relay_connection(self, relay: _Relay, connection: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError), socket.socket() as upstream:  # Either side may close.
            # etcd dials a stopped peer many times a second, and handshakes for that would fill the loop.
            upstream.setblocking(False)
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
                await loop.sock_connect(upstream, (HOST, relay.upstream_port))
            for item in (connection, upstream):
                item.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            client_reader = asyncio.StreamReader()
            transport, protocol = await loop.connect_accepted_socket(
                lambda: asyncio.StreamReaderProtocol(client_reader), connection, ssl=relay.context
            )
            client_writer = asyncio.StreamWriter(transport, protocol, client_reader, loop)
            async with _close_gracefully(client_writer):
                client_name, context = "", None
                if relay.context is not None:
                    if (tls_object := transport.get_extra_info("ssl_object")) is None:
                        return
                    client_name, context = self._clients[tls_object.getpeercert(binary_form=True)]
                async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
                    reader, writer = await asyncio.open_connection(
                        sock=upstream, ssl=context, server_hostname=HOST if context else None
                    )
                async with _close_gracefully(writer):
                    await run_concurrently(
                        [
                            self._copy_data(client_reader, writer, (client_name, relay.replica_name)),
                            self._copy_data(reader, client_writer, (relay.replica_name, client_name)),
                        ]
                    )

    async def _copy_data(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: Direction
    ) -> None:
        while True:
            data = b""
            with contextlib.suppress(OSError):  # A reset does not cross a partition either.
                data = await reader.read(_CHUNK_SIZE)
            while partition := self._find_partition(direction):
                partition.has_delayed_data.set()
                await partition.is_healed.wait()
            if not data or writer.is_closing():
                raise ConnectionResetError
            writer.write(data)
            await writer.drain()

    def _find_partition(self, direction: Direction) -> Partition | None:
        return next((partition for partition in self._partitions if direction in partition.directions), None)


@contextlib.asynccontextmanager
async def _close_gracefully(writer: asyncio.StreamWriter) -> AsyncIterator[None]:
    """Flush and close `writer` after an `OSError` in the block, and abort it on a cancellation."""
    try:
        with contextlib.suppress(OSError):
            yield
        if not writer.is_closing():
            writer.close()
        await writer.wait_closed()
    finally:
        writer.transport.abort()
