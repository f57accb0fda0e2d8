"""A build in which a replica cannot record a peer's drain while it has the file `MARKER_NAME`."""

from mtfed.storage.etcd import drain_markers
from tests.cluster.broken_builds.patching import wrap_attribute
from tests.coordinator.full_blob_disk import write_unless_full


def prepare_fork():
    wrap_attribute(drain_markers, "write_atomically")(write_unless_full)
