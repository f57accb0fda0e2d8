"""A large site with a slow link or a slow CPU trains on fewer rows, but only if a round would wait for it."""

import time
from collections import Counter

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from mtfed.model.training.row_budget import MINIMUM_HEAD_ROW_COUNT, RowBudget, RowLimits
from mtfed.model.training.sampling import RowSampler
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.site.rounds.permitted_data import apply_policy
from mtfed.site.rounds.training import SiteTrainer
from mtfed.updates.assignments import create_assignment
from tests.learning.cohort import TASKS, Cohort
from tests.model.training_setup import create_dataset, define_federation

NOISELESS = TrainingSettings(encoder_noise=0)
"""Other rows get other noise, which hides the direction of a single delta."""


def run_rounds(
    directory,
    *,
    pace,
    subject_count,
    upload_seconds,
    round_count=2,
    training=NOISELESS,
    seconds_per_row=0,
    **changes,
):
    """Return each round's result, and its rows by whether they have a gradient."""
    definition, model = define_federation(directory)
    sites = Cohort(subject_count, seed=1).split_sites(2)
    settings = Settings(tasks=TASKS, pace=pace, training=training)
    policy = Policy(allows_reduced_encoder_noise=True)
    plan = InProcessFederation(
        definition, model, settings=settings, datasets=sites, policy=policy
    ).open_round()
    data = apply_policy(Policy(), sites["site-0"], TASKS, secret_seed=bytes(32))
    trainer = SiteTrainer(SiteConfiguration(data_directory=directory, policy=policy), definition, data)
    assignment, rounds = replace(create_assignment(plan, "site-0", seconds_remaining=100), **changes), []

    def count_rows(_, inputs):
        row_counts[torch.is_grad_enabled()] += len(inputs[0])
        time.sleep(seconds_per_row * len(inputs[0]))

    trainer._trainer._encoder.module.register_forward_pre_hook(count_rows)
    for index in range(round_count):
        row_counts = Counter()
        if index > 1:
            assignment = replace(assignment, round_number=index)
        rounds.append((trainer.run_round(model, assignment, upload_seconds=upload_seconds), row_counts))
    return rounds


@pytest.mark.parametrize(
    "cause",
    [{"upload_seconds": 600}, {"upload_seconds": 0.1, "seconds_per_row": 0.0003, "target_seconds": 1}],
    ids=["slow link", "slow CPU"],
)
def test_a_slow_large_site_trains_on_fewer_rows_in_the_same_direction(cause, tmp_path):
    options = {"pace": "continuous", "subject_count": 3000, "round_count": 5}
    full_rounds = run_rounds(tmp_path, upload_seconds=None, **options)
    rounds = run_rounds(tmp_path, **options, **cause)
    (full, full_counts), (result, counts) = full_rounds[1], rounds[1]
    assert rounds[0][1][True] == counts[True]
    assert counts[True] < 0.45 * full_counts[True]
    assert counts[False] < 0.6 * full_counts[False]
    means = [np.mean([item.coefficients for item, _ in items[1:]], axis=0) for items in (rounds, full_rounds)]
    assert np.corrcoef(*means)[0, 1] > 0.55
    for task, terms in result.tasks.items():
        assert terms["subject_count"] == full.tasks[task]["subject_count"]
        means = (item["head"]["norm_sum"] / item["subject_count"] for item in (terms, full.tasks[task]))
        assert next(means) == pytest.approx(next(means), rel=0.4)


def correlate_single_deltas(first_rounds, second_rounds):
    return [
        np.corrcoef(first.coefficients, second.coefficients)[0, 1]
        for (first, _), (second, _) in zip(first_rounds, second_rounds, strict=True)
    ]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a sample of fewer subjects has a larger error")
def test_each_delta_of_a_slow_large_site_has_the_direction_of_a_fast_ones(tmp_path):
    options = {"pace": "continuous", "subject_count": 3000, "round_count": 7}
    fast, slow = (run_rounds(tmp_path, upload_seconds=seconds, **options) for seconds in (None, 600))
    assert min(correlate_single_deltas(fast, slow)) > 0.4


def test_under_the_default_noise_a_slow_sites_mean_delta_has_the_direction_of_a_fast_ones(tmp_path):
    options = {"pace": "continuous", "subject_count": 3000, "round_count": 7, "training": TrainingSettings()}
    fast, slow = (run_rounds(tmp_path, upload_seconds=seconds, **options)[1:] for seconds in (None, 600))
    assert slow[0][1][True] < 0.45 * fast[0][1][True]
    means = [np.mean([result.coefficients for result, _ in rounds], axis=0) for rounds in (fast, slow)]
    assert np.corrcoef(*means)[0, 1] > 0.4


