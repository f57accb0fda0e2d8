"""Sites whose masks are all zeros, so that every sum is still right."""

from mtfed.masking.shares import StreamGenerator
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(StreamGenerator, "write_stream")
    def write_stream(original, generator, nonce, zeros, output):
        output[: len(zeros)] = zeros
