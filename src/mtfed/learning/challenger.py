"""The first and the last round of a challenger. See journal/challenger-cycles.md."""

import math
from collections.abc import Collection, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.codec import hash_head
from mtfed.codec.challenger import ChallengerStep, encode_challenger_step
from mtfed.learning.directive import Directive, get_directive, get_state
from mtfed.learning.fits import is_finished_on_encoder, list_finishings, list_mismatches, remove_absent_sites
from mtfed.learning.learner import PlanningContext, SealedRound, Step
from mtfed.learning.state import Cycle, Incumbent, LearnerState, Outcome
from mtfed.learning.training_phase import create_frozen_directive
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.learning import CycleReason, ExtraFields, TrainingDirective
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.validation import PairedGain
from mtfed.tasks.comparison import (
    FIELD_NAME,
    TERM_WEIGHTS,
    UNKNOWN_GAIN,
    compute_difference_bound,
    estimate_gain,
)

QUORUM_TIMEOUT_ROUND_COUNT = 12
"""A promotion waits this long for the heads' quorums. A head that is absent as long prevents a restart."""

_MIGRATION_RETRY_COUNT = 3
"""A site can deliver in other rounds and yet be too slow to train. `admin retrain` tries once more."""
_MINIMUM_TRAINED_FRACTION = 0.8
"""Of a task's labels, weighted by the rounds' rates. A migration's cycle that trained on less is repeated."""
_TASK_REASONS = (CycleReason.NEW_TASK, CycleReason.RETURN)
"""Such a cycle is not repeated at once if only the tasks that started it are incomplete."""
_DATA_REASONS = (*_TASK_REASONS, CycleReason.GROWTH, CycleReason.SHIFT)
"""Such a cycle's cause counts through its tasks. Any other is that the served model is to be replaced."""
_GAIN_PRIORS = {False: (0.0, 0.015), True: (0.03, 0.03)}
"""The mean and the standard deviation of a task's gain, by whether its data has changed."""
_PRECISION_RATIO = 1.25
"""Privacy budgets that give one model this multiple of the other's precision count like changed data."""
_OUTLIER_ERROR_COUNT = 3
"""A gain that is more standard errors than this from the mean widens its own prior."""
_CONFIRMING_ERROR_COUNT = 2
_NEW_HEAD_GAIN = 0.2
"""The gain of a task for which only the challenger has a head."""
_REPAIR_GAIN = 0.05
"""Added for each task whose head has fewer mismatches in the challenger. A task whose gain is unknown
also counts this much against the model in which alone it lacks evidence."""
TOLERATED_LOSS = 0.02
_LOSS_FACTOR = 5
"""A task's loss beyond `TOLERATED_LOSS` counts this many times, so that no task pays for the others."""


def start_challenger(state: LearnerState, cycle: Cycle) -> LearnerState:
    """Return the state of the round that starts `cycle`. It replaces any challenger of `state`."""
    is_superseded, state = state.is_migrating, restore_incumbent(state)
    incumbent = create_incumbent(state, is_superseded=is_superseded)
    if cycle.is_restart:
        state = replace(state, tasks={}, affinity={}, embedding_norm=UNSET, expected_rms=UNSET)
    if cycle.forgetting_count != state.forgotten_count:  # Nothing that a sum has affected is kept.
        state = LearnerState(
            forgotten_count=state.forgotten_count,
            first_influence_version=state.first_influence_version,
            validations=state.validations,
            removed_heads=state.removed_heads,
        )
    cycle = replace(cycle, base_version=cycle.base_version + 1, phase=StartPhase.name)
    return replace(state, cycle=cycle, incumbent=incumbent)


def create_incumbent(state: LearnerState, *, is_superseded: bool) -> Incumbent:
    return Incumbent(
        tasks=state.tasks,
        affinity=state.affinity,
        embedding_norm=state.embedding_norm,
        encoder_version=state.encoder_version,
        is_superseded=is_superseded,
    )


def restore_incumbent(state: LearnerState) -> LearnerState:
    """Return `state` without its challenger, if it has one."""
    if (incumbent := state.incumbent) is None:
        return state
    return replace(
        state,
        incumbent=None,
        tasks=incumbent.tasks,
        affinity=incumbent.affinity,
        embedding_norm=incumbent.embedding_norm,
        encoder_version=incumbent.encoder_version,
        expected_rms=UNSET,
    )


