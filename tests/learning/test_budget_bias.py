"""A head's mean over sites with and without a privacy budget."""

from types import SimpleNamespace

import numpy as np
import pytest

from mtfed.learning import budget_weights
from mtfed.learning.stacking import FIELDS, MEAN_BOUND
from mtfed.model.training.budget_bias import reweight_mean_error
from mtfed.model.training.subject_sums import SubjectSum, store_sum
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.tasks.statistics import NOISE_RATIO, create_statistics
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


def test_sites_with_a_budget_count_in_the_mean_if_they_have_most_subjects(tmp_path):
    assert train_beside_budgets(tmp_path, 1000, 500, [-1.5] * 6) == pytest.approx(1, abs=0.15)


def test_sites_with_a_smaller_budget_count_in_the_mean(tmp_path):
    federation, datasets = create_federation(tmp_path, {"a": BINARY}, []), []
    for index, (count, intercept, epsilon) in enumerate([(1500, -3, 8)] * 2 + [(700, -1.5, 2)] * 4):
        datasets.append(create_rows(count, {"a": define_outcome(intercept, 0)}, seed=index))
        policy = Policy(privacy_budget=PrivacyBudget(epsilon=epsilon))
        federation.set_dataset(f"site-{index}", split_subjects(datasets[-1], policy), policy)
    finish_cycle(federation)
    assert compute_mean_ratio(federation, "a", datasets) == pytest.approx(1, abs=0.15)
    assert federation.manifest.heads["a"].state == "converged"


def test_a_head_whose_mean_the_noise_hides_is_marked_and_starts_no_cycle(tmp_path):
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=3, round_count=60))
    labels = {"rare": define_outcome(-5, 0), "common": define_outcome(0, 1)}
    datasets = [create_rows(800, labels, seed=seed) for seed in range(5)]
    federation = create_federation(tmp_path, dict.fromkeys(labels, BINARY), datasets, policy)
    finish_cycle(federation)
    for _ in range(3):
        federation.run_round()
    heads, cycle = federation.manifest.heads, federation.state.cycle
    assert (heads["rare"].state, heads["rare"].mismatches) == ("stale", ("mean",))
    assert heads["common"].state == "converged"
    assert cycle.has_ended and cycle.base_version == 0


def test_the_limit_that_suits_exact_sites_does_not_multiply_the_noise_of_budgets(tmp_path):
    federation, datasets = create_federation(tmp_path, {"a": BINARY}, []), []
    for index, (count, intercept, epsilon) in enumerate([(900, -2.5, None)] * 2 + [(700, -1.5, 2)] * 4):
        labels = {"a": define_outcome(intercept, 0)}
        datasets.append(create_rows(count, labels, seed=index, rows_per_subject=3))
        policy = Policy(privacy_budget=epsilon and PrivacyBudget(epsilon=epsilon))
        federation.set_dataset(f"site-{index}", split_subjects(datasets[-1], policy), policy)
    finish_cycle(federation)
    assert federation.state.get_finishing("a").bias_deviation < 0.07
    assert compute_mean_ratio(federation, "a", datasets) == pytest.approx(1, abs=0.15)


@pytest.mark.parametrize(("gain", "limit_fraction"), [(0, 1), (0, 0.2), (0.1, 0.2), (1, 0.2), (1, 1)])
@pytest.mark.parametrize("noise_scale", [0.5, 30])
def test_a_reweighted_mean_error_has_at_least_the_sites_share_of_noise(gain, limit_fraction, noise_scale):
    fields = FIELDS | {budget_weights.FIELD_NAME: budget_weights.TERM_COUNT}
    directive = SimpleNamespace(
        noise_site_counts={"a": 4},
        extra_fields={"a": fields},
        finishing_states={"a": SimpleNamespace(budget_gain=gain, budget_limit_fraction=limit_fraction)},
    )
    item = SubjectSum(task="a", field="finishing_mean", terms=None, subject_ids=None, bound=MEAN_BOUND)
    stored = []
    for index, noise in enumerate(np.random.default_rng(0).normal(0, noise_scale, (1000, 6))):
        context = SimpleNamespace(
            directive=directive,
            statistics={"a": create_statistics(None, fields)},
            inputs=SimpleNamespace(derive_noise_key=lambda key, _: key),
            key=index.to_bytes(32),
            minimum_subject_count=11,
            has_budget=True,
        )
        store_sum(context, item, noise, noise_scale=noise_scale)
        reweight_mean_error(context, item, noise, noise_scale=noise_scale, subject_count=100)
        stored.append(context.statistics["a"]["finishing_mean"])
    assert np.std(stored, axis=0).min() > 0.92 * NOISE_RATIO * MEAN_BOUND / 2
