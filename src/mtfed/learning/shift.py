"""What the sites report after a cycle's end, and whether their data has shifted.

Sums that repeat a site's report isolate it when the site misses a round. So the sites report once on the
cycle's last model, and later only the change of their loss. See journal/validation-reports.md.
"""

import math
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from mtfed.learning.directive import get_state
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.validation import TaskValidation, ValidationScope
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import TaskStatistics

_SHIFT_FRACTION = 0.02
"""A check's threshold is this fraction of the reported loss, plus two standard errors."""
_MAXIMUM_CHECK_INTERVAL = 144
"""A day at the default pace. The interval doubles up to this, which bounds the sums that can be averaged."""


def select_validation_scope(plan: RoundPlan, task: str) -> ValidationScope:
    state = _get_validations(plan).get(task)
    if state is None or state.summary.is_clipped is None:  # Release 0.4.0 overstated `r2` and `coverage`.
        return "report"
    return "loss_change" if 0 < state.check_version <= plan.base_version else "change_flag"


def advance_validations(
    plan: RoundPlan,
    sums: Mapping[str, TaskStatistics],
    task_sites: Mapping[str, Iterable[str]],
    member_counts: Mapping[str, Mapping[str, int]],
) -> dict[str, TaskValidation]:
    """Return the state of each task that has a report on the base version's model.

    For each task, `task_sites` has the sites that delivered it, and `member_counts` each member's subjects.
    """
    states = dict(_get_validations(plan))
    for task, terms in sums.items():
        scope, settings = select_validation_scope(plan, task), plan.settings.tasks[task]
        subject_counts = {site_id: member_counts[task][site_id] for site_id in task_sites[task]}
        delivered_fraction = sum(subject_counts.values()) / sum(member_counts[task].values())
        if scope == "report":
            total_count = sum(member_counts[task].values()) + sum(
                max(counts.get(task, 0) - member_counts[task].get(site_id, 0), 0)
                for site_id, counts in plan.noisy_counts.items()
            )
            share_count = sum(plan.members[site_id].noise_scope == "all" for site_id in subject_counts)
            if summary := create_task_type(settings).summarize_validation(
                terms,
                coverage=_count_reported_subjects(terms, subject_counts) / total_count,
                is_masked=plan.masking is not None,
                noise_ratio=share_count / plan.reporting_site_counts[task],
            ):
                state = states.get(task, TaskValidation(summary=summary))
                states[task] = replace(state, summary=summary, delivered_fraction=delivered_fraction)
            continue
        state, values = states[task], terms["validation"]
        if scope == "loss_change":
            summary = state.summary
            mean_loss = summary.log_loss or (summary.squared_error or 0) / settings.std**2
            loss = mean_loss * summary.subject_count * delivered_fraction / state.delivered_fraction
            error = math.sqrt(loss + max(float(values["loss_change_variance"]), 0))
            # Corrected labels lower the loss of a model that was fitted to the wrong ones.
            is_shifted = abs(float(values["loss_change"])) > _SHIFT_FRACTION * loss + 2 * error
            interval = min(2 * state.check_interval, _MAXIMUM_CHECK_INTERVAL)
            states[task] = replace(
                state,
                check_version=plan.base_version + (1 if is_shifted else interval),
                check_interval=interval,
                shifted_count=state.shifted_count + 1 if is_shifted else 0,
            )
        elif values["changed_site_count"] > 0 and not state.check_version:
            states[task] = replace(state, check_version=plan.base_version + 1)
    return states


def _count_reported_subjects(terms: TaskStatistics, subject_counts: Mapping[str, int]) -> float:
    """Return the sum of `subject_counts` over the sites that reported."""
    sums, delivered_count = terms["validation"], sum(subject_counts.values())
    if round(float(sums["site_count"])) >= len(subject_counts):
        return delivered_count
    return min(max(float(sums["training_subject_count"]), 0.0), delivered_count)


def _get_validations(plan: RoundPlan) -> Mapping[str, TaskValidation]:
    cycle = get_state(plan).cycle
    return (cycle and cycle.validations) or {}
