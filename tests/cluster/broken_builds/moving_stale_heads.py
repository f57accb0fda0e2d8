"""A replica that marks a head stale, but moves it slightly."""

import numpy as np

from mtfed.codec import get_head
from mtfed.learning import training_phase
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    parent_heads = {}

    @wrap_attribute(training_phase, "update_heads")
    def update_heads(original, layout, plan, parent, *arguments):
        parent_heads.update({name: get_head(layout, parent, name) for name in plan.settings.tasks})
        return original(layout, plan, parent, *arguments)

    @wrap_attribute(training_phase, "encode_step")
    def encode_step(original, layout, *, heads, training_heads, **options):
        moved_heads = {task: head + np.float32(1e-6) for task, head in parent_heads.items()}
        return original(
            layout, heads=moved_heads | heads, training_heads=moved_heads | training_heads, **options
        )
