"""A head trains correctly for any distribution of the rows per subject."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.special import expit

from mtfed.learning.row_weights import estimate_row_ratio, limit_row_counts
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    define_value,
    finish_cycle,
    predict_means,
)

SUBJECT_COUNT = 800
LABELS = {
    "outcome": lambda values, generator: (
        generator.random(len(values)) < expit(values[:, :3] @ [1.5, 1.2, 1] - 1.2)
    ),
    "value": define_value(0),
}
SUBJECT_INDEXES = np.arange(SUBJECT_COUNT)
ROW_COUNTS = {
    "one_percent": lambda site_index: np.where(SUBJECT_INDEXES % 97 == 0, 1000, 1),
    "one_subject": lambda site_index: np.where(SUBJECT_INDEXES + site_index == 0, 100_000, 1),
    "one_in_eight": lambda site_index: np.where(SUBJECT_INDEXES % 8 == 0, 200, 1),
}


def create_site(site_index, row_counts):
    """Each subject repeats its one row and its labels."""
    dataset = create_rows(SUBJECT_COUNT, LABELS, seed=site_index)
    dataset = dataset.select_rows(np.repeat(SUBJECT_INDEXES, row_counts))
    return replace(dataset, prediction_times=np.arange(dataset.row_count).astype("datetime64[h]"))


@pytest.mark.parametrize("distribution", ROW_COUNTS)
@pytest.mark.parametrize(
    ("task", "settings", "minimum_skill"), [("outcome", BINARY, 0.35), ("value", REGRESSION, 0.75)]
)
def test_long_stays_do_not_make_a_head_diverge(tmp_path, distribution, task, settings, minimum_skill):
    """With one row for each subject, the skills are .40 and .79."""
    sites = [create_site(index, ROW_COUNTS[distribution](index)) for index in range(5)]
    federation = create_federation(tmp_path, {task: settings}, sites)
    finish_cycle(federation)
    holdout = create_rows(5000, LABELS, seed=99)
    assert compute_skill(federation, task, holdout) > minimum_skill
    assert predict_means(federation, task, holdout).mean() == pytest.approx(
        holdout.labels[task].mean(), abs=0.06
    )
    assert federation.state.embedding_norm > 1


@pytest.mark.parametrize("shape", [0.7, 1.1, 3])
def test_the_subjects_weights_have_a_mean_of_1(shape):
    row_counts = np.ceil(3 * np.random.default_rng(0).pareto(shape, 5000)).astype(int)
    row_ratio = estimate_row_ratio(row_counts)
    assert limit_row_counts(row_counts, row_ratio).mean() == pytest.approx(row_ratio, rel=1e-3)


def test_every_row_of_ordinary_stays_counts():
    row_counts = np.random.default_rng(0).integers(1, 200, 5000)
    np.testing.assert_array_equal(limit_row_counts(row_counts, estimate_row_ratio(row_counts)), row_counts)
