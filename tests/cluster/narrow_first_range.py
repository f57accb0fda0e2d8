"""A replica build whose first range is too narrow, so that the first round overflows."""

from mtfed.updates import codes
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(codes, "compute_initial_rms")
    def compute_initial_rms(original, *arguments):
        return original(*arguments) / 1000
