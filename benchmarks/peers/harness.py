"""The workload, and the measurement of a server and its clients on loopback."""

import contextlib
import itertools
import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import psutil

HOST = "127.0.0.1"
SERVER_PORT = 18400
RELAY_PORT = 18401
CLIENT_COUNT = 6
TENSOR_COUNT = 60
TENSOR_SIZE = 666_667
ROUND_COUNT = 4
"""The first round is a warm-up, and the start of the last one ends the measurement."""
TIMEOUT_SECONDS = 600


class Sample(NamedTuple):
    seconds: float
    upload_bytes: int
    download_bytes: int
    cpu_seconds: float
    user_cpu_seconds: float


class Harness:
    """Clients connect to `RELAY_PORT`, which counts the TCP payload to and from `SERVER_PORT`."""

    def __init__(self) -> None:
        self._processes: dict[str, psutil.Popen] = {}
        self._upload_sizes: list[int] = []
        self._download_sizes: list[int] = []
        listener = socket.create_server((HOST, RELAY_PORT))
        threading.Thread(target=self._accept_connections, args=[listener], daemon=True).start()

    def start_process(self, name: str, *command: str) -> None:
        with Path(f"{name}.log").open("ab") as log:
            self._processes[name] = psutil.Popen(
                command,
                env=os.environ | {"HOME": str(Path(name).absolute())},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def start_server(self, *command: str) -> None:
        self.start_process("server", *command)
        self.wait_until(lambda: SERVER_PORT in {port for _, port in self._list_listening_addresses()})

    def wait_until(self, predicate: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not predicate():
            for name, process in self._processes.items():
                if process.poll() is not None or self.count_log_matches("Traceback", name):
                    sys.exit(f"{name} failed:\n{Path(f'{name}.log').read_text()}")
            if time.monotonic() > deadline:
                sys.exit(f"no progress in {TIMEOUT_SECONDS} s:\n{Path('server.log').read_text()}")
            time.sleep(0.1)

    def count_log_matches(self, pattern: str, name: str = "server") -> int:
        return len(re.findall(pattern, Path(f"{name}.log").read_text(errors="replace")))

    def measure_rounds(self, *, start_pattern: str, success_pattern: str) -> None:
        """Print the figures. The patterns match the server's log once in a round that has every update."""
        samples: list[Sample] = []
        resident_sizes = []

        def record_sample() -> bool:
            resident_size, cpu_seconds, user_cpu_seconds = 0, 0.0, 0.0
            for process in self._list_processes("server"):
                with contextlib.suppress(psutil.NoSuchProcess):
                    times = process.cpu_times()
                    user_cpu_seconds += times.user + times.children_user
                    cpu_seconds += times.user + times.children_user + times.system + times.children_system
                    resident_size += process.memory_info().rss
            resident_sizes.append(resident_size)
            if self.count_log_matches(start_pattern) > len(samples):
                sizes = sum(self._upload_sizes), sum(self._download_sizes)
                samples.append(Sample(time.monotonic(), *sizes, cpu_seconds, user_cpu_seconds))
            return len(samples) == ROUND_COUNT

        self.wait_until(record_sample)
        if self.count_log_matches(success_pattern) != ROUND_COUNT - 1:
            sys.exit(f"a round lacks an update:\n{Path('server.log').read_text()}")
        for number, (start, end) in enumerate(itertools.pairwise(samples[1:]), 2):
            total = Sample(*(after - before for before, after in zip(start, end, strict=True)))
            site = Sample(*(value / CLIENT_COUNT for value in total))
            print(
                f"round {number}: {total.seconds:.1f} s; per site: {site.upload_bytes / 1e6:.1f} MB up, "
                f"{site.download_bytes / 1e6:.1f} MB down, {site.cpu_seconds:.2f} s of server CPU "
                f"({site.user_cpu_seconds:.2f} s in user mode)"
            )
        print(f"server peak memory: {max(resident_sizes) / 1e9:.2f} GB", flush=True)

    def kill_processes(self) -> None:
        processes = self._list_processes(*self._processes)
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(processes, timeout=5)

    def _list_processes(self, *names: str) -> list[psutil.Process]:
        roots = [self._processes[name] for name in names if self._processes[name].poll() is None]
        return [process for root in roots for process in (root, *root.children(recursive=True))]

    def _list_listening_addresses(self) -> list[tuple[str, int]]:
        connections = self._processes["server"].net_connections()
        addresses = [item.laddr for item in connections if item.status == psutil.CONN_LISTEN]
        if any(host not in (HOST, f"::ffff:{HOST}") for host, _ in addresses):
            sys.exit(f"the server listens on {addresses}, expected only loopback addresses")
        return addresses

    def _accept_connections(self, listener: socket.socket) -> None:
        while True:
            client, server = listener.accept()[0], socket.create_connection((HOST, SERVER_PORT))
            for arguments in (client, server, self._upload_sizes), (server, client, self._download_sizes):
                threading.Thread(target=_relay_stream, args=arguments, daemon=True).start()


def _relay_stream(source: socket.socket, destination: socket.socket, sizes: list[int]) -> None:
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        while data := source.recv(1 << 18):
            sizes.append(len(data))
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


@contextlib.contextmanager
def open_harness() -> Iterator[Harness]:
    """Change to a temporary directory, which is also the home directory, and kill every process on exit."""
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        os.environ.update(
            HOME=directory,
            TMPDIR=directory,
            PATH=f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
            PYTHONPATH=str(Path(__file__).parents[2]),
            PYTHONUNBUFFERED="1",
            OMP_NUM_THREADS="1",
            no_proxy="*",
        )
        harness = Harness()
        try:
            yield harness
        finally:
            harness.kill_processes()
