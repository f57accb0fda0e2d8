"""Sites whose masks are all zeros, so that every sum is still right."""

import numpy as np

from mtfed.masking import envelopes, holder
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    for module in (envelopes, holder):
        wrap_attribute(module, "generate_stream")(
            lambda original, *arguments: np.zeros_like(original(*arguments))
        )
