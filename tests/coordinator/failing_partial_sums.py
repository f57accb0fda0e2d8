"""Replicas that refuse their peers' requests for partial sums in the first rounds."""

from mtfed.coordinator.rounds.collection import UpdateCollector
from mtfed.protocol.errors import UnavailableError
from tests.cluster.broken_builds.patching import wrap_attribute

LAST_FAILING_ROUND = 3


def prepare_fork():
    @wrap_attribute(UpdateCollector, "summarize_updates")
    async def summarize_updates(original, collector, request):
        if request.round_number <= LAST_FAILING_ROUND:
            raise UnavailableError("no partial sum in this round")
        return await original(collector, request)
