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
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import uvloop
from aiohttp import web

from mtfed import codec
from mtfed.coordinator.alerts import Alerts
from mtfed.coordinator.api import serving
from mtfed.coordinator.api.admin_access import AdminAccess
from mtfed.coordinator.api.admin_routes import AdminRoutes
from mtfed.coordinator.api.authentication import SiteAuthenticator
from mtfed.coordinator.api.dispatch import SiteService
from mtfed.coordinator.api.drain_route import create_drain_route
from mtfed.coordinator.api.frontend_messages import Start
from mtfed.coordinator.api.health_routes import create_health_routes
from mtfed.coordinator.api.listeners import INTERNAL_HOST, bind_listeners, serve_routes
from mtfed.coordinator.api.peer_routes import create_peer_routes
from mtfed.coordinator.api.site_routes import SiteRoutes
from mtfed.coordinator.api.status import StatusReporter
from mtfed.coordinator.api.trust_routes import create_trust_routes
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.listings import Listings
from mtfed.coordinator.blobs.repair import BlobRepair
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.blobs.retention import BlobRetention
from mtfed.coordinator.cluster import peer_api
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.disk_monitor import DiskMonitor
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.dashboard.routes import create_dashboard_routes
from mtfed.coordinator.dashboard.source import ReplicaSource
from mtfed.coordinator.joining import catch_up_replica
from mtfed.coordinator.maintenance import Maintenance, monitor_host, monitor_supervisor
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds.admission import AdmissionQueue
from mtfed.coordinator.rounds.aggregator import Aggregator
from mtfed.coordinator.rounds.availability import monitor_event_loop, require_availability
from mtfed.coordinator.rounds.collection import UpdateCollector
from mtfed.coordinator.rounds.commit import RoundCommitter
from mtfed.coordinator.rounds.driver import RoundDriver
from mtfed.coordinator.rounds.envelopes import EnvelopeRelay
from mtfed.coordinator.rounds.following import RoundFollower
from mtfed.coordinator.rounds.ingest import AnswerIngest, Ingest
from mtfed.coordinator.rounds.migrations import Migrator
from mtfed.coordinator.rounds.optimizer_copies import OptimizerCopies
from mtfed.coordinator.rounds.site_monitor import SiteMonitor
from mtfed.coordinator.workers import Workers, WorkerSockets, attach_workers, fork_workers
from mtfed.learning.whitening import compile_whitening_kernels
from mtfed.protocol.cluster import ReplicaConfiguration, ReplicaPaths, Service
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.errors import MtfedError
from mtfed.protocol.roles import Role
from mtfed.runtime.allocator import reuse_large_buffers
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.storage import sqlite, tls
from mtfed.storage.blobs import BlobStore
from mtfed.storage.files import lock_directory, raise_open_file_limit
from mtfed.storage.metadata import MetadataStore
from mtfed.storage.supervisor import EtcdSupervisor

_IO_THREAD_COUNT = 32
_LOCK_TIMEOUT_SECONDS = 2.0
"""The workers of a killed replica keep its lock for a moment."""
_COLLECTION_THRESHOLD = 50_000
"""At the default of 700 allocations, the objects of each held request survive into the old generation."""
_SWITCH_INTERVAL_SECONDS = 0.0005
"""The event loop releases the GIL for each TLS record, and a busy thread keeps it for this long."""
_KERNEL_LOAD_TIMEOUT_SECONDS = 3.0
"""Cached kernels load within this time. Compiling them outlasts an administration command's retries."""

_logger = logging.getLogger(__name__)


def serve_replica(directory: Path) -> None:
    """Run the replica in `directory`, with worker processes, until SIGTERM or SIGINT."""

    async def run_until_signal() -> None:
        task = asyncio.create_task(_run_replica(paths, configuration, listeners, sockets))
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    def prepare_kernels() -> None:
        compile_kernels()
        gc.freeze()  # A full collection stops the event loop, and Numba alone adds 50,000 objects to it.

    raise_open_file_limit()
    reuse_large_buffers()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    with (
        _acquire_directory(directory) as (paths, configuration, listeners),
        fork_workers(
            paths, listeners, cpu_count=configuration.thread_count or count_usable_cpus()
        ) as sockets,
    ):
        kernel_thread = threading.Thread(target=prepare_kernels)
        kernel_thread.start()
        kernel_thread.join(_KERNEL_LOAD_TIMEOUT_SECONDS)
        sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
        uvloop.run(run_until_signal())


def compile_kernels() -> None:
    """Compile or load every kernel of a replica. It starts no thread, so the process can fork afterwards."""
    codec.compile_kernels()
    compile_whitening_kernels()


async def run_replica(directory: Path) -> None:
    """Run the replica in `directory` until it is cancelled. Its workers run in this process."""
    with _acquire_directory(directory) as (paths, configuration, listeners):
        await _run_replica(paths, configuration, listeners, None)


