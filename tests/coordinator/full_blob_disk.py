"""A build in which a replica's writes of blobs fail while its data directory has the file `MARKER_NAME`."""

import errno
import os

from mtfed.protocol.errors import StorageError
from mtfed.storage import blobs
from tests.cluster.broken_builds.patching import wrap_attribute

MARKER_NAME = "full"


def write_unless_full(original, path, *arguments, **options):
    if any((directory / MARKER_NAME).exists() for directory in path.parents[:3]):
        raise StorageError(f"cannot write {path}: {os.strerror(errno.ENOSPC)}")
    return original(path, *arguments, **options)


def prepare_fork():
    wrap_attribute(blobs, "write_atomically")(write_unless_full)
