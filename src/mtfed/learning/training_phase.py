"""The rounds of a cycle that train the encoder and the heads."""

import dataclasses
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.codec import amend_step, derive_sign_seed, encode_step, split_head
from mtfed.codec.outputs import join_heads, split_model
from mtfed.learning import label_scale
from mtfed.learning.affinity import update_affinity
from mtfed.learning.budget_rounds import record_budget_gain, request_budget_weights
from mtfed.learning.counts import compute_noise_ratio
from mtfed.learning.directive import Directive, get_directive, get_state
from mtfed.learning.event_times import record_event_times, request_event_times
from mtfed.learning.fits import record_training_steps
from mtfed.learning.heads import FreshHead, measure_embedding_norm, update_heads
from mtfed.learning.learner import PlanningContext, SealedRound, Step, has_trained_head
from mtfed.learning.optimizer import Transform, compute_encoder_step
from mtfed.learning.path_rounds import advance_paths, plan_paths
from mtfed.learning.schedule import (
    compute_annealed_peak,
    compute_hashed_gain,
    compute_input_gain,
    compute_noise_factor,
    compute_rate,
    compute_weight_decay,
    compute_whitening_damping,
    is_training_complete,
    record_training_round,
)
from mtfed.learning.state import LearnerState
from mtfed.learning.weights import (
    MAXIMUM_LABEL_COUNT,
    compute_exponent_factor,
    compute_noise_variances,
    compute_row_gain,
    compute_task_weights,
    estimate_event_counts,
)
from mtfed.learning.workload import plan_workload
from mtfed.protocol.code_selection import count_path_codes
from mtfed.protocol.learning import TaskState, TrainingDirective
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.outputs import get_task_name, select_outputs
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks import create_task_type, split_tasks

OptimizerFactory = Callable[[RoundPlan], Sequence[Transform]]


