"""Finds a supported etcd executable."""

import functools
import math
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from mtfed.protocol.errors import ConfigurationError

MINIMUM_PATCH_VERSIONS = {(3, 5): 30, (3, 6): 11, (3, 7): 1}
"""By minor version, as in scripts/install_etcd. Before 3.5.28 and 3.6.9 a paused member serves stale reads.
So does the first prerelease of 3.7.0. After 3.7 etcd drops the files that `find_snapshot_index` lists."""
_ADVICE = (
    "Replication needs etcd 3.5 from 3.5.30, 3.6 from 3.6.11, or 3.7 from 3.7.1."
    " Run `make setup` in the mtfed checkout,"
    " or unpack a release of the etcd project. Then put etcd on PATH,"
    " or set MTFED_ETCD to its path."
)


def find_etcd() -> Path | None:
    """Return MTFED_ETCD, the etcd beside the Python interpreter or the one on PATH, in that order.

    Raise `ConfigurationError` if that executable has an unsupported version or does not run.
    """
    name = (
        os.environ.get("MTFED_ETCD")
        or shutil.which("etcd", path=Path(sys.executable).parent)
        or shutil.which("etcd")
    )
    if name is None:
        return None
    executable = Path(name).absolute()
    major, minor, patch = read_version(executable)
    if patch < MINIMUM_PATCH_VERSIONS.get((major, minor), math.inf):
        raise ConfigurationError(f"{_describe_executable(executable)}. {_ADVICE}")
    return executable


def require_etcd() -> Path:
    """Like `find_etcd`, but raise `ConfigurationError` if there is none."""
    executable = find_etcd()
    if executable is None:
        raise ConfigurationError(f"etcd was not found. {_ADVICE}")
    return executable


def check_cluster_version(executable: Path, cluster_version: str) -> None:
    """Raise `ConfigurationError` unless `executable` has the cluster's minor version or the next one."""
    if match := re.match(r"(\d+)\.(\d+)", cluster_version):
        major, minor = map(int, match.groups())
        is_decided = (major, minor) > (3, 0)  # A new cluster reports "not_decided", and then 3.0.
        if is_decided and read_version(executable)[:2] not in ((major, minor), (major, minor + 1)):
            raise create_version_error(executable, match[0])


def create_version_error(executable: Path, cluster_version: str) -> ConfigurationError:
    return ConfigurationError(
        f"{_describe_executable(executable)}, but the cluster's data needs etcd {cluster_version}. Install "
        "that version, and set MTFED_ETCD to its path. The replica's data is unchanged"
    )


def _describe_executable(executable: Path) -> str:
    return f"{executable} is etcd {'.'.join(map(str, read_version(executable)))}"


@functools.cache
def read_version(executable: Path) -> tuple[int, ...]:
    try:
        result = subprocess.run([executable, "--version"], capture_output=True, check=True, env={})
    except (OSError, subprocess.CalledProcessError) as error:
        raise ConfigurationError(f"cannot run {executable}: {error}. {_ADVICE}") from error
    match = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", result.stdout)
    if match is None:
        raise ConfigurationError(f"{executable} does not print an etcd version. {_ADVICE}")
    return tuple(map(int, match.groups()))
