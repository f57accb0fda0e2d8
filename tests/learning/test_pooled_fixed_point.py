"""A head ends where pooled training would, whatever a site's size and a subject's share of the errors."""

import dataclasses
import functools

import numpy as np
import pytest
from scipy.special import expit

from mtfed.data.dataset import SiteDataset
from mtfed.model.training import sampling
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.masking import MAXIMUM_CLASS_COUNT
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.tasks.statistics import NOISE_SCALE, flatten_statistics
from tests.learning.cohort import VALUE_CHANNELS
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    define_outcome,
    define_value,
    finish_cycle,
    predict_means,
    split_subjects,
)
from tests.model.training_setup import (
    create_dataset,
    create_directive,
    create_round,
    create_trainer,
    define_federation,
)


def compute_mean_ratio(federation, task, datasets):
    """Return the mean prediction over the mean label, on the sites' own rows."""
    settings = federation.manifest.settings.tasks[task]
    predictions = np.concatenate([predict_means(federation, task, dataset) for dataset in datasets])
    labels = np.concatenate([dataset.labels[task] for dataset in datasets])
    return (settings.mean + settings.std * predictions.mean()) / labels.mean()


@pytest.mark.parametrize("subject_limit", [sampling.MAXIMUM_HEAD_SUBJECT_COUNT, 4096])
def test_a_large_site_has_the_weight_of_all_its_subjects(tmp_path, monkeypatch, subject_limit):
    """The lower limit is that of the "40m" encoder, with which the site sends a sample."""
    monkeypatch.setattr(sampling, "MAXIMUM_HEAD_SUBJECT_COUNT", subject_limit)
    datasets = [create_rows(30_000, {"death": define_outcome(-3.5, 0)}, seed=0)]
    datasets += [create_rows(2000, {"death": define_outcome(-1.5, 0)}, seed=seed) for seed in range(1, 5)]
    federation = create_federation(tmp_path, {"death": BINARY}, datasets)
    finish_cycle(federation)
    assert compute_mean_ratio(federation, "death", datasets) == pytest.approx(1, abs=0.1)
    assert federation.manifest.heads["death"].site_weights["site-00"] == pytest.approx(30 / 38)


def test_a_stays_outcome_that_is_predicted_every_hour_is_calibrated(tmp_path):
    labels = {"death": define_outcome(-2, 0)}
    datasets = [create_rows(600, labels, seed=seed, rows_per_subject=40) for seed in range(5)]
    federation = create_federation(tmp_path, {"death": BINARY}, datasets)
    finish_cycle(federation)
    assert compute_mean_ratio(federation, "death", datasets) == pytest.approx(1, abs=0.1)


def test_the_mean_of_a_skewed_label_is_predicted(tmp_path):
    labels = {
        "cost": lambda values, generator: np.exp(0.5 * values[:, 0] + generator.normal(size=len(values)))
    }
    datasets = [create_rows(3000, labels, seed=seed) for seed in range(5)]
    tasks = {"cost": TaskSettings(type="regression", mean=1.87, std=2.95)}
    federation = create_federation(tmp_path, tasks, datasets)
    finish_cycle(federation)
    assert compute_mean_ratio(federation, "cost", datasets) == pytest.approx(1, abs=0.05)


def iterate_long_tail_ratios(directory, *, site_count=10, subject_count=50):
    """Yield the mean prediction over the mean label, for six federations."""
    labels = {
        "cost": lambda values, generator: np.exp(
            0.3 * values[:, 0] + 1.3 * generator.normal(size=len(values))
        )
    }
    tasks = {"cost": TaskSettings(type="regression", mean=2.4, std=5.4)}
    for seed in range(6):  # A single draw of the noise can pass.
        datasets = [create_rows(subject_count, labels, seed=10 * seed + index) for index in range(site_count)]
        federation = create_federation(directory, tasks, datasets, seed=seed)
        finish_cycle(federation)
        yield compute_mean_ratio(federation, "cost", datasets)


def test_small_federations_predict_the_mean_of_a_label_with_a_long_tail_on_average(tmp_path):
    assert np.mean(list(iterate_long_tail_ratios(tmp_path))) == pytest.approx(1, abs=0.12)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the noise hides the few subjects that are clipped"
)
def test_a_small_federation_predicts_the_mean_of_a_label_with_a_long_tail(tmp_path):
    for ratio in iterate_long_tail_ratios(tmp_path):
        assert ratio == pytest.approx(1, abs=0.05)