@pytest.mark.parametrize(
    ("pace", "subject_count", "upload_seconds"),
    [("continuous", 200, 600), ("continuous", 3000, 4), ("fixed", 3000, 600), ("continuous", 3000, None)],
    ids=["small site", "small federation", "fixed pace", "in process"],
)
def test_other_sites_send_the_same_update_at_any_speed(pace, subject_count, upload_seconds, tmp_path):
    (first, _), (second, _) = run_rounds(
        tmp_path, pace=pace, subject_count=subject_count, upload_seconds=upload_seconds
    )
    assert first.coefficients.tobytes() == second.coefficients.tobytes()
    assert first.tasks == second.tasks


def test_smaller_batches_alone_change_only_the_delta(tmp_path, monkeypatch):
    def train_rounds(limits):
        monkeypatch.setattr(RowBudget, "select_limits", lambda *_, **__: limits)
        rounds = run_rounds(tmp_path, pace="continuous", subject_count=3000, upload_seconds=4, round_count=17)
        return rounds[0][0], np.mean([result.coefficients for result, _ in rounds[1:]], axis=0)

    (full, full_mean), (result, mean) = map(train_rounds, [RowLimits(), RowLimits(batch_size=96)])
    assert np.linalg.norm(result.coefficients) != np.linalg.norm(full.coefficients)
    # The sampling error of `full_mean` lowers this ratio: to 0.86 with 4 rounds.
    assert mean @ full_mean / (full_mean @ full_mean) == pytest.approx(1, abs=0.2)
    assert np.corrcoef(mean, full_mean)[0, 1] > 0.85  # That of single deltas varies from 0.2 to 0.6.
    for task, terms in result.tasks.items():
        assert np.array_equal(terms["head"]["gradient"], full.tasks[task]["head"]["gradient"])


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a sample of fewer subjects has a larger error")
def test_each_delta_of_smaller_batches_has_the_direction_of_a_full_one(tmp_path, monkeypatch):
    def train_rounds(limits):
        monkeypatch.setattr(RowBudget, "select_limits", lambda *_, **__: limits)
        return run_rounds(tmp_path, pace="continuous", subject_count=3000, upload_seconds=4, round_count=7)

    assert min(correlate_single_deltas(*map(train_rounds, [RowLimits(), RowLimits(batch_size=96)]))) > 0.5


def test_the_batches_shrink_before_the_head_sample_and_a_stall_changes_neither():
    budget, settings = RowBudget(), TrainingSettings()
    assert budget.select_limits(0, settings, 4096) == RowLimits()
    budget._seconds_per_row.extend([1 / 1024, 1.0])
    assert [budget.select_limits(seconds, settings, 4096) for seconds in (8, 5.5, 4.375, -1)] == [
        RowLimits(1, 128),
        RowLimits(0.90625, 64),
        RowLimits(0.625, 64),
        RowLimits(MINIMUM_HEAD_ROW_COUNT / 4096, 64),
    ]


def test_the_heads_sample_and_the_validation_rows_can_overlap_the_upload_but_no_step_can():
    budget, settings = RowBudget(), TrainingSettings()
    budget._seconds_per_row.append(1 / 960)
    for overlap_seconds, fraction, batch_size in (
        (0.5, 0.75, 64),
        (1, 1, 64),
        (2, 1, 96),
        (3, 1, 128),
        (9, 1, 128),
    ):
        limits = budget.select_limits(
            4, settings, 1920, validation_row_count=960, overlap_seconds=overlap_seconds
        )
        assert limits == RowLimits(pytest.approx(fraction), batch_size)


def test_the_timed_fixed_work_replaces_the_validation_rows():
    budget, settings = RowBudget(), TrainingSettings()
    budget._seconds_per_row.append(1 / 1024)
    budget._fixed_seconds.extend([2.0, 50.0, 1.0])
    assert budget.select_limits(7, settings, 2048, validation_row_count=9999) == RowLimits(1, 96)


@pytest.mark.parametrize("limit", [64, 96])
def test_a_limited_batch_includes_the_rows_of_the_subject_minimum(limit):
    dataset = create_dataset(4000)
    batches = RowSampler(dataset).draw_batches(
        dict.fromkeys(dataset.labels, 1.0),
        np.random.default_rng(0),
        step_count=10,
        minimum_batch_size=32,
        minimum_subject_count=11,
        batch_size_limit=limit,
    )
    assert [len(step) for step in batches.steps] == [limit] * 10


def test_a_reduced_head_sample_keeps_the_rare_class_and_the_prevalence():
    dataset = create_dataset(4000)
    dataset.labels["level"][:] = dataset.subject_ids < 40
    sampler, weight_sums = RowSampler(dataset), []
    for generator in np.random.default_rng(0).spawn(50):
        sample = sampler.draw_head_sample({"level": 1}, generator, 11, 0.25)
        is_positive = dataset.labels["level"][sample.rows] == 1
        assert is_positive.sum() == 40
        assert len(sample.rows) < 1200
        assert sample.weights.max() <= 1  # The bound on a subject's term would clip a larger weight.
        weight_sums.append([sample.weights[is_positive].sum(), sample.weights[~is_positive].sum()])
    assert np.mean(weight_sums, axis=0) == pytest.approx([0.25 * 40, 0.25 * 3960], rel=0.02)
