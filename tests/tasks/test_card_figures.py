"""A model card's interval covers the exact value, or the card withholds the figure or warns of it."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.protocol.learning import TaskSettings
from mtfed.reporting.card_page import list_warnings
from mtfed.reporting.model_card import ModelCard, TaskCard
from mtfed.tasks import create_task_type
from mtfed.tasks.score_counts import PART_VARIANCE
from tests.support.open_bugs import check_setup, create_open_case
from tests.support.validation import BINARY, draw_rows
from tests.tasks.test_score_counts import estimate_from_rows

VARIANCE = 3 * PART_VARIANCE
"""That of the default policy."""


def list_card_warnings(result):
    task = TaskCard(settings=BINARY, state="fresh", changed_version=1, held_out={"task": result})
    facts = {"federation": "test", "tags": (), "model_hash": "0" * 64, "encoder": "small", "code_count": 1}
    versions = {"version": 1, "committed_at": None, "evaluation_version": 2, "evaluated_at": None}
    return list_warnings(ModelCard(tasks={"task": task}, parameter_count=1, **facts, **versions))


def is_covered_or_withheld(result, name, exact):
    return (estimate := result.metrics.get(name)) is None or estimate.lower <= exact <= estimate.upper


def draw_small_sample(positive_count, negative_count, separation, seed):
    labels = np.repeat(np.float32([1, 0]), [positive_count, negative_count])
    outputs = np.random.default_rng(seed).normal(separation * labels - 2).astype(np.float32)
    return outputs, labels, np.arange(len(labels))


@pytest.mark.parametrize(
    ("subject_count", "row_count"),
    [(24, 1), (24, 30), create_open_case(4, 200, reason="the noise hides so few subjects")],
)
def test_the_prevalence_includes_the_rows_of_frequent_patients(subject_count, row_count):
    hit_count = 0
    for seed in range(10):
        frequent = [
            np.repeat(part, row_count) for part in draw_rows(BINARY, subject_count, seed=seed, mean_logit=0)
        ]
        frequent[2] += 3000
        parts = zip(draw_rows(BINARY, 3000, seed=seed), frequent, strict=True)
        rows = [np.concatenate(pair) for pair in parts]
        result = estimate_from_rows(BINARY, rows, variance=VARIANCE, seed=seed)
        hit_count += is_covered_or_withheld(result, "prevalence", rows[1].mean())
    assert hit_count >= 8


@pytest.mark.parametrize("scaling", [{"mean": 12, "std": 2}, {}])
def test_the_error_of_a_regression_is_right_with_any_mean_and_std(scaling):
    task, generator = TaskSettings(type="regression", **scaling), np.random.default_rng(0)
    predictions = generator.normal(12, 1.2, 3600).astype(np.float32)
    labels = generator.normal(predictions, 1.6).astype(np.float32)
    rows = (predictions - task.mean) / task.std, labels, np.arange(len(labels))
    result = estimate_from_rows(task, rows, variance=VARIANCE)
    assert is_covered_or_withheld(result, "mean_absolute_error", np.abs(predictions - labels).mean())


def test_a_high_auroc_with_a_margin_over_a_quarter_has_a_warning():
    results = [
        estimate_from_rows(BINARY, draw_small_sample(28, 141, 1.7, seed), variance=VARIANCE, seed=seed)
        for seed in range(30)
    ]
    scores = [(result, result.metrics["auroc"]) for result in results if result.metrics]
    imprecise = [result for result, auroc in scores if auroc.value - auroc.lower > 0.25]
    assert [result.metrics["auroc"] for result in imprecise if not list_card_warnings(result)] == []


def test_a_small_sample_never_has_an_auroc_of_exactly_one_half_without_a_warning():
    false_estimates = []
    for seed in range(60):
        rows = draw_small_sample(22, 40, 1.3, seed)
        exact = create_task_type(BINARY).compute_metrics(*rows[:2]).auroc
        check_setup(exact > 0.55, f"seed {seed} has an AUROC of {exact}")
        result = estimate_from_rows(BINARY, rows, variance=VARIANCE, seed=seed)
        if result.metrics and not list_card_warnings(result):
            auroc = result.metrics["auroc"]
            false_estimates += [auroc] * (auroc.upper - auroc.lower < 0.01)
    assert false_estimates == []


def draw_regression(name, seed):
    """Return the predictions and the labels."""
    generator = np.random.default_rng(seed)
    signal, noise = generator.normal(size=(2, 30_000))
    if name == "long_tail":
        return np.exp(0.5 * signal + 0.5), np.exp(0.5 * signal + noise)
    mean, std = {"potassium": (4.1, 0.2), "fraction": (0.004, 0.001), "glucose": (130, 40)}[name]
    return mean + 0.6 * std * signal, mean + std * (0.6 * signal + 0.8 * noise)


@pytest.mark.parametrize(
    ("name", "scaling", "omission"),
    [
        ("long_tail", {"mean": 1.9, "std": 2.9}, None),
        ("glucose", {"mean": 130, "std": 40}, None),
        ("glucose", {}, "scale"),
        ("potassium", {}, "scale"),
        ("fraction", {}, "scale"),
    ],
)
def test_each_figure_of_a_regression_is_covered_or_withheld_for_its_scale(name, scaling, omission):
    task, (predictions, labels) = TaskSettings(type="regression", **scaling), draw_regression(name, 0)
    rows = (predictions - task.mean) / task.std, labels, np.arange(len(labels))
    result, errors = estimate_from_rows(task, rows, variance=VARIANCE), predictions - labels
    assert (result.omission, "r2" in result.metrics) == (omission, omission is None)
    assert ["mean and std" in text for text in list_card_warnings(result)] == [True] * bool(omission)
    assert is_covered_or_withheld(result, "r2", 1 - np.square(errors).mean() / labels.var())
    assert is_covered_or_withheld(result, "mean_absolute_error", np.abs(errors).mean())
    assert is_covered_or_withheld(result, "mean_error", errors.mean())


@pytest.mark.parametrize("factor", [0.01, 0.05, 0.2])
def test_predictions_in_a_few_bins_give_no_false_auroc(factor):
    outputs, labels, subject_ids = draw_rows(BINARY, 50_000, seed=0)
    outputs = factor * (outputs + 2.5) - 2.3
    result = estimate_from_rows(BINARY, (outputs, labels, subject_ids), variance=VARIANCE)
    assert is_covered_or_withheld(
        result, "auroc", create_task_type(BINARY).compute_metrics(outputs, labels).auroc
    )
    assert ["too similar" in text for text in list_card_warnings(result)] == [True] * (
        "auroc" not in result.metrics
    )


def test_an_interval_that_a_long_tail_widens_does_not_blame_the_number_of_subjects():
    generator = np.random.default_rng(0)
    labels = generator.lognormal(size=50_000)
    task = TaskSettings(type="regression", mean=float(labels.mean()), std=float(labels.std()))
    outputs = (labels * generator.lognormal(0, 0.1, len(labels)) - task.mean) / task.std
    result = estimate_from_rows(task, (outputs, labels, np.arange(len(labels))), variance=VARIANCE)
    assert ["beyond 5 std" in text for text in list_card_warnings(result)] == [True]


def test_labels_that_are_mostly_0_keep_their_figures():
    generator = np.random.default_rng(0)
    predictions = 2.0 * (generator.random(30_000) < 0.2)
    labels = predictions * generator.uniform(0.3, 1.7, len(predictions))
    task = TaskSettings(type="regression", mean=0.4, std=0.9)
    rows = (predictions - task.mean) / task.std, labels, np.arange(len(labels))
    estimate = estimate_from_rows(task, rows, variance=VARIANCE).metrics["r2"]
    assert estimate.lower <= 1 - np.square(predictions - labels).mean() / labels.var() <= estimate.upper


def test_the_warning_of_missing_counts_names_the_minimum_of_subjects():
    result = estimate_from_rows(BINARY, draw_rows(BINARY, 100, seed=0), variance=VARIANCE, seed=0)
    (warning,) = list_card_warnings(replace(result, site_count=0, metrics={}, omission=None))
    assert "no site has sent counts" in warning and "minimum_subject_count" in warning
