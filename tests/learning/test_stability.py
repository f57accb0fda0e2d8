"""No split into sites and no learning rate makes training diverge."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from tests.learning.linear_sites import (
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    define_value,
    finish_cycle,
)

pytestmark = pytest.mark.usefixtures("single_threaded_torch")

LABELS = {f"value-{index}": define_value(index) for index in range(6)}
TASKS = dict.fromkeys(LABELS, REGRESSION)
HOLDOUT = create_rows(3000, LABELS, seed=1000)


def create_sites(directory, site_count, subject_count):
    return create_federation(
        directory, TASKS, [create_rows(subject_count, LABELS, seed=seed) for seed in range(site_count)]
    )


def compute_lowest_r2(federation):
    return min(compute_skill(federation, task, HOLDOUT) for task in TASKS)


def test_every_version_of_six_regression_tasks_at_small_sites_beats_a_constant(tmp_path):
    federation, scores = create_sites(tmp_path, 20, 200), []
    while not federation.run_round().learning_state.cycle.has_ended:
        scores.append(compute_lowest_r2(federation))
    assert min(scores[1:]) > 0.5 and scores[-1] > 0.77


@pytest.mark.parametrize(
    ("table", "key", "value"),
    [("training", "learning_rate", 0.4), ("aggregation", "learning_rate", 100)],
)
def test_a_federation_recovers_from_a_cycle_at_a_hundred_times_the_rate(tmp_path, table, key, value):
    federation = create_sites(tmp_path, 3, 1000)
    settings = federation.run_round().settings
    federation.apply_settings(replace(settings, **{table: replace(getattr(settings, table), **{key: value})}))
    finish_cycle(federation)
    federation.apply_settings(settings)
    federation.retraining_count += 1
    finish_cycle(federation)
    assert compute_lowest_r2(federation) > 0.75


def test_heads_that_are_a_hundred_times_too_large_recover_within_a_cycle(tmp_path):
    federation = create_sites(tmp_path, 3, 1000)
    for _ in range(4):
        federation.run_round()
    model = federation.model
    heads = {task: np.float32(100) * head for task, head in model.heads.items()}
    federation.model = dataclasses.replace(model, heads=heads)
    finish_cycle(federation)
    assert compute_lowest_r2(federation) > 0.75
