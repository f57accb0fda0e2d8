"""The intervals and the local model of `mtfed site compare`."""

import numpy as np
import pytest

from mtfed.model.comparison.baseline import LocalBaseline
from mtfed.model.comparison.confidence_intervals import compare_outputs
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type
from tests.model.training_setup import BINARY, TASKS, create_dataset, create_site_dataset, define_federation


def compare_rows(federation_outputs, local_outputs, labels, *, rows_per_subject=1):
    return compare_outputs(
        create_task_type(BINARY),
        federation_outputs=federation_outputs.repeat(rows_per_subject),
        local_outputs=local_outputs.repeat(rows_per_subject),
        labels=labels.repeat(rows_per_subject),
        subject_ids=np.arange(len(labels)).repeat(rows_per_subject),
    )


@pytest.fixture
def noise():
    return np.random.default_rng(0).normal(size=200)


def create_labels(positive_count):
    return (np.arange(200) < positive_count).astype(np.float32)


def test_an_interval_has_the_width_of_the_rank_sum_statistic_however_many_rows_a_subject_has(noise):
    expected_width = 2 * 1.96 * np.sqrt(201 / (12 * 100 * 100))
    for rows_per_subject in (1, 10):
        result = compare_rows(noise, noise, create_labels(100), rows_per_subject=rows_per_subject)
        estimate = result.metrics["auroc"].federation
        assert estimate.upper - estimate.lower == pytest.approx(expected_width, rel=0.1)
        assert result.verdict == "inconclusive"


def test_pairing_detects_a_difference_far_inside_the_separate_intervals(noise):
    labels = create_labels(100)
    result = compare_rows(noise + 0.05 * labels, noise, labels)
    assert result.verdict == "better"
    assert result.metrics["auroc"].federation.value < result.metrics["auroc"].local.upper
    assert compare_rows(noise, noise + 0.05 * labels, labels).verdict == "worse"


@pytest.mark.parametrize("positive_count", [0, 2])
def test_few_positive_subjects_give_no_verdict(noise, positive_count):
    labels = create_labels(positive_count)
    result = compare_rows(labels, noise, labels, rows_per_subject=10)
    assert (result.verdict, bool(result.metrics)) == ("too_few_subjects", positive_count > 0)


def test_few_subjects_of_a_long_tail_do_not_make_the_true_model_worse():
    task_type, generator = create_task_type(TaskSettings(type="regression")), np.random.default_rng(0)

    def get_verdict(subject_count, local_factor):
        values, noise = generator.normal(size=(2, subject_count))
        return compare_outputs(
            task_type,
            federation_outputs=np.exp(values + 0.5),
            local_outputs=local_factor * np.exp(values + 0.5),
            labels=np.exp(values + noise),
            subject_ids=np.arange(subject_count),
        ).verdict

    assert "worse" not in {get_verdict(17, 0.7) for _ in range(20)}
    assert get_verdict(1000, 0.1) == "better"


def test_the_local_baseline_learns_noisy_regression_labels_with_a_custom_encoder(tmp_path):
    dataset, test = create_site_dataset(400), create_dataset(500, seed=2)
    for part in (dataset.training, dataset.validation):
        part.labels["days"] += np.random.default_rng(3).normal(0, 5, part.row_count)
    baseline = LocalBaseline(define_federation(tmp_path, "Plain")[0], {"days": TASKS["days"]}, dataset)
    baseline.train_models()
    outputs = baseline.compute_outputs("days", test, np.arange(500))
    assert create_task_type(TASKS["days"]).compute_metrics(outputs, test.labels["days"]).r2 > 0.9
