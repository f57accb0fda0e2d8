"""Child processes that end with their parent, also if it is killed."""

import contextlib
import gc
import os
import signal
import socket
import threading
import traceback
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple, NoReturn

ChildFunction = Callable[[socket.socket], object]


class Child(NamedTuple):
    pid: int
    """It stays valid until `fork_children` exits, which alone waits for the process."""
    connection: socket.socket


@contextlib.contextmanager
def fork_children(functions: Sequence[ChildFunction]) -> Iterator[list[Child]]:
    """Call each function in a child, with one end of a socket pair, and yield the other ends.

    Enter it before any thread starts. A child ignores SIGINT and SIGTERM, which its parent handles.
    """
    gc.freeze()  # A collection would copy every shared page.
    exit_reader, exit_writer = os.pipe()
    connections, pids = [], []
    try:
        for function in functions:
            connection, child_connection = socket.socketpair()
            if (pid := os.fork()) == 0:
                os.close(exit_writer)
                _run_child(function, child_connection, exit_reader)
            child_connection.close()
            connections.append(connection)
            pids.append(pid)
        yield list(map(Child, pids, connections))
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:
            os.waitpid(pid, 0)
        for connection in connections:
            connection.close()
        os.close(exit_reader)
        os.close(exit_writer)


def _run_child(function: ChildFunction, connection: socket.socket, exit_reader: int) -> NoReturn:
    def exit_with_parent() -> NoReturn:
        os.read(exit_reader, 1)
        os._exit(0)

    try:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, signal.SIG_IGN)
        threading.Thread(target=exit_with_parent).start()
        function(connection)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)
