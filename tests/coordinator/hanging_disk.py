"""A build in which a replica's writes of blobs hang while its data directory has the file `MARKER_NAME`."""

import time

from mtfed.storage.blobs import BlobStore
from tests.cluster.broken_builds.patching import wrap_attribute

MARKER_NAME = "hanging"


def prepare_fork():
    @wrap_attribute(BlobStore, "put_blob")
    def put_blob(original, store, key, data):
        while (store.temporary_directory.parents[1] / MARKER_NAME).exists():
            time.sleep(0.1)
        original(store, key, data)
