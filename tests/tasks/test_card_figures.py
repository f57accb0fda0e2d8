"""A model card's interval covers the exact value, or the card withholds the figure or warns of it."""

import numpy as np
import pytest

from mtfed.protocol.learning import TaskSettings
from mtfed.reporting.card_page import list_warnings
from mtfed.reporting.model_card import ModelCard, TaskCard
from mtfed.tasks import create_task_type
from mtfed.tasks.score_counts import PART_VARIANCE
from tests.support.open_bugs import check_setup, create_open_case, mark_open_bug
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
    "row_count", [1, create_open_case(30, reason="a stratum with few subjects is dropped with all its rows")]
)
def test_the_prevalence_includes_the_rows_of_frequent_patients(row_count):
    hit_count = 0
    for seed in range(10):
        frequent = [np.repeat(part, row_count) for part in draw_rows(BINARY, 24, seed=seed, mean_logit=0)]
        frequent[2] += 3000
        parts = zip(draw_rows(BINARY, 3000, seed=seed), frequent, strict=True)
        rows = [np.concatenate(pair) for pair in parts]
        result = estimate_from_rows(BINARY, rows, variance=VARIANCE, seed=seed)
        hit_count += is_covered_or_withheld(result, "prevalence", rows[1].mean())
    assert hit_count >= 8


@pytest.mark.parametrize(
    "scaling",
    [{"mean": 12, "std": 2}, create_open_case({}, reason="label and prediction are both clipped to 5")],
)
def test_the_error_of_a_regression_is_right_with_any_mean_and_std(scaling):
    task, generator = TaskSettings(type="regression", **scaling), np.random.default_rng(0)
    predictions = generator.normal(12, 1.2, 3600).astype(np.float32)
    labels = generator.normal(predictions, 1.6).astype(np.float32)
    rows = (predictions - task.mean) / task.std, labels, np.arange(len(labels))
    result = estimate_from_rows(task, rows, variance=VARIANCE)
    assert is_covered_or_withheld(result, "mean_absolute_error", np.abs(predictions - labels).mean())


@mark_open_bug("the interval's width is tested after it has been clipped at 1")
def test_a_high_auroc_with_a_margin_over_a_quarter_has_a_warning():
    results = [
        estimate_from_rows(BINARY, draw_small_sample(28, 141, 1.7, seed), variance=VARIANCE, seed=seed)
        for seed in range(30)
    ]
    scores = [(result, result.metrics["auroc"]) for result in results if result.metrics]
    imprecise = [result for result, auroc in scores if auroc.value - auroc.lower > 0.25]
    assert [result.metrics["auroc"] for result in imprecise if not list_card_warnings(result)] == []


@mark_open_bug("all bins of a small sample are merged, which gives 0.5 in every replicate")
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
