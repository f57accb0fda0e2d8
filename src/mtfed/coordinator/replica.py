"""The life cycle of one replica process.

serve_replica(Path("cluster/replica-1"))
"""

import asyncio
import contextlib
import functools
import gc
import logging
import signal
import socket
import ssl
import sys
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import uvloop
from aiohttp import web

from mtfed import codec
from mtfed.aggregation.whitening import compile_whitening_kernels
from mtfed.coordinator.api import serving
from mtfed.coordinator.api.admin_routes import AdminReads, AdminRoutes
from mtfed.coordinator.api.health_routes import create_health_routes
from mtfed.coordinator.api.peer_routes import create_peer_routes
from mtfed.coordinator.api.site_routes import SiteRoutes
from mtfed.coordinator.api.status import monitor_site_alerts
from mtfed.coordinator.api.trust_routes import create_trust_routes
from mtfed.coordinator.blobs.repair import catch_up
from mtfed.coordinator.cluster import peer_api
from mtfed.coordinator.dashboard.routes import create_dashboard_routes
from mtfed.coordinator.maintenance import Maintenance, monitor_host, monitor_supervisor
from mtfed.coordinator.node import Node
from mtfed.coordinator.rounds.driver import RoundDriver
from mtfed.coordinator.rounds.ingest import Ingest
from mtfed.protocol.cluster import ReplicaConfiguration, ReplicaPaths, Service
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.errors import ConfigurationError, MtfedError
from mtfed.runtime.allocator import reuse_large_buffers
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.storage import sqlite, tls
from mtfed.storage.files import lock_directory, raise_open_file_limit
from mtfed.storage.metadata import MetadataStore
from mtfed.storage.supervisor import EtcdSupervisor

_IO_THREAD_COUNT = 32
_CONNECTION_BACKLOG = 4096
_LISTENER_COUNT = 16
"""uvloop accepts one connection per listener and iteration, which under load would time out new sites."""
_COLLECTION_THRESHOLD = 50_000
"""At the default of 700 allocations, the objects of each held request survive into the old generation."""
_SWITCH_INTERVAL_SECONDS = 0.0005
"""The event loop releases the GIL for each TLS record, and a busy thread keeps it for this long."""
_IDLE_CONNECTION_SECONDS = 120.0
_KERNEL_LOAD_TIMEOUT_SECONDS = 3.0
"""Cached kernels load within this time. Compiling them outlasts an administration command's retries."""

_logger = logging.getLogger(__name__)


def serve_replica(directory: Path) -> None:
    """Run the replica in `directory` until SIGTERM or SIGINT."""

    async def run_until_signal() -> None:
        task = asyncio.create_task(run_replica(directory))
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    def prepare_kernels() -> None:
        compile_kernels()
        gc.freeze()  # A full collection stops the event loop, and Numba alone adds 50,000 objects to it.

    raise_open_file_limit()
    reuse_large_buffers()
    kernel_thread = threading.Thread(target=prepare_kernels)
    kernel_thread.start()
    kernel_thread.join(_KERNEL_LOAD_TIMEOUT_SECONDS)
    gc.set_threshold(_COLLECTION_THRESHOLD)
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    uvloop.run(run_until_signal())


def compile_kernels() -> None:
    """Compile or load every kernel of a replica. It starts no thread, so the process can fork afterwards."""
    codec.compile_kernels()
    compile_whitening_kernels()


async def run_replica(directory: Path) -> None:
    """Run the replica in `directory` until it is cancelled."""
    paths = ReplicaPaths(directory.absolute())
    configuration = read_toml(paths.configuration, ReplicaConfiguration)
    executor = ThreadPoolExecutor((configuration.thread_count or count_usable_cpus()) + _IO_THREAD_COUNT)
    asyncio.get_running_loop().set_default_executor(executor)
    with lock_directory(paths.root):
        try:
            while True:
                await _run_until_authority_changes(paths, configuration)
                _logger.info("restarting, because %s has changed", paths.ca_certificate)
        except* (MtfedError, OSError) as errors:
            error: BaseException = errors
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            raise error from None


async def _run_until_authority_changes(paths: ReplicaPaths, configuration: ReplicaConfiguration) -> None:
    client_context = tls.create_client_context(paths)
    connector = aiohttp.TCPConnector(ssl=client_context, limit=0)
    async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as tasks:
        node = Node(paths, configuration, session)
        node_task = tasks.create_task(_run_node(node, session))
        await monitor_host(node, client_context)
        node_task.cancel()


