"""Correct sites do not withhold a task, and a withholding does not block the evidence that would end it."""

import numpy as np
import pytest
from scipy.special import expit, softmax

from benchmarks.wrong_labels import invert_labels
from mtfed.protocol.learning import TaskSettings
from mtfed.site.configuration import Policy, PrivacyBudget
from tests.learning import linear_sites
from tests.learning.linear_sites import BINARY, REGRESSION, create_federation, create_rows, split_subjects
from tests.learning.test_wrong_labels import run_rounds

REGRESSION_LABELS = {"days": linear_sites.define_value(0), "cost": linear_sites.define_value(1)}


def define_risk(intercept, slope):
    return lambda values, generator: generator.random(len(values)) < expit(intercept + slope * values[:, 0])


def create_regression_sites(site_count, *, inverted_count, subject_count=300):
    datasets = [create_rows(subject_count, REGRESSION_LABELS, seed=seed) for seed in range(site_count)]
    for dataset in datasets[:inverted_count]:
        dataset.labels["days"] *= -1
    return datasets


def list_trainers(federation, round_count):
    """Return the number of sites that each round has applied to the head."""
    return [len(federation.run_round().heads["days"].site_weights) for _ in range(round_count)]


@pytest.mark.parametrize(
    ("referral_count", "intercepts", "slope"),
    [(3, (1.1, -2.2), 1.5), (1, (3.2, -3.2), 1.5), (2, (0.9, -1.7), 0.2)],
    ids=["70% against 17%", "91% against 9%", "a weak signal"],
)
def test_referral_hospitals_never_withhold(tmp_path, referral_count, intercepts, slope):
    datasets = [
        create_rows(600, {"death": define_risk(intercepts[seed >= referral_count], slope)}, seed=seed)
        for seed in range(7)
    ]
    federation = create_federation(tmp_path, {"death": BINARY}, datasets)
    assert run_rounds(federation, 8) == set()
    assert len(federation.manifest.heads["death"].site_weights) == 7


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="its counts are those of an inverted site")
def test_a_correct_site_with_the_mirrored_prevalence_and_no_signal_does_not_withhold(tmp_path):
    intercepts = [3.0, -3.0, -3.0, -3.0]
    datasets = [
        create_rows(400, {"death": define_risk(intercept, 0.2)}, seed=seed)
        for seed, intercept in enumerate(intercepts)
    ]
    assert run_rounds(create_federation(tmp_path, {"death": BINARY}, datasets), 4) == set()


def test_specialty_sites_with_a_dominant_class_never_withhold(tmp_path):
    def define_classes(dominant_index):
        def draw_labels(values, generator):
            logits = 0.2 * values[:, :4] + 3.5 * (np.arange(4) == dominant_index)
            return (generator.random((len(values), 1)) > softmax(logits, axis=1).cumsum(1)).sum(1)

        return draw_labels

    datasets = [create_rows(600, {"cause": define_classes(seed % 4)}, seed=seed) for seed in range(8)]
    tasks = {"cause": TaskSettings(type="multiclass", classes=("a", "b", "c", "d"))}
    federation = create_federation(tmp_path, tasks, datasets)
    assert run_rounds(federation, 8) == set()
    assert not federation.manifest.heads["cause"].is_stale


def test_sites_whose_withholding_removes_the_quorum_are_tested_anew_once_in_each_cycle(tmp_path):
    datasets = create_regression_sites(5, inverted_count=2)
    datasets[2:] = [create_rows(900, REGRESSION_LABELS, seed=seed) for seed in range(2, 5)]
    federation = create_federation(tmp_path, dict.fromkeys(REGRESSION_LABELS, REGRESSION), datasets)
    assert list_trainers(federation, 9) == [5, 5, 5, 0, 5, 5, 0, 0, 0]
    linear_sites.finish_cycle(federation)
    assert list_trainers(federation, 2) == [0, 0] and federation.state.cycle.has_ended
    federation.retraining_count += 1
    assert 5 in list_trainers(federation, 4)


def test_a_restart_between_two_votes_does_not_end_a_withholding(tmp_path):
    datasets = create_regression_sites(5, inverted_count=1)
    federation = create_federation(tmp_path, dict.fromkeys(REGRESSION_LABELS, REGRESSION), datasets)
    assert list_trainers(federation, 7)[3:] == [4] * 4
    site = split_subjects(datasets[0])
    federation.set_dataset("site-00", site)
    assert list_trainers(federation, 2) == [4, 4]
    federation.set_dataset("site-00", invert_labels(site, "days", is_binary=False))
    assert list_trainers(federation, 2)[-1] == 5


def test_a_site_with_a_budget_gathers_evidence_while_it_withholds_its_only_task(tmp_path):
    datasets = create_regression_sites(5, inverted_count=1, subject_count=1000)
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=40))
    federation.set_dataset("site-00", split_subjects(datasets[0], policy), policy)
    assert run_rounds(federation, 6) == {("site-00", "days")}
    federation._trainers["site-00"].label_checker.dataset.labels["days"] *= -1
    assert list_trainers(federation, 6)[-1] == 5
