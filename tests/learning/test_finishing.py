"""A cycle ends with rounds that keep the encoder, and fit each head to subjects that it did not train on."""

import numpy as np
import pytest

from mtfed.codec import hash_head
from mtfed.learning import linear_path
from mtfed.learning.directive import get_directive
from mtfed.learning.stacking import ROUND_COUNT
from mtfed.site.configuration import Policy, PrivacyBudget
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    define_outcome,
    define_value,
    finish_cycle,
    predict_means,
)

LABELS = {"days": define_value(0), "noise": lambda values, generator: generator.random(len(values)) < 0.3}
TASKS = {"days": REGRESSION, "noise": BINARY}
HOLDOUT = create_rows(3000, LABELS, seed=1000)


def run_training_rounds(federation):
    while get_directive(federation.open_round()).trains_encoder:
        federation.run_round()


def test_a_head_without_a_signal_says_so_and_predicts_its_mean(tmp_path):
    """One such head in 20 has evidence by chance."""
    noise_tasks = [f"noise_{index}" for index in range(16)]
    labels = {"days": LABELS["days"]} | dict.fromkeys(noise_tasks, LABELS["noise"])
    datasets, holdout = (
        [create_rows(200, labels, seed=seed) for seed in range(5)],
        create_rows(3000, labels, seed=9),
    )
    federation = create_federation(tmp_path, dict.fromkeys(labels, BINARY) | {"days": REGRESSION}, datasets)
    run_training_rounds(federation)
    encoder = federation.model.encoder
    assert np.mean([compute_skill(federation, task, holdout) for task in noise_tasks]) < 0
    finish_cycle(federation)
    assert federation.manifest.answers and federation.model.encoder is encoder
    assert federation.manifest.heads["days"].state == "converged"
    assert compute_skill(federation, "days", holdout) > 0.78
    tasks = [task for task, head in federation.manifest.heads.items() if head.state == "no_evidence"]
    assert len(tasks) >= 0.75 * len(noise_tasks)
    for task in tasks:
        expected = np.mean([dataset.labels[task] for dataset in datasets])
        risks = predict_means(federation, task, holdout)
        assert np.ptp(risks) == 0 and risks[0] == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize(("missed_round_count", "state"), [(3, "converged"), (2 * ROUND_COUNT, "stale")])
def test_a_head_is_finished_only_by_rounds_with_its_quorum(tmp_path, missed_round_count, state):
    labels = {"days": LABELS["days"], "rare": define_outcome(-1, 1)}
    datasets = [
        create_rows(150, labels if seed < 7 else {"days": labels["days"]}, seed=seed) for seed in range(9)
    ]
    federation = create_federation(tmp_path, {"days": REGRESSION, "rare": BINARY}, datasets)
    run_training_rounds(federation)
    federation.run_round()

    def get_rare_head():
        return hash_head(federation.definition.layout, federation.model, "rare"), federation.state.tasks[
            "rare"
        ]

    head = get_rare_head()
    for _ in range(missed_round_count):
        assert federation.run_round(absent_sites={"site-00", "site-01", "site-02"}).heads["rare"].is_stale
        assert get_rare_head() == head
    finish_cycle(federation)
    days, rare = federation.manifest.heads.values()
    assert days.is_converged and days.mismatches == (
        "sites",
    )  # It was finished without a third of its sites.
    assert rare.state == state
    assert (get_rare_head() == head) == (state == "stale")


def test_sites_with_a_privacy_budget_pay_for_each_finishing_round(tmp_path):
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=25))
    datasets = [create_rows(1500, LABELS, seed=seed) for seed in range(5)]
    federation = create_federation(tmp_path, TASKS, datasets, policy)
    run_training_rounds(federation)
    ledger = federation._trainers["site-00"].data.ledger
    remaining_count = ledger.count_remaining_rounds()
    finish_cycle(federation)
    assert ledger.count_remaining_rounds() == remaining_count - ROUND_COUNT
    assert [head.state for head in federation.manifest.heads.values()] == ["converged", "no_evidence"]
    assert compute_skill(federation, "days", HOLDOUT) > 0.7
    assert compute_skill(federation, "noise", HOLDOUT) > -0.005


def test_a_task_with_many_events_sends_no_sums_for_a_linear_path(tmp_path, monkeypatch):
    monkeypatch.setattr(linear_path, "_SMALL_FEDERATION_EVENT_COUNT", 0)
    labels = {"days": LABELS["days"], "rare": define_outcome(-3, 0)}
    datasets = [create_rows(2000, labels, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION, "rare": BINARY}, datasets)
    finish_cycle(federation)
    assert list(federation.model.linear_paths) == ["rare"]
    assert compute_skill(federation, "days", HOLDOUT) > 0.78
