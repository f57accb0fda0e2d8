"""A site's validation report is unbiased, and does not reveal one subject."""

import numpy as np
import pytest

from mtfed.model.training.sampling import SUBJECT_WEIGHT_FACTOR
from mtfed.model.training.validation import create_validation_report
from mtfed.protocol.base import decode, encode
from mtfed.protocol.validation import SUM_NAMES, ValidationReport
from mtfed.tasks.metrics import compute_curve_areas, count_pairs
from tests.support.validation import BINARY, REGRESSION, create_reports, draw_rows


def stack_sums(reports):
    return np.array([[getattr(report, name) for name in SUM_NAMES] for report in reports])


def test_pair_counts_match_their_definition_with_ties_weights_and_repeated_subjects():
    generator = np.random.default_rng(0)
    scores, targets, subjects = (generator.integers(limit, size=60) for limit in (8, 2, 9))
    weights = generator.uniform(size=60)
    pairs = np.outer(weights * targets, weights * (1 - targets)) * (subjects[:, None] != subjects)
    expected = (pairs.sum(), (pairs * np.sign(scores[:, None] - scores)).sum())
    assert count_pairs(scores, targets, weights, subjects) == pytest.approx(expected)


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize("rows_per_subject", [1, 4])
def test_noise_does_not_bias_any_sum(task, rows_per_subject):
    outputs, labels, subject_ids = draw_rows(task, 48, seed=1, mean_logit=-1)
    rows = (outputs, labels, subject_ids // rows_per_subject)
    errors = stack_sums(create_reports(task, [rows] * 1000, seed=0)) - stack_sums(
        create_reports(task, [rows])
    )
    assert (np.abs(errors.mean(axis=0)) <= 4 * errors.std(axis=0) / np.sqrt(len(errors))).all()


def test_the_same_model_gets_the_same_report_and_another_key_another():
    rows = draw_rows(BINARY, 20, seed=0)
    assert create_reports(BINARY, [rows], seed=0) == create_reports(BINARY, [rows], seed=0)
    assert create_reports(BINARY, [rows], seed=0) != create_reports(BINARY, [rows], seed=1)


def test_a_subject_with_300_rows_has_a_bounded_share():
    subject_ids = np.repeat(np.arange(21), [300] + [1] * 20)
    labels = (subject_ids == 0).astype(np.float32)
    report = create_validation_report(BINARY, 0 * labels, labels, subject_ids, noise_key=None)
    assert report.label_sum / report.subject_count == pytest.approx(
        SUBJECT_WEIGHT_FACTOR / (SUBJECT_WEIGHT_FACTOR + 20)
    )


def test_a_report_does_not_depend_on_the_value_of_an_outlier():
    outputs, labels, subject_ids = draw_rows(REGRESSION, 20, seed=0)
    sites = [(outputs, np.append(labels[:-1], outlier), subject_ids) for outlier in (25, 3e38)]
    assert create_reports(REGRESSION, sites[:1], seed=0) == create_reports(REGRESSION, sites[1:], seed=0)


def test_averaging_rounds_does_not_reveal_the_label_or_the_score_of_a_sites_only_subject():
    generator = np.random.default_rng(0)
    labels = np.arange(200.0) % 2
    mean_sums = []
    for index, label in enumerate(labels):
        reports = [
            create_validation_report(
                BINARY, outputs, np.array([label]), np.arange(1), noise_key=bytes([index])
            )
            for outputs in generator.normal(scale=0.01, size=(25, 1))
        ]
        mean_sums.append(stack_sums(reports).mean(axis=0))
    sums = dict(zip(SUM_NAMES, np.transpose(mean_sums), strict=True))
    assert compute_curve_areas(sums["label_sum"], labels)[0] < 0.87  # Flipping 20% gives 0.8.
    assert np.std(sums["prediction_sum"] - 0.5) > 0.2


def test_solving_1000_rounds_for_the_labels_gives_many_false_positives():
    """The observer knows every subject's score in every round. The loss is then linear in the labels."""
    generator = np.random.default_rng(0)
    labels, subject_ids = (np.arange(200) < 40).astype(np.float32), np.arange(200)
    outputs = generator.normal(size=(1000, 200))
    losses = [
        create_validation_report(BINARY, row, labels, subject_ids, noise_key=b"0").loss_sum for row in outputs
    ]
    design = np.column_stack([outputs, np.ones(len(outputs))])
    estimates = np.linalg.lstsq(design, np.logaddexp(0, outputs).sum(axis=1) - losses)[0][:-1]
    assert 0.5 < labels[estimates > 0.5].mean() < 0.8


def test_the_difference_of_two_rounds_does_not_reveal_a_small_change_of_one_score():
    outputs, labels, subject_ids = draw_rows(BINARY, 12, seed=0)
    changed_outputs = outputs + np.float32(0.1) * (subject_ids == 0)
    before, after = (
        stack_sums(create_reports(BINARY, [(values, labels, subject_ids)] * 100, seed=0))
        for values in (outputs, changed_outputs)
    )
    assert (after - before)[:, SUM_NAMES.index("loss_sum")].std() > 0.2


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize("output", [0, -3e38, 3e38, np.nan, np.inf])
def test_any_output_gives_a_valid_report_or_none(task, output):
    _, labels, subject_ids = draw_rows(task, 5, seed=0)
    report = create_validation_report(
        task, np.full(5, output, np.float32), labels, -subject_ids, noise_key=b"0"
    )
    assert (report is not None) == np.isfinite(output)
    assert report is None or decode(encode(report), ValidationReport) == report
