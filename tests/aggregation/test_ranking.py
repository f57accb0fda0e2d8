"""The best version of a task, and its alerts."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.learning.ranking import ALERT_VERSION_COUNT, WARMUP_VERSION_COUNT, VersionRanking
from mtfed.protocol.base import encode
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.listings import extract_ranking_input
from mtfed.protocol.validation import ValidationSummary, VersionValidation
from tests.support.validation import BINARY, REGRESSION, create_reports, draw_rows, summarize_reports


def rank_summaries(summaries, *, untrained_versions=()):
    """Return the best version, and the alert after each version. The summaries start at version 1."""
    ranking, alerts = VersionRanking(), []
    for version, summary in enumerate([create_summary(0.99), *summaries]):
        trained_tasks = () if version + 1 in untrained_versions else ("task",)
        ranking.add_version(
            VersionValidation(version=version, tasks={"task": summary}, next_trained_tasks=trained_tasks)
        )
        alerts.append(ranking.list_alerts(["task"]).get("task"))
    assert ranking.list_alerts(["other task"]) == {}
    best = ranking.find_best_versions().get("task")
    return best and best.version, alerts


def create_summary(auroc, **changes):
    summary = ValidationSummary(
        site_count=20, subject_count=1000, coverage=1.0, auroc=auroc, score_standard_error=0.005
    )
    return replace(summary, **changes)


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
        2,
        "task task is falling: its AUROC is 0.800, against 0.830 in version 2",
    )


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize("seed", range(5))
def test_a_lead_within_sampling_error_leaves_the_latest_version_the_best(task, seed):
    summaries = simulate_summaries(task, [(0, 0.3)] * 30, seed=seed, subject_count=10)
    best_version, alerts = rank_summaries(summaries)
    assert best_version == len(summaries) and not any("falling" in (alert or "") for alert in alerts)


def test_a_cycle_on_unchanged_data_keeps_an_earlier_best_version():
    ranking, common = VersionRanking(), {"next_trained_tasks": ("task",), "unchanged_tasks": ("task",)}
    for version, auroc in enumerate([0.5, 0.9, 0.8, 0.8, 0.8]):
        tasks, reason = {"task": create_summary(auroc)}, "request" if version == 3 else None
        ranking.add_version(VersionValidation(version=version, tasks=tasks, cycle_reason=reason, **common))
    assert ranking.find_best_versions()["task"].version == 1


def test_an_untrained_version_is_never_the_best_and_raises_no_alert():
    untrained = create_summary(0.9, mean_error=0.4, calibration_z_score=50.0)
    best_version, alerts = rank_summaries([untrained] * 20, untrained_versions=range(21))
    assert best_version is None and not any(alerts)
    summaries = [create_summary(0.6), untrained, create_summary(0.6), untrained]
    assert rank_summaries(summaries, untrained_versions=(2, 4))[0] == 3


@pytest.mark.parametrize(
    "changes",
    [
        {"coverage": 0.3},
        {"subject_count": 800},
        {"site_count": 19, "subject_count": 800, "coverage": 0.8},
        {"subject_count": 0, "score_standard_error": None},
    ],
)
def test_a_lead_that_other_subjects_can_explain_is_ignored(changes):
    summaries = [create_summary(0.8, **changes), create_summary(0.95), create_summary(0.8, **changes)]
    assert rank_summaries(summaries)[0] == 3
    best_version, alerts = rank_summaries([create_summary(0.95, **changes), *[create_summary(0.8)] * 20])
    assert best_version == 21 and not any(alerts)


def test_a_fall_of_a_tenth_raises_an_alert_while_a_tenth_of_the_sites_is_absent_in_each_round():
    scores = [0.85] * 12 + [0.75] * 6
    summaries = [
        create_summary(score, coverage=0.9, subject_count=900 + index) for index, score in enumerate(scores)
    ]
    assert rank_summaries(summaries)[1][-1]


def test_versions_that_lack_the_same_site_are_compared():
    summaries = [create_summary(score, coverage=0.8) for score in (0.85, 0.8)]
    assert rank_summaries(summaries)[0] == 1


def test_a_collapse_raises_an_alert_while_other_sites_are_absent_in_each_round():
    subject_counts = np.random.default_rng(0).integers(960, 990, size=30).tolist()
    summaries = [
        create_summary(0.85 if index < 20 else 0.7, subject_count=count, coverage=count / 1000)
        for index, count in enumerate(subject_counts)
    ]
    best_version, alerts = rank_summaries(summaries)
    assert best_version <= 20 and "is falling" in alerts[-1]


def rank_rounds(sizes, rounds):
    """Return each round's best version and alert. A round has a score, and the indexes of its sites."""
    ranking, results = VersionRanking(), []
    for version, (score, indexes) in enumerate(rounds):
        count = int(sizes[indexes].sum())
        summary = score
        if not isinstance(score, ValidationSummary):
            summary = create_summary(
                float(score), site_count=len(indexes), subject_count=count, coverage=count / int(sizes.sum())
            )
        weights = {f"site-{index}": int(sizes[index]) / count for index in indexes}
        head = {"changed_version": 1, "parent_validation": summary, "site_weights": weights}
        ranking.add_version(*extract_ranking_input(encode({"version": version + 1, "heads": {"task": head}})))
        best = ranking.find_best_versions().get("task")
        results.append((best.version if best else version, ranking.list_alerts(["task"]).get("task")))
    return results


