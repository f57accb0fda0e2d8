"""A build in which each flush of a blob takes 8 s while the data directory has the file `MARKER_NAME`."""

import time

from mtfed.storage import blobs
from tests.cluster.broken_builds.patching import wrap_attribute

MARKER_NAME = "slow"
FLUSH_SECONDS = 8


def prepare_fork():
    def delay_function(name, flush_count):
        @wrap_attribute(blobs, name)
        def write_after_delay(original, path, *arguments, **options):
            deadline = time.monotonic() + flush_count * FLUSH_SECONDS
            markers = [directory / MARKER_NAME for directory in path.parents[:3]]
            while time.monotonic() < deadline and any(marker.exists() for marker in markers):
                time.sleep(0.1)
            return original(path, *arguments, **options)

    delay_function("synchronize_path", 1)
    delay_function("write_atomically", 2)  # It flushes the file and its directory.
