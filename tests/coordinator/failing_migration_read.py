"""A replica whose first read of a migration fails with EIO."""

import errno
import os
from pathlib import Path

from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    failed_paths = set()

    @wrap_attribute(Path, "open")
    def open_file(original, path, *arguments, **options):
        # Only `get_blob` reads without a buffer.
        if path.parent.name == "migration" and options.get("buffering") == 0 and path not in failed_paths:
            failed_paths.add(path)
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original(path, *arguments, **options)