def needs_initial_encoder(definition: Definition, plan: RoundPlan) -> bool:
    """Return whether the round starts a challenger from initial weights that no seed determines."""
    cycle = get_directive(plan).cycle
    has_seeded_weights = definition.encoder in BUILTIN_ENCODERS and not definition.is_pretrained
    return cycle.phase == StartPhase.name and cycle.is_restart and not has_seeded_weights


def prefers_challenger(
    gains: Mapping[str, PairedGain],
    *,
    changed_tasks: tuple[str, ...],
    new_task_count: int,
    repaired_task_count: int = 0,
    noisier_tasks: Collection[str] = (),
    wins_tie: bool = False,
) -> bool:
    """Return whether the posterior means of the tasks' gains add up to more than 0.

    The challenger has trained `noisier_tasks` under smaller privacy budgets than the incumbent.
    """
    scores = [_NEW_HEAD_GAIN * new_task_count, _REPAIR_GAIN * repaired_task_count]
    for task, gain in gains.items():
        prior_mean, deviation = _GAIN_PRIORS[task in changed_tasks]
        if task in noisier_tasks:
            prior_mean, deviation = prior_mean - _GAIN_PRIORS[True][0], _GAIN_PRIORS[True][1]
        offset, error_variance = gain.value - prior_mean, gain.standard_error * gain.standard_error
        variance = deviation * deviation + max(offset * offset - _OUTLIER_ERROR_COUNT**2 * error_variance, 0)
        mean = prior_mean + offset * variance / (variance + error_variance)
        scores.append(mean + (_LOSS_FACTOR - 1) * min(mean + TOLERATED_LOSS, 0))
    total = math.fsum(scores)
    return total > 0 or (total == 0 and wins_tie)


def _judge_challenger(state: LearnerState, sealed: SealedRound, cycle: Cycle, tasks: set[str]) -> bool:
    """Return `prefers_challenger` after the comparison. `tasks` are those of `list_replaced_tasks`."""
    challenger, incumbent = sealed.parent, sealed.incumbent
    assert incumbent is not None

    def count_repairs(task: str) -> int:
        new, old = (set(list_mismatches(model, sealed, task)) - {"mean"} for model in (state, state.served))
        evidence_change = incumbent.is_constant(task) - challenger.is_constant(task)
        return (new < old) + evidence_change * (cycle.gains.get(task) == UNKNOWN_GAIN)

    ratios = {task: _compute_precision_ratio(state, task) for task in cycle.gains}
    return prefers_challenger(
        cycle.gains,
        changed_tasks=(*cycle.changed_tasks, *(task for task in ratios if ratios[task] > _PRECISION_RATIO)),
        new_task_count=len(tasks.difference(incumbent.heads)),
        repaired_task_count=sum(map(count_repairs, tasks.intersection(incumbent.heads))),
        noisier_tasks=[task for task in ratios if ratios[task] < 1 / _PRECISION_RATIO],
        wins_tie=cycle.reason not in _DATA_REASONS,
    )


def _compute_precision_ratio(state: LearnerState, task: str) -> float:
    """Return that of the challenger's sums to the incumbent's, or 1 unless both had privacy budgets."""
    new, old = (
        math.fsum(finishing.subject_weight_sum for finishing in list_finishings(record))
        for record in (state.get_record(task), state.get_served_record(task))
    )
    return new / old if new and old else 1.0


class StartPhase:
    """One round, whose step creates the challenger."""

    name = "start"

    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive | None:
        assert state.cycle is not None
        is_due = context.base.version < state.cycle.base_version
        return create_frozen_directive(state, context) if is_due else None

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
        return directive

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]:
        header, values = ChallengerStep(action="copy"), None
        if needs_initial_encoder(sealed.definition, sealed.plan):
            header, values = ChallengerStep(action="values"), sealed.initial_encoder
            assert values is not None, f"round {sealed.plan.round_number} needs an initial_encoder"
        elif get_directive(sealed.plan).cycle.is_restart:
            header = ChallengerStep(action="seed", seed=sealed.definition.seed)
        return Step(data=encode_challenger_step(header, values)), state