@dataclass
class TrainingPhase:
    optimizer_factory: OptimizerFactory
    name: str = "training"

    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive | None:
        directive = create_frozen_directive(state, context)
        base, settings, cycle = context.base, context.settings, directive.cycle
        event_count = math.fsum(directive.event_counts.values())
        if is_training_complete(cycle, base.version, event_count):
            return None
        rate = compute_rate(cycle, base.version, event_count)
        noise_strength = max(settings.training.encoder_noise or 1, 1)  # See `Policy.select_noise_variances`.
        noise_strength *= compute_noise_factor(cycle, base.version, event_count)
        can_relearn_features = not (context.definition.is_pretrained or _has_stale_head(base, state))
        directive = plan_workload(directive, context)
        directive = plan_paths(
            directive,
            settings.tasks,
            code_count=count_path_codes(context.definition.features),
            annealing=compute_annealed_peak(cycle, base.version + 1, event_count) / cycle.peak_rate,
        )
        directive = request_budget_weights(directive, context, settings.tasks)
        return replace(
            request_event_times(_request_label_scales(directive, context), context),
            trains_encoder=True,
            encoder_noise_variances=compute_noise_variances(
                context.capped_totals, directive.event_counts, state, noise_strength, context.definition
            ),
            rate=rate,
            weight_decay=compute_weight_decay(
                settings.aggregation,
                rate,
                event_count,
                peak_rate=cycle.peak_rate if can_relearn_features else 1,
            ),
            hashed_gain=compute_hashed_gain(event_count),
            # Under privacy budgets only the input layer trains, and in few rounds.
            input_gain=compute_input_gain(directive.state, base.version, rate)
            if context.exact_tasks
            else 1.0,
            whitening_damping=compute_whitening_damping(event_count),
        )

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
        state = get_state(plan)
        return replace(
            directive,
            training=replace(
                directive.training, step_count=state.step_factor * directive.training.step_count
            ),
            task_states={output: state.get_task(output) for output in list_site_outputs(directive)},
            label_weights={
                task: weight
                for task, weight in get_directive(plan).cycle.label_weights.items()
                if state.incumbent and task in directive.loss_weights
            },
            path_states=select_outputs(get_directive(plan).path_states, directive.loss_weights),
        )

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]:
        plan, sums = sealed.plan, sealed.sums
        confirmed_counts = _confirm_subject_counts(sealed)
        step_fractions = {
            task: _compute_step_fraction(sealed, task, confirmed_counts[task]) for task in sums.tasks
        }
        fresh_heads = update_heads(
            sealed.definition.layout, plan, sealed.parent, sums.records, step_fractions
        )
        fresh_heads = {
            output: dataclasses.replace(head, state=_record_measurements(sealed, output, head))
            for output, head in fresh_heads.items()
        }
        data, optimizer_state = self._encode_step(sealed, fresh_heads)
        state, paths = advance_paths(_advance_tasks(state, fresh_heads), sealed, fresh_heads)
        step = Step(
            data=amend_step(
                sealed.definition.layout,
                data,
                heads={},
                linear_paths=paths,
                parent_paths=sealed.parent.linear_paths,
            ),
            optimizer_state=optimizer_state,
            changed_heads={get_task_name(output): head.lending_tasks for output, head in fresh_heads.items()},
        )
        state = replace(
            state,
            cycle=record_training_round(
                plan,
                sealed.task_sites,
                sealed.member_counts,
                step_fractions,
                is_encoder_withheld=_is_encoder_untrained(sealed),
            ),
            confirmed_counts=confirmed_counts,
            affinity=update_affinity(
                plan, join_heads({output: head.head for output, head in fresh_heads.items()})
            ),
            embedding_norm=measure_embedding_norm(plan, sums.records) or UNSET,
        )
        return step, record_training_steps(state, sealed, rate=get_directive(plan).rate)

    def _encode_step(self, sealed: SealedRound, heads: Mapping[str, FreshHead]) -> tuple[bytes, bytes]:
        """Return the step and the next optimizer state."""
        plan, layout = sealed.plan, sealed.definition.layout
        assert plan.code is not None
        encoder_step, optimizer_state = compute_encoder_step(
            self.optimizer_factory(plan),
            layout=layout,
            subspace=plan.code.subspace,
            parent=sealed.parent.encoder,
            sums=sealed.sums,
            optimizer_state=sealed.optimizer_state,
            thread_count=sealed.thread_count,
        )
        step = encode_step(
            layout,
            subspace=plan.code.subspace,
            coefficients=encoder_step.delta,
            parent_factors=encoder_step.parent_factors,
            heads=join_heads({output: head.head for output, head in heads.items()}),
            training_heads=join_heads({output: head.training_head for output, head in heads.items()}),
            sign_seed=derive_sign_seed(sealed.definition.seed, plan.round_number, "downlink"),
            bits=plan.downlink_bits,
            thread_count=sealed.thread_count,
        )
        return step, optimizer_state


def create_frozen_directive(state: LearnerState, context: PlanningContext) -> Directive:
    """Return the directive of a round that keeps the encoder. It has the tasks' weights and event counts."""
    tasks, totals, code_count = (
        context.settings.tasks,
        context.capped_totals,
        count_path_codes(context.definition.features),
    )
    event_counts = estimate_event_counts(tasks, totals, state.squared_errors)
    effective_counts = {
        task: total * compute_row_gain(state.get_task(task).row_ratio) for task, total in totals.items()
    }
    exponent = context.settings.aggregation.task_weight_exponent
    if context.definition.encoder == "40m":
        exponent *= compute_exponent_factor(math.fsum(event_counts.values()), code_count)
    task_weights = compute_task_weights(effective_counts, event_counts, exponent, code_count=code_count)
    return Directive(state=state, task_weights=task_weights, event_counts=event_counts, rate=0.0)


def list_site_outputs(directive: TrainingDirective) -> list[str]:
    return list(split_tasks({task: directive.tasks[task] for task in directive.loss_weights}))


