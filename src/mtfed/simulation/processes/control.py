"""The files and the socket through which the simulator controls a child process."""

import contextlib
import enum
import os
import socket
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from mtfed.protocol.base import Struct, decode, encode
from mtfed.runtime.failpoints import Failpoint, install_hook
from mtfed.simulation.history.events import StepReached, append_event

EMULATED_BATCH_SECONDS = 2.0
_LEADER_STEPS = (Failpoint.OPEN_PLAN_DURABLE, Failpoint.SEAL_DECIDED, Failpoint.COMMIT_AGGREGATED)
_TIMED_STEPS = (
    Failpoint.OPEN_WRITTEN,
    Failpoint.SEAL_WRITTEN,
    Failpoint.COMMIT_WRITTEN,
    Failpoint.SITE_TRAINED,
    Failpoint.SITE_VERSION_STORED,
)


class SimulatorStep(enum.StrEnum):
    """Steps that the simulator's own code reports from inside a process."""

    FIRST_POLL = "wire.first_poll"
    RECEIPT_ARRIVED = "wire.receipt_arrived"
    SWITCH_APPLIED = "switch.applied"
    """One of the `Switches` has affected an operation."""


class Switches(Struct, frozen=True, kw_only=True):
    """The faults that are emulated inside a process. They persist across its restarts."""

    blocked_ports: frozenset[int] = frozenset()
    clock_offset_seconds: float = 0.0
    is_disk_full: bool = False
    flush_delay_seconds: float = 0.0


class Arrival(Struct, frozen=True, kw_only=True):
    """A process has reached an armed step, and blocks until the simulator answers."""

    name: str
    is_site: bool
    step: str
    round_number: int


class Control(Struct, frozen=True, kw_only=True):
    """One process's end of the control channel."""

    name: str
    is_site: bool
    directory: str
    """The process's own log, history and switches."""
    shared_directory: str
    """Holds the simulator's socket and one empty file for each armed step."""

    @property
    def log_path(self) -> Path:
        return Path(self.directory, "process.log")

    @property
    def history_path(self) -> Path:
        return Path(self.directory, "history.jsonl")

    @property
    def flush_journal_path(self) -> Path:
        return Path(self.directory, "flushes.jsonl")

    @property
    def markers_path(self) -> Path:
        return Path(self.directory, "markers.msgpack")

    def read_switches(self) -> Switches:
        """Each reading of the clock calls it, so the usual case costs only one system call."""
        if not os.access(path := f"{self.directory}/switches.msgpack", os.F_OK):
            return Switches()
        return decode(Path(path).read_bytes(), Switches)

    def update_switches(self, **changes: object) -> None:
        temporary_path = Path(self.directory, "switches.tmp")
        temporary_path.write_bytes(encode(msgspec.structs.replace(self.read_switches(), **changes)))
        temporary_path.replace(temporary_path.with_suffix(".msgpack"))

    def report_step(self, step: str, round_number: int) -> bool:
        """Block while the simulator holds this process at `step`. Return whether it is to fail the step."""
        if not os.access(f"{self.shared_directory}/{step}", os.F_OK):
            return False
        arrival = Arrival(name=self.name, is_site=self.is_site, step=step, round_number=round_number)
        while True:
            # macOS refuses a connection while the listener's backlog is full.
            with contextlib.suppress(ConnectionRefusedError), socket.socket(socket.AF_UNIX) as connection:
                connection.connect(str(get_socket_path(Path(self.shared_directory))))
                connection.sendall(msgspec.json.encode(arrival) + b"\n")
                return bool(connection.recv(1))
            time.sleep(0.05)


def get_socket_path(shared_directory: Path) -> Path:
    return shared_directory / "socket"


def get_leader_path(shared_directory: Path) -> Path:
    """The file that names the replica that last opened, sealed or committed a round."""
    return shared_directory / "leader"


def emulate_clock(control: Control) -> None:
    get_real_time = time.time

    def get_skewed_time() -> float:
        offset_seconds = control.read_switches().clock_offset_seconds
        if offset_seconds:
            control.report_step(SimulatorStep.SWITCH_APPLIED, 0)
        return get_real_time() + offset_seconds

    time.time = get_skewed_time
    time.time_ns = lambda: int(1e9 * get_skewed_time())


def emulate_training(seconds: float, report_progress: Callable[[], None]) -> None:
    """Block for `seconds`, and report progress as a trainer does after each batch."""
    end_time = time.monotonic() + seconds
    while (remaining_seconds := end_time - time.monotonic()) > 0:
        time.sleep(min(remaining_seconds, EMULATED_BATCH_SECONDS))
        report_progress()


def record_steps(
    control: Control, *, training_seconds: float = 0.0, report_progress: Callable[[], None] = lambda: None
) -> None:
    """Log and report the protocol steps of this process. Training is extended to `training_seconds`."""
    leader_path = get_leader_path(Path(control.shared_directory))
    training_end = 0.0

    def handle_step(step: Failpoint, round_number: int) -> None:
        nonlocal training_end
        if step == Failpoint.SITE_ASSIGNED:
            training_end = time.monotonic() + training_seconds
        elif step == Failpoint.SITE_TRAINED:
            emulate_training(training_end - time.monotonic(), report_progress)
        elif step in _LEADER_STEPS:
            temporary_path = leader_path.with_suffix(f".{os.getpid()}")
            temporary_path.write_text(control.name)
            temporary_path.replace(leader_path)
        if step in _TIMED_STEPS:
            event = StepReached(
                client=control.name, time=time.monotonic(), step=step, round_number=round_number
            )
            append_event(control.history_path, event)
        control.report_step(step, round_number)

    install_hook(handle_step)
