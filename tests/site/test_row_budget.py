"""At continuous pace, the plan limits the rows of a large site. The speed of the site changes nothing."""

import time
from collections import Counter

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from mtfed.aggregation.planning import plan_round
from mtfed.model.training import trainer as local_trainer
from mtfed.model.training import validation
from mtfed.model.training.sampling import RowSampler
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.site.rounds.permitted_data import apply_policy
from mtfed.site.rounds.training import SiteTrainer
from mtfed.updates.assignments import create_assignment
from tests.learning.cohort import TASKS, Cohort
from tests.learning.linear_sites import REGRESSION, create_federation
from tests.model.training_setup import create_dataset, define_federation

NOISELESS = TrainingSettings(encoder_noise=0)
"""Other rows get other noise, which hides the direction of a single delta."""


LIMITS = {"batch_size_limit": 64, "sample_fractions": dict.fromkeys(TASKS, 0.25)}


@pytest.fixture(autouse=True)
def reduce_head_subject_limit(monkeypatch):
    """The limit of "small" exceeds these sites."""
    monkeypatch.setattr(local_trainer, "compute_head_subject_limit", lambda _: 1700)


def run_rounds(
    directory,
    *,
    pace="continuous",
    subject_count=3000,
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
    assignment, rounds = create_assignment(plan, "site-0", seconds_remaining=100), []
    assignment = replace(assignment, directive=replace(assignment.directive, **changes), target_seconds=0.5)

    def count_rows(_, inputs):
        row_counts[torch.is_grad_enabled()] += len(inputs[0])
        time.sleep(seconds_per_row * len(inputs[0]))

    trainer._trainer._encoder.module.register_forward_pre_hook(count_rows)
    for index in range(round_count):
        row_counts = Counter()
        if index > 1:
            assignment = replace(assignment, round_number=index)
        rounds.append((trainer.run_round(model, assignment), row_counts))
    return rounds


def test_a_limited_large_site_trains_on_fewer_rows_in_the_same_direction(tmp_path):
    full_rounds, rounds = (run_rounds(tmp_path, round_count=5, **limits) for limits in ({}, LIMITS))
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


@pytest.mark.parametrize("limits", [{}, LIMITS], ids=["full", "limited"])
def test_each_delta_of_a_slow_large_site_has_the_direction_of_a_fast_ones(limits, tmp_path):
    fast, slow = (
        run_rounds(tmp_path, round_count=3, training=TrainingSettings(), seconds_per_row=seconds, **limits)
        for seconds in (0, 0.0003)
    )
    for (first, first_counts), (second, second_counts) in zip(fast, slow, strict=True):
        assert first_counts == second_counts
        assert first.coefficients.tobytes() == second.coefficients.tobytes()
        assert first.tasks == second.tasks


@pytest.mark.parametrize(
    ("pace", "subject_count"),
    [("continuous", 200), ("continuous", 3000), ("fixed", 3000)],
    ids=["small site", "small federation", "fixed pace"],
)
def test_other_sites_send_the_same_update_at_any_speed(pace, subject_count, tmp_path):
    """Each trainer answers the same assignment twice."""
    expected, *results = (
        result
        for seconds in (0, 0.0003)
        for result, _ in run_rounds(tmp_path, pace=pace, subject_count=subject_count, seconds_per_row=seconds)
    )
    for result in results:
        assert result.coefficients.tobytes() == expected.coefficients.tobytes()
        assert result.tasks == expected.tasks


def test_under_the_default_noise_a_limited_sites_mean_delta_has_the_direction_of_a_full_ones(tmp_path):
    full, limited = (
        run_rounds(tmp_path, round_count=7, training=TrainingSettings(), **limits)[1:]
        for limits in ({}, LIMITS)
    )
    assert limited[0][1][True] < 0.45 * full[0][1][True]
    means = [np.mean([result.coefficients for result, _ in rounds], axis=0) for rounds in (full, limited)]
    assert np.corrcoef(*means)[0, 1] > 0.4


def test_smaller_batches_alone_change_only_the_delta(tmp_path):
    def train_rounds(limit):
        rounds = run_rounds(tmp_path, round_count=17, batch_size_limit=limit)
        return rounds[0][0], np.mean([result.coefficients for result, _ in rounds[1:]], axis=0)

    (full, full_mean), (result, mean) = map(train_rounds, [None, 96])
    assert np.linalg.norm(result.coefficients) != np.linalg.norm(full.coefficients)
    # The sampling error of `full_mean` lowers this ratio: to 0.86 with 4 rounds.
    assert mean @ full_mean / (full_mean @ full_mean) == pytest.approx(1, abs=0.2)
    assert np.corrcoef(mean, full_mean)[0, 1] > 0.85  # That of single deltas varies from 0.2 to 0.6.
    for task, terms in result.tasks.items():
        assert np.array_equal(terms["head"]["gradient"], full.tasks[task]["head"]["gradient"])


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a sample of fewer subjects has a larger error")
def test_each_delta_of_smaller_batches_has_the_direction_of_a_full_one(tmp_path):
    rounds = (run_rounds(tmp_path, round_count=7, batch_size_limit=limit) for limit in (None, 96))
    assert min(correlate_single_deltas(*rounds)) > 0.5


def test_a_smaller_sample_has_the_noise_of_its_expansion_and_every_validation_subject(tmp_path, monkeypatch):
    monkeypatch.setattr(validation, "_MINIMUM_SUBJECT_LIMIT", 512)
    monkeypatch.setattr(validation, "MAXIMUM_VALIDATION_ROW_COUNT", 2048)
    validation_counts, create_report = [], validation.create_validation_report

    def count_rows(task, outputs, *arguments, **options):
        validation_counts.append(len(outputs))
        return create_report(task, outputs, *arguments, **options)

    monkeypatch.setattr(validation, "create_validation_report", count_rows)
    full, limited = (run_rounds(tmp_path, round_count=1, **limits)[0][0].tasks for limits in ({}, LIMITS))
    assert max(validation_counts[len(TASKS) :]) <= 512 < max(validation_counts[: len(TASKS)])
    for task, terms in limited.items():
        assert full[task]["excess_noise_variance"] == 0
        assert terms["excess_noise_variance"] == pytest.approx((terms["subject_count"] / 425) ** 2 - 1)
        assert terms["validation"]["subject_count"] == full[task]["validation"]["subject_count"]


def plan_directives(directory, label_counts, *, encoder="40m", pace="continuous"):
    tasks = {"common": REGRESSION, "rare": REGRESSION}
    federation = create_federation(directory, tasks, [], encoder=encoder)
    plan = plan_round(
        definition=federation.definition,
        epoch=1,
        round_number=1,
        base=federation.manifest,
        settings=Settings(tasks=tasks, pace=pace),
        label_counts={f"site-{index}": counts for index, counts in enumerate(label_counts)},
        previous_quorums=None,
    )
    return [create_assignment(plan, f"site-{index}", seconds_remaining=1).directive for index in (0, 1)]


@pytest.mark.parametrize(
    ("site_count", "subject_count", "options", "expected_limit"),
    [
        (240, 500, {}, 96),
        (240, 500, {"pace": "fixed"}, None),
        (240, 500, {"encoder": "small"}, 256),
        (12, 3000, {}, 256),
        (240, 1500, {}, 160),
        (240, 40_000, {}, 256),
    ],
    ids=["many sites", "fixed pace", "small encoder", "small federation", "medium sites", "large sites"],
)
def test_only_many_sites_of_a_large_encoder_have_smaller_batches(
    tmp_path, site_count, subject_count, options, expected_limit
):
    directive = plan_directives(tmp_path, [{"common": subject_count}] * site_count, **options)[0]
    assert directive.batch_size_limit == expected_limit


@pytest.mark.parametrize(
    ("site_count", "first_count", "pace", "expected_fractions"),
    [
        (16, 1000, "continuous", [None, None]),
        (32, 1000, "continuous", [0.5, 0.5]),
        (200, 1000, "continuous", [0.25, 0.25]),
        (200, 1000, "fixed", [None, None]),
        (200, 10**5, "continuous", [None, 0.25]),
    ],
)
def test_only_a_task_of_many_sites_has_smaller_samples_and_not_at_a_dominant_site(
    tmp_path, site_count, first_count, pace, expected_fractions
):
    label_counts = [{"common": first_count, "rare": 1000}, *[{"common": 1000, "rare": 1000}] * 6]
    label_counts += [{"common": 1000}] * (site_count - 7)
    directives = plan_directives(tmp_path, label_counts, encoder="small", pace=pace)
    assert [item.sample_fractions.get("common") for item in directives] == expected_fractions
    assert not any("rare" in item.sample_fractions for item in directives)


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
    sampler, weight_sums = RowSampler(dataset, 4000), []
    for generator in np.random.default_rng(0).spawn(50):
        sample = sampler.draw_head_sample({"level": 1}, generator, 11, {"level": 0.25})
        is_positive = dataset.labels["level"][sample.rows] == 1
        assert is_positive.sum() == 40
        assert len(sample.rows) < 1200
        assert sample.weights.max() <= 1  # The bound on a subject's term would clip a larger weight.
        weight_sums.append([sample.weights[is_positive].sum(), sample.weights[~is_positive].sum()])
    assert np.mean(weight_sums, axis=0) == pytest.approx([0.25 * 40, 0.25 * 3960], rel=0.02)
