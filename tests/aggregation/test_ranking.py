"""The best version of a task, and its alerts."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.aggregation.metrics import summarize_reports
from mtfed.aggregation.ranking import ALERT_VERSION_COUNT, WARMUP_VERSION_COUNT, VersionRanking
from mtfed.protocol.validation import ValidationSummary, VersionValidation
from tests.support.validation import BINARY, REGRESSION, create_reports, draw_rows


def rank_summaries(summaries):
    """Return the best version, and the alert after each version."""
    ranking, alerts = VersionRanking(), []
    for version, summary in enumerate(summaries):
        ranking.add_version(VersionValidation(version=version, tasks={"task": summary}))
        alerts.append(ranking.list_alerts(["task"]).get("task"))
    assert ranking.list_alerts(["other task"]) == {}
    return ranking.find_best_versions()["task"].version, alerts


def create_summary(auroc, **changes):
    return replace(ValidationSummary(site_count=20, subject_count=1000, coverage=1.0, auroc=auroc), **changes)


def simulate_summaries(task, distortions, *, seed=0, subject_count=60):
    """Score one model for each (bias, error scale) of `distortions` at 30 sites, with privacy noise."""
    generator = np.random.default_rng(1000 + seed)
    sites = [draw_rows(task, subject_count, seed=30 * seed + index) for index in range(30)]
    summaries = []
    for bias, scale in distortions:
        rows = [(outputs + generator.normal(bias, scale, subject_count), *rest) for outputs, *rest in sites]
        summaries.append(summarize_reports(task, create_reports(task, rows, seed=seed)))
    return summaries


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize(("seed", "subject_count"), [(0, 3), (1, 10), (2, 60), (3, 300)])
def test_a_healthy_task_raises_no_alert(task, seed, subject_count):
    distortions = [(2.5 * 0.6**version, 0.1 + 2 * 0.6**version) for version in range(25)]
    _, alerts = rank_summaries(simulate_summaries(task, distortions, seed=seed, subject_count=subject_count))
    assert not any(alerts)


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize(
    ("distortion", "expected_text"), [((0, 3), "is falling"), ((-1, 0), "is miscalibrated")]
)
def test_a_lasting_problem_raises_an_alert_until_it_ends(task, distortion, expected_text):
    distortions = [(0, 0)] * WARMUP_VERSION_COUNT + [distortion] * ALERT_VERSION_COUNT + [(0, 0)]
    _, (*earlier_alerts, alert, last_alert) = rank_summaries(simulate_summaries(task, distortions))
    assert expected_text in alert and not any([*earlier_alerts, last_alert])


def test_a_slow_decline_raises_an_alert_that_names_the_best_version():
    scores = [0.7, 0.83, *np.linspace(0.829, 0.8, 400)]
    best_version, alerts = rank_summaries(map(create_summary, scores))
    assert (best_version, alerts[-1]) == (
        1,
        "task task is falling: its AUROC is 0.800, against 0.830 in version 1",
    )


@pytest.mark.parametrize("changes", [{"coverage": 0.3}, {"subject_count": 800}, {"subject_count": 0}])
def test_a_score_on_other_subjects_is_neither_the_best_nor_the_start_of_a_fall(changes):
    summaries = [create_summary(0.95, **changes), create_summary(0.81), *[create_summary(0.8)] * 20]
    best_version, alerts = rank_summaries(summaries)
    assert best_version == 1 and not any(alerts)


def test_one_version_with_fewer_subjects_does_not_reset_the_best():
    summaries = [create_summary(0.81), create_summary(0.8), create_summary(0.9, subject_count=800)]
    assert rank_summaries(summaries)[0] == 0
