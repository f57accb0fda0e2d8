"""The rounds after a cycle's end, which change no parameter."""

from mtfed.learning.directive import Directive
from mtfed.learning.drift import plan_loss_checks
from mtfed.learning.learner import PlanningContext, SealedRound, Step
from mtfed.learning.state import LearnerState
from mtfed.learning.training_phase import create_frozen_directive
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.rounds import RoundPlan


class ValidationPhase:
    name = "validation"

    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive:
        return create_frozen_directive(plan_loss_checks(state, context), context)

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
        return directive

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]:
        return Step(), state