class ComparisonPhase:
    """Scores both models on the validation subjects, once for each task, and then keeps one of them."""

    name = "comparison"

    def plan_training(self, state: LearnerState, context: PlanningContext) -> Directive | None:
        if state.incumbent is None or state.cycle is None:
            return None
        directive = create_frozen_directive(state, context)
        return add_comparison_fields(directive, context, omitted_tasks=state.cycle.gains)

    def direct_site(self, plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
        state, tasks = get_state(plan), _list_compared_tasks(directive.extra_fields)
        directive = replace(directive, task_states={task: state.get_task(task) for task in tasks})
        return add_comparison_bounds(plan, directive)

    def apply_sums(self, state: LearnerState, sealed: SealedRound) -> tuple[Step, LearnerState]:
        cycle = get_directive(sealed.plan).cycle
        cycle = replace(
            cycle,
            gains=cycle.gains | estimate_gains(state, sealed),
            comparison_round_count=cycle.comparison_round_count + 1,
        )
        challenger, incumbent, changed_tasks = sealed.parent, sealed.incumbent, list_replaced_tasks(sealed)
        assert incumbent is not None
        absent_tasks = changed_tasks.intersection(challenger.heads).difference(sealed.sums.tasks)
        is_forgetting = cycle.forgetting_count != state.forgotten_count
        if state.is_migrating and not is_forgetting:
            unfinished_tasks = {
                task
                for task in changed_tasks & incumbent.heads.keys()
                if not is_finished_on_encoder(state, task)
                or (state.incomplete_count < _MIGRATION_RETRY_COUNT and _lacks_training(cycle, sealed, task))
            }
            if absent_tasks & incumbent.heads.keys() or unfinished_tasks:
                return Step(), _await_migrated_heads(
                    replace(state, cycle=cycle), unfinished_tasks & sealed.sums.tasks.keys()
                )
        is_forced = is_forgetting or state.is_migrating
        is_complete = is_forced or changed_tasks.issubset(challenger.heads)
        if is_complete and absent_tasks and cycle.comparison_round_count < QUORUM_TIMEOUT_ROUND_COUNT:
            return Step(), replace(state, cycle=cycle)
        if not is_forced and (absent_tasks or not is_complete):
            missing_tasks = absent_tasks | changed_tasks.difference(challenger.heads)
            is_repeated = cycle.reason not in _TASK_REASONS or not missing_tasks.issuperset(
                cycle.changed_tasks
            )
            state = replace(state, incomplete_count=state.incomplete_count + 1)
            cycle = replace(cycle, next_reason=cycle.reason if is_repeated else None)
            return _discard_challenger(state, sealed, cycle, "incomplete")
        state = replace(state, incomplete_count=0)
        if not is_forced and not _judge_challenger(state, sealed, cycle, changed_tasks):
            return _discard_challenger(state, sealed, cycle, "discarded")
        data, state = promote_challenger(state, sealed, absent_tasks=absent_tasks)
        step = Step(
            data=data,
            changed_heads=dict.fromkeys(changed_tasks.intersection(challenger.heads) - absent_tasks, ()),
            is_forgetting=is_forgetting,
        )
        return step, replace(
            state,
            cycle=replace(cycle, outcome="promoted"),
            forgotten_count=cycle.forgetting_count,
            first_influence_version=cycle.base_version if is_forgetting else state.first_influence_version,
        )


def _lacks_training(cycle: Cycle, sealed: SealedRound, task: str) -> bool:
    """Return whether the encoder has missed labels of `task` that the round has, and a repetition can add."""
    if task not in sealed.sums.tasks:
        return False
    site_ids = set(sealed.task_sites[task]).difference(cycle.slow_sites)
    count = sum(sealed.member_counts[task][site_id] for site_id in site_ids)
    trained_count = cycle.trained_counts.get(task, 0)
    return cycle.is_encoder_incomplete or trained_count < _MINIMUM_TRAINED_FRACTION * count


def _await_migrated_heads(state: LearnerState, returned_tasks: Collection[str]) -> LearnerState:
    """Keep both models until each served head has a finished successor. A return repeats the cycle."""
    assert state.cycle is not None
    if not returned_tasks or state.incomplete_count >= _MIGRATION_RETRY_COUNT:
        return state
    cycle = replace(state.cycle, next_reason=CycleReason.MIGRATION)
    return replace(state, cycle=cycle, incomplete_count=state.incomplete_count + 1)


def promote_challenger(
    state: LearnerState, sealed: SealedRound, *, absent_tasks: Collection[str] = ()
) -> tuple[bytes, LearnerState]:
    """Return the step and the state of a promotion. It removes the heads of `absent_tasks`.

    A task that is no longer in the settings has no quorum, so it also loses a head that the challenger has
    trained.
    """
    removed_tasks = {*absent_tasks}
    removed_tasks |= _list_differing_tasks(
        sealed, sealed.parent.heads.keys() - sealed.plan.settings.tasks.keys()
    )
    data = encode_challenger_step(
        ChallengerStep(action="promote", removed_tasks=tuple(sorted(removed_tasks)))
    )
    tasks = {task: record for task, record in state.tasks.items() if task not in removed_tasks}
    return data, replace(state, incumbent=None, tasks=tasks)


def _discard_challenger(
    state: LearnerState, sealed: SealedRound, cycle: Cycle, outcome: Outcome
) -> tuple[Step, LearnerState]:
    """A head that is measurably as good as a finished challenger's counts as finished on its encoder.

    After a shift, it no longer counts as fitted to the sites that the comparison lacks. Theirs can be the
    changed data, which no site reports again.
    """
    served = restore_incumbent(replace(state, cycle=replace(cycle, outcome=outcome)))
    confirmed_fits = {
        task: replace(fit, encoder_version=served.encoder_version, site_fractions=other.site_fractions)
        for task, gain in cycle.gains.items()
        if task in sealed.sums.tasks
        and gain.value + _CONFIRMING_ERROR_COUNT * gain.standard_error < TOLERATED_LOSS
        if is_finished_on_encoder(state, task) and not is_finished_on_encoder(served, task)
        if (fit := served.get_record(task).fit) and (other := state.get_record(task).fit)
    }
    step = Step(data=encode_challenger_step(ChallengerStep(action="discard")))
    served = served.replace_fits(confirmed_fits)
    unconfirmed_fits = {
        task: remove_absent_sites(fit, sealed, task)
        for task in cycle.changed_tasks
        if cycle.reason is CycleReason.SHIFT and outcome == "discarded" and task in sealed.sums.tasks
        if (fit := served.get_record(task).fit)
    }
    return step, served.replace_fits(unconfirmed_fits)


def add_comparison_fields(
    directive: Directive, context: PlanningContext, *, omitted_tasks: Collection[str] = ()
) -> Directive:
    """Return `directive` with the comparison of each task that has a head in both models."""
    fields = {
        task: directive.extra_fields.get(task, {}) | {FIELD_NAME: len(TERM_WEIGHTS)}
        for task, head in context.base.heads.items()
        if head.changed_version and directive.state.has_head(task)
        if task in context.settings.tasks and task not in omitted_tasks and not directive.state.is_migrating
    }
    return replace(directive, extra_fields=directive.extra_fields | fields)


def add_comparison_bounds(plan: RoundPlan, directive: TrainingDirective) -> TrainingDirective:
    bounds = {
        task: compute_difference_bound(plan.settings.tasks[task], _get_squared_error(get_state(plan), task))
        for task in _list_compared_tasks(directive.extra_fields)
    }
    return replace(directive, comparison_bounds=bounds)


def list_replaced_tasks(sealed: SealedRound) -> set[str]:
    """Return the tasks whose head a promotion in the round would change, add or remove."""
    return _list_differing_tasks(sealed, sealed.plan.settings.tasks)


def _list_differing_tasks(sealed: SealedRound, tasks: Collection[str]) -> set[str]:
    layout, challenger, incumbent = sealed.definition.layout, sealed.parent, sealed.incumbent
    assert incumbent is not None
    return {
        task
        for task in tasks
        if hash_head(layout, challenger, task) != hash_head(layout, incumbent, task)
        or (task in challenger.heads) != (task in incumbent.heads)
    }


def estimate_gains(state: LearnerState, sealed: SealedRound) -> dict[str, PairedGain]:
    plan = sealed.plan
    return {
        task: estimate_gain(
            plan.settings.tasks[task],
            sealed.sums.tasks[task],
            squared_error=_get_squared_error(state, task),
            noise_ratio=len(sealed.task_sites[task]) / plan.noise_site_counts[task],
        )
        for task in _list_compared_tasks(get_directive(plan).extra_fields)
        if task in sealed.sums.tasks
    }


def _list_compared_tasks(extra_fields: ExtraFields) -> list[str]:
    return [task for task, fields in extra_fields.items() if FIELD_NAME in fields]


def _get_squared_error(state: LearnerState, task: str) -> float:
    """Return the larger one of the two models' training errors, which is nearer to a held-out error."""
    return max(state.get_record(task).squared_error or 0, state.get_served_record(task).squared_error or 0)
