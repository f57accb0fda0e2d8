"""The interface between aggregation and the learning algorithm.

A learner reads only registered counts and sums over sites. `aggregation` has quorums, masks and staleness.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Protocol

from mtfed.codec import UNCHANGED_STEP, Model, Vector
from mtfed.learning.counts import compute_count_limits, index_subject_counts, limit_counts
from mtfed.learning.directive import Directive
from mtfed.learning.state import LearnerState
from mtfed.learning.sums import RoundSums
from mtfed.learning.weights import MAXIMUM_LABEL_COUNT
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.settings import Settings
from mtfed.protocol.validation import ValidationSummary

LabelCounts = Mapping[str, Mapping[str, int]]
"""By site and task."""


@dataclass(frozen=True, kw_only=True)
class PlanningContext:
    definition: Definition
    settings: Settings
    base: Manifest
    label_counts: LabelCounts
    """The registered counts."""
    capped_counts: LabelCounts
    """The members' counts under the cap."""
    exact_tasks: Collection[str]
    """Those that have a member without a privacy budget."""
    budget_tasks: Collection[str]
    """Those that have a member with one."""
    retraining_count: int
    forgetting_count: int
    can_train_encoder: bool
    """Whether the key holders would release the encoder's sum of the sites of `base`."""

    @cached_property
    def capped_totals(self) -> dict[str, int]:
        members = self.capped_counts.values()
        return {task: sum(counts.get(task, 0) for counts in members) for task in self.settings.tasks}

    @cached_property
    def uncapped_totals(self) -> dict[str, int]:
        """It has only the tasks that have a member."""
        totals: dict[str, int] = {}
        for site_id, counts in self.capped_counts.items():
            for task in counts:
                totals[task] = totals.get(task, 0) + min(
                    self.label_counts[site_id][task], MAXIMUM_LABEL_COUNT
                )
        return totals


@dataclass(frozen=True, kw_only=True)
class SealedRound:
    definition: Definition
    plan: RoundPlan
    base: Manifest
    parent: Model
    """The model that the cycle trains: the base version's challenger, or else its own."""
    incumbent: Model | None
    """The base version's model, if it has a challenger."""
    initial_encoder: Vector | None
    """See `needs_initial_encoder`."""
    optimizer_state: Buffer | None
    sums: RoundSums
    task_sites: Mapping[str, Sequence[str]]
    """The sites that delivered each task, also below its quorum."""
    thread_count: int

    @cached_property
    def subject_counts(self) -> dict[str, dict[str, int]]:
        """Each member's registered subjects, by task."""
        return index_subject_counts(self.plan)

    @cached_property
    def delivered_counts(self) -> dict[str, dict[str, int]]:
        """The `subject_counts` of `task_sites`."""
        counts = self.subject_counts
        return {
            task: {site_id: counts[task][site_id] for site_id in site_ids}
            for task, site_ids in self.task_sites.items()
        }

    @cached_property
    def count_limits(self) -> dict[str, dict[str, int]]:
        """The next `LearnerState.count_limits`."""
        tasks = self.sums.tasks if self.plan.code else {}
        summed_counts = {task: float(terms["subject_count"]) for task, terms in tasks.items()}
        return compute_count_limits(self.plan, self.delivered_counts, summed_counts)

    @cached_property
    def member_counts(self) -> dict[str, dict[str, int]]:
        """Each member's subjects under `count_limits`, for each task of `sums`."""
        counts, limits = self.subject_counts, self.count_limits
        return {task: limit_counts(counts[task], limits.get(task, {})) for task in self.sums.tasks}


@dataclass(frozen=True, kw_only=True)
class Step:
    data: bytes = UNCHANGED_STEP
    """The encoded change of the model."""
    optimizer_state: Buffer | None = None
    changed_heads: Mapping[str, tuple[str, ...]] = field(default_factory=dict)
    """The tasks whose head `data` changes, each with its `HeadRecord.lending_tasks`."""
    validations: Mapping[str, ValidationSummary] = field(default_factory=dict)
    """The metrics of the parent version."""
    is_forgetting: bool = False
    """See `Manifest.is_forgetting`."""


class Learner(Protocol):
    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive:
        """Return the directive of the round on the version that has `state`."""

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
        """Return one site's `directive` with the learner's fields, for the tasks of its `loss_weights`."""

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]:
        """Return the step and the next state. Only the tasks in `sealed.sums` may change in either."""


class Phase(Protocol):
    """A kind of round in a cycle. It is a `Learner` that can end."""

    name: str

    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive | None:
        """Return None once the phase is complete. The cycle's next phase then plans the round."""

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective: ...

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]: ...


def list_idle_tasks(base: Manifest, state: LearnerState) -> tuple[str, ...]:
    """Return `RoundPlan.untrained_tasks` for a round on `base` that starts on `state`."""
    return tuple(
        task
        for task, head in base.heads.items()
        if head.is_below_minimum or (head.is_stale and not has_trained_head(base, state, task))
    )


def has_trained_head(base: Manifest, state: LearnerState, task: str) -> bool:
    """Return whether the model that the round on `base` trains has a head for `task`."""
    changed_version = base.heads[task].changed_version
    if state.incumbent is None or state.cycle is None:
        return bool(changed_version)
    return state.has_head(task) or bool(changed_version and not state.cycle.is_restart)
