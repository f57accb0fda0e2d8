"""A cluster of supervisor processes with real etcd, behind relays that can partition it."""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import psutil
from msgspec.structs import replace

from mtfed.admin.certificates import CertificateAuthority
from mtfed.protocol.cluster import PORT_COUNT, ReplicaAddress, ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.configuration import format_toml
from mtfed.protocol.errors import UnavailableError
from mtfed.simulation.faults.partition import ReplicaNetwork
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.storage.etcd.disk import MemberDisk, mark_for_bootstrap
from mtfed.storage.etcd.maintenance import fetch_status
from mtfed.storage.etcd.membership import Membership
from mtfed.storage.etcd.process import EtcdLauncher
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.files import write_atomically
from mtfed.storage.tls import create_client_context
from tests.support.system import is_alive

TIMEOUT_SECONDS = 120
_ROOT = Path(__file__).parents[2]


class Replica:
    def __init__(self, directory, configuration, authority):
        self.configuration = configuration
        self.name = configuration.name
        self.address = configuration.get_own_address()
        self.paths = ReplicaPaths(directory)
        self.disk = MemberDisk(self.paths)
        self.process = None
        self._copy_numbers = itertools.count()
        write_atomically(self.paths.configuration, format_toml(configuration))
        write_atomically(self.paths.ca_certificate, authority.serialize_certificate())
        write_atomically(self.paths.certificate, authority.issue_certificate(self.address))
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=create_client_context(self.paths))
        )
        launcher = EtcdLauncher(self.paths, configuration, self.disk.etcd_directory)
        self.gateway = launcher.create_gateway(self.session)
        self.store = EtcdStore(self.gateway)

    @property
    def is_running(self):
        return self.process is not None and self.process.poll() is None

    @property
    def is_ready(self):
        return self.is_running and (self.paths.root / "ready").exists()

    @property
    def has_fault_fired(self):
        return (self.paths.root / "fired").exists()

    def start(self, *options):
        self.kill()
        for name in ("ready", "fired"):
            (self.paths.root / name).unlink(missing_ok=True)
        with (self.paths.root / "log").open("w" if self.process is None else "a") as log:
            self.log_offset = len(self.read_log())
            self.process = subprocess.Popen(
                [sys.executable, "-m", "tests.storage.replica_process", self.paths.root, *map(str, options)],
                cwd=_ROOT,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def send_signal(self, signal_number):
        os.killpg(self.process.pid, signal_number)

    def kill(self):
        """Kill the supervisor and etcd, and wait until neither can write."""
        if self.is_running:
            processes = self.list_processes()
            self.send_signal(signal.SIGKILL)
            self.process.wait()
            while any(map(is_alive, processes)):
                time.sleep(0.005)
        if self.process is not None:
            self.process.stdin.close()

    def list_processes(self):
        with contextlib.suppress(psutil.Error):
            if self.is_running:
                supervisor = psutil.Process(self.process.pid)
                return [supervisor, *supervisor.children(recursive=True)]
        return []

    def read_log(self):
        return (self.paths.root / "log").read_text()

    def copy_disk(self):
        """Copy the data of a stopped or paused replica, and return the argument for `restore_disk`."""
        copy = self.paths.root / f"copy-{next(self._copy_numbers)}"
        copy.mkdir()
        if self.paths.data_directory.exists():
            ignore = shutil.ignore_patterns("*.tmp")
            shutil.copytree(self.paths.data_directory, copy, ignore=ignore, dirs_exist_ok=True)
        return copy

    def wipe_disk(self):
        self.kill()
        shutil.rmtree(self.paths.data_directory, ignore_errors=True)

    def delete_disks(self):
        self.wipe_disk()
        for copy in self.paths.root.glob("copy-*"):
            shutil.rmtree(copy)

    def restore_disk(self, copy):
        self.wipe_disk()
        shutil.copytree(copy, self.paths.data_directory)

    async def fetch_status(self):
        return await retry_until_available(lambda: fetch_status(self.gateway))

    async def fetch_member_id(self):
        return (await self.fetch_status()).header.member_id


class Cluster:
    def __init__(self, directory, stack):
        self.replicas = []
        self.acknowledged_revisions = {}
        """The revision of each acknowledged write, by key."""
        self._directory = directory
        self._stack = stack
        self._authority = CertificateAuthority.create_root("test")
        self._key_numbers = itertools.count()
        self.network = ReplicaNetwork()
        stack.push_async_callback(self.network.close)

    def reserve_address(self, name, generation=1):
        port = self._stack.enter_context(reserve_ports())
        return ReplicaAddress(name=name, host=HOST, port=port, generation=generation)

    async def create_replica(self, address, addresses, *, has_relays=False):
        configuration = ReplicaConfiguration(
            name=address.name,
            federation_id="test",
            metadata_store="etcd",
            admin_token_hash="0" * 64,
            listen_host=HOST,
            listen_port=address.port + (PORT_COUNT if has_relays else 0),
            replicas=tuple(addresses),
        )
        directory = self._directory / f"{address.name}-{address.generation}"
        replica = Replica(directory, configuration, self._authority)
        self._stack.push_async_callback(replica.session.close)
        self._stack.callback(replica.delete_disks)
        if has_relays:
            self.network.start_relays(address, replica.paths)
        return replica

    async def copy_replica(self, replica, *, has_own_address):
        """Copy a stopped replica to other ports, which the other replicas do not know."""
        port = self.reserve_address(replica.name).port
        address = replace(replica.address, port=port) if has_own_address else replica.address
        addresses = tuple(address if other is replica else other.address for other in self.replicas)
        configuration = replace(replica.configuration, listen_port=port, replicas=addresses)
        copy = Replica(self._directory / "copy", configuration, self._authority)
        self._stack.push_async_callback(copy.session.close)
        self._stack.callback(copy.delete_disks)
        shutil.copy(replica.paths.certificate, copy.paths.certificate)
        copy.restore_disk(replica.copy_disk())
        return copy

    async def replace_replica(self, old_replica, *, port=None):
        """Create the next generation at a new address or `port`, which only its own configuration has."""
        address = self.reserve_address(old_replica.name, old_replica.address.generation + 1)
        address = replace(address, port=port or address.port)
        others = [replica.address for replica in self.replicas if replica is not old_replica]
        index = self.replicas.index(old_replica)
        has_relays = old_replica.configuration.listen_port != old_replica.address.port
        self.replicas[index] = await self.create_replica(address, [*others, address], has_relays=has_relays)
        return self.replicas[index]

    async def start(self, *replicas):
        """Start `replicas`, or all that are not running, and wait until they are ready."""
        replicas = replicas or [replica for replica in self.replicas if not replica.is_running]
        for replica in replicas:
            replica.start()
        await self.wait_until(lambda: all(replica.is_ready for replica in replicas))

    async def drain_replica(self, replica):
        """Stop `replica` with SIGTERM, and wait until it has drained and exited."""
        replica.process.terminate()
        await self.wait_until(lambda: not replica.is_running)
        assert "the replica is drained" in replica.read_log()[replica.log_offset :]

    def kill_all(self):
        for replica in self.replicas:
            replica.kill()

    def isolate_replica(self, *replicas):
        """Return a context manager that partitions `replicas` from the others."""
        others = [replica for replica in self.replicas if replica not in replicas]
        links = {(first.name, second.name) for first in replicas for second in others}
        return self.network.cut_links(frozenset(links | {link[::-1] for link in links}))

    async def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            assert time.monotonic() < deadline, "\n".join(
                f"{replica.name}:\n{replica.read_log()[-3000:]}"
                for replica in self.replicas
                if replica.process
            )
            await asyncio.sleep(0.02)

    async def wait_for_log(self, replica, text):
        """Wait for `text` from the replica's current process. An earlier one may have logged it too."""
        await self.wait_until(lambda: text in replica.read_log()[replica.log_offset :])

    async def try_write(self, replica):
        key = f"data/{next(self._key_numbers)}"
        revision = await replica.store.commit_transaction(conditions={key: 0}, puts={key: key.encode()})
        assert revision is not None
        self.acknowledged_revisions[key] = revision
        return revision

    async def write_keys(self, replica, count=3):
        for _ in range(count):
            await retry_until_available(lambda: self.try_write(replica))

    async def find_leader(self):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            for replica in itertools.cycle(self.replicas):
                status = await retry_until_available(lambda gateway=replica.gateway: fetch_status(gateway))
                if status.leader == status.header.member_id:
                    break
        return replica

    async def find_follower(self):
        return self.replicas[self.replicas.index(await self.find_leader()) - 1]

    async def list_members(self, replica):
        return await retry_until_available(
            Membership(replica.gateway, replica.address, len(self.replicas)).list_members
        )

    async def verify_writes(self):
        """Check that every replica becomes a voter, and has every acknowledged write at its revision."""
        await self.wait_until(lambda: all(replica.is_ready for replica in self.replicas))
        for replica in self.replicas:
            listing = await retry_until_available(lambda store=replica.store: store.get_range("data/"))
            stored = {
                (entry.key, entry.revision) for entry in listing.entries if entry.value == entry.key.encode()
            }
            assert not self.acknowledged_revisions.items() - stored, f"{replica.name} lost writes"
        members = await self.list_members(self.replicas[0])
        assert [member.is_learner for member in members] == [False] * len(self.replicas)


@contextlib.asynccontextmanager
async def create_cluster(directory, replica_count, *, has_relays=False):
    """Yield a cluster that is marked for bootstrap, and not started."""
    async with contextlib.AsyncExitStack() as stack:
        cluster = Cluster(directory, stack)
        addresses = [cluster.reserve_address(f"replica {index},=副") for index in range(replica_count)]
        for address in addresses:
            cluster.replicas.append(await cluster.create_replica(address, addresses, has_relays=has_relays))
            mark_for_bootstrap(cluster.replicas[-1].paths)
        yield cluster


def run_stopped_member(replica, **options):
    """Return a context manager that runs the replica's etcd without its supervisor."""
    return EtcdLauncher(replica.paths, replica.configuration, replica.disk.etcd_directory).start(options)


async def retry_until_available(operation):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            with contextlib.suppress(UnavailableError):
                return await operation()
            await asyncio.sleep(0.05)
