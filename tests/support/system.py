"""Inspecting processes, limiting memory, mounting file systems and corrupting files."""

import contextlib
import resource
import subprocess
import sys

import psutil
import pytest


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def limit_memory_growth(size):
    """Let this process's address space grow by at most `size` bytes. macOS does not enforce the limit."""
    if sys.platform == "linux":
        limit = psutil.Process().memory_info().vms + size
        resource.setrlimit(resource.RLIMIT_AS, (limit, limit))


def corrupt_file(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


@contextlib.contextmanager
def mount_file_system(directory, *arguments):
    if subprocess.run(["mount", *arguments, directory], check=False).returncode:
        pytest.skip("a mount needs Linux and CAP_SYS_ADMIN")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
