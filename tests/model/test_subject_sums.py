"""A sum that is declared once is bounded and has its noise, with and without a privacy budget."""

import numpy as np
import pytest

from mtfed.data.dataset import SiteDataset
from mtfed.model.training import trainer
from mtfed.model.training.budget_release import BudgetRelease, NoisySums
from mtfed.model.training.subject_sums import SubjectSum, sum_bounded_terms
from mtfed.protocol.definition import Subspace
from mtfed.tasks.statistics import NOISE_RATIO, flatten_statistics
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_directive,
    create_round,
    create_trainer,
    define_federation,
)

BOUND = 3.0


@pytest.fixture(autouse=True)
def declare_sum(monkeypatch):
    def compute_sums(context):
        subject_ids = context.dataset.training.subject_ids
        for task, statistics in context.statistics.items():
            terms = np.full((len(subject_ids), len(flatten_statistics(statistics["validation"]))), 100.0)
            yield SubjectSum(task=task, field="validation", terms=terms, subject_ids=subject_ids, bound=BOUND)

    monkeypatch.setattr(trainer, "SUM_FUNCTIONS", [compute_sums])


def create_budget_trainer(definition, subject_count, add_noise):
    def release_sums(sums):
        return NoisySums(values=add_noise(sums), noise_scale=0.1**-0.5, cost=0.1)

    dataset = SiteDataset.split_at(create_dataset(50), subject_count)
    budget = BudgetRelease(
        dataset.training, subject_counts=dict.fromkeys(TASKS, 50), release_sums=release_sums
    )
    return create_trainer(definition, dataset, budget=budget)


def test_one_subject_changes_a_sum_by_at_most_the_bound():
    generator = np.random.default_rng(0)
    terms, subject_ids = generator.standard_cauchy((200, 3)), generator.integers(20, size=200)
    terms[0, 0], terms[1, 1], terms[2, 2] = np.nan, np.inf, 1e300
    total = sum_bounded_terms(terms, subject_ids, BOUND)
    for subject_id in range(20):
        others = subject_ids != subject_id
        assert (
            np.linalg.norm(total - sum_bounded_terms(terms[others], subject_ids[others], BOUND))
            < BOUND + 1e-9
        )


@pytest.mark.parametrize("has_budget", [False, True])
def test_a_sum_has_the_site_s_share_of_the_noise(tmp_path, has_budget):
    (definition, model), generator = define_federation(tmp_path), np.random.default_rng(0)
    site = create_trainer(definition, minimum_subject_count=11, reports_metrics=False)
    if has_budget:
        site = create_budget_trainer(
            definition, 50, lambda sums: sums + generator.normal(0, 0.1**-0.5, len(sums))
        )
    directive = create_directive(noise_site_counts=dict.fromkeys(TASKS, 4))
    results = [
        site.train_round(create_round(model, directive, round_number=number, subspace=None))
        for number in range(100)
    ]
    values = np.array([flatten_statistics(result.tasks["level"]) for result in results])
    assert values.mean() > 1
    assert values.std() == pytest.approx(NOISE_RATIO * BOUND / 2, rel=0.1)
    assert results[0].release_cost == 0.1 * has_budget


@pytest.mark.parametrize("subspace", [None, Subspace()])
def test_a_sum_shares_the_round_s_one_release_under_a_budget(tmp_path, subspace):
    (definition, model), releases = define_federation(tmp_path), []
    for subject_count in (49, 50):
        site = create_budget_trainer(definition, subject_count, lambda sums: releases.append(sums) or sums)
        site.train_round(create_round(model, create_directive(), subspace=subspace))
    without_subject, with_subject = releases
    assert 0.3 < np.linalg.norm(with_subject - without_subject) <= 1 + 1e-12
