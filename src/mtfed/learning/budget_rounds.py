"""The rounds' sums of `mtfed.learning.budget_weights`."""

from collections.abc import Iterable

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.learning.budget_weights import FIELD_NAME, TERM_COUNT, BudgetWeights
from mtfed.learning.counts import compute_noise_ratio
from mtfed.learning.directive import Directive, get_directive, get_state
from mtfed.learning.learner import PlanningContext, SealedRound
from mtfed.protocol.learning import TaskState
from mtfed.protocol.outputs import get_task_name
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import BIAS_INPUT, SUBJECT_BOUND


def request_budget_weights(directive: Directive, context: PlanningContext, tasks: Iterable[str]) -> Directive:
    """Return `directive` with the sum for those of `tasks` that have a site with a privacy budget."""
    fields = {
        task: directive.extra_fields.get(task, {}) | {FIELD_NAME: TERM_COUNT}
        for task in tasks
        if task in context.budget_tasks
    }
    return replace(directive, extra_fields=directive.extra_fields | fields)


def read_budget_weights(sealed: SealedRound, output: str, *, bound: float) -> BudgetWeights | None:
    """Return the weights in the sum of `output` that has `bound`, if the round has requested them."""
    plan, task = sealed.plan, get_task_name(output)
    if FIELD_NAME not in get_directive(plan).extra_fields.get(task, {}):
        return None
    return BudgetWeights(
        terms=sealed.sums.records[output][FIELD_NAME],
        exact_count=count_delivered_subjects(sealed, task)[0],
        noise_scale=bound * compute_noise_ratio(plan, task, sealed.task_sites[task]),
    )


def count_delivered_subjects(sealed: SealedRound, task: str) -> tuple[int, int]:
    """Return the subjects of the round's sites without and with a privacy budget."""
    noisy_counts = {
        site_id: sealed.plan.noisy_counts.get(site_id, {}).get(task, 0) for site_id in sealed.task_sites[task]
    }
    exact_counts = (
        sealed.member_counts[task][site_id] for site_id, count in noisy_counts.items() if not count
    )
    return sum(exact_counts), sum(noisy_counts.values())


def record_budget_gain(
    state: TaskState, sealed: SealedRound, output: str, *, squared_error: float
) -> TaskState:
    """Return `state` with the gain of the next training round. A warm-up follows only the exact sites."""
    plan, task = sealed.plan, get_task_name(output)
    budgets = read_budget_weights(sealed, output, bound=SUBJECT_BOUND)
    if budgets is None or state.warmup_round_count or task in plan.budget_only_tasks:
        return replace(state, budget_gain=UNSET)
    task_type = create_task_type(plan.settings.tasks[task])
    error_unit = task_type.get_units(get_state(plan).squared_errors.get(output), state)[0]
    curvature = budgets.sum_weights(0.0) * task_type.estimate_curvature(squared_error)
    step_size = error_unit / BIAS_INPUT / curvature / state.label_unit
    gain = budgets.select_gain(step_size=step_size, is_continuous=task_type.is_continuous)
    return replace(state, budget_gain=gain or UNSET)
