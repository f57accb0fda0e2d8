"""The default learner. It starts cycles, and leads each one through its phases."""

import dataclasses
import math
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from mtfed.learning.affinity import plan_affinity
from mtfed.learning.budget_shares import compute_budget_share
from mtfed.learning.challenger import (
    QUORUM_TIMEOUT_ROUND_COUNT,
    ComparisonPhase,
    StartPhase,
    start_challenger,
)
from mtfed.learning.directive import Directive, get_directive, get_state
from mtfed.learning.distillation import compute_label_weights
from mtfed.learning.early_promotion import EarlyPromotion
from mtfed.learning.event_times import list_survivor_weights
from mtfed.learning.finishing_phase import FinishingPhase
from mtfed.learning.fits import (
    MAXIMUM_UNFITTED_SHARE,
    add_unlisted_sites,
    compute_unfitted_shares,
    count_site_subjects,
)
from mtfed.learning.learner import Phase, PlanningContext, SealedRound, Step
from mtfed.learning.optimizer import create_optimizer
from mtfed.learning.schedule import FINE_TUNING_PEAK_RATE, RESTART_PEAK_RATE, compute_annealed_peak
from mtfed.learning.served_metrics import collect_validations, expire_validations, select_validation_scope
from mtfed.learning.state import Cycle, LearnerState
from mtfed.learning.training_phase import OptimizerFactory, TrainingPhase, list_site_outputs
from mtfed.learning.triggers import (
    count_trainable_labels,
    create_cycle,
    find_reason,
    has_outdated_settings,
    remove_successful_attempts,
)
from mtfed.learning.validation_phase import ValidationPhase
from mtfed.learning.weights import estimate_event_counts
from mtfed.protocol.learning import CycleReason, TrainingDirective
from mtfed.protocol.rounds import RoundPlan

_RESTART_RETRY_COUNT = 1
"""A site can validate and yet be too slow to train, so that no restart gives its task a head."""
_REVISED_SITE_FRACTION = 0.05
"""A cycle starts when the sites that have revised a task's data hold this fraction of its labels."""


@dataclass(frozen=True)
class CycleLearner:
    phases: Sequence[Phase]
    """In the order of a cycle. The last one never completes."""

    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive:
        state = _select_cycle(add_unlisted_sites(state, context.capped_counts), context)
        cycle = state.cycle
        assert cycle is not None
        for phase in self.phases[self.phases.index(self._get_phase(cycle.phase)) :]:
            cycle = replace(cycle, phase=phase.name, has_ended=phase is self.phases[-1])
            if directive := phase.plan_training(replace(state, cycle=cycle), context):
                return directive
        raise AssertionError(f"the last phase, {cycle.phase}, has planned no round")

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
        state, cycle = get_state(plan), get_directive(plan).cycle
        directive = replace(
            directive,
            squared_errors=state.squared_errors,
            survivor_weights=list_survivor_weights(state, list_site_outputs(directive)),
            embedding_norm=state.embedding_norm or 1.0,
            validation_scopes={task: select_validation_scope(state, task) for task in directive.loss_weights},
            cycle_version=cycle.base_version,
            checks_revisions=cycle.has_ended,
        )
        directive = self._get_phase(cycle.phase).direct_site(plan, directive)
        return replace(directive, budget_share=compute_budget_share(plan, directive))

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]:
        assert state.cycle is not None
        validations = collect_validations(state, sealed)
        step, state = self._get_phase(state.cycle.phase).apply_sums(state, sealed)
        state = replace(_record_round(state, sealed), validations=state.validations | validations)
        if sealed.incumbent and not state.incumbent:
            state = expire_validations(state)
        summaries = {task: item.summary for task, item in validations.items()}
        return dataclasses.replace(step, validations=summaries), state

    def _get_phase(self, name: str) -> Phase:
        return next(phase for phase in self.phases if phase.name == name)


def create_learner(optimizer_factory: OptimizerFactory = create_optimizer) -> CycleLearner:
    return CycleLearner(
        (
            StartPhase(),
            EarlyPromotion(TrainingPhase(optimizer_factory)),
            FinishingPhase(),
            ComparisonPhase(),
            ValidationPhase(),
        )
    )


DEFAULT_LEARNER = create_learner()


