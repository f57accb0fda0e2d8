"""Records the versions that a site process installs, from its file and not from its own log."""

import os
import time
from pathlib import Path
from typing import Any

from mtfed.simulation.history.events import VersionInstalled, append_event
from mtfed.simulation.processes.control import Control
from mtfed.site.state import read_recomputable_file
from mtfed.site.versions.store import InstalledVersion


def record_installations(control: Control, version_path: Path) -> None:
    """Record `version_path` now, and whenever this process replaces it.

    The first record is that of a process that was killed just after a replacement. If a site wrote the file
    in another way, the checker would report that its requests name versions that it has not installed.
    """
    replace_file = os.replace

    def record_file() -> None:
        if installed := read_recomputable_file(version_path, InstalledVersion):
            event = VersionInstalled(
                client=control.name, time=time.monotonic(), version=installed.known_version
            )
            append_event(control.history_path, event)

    def replace_and_record(source: Any, destination: Any, **options: Any) -> None:
        replace_file(source, destination, **options)
        if os.fspath(destination) == str(version_path):
            record_file()

    record_file()
    os.replace = replace_and_record  # type: ignore[assignment]
