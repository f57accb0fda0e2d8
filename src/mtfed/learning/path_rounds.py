"""The linear paths' part of a cycle's training rounds."""

import math
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from mtfed.codec import Vector
from mtfed.codec.linear_paths import create_path
from mtfed.codec.outputs import join_paths, split_model
from mtfed.learning.counts import compute_noise_ratio
from mtfed.learning.directive import Directive, get_directive
from mtfed.learning.learner import SealedRound
from mtfed.learning.linear_path import advance_path, get_row_gain, list_path_fields, needs_path, start_path
from mtfed.learning.residual_path import advance_residual, plan_residual
from mtfed.learning.state import LearnerState
from mtfed.protocol.code_selection import count_path_codes
from mtfed.protocol.finishing import PathState
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.outputs import get_task_name
from mtfed.tasks import create_task_type, split_tasks


def plan_paths(
    directive: Directive, tasks: Mapping[str, TaskSettings], *, code_count: int, annealing: float
) -> Directive:
    """Return `directive` with the paths that its round trains. A path that has started continues."""
    total_event_count = math.fsum(directive.event_counts.values())
    states = {
        output: directive.state.get_path(output) or start_path(directive.cycle.base_version, code_count)
        for task, event_count in directive.event_counts.items()
        if directive.state.get_path(task)
        or needs_path(event_count, total_event_count=total_event_count, code_count=code_count)
        for output in split_tasks({task: tasks[task]})
    }
    for output, state in states.items():
        task = get_task_name(output)  # All of its outputs must have the same fields.
        event_count = directive.event_counts[task] * get_row_gain(directive.state.get_task(task))
        task_type, record = create_task_type(tasks[task]), directive.state.get_record(output)
        states[output] = plan_residual(state, task_type, record, event_count=event_count, annealing=annealing)
    fields = {get_task_name(output): list_path_fields(state, code_count) for output, state in states.items()}
    return replace(directive, path_states=states, extra_fields=fields)


def advance_paths(
    state: LearnerState, sealed: SealedRound, outputs: Collection[str]
) -> tuple[LearnerState, dict[str, Vector]]:
    """Return the next state and the changed paths, where `state` has the new heads of `outputs`.

    A head that trains again loses the path that it was finished with.
    """
    plan, code_count = sealed.plan, count_path_codes(sealed.definition.features)
    planned, states, paths = get_directive(plan).path_states, dict[str, PathState](), {}
    parent_paths = split_model(sealed.parent).linear_paths
    for output in outputs:
        task = get_task_name(output)
        site_ids = sealed.task_sites[task]
        # A privacy budget pays for no path.
        counts = (
            sealed.member_counts[task][site]
            for site in site_ids
            if plan.members[site].noise_scope != "budget"
        )
        if output in planned and (task_count := sum(counts)):
            subject_count = _count_output_subjects(sealed, output, task_count)
            task_type, sums = create_task_type(plan.settings.tasks[task]), sealed.sums.records[output]
            noise_ratio = compute_noise_ratio(plan, task, site_ids)
            states[output], paths[output] = advance_path(
                planned[output],
                parent_paths.get(output),
                sums,
                task_type=task_type,
                head=state.get_task(output),
                squared_error=state.squared_errors[output],
                subject_count=subject_count,
                noise_ratio=noise_ratio,
                code_count=code_count,
            )
            if planned[output].residual_annealing:
                states[output], paths[output] = advance_residual(
                    states[output],
                    paths[output],
                    sums,
                    task_type=task_type,
                    record=state.get_record(output),
                    subject_count=subject_count,
                    noise_ratio=noise_ratio,
                )
        elif task in sealed.parent.linear_paths and not state.get_path(task):
            paths[output] = create_path(0, code_count)
    return state.replace_task_fields("path", states), join_paths(paths)


def _count_output_subjects(sealed: SealedRound, output: str, task_count: int) -> float:
    """Return how many of a task's `task_count` subjects have a label of `output`, such as a late interval."""
    count, largest_count = (
        max(float(sums["subject_count"]), 1)
        for sums in (sealed.sums.records[output], sealed.sums.tasks[get_task_name(output)])
    )
    return min(count / largest_count * task_count, count)