@contextlib.contextmanager
def _acquire_directory(
    directory: Path,
) -> Iterator[tuple[ReplicaPaths, ReplicaConfiguration, list[socket.socket]]]:
    """Lock `directory`, and bind its API port."""
    paths = ReplicaPaths(directory.absolute())
    configuration = read_toml(paths.configuration, ReplicaConfiguration)
    address = configuration.get_listen_address()
    with (
        lock_directory(paths.root, timeout_seconds=_LOCK_TIMEOUT_SECONDS),
        bind_listeners(address.host, address.port + Service.API) as listeners,
    ):
        yield paths, configuration, listeners


async def _run_replica(
    paths: ReplicaPaths,
    configuration: ReplicaConfiguration,
    listeners: Sequence[socket.socket],
    sockets: WorkerSockets | None,
) -> None:
    executor = ThreadPoolExecutor((configuration.thread_count or count_usable_cpus()) + _IO_THREAD_COUNT)
    asyncio.get_running_loop().set_default_executor(executor)
    try:
        async with attach_workers(paths, listeners, sockets) as workers:
            while True:
                await _run_until_authority_changes(paths, configuration, workers)
                _logger.info("restarting, because %s has changed", paths.ca_certificate)
    except* (MtfedError, OSError) as errors:
        error: BaseException = errors
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error from None


async def _run_until_authority_changes(
    paths: ReplicaPaths, configuration: ReplicaConfiguration, workers: Workers
) -> None:
    client_context = tls.create_client_context(paths)
    connector = aiohttp.TCPConnector(ssl=client_context, limit=0)
    async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as tasks:
        replica = _Replica(paths, configuration, session, workers)
        serving_task = tasks.create_task(replica.serve_requests())
        await replica.wait_for_authority_change(client_context)
        serving_task.cancel()


