"""A cluster of real replica and site processes on this machine.

async with run_cluster(Path("federation.toml"), Path("run"), replica_count=3) as cluster:
    await cluster.add_sites({"st-mary": Path("sites/st-mary"), "st-luke": Path("sites/st-luke")})
    await cluster.wait_for_version(5)
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from mtfed.admin.client import AdminClient
from mtfed.admin.directory import ADMIN_DIRECTORY_NAME
from mtfed.admin.provisioning import initialize_cluster
from mtfed.protocol.base import T
from mtfed.protocol.cluster import PORT_COUNT, ReplicaAddress, ReplicaConfiguration, Service
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.manifest import RoundResult
from mtfed.runtime.concurrency import cancel_tasks, count_usable_cpus, run_concurrently
from mtfed.simulation.errors import SimulationError
from mtfed.simulation.faults.partition import ReplicaNetwork
from mtfed.simulation.members import REPLICA_MODULE, SITE_MODULE, Replica, Site, SiteOptions, list_api_ports
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.simulation.processes.arguments import EnrollmentArguments, ReplicaArguments, SiteArguments
from mtfed.simulation.processes.breakpoints import Breakpoints, serve_breakpoints
from mtfed.simulation.processes.control import Arrival, Control, SimulatorStep, get_leader_path
from mtfed.simulation.processes.launcher import ChildProcess, Launcher, describe_log
from mtfed.storage.files import raise_open_file_limit

TIMEOUT_SECONDS = 300.0
_POLL_INTERVAL_SECONDS = 0.05
_ROUND_POLL_INTERVAL_SECONDS = 0.2
_SHARING_MODULE = "mtfed.simulation.processes.shared_models"
_SITES_PER_ENROLLMENT_PROCESS = 8


@dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    has_relays: bool = False
    """Routes the replicas' traffic through the simulator, which partitions need. It costs CPU time."""
    emulates_disk: bool = False
    """Journals the replicas' flushes, which power loss and full or slow disks need. It costs CPU time."""
    shares_models: bool = False
    """See `Scenario`."""
    replica_cpus: Sequence[tuple[int, ...]] = ()
    """The CPUs to which each replica is confined. It needs Linux."""
    replica_modules: Sequence[str] = ()
    site_modules: Sequence[str] = ()
    """Further modules whose `prepare_fork()` runs before the processes are forked."""


