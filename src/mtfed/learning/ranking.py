"""Each task's best version, and the tasks whose validation metrics need an operator.

journal/best-version.md explains the rule.
"""

import math
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Collection, Container, Mapping
from dataclasses import dataclass

from mtfed.protocol.base import decode
from mtfed.protocol.definition import Definition, FeatureSpec
from mtfed.protocol.learning import CycleReason
from mtfed.protocol.validation import BestVersion, ValidationSummary, VersionValidation

WARMUP_VERSION_COUNT = 10
"""A task raises no alert until its trained head has been scored on this many versions."""
ALERT_VERSION_COUNT = 3
"""An alert needs its condition in this many consecutive versions."""

_STANDARD_ERROR_COUNT = 2.0
_SITE_SCORE_DEVIATION = 0.5
"""Three times the standard deviation of the sites' own scores, if that is 0.17. R² varies about as much."""
_MINIMUM_COVERAGE = 1e-6
_POPULATION_BIN_WIDTH = 0.01
_MINIMUM_SCORE_DROP = 0.02
_MINIMUM_CALIBRATION_COVERAGE = 0.5
CALIBRATION_Z_LIMIT = 3.0
RISK_RATIO_LIMIT = 1.25
RELATIVE_BIAS_LIMIT = 0.25
"""The limit of a regression task's mean error, relative to its root mean squared error."""
_REASONS_WITHOUT_NEW_DATA = (CycleReason.NEW_TASK, CycleReason.RETURN)
"""A cycle that interrupts another for one of these reasons continues its ranking."""


@dataclass(frozen=True)
class _ScoredVersion:
    version: int
    summary: ValidationSummary
    encoded_site_weights: bytes
    """The `HeadRecord.site_weights` of the round that scored the version. It is empty if it is unknown."""

    @property
    def score(self) -> float:
        assert self.summary.score is not None
        return self.summary.score


class TaskRanking:
    """One task's validation history, in memory that does not grow with the version count."""

    def __init__(self) -> None:
        self._latest: _ScoredVersion | None = None
        self._candidates: dict[int, _ScoredVersion] = {}
        """The version with the highest lower bound of its score, by logarithmic bin of `subject_count`."""
        self._recent: deque[_ScoredVersion] = deque(maxlen=WARMUP_VERSION_COUNT)
        self._retired_candidates: dict[int, _ScoredVersion] = {}
        """Former `_candidates` that may not suit the current data. They raise alerts, but are never best."""

    def add_version(self, item: _ScoredVersion, *, is_trained: bool) -> None:
        if not is_trained:
            self._recent.clear()
            return
        summary = item.summary
        if self._recent and self._recent[-1].summary == summary:  # A repeat describes the earlier sites.
            item = _ScoredVersion(item.version, summary, self._recent[-1].encoded_site_weights)
        self._recent.append(item)
        if summary.score is None:
            return
        self._latest = item
        _add_candidate(self._candidates, item)

    def is_first_report_after_upgrade(self, item: _ScoredVersion | None) -> bool:
        """A converged model that release 0.4.0 has scored is scored again, as when a cycle starts."""
        if item is None or self._latest is None:
            return False
        return self._latest.summary.is_clipped is None and item.summary.is_clipped is not None

    def start_cycle(self, item: _ScoredVersion | None, *, is_data_unchanged: bool) -> None:
        """Drop the versions so far, unless their scores are of the same data as the next ones.

        `item` has the new score of the latest model. It shows a change that no site has reported yet.
        """
        if not is_data_unchanged or self._is_below_latest(item):
            self._latest, self._candidates, self._retired_candidates = None, {}, {}

    def interrupt_cycle(self, item: _ScoredVersion | None, reason: str) -> None:
        """Start a cycle during another, in which no site reports whether its data has changed."""
        if reason not in _REASONS_WITHOUT_NEW_DATA or self._is_below_latest(item):
            self.retire_candidates()

    def retire_candidates(self) -> None:
        for item in self._candidates.values():
            _add_candidate(self._retired_candidates, item)
        self._latest, self._candidates = None, {}

    def drop_retired_candidates(self) -> None:
        self._retired_candidates = {}

    def _is_below_latest(self, item: _ScoredVersion | None) -> bool:
        return item is not None and self._latest is not None and _is_better(self._latest, item)

    def find_best_version(self) -> BestVersion | None:
        """Return the latest scored version, unless another is significantly better."""
        if (latest := self._latest) is None:
            return None
        better = (item for item in self._candidates.values() if _is_better(item, latest))
        best = max(better, key=lambda item: (item.score, item.version), default=latest)
        return BestVersion(version=best.version, score=best.score, summary=best.summary)

    def list_problems(self) -> list[str]:
        """Return a description of each condition that holds in the most recent versions."""
        if len(self._recent) < WARMUP_VERSION_COUNT:
            return []
        items = list(self._recent)[-ALERT_VERSION_COUNT:]
        recent = [item.summary for item in items]
        latest, best, problems = recent[-1], self.find_best_version(), []
        if best and _list_leading_versions(self._candidates.values(), items):
            problems.append(_describe_fall(latest, best))
        elif retired := _list_leading_versions(self._retired_candidates.values(), items):
            problems.append(
                f"{_describe_fall(latest, max(retired, key=lambda item: (item.score, item.version)))}, which "
                "precedes a migration or a restarted cycle and may not suit the current data (to accept "
                "the fall, run `mtfed admin retrain` after the cycle has ended)"
            )
        if all(item.coverage >= _MINIMUM_CALIBRATION_COVERAGE and _is_miscalibrated(item) for item in recent):
            problems.append(f"is miscalibrated: {_describe_calibration(latest)}")
        return problems


