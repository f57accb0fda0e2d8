"""A privacy budget without a `round_count` lasts exactly one cycle."""

import numpy as np
import pytest

from mtfed.learning.label_scale import FREQUENCIES, record_label_scale
from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.learning import TaskState
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.site.privacy_ledger import LedgerFile, PrivacyLedger
from tests.learning.linear_sites import (
    BINARY,
    compute_skill,
    create_federation,
    create_rows,
    define_outcome,
    finish_cycle,
    split_subjects,
)

POLICY = Policy(privacy_budget=PrivacyBudget(epsilon=3))
LABELS = {
    "death": define_outcome(-2, 0),
    "noise": lambda values, generator: generator.random(len(values)) < 0.2,
}


def get_spent_epsilon(federation, site_id):
    return federation._trainers[site_id].data.ledger.get_status().spent_epsilon


def test_heads_are_finished_and_tested_despite_refused_rounds_and_absences(tmp_path):
    datasets = [create_rows(500, LABELS, seed=seed) for seed in range(6)]
    federation = create_federation(tmp_path, dict.fromkeys(LABELS, BINARY), datasets, POLICY)
    for index in range(6):
        federation.run_round(absent_sites={f"site-{index:02}"})
        if index % 3 == 0:
            with pytest.raises(RoundRefusedError, match="2 of 6 sites delivered"):
                federation.run_round(absent_sites=list(federation.label_counts)[:4])
    finish_cycle(federation)
    assert [head.state for head in federation.manifest.heads.values()] == ["converged", "no_evidence"]
    assert compute_skill(federation, "death", create_rows(4000, LABELS, seed=99)) > 0.07
    assert all(2.95 < get_spent_epsilon(federation, site_id) <= 3 for site_id in federation.label_counts)


def test_one_site_with_a_budget_takes_part_in_the_whole_cycle_of_the_others(tmp_path):
    datasets = [create_rows(500, LABELS, seed=seed) for seed in range(3)]
    federation = create_federation(tmp_path, {"death": BINARY}, datasets)
    federation.set_dataset("site-00", split_subjects(datasets[0], POLICY), POLICY)
    finish_cycle(federation)
    assert "site-00" in federation.manifest.heads["death"].site_weights
    assert 2.95 < get_spent_epsilon(federation, "site-00") <= 3


@pytest.mark.parametrize(("budget_share", "expected_count"), [(1.0, 11), (0.0, 100)])
def test_no_share_that_a_coordinator_asks_for_exceeds_the_budget(budget_share, expected_count):
    ledger, update_count = PrivacyLedger(POLICY.privacy_budget, secret_seed=bytes(32)), 0
    ledger.release_counts({"death": 100})
    while ledger.count_remaining_rounds():
        ledger.release_sums(np.zeros(1), ledger.compute_round_cost(budget_share))
        update_count += 1
    assert update_count == expected_count and 2.98 < ledger.get_status().spent_epsilon <= 3


def test_counts_that_were_released_under_the_former_default_are_not_charged_again():
    file = LedgerFile()
    counts = [
        PrivacyLedger(budget, secret_seed=bytes(32), file=file).release_counts({"death": 100})
        for budget in (PrivacyBudget(epsilon=3, round_count=10), POLICY.privacy_budget)
    ]
    assert counts[0] == counts[1] and file.record.spent_cost == POLICY.privacy_budget.count_cost


def measure_label_scale(labels, generator, noise_scale=50):
    values = np.exp(1j * np.outer(labels, FREQUENCIES)).sum(0).view(np.float64)
    sums = np.append(len(labels), values)
    return record_label_scale(TaskState(), generator.normal(sums, noise_scale), noise_scale)


def test_one_noisy_sum_shows_the_scale_of_any_normal_label():
    generator, ratios = np.random.default_rng(0), []
    for _ in range(200):
        mean, deviation = generator.uniform(-15, 15), 10 ** generator.uniform(-2, 0.5)
        state = measure_label_scale(generator.normal(mean, deviation, 1200), generator)
        assert abs(state.label_mean - mean) < deviation / 2
        ratios.append(state.label_deviation / deviation)
    assert min(ratios) > 0.6 and np.quantile(ratios, 0.98) < 2


def test_a_label_that_is_mostly_zero_is_not_taken_for_a_narrow_one():
    generator = np.random.default_rng(0)
    for fraction in (0.02, 0.1, 0.3, 0.5):
        labels = generator.exponential(3, 1200) * (generator.random(1200) < fraction)
        assert measure_label_scale(labels, generator).label_unit == 1
