"""Sites whose masks are all zeros, so that every sum is still right."""

import numpy as np

from mtfed.masking.shares import StreamGenerator
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(StreamGenerator, "generate_stream")
    def generate_stream(original, *arguments):
        return np.zeros_like(original(*arguments))
