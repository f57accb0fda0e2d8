"""The sites' reports add up to the metrics of the pooled validation rows."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.aggregation.metrics import summarize_reports, summarize_validation
from mtfed.model.task_types import create_task_type
from mtfed.protocol.validation import SUM_NAMES
from tests.aggregation.federation import SITE_IDS, Federation
from tests.support.validation import BINARY, REGRESSION, create_reports, draw_rows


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


@pytest.mark.parametrize("site_count", [7, 120])
@pytest.mark.parametrize("name", SUM_NAMES)
def test_one_faulty_site_cannot_dominate(site_count, name):
    faulty, *reports = create_reports(BINARY, draw_sites(BINARY, site_count, 7000 // site_count), seed=0)
    expected = summarize_reports(BINARY, reports)
    for count_factor in (1, 10**6):
        sums = {other: count_factor * getattr(faulty, other) for other in ("subject_count", *SUM_NAMES)}
        for factor in (-1e20, -10, -1, 0, 2, 10, 1e20):
            summary = summarize_reports(
                BINARY, [*reports, replace(faulty, **sums | {name: factor * sums[name]})]
            )
            tolerance = 0.8 / np.sqrt(site_count)
            assert summary.auroc - 0.5 == pytest.approx(expected.auroc - 0.5, rel=2 * tolerance)
            assert summary.predicted_over_observed == pytest.approx(
                expected.predicted_over_observed, rel=tolerance
            )
            if abs(factor) == 1e20:
                assert summary.auroc == pytest.approx(expected.auroc, abs=0.02)


def test_an_absent_site_makes_no_peak_while_the_model_improves():
    sites = draw_sites(BINARY, len(SITE_IDS), 500)
    noise = np.random.default_rng(99).normal(size=500).astype(np.float32)

    def compute_curve(absent_rounds):
        federation, summaries = Federation(), []
        for round_index, noise_scale in enumerate([2.0, 1.5, 1.0, 0.8, 0.8]):
            # The model is worse at the first site than at the others.
            rows = [
                (outputs + (noise_scale + 2 * (index == 0)) * noise, *rest)
                for index, (outputs, *rest) in enumerate(sites)
            ]
            plan, payloads = federation.plan_round(), {}
            for site_id, validation in zip(SITE_IDS, create_reports(BINARY, rows), strict=True):
                if site_id != SITE_IDS[0] or round_index not in absent_rounds:
                    reports = federation.create_result(plan, site_id)["reports"]
                    reports["common"] = replace(reports["common"], validation=validation)
                    payloads[site_id] = federation.create_payload(plan, site_id, reports=reports)
            manifest = federation.commit_payloads(plan, payloads).manifest
            summaries.append(manifest.heads["common"].parent_validation)
        return summaries

    expected, actual = compute_curve(()), compute_curve((1, 2, 4))
    assert [summary.auroc for summary in actual] == pytest.approx(
        [summary.auroc for summary in expected], abs=0.01
    )
    assert actual[4].auroc == pytest.approx(actual[3].auroc)
    assert {summary.subject_count for summary in actual} == {500 * len(SITE_IDS)}
    assert actual[4].coverage == pytest.approx(1 - 1 / len(SITE_IDS))


def test_a_site_that_is_no_longer_a_member_is_not_imputed():
    (report,) = create_reports(BINARY, draw_sites(BINARY, 1, 10))
    state = {"common": {"revoked": report, SITE_IDS[0]: report}, "removed task": {SITE_IDS[0]: report}}
    summaries, next_state = summarize_validation(Federation().plan_round(), {}, state)
    assert (summaries, next_state) == ({}, {"common": {SITE_IDS[0]: report}, "rare": {}})


def test_noise_never_makes_a_scarce_task_look_perfect_or_removes_its_score():
    sites = draw_sites(BINARY, 3, 15)
    summaries = [summarize_reports(BINARY, create_reports(BINARY, sites, seed=seed)) for seed in range(100)]
    assert all(summary.auroc < 0.98 and summary.score_standard_error > 0.1 for summary in summaries)
