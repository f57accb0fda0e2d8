"""One subject's effect on a task's sums, including that on other subjects' terms, relative to their noise."""

import dataclasses

import numpy as np
import pytest

from mtfed.data.dataset import SiteDataset
from mtfed.model.training.cross_validation import compute_cross_validation_sums
from mtfed.model.training.sampling import RowSampler
from mtfed.protocol.learning import TaskState
from mtfed.tasks.statistics import NOISE_SCALE, SUBJECT_BOUND, flatten_statistics
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_directive,
    create_round,
    create_trainer,
    define_federation,
)

pytestmark = pytest.mark.usefixtures("single_threaded_torch")


@pytest.fixture
def compute_terms(tmp_path):
    """Return a function that gives a new trainer's terms for heads of zeros. It adds all noise, or none."""
    definition, model = define_federation(tmp_path)
    zeros = np.zeros(definition.layout.head_size, np.float32)
    model = dataclasses.replace(model, heads=dict.fromkeys(TASKS, zeros))

    def compute(dataset, task, *, has_noise=False, squared_error=0.2, is_masked=True, round_number=1):
        directive = create_directive(
            [task],
            training={"step_count": 0},
            noise_site_counts={task: 1 if has_noise else 10**12},
            squared_errors={task: squared_error},
            task_states={task: TaskState(row_ratio=1.0)},
        )
        inputs = create_round(
            model, directive, round_number=round_number, is_masked=is_masked, has_paired_noise=False
        )
        site = SiteDataset.split_at(dataset, dataset.row_count)
        return create_trainer(definition, site, minimum_subject_count=11).train_round(inputs).tasks[task]

    return compute


def test_averaging_rounds_and_restarts_leaves_noise_in_the_cross_validation_sums(compute_terms):
    def compute_sums(dataset, **options):
        return flatten_statistics(compute_terms(dataset, "level", **options)["cross_validation"])

    errors = []
    for seed in range(30):
        dataset = create_dataset(40 + seed, seed)
        dataset = dataclasses.replace(dataset, subject_ids=dataset.subject_ids // 2)
        sums = [compute_sums(dataset, has_noise=True, round_number=number) for number in range(1, 11)]
        errors.append(np.mean(sums, axis=0) - compute_sums(dataset))
    np.testing.assert_allclose(np.std(errors, axis=0) / NOISE_SCALE, [2, 1, 1], rtol=0.35)


def test_a_subject_with_extreme_values_moves_the_covariance_by_at_most_half_of_its_offset(compute_terms):
    for seed in range(4):
        dataset, covariances = create_dataset(200, seed), []
        for value in (0, 5, -5):
            dataset.features[dataset.labels["days"].argmax()] = value
            covariances.append(float(compute_terms(dataset, "days")["cross_validation"]["covariance_sum"]))
        assert covariances[1:] == pytest.approx(2 * covariances[:1], abs=NOISE_SCALE)


class IdentityPermutationGenerator(np.random.Generator):
    """Removing the last subject leaves the other subjects' folds unchanged."""

    def permutation(self, subject_count):
        return np.arange(subject_count)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a subject can reverse other folds' predictors")
def test_a_subject_moves_the_covariance_of_one_feature_without_signal_by_at_most_half_of_its_offset():
    def compute_covariance(dataset):
        return compute_cross_validation_sums(
            RowSampler(dataset),
            dataset.features[:, :1, :1],
            "days",
            generator=IdentityPermutationGenerator(np.random.PCG64(0)),
            minimum_subject_count=11,
            report_progress=lambda: None,
        )[0]

    changes = [
        abs(compute_covariance(dataset) - compute_covariance(dataset.select_rows(slice(-1))))
        for dataset in (create_dataset(400, seed) for seed in range(400))
    ]
    assert max(changes) <= NOISE_SCALE


def test_top_coding_does_not_spread_an_outlier_beyond_the_bound_of_one_subject(compute_terms):
    dataset = create_dataset(72)
    dataset.features[:] = dataset.features[0]  # The gradients are then parallel.
    dataset.labels["days"][:] = np.r_[140, 45 + np.arange(12) / 10, np.full(59, 40)]
    with_outlier, without_outlier = (
        compute_terms(rows, "days", squared_error=0.1, is_masked=False)["head"]["gradient"]
        for rows in (dataset, dataset.select_rows(slice(1, None)))
    )
    assert np.linalg.norm(with_outlier - without_outlier) <= SUBJECT_BOUND


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a subject moves the level of 11 errors")
def test_removing_one_of_11_outliers_moves_a_top_coded_head_by_at_most_the_subject_bound(compute_terms):
    dataset = create_dataset(72)
    dataset.labels["days"][:] = np.r_[60 + np.arange(11) / 10, np.linspace(38, 42, 61)]
    with_subject, without_subject = (
        compute_terms(rows, "days", squared_error=0.65, is_masked=False)["head"]["gradient"]
        for rows in (dataset, dataset.select_rows(slice(1, None)))
    )
    assert np.linalg.norm(with_subject - without_subject) <= SUBJECT_BOUND


@pytest.mark.parametrize(
    ("task", "label", "row_count", "squared_error"),
    [("days", 200, 1, 4.0), ("level", 1, 40, 0.2)],
    ids=["outlier", "long_stay"],
)
def test_the_noise_of_the_squared_errors_covers_one_subject(
    compute_terms, task, label, row_count, squared_error
):
    def compute_sum(rows, **options):
        return compute_terms(rows, task, squared_error=squared_error, **options)["squared_error_sum"]

    dataset = create_dataset(200)
    dataset = dataclasses.replace(dataset, subject_ids=np.maximum(dataset.subject_ids - row_count + 1, 0))
    dataset.labels[task][:row_count] = label
    change = compute_sum(dataset) - compute_sum(dataset.select_rows(slice(row_count, None)))
    sums = [compute_sum(dataset, has_noise=True, round_number=number) for number in range(1, 41)]
    assert abs(change) < 0.7 * np.std(sums)