def _request_label_scales(directive: Directive, context: PlanningContext) -> Directive:
    """Sites without a privacy budget find the scale of a new task's labels in their local steps."""
    fields = {
        task: directive.extra_fields.get(task, {}) | {label_scale.FIELD_NAME: label_scale.TERM_COUNT}
        for task, settings in context.settings.tasks.items()
        if create_task_type(settings).is_continuous and (settings.mean, settings.std) == (0, 1)
        if task not in context.exact_tasks and not directive.state.has_head(task)
    }
    return replace(directive, extra_fields=directive.extra_fields | fields)


def _has_stale_head(base: Manifest, state: LearnerState) -> bool:
    return any(has_trained_head(base, state, task) for task in base.stale_tasks)


def _record_measurements(sealed: SealedRound, output: str, head: FreshHead) -> TaskState:
    """Return the state of `head` with the results of the round's `extra_fields`."""
    state = record_event_times(_record_label_scale(sealed, output, head.state), sealed, output)
    return record_budget_gain(state, sealed, output, squared_error=head.squared_error)


def _record_label_scale(sealed: SealedRound, task: str, state: TaskState) -> TaskState:
    if label_scale.FIELD_NAME not in get_directive(sealed.plan).extra_fields.get(task, {}):
        return state
    noise_scale = label_scale.TERM_BOUND * compute_noise_ratio(sealed.plan, task, sealed.task_sites[task])
    sums = sealed.sums.tasks[task][label_scale.FIELD_NAME]
    return label_scale.record_label_scale(state, sums, noise_scale)


def _is_encoder_untrained(sealed: SealedRound) -> bool:
    """Return whether a masked round had local steps, but its sum was withheld or no site could add to it.

    A site with a privacy budget has no gradient until a head has weights, so those rounds do not count.
    """
    plan = sealed.plan
    if plan.masking is None or not plan.settings.training.step_count or sealed.sums.mean_delta.any():
        return False
    has_budget = any(member.noise_scope == "budget" for member in plan.members.values())
    heads = split_model(sealed.parent).heads.values()
    return not (has_budget and sealed.sums.tasks) or any(split_head(head).weights.any() for head in heads)


def _confirm_subject_counts(sealed: SealedRound) -> dict[str, int]:
    """Return the next `confirmed_counts`. Release 0.4.0 trained its heads for the registered counts."""
    plan, parent = sealed.plan, sealed.base
    confirmed = dict(get_state(plan).confirmed_counts)
    for task, terms in sealed.sums.tasks.items():
        if task not in confirmed and task in parent.heads and parent.heads[task].changed_version:
            confirmed[task] = sum(sealed.subject_counts[task].values())
        count = min(round(float(terms["subject_count"])), MAXIMUM_LABEL_COUNT * len(plan.members))
        confirmed[task] = max(confirmed.get(task, 0), count)
    return confirmed


def _compute_step_fraction(sealed: SealedRound, task: str, confirmed_count: int) -> float:
    """Return the delivered fraction of the task's subjects, which scales its head's step.

    Absent sites count beyond the cap only up to `confirmed_count`, so no overstated count stops a head.
    """
    delivered_counts = sealed.delivered_counts[task]
    delivered_count = sum(delivered_counts.values())
    capped_count = delivered_count + sum(
        member.label_counts.get(task, 0)
        for site_id, member in sealed.plan.members.items()
        if site_id not in delivered_counts
    )
    registered_count = sum(sealed.subject_counts[task].values())
    return delivered_count / max(capped_count, min(registered_count, confirmed_count))


def _advance_tasks(state: LearnerState, fresh_heads: Mapping[str, FreshHead]) -> LearnerState:
    """Return `state` with what the next step of each of `fresh_heads` needs."""
    state = state.replace_task_fields("head", {output: head.state for output, head in fresh_heads.items()})
    return state.replace_task_fields(
        "squared_error", {output: head.squared_error for output, head in fresh_heads.items()}
    )