@pytest.mark.parametrize("seed", range(10))
def test_changing_absences_of_unequal_sites_neither_cause_nor_hide_a_fall(seed):
    generator = np.random.default_rng(seed)
    sizes, scores = np.ceil(generator.lognormal(5, 1, 240)), generator.normal(0.75, 0.1, 240)
    rounds = []
    for fall in [0] * 25 + [0.07] * 5:
        indexes = np.flatnonzero(generator.random(240) > 0.1)
        rounds.append((np.average(scores[indexes], weights=sizes[indexes]) - fall, indexes))
    results = rank_rounds(sizes, rounds)
    assert results[:25] == [(version, None) for version in range(25)]
    assert "is falling" in (results[-1][1] or "")


def test_a_large_site_that_replaces_one_of_equal_size_explains_a_fall():
    sizes = np.array([2000, 2000, *[30] * 200])
    without_first, without_second = np.arange(1, 202), np.r_[0, 2:202]
    rounds = [(0.8, without_first)] * 12 + [(0.7, without_second)] * 5
    assert rank_rounds(sizes, rounds)[-1] == (16, None)


def test_a_repeated_summary_keeps_the_sites_of_its_report():
    sizes, all_sites = np.full(5, 200), np.arange(5)
    rounds = [(0.8, all_sites)] * 12 + [
        (0.75, all_sites),
        *[(create_summary(0.75, site_count=5), all_sites[1:])] * 4,
    ]
    best_version, alert = rank_rounds(sizes, rounds)[-1]
    assert best_version == 11 and "is falling" in alert


@pytest.mark.parametrize(
    ("validation", "new_score", "expected_version"),
    [
        ({}, 0.8, 1),
        ({}, 0.6, 3),
        ({"check_version": 9}, 0.8, 1),
        ({"check_version": 9}, 0.6, 3),
        (None, 0.6, 1),
    ],
)
def test_the_report_after_an_upgrade_is_ranked_only_against_scores_of_the_same_data(
    validation, new_score, expected_version
):
    """`validation` is the task's state after the end of the cycle, and None during it."""
    ranking, cycle = VersionRanking(), {"base_version": 0}
    for version, score in enumerate([0.5, 0.9, 0.8, new_score]):
        summary = ValidationSummary(
            site_count=5,
            subject_count=1000,
            coverage=1,
            auroc=score,
            score_standard_error=0.01,
            is_clipped=False if version == 3 else None,
        )
        if version >= 2 and validation is not None:
            cycle["validations"] = {"task": validation}
        manifest = {
            "version": version + 1,
            "heads": {"task": {"changed_version": 1, "parent_validation": summary}},
            "learning_state": {"cycle": cycle},
        }
        ranking.add_version(*extract_ranking_input(encode(manifest)))
    assert ranking.find_best_versions()["task"].version == expected_version


def test_the_report_after_an_upgrade_does_not_show_that_the_data_is_unchanged():
    """A third of the sites miss that report, so its lower score proves nothing."""
    old = ValidationSummary(site_count=3, subject_count=900, coverage=1, auroc=0.9, score_standard_error=0.01)
    new = replace(old, auroc=0.6, is_clipped=False)
    ranking, options = VersionRanking(), {"next_trained_tasks": ("task",)}
    for version, summary in enumerate([old, old, replace(new, subject_count=600, coverage=2 / 3)]):
        ranking.add_version(
            VersionValidation(
                version=version,
                tasks={"task": summary},
                has_cycle_ended=True,
                unchanged_tasks=("task",),
                **options,
            )
        )
    ranking.add_version(VersionValidation(version=3, tasks={"task": new}, cycle_reason="request", **options))
    assert ranking.find_best_versions()["task"].version == 3


