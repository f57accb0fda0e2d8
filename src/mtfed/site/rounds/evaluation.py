"""A site's part of `mtfed admin evaluate`: noisy counts of its held-out rows, by score and label.

The noise has three parts. One is new in each round, and covers the difference of two sums of which one lacks
this site. One is constant, and one depends only on the counts, so neither a repeated evaluation nor that of
many similar versions averages them away.
"""

import logging
import math
import time
import warnings
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from mtfed.aggregation.planning import MAXIMUM_HEAD_QUORUM
from mtfed.codec import Vector
from mtfed.data.dataset import Dataset, compute_fingerprint, load_dataset
from mtfed.data.labels.outputs import list_shared_labels
from mtfed.data.meds.directory import HELD_OUT_SPLIT
from mtfed.data.rules.records import SiteRules
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs, split_columns
from mtfed.model.inference.recalibration import count_minority_subjects
from mtfed.model.noise import derive_key, draw_normal_vector
from mtfed.protocol.errors import DataError, DataWarning, UnavailableError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.outputs import list_output_names
from mtfed.protocol.rounds import Assignment
from mtfed.protocol.site_api import DeclineReason
from mtfed.site.data_access import DataAccess
from mtfed.site.rounds.declines import DeclineError, translate_errors
from mtfed.site.rounds.training import SiteTrainer
from mtfed.site.schema_history import read_schema_history
from mtfed.site.state import SiteState
from mtfed.site.versions.retained import read_retained_version
from mtfed.tasks import TaskType, create_task_type
from mtfed.tasks.score_counts import EVALUATION_FIELD, EVALUATION_LENGTH, PART_VARIANCE, count_rows
from mtfed.tasks.statistics import Doubles, list_outputs
from mtfed.updates.encoding import TrainingResult
from mtfed.updates.field_limits import compute_field_limit

_Counts = dict[tuple[str, int], Doubles]
"""By task and output."""
_VALUE_COUNT = EVALUATION_LENGTH - 3
_MINIMUM_PART_ROW_COUNT = 512

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class _Release:
    query: tuple[int | None, list[str]]
    """The evaluated version and the tasks."""
    round_number: int
    """The last round whose update was made from it."""
    counts: _Counts
    cost: float = 0.0
    variance: float = 0.0
    """The cost and the variance of a privacy budget's noise."""


