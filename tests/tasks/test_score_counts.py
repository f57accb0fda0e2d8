"""The counts of an alliance-wide evaluation, their noise, and the intervals that follow from them."""

import numpy as np
import pytest

from mtfed.reporting.count_metrics import estimate_metrics
from mtfed.site.rounds.evaluation import draw_noise
from mtfed.tasks import create_task_type
from mtfed.tasks.score_counts import COUNTS_SHAPE, PART_VARIANCE, count_rows, summarize_counts
from tests.support.validation import BINARY, REGRESSION, draw_rows


def estimate_from_rows(task, rows, *, variance, seed=0):
    task_type = create_task_type(task)
    counts = count_rows(task_type, *rows).ravel()
    counts += np.sqrt(variance) * np.random.default_rng(seed).normal(size=len(counts))
    summary = summarize_counts(np.array([5, 0, variance, *counts]))
    return estimate_metrics(summary, task, is_continuous=task_type.is_continuous)


def repeat_rows(rows, *, maximum_count):
    counts = np.random.default_rng(0).integers(1, maximum_count + 1, len(rows[0]))
    return [np.repeat(values, counts) for values in rows]


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize("row_count", [1, 3, 64, 5000])
@pytest.mark.parametrize("spread", [0, 10])
def test_one_subject_adds_a_norm_of_at_most_1_to_each_histogram(task, row_count, spread):
    generator = np.random.default_rng(row_count)
    outputs = 20 - spread * generator.exponential(size=row_count)
    labels = generator.integers(2, size=row_count).astype(np.float32)
    counts = count_rows(create_task_type(task), outputs, labels, np.zeros(row_count, np.int64))
    parts = np.split(counts, np.array([1, 2]) * np.prod(COUNTS_SHAPE[1:]))
    assert 0 < max(map(np.linalg.norm, parts)) <= 1 + 1e-12
    assert np.linalg.norm(counts) <= np.sqrt(2) + 1e-12


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize("maximum_count", [1, 50])
def test_without_noise_the_metrics_are_those_of_the_rows(task, maximum_count):
    rows = repeat_rows(draw_rows(task, 20_000, seed=1), maximum_count=maximum_count)
    task_type, result = create_task_type(task), estimate_from_rows(task, rows, variance=0)
    exact = task_type.compute_metrics(*rows[:2])
    assert result.row_count == exact.row_count
    for name in ("r2", "mean_absolute_error") if task is REGRESSION else ("auroc", "auprc"):
        assert result.metrics[name].value == pytest.approx(getattr(exact, name), abs=0.006)
    for item in result.thresholds:
        alerts = rows[1][task_type.convert_outputs(rows[0]) >= item.threshold]
        assert (item.sensitivity.value, item.ppv.value) == pytest.approx(
            (alerts.sum() / rows[1].sum(), alerts.mean()), abs=1e-4
        )
    assert all(
        point.observed.value == pytest.approx(point.predicted, abs=0.06) for point in result.calibration
    )


@pytest.mark.parametrize(("task", "name"), [(BINARY, "auroc"), (BINARY, "auprc"), (REGRESSION, "r2")])
@pytest.mark.parametrize("maximum_count", [1, 20])
def test_the_intervals_cover_the_exact_value(task, name, maximum_count):
    hit_count = 0
    for seed in range(40):
        rows = repeat_rows(draw_rows(task, 3000, seed=seed), maximum_count=maximum_count)
        estimate = estimate_from_rows(task, rows, variance=9, seed=seed).metrics[name]
        exact = getattr(create_task_type(task).compute_metrics(*rows[:2]), name)
        hit_count += estimate.lower <= exact <= estimate.upper
    assert hit_count >= 36


def test_a_class_that_is_lost_in_the_noise_gives_no_metric():
    rows = draw_rows(BINARY, 1000, seed=0, mean_logit=-6)
    assert rows[1].any()
    assert not estimate_from_rows(BINARY, rows, variance=9).metrics


def test_no_repetition_averages_all_of_the_noise_away():
    values = np.zeros(4000)

    def compute_variance(noises):
        return np.var(np.mean(noises, axis=0)) / PART_VARIANCE

    assert compute_variance([draw_noise(b"key", values, 1, 4)]) == pytest.approx(3 / 4, rel=0.1)
    repeats = [draw_noise(b"key", values, round_number, 1) for round_number in range(30)]
    assert compute_variance(repeats) == pytest.approx(2, rel=0.1)
    similar_versions = [draw_noise(b"key", values + index / 1e6, index, 1) for index in range(30)]
    assert compute_variance(similar_versions) == pytest.approx(1, rel=0.15)
    # A larger share adds independent noise to a smaller one, so that the two together show no more.
    small, large = (draw_noise(b"key", values, 1, share_count) for share_count in (20, 10))
    assert abs(np.corrcoef(small, large - small)[0, 1]) < 0.06
    assert np.var(large - small) == pytest.approx(np.var(small), rel=0.15)
