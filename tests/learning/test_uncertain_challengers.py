"""Challengers of federations that have few validation subjects, or none."""

import dataclasses
import math

import pytest

from mtfed.learning.stacking import ROUND_COUNT
from mtfed.site.configuration import Policy, PrivacyBudget
from tests.aggregation.directives import convert_to_release_state
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    define_outcome,
    define_value,
    finish_cycle,
    split_subjects,
)
from tests.learning.test_later_cycles import run_challenger


def retrain_model(federation):
    federation.retraining_count += 1
    return run_challenger(federation)


def test_sites_with_a_budget_compare_the_models_without_validation_subjects(tmp_path):
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=60))
    datasets = [create_rows(1500, {"days": define_value(0)}, seed=seed) for seed in range(3)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets, policy)
    finish_cycle(federation)
    federation.model = dataclasses.replace(
        federation.model, heads={"days": 0 * federation.model.heads["days"]}
    )
    gain = retrain_model(federation).gains["days"]
    assert gain.value > 3 * gain.standard_error


@pytest.mark.parametrize(("epsilons", "expected"), [((8, 2), "discarded"), ((2, 8), "promoted")])
def test_the_model_of_the_larger_budgets_is_served(tmp_path, epsilons, expected):
    first, second = (Policy(privacy_budget=PrivacyBudget(epsilon=epsilon)) for epsilon in epsilons)
    datasets = [create_rows(400, {"a": define_outcome(-1, 0)}, seed=seed) for seed in range(3)]
    federation = create_federation(tmp_path, {"a": BINARY}, datasets, first)
    finish_cycle(federation)
    for index, rows in enumerate(datasets):
        federation.set_dataset(f"site-{index:02}", split_subjects(rows, second), second)
    assert retrain_model(federation).outcome == expected


@pytest.mark.parametrize(("has_evidence", "expected"), [(True, "promoted"), (False, "discarded")])
def test_a_constant_with_an_unknown_gain_replaces_no_head(tmp_path, monkeypatch, has_evidence, expected):
    labels = {"days": define_value(0)}
    datasets = [create_rows(100, labels, seed=seed) for seed in range(3)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    finish_cycle(federation)
    if not has_evidence:
        monkeypatch.setattr("mtfed.learning.stacking.MINIMUM_EVIDENCE", math.inf)
    cycle = retrain_model(federation)
    assert (cycle.gains["days"].standard_error, cycle.outcome) == (1, expected)
    assert compute_skill(federation, "days", create_rows(2000, labels, seed=100)) > 0.4


def test_the_challenger_of_a_cycle_that_an_upgrade_has_interrupted_is_expected_to_gain(tmp_path):
    labels = {f"outcome_{index}": define_outcome(-1, index) for index in range(3)}
    datasets = [create_rows(400, labels, seed=seed) for seed in range(3)]
    federation = create_federation(tmp_path, dict.fromkeys(labels, BINARY), datasets)
    for _ in range(8):
        federation.run_round()
    federation.manifest = convert_to_release_state(federation.manifest)
    cycle = run_challenger(federation)
    assert (cycle.changed_tasks, cycle.outcome) == (tuple(labels), "promoted")


def test_an_absence_from_the_last_finishing_round_does_not_lower_the_models_precision(tmp_path):
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=60))
    datasets = [create_rows(400, {"a": define_outcome(-1, 0)}, seed=seed) for seed in range(3)]
    federation = create_federation(tmp_path, {"a": BINARY}, datasets, policy)
    while not (before := federation.state.get_finishing("a")) or before.round_count < ROUND_COUNT - 1:
        federation.run_round()
    federation.run_round(absent_sites={"site-00"})
    after = federation.state.get_finishing("a")
    assert after.is_complete and after.subject_weight_sum == pytest.approx(before.subject_weight_sum)