def test_sites_without_masks_predict_the_mean_of_a_label_with_a_long_tail(tmp_path):
    ratios = list(iterate_long_tail_ratios(tmp_path, site_count=3, subject_count=500))
    assert np.mean(ratios) == pytest.approx(1, abs=0.06)


def test_every_row_counts_equally_under_a_privacy_budget(tmp_path):
    """A long stay has 40 rows, and a higher risk that no code shows."""
    datasets = []
    for seed in range(3):
        rows = create_rows(3000, {"death": define_outcome(-1, 0)}, seed=seed, rows_per_subject=40)
        is_long = rows.subject_ids % 2 == 0
        rows.labels["death"][~is_long] = 0
        datasets.append(rows.select_rows(is_long | (np.arange(rows.row_count) % 40 < 4)))
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=50, round_count=30))
    federation = create_federation(tmp_path, {"death": BINARY}, datasets, policy)
    finish_cycle(federation)
    assert compute_mean_ratio(federation, "death", datasets) == pytest.approx(1, abs=0.15)


def train_beside_a_third_site(directory, third_site, *, round_count):
    """Return a federation after `round_count` rounds, and its datasets. The other sites have 4% positives."""
    datasets = [
        third_site,
        *(create_rows(2700, {"a": define_outcome(-3.6, 0)}, seed=seed) for seed in (1, 2)),
    ]
    federation = create_federation(directory, {"a": BINARY}, datasets)
    for _ in range(round_count):
        federation.run_round()
    return federation, datasets


@pytest.mark.parametrize(("missed_round_count", "tolerance"), [(1, 0.12), (6, 0.05)])
def test_a_site_with_most_positives_that_misses_the_last_rounds_hardly_moves_the_mean(
    tmp_path, missed_round_count, tolerance
):
    third_site = create_rows(600, {"a": define_outcome(-0.3, 0)}, seed=0)
    federation, datasets = train_beside_a_third_site(
        tmp_path, third_site, round_count=14 - missed_round_count
    )
    ratio = compute_mean_ratio(federation, "a", datasets)
    finish_cycle(federation, absent_sites={"site-00"})
    assert compute_mean_ratio(federation, "a", datasets) > 0.88 * ratio
    federation.run_round()
    finish_cycle(federation)
    assert compute_mean_ratio(federation, "a", datasets) == pytest.approx(1, abs=tolerance)


def test_a_site_with_far_higher_labels_that_leaves_hardly_moves_a_regressions_mean(tmp_path):
    """Its labels raise the mean by 0.4."""
    datasets = [create_rows(1000, {"days": define_value(0)}, seed=seed) for seed in range(4)]
    datasets[0].labels["days"] += 1.6
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    for _ in range(8):
        federation.run_round()
    finish_cycle(federation, absent_sites={"site-00"})
    assert np.mean([predict_means(federation, "days", rows) for rows in datasets]) == pytest.approx(
        0.4, abs=0.12
    )


@pytest.mark.parametrize("round_count", [3, 5, 8])
def test_the_absence_of_a_site_whose_codes_explain_its_positives_leaves_the_others_calibrated(
    tmp_path, round_count
):
    rows = create_rows(20_000, {"a": define_outcome(-3.6, 0)}, seed=0)
    third_site = rows.select_rows(np.sort(np.argsort(-rows.features[:, 0, VALUE_CHANNELS[0]])[:600]))
    federation, datasets = train_beside_a_third_site(tmp_path, third_site, round_count=round_count)
    finish_cycle(federation, absent_sites={"site-00"})
    assert compute_mean_ratio(federation, "a", datasets[1:]) == pytest.approx(1, abs=0.12)


@pytest.mark.parametrize("has_absent_site", [False, True])
def test_a_single_outcome_of_an_interaction_is_calibrated(tmp_path, has_absent_site):
    def draw_labels(values, generator):
        return generator.random(len(values)) < expit(-5 + 3 * values[:, 0] * values[:, 1])

    datasets = [create_rows(1500, {"a": draw_labels}, seed=seed) for seed in range(3)]
    absent_datasets = [create_rows(500, {"a": draw_labels}, seed=3)] * has_absent_site
    federation = create_federation(tmp_path, {"a": BINARY}, datasets + absent_datasets)
    finish_cycle(federation, absent_sites={"site-03"})
    assert compute_mean_ratio(federation, "a", datasets) == pytest.approx(1, abs=0.1)


def train_under_budget(directory, datasets, *, seed=0, epsilon=8):
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=epsilon))
    federation = create_federation(
        directory, dict.fromkeys(datasets[0].labels, BINARY), datasets, policy, seed=seed
    )
    finish_cycle(federation)
    return federation


