"""The default learner. It starts cycles, and leads each one through its phases."""

import dataclasses
import math
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from mtfed.learning.affinity import plan_affinity
from mtfed.learning.directive import Directive, get_directive
from mtfed.learning.divergence import select_learning_state
from mtfed.learning.heads import WARMUP_ROUND_COUNT
from mtfed.learning.learner import Phase, PlanningContext, SealedRound, Step
from mtfed.learning.optimizer import create_optimizer
from mtfed.learning.schedule import RESTART_PEAK_RATE, advance_cycle, plan_cycle
from mtfed.learning.shift import advance_validations, select_validation_scope
from mtfed.learning.state import LearnerState
from mtfed.learning.training_phase import OptimizerFactory, TrainingPhase
from mtfed.learning.validation_phase import ValidationPhase
from mtfed.learning.weights import estimate_event_counts
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.rounds import RoundPlan


@dataclass(frozen=True)
class CycleLearner:
    phases: Sequence[Phase]
    """In the order of a cycle. The last one never completes."""

    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive:
        state = _select_cycle(state, context)
        cycle = state.cycle
        assert cycle is not None
        for phase in self.phases[self.phases.index(self._get_phase(cycle.phase)) :]:
            cycle = replace(cycle, phase=phase.name, has_ended=phase is self.phases[-1])
            if directive := phase.plan_training(replace(state, cycle=cycle), context):
                return directive
        raise AssertionError(f"the last phase, {cycle.phase}, has planned no round")

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
        planned = get_directive(plan)
        directive = replace(
            directive,
            squared_errors=planned.state.squared_errors,
            embedding_norm=planned.state.embedding_norm or 1.0,
            validation_scopes={task: select_validation_scope(plan, task) for task in directive.loss_weights},
        )
        return self._get_phase(planned.cycle.phase).direct_site(plan, directive)

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]:
        assert state.cycle is not None
        step, state = self._get_phase(state.cycle.phase).apply_sums(state, sealed)
        validations = advance_validations(
            sealed.plan, sealed.sums.tasks, sealed.task_sites, sealed.member_counts
        )
        assert state.cycle is not None
        cycle = advance_cycle(state.cycle, sealed.plan, validations, sealed.task_sites, sealed.sums.tasks)
        return (
            dataclasses.replace(step, validations={task: item.summary for task, item in validations.items()}),
            replace(state, cycle=cycle, count_limits=sealed.count_limits),
        )

    def _get_phase(self, name: str) -> Phase:
        return next(phase for phase in self.phases if phase.name == name)


def create_learner(optimizer_factory: OptimizerFactory = create_optimizer) -> CycleLearner:
    return CycleLearner((TrainingPhase(optimizer_factory), ValidationPhase()))


DEFAULT_LEARNER = create_learner()


def _select_cycle(state: LearnerState, context: PlanningContext) -> LearnerState:
    """Return `state` with the cycle of the next round, which may be a new one."""
    base, tasks = context.base, context.settings.tasks
    untrained_tasks = {task for task, head in base.heads.items() if head.is_untrained}
    event_counts = estimate_event_counts(tasks, context.capped_totals, state.squared_errors)
    cycle = plan_cycle(
        context.definition,
        base,
        {task: total for task, total in context.uncapped_totals.items() if task not in untrained_tasks},
        event_count=math.fsum(event_counts.values()),
        retraining_count=context.retraining_count,
        can_train_encoder=context.can_train_encoder,
        site_counts=context.label_counts,
        capped_site_counts=context.capped_counts,
    )
    state = select_learning_state(
        base,
        cycle,
        warmup_round_count=WARMUP_ROUND_COUNT,
        has_rate_warmup=cycle.peak_rate <= RESTART_PEAK_RATE,
    )
    return replace(state, cycle=cycle, affinity=plan_affinity(base, tasks))
