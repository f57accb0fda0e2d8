"""A build in which a replica's writes of blobs hang while its data directory has the file `MARKER_NAME`."""

import time

from mtfed.storage import blobs
from tests.cluster.broken_builds.patching import wrap_attribute

MARKER_NAME = "hanging"


def prepare_fork():
    def wait_for_disk(path):
        while any((directory / MARKER_NAME).exists() for directory in path.parents[:3]):
            time.sleep(0.1)

    for name in ("write_atomically", "synchronize_path"):

        @wrap_attribute(blobs, name)
        def write_after_wait(original, path, *arguments, **options):
            wait_for_disk(path)
            return original(path, *arguments, **options)
