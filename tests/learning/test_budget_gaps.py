"""What a federation does without privacy budgets, and lacks with them. Unmarked cases are controls."""

import dataclasses

import numpy as np
import pytest

from mtfed.protocol.learning import CycleReason
from mtfed.site.configuration import Policy, PrivacyBudget
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    create_federation,
    create_rows,
    define_outcome,
    define_value,
    finish_cycle,
    split_subjects,
)
from tests.learning.test_pooled_fixed_point import compute_mean_ratio
from tests.support.open_bugs import create_open_case


@pytest.mark.parametrize(
    "epsilon", [None, create_open_case(8, reason="a site with a budget reports no drift")]
)
def test_labels_that_shift_at_every_site_start_a_cycle(tmp_path, epsilon):
    policy = Policy(privacy_budget=epsilon and PrivacyBudget(epsilon=epsilon, round_count=100))
    datasets = [create_rows(1000, {"days": define_value(0)}, seed=seed) for seed in range(5)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets, policy)
    finish_cycle(federation)
    federation.run_round()
    for index, rows in enumerate(datasets):
        shifted_rows = dataclasses.replace(rows, labels={"days": rows.labels["days"] + np.float32(2)})
        federation.set_dataset(f"site-{index:02}", split_subjects(shifted_rows, policy), policy)
    for _ in range(4):
        federation.run_round()
    assert federation.state.cycle.reason is CycleReason.SHIFT


@pytest.mark.parametrize("epsilon", [None, 1])
def test_an_unmarked_head_has_about_the_observed_mean_risk(tmp_path, epsilon):
    policy = Policy(privacy_budget=epsilon and PrivacyBudget(epsilon=epsilon))
    outcomes = {f"outcome_{index}": define_outcome(-3, index) for index in range(6)}
    datasets = [create_rows(400, outcomes, seed=seed) for seed in range(6)]
    federation = create_federation(tmp_path, dict.fromkeys(outcomes, BINARY), datasets, policy)
    finish_cycle(federation)
    tasks = [task for task, head in federation.manifest.heads.items() if head.state != "stale"]
    ratios = [compute_mean_ratio(federation, task, datasets) for task in tasks]
    assert all(2 / 3 < ratio < 1.5 for ratio in ratios), ratios
