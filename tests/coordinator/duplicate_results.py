"""A build in which each hedged call has more results than it requires, as if two peers answered at once."""

from mtfed.coordinator.cluster.peers import Peers
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(Peers, "call_hedged")
    async def call_hedged(original, *arguments, **options):
        return 2 * await original(*arguments, **options)
