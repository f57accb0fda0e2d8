"""Runs `mtfed` commands as children of a fork server, and restarts services that exit by themselves."""

import contextlib
import ctypes
import multiprocessing
import os
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psutil

from benchmarks.faults.independent.records import EventLog

_CLONE_NEWNET = 0x40000000
_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload(["benchmarks.faults.independent.preload"])
_PROCESS_LOCK = threading.RLock()
"""Starting a `multiprocessing.Process` polls all others, and a poll is not thread-safe."""


@dataclass(frozen=True)
class Service:
    arguments: Sequence[object]
    log_path: Path
    record_directory: Path | None = None
    """It receives a site's traffic."""
    namespace_path: str | None = None
    breakpoint_directory: Path | None = None
    niceness: int = 0


def wait_until(
    condition: Callable[[], object], timeout_seconds: float, interval_seconds: float = 0.1
) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def _wait_at_breakpoint(directory: Path, name: str, step: str, _round_number: int) -> None:
    """The first process that finds the file `step` blocks until its renamed file is deleted."""
    reached_path = directory / f"reached-{name}"
    with contextlib.suppress(FileNotFoundError):
        (directory / step).rename(reached_path)
        wait_until(lambda: not reached_path.exists(), 10, 0.002)


def _run_child(name: str, service: Service) -> None:
    from benchmarks.faults.independent.traffic import install_recorder
    from mtfed.cli.main import main
    from mtfed.runtime.failpoints import install_hook

    descriptor = os.open(service.log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.dup2(descriptor, 1)
    os.dup2(descriptor, 2)
    os.nice(service.niceness)
    if service.namespace_path:
        with Path(service.namespace_path).open() as file:
            if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), _CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), f"cannot enter {service.namespace_path}")
    if service.record_directory:
        install_recorder(EventLog(service.record_directory, name))
    if service.breakpoint_directory:
        install_hook(partial(_wait_at_breakpoint, service.breakpoint_directory, name))
    sys.argv = ["mtfed", *map(str, service.arguments)]
    main()


def _start_child(name: str, service: Service) -> multiprocessing.Process:
    process = _CONTEXT.Process(target=_run_child, args=(name, service))
    with _PROCESS_LOCK:
        process.start()
    return process


def _get_exit_status(process: multiprocessing.Process) -> int | None:
    with _PROCESS_LOCK:
        return process.exitcode


def send_signal(processes: Iterable[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


class Supervisor:
    """A service manager. It records each command, and each exit that it has not caused."""

    def __init__(self, log: EventLog) -> None:
        self.log = log
        self.services: dict[str, Service] = {}
        self._processes: dict[str, multiprocessing.Process] = {}
        threading.Thread(target=self._restart_services, daemon=True).start()

    def run_command(self, *arguments: object, is_required: bool = True, client: str | None = None) -> bool:
        """Return whether `mtfed` succeeded. If it `is_required`, a failure raises `RuntimeError`.

        With a `client`, the command's traffic is recorded under that name.
        """
        start = time.time()
        with tempfile.NamedTemporaryFile("r") as file:
            process = _start_child(
                client or "command", Service(arguments, Path(file.name), client and self.log.directory)
            )
            if not wait_until(lambda: _get_exit_status(process) is not None, 600):
                process.kill()
            output = " ".join(file.read().split())[-20_000:]
        words, status = list(map(str, arguments)), _get_exit_status(process)
        self.log.append_event("command", start=start, arguments=words[:4], status=status, output=output)
        if is_required and status != 0:
            raise RuntimeError(f"`mtfed {' '.join(words)}` exited with status {status}: {output}")
        return status == 0

    def start_services(self, *names: str) -> None:
        for name in names:
            with _PROCESS_LOCK:
                if name not in self._processes:
                    self._processes[name] = _start_child(name, self.services[name])

    def list_processes(self, *names: str) -> list[psutil.Process]:
        """Return the services' processes, each replica's followed by its descendants."""
        processes = []
        for name in names:
            with contextlib.suppress(psutil.NoSuchProcess, KeyError):
                processes.append(process := psutil.Process(self._processes[name].pid))
                if self.services[name].record_directory is None:
                    processes += process.children(recursive=True)
        return processes

    def kill_services(self, *names: str) -> None:
        with _PROCESS_LOCK:
            processes = self.list_processes(*names)
            for name in names:
                self._processes.pop(name, None)
        send_signal(processes, signal.SIGKILL)
        psutil.wait_procs(processes, timeout=10)

    def _restart_services(self) -> None:
        while True:
            time.sleep(1)
            with _PROCESS_LOCK:
                for name, process in list(self._processes.items()):
                    if process.exitcode is not None:
                        output = self.services[name].log_path.read_text(errors="replace")[-600:]
                        self.log.append_event("exit", name=name, status=process.exitcode, output=output)
                        self._processes[name] = _start_child(name, self.services[name])

    def record_tracebacks(self) -> None:
        for name, service in self.services.items():
            if service.log_path.exists():
                _, separator, text = service.log_path.read_text(errors="replace").partition("Traceback")
                if separator:
                    self.log.append_event("traceback", name=name, output=text[:3000])
