"""The rounds after a cycle's training, which fit each head's scale and bias. The encoder stays as it is.

A task needs `stacking.ROUND_COUNT` rounds with its quorum. Only the last of them changes its head.
It gets more rounds if they can make up for a site's short absence.
"""

import math

import numpy as np
from msgspec.structs import replace

from mtfed.codec import UNCHANGED_STEP, Model, Vector, amend_step, split_head
from mtfed.codec.linear_paths import LIMIT_INDEX, create_path
from mtfed.codec.outputs import join_heads, join_paths, split_model
from mtfed.learning.budget_rounds import count_delivered_subjects, read_budget_weights, request_budget_weights
from mtfed.learning.counts import compute_noise_ratio
from mtfed.learning.directive import Directive, get_directive
from mtfed.learning.fits import (
    complete_fit,
    count_site_subjects,
    lacks_sites,
    record_definition,
    record_finishing_round,
)
from mtfed.learning.heads import HALF_GAIN_ABSENT_FRACTION
from mtfed.learning.learner import PlanningContext, SealedRound, Step
from mtfed.learning.linear_algebra import sum_rows
from mtfed.learning.linear_path import DIRECTION_ROUND, FOLD_COUNT, RESIDUAL_ROW, create_fold_models
from mtfed.learning.stacking import (
    FIELDS,
    MEAN_BOUND,
    ROUND_COUNT,
    TRANSIENT_ROUND_COUNT,
    advance_finishing,
    compute_output_deviation,
    start_finishing,
)
from mtfed.learning.state import HeadFit, LearnerState
from mtfed.learning.training_phase import create_frozen_directive, list_site_outputs
from mtfed.learning.weights import normalize_weights
from mtfed.protocol.code_selection import count_path_codes
from mtfed.protocol.finishing import FinishingState, Lender
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.outputs import get_task_name
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks import create_task_type, split_tasks

_MAXIMUM_ROUND_COUNT = 2 * ROUND_COUNT
"""The phase waits this long for a task that has missed some of its rounds."""
_EXTENDED_ROUND_COUNT = 12
"""The phase's length at most, if a task has more than `ROUND_COUNT` rounds. A site can miss three of them."""
_MINIMUM_EXTENDED_WEIGHT = 0.41
"""Rounds with a lower mean weight lack over a fifth of the subjects, and are not extended."""
_LENDER_EVENT_RATIO = 4
"""A lender with fewer times a task's events could have memorized correlated labels of the same subjects."""


class FinishingPhase:
    name = "finishing"

    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive | None:
        directive = create_frozen_directive(state, context)
        trained_tasks = directive.event_counts.keys() & directive.cycle.fitted_counts.keys()
        tasks = [
            task for task in sorted(trained_tasks) if state.has_head(task) and not state.is_finished(task)
        ]
        limits = [
            _MAXIMUM_ROUND_COUNT if finishing.round_count < ROUND_COUNT else _EXTENDED_ROUND_COUNT
            for task in tasks
            if (finishing := state.get_finishing(task))
        ]
        if directive.cycle.finishing_round_count >= max(limits, default=ROUND_COUNT):
            return None
        directive = replace(directive, extra_fields=dict.fromkeys(tasks, FIELDS))
        return request_budget_weights(directive, context, tasks)

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
        planned = get_directive(plan)
        if planned.cycle.finishing_round_count:  # The first round has reported on the served model.
            directive = replace(
                directive, validation_scopes=dict.fromkeys(directive.loss_weights, "change_flag")
            )
        outputs = list_site_outputs(directive)
        return replace(
            directive,
            task_states={output: planned.state.get_task(output) for output in outputs},
            finishing_states={
                output: _get_finishing(plan, output) for output in outputs if _has_sums(planned, output)
            },
        )

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]:
        directive = get_directive(sealed.plan)
        cycle = replace(directive.cycle, finishing_round_count=directive.cycle.finishing_round_count + 1)
        parent, states, fits = split_model(sealed.parent), {}, {}
        for output in sealed.sums.records:
            if _has_sums(directive, output) and output in parent.heads:
                states[output], fits[get_task_name(output)] = _advance_output(sealed, output)
        heads, paths = {}, {}
        for output, finishing in states.items():
            if finishing.is_complete:
                heads[output], paths[output] = _finish_head(
                    parent, output, finishing, count_path_codes(sealed.definition.features)
                )
        heads, paths = join_heads(heads), join_paths(paths)
        state = state.replace_task_fields("finishing", states).replace_fits(fits)
        step = amend_step(sealed.definition.layout, UNCHANGED_STEP, heads=heads, linear_paths=paths)
        return Step(data=step, changed_heads=dict.fromkeys(heads, ())), replace(state, cycle=cycle)


