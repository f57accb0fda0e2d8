"""A head's mean over sites with and without a privacy budget."""

import pytest

from mtfed.site.configuration import Policy, PrivacyBudget
from tests.learning.linear_sites import (
    BINARY,
    create_federation,
    create_rows,
    define_outcome,
    finish_cycle,
    split_subjects,
)
from tests.learning.test_pooled_fixed_point import compute_mean_ratio


def train_beside_budgets(directory, exact_count, budget_count, intercepts, *, epsilon=3, seed=0):
    """Return the mean risk over the observed one, for an exact site and a site for each of `intercepts`."""
    datasets = [create_rows(exact_count, {"a": define_outcome(-3, 0)}, seed=[seed, 0])]
    federation = create_federation(directory, {"a": BINARY}, datasets, seed=seed)
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=epsilon))
    for index, intercept in enumerate(intercepts, 1):
        datasets.append(create_rows(budget_count, {"a": define_outcome(intercept, 0)}, seed=[seed, index]))
        federation.set_dataset(f"budget-{index}", split_subjects(datasets[-1], policy), policy)
    finish_cycle(federation)
    return compute_mean_ratio(federation, "a", datasets)


@pytest.mark.parametrize("intercept", [-1.5, -3])
def test_small_sites_with_a_budget_count_in_the_mean_beside_a_large_exact_site(tmp_path, intercept):
    assert train_beside_budgets(tmp_path, 8000, 500, [intercept] * 6) == pytest.approx(1, abs=0.15)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the mean risk is about .75 of the observed one"
)
def test_sites_with_a_budget_count_in_the_mean_if_they_have_most_subjects(tmp_path):
    assert train_beside_budgets(tmp_path, 1000, 500, [-1.5] * 6) == pytest.approx(1, abs=0.15)
