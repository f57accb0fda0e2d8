"""A task that is removed and added again."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from mtfed.learning.state import read_state
from tests.learning.linear_sites import finish_cycle
from tests.learning.test_stability import TASKS, compute_lowest_r2, create_validating_sites


def test_a_task_that_was_removed_while_a_diverged_model_was_replaced_gets_a_new_head(tmp_path):
    federation, generator = create_validating_sites(tmp_path), np.random.default_rng(0)
    for _ in range(4):
        settings = federation.run_round().settings
    model = federation.model
    heads = {task: generator.normal(0, 100, len(head)).astype("f4") for task, head in model.heads.items()}
    encoder = model.encoder + generator.normal(0, 3, len(model.encoder)).astype(np.float32)
    federation.model = dataclasses.replace(model, encoder=encoder, heads=heads, training_heads=heads)
    finish_cycle(federation)
    federation.apply_settings(replace(settings, tasks=dict(list(TASKS.items())[2:])))
    federation.retraining_count += 1
    finish_cycle(federation)
    assert read_state(federation.manifest).cycle.outcome == "promoted"
    federation.apply_settings(settings)
    assert not federation.model.heads.keys() & list(TASKS)[:2]
    finish_cycle(federation)
    assert compute_lowest_r2(federation) > 0.75
