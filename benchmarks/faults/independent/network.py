"""A network namespace for each host. The caller's own namespace routes between them, or drops packets."""

import contextlib
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

from benchmarks.faults.independent.processes import wait_until


def _run_ip(commands: Iterable[str], namespace_path: str | None = None) -> None:
    prefix = ["nsenter", f"--net={namespace_path}"] if namespace_path else []
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


class Network:
    """Create it only inside a private network and PID namespace, whose end removes everything."""

    def __init__(self, hosts: Iterable[str]) -> None:
        self.addresses: dict[str, str] = {}
        self.namespace_paths: dict[str, str] = {}
        _run_ip(["link set lo up"])
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for index, host in enumerate(hosts):
            self._add_host(host, subnet=f"198.18.{index}")

    def _add_host(self, host: str, *, subnet: str) -> None:
        process_id = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        path = Path(f"/proc/{process_id}/ns/net")
        wait_until(lambda: path.readlink() != Path("/proc/self/ns/net").readlink(), 30)
        self.addresses[host], self.namespace_paths[host] = f"{subnet}.2", str(path)
        _run_ip(
            [
                f"link add name {host} type veth peer name uplink netns {process_id}",
                f"address add {subnet}.1/24 dev {host}",
                f"link set dev {host} up",
            ]
        )
        _run_ip(
            [
                "link set lo up",
                f"address add {subnet}.2/24 dev uplink",
                "link set dev uplink up",
                f"route add default via {subnet}.1",
            ],
            str(path),
        )

    @contextlib.contextmanager
    def drop_packets(self, routes: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Silently drop what the first host of each route sends to the second."""
        rules = [f"iif {source} to {self.addresses[target]} blackhole" for source, target in set(routes)]
        _run_ip(f"rule add {rule}" for rule in rules)
        try:
            yield
        finally:
            _run_ip(f"rule delete {rule}" for rule in rules)