class VersionRanking:
    """The `TaskRanking` of every task. Versions must be added in order, starting with version 0."""

    def __init__(self) -> None:
        self._tasks: defaultdict[str, TaskRanking] = defaultdict(TaskRanking)
        self._trained_tasks: tuple[str, ...] = ()
        self._unchanged_tasks: set[str] = set()
        self._has_cycle_ended = False
        self._is_migration = False
        """Whether the next version to be added is one. Its score is then of another model than the last."""

    def add_version(
        self, validation: VersionValidation, encoded_site_weights: Mapping[str, bytes] | None = None
    ) -> None:
        """Add the results of `extract_ranking_input`."""
        items = {
            task: _ScoredVersion(validation.version, summary, (encoded_site_weights or {}).get(task, b""))
            for task, summary in validation.tasks.items()
        }
        unchanged_tasks = set(validation.unchanged_tasks)
        for task, ranking in self._tasks.items():
            if validation.cycle_reason is not None:
                self._start_cycle(task, items.get(task), validation.cycle_reason)
            elif self._has_cycle_ended and ranking.is_first_report_after_upgrade(items.get(task)):
                # Only the score decides, because a reported change drops no version before the next cycle.
                ranking.start_cycle(items[task], is_data_unchanged=True)
                unchanged_tasks.discard(task)  # A report has no change flag.
        if not validation.precedes_migration:  # A migration has no round, and so no news of the data.
            self._unchanged_tasks = unchanged_tasks
        self._has_cycle_ended, self._is_migration = validation.has_cycle_ended, validation.precedes_migration
        for task, item in items.items():
            self._tasks[task].add_version(item, is_trained=task in self._trained_tasks)
        self._trained_tasks = validation.next_trained_tasks

    async def add_stored_version(
        self,
        validation: VersionValidation,
        encoded_site_weights: Mapping[str, bytes],
        read_definition: Callable[[int], Awaitable[Definition]],
    ) -> None:
        """Add a version and the migration that may follow it. If `read_definition` raises, add neither."""
        versions = (validation.version, validation.version + 1) if validation.precedes_migration else ()
        features = [(await read_definition(version)).features for version in versions]
        self.add_version(validation, encoded_site_weights)
        if features:
            self.record_migration(*features)

    def record_migration(self, before: Collection[FeatureSpec], after: Collection[FeatureSpec]) -> None:
        """Call this after a version that `precedes_migration`. Other features come with other exports."""
        if set(before) != set(after):
            self._unchanged_tasks = set()
        if not set(before).issubset(after):  # The earlier versions need a feature that the schema lacks.
            for ranking in self._tasks.values():
                ranking.retire_candidates()

    def _start_cycle(self, task: str, item: _ScoredVersion | None, reason: str) -> None:
        ranking, is_data_unchanged = self._tasks[task], task in self._unchanged_tasks
        if self._is_migration:
            if not is_data_unchanged:
                ranking.retire_candidates()
        elif self._has_cycle_ended or is_data_unchanged:
            ranking.start_cycle(item, is_data_unchanged=is_data_unchanged)
            if reason == CycleReason.REQUEST:
                ranking.drop_retired_candidates()
        else:
            ranking.interrupt_cycle(item, reason)

    def find_best_versions(self) -> dict[str, BestVersion]:
        return {task: best for task, ranking in self._tasks.items() if (best := ranking.find_best_version())}

    def list_alerts(self, tasks: Container[str]) -> dict[str, str]:
        """Return a message for each of `tasks` that is falling or miscalibrated."""
        return {
            task: f"task {task} " + "; it ".join(problems)
            for task, ranking in self._tasks.items()
            if task in tasks and (problems := ranking.list_problems())
        }


