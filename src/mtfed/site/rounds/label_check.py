"""Withholding a task whose labels contradict the median site's. See journal/contradicting-labels.md."""

import math
from collections.abc import Callable, Collection, Mapping

import numpy as np

from mtfed.codec import Model
from mtfed.data.dataset import Dataset
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.label_counts import count_tables, measure_evidence
from mtfed.model.noise import derive_key, draw_normal_vector
from mtfed.model.training.budget_release import NoisySums
from mtfed.protocol.outputs import get_task_name
from mtfed.protocol.rounds import Assignment
from mtfed.site.configuration import Policy
from mtfed.site.privacy_ledger import PrivacyLedger
from mtfed.tasks import TaskType, create_task_type
from mtfed.tasks.label_evidence import LabelEvidence, NoisyCounts
from mtfed.tasks.statistics import Doubles, TaskStatistics
from mtfed.tasks.votes import VOTE_FIELD, VOTE_LENGTH, VOTE_NOISE_SCALE

TABLE_COST_FRACTION = 0.05
"""The share of each release under a privacy budget that pays for the evidence."""


class LabelChecker:
    """The evidence on one state of a site's data, and the tasks that it withholds.

    The votes and the verdicts derive from noisy counts alone. Under a privacy budget, those are part of the
    rounds' releases, so a verdict comes a round later. It checks each output like a task, and one
    contradiction withholds all of a task's.
    """

    def __init__(
        self,
        encoder: Encoder,
        dataset: Dataset,
        policy: Policy,
        ledger: PrivacyLedger | None,
        *,
        secret_seed: bytes,
    ) -> None:
        self.withheld_tasks: dict[str, str] | None = None
        """The explanation of each, which stays at the site. None until the first round."""
        self._encoder = encoder
        self.dataset = dataset
        self._policy = policy
        self._ledger = ledger
        self._key = derive_key(secret_seed, "label check")
        self._evidence: dict[str, LabelEvidence] = {}
        self._explanations: dict[str, str] = {}
        self._scored_versions: dict[str, int] = {}
        self._round: tuple[Model, Assignment, dict[str, TaskType]] | None = None

    def check_labels(
        self,
        model: Model,
        assignment: Assignment,
        tasks: Collection[str],
        report_progress: Callable[[], None],
    ) -> Collection[str]:
        """Return those of the admitted `tasks` to withhold. It scores `model` only if a vote needs that."""
        directive = assignment.directive
        tasks = [task for task in tasks if task in directive.tasks]
        checks = {
            task: directive.label_checks[task] for task in sorted(tasks) if task in directive.label_checks
        }
        task_types = {task: create_task_type(directive.tasks[task]) for task in checks}
        if self._ledger is not None:
            self._round = model, assignment, task_types
        elif due_versions := {
            task: check.head_version
            for task, check in checks.items()
            if (version := self._scored_versions.get(task, -1)) != check.head_version
            and (check.collects_votes or (check.reference and check.reference.head_version > version))
        }:
            with self._encoder.use_fast_kernels(), self._encoder.report_batches(report_progress):
                self._evidence |= measure_evidence(
                    self._encoder,
                    model,
                    self.dataset,
                    {task: task_types[task] for task in due_versions},
                    key=self._key,
                    has_noise=self._policy.minimum_subject_count > 0,
                )
            self._scored_versions |= due_versions
        previous = self._explanations
        self._explanations = {
            task: text
            for task, text in previous.items()
            if task not in checks or not (checks[task].reference or checks[task].is_overruled)
        }
        for task, check in checks.items():
            evidence = self._evidence.get(task, LabelEvidence())
            if check.reference and (
                text := evidence.describe_contradiction(check.reference, is_withheld=task in previous)
            ):
                self._explanations[task] = previous.get(task) or (
                    f"{text}. Check whether labels/{get_task_name(task)}/ is inverted or has another "
                    "definition. The site trains the task again once that is corrected"
                )
        self.withheld_tasks = {get_task_name(output): text for output, text in self._explanations.items()}
        return self.withheld_tasks

    def release_sums(self, sums: Doubles) -> NoisySums:
        """Release a round's `sums` at all but `TABLE_COST_FRACTION` of its cost, with the tasks' tables."""
        assert self._ledger is not None and self._round is not None
        ledger, (model, assignment, task_types) = self._ledger, self._round
        sum_factor, table_factor = math.sqrt(1 - TABLE_COST_FRACTION), math.sqrt(TABLE_COST_FRACTION)
        checks = assignment.directive.label_checks
        key = derive_key(self._key, str(assignment.round_number))
        tables = count_tables(self._encoder, model, self.dataset, task_types, checks, key=key)
        table_factor /= math.sqrt(max(len(tables), 1))
        cost = ledger.compute_round_cost(assignment.directive.budget_share)
        values = ledger.release_sums(np.append(sum_factor * sums, table_factor * tables), cost)
        variance = 1 / cost / table_factor**2
        for task, table in zip(task_types, values[len(sums) :].reshape(-1, 2, 2) / table_factor, strict=True):
            class_counts = None if task_types[task].is_continuous else NoisyCounts(table.sum(1), 2 * variance)
            is_scored = task in model.heads and not model.is_constant(task)
            added = LabelEvidence(
                class_counts=class_counts, table=NoisyCounts(table, variance) if is_scored else None
            )
            self._evidence[task] = self._evidence.get(task, LabelEvidence()).add_release(added)
        return NoisySums(
            values=values[: len(sums)] / sum_factor, noise_scale=1 / math.sqrt(cost) / sum_factor, cost=cost
        )

    def add_votes(self, assignment: Assignment, statistics: Mapping[str, TaskStatistics]) -> None:
        """Complete the round's `statistics`."""
        directive, self._round = assignment.directive, None
        for task, values in statistics.items():
            if directive.extra_fields.get(task, {}).get(VOTE_FIELD) == VOTE_LENGTH:
                evidence = self._evidence.get(task) if self._policy.reports_metrics else None
                votes = (evidence or LabelEvidence()).encode_votes()
                key = derive_key(self._key, task, str(assignment.round_number), votes.tobytes())
                scale = VOTE_NOISE_SCALE / math.sqrt(directive.noise_site_counts[task])
                values[VOTE_FIELD] = votes + scale * draw_normal_vector(key, VOTE_LENGTH)