class SiteEvaluator:
    """Evaluates on one trainer's data. Scoring that exceeds a round's time resumes at the next request."""

    def __init__(self) -> None:
        self._last_release: _Release | None = None
        self._scored_inputs: object = None
        self._scored_parts: list[Vector] = []
        """The outputs of the first held-out rows."""
        self._subject_count = 0
        """The held-out subjects of the last counts."""

    def add_counts(
        self,
        result: TrainingResult,
        state: SiteState,
        trainer: SiteTrainer,
        assignment: Assignment,
        *,
        deadline: float,
        report_progress: Callable[[], None],
    ) -> TrainingResult:
        """Fill in each task's `EVALUATION_FIELD`. A site without counts still adds its share of the noise.

        Neither an error nor the monotonic `deadline` costs the round its update.
        """

        def report_batch() -> None:
            report_progress()
            if time.monotonic() > deadline:
                raise UnavailableError("the round has no time left; another request continues the scoring")

        policy, protected_tasks = trainer.configuration.policy, trainer.list_protected_tasks(assignment)
        release, is_pending = None, False
        try:
            if policy.reports_metrics and policy.allows_evaluation:
                with translate_errors(DeclineReason.DATA_ERROR):
                    release = self._release_counts(state, trainer, assignment, result.tasks, report_batch)
                result = replace(result, release_cost=result.release_cost + release.cost)
        except DeclineError as error:
            if error.reason is DeclineReason.OUT_OF_TIME:
                raise
            is_pending = isinstance(error.__cause__, UnavailableError)
            _logger.warning("no counts for version %s: %s", assignment.evaluated_version, error)
        counts, budget_variance = (release.counts, release.variance) if release else ({}, 0.0)
        limits = dict(result.field_limits)
        for task, statistics in result.tasks.items():
            names = list_output_names(task, statistics.size)
            for index, output in enumerate(list_outputs(statistics)):
                has_counts = (task, index) in counts
                values, variance = (
                    counts.get((task, index), np.zeros(_VALUE_COUNT)),
                    budget_variance * has_counts,
                )
                if policy.minimum_subject_count and (has_counts or assignment.masking):
                    share_count = min(assignment.directive.noise_site_counts[task], MAXIMUM_HEAD_QUORUM)
                    share_count = 1 if has_counts and task not in protected_tasks else share_count
                    key = derive_key(trainer.data.secret_seed, "evaluation", task, str(index))
                    values = values + draw_noise(key, values, assignment.round_number, share_count)
                    variance += 3 * PART_VARIANCE / share_count
                output[EVALUATION_FIELD] = [has_counts, is_pending, variance, *values]
                largest_sum = 2 + variance + math.sqrt(2) * self._subject_count * has_counts
                limit = compute_field_limit(largest_sum, math.sqrt(variance), _VALUE_COUNT)
                limits[names[index], EVALUATION_FIELD] = limit
        return replace(result, field_limits=limits)

    def _release_counts(
        self,
        state: SiteState,
        trainer: SiteTrainer,
        assignment: Assignment,
        task_names: Collection[str],
        report_progress: Callable[[], None],
    ) -> _Release:
        """Charge a privacy budget, unless the last round was unread and has paid for the same counts."""
        ledger, last, round_number = trainer.data.ledger, self._last_release, assignment.round_number
        query = (assignment.evaluated_version, sorted(task_names))
        is_repeat = last is not None and (last.query, last.round_number + 1) == (query, round_number)
        if last is not None and is_repeat and assignment.directive.is_last_round_unread:
            self._last_release = replace(last, round_number=round_number)
            return self._last_release
        counts = self._count_held_out_rows(state, trainer, assignment, task_names, report_progress)
        if ledger is None or not counts:
            return _Release(query=query, round_number=round_number, counts=counts)
        cost, norm = ledger.budget.round_cost, math.sqrt(2 * len(counts))
        values = norm * ledger.release_sums(np.concatenate(list(counts.values())) / norm, cost)
        counts = dict(zip(counts, np.split(values, len(counts)), strict=True))
        self._last_release = _Release(
            query=query, round_number=round_number, counts=counts, cost=cost, variance=norm**2 / cost
        )
        return self._last_release

    def _count_held_out_rows(
        self,
        state: SiteState,
        trainer: SiteTrainer,
        assignment: Assignment,
        task_names: Collection[str],
        report_progress: Callable[[], None],
    ) -> _Counts:
        """Score the version by its own schema, which a later migration may have replaced."""
        configuration, policy = trainer.configuration, trainer.configuration.policy
        _, manifest, model = read_retained_version(state, tagged_version=assignment.evaluated_version)
        definition = state.read_definition().apply_specification(model.specification)
        policy.check_encoder(definition)
        tasks = {
            name: task
            for name, task in manifest.settings.tasks.items()
            if name in task_names
            and manifest.heads[name].changed_version
            and _has_same_labels(task, trainer.data.tasks[name])
        }
        if not tasks:
            return {}
        access, rules = DataAccess.from_site(state, configuration), trainer.data.dataset.rules
        if rules and (history := read_schema_history(state)):
            rules = history.pin_lines(manifest, definition.features, rules.mapping).apply_lines(rules)
        with warnings.catch_warnings(action="ignore", category=DataWarning):  # `site check` reports them.
            dataset = load_dataset(
                access.directory,
                features=definition.features,
                tasks=tasks,
                split=HELD_OUT_SPLIT,
                policy=access.policy,
                rules=rules and SiteRules.from_rules(rules),
                observe_events=lambda _: report_progress(),
            )
        encoder = load_encoder(definition, device=configuration.resources.device)
        fingerprint = compute_fingerprint(access.directory, access.policy)
        all_outputs = self._score_rows(
            (assignment.epoch, manifest.version, list(tasks), fingerprint, rules),
            dataset.row_count,
            lambda rows: compute_outputs(
                encoder,
                model,
                tasks,
                dataset.features,
                rows=rows,
                report_progress=lambda *_: report_progress(),
            ),
        )
        if not np.isfinite(all_outputs).all():
            raise DataError("the version's output is NaN or infinite for a row")
        task_outputs = split_columns(all_outputs, model, tasks)
        self._subject_count = len(dataset.subject_index)
        protected_tasks, counts = trainer.list_protected_tasks(assignment), {}
        unlabelled = np.full(dataset.row_count, np.nan, np.float32)
        dataset = replace(dataset, labels={name: dataset.labels.get(name, unlabelled) for name in tasks})
        for name, task in tasks.items():
            output_type = create_task_type(create_task_type(task).output_settings)
            weights = assignment.directive.survivor_weights
            labels = list_shared_labels(dataset, name, task, weights, task_outputs[name])
            columns = np.atleast_2d(task_outputs[name].T)
            indexes: Sequence[int] = range(len(labels))
            if trainer.data.ledger is None:  # Under a budget, a test of the counts would be a release.
                minimum_count = 0 if name in protected_tasks else policy.minimum_subject_count
                indexes = _select_outputs(output_type, labels, dataset, minimum_count)
            for index in indexes:
                values = count_rows(output_type, columns[index], labels[index], dataset.subject_ids)
                counts[name, index] = values.ravel()
        return counts

    def _score_rows(
        self, inputs: object, row_count: int, score_rows: Callable[[NDArray[np.intp]], Vector]
    ) -> Vector:
        """Return the outputs of all rows, and compute those that no earlier call with `inputs` has."""
        if inputs != self._scored_inputs:
            self._scored_inputs, self._scored_parts = inputs, []
        start = first_row = sum(map(len, self._scored_parts))
        while start < row_count or not self._scored_parts:
            # An interruption loses at most a fifth of this call's work.
            stop = min(start + max(_MINIMUM_PART_ROW_COUNT, (start - first_row) // 4), row_count)
            self._scored_parts.append(score_rows(np.arange(start, stop)))
            start = stop
        return np.concatenate(self._scored_parts)


def draw_noise(key: bytes, values: Doubles, round_number: int, share_count: int) -> Doubles:
    """Return one of `share_count` shares of the noise for `values`.

    Each part is a random walk, so a larger share only adds to a smaller one. The same numbers at two scales
    could be solved for, and unrelated ones could be averaged.
    """
    variances = PART_VARIANCE / np.arange(MAXIMUM_HEAD_QUORUM, share_count - 1, -1)
    step_sizes, content = np.sqrt(np.diff(variances, prepend=0)), values.tobytes()
    steps = sum(
        draw_normal_vector(derive_key(key, *context), len(step_sizes) * len(values))
        for context in [(), (content,), (content, str(round_number))]
    )
    noise: Doubles = step_sizes @ np.reshape(steps, (len(step_sizes), len(values)))
    return noise


def _has_same_labels(task: TaskSettings, current: TaskSettings) -> bool:
    """A task's definition can change, and a removed task's name can be used again."""
    return task.definition == current.definition and not task.list_forbidden_changes(current)


def _select_outputs(
    output_type: TaskType, labels: Sequence[Vector], dataset: Dataset, minimum_count: int
) -> list[int]:
    """Return the indexes of the outputs with labels, or none if any of their classes is below the minimum.

    A subject of one output's rare class is counted in the task's other outputs too.
    """
    indexes = [index for index, values in enumerate(labels) if not np.isnan(values).all()]
    counts = (count_minority_subjects(output_type, labels[index], dataset.subject_ids) for index in indexes)
    return indexes if all(count >= minimum_count for count in counts) else []
