"""The sites' reports add up to the metrics of the pooled validation rows."""

import numpy as np
import pytest

from mtfed.model.training.validation import add_validation_terms
from mtfed.tasks import create_task_type
from tests.aggregation.federation import SITE_IDS, Federation
from tests.support.validation import BINARY, REGRESSION, create_reports, draw_rows, summarize_reports


def draw_sites(task, site_count, subject_count):
    return [draw_rows(task, subject_count, seed=seed) for seed in range(site_count)]


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize(("site_count", "subject_count"), [(1, 4000), (5, 800), (400, 10)])
def test_exact_reports_give_the_pooled_metrics_in_any_split(task, site_count, subject_count):
    sites = draw_sites(task, site_count, subject_count)
    outputs, labels, _ = map(np.concatenate, zip(*sites, strict=True))
    expected = create_task_type(task).compute_metrics(outputs, labels)
    predictions = create_task_type(task).convert_outputs(outputs)
    errors = np.abs(predictions - labels)
    summary = summarize_reports(task, create_reports(task, sites))
    assert (summary.auroc, summary.r2) == pytest.approx((expected.auroc, expected.r2), abs=0.015)
    assert summary.predicted_over_observed == pytest.approx(predictions.mean() / labels.mean(), rel=1e-4)
    assert summary.loss == pytest.approx(np.mean(-np.log1p(-errors) if task == BINARY else errors**2))


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
def test_the_standard_error_covers_the_privacy_noise_of_small_sites(task):
    sites = draw_sites(task, 120, 20)
    exact = summarize_reports(task, create_reports(task, sites))
    summaries = [summarize_reports(task, create_reports(task, sites, seed=seed)) for seed in range(15)]
    z_scores = [(summary.score - exact.score) / summary.score_standard_error for summary in summaries]
    assert 0.3 < np.sqrt(np.mean(np.square(z_scores))) < 1.3
    assert max(summary.score_standard_error for summary in summaries) < 0.05


def test_the_manifest_has_the_metrics_and_the_coverage_of_the_sites_that_delivered():
    federation, site_ids = Federation(), SITE_IDS[2:]
    plan, reports = federation.plan_round(), create_reports(BINARY, draw_sites(BINARY, len(site_ids), 500))
    results = {site_id: federation.create_result(plan, site_id) for site_id in site_ids}
    for result, report in zip(results.values(), reports, strict=True):
        add_validation_terms(result.tasks["common"], report)
    heads = federation.commit_results(plan, results).manifest.heads
    summary, counts = heads["common"].parent_validation, federation.label_counts
    assert (summary.site_count, summary.subject_count) == (len(site_ids), 500 * len(site_ids))
    assert summary.auroc == pytest.approx(summarize_reports(BINARY, reports).auroc)
    assert (
        summary.coverage
        == sum(counts[site_id]["common"] for site_id in site_ids) / plan.total_label_counts["common"]
    )
    assert heads["rare"].parent_validation is None


def test_noise_never_makes_a_scarce_task_look_perfect_or_removes_its_score():
    sites = draw_sites(BINARY, 3, 15)
    summaries = [summarize_reports(BINARY, create_reports(BINARY, sites, seed=seed)) for seed in range(100)]
    assert all(summary.auroc < 0.98 and summary.score_standard_error > 0.1 for summary in summaries)
