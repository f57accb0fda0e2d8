"""Each task's best version, and the tasks whose validation metrics need an operator."""

import math
from collections import defaultdict, deque
from collections.abc import Container

from mtfed.protocol.validation import BestVersion, ValidationSummary, VersionValidation

WARMUP_VERSION_COUNT = 10
"""A task raises no alert until it has been scored on this many versions."""
ALERT_VERSION_COUNT = 3
"""An alert needs its condition in this many consecutive versions."""

_MINIMUM_COVERAGE = 0.5
_POPULATION_TOLERANCE = 0.05
_POPULATION_BIN_WIDTH = 0.01
_MINIMUM_SCORE_DROP = 0.02
_SCORE_DROP_STANDARD_ERRORS = 1.5
_CALIBRATION_Z_LIMIT = 3.0
_RISK_RATIO_LIMIT = 1.25
_RELATIVE_BIAS_LIMIT = 0.25
"""The limit of a regression task's mean error, relative to its root mean squared error."""


class TaskRanking:
    """One task's validation history, in memory that does not grow with the version count.

    Two scores are compared only if they were measured on about the same number of subjects, because a
    site that joins or leaves changes the score of every version.
    """

    def __init__(self) -> None:
        self._best_by_population: dict[tuple[bool, int], BestVersion] = {}
        self._recent: deque[ValidationSummary] = deque(maxlen=WARMUP_VERSION_COUNT)

    def add_version(self, version: int, summary: ValidationSummary) -> None:
        if summary.coverage < _MINIMUM_COVERAGE:
            return
        if self._recent and bool(self._recent[-1].subject_count) != bool(summary.subject_count):
            self._recent.clear()  # The scores of release 0.1.0 have another definition.
        self._recent.append(summary)
        if summary.score is None:
            return
        key = (bool(summary.subject_count), round(math.log(_get_population(summary)) / _POPULATION_BIN_WIDTH))
        best = self._best_by_population.get(key)
        if best is None or summary.score >= best.score:
            self._best_by_population[key] = BestVersion(version=version, score=summary.score, summary=summary)

    def find_best_version(self) -> BestVersion | None:
        candidates = [best for best in self._best_by_population.values() if self._is_comparable(best.summary)]
        return max(candidates, key=lambda best: (best.score, best.version), default=None)

    def list_problems(self) -> list[str]:
        """Return a description of each condition that holds in the most recent versions."""
        recent = [summary for summary in self._recent if self._is_comparable(summary)][-ALERT_VERSION_COUNT:]
        if len(self._recent) < WARMUP_VERSION_COUNT or len(recent) < ALERT_VERSION_COUNT:
            return []
        latest, best, problems = recent[-1], self.find_best_version(), []
        if best is not None and all(_has_dropped(summary, best.score) for summary in recent):
            problems.append(
                f"is falling: its {latest.score_name} is {latest.score:.3f}, "
                f"against {best.score:.3f} in version {best.version}"
            )
        if all(map(_is_miscalibrated, recent)):
            problems.append(f"is miscalibrated: {_describe_calibration(latest)}")
        return problems

    def _is_comparable(self, summary: ValidationSummary) -> bool:
        reference = max(self._recent, key=_get_population)
        deviation = abs(_get_population(summary) / _get_population(reference) - 1)
        return (
            bool(summary.subject_count) == bool(reference.subject_count)
            and deviation <= _POPULATION_TOLERANCE
        )


class VersionRanking:
    """The `TaskRanking` of every task. Versions must be added in order."""

    def __init__(self) -> None:
        self._tasks: defaultdict[str, TaskRanking] = defaultdict(TaskRanking)

    def add_version(self, validation: VersionValidation) -> None:
        for task, summary in validation.tasks.items():
            self._tasks[task].add_version(validation.version, summary)

    def find_best_versions(self) -> dict[str, BestVersion]:
        return {task: best for task, ranking in self._tasks.items() if (best := ranking.find_best_version())}

    def list_alerts(self, tasks: Container[str]) -> dict[str, str]:
        """Return a message for each of `tasks` that is falling or miscalibrated."""
        return {
            task: f"task {task} " + "; it ".join(problems)
            for task, ranking in self._tasks.items()
            if task in tasks and (problems := ranking.list_problems())
        }


def _get_population(summary: ValidationSummary) -> int:
    return summary.subject_count or summary.site_count


def _has_dropped(summary: ValidationSummary, best_score: float) -> bool:
    limit = max(_MINIMUM_SCORE_DROP, _SCORE_DROP_STANDARD_ERRORS * (summary.score_standard_error or 0.0))
    return summary.score is not None and best_score - summary.score > limit


def _is_miscalibrated(summary: ValidationSummary) -> bool:
    """Return whether the mean error is both statistically significant and large."""
    if summary.mean_error is None or abs(summary.calibration_z_score or 0.0) < _CALIBRATION_Z_LIMIT:
        return False
    if summary.squared_error is not None:
        return abs(summary.mean_error) > _RELATIVE_BIAS_LIMIT * math.sqrt(summary.squared_error)
    ratio = summary.predicted_over_observed
    return ratio is None or not 1 / _RISK_RATIO_LIMIT <= ratio <= _RISK_RATIO_LIMIT


def _describe_calibration(summary: ValidationSummary) -> str:
    if summary.squared_error is not None or summary.predicted_over_observed is None:
        return f"its mean prediction differs from the mean label by {summary.mean_error:+.3g}"
    return f"it predicts {summary.predicted_over_observed:.2f} times the observed risk"
