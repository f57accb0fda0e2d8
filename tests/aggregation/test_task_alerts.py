"""The alerts on a task's validation metrics, and its best version."""

import numpy as np
import pytest

from mtfed.learning.served_metrics import find_best_versions, list_task_alerts
from mtfed.learning.state import read_state
from mtfed.model.training.validation import add_validation_terms
from mtfed.protocol.settings import Settings
from tests.aggregation.federation import Federation
from tests.support.open_bugs import mark_open_bug
from tests.support.validation import BINARY, REGRESSION, create_reports, draw_rows

SITE_IDS = [f"site-{index:02}" for index in range(30)]


def create_federation(task):
    return Federation(Settings(tasks={"task": task}), {site_id: {"task": 500} for site_id in SITE_IDS})


def run_cycle(federation, *, bias=0.0, error_scale=0.0, seed=0, subject_count=60, site_ids=SITE_IDS):
    """Run a cycle whose versions are all scored with `bias` and `error_scale`. Return its last alert."""
    task, generator = federation.settings.tasks["task"], np.random.default_rng(1000 + seed)
    sites = [draw_rows(task, subject_count, seed=30 * seed + index) for index in range(len(site_ids))]
    rows = [(outputs + generator.normal(bias, error_scale, subject_count), *rest) for outputs, *rest in sites]
    reports = dict(zip(site_ids, create_reports(task, rows, seed=seed), strict=True))
    while True:
        plan = federation.plan_round()
        results = {site_id: federation.create_result(plan, site_id) for site_id in site_ids}
        for site_id, result in results.items():
            add_validation_terms(result.tasks["task"], reports[site_id])
        manifest = federation.commit_results(plan, results).manifest
        if read_state(manifest).cycle.has_ended:
            return list_task_alerts(manifest).get("task")


def grow_labels(federation):
    for counts in federation.label_counts.values():
        counts["task"] *= 2
    federation.commit_round()


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize(("seed", "subject_count"), [(0, 3), (1, 10), (2, 60), (3, 300)])
def test_a_healthy_task_raises_no_alert_and_its_last_scored_version_is_the_best(task, seed, subject_count):
    federation = create_federation(task)
    assert not run_cycle(federation, seed=seed, subject_count=subject_count)
    grow_labels(federation)
    assert not run_cycle(federation, seed=seed + 4, subject_count=subject_count)
    best_versions = find_best_versions(federation.manifest).values()
    assert {best.version for best in best_versions} == {federation.manifest.version - 1}


@mark_open_bug("the limit of the calibration's z-score does not allow for the number of tasks and reports")
def test_a_calibrated_task_with_an_unusual_draw_raises_no_alert():
    """Of the seeds, about 1 in 1,000 has such a draw."""
    assert not run_cycle(create_federation(BINARY), seed=15, subject_count=36)


@pytest.mark.parametrize(
    ("task", "distortion", "expected_text"),
    [
        (BINARY, {"bias": 1.0}, "is miscalibrated: it predicts"),
        (REGRESSION, {"bias": 1.0}, "is miscalibrated: its mean prediction"),
        (BINARY, {"error_scale": 3.0}, "is falling: its AUROC"),
        (REGRESSION, {"error_scale": 1.0}, "is falling: its R²"),
    ],
)
def test_a_problem_raises_an_alert_until_it_ends(task, distortion, expected_text):
    federation = create_federation(task)
    run_cycle(federation)
    grow_labels(federation)
    assert expected_text in run_cycle(federation, **distortion)
    grow_labels(federation)
    assert not run_cycle(federation)


def test_a_fall_that_absent_sites_can_explain_raises_no_alert():
    federation = create_federation(BINARY)
    run_cycle(federation, subject_count=300)
    grow_labels(federation)
    assert "falling" not in (
        run_cycle(federation, error_scale=1, subject_count=300, site_ids=SITE_IDS[:21]) or ""
    )