class LocalCluster:
    """Created by `run_cluster`. Its event loop must keep running while a step is armed or relays are used."""

    def __init__(self, directory: Path, breakpoints: Breakpoints, options: ClusterOptions) -> None:
        self.directory = directory
        self.admin_directory = directory / "cluster" / ADMIN_DIRECTORY_NAME
        self.admin: AdminClient
        self.breakpoints = breakpoints
        self.replicas: dict[str, Replica] = {}
        self.sites: dict[str, Site] = {}
        self.network = ReplicaNetwork()
        self.rounds: list[RoundResult] = []
        """The finished rounds, starting with round 0, as first reported by any replica."""
        self.latest_version = 0
        self.follows_rounds = True
        """False stops the requests that update `rounds`, so that idle replicas can be measured."""
        self._options = options
        self._hold_count = 0
        self._hold_lock = asyncio.Lock()
        self._replica_launcher = Launcher(
            [REPLICA_MODULE, *options.replica_modules], log_path=directory / "replica-fork-server.log"
        )
        self._site_launcher = Launcher(
            [SITE_MODULE, *[_SHARING_MODULE] * options.shares_models, *options.site_modules],
            log_path=directory / "site-fork-server.log",
        )

    @property
    def last_round(self) -> int:
        """The number of the last finished round."""
        return self.rounds[-1].round_number if self.rounds else 0

    def get_leader_name(self) -> str | None:
        """Return the replica that last drove a round."""
        path = get_leader_path(self.breakpoints.shared_directory)
        return path.read_text() if path.exists() else None

    async def add_sites(self, sites: Mapping[str, Path | SiteOptions]) -> None:
        """Enroll and start `sites`, given their data directories. No round opens until all of them run."""
        async with self.hold_rounds():
            self.create_sites(sites)
            await self.enroll_sites(list(sites))
            await self.start_sites(list(sites))

    @contextlib.asynccontextmanager
    async def hold_rounds(self) -> AsyncIterator[None]:
        """Let no round open until every such block has ended."""
        async with self._hold_lock:
            self._hold_count += 1
            await self.admin.pause_training()
        yield
        async with self._hold_lock:
            self._hold_count -= 1
            if self._hold_count == 0:
                await self.admin.resume_training()

    def create_sites(self, sites: Mapping[str, Path | SiteOptions]) -> None:
        """Add entries to `self.sites`, without enrolling or starting them."""
        api_ports = list_api_ports(self.replicas.values())
        for name, value in sites.items():
            options = value if isinstance(value, SiteOptions) else SiteOptions(data_directory=value)
            arguments = SiteArguments(
                control=self._create_control(name, is_site=True),
                data_directory=str(options.data_directory.absolute()),
                proxy_url=options.proxy_url,
                allowed_ports=frozenset({*api_ports, urlsplit(options.proxy_url).port or 0}),
                training_seconds=options.training_seconds,
                policy=options.policy,
                shares_models=self._options.shares_models,
            )
            self.sites[name] = Site(self._site_launcher, arguments, self.admin.directory)

    async def enroll_sites(self, names: Sequence[str]) -> None:
        await self._site_launcher.start()
        invitations = await self.admin.invite_sites(names)
        sites = [(self.sites[invitation.site_id].arguments, invitation) for invitation in invitations]
        definition = await self.admin.read_definition(await self.admin.get_manifest())
        process_count = min(count_usable_cpus(), math.ceil(len(sites) / _SITES_PER_ENROLLMENT_PROCESS))

        async def run_enrollment(index: int) -> None:
            process = ChildProcess(
                self._site_launcher,
                function=f"{SITE_MODULE}:enroll_sites",
                argument=EnrollmentArguments(
                    sites=sites[index::process_count],
                    permitted_encoder=definition.encoder,
                    federation_seed=definition.seed,
                ),
                log_path=Path(sites[index][0].control.directory, "enrollment.log"),
            )
            await process.start()
            if await process.wait() != 0:
                raise SimulationError(f"enrollment failed; {describe_log(process.log_path)}")

        enrollments = run_concurrently([run_enrollment(index) for index in range(process_count)])
        await self.supervise_operation(enrollments, "the enrollment", timeout_seconds=math.inf)

    async def start_sites(self, names: Collection[str]) -> None:
        """Start the enrolled sites `names`, and wait until each has asked for a round."""
        waiting = set(names)

        def record_arrival(arrival: Arrival) -> bool:
            waiting.discard(arrival.name)
            return False  # Holds no process.

        with self.breakpoints.arm_breakpoint(SimulatorStep.FIRST_POLL, record_arrival):
            await self.supervise_operation(
                run_concurrently(self.sites[name].start() for name in names), "the forks"
            )
            await self.wait_until(lambda: not waiting, "the first poll of every site")

    async def wait_for_version(self, version: int, *, timeout_seconds: float = TIMEOUT_SECONDS) -> None:
        await self.wait_until(
            lambda: self.latest_version >= version, f"version {version}", timeout_seconds=timeout_seconds
        )

    async def wait_until_ready(self, *names: str) -> None:
        """Wait until each of the replicas `names` (default: all) answers a linearizable read."""

        async def poll_replicas() -> None:
            for name in names or self.replicas:
                while not await self._fetch_rounds(self.replicas[name]):
                    await asyncio.sleep(_ROUND_POLL_INTERVAL_SECONDS)

        await self.supervise_operation(
            poll_replicas(), f"{', '.join(names or self.replicas)} to become ready"
        )

    async def wait_until(
        self, condition: Callable[[], object], subject: str, *, timeout_seconds: float = TIMEOUT_SECONDS
    ) -> None:
        """Wait for `condition`. Raise `SimulationError` on a timeout or if a process crashes."""
        deadline = time.monotonic() + timeout_seconds
        while not condition():
            self.check_processes()
            if time.monotonic() > deadline:
                raise SimulationError(
                    f"timed out after {timeout_seconds:.0f} s waiting for {subject}; "
                    f"the logs are in {self.directory}"
                )
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def supervise_operation(
        self, awaitable: Awaitable[T], subject: str, *, timeout_seconds: float = TIMEOUT_SECONDS
    ) -> T:
        """Like `wait_until`, for the result of `awaitable`."""
        task = asyncio.ensure_future(awaitable)
        try:
            await self.wait_until(task.done, subject, timeout_seconds=timeout_seconds)
            return task.result()
        finally:
            await cancel_tasks([task])

    def list_controls(self) -> list[Control]:
        return [member.control for members in (self.replicas, self.sites) for member in members.values()]

    def check_processes(self) -> None:
        for member in (*self.replicas.values(), *self.sites.values()):
            if member.has_crashed:
                raise SimulationError(f"{member.name} exited unexpectedly; {describe_log(member.log_path)}")

    def _create_control(self, name: str, *, is_site: bool) -> Control:
        directory = self.directory / ("sites" if is_site else "replicas") / name
        directory.mkdir(parents=True, exist_ok=True)
        shared_directory = str(self.breakpoints.shared_directory)
        return Control(
            name=name, is_site=is_site, directory=str(directory), shared_directory=shared_directory
        )

    async def _fetch_rounds(self, replica: Replica) -> bool:
        try:
            results = await replica.admin.list_rounds(self.last_round + bool(self.rounds))
        except UnavailableError:
            return False
        for result in results:
            if not self.rounds or result.round_number > self.last_round:
                self.rounds.append(result)
                if result.version is not None:
                    self.latest_version = result.version.version
        return True

    async def _follow_rounds(self, replica: Replica) -> None:
        while True:
            if self.follows_rounds:
                await self._fetch_rounds(replica)
            await asyncio.sleep(_ROUND_POLL_INTERVAL_SECONDS * len(self.replicas))

    async def start_replicas(
        self, stack: contextlib.AsyncExitStack, federation_path: Path, replica_count: int
    ) -> None:
        addresses = [
            ReplicaAddress(name=f"replica-{index + 1}", host=HOST, port=stack.enter_context(reserve_ports()))
            for index in range(replica_count)
        ]
        stack.push_async_callback(self.network.close)
        stack.push_async_callback(self._replica_launcher.close)
        stack.push_async_callback(self._site_launcher.close)
        await self._replica_launcher.start()
        await self._site_launcher.start()
        await asyncio.to_thread(
            initialize_cluster, federation_path, self.admin_directory.parent, addresses=addresses
        )
        self.admin = await stack.enter_async_context(AdminClient(self.admin_directory, timeout_seconds=120))
        for address in addresses:
            admin = AdminClient(self.admin_directory, urls=[address.get_url(Service.API)], timeout_seconds=0)
            arguments = ReplicaArguments(
                control=self._create_control(address.name, is_site=False),
                directory=str(self.admin_directory.parent / address.name),
                emulates_disk=self._options.emulates_disk,
                cpus=self._options.replica_cpus[len(self.replicas)] if self._options.replica_cpus else (),
            )
            self.replicas[address.name] = replica = Replica(
                self._replica_launcher,
                arguments,
                address=address,
                admin=await stack.enter_async_context(admin),
            )
            if self._options.has_relays:
                configuration = read_toml(replica.paths.configuration, ReplicaConfiguration)
                configuration = msgspec.structs.replace(configuration, listen_port=address.port + PORT_COUNT)
                replica.paths.configuration.write_bytes(format_toml(configuration))
                self.network.start_relays(address, replica.paths)
        for replica in self.replicas.values():
            await replica.start()
        await self.wait_until_ready()
        followers = [asyncio.create_task(self._follow_rounds(replica)) for replica in self.replicas.values()]
        stack.push_async_callback(cancel_tasks, followers)


@contextlib.asynccontextmanager
async def run_cluster(
    federation_path: Path, directory: Path, *, replica_count: int = 3, options: ClusterOptions | None = None
) -> AsyncIterator[LocalCluster]:
    """Initialize a cluster in `directory` and start its replicas: one on SQLite, or several on etcd.

    Every process is killed at the end of the block, and also if this process dies.
    """
    raise_open_file_limit()
    directory.mkdir(parents=True, exist_ok=True)
    async with serve_breakpoints() as breakpoints, contextlib.AsyncExitStack() as stack:
        cluster = LocalCluster(directory.absolute(), breakpoints, options or ClusterOptions())
        await cluster.start_replicas(stack, federation_path, replica_count)
        yield cluster
