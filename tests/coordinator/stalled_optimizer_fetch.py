"""A replica module. No fetch of a recent optimizer state ever ends, as on a slow link."""

from mtfed.coordinator.blobs.repair import BlobRepair
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(BlobRepair, "repair_optimizer_state")
    async def repair_optimizer_state(original, repair):
        pass