@pytest.mark.parametrize(("new_scores", "expected_version"), [((0.6,), 1), ((0.95, 0.6), 3)])
def test_a_corrected_coverage_after_an_upgrade_is_no_absence(new_scores, expected_version):
    old = ValidationSummary(site_count=2, subject_count=900, coverage=1, auroc=0.9, score_standard_error=0.01)
    new = [replace(old, auroc=score, coverage=0.5, is_clipped=False) for score in new_scores]
    best, _ = rank_summaries([old, replace(old, auroc=0.6), *new])
    assert best == expected_version


FEATURES = (FeatureSpec(code="a", mean=0, std=1), FeatureSpec(code="b", mean=0, std=1))


class RankedHistory:
    """A task with an AUROC of 0.9 up to version 11."""

    def __init__(self, **fields):
        self.ranking, self.version_count = VersionRanking(), 0
        self.add_versions([0.9] * 12, **fields)

    def add_versions(self, scores, **fields):
        """Return the best version and the alert after `scores`. Only the first has a `cycle_reason`."""
        for score in scores:
            tasks = {"task": create_summary(score)}
            self.ranking.add_version(
                VersionValidation(
                    version=self.version_count, tasks=tasks, next_trained_tasks=("task",), **fields
                )
            )
            self.version_count, fields["cycle_reason"] = self.version_count + 1, None
        alert = self.ranking.list_alerts(["task"]).get("task", "")
        return self.ranking.find_best_versions()["task"].version, alert

    def add_migration(self, score, before, after):
        self.add_versions([score], precedes_migration=True)
        self.ranking.record_migration(before, after)


@pytest.mark.parametrize("has_cycle_ended", [False, True])
@pytest.mark.parametrize(
    "features",
    [
        FEATURES,
        FEATURES[1:],
        (*FEATURES, replace(FEATURES[0], code="c")),
        (replace(FEATURES[0], code="c"), FEATURES[1]),
        (replace(FEATURES[0], std=100), FEATURES[1]),
    ],
)
def test_a_fall_across_a_migration_on_appended_data_raises_an_alert_until_it_ends(features, has_cycle_ended):
    history = RankedHistory(has_cycle_ended=has_cycle_ended)
    history.add_migration(0.9, FEATURES, features)
    best_version, alert = history.add_versions([0.6] * 3, cycle_reason="migration")
    assert best_version == 15 and "its AUROC is 0.600, against 0.900 in version 12" in alert
    history.add_migration(0.6, features, FEATURES)
    assert history.add_versions([0.6] * 3, cycle_reason="migration") == (19, alert)
    assert history.add_versions([0.9]) == (20, "")


def test_only_a_request_after_the_cycle_accepts_a_fall_across_a_migration_on_unchanged_data():
    converged = {"has_cycle_ended": True, "unchanged_tasks": ("task",)}
    history = RankedHistory(**converged)
    history.add_migration(0.9, FEATURES, FEATURES[1:])
    assert not history.ranking.find_best_versions()
    assert history.add_versions([0.6] * 3, cycle_reason="migration")[1]
    assert history.add_versions([0.6] * 3, cycle_reason="request", **converged)[1]
    assert history.add_versions([0.6] * 3, cycle_reason="return", **converged)[1]
    assert not history.add_versions([0.6], cycle_reason="request")[1]


@pytest.mark.parametrize(
    ("reason", "expected_version"), [("new_task", 11), ("return", 11), ("request", 17), ("growth", 17)]
)
def test_a_cycle_that_interrupts_another_keeps_the_alert_of_a_fall(reason, expected_version):
    history = RankedHistory()
    assert history.add_versions([0.6] * 3)[0] == 11
    best_version, alert = history.add_versions([0.6] * 3, cycle_reason=reason)
    assert best_version == expected_version and "against 0.900 in version 11" in alert


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the reports equal those of a change of labels")
def test_a_request_during_a_harmful_cycle_keeps_the_best_version():
    history = RankedHistory()
    history.add_versions([0.6] * 3)
    assert history.add_versions([0.6] * 3, cycle_reason="request")[0] == 11