def _add_candidate(candidates: dict[int, _ScoredVersion], item: _ScoredVersion) -> None:
    index = round(math.log1p(item.summary.subject_count) / _POPULATION_BIN_WIDTH)
    previous = candidates.get(index, item)
    if item.score + _subtract_coverage(item.summary, previous.summary) >= previous.score:
        candidates[index] = item


def _list_leading_versions(
    candidates: Collection[_ScoredVersion], items: Collection[_ScoredVersion]
) -> list[_ScoredVersion]:
    """Return the `candidates` that lead one of `items`, or none unless each of `items` has one.

    Under changing absences, each recent version can be comparable with another earlier one.
    """
    groups = [
        [candidate for candidate in candidates if _is_better(candidate, item, _MINIMUM_SCORE_DROP)]
        for item in items
    ]
    return [candidate for group in groups for candidate in group] if all(groups) else []


def _describe_fall(latest: ValidationSummary, earlier: BestVersion | _ScoredVersion) -> str:
    return (
        f"is falling: its {latest.score_name} is {latest.score:.3f}, "
        f"against {earlier.score:.3f} in version {earlier.version}"
    )


def _is_better(better: _ScoredVersion, worse: _ScoredVersion, minimum_lead: float = 0.0) -> bool:
    """Return whether neither sampling error nor the subjects that only one of them has explain the lead."""
    first, second = better.summary, worse.summary
    if first.score is None or second.score is None:
        return False
    if first.score_standard_error is None or second.score_standard_error is None:
        return False  # Release 0.1.0 recorded neither the error nor the subjects.
    lead = first.score - second.score
    margin = lead - _STANDARD_ERROR_COUNT * math.hypot(
        first.score_standard_error, second.score_standard_error
    )
    return (
        lead > minimum_lead
        and margin > _compute_population_change(first, second)
        and margin > _SITE_SCORE_DEVIATION * _compute_weight_distance(better, worse)
    )


def _compute_population_change(first: ValidationSummary, second: ValidationSummary) -> float:
    """Return the fraction of the subjects by which one score's population exceeds the other's.

    A score is a mean over sites with a range of about 1, so those subjects move it by at most as much.
    """
    smaller_count, larger_count = sorted((first.subject_count, second.subject_count))
    return max(abs(_subtract_coverage(first, second)), 1 - smaller_count / max(larger_count, 1))


def _subtract_coverage(first: ValidationSummary, second: ValidationSummary) -> float:
    """Return 0 across the upgrade from release 0.4.0, whose `coverage` included sites without a report."""
    is_comparable = (first.is_clipped is None) == (second.is_clipped is None)
    return first.coverage - second.coverage if is_comparable else 0.0


def _compute_weight_distance(first: _ScoredVersion, second: _ScoredVersion) -> float:
    """Return the Euclidean distance between the sites' weights in two scores.

    If other sites replace absent ones, their effects add like independent errors. The score then moves by
    this multiple of the standard deviation of the sites' own scores.
    """
    if not (first.encoded_site_weights and second.encoded_site_weights):
        return 0.0
    first_weights = decode(first.encoded_site_weights, dict[str, float])
    second_weights = decode(second.encoded_site_weights, dict[str, float])
    distance = math.hypot(
        *(
            first_weights.get(site_id, 0) - second_weights.get(site_id, 0)
            for site_id in first_weights | second_weights
        )
    )
    if first.summary.site_count >= len(first_weights) and second.summary.site_count >= len(second_weights):
        return distance
    # The weights include sites without a report. Those with one have at least `coverage` of their sum.
    return distance / max(min(first.summary.coverage, second.summary.coverage), _MINIMUM_COVERAGE)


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
        label = "clipped label" if summary.is_clipped else "label"
        return f"its mean prediction differs from the mean {label} by {summary.mean_error:+.3g}"
    return f"it predicts {summary.predicted_over_observed:.2f} times the observed risk"
