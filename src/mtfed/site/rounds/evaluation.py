"""A site's part of `mtfed admin evaluate`: noisy counts of its held-out rows, by score and label.

The noise has three parts. One is new in each round, and covers the difference of two sums of which one lacks
this site. One is constant, and one depends only on the counts, so neither a repeated evaluation nor that of
many similar versions averages them away.
"""

import logging
import math
import warnings
from collections.abc import Callable, Collection
from dataclasses import replace

import numpy as np

from mtfed.aggregation.planning import MAXIMUM_HEAD_QUORUM
from mtfed.codec import Vector
from mtfed.data.dataset import Dataset, load_dataset
from mtfed.data.meds.directory import HELD_OUT_SPLIT
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.inference.recalibration import count_minority_subjects
from mtfed.model.noise import derive_key, draw_normal_vector
from mtfed.protocol.errors import (
    ConfigurationError,
    DataError,
    DataWarning,
    UnavailableError,
    VerificationError,
)
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.rounds import Assignment
from mtfed.site.privacy_ledger import BudgetSpentError
from mtfed.site.rounds.permitted_data import create_read_policy
from mtfed.site.rounds.training import SiteTrainer
from mtfed.site.state import SiteState
from mtfed.site.versions.retained import read_retained_version
from mtfed.tasks import TaskType, create_task_type
from mtfed.tasks.score_counts import EVALUATION_FIELD, EVALUATION_LENGTH, PART_VARIANCE, count_rows
from mtfed.tasks.statistics import Doubles, list_outputs
from mtfed.updates.encoding import TrainingResult

_Counts = dict[tuple[str, int], Doubles]
"""By task and output."""
_VALUE_COUNT = EVALUATION_LENGTH - 3

_logger = logging.getLogger(__name__)


def add_evaluation(
    result: TrainingResult,
    state: SiteState,
    trainer: SiteTrainer,
    assignment: Assignment,
    report_progress: Callable[[], None],
) -> TrainingResult:
    """Fill in each task's `EVALUATION_FIELD`. A site without counts still adds its share of the noise."""
    policy, ledger = trainer.configuration.policy, trainer.data.ledger
    protected_tasks = trainer.list_protected_tasks(assignment)
    counts: _Counts = {}
    is_pending, budget_variance = False, 0.0
    try:
        if policy.reports_metrics and policy.allows_evaluation:
            counts = _count_held_out_rows(state, trainer, assignment, result.tasks, report_progress)
        if ledger is not None and counts:
            cost, norm = ledger.budget.round_cost, math.sqrt(2 * len(counts))
            values = norm * ledger.release_sums(np.concatenate(list(counts.values())) / norm, cost)
            counts, budget_variance = (
                dict(zip(counts, np.split(values, len(counts)), strict=True)),
                norm**2 / cost,
            )
            result = replace(result, release_cost=result.release_cost + cost)
    except (DataError, ConfigurationError, UnavailableError, VerificationError, BudgetSpentError) as error:
        counts, is_pending = {}, isinstance(error, UnavailableError)
        _logger.warning("no part in the evaluation of version %s: %s", assignment.evaluated_version, error)
    for task, statistics in result.tasks.items():
        for index, output in enumerate(list_outputs(statistics)):
            has_counts = (task, index) in counts
            values, variance = counts.get((task, index), np.zeros(_VALUE_COUNT)), budget_variance * has_counts
            if policy.minimum_subject_count and (has_counts or assignment.masking):
                share_count = min(assignment.directive.noise_site_counts[task], MAXIMUM_HEAD_QUORUM)
                share_count = 1 if has_counts and task not in protected_tasks else share_count
                key = derive_key(trainer.data.secret_seed, "evaluation", task, str(index))
                values = values + draw_noise(key, values, assignment.round_number, share_count)
                variance += 3 * PART_VARIANCE / share_count
            output[EVALUATION_FIELD] = [has_counts, is_pending, variance, *values]
    return result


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


def _count_held_out_rows(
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
    with warnings.catch_warnings(action="ignore", category=DataWarning):  # `site check` reports them.
        dataset = load_dataset(
            configuration.data_directory,
            features=definition.features,
            tasks=tasks,
            split=HELD_OUT_SPLIT,
            policy=create_read_policy(policy),
            rules=trainer.data.dataset.rules,
            observe_events=lambda _: report_progress(),
        )
    encoder = load_encoder(definition, device=configuration.resources.device)
    all_outputs = compute_outputs(
        encoder, model, tasks, dataset.features, report_progress=lambda *_: report_progress()
    )
    if not np.isfinite(all_outputs).all():
        raise DataError("the version's output is NaN or infinite for a row")
    columns, protected_tasks, counts = iter(all_outputs.T), trainer.list_protected_tasks(assignment), {}
    for name, task in tasks.items():
        task_type = create_task_type(task)
        output_type = create_task_type(task_type.output_settings)
        labels = dataset.labels.get(name, np.full(dataset.row_count, np.nan, np.float32))
        for index, (output_labels, outputs) in enumerate(
            zip(task_type.split_labels(labels), columns, strict=False)
        ):
            # Under a budget, a test of the counts would be a release.
            if trainer.data.ledger is not None or _has_enough_subjects(
                output_type,
                output_labels,
                dataset,
                0 if name in protected_tasks else policy.minimum_subject_count,
            ):
                counts[name, index] = count_rows(
                    output_type, outputs, output_labels, dataset.subject_ids
                ).ravel()
    return counts


def _has_same_labels(task: TaskSettings, current: TaskSettings) -> bool:
    """A task's definition can change, and a removed task's name can be used again."""
    return task.definition == current.definition and not task.list_forbidden_changes(current)


def _has_enough_subjects(task_type: TaskType, labels: Vector, dataset: Dataset, minimum_count: int) -> bool:
    return not np.isnan(labels).all() and (
        count_minority_subjects(task_type, labels, dataset.subject_ids) >= minimum_count
    )