def _select_cycle(state: LearnerState, context: PlanningContext) -> LearnerState:
    """Return `state` with the cycle of the next round, which may be a new one."""
    if reason := find_reason(state, context):
        accepts_fall = reason is CycleReason.REQUEST and state.incumbent is None
        joined_tasks = state.cycle.unfitted_shares if state.cycle else {}  # Their scores lack some sites.
        incomparable_tasks = [task for task in state.validations if accepts_fall or joined_tasks.get(task)]
        state = _start_cycle(state, context, create_cycle(state, context, reason))
        if not state.is_migrating:
            state = expire_validations(state, incomparable_tasks=incomparable_tasks)
    else:
        # A task that is removed, or has never met its quorum, starts a cycle when it trains again.
        assert state.cycle is not None
        tasks = count_trainable_labels(state, context)
        label_counts = {task: count for task, count in state.cycle.label_counts.items() if task in tasks}
        is_trained = state.cycle.phase not in (StartPhase.name, TrainingPhase.name)
        is_outdated = is_trained and has_outdated_settings(state.cycle, context)
        cycle = replace(state.cycle, label_counts=label_counts, has_outdated_settings=is_outdated)
        cycle = remove_successful_attempts(cycle, context.base)
        state = replace(state, cycle=cycle)
    return replace(state, affinity=plan_affinity(state.affinity, context.base, context.settings.tasks))


def _start_cycle(state: LearnerState, context: PlanningContext, cycle: Cycle) -> LearnerState:
    """Train the served model itself until it has completed a cycle, and a challenger from then on."""
    previous, base = state.cycle, context.base
    full_rate = FINE_TUNING_PEAK_RATE if context.definition.is_pretrained else 1.0
    tasks = [
        task for task, head in base.heads.items() if head.changed_version and task in context.settings.tasks
    ]
    if cycle.forgetting_count != state.forgotten_count or state.is_migrating:
        return start_challenger(state, replace(cycle, peak_rate=full_rate, is_restart=True))
    if not tasks and state.incumbent is None:
        return replace(state, cycle=replace(cycle, peak_rate=full_rate))
    if (
        previous is None
    ):  # An upgrade has dropped an unfinished cycle, or that of a release with biased heads.
        cycle = replace(cycle, changed_tasks=tuple(tasks))
    elif not state.incumbent and previous.trains_served_model:
        event_counts = estimate_event_counts(
            context.settings.tasks, context.capped_totals, state.squared_errors
        )
        rate = compute_annealed_peak(previous, base.version, math.fsum(event_counts.values()))
        is_late = rate < full_rate / 2
        if previous.outcome is None and not (is_late and base.is_migration):
            peak_rate = max(rate, min(RESTART_PEAK_RATE, full_rate))
            next_reason = cycle.reason if is_late else previous.next_reason
            cycle = replace(cycle, peak_rate=peak_rate, next_reason=next_reason)
            return replace(state, cycle=cycle)
        # The served heads stay as they are, without their finishing rounds. A higher rate would overfit them.
        cycle = replace(cycle, changed_tasks=tuple(tasks))
    # A head without its quorum stays useful only under the encoder that it was trained with, or near that.
    if state.incomplete_count > _RESTART_RETRY_COUNT or any(
        state.missed_round_counts.get(task, 0) >= QUORUM_TIMEOUT_ROUND_COUNT for task in tasks
    ):
        return start_challenger(state, replace(cycle, peak_rate=RESTART_PEAK_RATE))
    if not context.definition.is_pretrained:  # Fine-tuning has ten times the noise.
        cycle = replace(cycle, label_weights=compute_label_weights(state, cycle, context))
    return start_challenger(state, replace(cycle, peak_rate=full_rate, is_restart=True))


def _record_round(state: LearnerState, sealed: SealedRound) -> LearnerState:
    """Record what the sites of a round of any phase have delivered."""
    assert state.cycle is not None
    sums, task_sites = sealed.sums.tasks, sealed.task_sites
    delivered_counts = {
        task: sum(sealed.member_counts[task][site_id] for site_id in task_sites[task]) for task in sums
    }
    unfitted_shares = {
        task: {site_id: shares[site_id] for site_id in task_sites[task] if site_id in shares}
        for task in sums
        for shares in [
            compute_unfitted_shares(state.get_served_record(task).fit, count_site_subjects(sealed, task))
        ]
        if math.fsum(shares.values()) > MAXIMUM_UNFITTED_SHARE
    }
    cycle = replace(
        state.cycle,
        unfitted_shares=unfitted_shares,
        registered_counts={task: sum(sealed.delivered_counts[task].values()) for task in sums},
        delivered_counts=delivered_counts,
        revised_tasks=tuple(
            task
            for task, count in delivered_counts.items()
            if state.cycle.has_ended
            and sums[task]["validation"]["revised_subject_count"] > _REVISED_SITE_FRACTION * count
        ),
    )
    missed_round_counts = {
        task: state.missed_round_counts.get(task, 0) + 1 for task in task_sites if task not in sums
    }
    return replace(
        state, cycle=cycle, count_limits=sealed.count_limits, missed_round_counts=missed_round_counts
    )