def test_outcomes_that_occur_together_are_calibrated_under_a_privacy_budget(tmp_path):
    """Their common cause is in no code."""
    datasets = [create_rows(1500, {"a": define_outcome(-2, 0)}, seed=seed) for seed in range(3)]
    for dataset in datasets:
        dataset.labels.update(dict.fromkeys("bcd", dataset.labels["a"]))
    federation = train_under_budget(tmp_path, datasets)
    ratios = [compute_mean_ratio(federation, task, datasets) for task in "abcd"]
    assert ratios == pytest.approx([1] * 4, abs=0.15)


def test_strong_outcomes_are_calibrated_when_a_large_privacy_budget_ends(tmp_path):
    """The encoder gives high risks long embeddings, whose rows have a lower weight in the head's sum."""
    labels = {"a": lambda values, generator: generator.random(len(values)) < expit(-6 + 3 * values[:, 0])}
    datasets = [create_rows(5000, labels, seed=seed) for seed in range(3)]
    for dataset in datasets:
        dataset.labels["b"] = dataset.labels["a"]
    federation = train_under_budget(tmp_path, datasets, epsilon=50)
    ratios = [compute_mean_ratio(federation, task, datasets) for task in "ab"]
    assert ratios == pytest.approx([1, 1], abs=0.04)


@pytest.mark.parametrize(("has_exact_site", "is_finished"), [(False, True), (True, True), (True, False)])
def test_small_sites_with_a_higher_risk_count_fully_under_a_privacy_budget(
    tmp_path, has_exact_site, is_finished
):
    datasets = [create_rows(8000, {"a": define_outcome(-3, 0)}, seed=0)]
    datasets += [create_rows(500, {"a": define_outcome(-1.5, 0)}, seed=seed) for seed in range(1, 7)]
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=3))
    federation = create_federation(tmp_path, {"a": BINARY}, datasets, policy)
    if has_exact_site:
        federation.set_dataset("site-00", split_subjects(datasets[0]), Policy())
    if is_finished:
        finish_cycle(federation)
    else:
        for _ in range(10):
            federation.run_round()
    assert compute_mean_ratio(federation, "a", datasets) == pytest.approx(1, abs=0.1)


def test_tiny_sites_with_a_small_budget_do_not_add_their_whole_noise_to_a_large_site(tmp_path):
    labels, policy = {"a": define_outcome(-2, 0)}, Policy(privacy_budget=PrivacyBudget(epsilon=8))
    federation = create_federation(tmp_path, {"a": BINARY}, [create_rows(4000, labels, seed=0)], policy)
    for seed in range(1, 7):
        dataset = SiteDataset.split_at(create_rows(100, labels, seed=seed), 100)
        federation.set_dataset(f"tiny-{seed}", dataset, Policy(privacy_budget=PrivacyBudget(epsilon=2)))
    deviations = []

    def record_noise(site_id, result):
        if site_id.startswith("tiny"):
            deviations.append(flatten_statistics(result.tasks["a"]["head"]).std())
        return result

    federation.run_round(transform_result=record_noise)
    assert max(deviations) < NOISE_SCALE


def test_a_narrow_label_with_the_default_scaling_beats_a_constant_under_a_privacy_budget(tmp_path):
    def draw_labels(values, generator):
        return 7.4 + 0.025 * values[:, 0] + 0.05 * generator.normal(size=len(values))

    datasets = [create_rows(150, {"ph": draw_labels}, seed=seed) for seed in range(8)]
    policy, test = (
        Policy(privacy_budget=PrivacyBudget(epsilon=3)),
        create_rows(2000, {"ph": draw_labels}, seed=9),
    )
    for seed in range(4):
        federation = create_federation(tmp_path, {"ph": REGRESSION}, datasets, policy, seed=seed)
        finish_cycle(federation)
        assert compute_skill(federation, "ph", test) > 0


def test_an_outcome_that_lasts_a_few_hours_is_calibrated_under_a_privacy_budget(tmp_path):
    labels = {"sepsis": define_outcome(-2.5, 0)}
    datasets = [create_rows(600, labels, seed=seed, rows_per_subject=40) for seed in range(6)]
    for dataset in datasets:
        dataset.labels["sepsis"][np.arange(dataset.row_count) % 40 < 30] = 0
    federation = train_under_budget(tmp_path, datasets)
    assert compute_mean_ratio(federation, "sepsis", datasets) == pytest.approx(1, abs=0.2)


