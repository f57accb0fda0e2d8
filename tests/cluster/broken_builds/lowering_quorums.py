"""A replica that updates a head from any two sites. The key holders would not release a single one."""

from msgspec.structs import replace

from mtfed.aggregation import planning
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(planning, "compute_quorums")
    def compute_quorums(original, *arguments):
        quorums = original(*arguments)
        return replace(quorums, heads=dict.fromkeys(quorums.heads, 2))
