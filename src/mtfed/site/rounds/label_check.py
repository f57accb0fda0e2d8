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
from mtfed.tasks.label_verdict import LabelVerdict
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
        self._verdicts: dict[str, LabelVerdict] = {}
        self._round: tuple[Model, Assignment, dict[str, TaskType]] | None = None
        self._released_version: int | None = None
        """The `base_version` of the last release of tables alone."""

    @property
    def is_deferrable(self) -> bool:
        """Whether the round can train before its check. A budget's release must include the tables."""
        return self.withheld_tasks == {} and self._ledger is None

    def check_labels(
        self,
        model: Model,
        assignment: Assignment,
        tasks: Collection[str],
        report_progress: Callable[[], None],
    ) -> Collection[str]:
        """Return those of the admitted `tasks` to withhold. It scores `model` only where that is needed."""
        directive = assignment.directive
        tasks = [task for task in tasks if task in directive.tasks]
        checks = {
            task: directive.label_checks[task] for task in sorted(tasks) if task in directive.label_checks
        }
        task_types = {task: create_task_type(directive.tasks[task]) for task in checks}
        # Under a budget, a new checker has no evidence with which to continue a withholding.
        adopts_verdicts = self.withheld_tasks is None and self._ledger is None
        self._verdicts = verdicts = {
            task: self._verdicts.get(task)
            or LabelVerdict(
                is_cumulative=self._ledger is not None,
                is_withheld=adopts_verdicts and checks[task].is_withheld,
            )
            for task in checks
        }
        if self._ledger is not None:
            self._round = model, assignment, task_types
        elif due_tasks := [task for task, check in checks.items() if verdicts[task].needs_measurement(check)]:
            with self._encoder.use_fast_kernels(), self._encoder.report_batches(report_progress):
                measurements = measure_evidence(
                    self._encoder,
                    model,
                    self.dataset,
                    {task: task_types[task] for task in due_tasks},
                    key=self._key,
                    has_noise=self._policy.minimum_subject_count > 0,
                )
            for task, evidence in measurements.items():
                verdicts[task].add_measurement(checks[task].head_version, evidence)
        self.withheld_tasks = {
            get_task_name(task): f"{text}. Check whether labels/{get_task_name(task)}/ is inverted or has "
            "another definition. The site trains the task again once that is corrected"
            for task, check in checks.items()
            if (text := verdicts[task].decide_round(check, assignment.round_number))
        }
        return self.withheld_tasks

    def release_tables(self) -> None:
        """Under a budget, pay for the evidence of a round in which the site withholds all of its tasks.

        It pays once for each version of a running cycle. Validation rounds and refused ones can repeat
        without end, and would exhaust the budget.
        """
        if self._ledger is not None and self._round is not None and self._ledger.count_remaining_rounds():
            assignment = self._round[1]
            has_cycle_ended = assignment.directive.checks_revisions
            if not has_cycle_ended and assignment.base_version != self._released_version:
                self._release_round(np.zeros(0), table_fraction=1.0, cost_fraction=TABLE_COST_FRACTION)
                self._released_version = assignment.base_version
        self._round = None

    def release_sums(self, sums: Doubles) -> NoisySums:
        """Release a round's `sums` at all but `TABLE_COST_FRACTION` of its cost, with the tasks' tables."""
        return self._release_round(sums, table_fraction=TABLE_COST_FRACTION, cost_fraction=1.0)

    def _release_round(self, sums: Doubles, *, table_fraction: float, cost_fraction: float) -> NoisySums:
        assert self._ledger is not None and self._round is not None
        ledger, (model, assignment, task_types) = self._ledger, self._round
        sum_factor, table_factor = math.sqrt(1 - table_fraction) or 1.0, math.sqrt(table_fraction)
        checks = assignment.directive.label_checks
        key = derive_key(self._key, str(assignment.round_number))
        tables = count_tables(self._encoder, model, self.dataset, task_types, checks, key=key)
        table_factor /= math.sqrt(max(len(tables), 1))
        cost = cost_fraction * ledger.compute_round_cost(assignment.directive.budget_share)
        values = ledger.release_sums(np.append(sum_factor * sums, table_factor * tables), cost)
        variance = 1 / cost / table_factor**2
        for task, table in zip(task_types, values[len(sums) :].reshape(-1, 2, 2) / table_factor, strict=True):
            class_counts = None if task_types[task].is_continuous else NoisyCounts(table.sum(1), 2 * variance)
            is_scored = task in model.heads and not model.is_constant(task)
            added = LabelEvidence(
                class_counts=class_counts, table=NoisyCounts(table, variance) if is_scored else None
            )
            self._verdicts[task].add_measurement(checks[task].head_version, added)
        return NoisySums(
            values=values[: len(sums)] / sum_factor, noise_scale=1 / math.sqrt(cost) / sum_factor, cost=cost
        )

    def add_votes(self, assignment: Assignment, statistics: Mapping[str, TaskStatistics]) -> None:
        """Complete the round's `statistics`."""
        directive, self._round = assignment.directive, None
        for task, values in statistics.items():
            if directive.extra_fields.get(task, {}).get(VOTE_FIELD) == VOTE_LENGTH:
                verdict = self._verdicts.get(task) if self._policy.reports_metrics else None
                votes = (verdict.evidence if verdict else LabelEvidence()).encode_votes()
                key = derive_key(self._key, task, str(assignment.round_number), votes.tobytes())
                scale = VOTE_NOISE_SCALE / math.sqrt(directive.noise_site_counts[task])
                values[VOTE_FIELD] = votes + scale * draw_normal_vector(key, VOTE_LENGTH)