@pytest.fixture(scope="module")
def compute_small_site_ratios(tmp_path_factory):
    """Gives the mean ratio of a stay's outcome at every hour under a budget, for six draws of the noise."""
    labels, directory = {"death": define_outcome(-2.5, 0)}, tmp_path_factory.mktemp("small-sites")
    datasets = [create_rows(150, labels, seed=seed, rows_per_subject=40) for seed in range(12)]

    @functools.cache
    def compute_ratios():
        return [
            compute_mean_ratio(train_under_budget(directory, datasets, seed=seed), "death", datasets)
            for seed in range(6)
        ]

    return compute_ratios


def test_a_stays_outcome_at_every_hour_is_calibrated_at_small_sites_with_a_privacy_budget(
    compute_small_site_ratios,
):
    ratios = compute_small_site_ratios()
    assert ratios[0] == pytest.approx(1, abs=0.2)
    assert np.mean(ratios) == pytest.approx(1, abs=0.2)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a budget's noise moves the mean risk")
def test_a_stays_outcome_at_every_hour_has_no_bias_at_small_sites_with_a_privacy_budget(
    compute_small_site_ratios,
):
    assert compute_small_site_ratios() == pytest.approx([1] * 6, abs=0.06)


def test_the_default_scaling_predicts_the_mean_of_labels_that_often_exceed_20(tmp_path):
    labels = {
        "days": lambda values, generator: (
            11 * np.exp(0.4 * values[:, 0] + 0.7 * generator.normal(size=len(values)))
        )
    }
    datasets = [create_rows(2000, labels, seed=seed) for seed in range(5)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    finish_cycle(federation)
    assert compute_mean_ratio(federation, "days", datasets) == pytest.approx(1, abs=0.05)


def create_large_site(subject_count, *, labelled_count, positive_count):
    """Every subject has the task "trend", and the first ones "level"."""
    dataset, indexes = create_dataset(subject_count), np.arange(subject_count)
    labels = np.where(indexes < labelled_count, indexes < positive_count, np.nan).astype(np.float32)
    dataset = dataclasses.replace(dataset, labels={"level": labels, "trend": dataset.labels["trend"]})
    return SiteDataset.split_at(dataset, subject_count)


def test_the_terms_of_a_task_with_few_labels_at_a_large_site_have_all_of_them(tmp_path):
    definition, model = define_federation(tmp_path)
    trainer = create_trainer(definition, create_large_site(30_000, labelled_count=500, positive_count=50))
    terms = trainer.train_round(create_round(model, create_directive(["level", "trend"]))).tasks["level"]
    assert terms["subject_count"] == 500 and terms["squared_error_sum"] == pytest.approx(45, rel=0.02)


def test_a_masked_round_trains_on_the_positives_that_the_site_states(tmp_path):
    definition, model = define_federation(tmp_path)
    site = create_large_site(30_000, labelled_count=30_000, positive_count=12)
    site.training.features[:, 3, 0] = site.training.labels["level"]
    trainer, positives = (
        create_trainer(definition, site, minimum_subject_count=11),
        {False: set(), True: set()},
    )

    def record_positives(module, inputs):
        rows = inputs[0].to_dense()
        rows = rows[rows[:, 3, 0] == 1]
        positives[module.training].update(rows[:, 0, 0].tolist())

    trainer._encoder.module.register_forward_pre_hook(record_positives)
    trainer.train_round(create_round(model, create_directive(["level"]), is_masked=True))
    assert min(map(len, positives.values())) >= MAXIMUM_CLASS_COUNT


def test_the_noise_of_a_sample_grows_with_the_subjects_that_each_stands_for(tmp_path, monkeypatch):
    monkeypatch.setattr(sampling, "MAXIMUM_HEAD_SUBJECT_COUNT", 4096)
    definition, model = define_federation(tmp_path)
    site = create_large_site(5 * 4096, labelled_count=500, positive_count=50)
    directive = create_directive(["level", "trend"], noise_site_counts={"level": 100, "trend": 100})
    exact, noisy = (
        create_trainer(definition, site, minimum_subject_count=minimum)
        .train_round(create_round(model, directive, is_masked=True))
        .tasks
        for minimum in (0, 11)
    )
    for task, variance in (("level", 0.01), ("trend", 24.01)):
        noise = flatten_statistics(noisy[task]["head"]) - flatten_statistics(exact[task]["head"])
        assert noise.std() == pytest.approx(NOISE_SCALE * variance**0.5, rel=0.2)
    assert noisy["trend"]["excess_noise_variance"] == 24