async def _run_node(node: Node, session: aiohttp.ClientSession) -> None:
    ingest = Ingest(node.view, node.history, node.replicator, node.metrics, thread_count=node.thread_count)
    api_routes = [
        *SiteRoutes(node, ingest).create_routes(),
        *AdminRoutes(node).create_routes(),
        *create_trust_routes(node),
        *create_health_routes(node),
        *create_dashboard_routes(
            AdminReads(node), get_admin_token_hash=node.credentials.get_admin_token_hash
        ),
    ]
    async with (
        _listen(node, Service.API, api_routes, node.credentials.api_context),
        asyncio.TaskGroup() as tasks,
    ):
        if node.configuration.metadata_store == "sqlite":
            async with sqlite.SqliteStore(node.paths.metadata_directory / sqlite.FILE_NAME) as sqlite_store:
                await catch_up(node, sqlite_store)
                await _serve_as_member(node, ingest, sqlite_store, wait_until_failed=asyncio.Event().wait)
            return
        supervisor = EtcdSupervisor(
            paths=node.paths,
            configuration=node.configuration,
            get_addresses=node.peers.get_addresses,
            session=session,
        )
        tasks.create_task(monitor_supervisor(node, supervisor))
        async with _listen(
            node, Service.PEER, [*create_peer_routes(node), *supervisor.routes], node.credentials.peer_context
        ):
            while True:
                async with supervisor.run(functools.partial(catch_up, node)) as store:
                    await _serve_as_member(
                        node, ingest, store, wait_until_failed=supervisor.wait_until_failed
                    )


async def _serve_as_member(
    node: Node, ingest: Ingest, store: MetadataStore, *, wait_until_failed: Callable[[], Awaitable[object]]
) -> None:
    """Serve requests and run the background tasks, for as long as the local metadata store works."""
    node.view.store = store
    node.is_member = True
    _logger.info("serving at %s", node.peers.address.get_url(Service.API))
    try:
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(node.view.follow_changes()),
                group.create_task(node.view.notify_disconnections()),
                group.create_task(node.election.run()),
                group.create_task(node.site_monitor.run()),
                group.create_task(monitor_site_alerts(node)),
                group.create_task(RoundDriver(node).run()),
                group.create_task(Maintenance(node, ingest).run()),
            ]
            await wait_until_failed()
            _logger.error("the local etcd member failed; rejoining")
            node.is_member = False
            for task in tasks:
                task.cancel()
    finally:
        node.is_member = False
        node.replicator.incarnation = None


@contextlib.asynccontextmanager
async def _listen(
    node: Node, service: Service, routes: Iterable[web.RouteDef], context: ssl.SSLContext
) -> AsyncIterator[None]:
    maximum_size = serving.MAXIMUM_REQUEST_SIZE if service is Service.API else peer_api.MAXIMUM_BLOB_SIZE
    application = web.Application(
        middlewares=[serving.create_error_middleware(node.metrics)], client_max_size=maximum_size
    )
    application.add_routes(routes)
    runner = web.AppRunner(
        application,
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=_IDLE_CONNECTION_SECONDS,
        shutdown_timeout=0.1,
    )
    await runner.setup()
    address = node.configuration.get_listen_address()
    try:
        await _start_listeners(runner, address.host, address.port + service, context)
        yield
    finally:
        await runner.cleanup()


async def _start_listeners(runner: web.AppRunner, host: str, port: int, context: ssl.SSLContext) -> None:
    """Bind every address of `host`, and listen on duplicates of each socket."""
    loop = asyncio.get_running_loop()
    try:
        binding = await loop.create_server(asyncio.Protocol, host, port, start_serving=False)
        with contextlib.closing(binding):
            # The resolver can repeat an address, and only one socket can listen on it.
            for bound in {bound.getsockname(): bound for bound in binding.sockets}.values():
                with socket.fromfd(bound.fileno(), bound.family, bound.type) as listener:
                    listener.listen(_CONNECTION_BACKLOG)  # uvloop would ignore an error of its own call.
                    for _ in range(_LISTENER_COUNT):
                        await web.SockSite(
                            runner, listener.dup(), ssl_context=context, backlog=_CONNECTION_BACKLOG
                        ).start()
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error.strerror}") from error