class _Replica:
    """Creates the components and connects them. Each receives only those that it uses."""

    def __init__(
        self,
        paths: ReplicaPaths,
        configuration: ReplicaConfiguration,
        session: aiohttp.ClientSession,
        workers: Workers,
    ) -> None:
        timeout_seconds = configuration.leader_timeout_seconds
        thread_count = configuration.thread_count or count_usable_cpus()
        self._paths = paths
        self._configuration = configuration
        self._session = session
        self._workers = workers
        self._admission = AdmissionQueue()
        self._alerts = alerts = Alerts()
        self._metrics = metrics = Metrics()

        self._view = view = ClusterView(
            timeout_seconds=2 * timeout_seconds,
            minimum_extension_seconds=configuration.minimum_extension_seconds,
        )
        self._credentials = credentials = Credentials(paths, configuration, view)
        credentials.on_certificate_loaded = workers.frontends.reload_certificate
        self._peers = peers = Peers(paths, configuration, session)
        self._election = election = Election(view, peers, timeout_seconds=timeout_seconds)

        self._replicator = replicator = Replicator(BlobStore(paths.blob_directory), peers, workers.jobs)
        self._disk_monitor = DiskMonitor(replicator.blobs, peers, election)
        history = History(view, replicator)
        listings = Listings(history, replicator)
        retention = BlobRetention(view, history, replicator)
        repair = BlobRepair(view, history, replicator, retention, alerts)

        self._monitor = monitor = SiteMonitor(view, peers)
        readiness_checks = (
            functools.partial(require_availability, replicator.blobs, peers, monitor),
            self._disk_monitor.require_writable_disk,
            repair.require_complete_blobs,
        )
        self._health = health = ReplicaHealth(
            paths, view, peers, election, credentials, alerts, readiness_checks
        )
        collector = UpdateCollector(history, replicator, peers, workers.jobs, alerts)
        aggregator = Aggregator(history, replicator, collector, alerts, thread_count=thread_count)
        ingest = Ingest(view, history, replicator, peers, metrics)
        answer_ingest = AnswerIngest(view, history, replicator, peers, metrics)
        follower = RoundFollower(view, election, history, collector, aggregator, metrics)
        copies = OptimizerCopies(view, history, replicator, aggregator)
        committer = RoundCommitter(view, history, replicator, aggregator, copies, credentials, metrics)
        migrator = Migrator(view, history, replicator, aggregator, committer)

        self._catch_up = functools.partial(
            catch_up_replica,
            paths=paths,
            configuration=configuration,
            view=view,
            peers=peers,
            credentials=credentials,
            replicator=replicator,
            history=history,
            repair=repair,
        )
        # These two start with new state each time that the replica joins.
        self._create_driver = functools.partial(
            RoundDriver,
            configuration,
            view,
            election,
            peers,
            history,
            replicator,
            monitor,
            committer,
            migrator,
            aggregator.holder_history,
            self._admission,
            alerts,
        )
        self._create_maintenance = functools.partial(
            Maintenance,
            view,
            peers,
            election,
            replicator,
            history,
            repair,
            retention,
            (ingest, answer_ingest),
            follower,
            self._admission,
            alerts,
        )

        self._status = status = StatusReporter(view, history, peers, election, monitor, health, alerts)
        access = AdminAccess(health, view, credentials)
        admin_routes = [
            *AdminRoutes(
                view, history, replicator, listings, monitor, migrator, status, access
            ).create_routes(),
            create_drain_route(health, view, peers, status, access),
            *create_trust_routes(configuration, view, history, credentials, access),
        ]
        self._peer_routes = create_peer_routes(
            health, replicator, monitor, self._disk_monitor, collector, (ingest, answer_ingest)
        )
        self._site_routes = SiteRoutes(
            health,
            view,
            history,
            replicator,
            peers,
            credentials,
            monitor,
            ingest,
            answer_ingest,
            EnvelopeRelay(view, history, collector),
            self._admission,
            SiteAuthenticator(view, configuration.federation_id, workers.frontends.broadcast_message),
            self._metrics,
        )
        self._internal_routes = [
            *admin_routes,
            *create_health_routes(
                health, view, election, credentials, alerts, metrics, epoch=configuration.epoch
            ),
            *create_dashboard_routes(
                ReplicaSource(health, view, history, replicator, status),
                authorize=lambda request: access.confirm_request(request, Role.VIEWER),
            ),
        ]

    async def wait_for_authority_change(self, client_context: ssl.SSLContext) -> None:
        await monitor_host(self._paths, self._credentials, self._health, self._alerts, client_context)

    async def serve_requests(self) -> None:
        async with (
            self._serve_api(),
            asyncio.TaskGroup() as tasks,
        ):
            if self._configuration.metadata_store == "sqlite":
                async with sqlite.SqliteStore(
                    self._paths.metadata_directory / sqlite.FILE_NAME
                ) as sqlite_store:
                    await self._catch_up(sqlite_store)
                    await self._serve_as_member(sqlite_store, wait_until_failed=asyncio.Event().wait)
                return
            self._health.supervisor = supervisor = EtcdSupervisor(
                paths=self._paths,
                configuration=self._configuration,
                get_addresses=self._peers.get_confirmed_addresses,
                session=self._session,
            )
            self._workers.is_replica_needed = supervisor.is_member_needed
            tasks.create_task(monitor_supervisor(self._alerts, supervisor))
            async with self._serve_peers(supervisor.routes), supervisor.drain.drain_on_cancellation():
                while True:
                    async with supervisor.run(self._catch_up) as store:
                        await self._serve_as_member(store, wait_until_failed=supervisor.wait_until_failed)

    async def _serve_as_member(
        self, store: MetadataStore, *, wait_until_failed: Callable[[], Awaitable[object]]
    ) -> None:
        """Serve requests and run the background tasks, for as long as the local metadata store works."""
        self._view.store = store
        self._health.is_member = True
        _logger.info("serving at %s", self._peers.address.get_url(Service.API))
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [
                    group.create_task(self._view.follow_changes()),
                    group.create_task(self._view.confirm_connection()),
                    group.create_task(self._view.notify_disconnections()),
                    group.create_task(self._election.run_election()),
                    group.create_task(self._disk_monitor.monitor_disk()),
                    group.create_task(self._disk_monitor.monitor_writes()),
                    group.create_task(
                        monitor_event_loop(
                            self._monitor, self._admission, self._workers.frontends.probe_delay, self._alerts
                        )
                    ),
                    group.create_task(self._monitor.monitor_sites()),
                    group.create_task(self._status.monitor_site_alerts()),
                    group.create_task(self._create_driver().drive_rounds()),
                    group.create_task(self._create_maintenance().run_jobs()),
                ]
                await wait_until_failed()
                self._health.is_member = False
                for task in tasks:
                    task.cancel()
        finally:
            self._health.is_member = False
            self._replicator.incarnation = None

    @contextlib.asynccontextmanager
    async def _serve_api(self) -> AsyncIterator[None]:
        """The frontends pass on the sites' requests as messages, and all others to a loopback port."""
        outcomes = serving.RequestOutcomes(
            self._metrics, disconnects_if_unavailable=bool(self._peers.get_names())
        )
        service = SiteService(self._site_routes.handle_request, outcomes, self._metrics.downloaded_bytes.inc)
        with bind_listeners(INTERNAL_HOST, 0) as listeners:
            start = Start(self._configuration.federation_id, listeners[0].getsockname()[1])
            async with (
                serve_routes(
                    self._internal_routes,
                    listeners,
                    outcomes,
                    maximum_request_size=serving.MAXIMUM_REQUEST_SIZE,
                ),
                self._workers.frontends.serve_api(service, start),
            ):
                yield

    @contextlib.asynccontextmanager
    async def _serve_peers(self, supervisor_routes: Iterable[web.RouteDef]) -> AsyncIterator[None]:
        address = self._configuration.get_listen_address()
        with bind_listeners(address.host, address.port + Service.PEER) as listeners:
            async with serve_routes(
                [*self._peer_routes, *supervisor_routes],
                listeners,
                serving.RequestOutcomes(self._metrics),
                maximum_request_size=peer_api.MAXIMUM_BLOB_SIZE,
                context=self._credentials.peer_context,
            ):
                yield
