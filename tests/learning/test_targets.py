"""Model quality with the default settings. The benchmarks in benchmarks/quality have the tight limits."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.learning.state import read_state
from mtfed.protocol.settings import Settings
from mtfed.site.configuration import Policy
from tests.learning.cohort import TASKS, UNPROTECTED_POLICY, Cohort, create_federation
from tests.learning.linear_sites import finish_cycle


@pytest.fixture(scope="module")
def holdout():
    return Cohort(10_000, seed=0)


def run_rounds(federation, round_count):
    for _ in range(round_count):
        federation.run_round()


def score_version(federation, holdout):
    return holdout.compute_scores(holdout.compute_outputs(federation))


def test_scores_and_calibration_do_not_depend_on_the_split(tmp_path, holdout):
    cohort, scores = Cohort(5000, seed=1), []
    for site_count in (3, 48):
        sites = cohort.split_sites(site_count)
        federation = create_federation(tmp_path, sites)
        run_rounds(federation, 9)
        for _ in range(3):
            federation.run_round()
            outputs = holdout.compute_outputs(federation)
            scores.append(holdout.compute_scores(outputs))
            for task in ("common", "rare", "hourly"):
                observed = np.nanmean(np.concatenate([site.training.labels[task] for site in sites.values()]))
                predicted = np.mean(1 / (1 + np.exp(-outputs[task])))
                assert predicted == pytest.approx(observed, rel=0.15), (site_count, task)
    assert sum(not np.nansum(site.training.labels["rare"]) for site in sites.values()) >= 10
    np.testing.assert_array_less(holdout.compute_scores(holdout.true_outputs) - scores, 0.04)
    np.testing.assert_array_less(np.ptp(scores, axis=0), 0.03)


@pytest.mark.parametrize("site_count", [3, 24], ids=["unmasked", "masked"])
def test_a_cycle_under_the_default_policy_learns_every_task(tmp_path, holdout, site_count):
    """Most of the 24 sites have fewer of the rare task's positives than the minimum."""
    sites = Cohort(5000, seed=1).split_sites(site_count)
    federation = create_federation(tmp_path, sites, policy=Policy())
    while not read_state(federation.run_round()).cycle.has_ended:
        assert not federation.manifest.stale_tasks
    assert bool(federation.manifest.answers) == (site_count == 24)
    outputs = holdout.compute_outputs(federation)
    for task in ("common", "rare", "hourly"):
        observed = np.nanmean(np.concatenate([site.training.labels[task] for site in sites.values()]))
        assert np.mean(1 / (1 + np.exp(-outputs[task]))) == pytest.approx(observed, rel=0.15), task
    expected = holdout.compute_scores(holdout.true_outputs)
    np.testing.assert_array_less(expected - holdout.compute_scores(outputs), 0.025)


NOISY_HEAD = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the privacy noise moves a head with 30 positives by 0.03"
)


@pytest.mark.parametrize(
    ("policy", "seed_count"),
    [(UNPROTECTED_POLICY, 1), pytest.param(Policy(), 6, marks=NOISY_HEAD)],
    ids=["unprotected", "default"],
)
def test_no_task_gets_worse_on_data_that_the_encoder_could_memorize(tmp_path, holdout, policy, seed_count):
    for seed in range(seed_count):  # A single draw of the noise can pass.
        sites, scores = Cohort(2500, seed=2).split_sites(3), []
        federation = create_federation(tmp_path, sites, policy=policy, seed=seed)
        for _ in range(16):
            run_rounds(federation, 5)
            scores.append(score_version(federation, holdout))
        np.testing.assert_array_less(np.maximum.accumulate(scores) - scores, 0.01)
        np.testing.assert_array_less(holdout.compute_scores(holdout.true_outputs) - scores[-1], 0.04)


@pytest.mark.parametrize(
    ("policy", "subject_count"),
    [(UNPROTECTED_POLICY, 2500), (Policy(), 5000)],
    ids=["unprotected", "default"],
)
def test_a_stale_head_keeps_its_score_beside_four_untrained_tasks(tmp_path, holdout, policy, subject_count):
    """With 2,500 subjects, the rare task is below the default class minimum."""
    federation = create_federation(tmp_path, Cohort(subject_count, seed=3).split_sites(3), policy=policy)
    tasks = dict(TASKS)
    for index in range(4):
        run_rounds(federation, 2)
        tasks = tasks | {f"unlabelled-{index}": TASKS["common"]}
        federation.apply_settings(Settings(tasks=tasks))
    federation.run_round()
    fresh_model, fresh_scores = federation.model, score_version(federation, holdout)
    federation.apply_settings(Settings(tasks=tasks | {"rare": replace(TASKS["rare"], quorum=4)}))
    run_rounds(federation, 15)
    assert list(federation.anchors) == ["rare"] and federation.anchors["rare"] is fresh_model
    np.testing.assert_array_less(fresh_scores - score_version(federation, holdout), 0.01)


def test_a_converged_federation_learns_shifted_labels_and_a_new_task(tmp_path, holdout):
    cohort = Cohort(2500, seed=4)
    earlier_sites = cohort.split_sites(3)
    for site in earlier_sites.values():
        for dataset in (site.training, site.validation):
            dataset.labels["days"][:] *= -1
    earlier_tasks = {name: task for name, task in TASKS.items() if name != "hourly"}
    federation = create_federation(tmp_path, earlier_sites, tasks=earlier_tasks)
    run_rounds(federation, 25)
    for site_id, site in cohort.split_sites(3).items():
        federation.set_dataset(site_id, site)
    run_rounds(federation, 3)
    assert read_state(federation.manifest).cycle.base_version > 25
    federation.apply_settings(Settings(tasks=TASKS))
    finish_cycle(federation)
    expected = holdout.compute_scores(holdout.true_outputs)
    np.testing.assert_array_less(expected - score_version(federation, holdout), 0.05)