def _advance_output(sealed: SealedRound, output: str) -> tuple[FinishingState, HeadFit]:
    """An absent site can have most of the positives. So a round counts less the more subjects it lacks."""
    plan, directive, task = sealed.plan, get_directive(sealed.plan), get_task_name(output)
    shares, site_ids = normalize_weights(sealed.member_counts[task]), sealed.task_sites[task]
    delivered_share = math.fsum(shares[site_id] for site_id in site_ids)
    weight = (delivered_share * delivered_share) * (delivered_share * delivered_share)
    fit, previous = directive.state.get_record(task).fit, _get_finishing(plan, output)
    assert fit is not None, f"task {task} has had no training round"
    is_last = previous.round_count + 1 >= ROUND_COUNT and not _needs_extension(
        sealed, task, fit, previous, weight=weight
    )
    state = advance_finishing(
        previous,
        sealed.sums.records[output],
        task_type=create_task_type(plan.settings.tasks[task]),
        head=directive.state.get_task(output),
        event_count=directive.estimate_output_events(output),
        task_weight=directive.task_weights[task],
        code_count=count_path_codes(sealed.definition.features),
        noise_ratio=compute_noise_ratio(plan, task, site_ids),
        subject_counts=count_delivered_subjects(sealed, task),
        weight=weight,
        is_last=is_last,
        budgets=read_budget_weights(sealed, output, bound=MEAN_BOUND),
    )
    fit = record_finishing_round(fit, site_ids, gain=weight / state.weight_sum)
    fit = record_definition(fit, plan.settings.tasks[task])
    if is_last:
        return replace(state, means=(), is_complete=True), complete_fit(fit, directive.state)
    # The head's own bias is better only if its last steps had subjects that these rounds lack.
    count = sum(count for site, count in sealed.member_counts[task].items() if site in fit.site_fractions)
    fitted_count = directive.cycle.fitted_counts[task]
    if (attendance := directive.state.get_task(output).attendance) and attendance.absence_error:
        fitted_count = attendance.delivered_fraction * sum(sealed.member_counts[task].values())
    absence = max(1 - count / max(fitted_count, 1), 0) / HALF_GAIN_ABSENT_FRACTION
    odds = (absence * absence) * (absence * absence)
    return replace(state, kept_error_fraction=odds / (1 + odds)), fit


def _needs_extension(
    sealed: SealedRound, task: str, fit: HeadFit, previous: FinishingState, *, weight: float
) -> bool:
    """Return whether the head would lack sites after this round, and the phase's remaining ones can add them.

    Another cycle costs more, and can have another absence. See journal/short-absences-kept-heads-stale.md.
    """
    directive, counts = get_directive(sealed.plan), count_site_subjects(sealed, task)
    weight_sum = previous.weight_sum + weight
    averaged_count = previous.round_count + 2 - TRANSIENT_ROUND_COUNT
    # A privacy budget ends with `ROUND_COUNT` rounds, so later ones would lack its site.
    has_budget = any(task in noisy_counts for noisy_counts in sealed.plan.noisy_counts.values())
    if has_budget or weight_sum < _MINIMUM_EXTENDED_WEIGHT * averaged_count:
        return False
    fit = record_finishing_round(fit, sealed.task_sites[task], gain=weight / weight_sum)
    fit = complete_fit(fit, directive.state)
    remaining_count = _EXTENDED_ROUND_COUNT - directive.cycle.finishing_round_count - 1
    best_fit = record_finishing_round(fit, counts, gain=remaining_count / (averaged_count + remaining_count))
    return lacks_sites(fit, counts) and not lacks_sites(best_fit, counts)


def _has_sums(directive: Directive, output: str) -> bool:
    return FIELDS.keys() <= directive.extra_fields.get(get_task_name(output), {}).keys()


def _get_finishing(plan: RoundPlan, output: str) -> FinishingState:
    """Return the state on which the round starts."""
    directive = get_directive(plan)
    state, path = directive.state, directive.state.get_path(output)
    return state.get_finishing(output) or start_finishing(
        directive.cycle.base_version,
        create_task_type(plan.settings.tasks[get_task_name(output)]),
        state.get_task(output),
        squared_error=state.squared_errors[output],
        event_count=directive.estimate_output_events(output),
        has_path=path is not None and path.round_count > DIRECTION_ROUND + 1,
        is_noisy=get_task_name(output) in plan.budget_only_tasks,
        lender=_select_lender(plan, get_task_name(output)),
    )


def _select_lender(plan: RoundPlan, task: str) -> Lender | None:
    """Return the most related of the tasks that have one output and far more events."""
    directive = get_directive(plan)
    state, event_counts = directive.state, directive.event_counts
    names = [
        name
        for name in sorted(state.affinity.get(task, ()))
        if event_counts.get(name, 0) > _LENDER_EVENT_RATIO * event_counts[task]
        and state.has_head(name)
        and name in split_tasks({name: plan.settings.tasks[name]})
    ]
    if not names:
        return None
    name = max(names, key=lambda name: abs(state.affinity[task][name]))
    head = state.get_task(name)
    return Lender(task=name, output_mean=head.output_mean, output_deviation=compute_output_deviation(head))


def _finish_head(model: Model, output: str, state: FinishingState, code_count: int) -> tuple[Vector, Vector]:
    """Return the head and the linear path whose outputs add up to that of `state`."""
    bias, path_scale, head_scale = state.coefficients
    head = head_scale * model.heads[output].astype(np.float64)
    split_head(head).bias[:] += bias
    path = create_path(0, code_count)
    if state.path_limit:
        row = path_scale / FOLD_COUNT * sum_rows(create_fold_models(model.linear_paths[output]))
        row[LIMIT_INDEX] = abs(path_scale) * state.path_limit
        row += head_scale * model.linear_paths[output][RESIDUAL_ROW].astype(np.float64)
        path = row[None].astype(np.float32) if row.any() else path
    return head.astype(np.float32), path
