"""The etcd child process, which never outlives its parent."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncIterator, Iterator, Mapping
from pathlib import Path
from urllib.parse import quote

import aiohttp
from msgspec.structs import replace

from mtfed.protocol.cluster import ReplicaAddress, ReplicaConfiguration, ReplicaPaths, Service
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.etcd.binary import create_version_error, read_version, require_etcd
from mtfed.storage.etcd.gateway import Gateway
from mtfed.storage.etcd.output import EtcdOutput
from mtfed.storage.metadata import MAXIMUM_OPERATION_COUNT, MAXIMUM_TRANSACTION_SIZE

SNAPSHOT_ENTRY_COUNT = 2000

_logger = logging.getLogger(__name__)

# The shell kills etcd when its standard input closes, which the kernel does however the parent dies.
# Each line of that input names a signal for etcd.
# Only etcd keeps the output pipe open, so the end of the output means that it has exited.
_WATCHDOG_SCRIPT = """
trap '' INT TERM HUP
"$@" </dev/null &
exec >/dev/null 2>&1
while read -r signal; do kill -s "$signal" $!; done
kill -9 $!
wait $!
"""
_LINE_SIZE_LIMIT = 1 << 24
_WILDCARD_TO_LOOPBACK = {"0.0.0.0": "127.0.0.1", "::": "::1"}


class EtcdLauncher:
    """Starts the etcd member of one replica."""

    def __init__(
        self, paths: ReplicaPaths, configuration: ReplicaConfiguration, etcd_directory: Path
    ) -> None:
        self.executable = require_etcd()
        self.paths, self.etcd_directory = paths, etcd_directory
        self.address = configuration.get_own_address()
        """The advertised address."""
        self.listen_address = configuration.get_listen_address()

    def create_gateway(self, session: aiohttp.ClientSession) -> Gateway:
        """Connect to the member directly, not through its advertised address."""
        host = _WILDCARD_TO_LOOPBACK.get(self.listen_address.host, self.listen_address.host)
        url = self._get_listen_url(host, Service.ETCD_CLIENT)
        return Gateway(session, url, server_hostname=self.address.host)

    def probe_ports(self) -> str:
        """Check that no earlier etcd is still alive, and return the IP address to listen on."""
        host = self.listen_address.host
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        for service in (Service.ETCD_CLIENT, Service.ETCD_PEER):
            port = self.listen_address.port + service
            try:
                with socket.create_server((host, port), family=family) as listener:
                    ip_address: str = listener.getsockname()[0]
            except OSError as error:
                raise UnavailableError(f"etcd cannot listen on {host} port {port}: {error}") from error
        return ip_address

    @contextlib.asynccontextmanager
    async def start(self, options: Mapping[str, str]) -> AsyncIterator["EtcdProcess"]:
        """Run the member, with the additional command-line `options`."""
        async with run_etcd(self.executable, {**self._create_options(), **options}) as process:
            yield process

    def _get_listen_url(self, host: str, service: Service) -> str:
        return replace(self.listen_address, host=host).get_url(service)

    def _create_options(self) -> dict[str, object]:
        ip_address = self.probe_ports()
        option_prefix = "experimental-" if read_version(self.executable) < (3, 6) else ""
        options: dict[str, object] = {
            "name": get_member_name(self.address),
            "data-dir": self.etcd_directory,
            "listen-client-urls": self._get_listen_url(ip_address, Service.ETCD_CLIENT),
            "listen-peer-urls": self._get_listen_url(ip_address, Service.ETCD_PEER),
            "advertise-client-urls": self.address.get_url(Service.ETCD_CLIENT),
            "initial-advertise-peer-urls": self.address.get_url(Service.ETCD_PEER),
            "socket-reuse-address": "true",
            # The authority identifies a peer. Its source address may be translated.
            f"{option_prefix}peer-skip-client-san-verification": "true",
            # membership.py keeps the quorum size constant. etcd's own check would add a 5 s wait.
            "strict-reconfig-check": "false",
            "snapshot-count": SNAPSHOT_ENTRY_COUNT,
            "max-wals": 2,
            "max-request-bytes": MAXIMUM_TRANSACTION_SIZE,
            "max-txn-ops": MAXIMUM_OPERATION_COUNT,
            # A write is durable through the WAL. The default of 100 ms only wakes an idle member.
            "backend-batch-interval": "2s",
            "auto-compaction-retention": "1h",
        }
        for prefix in ("", "peer-"):
            options[f"{prefix}cert-file"] = options[f"{prefix}key-file"] = self.paths.certificate
            options[f"{prefix}trusted-ca-file"] = self.paths.ca_certificate
            options[f"{prefix}client-cert-auth"] = "true"
        return options


class EtcdProcess:
    """A running etcd. Its output goes to this module's logger, at the DEBUG level."""

    def __init__(self, shell: asyncio.subprocess.Process) -> None:
        self._shell = shell
        self._pause_count = 0
        self.output = EtcdOutput()
        self.exited = asyncio.create_task(self._read_output())
        """Done once etcd has exited."""

    @contextlib.contextmanager
    def pause_execution(self) -> Iterator[None]:
        self._pause_count += 1
        self._send_signal(b"STOP")
        try:
            yield
        finally:
            self._pause_count -= 1
            if not self._pause_count:
                self._send_signal(b"CONT")

    def _send_signal(self, name: bytes) -> None:
        assert self._shell.stdin is not None
        if not self._shell.stdin.is_closing():
            self._shell.stdin.write(name + b"\n")

    async def stop(self) -> None:
        assert self._shell.stdin is not None
        self._shell.stdin.close()
        await asyncio.wait([self.exited])
        await self._shell.wait()

    async def _read_output(self) -> None:
        assert self._shell.stdout is not None
        async for data in self._shell.stdout:
            line = data.decode(errors="replace").rstrip()
            _logger.debug("etcd: %s", line)
            self.output.add_line(line)


@contextlib.asynccontextmanager
async def run_etcd(
    executable: Path, options: Mapping[str, object], *, working_directory: Path | None = None
) -> AsyncIterator[EtcdProcess]:
    """Run etcd in this process group.

    Leaving the block raises `ConfigurationError` if etcd exited because it is older than its data.
    """
    # A negative quota disables it. The history grows with each round, and at the default 2 GiB writes fail.
    options = {"log-level": "warn", "log-outputs": "stderr", "quota-backend-bytes": -1, **options}
    arguments = [f"--{name}={value}" for name, value in options.items()]
    shell = await asyncio.create_subprocess_exec(
        *("/bin/sh", "-c", _WATCHDOG_SCRIPT, "etcd-watchdog", str(executable), *arguments),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        cwd=working_directory,
        # Inherited ETCD_* and proxy variables would change its configuration. With more threads,
        # Go's scheduler spends more CPU on finding work than this load needs.
        env={"GOMAXPROCS": "1"},
        limit=_LINE_SIZE_LIMIT,
    )
    process = EtcdProcess(shell)
    try:
        yield process
    finally:
        await process.stop()
        if (version := process.output.required_version) is not None:
            raise create_version_error(executable, version)


def get_member_name(address: ReplicaAddress) -> str:
    """Escape the replica's name, because `--initial-cluster` splits at commas and equals signs."""
    return quote(address.name, safe="")


def describe_cluster(peer_urls: Mapping[str, str], *, is_new: bool) -> dict[str, str]:
    """Return the options that give a member with no data the peer URL of each member, by name."""
    return {
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "new" if is_new else "existing",
    }
