"""A replica build whose first range is too narrow, so that the first round's sum wraps."""

from mtfed.updates import ranges
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(ranges, "compute_delta_limit")
    def compute_delta_limit(original, *arguments):
        return original(*arguments) / 10_000
