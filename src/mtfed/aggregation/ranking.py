"""Each task's best version, and the tasks whose validation metrics need an operator.

journal/best-version.md explains the rule.
"""

import math
from collections import defaultdict, deque
from collections.abc import Container

from mtfed.protocol.validation import BestVersion, ValidationSummary, VersionValidation

WARMUP_VERSION_COUNT = 10
"""A task raises no alert until its trained head has been scored on this many versions."""
ALERT_VERSION_COUNT = 3
"""An alert needs its condition in this many consecutive versions."""

_STANDARD_ERROR_COUNT = 2.0
_POPULATION_BIN_WIDTH = 0.01
_MINIMUM_SCORE_DROP = 0.02
_MINIMUM_CALIBRATION_COVERAGE = 0.5
CALIBRATION_Z_LIMIT = 3.0
RISK_RATIO_LIMIT = 1.25
RELATIVE_BIAS_LIMIT = 0.25
"""The limit of a regression task's mean error, relative to its root mean squared error."""


class TaskRanking:
    """One task's validation history, in memory that does not grow with the version count."""

    def __init__(self) -> None:
        self._latest: BestVersion | None = None
        self._candidates: dict[int, BestVersion] = {}
        """The version with the highest lower bound of its score, by logarithmic bin of `subject_count`."""
        self._recent: deque[ValidationSummary] = deque(maxlen=WARMUP_VERSION_COUNT)

    def add_version(self, version: int, summary: ValidationSummary, *, is_trained: bool) -> None:
        if not is_trained:
            self._recent.clear()
            return
        self._recent.append(summary)
        if summary.score is None:
            return
        self._latest = BestVersion(version=version, score=summary.score, summary=summary)
        index = round(math.log1p(summary.subject_count) / _POPULATION_BIN_WIDTH)
        previous = self._candidates.get(index, self._latest)
        if summary.score + summary.coverage >= previous.score + previous.summary.coverage:
            self._candidates[index] = self._latest

    def start_cycle(self, summary: ValidationSummary | None, *, is_data_unchanged: bool) -> None:
        """Drop the versions so far, unless their scores are of the same data as the next ones.

        `summary` is the new score of the latest model. It shows a change that no site has reported yet.
        """
        if not is_data_unchanged or (summary and self._latest and _is_better(self._latest.summary, summary)):
            self._latest, self._candidates = None, {}

    def find_best_version(self) -> BestVersion | None:
        """Return the latest scored version, unless another is significantly better."""
        if (latest := self._latest) is None:
            return None
        better = (item for item in self._candidates.values() if _is_better(item.summary, latest.summary))
        return max(better, key=lambda item: (item.score, item.version), default=latest)

    def list_problems(self) -> list[str]:
        """Return a description of each condition that holds in the most recent versions."""
        if len(self._recent) < WARMUP_VERSION_COUNT:
            return []
        recent = list(self._recent)[-ALERT_VERSION_COUNT:]
        latest, best, problems = recent[-1], self.find_best_version(), []
        if best and all(_is_better(best.summary, summary, _MINIMUM_SCORE_DROP) for summary in recent):
            problems.append(
                f"is falling: its {latest.score_name} is {latest.score:.3f}, "
                f"against {best.score:.3f} in version {best.version}"
            )
        if all(item.coverage >= _MINIMUM_CALIBRATION_COVERAGE and _is_miscalibrated(item) for item in recent):
            problems.append(f"is miscalibrated: {_describe_calibration(latest)}")
        return problems


class VersionRanking:
    """The `TaskRanking` of every task. Versions must be added in order, starting with version 0."""

    def __init__(self) -> None:
        self._tasks: defaultdict[str, TaskRanking] = defaultdict(TaskRanking)
        self._trained_tasks: tuple[str, ...] = ()
        self._unchanged_tasks: tuple[str, ...] = ()

    def add_version(self, validation: VersionValidation) -> None:
        if validation.cycle_reason is not None:
            for task, ranking in self._tasks.items():
                ranking.start_cycle(
                    validation.tasks.get(task), is_data_unchanged=task in self._unchanged_tasks
                )
        self._unchanged_tasks = validation.unchanged_tasks
        for task, summary in validation.tasks.items():
            self._tasks[task].add_version(validation.version, summary, is_trained=task in self._trained_tasks)
        self._trained_tasks = validation.next_trained_tasks

    def find_best_versions(self) -> dict[str, BestVersion]:
        return {task: best for task, ranking in self._tasks.items() if (best := ranking.find_best_version())}

    def list_alerts(self, tasks: Container[str]) -> dict[str, str]:
        """Return a message for each of `tasks` that is falling or miscalibrated."""
        return {
            task: f"task {task} " + "; it ".join(problems)
            for task, ranking in self._tasks.items()
            if task in tasks and (problems := ranking.list_problems())
        }


def _is_better(first: ValidationSummary, second: ValidationSummary, minimum_lead: float = 0.0) -> bool:
    """Return whether neither sampling error nor the subjects that only one of them has explain the lead."""
    if first.score is None or second.score is None:
        return False
    if first.score_standard_error is None or second.score_standard_error is None:
        return False  # Release 0.1.0 recorded neither the error nor the subjects.
    sampling_error = _STANDARD_ERROR_COUNT * math.hypot(
        first.score_standard_error, second.score_standard_error
    )
    return first.score - second.score > max(
        sampling_error + _estimate_unshared_fraction(first, second), minimum_lead
    )


def _estimate_unshared_fraction(first: ValidationSummary, second: ValidationSummary) -> float:
    """Return the fraction of the subjects that may count in only one of two scores.

    A score is a mean over sites with a range of about 1, so those subjects move it by at most as much.
    """
    if len({(item.site_count, item.subject_count, item.coverage) for item in (first, second)}) == 1:
        return 0.0
    smaller_count, larger_count = sorted((first.subject_count, second.subject_count))
    return max(2 - first.coverage - second.coverage, 1 - smaller_count / larger_count)


def _is_miscalibrated(summary: ValidationSummary) -> bool:
    """Return whether the mean error is both statistically significant and large."""
    if summary.mean_error is None or abs(summary.calibration_z_score or 0.0) < CALIBRATION_Z_LIMIT:
        return False
    if summary.squared_error is not None:
        return abs(summary.mean_error) > RELATIVE_BIAS_LIMIT * math.sqrt(summary.squared_error)
    ratio = summary.predicted_over_observed
    return ratio is None or not 1 / RISK_RATIO_LIMIT <= ratio <= RISK_RATIO_LIMIT


def _describe_calibration(summary: ValidationSummary) -> str:
    if summary.squared_error is not None or summary.predicted_over_observed is None:
        return f"its mean prediction differs from the mean label by {summary.mean_error:+.3g}"
    return f"it predicts {summary.predicted_over_observed:.2f} times the observed risk"
