"""A site's `LabelChecker` on drawn tables, with the noise of its real ledger."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import numpy as np
import pytest
from scipy.special import expit
from scipy.stats import norm

from mtfed.protocol.label_checks import LabelCheck, LabelReference
from mtfed.protocol.learning import TaskSettings
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.site.privacy_ledger import PrivacyLedger
from mtfed.site.rounds import label_check
from mtfed.tasks.label_evidence import (
    FALSE_ALARM_PROBABILITY,
    LabelEvidence,
    NoisyCounts,
    compute_critical_value,
)
from mtfed.tasks.statistics import NOISE_RATIO

TASKS = ("death", "sepsis", "readmission")
MEDIAN_LOG_ODDS = -1.8


class SimulatedSite:
    """In place of a dataset it has `tables`, the counts that the current head gives for each task."""

    def __init__(self, index, budget=None):
        self.tables, self.generator, self._seed = {}, np.random.default_rng(index), index.to_bytes(32)
        self.policy = Policy(privacy_budget=budget)
        self.ledger = budget and PrivacyLedger(budget, secret_seed=self._seed)
        self.restart_checker()

    def restart_checker(self):
        self.checker = label_check.LabelChecker(
            MagicMock(), self, self.policy, self.ledger, secret_seed=self._seed
        )

    def run_round(self, round_number, check):
        directive = SimpleNamespace(
            tasks=dict.fromkeys(self.tables, TaskSettings(type="binary")),
            label_checks=dict.fromkeys(self.tables, check),
            budget_share=0.0,
        )
        model = SimpleNamespace(heads=self.tables, is_constant=lambda task: False)
        assignment = SimpleNamespace(directive=directive, round_number=round_number)
        withheld_tasks = self.checker.check_labels(model, assignment, self.tables, lambda: None)
        if self.ledger:
            self.checker.release_sums(np.zeros(1))
        return withheld_tasks


@pytest.fixture(autouse=True)
def _use_drawn_tables(monkeypatch):
    def measure_evidence(encoder, model, site, tasks, **options):
        def add_noise(counts):
            noise = site.generator.normal(0, NOISE_RATIO, counts.size)
            return NoisyCounts(counts.ravel() + noise, NOISE_RATIO**2)

        tables = {task: np.array(site.tables[task], float) for task in tasks}
        return {
            task: LabelEvidence(class_counts=add_noise(table.sum(1)), table=add_noise(table))
            for task, table in tables.items()
        }

    def count_tables(encoder, model, site, tasks, checks, **options):
        return np.array([np.ravel(site.tables[task]) for task in tasks], float)

    monkeypatch.setattr(label_check, "measure_evidence", measure_evidence)
    monkeypatch.setattr(label_check, "count_tables", count_tables)


def create_check(head_version, reference_version, median_ratio=1.5, **fields):
    reference = LabelReference(
        head_version=reference_version, log_odds=MEDIAN_LOG_ODDS, log_odds_ratio=median_ratio
    )
    return LabelCheck(head_version=head_version, collects_votes=True, reference=reference, **fields)


def list_false_alarms(seed, *, site_count=1000, round_count=20):
    """Every head is unrelated to every site's labels, which is the worst case that is no contradiction.

    A quarter of the sites have a budget, 2% have 70% positives, and a tenth restart in each round.
    """
    generator, alarms = np.random.default_rng(seed), set()
    for index in range(site_count):
        budget = PrivacyBudget(epsilon=3, round_count=round_count) if index % 4 == 0 else None
        site = SimulatedSite(seed * site_count + index, budget)
        subject_count = int(30 + generator.lognormal(5, 1.2))
        shares = expit(generator.normal(0.85 if index % 50 == 0 else MEDIAN_LOG_ODDS, 0.3, len(TASKS)))
        positive_counts = dict(zip(TASKS, generator.binomial(subject_count, shares), strict=True))
        for version in range(1, round_count + 1):
            for task, positive_count in positive_counts.items():
                class_counts = np.array([subject_count - positive_count, positive_count])
                high_counts = generator.binomial(class_counts, 0.5)
                site.tables[task] = np.column_stack([class_counts - high_counts, high_counts])
            if generator.random() < 0.1:
                site.restart_checker()
            check = create_check(version, version - 1, pair_count=site_count * len(TASKS))
            alarms |= {(index, task) for task in site.run_round(version + 1, check)}
    return alarms


def test_none_of_a_thousand_correct_sites_is_named_across_restarts():
    assert list_false_alarms(seed=0) == set()


@pytest.mark.parametrize("pair_count", [3, 6000])
def test_the_significance_levels_of_ten_years_add_up_to_less_than_the_bound(pair_count):
    critical_values = [compute_critical_value(number, pair_count) for number in range(1, 525_601)]
    assert 2 * pair_count * norm.sf(critical_values).sum() < FALSE_ALARM_PROBABILITY


@pytest.mark.parametrize("budget", [None, PrivacyBudget(epsilon=50)])
def test_a_poor_head_is_not_compared_with_the_median_of_a_good_one(budget):
    site = SimulatedSite(0, budget)
    site.tables = {"death": [[2800, 6000], [800, 400]]}
    assert not site.run_round(5, create_check(4, 2))
    assert not site.run_round(6, create_check(5, 4, median_ratio=-1.0))
    site.tables = {"death": [[6000, 2800], [400, 800]]}
    assert not site.run_round(7, create_check(6, 5, median_ratio=-1.0))
    assert not site.run_round(8, create_check(7, 6))


def test_the_explanation_has_the_current_figures():
    site = SimulatedSite(0)
    site.tables = {"death": [[2800, 6000], [800, 400]]}
    assert "0.23 here, and 4.5 at the median" in site.run_round(5, create_check(4, 4))["death"]
    site.tables = {"death": [[2000, 6800], [900, 300]]}
    text = site.run_round(7, create_check(6, 6, median_ratio=2.0))["death"]
    assert "about 0.09" in text and "7.4 at the median" in text


def test_a_newer_head_ends_a_withholding_although_too_few_sites_vote():
    site = SimulatedSite(0)
    site.tables = {"death": [[2800, 6000], [800, 400]]}
    assert site.run_round(5, create_check(4, 4)) and site.run_round(6, create_check(5, 4))
    site.tables = {"death": [[6000, 2800], [400, 800]]}
    assert not site.run_round(7, create_check(6, 4))
    assert not site.run_round(8, create_check(7, 4))
