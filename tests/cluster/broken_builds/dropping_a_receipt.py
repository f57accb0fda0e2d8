"""A replica that leaves an acknowledged update out of the sealed set."""

from mtfed.coordinator.cluster.view import ClusterView
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(ClusterView, "get_sorted_receipts")
    def get_sorted_receipts(original, view):
        return original(view)[view.round.round_number == 4 :]
