"""The linear paths' part of a cycle's training rounds."""

import math
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from mtfed.codec import Vector
from mtfed.codec.linear_paths import create_path
from mtfed.learning.counts import compute_noise_ratio
from mtfed.learning.directive import Directive, get_directive
from mtfed.learning.learner import SealedRound
from mtfed.learning.linear_path import advance_path, list_path_fields, needs_path, start_path
from mtfed.learning.state import LearnerState
from mtfed.protocol.finishing import PathState
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type


def plan_paths(directive: Directive, tasks: Mapping[str, TaskSettings], *, code_count: int) -> Directive:
    """Return `directive` with the paths that its round trains. A path that has started continues."""
    total_event_count = math.fsum(directive.event_counts.values())
    states = {
        task: directive.state.get_path(task) or start_path(directive.cycle.base_version, code_count)
        for task, event_count in directive.event_counts.items()
        if create_task_type(tasks[task]).output_count == 1
        if directive.state.get_path(task)
        or needs_path(event_count, total_event_count=total_event_count, code_count=code_count)
    }
    fields = {task: list_path_fields(state, code_count) for task, state in states.items()}
    return replace(directive, path_states=states, extra_fields=fields)


def advance_paths(
    state: LearnerState, sealed: SealedRound, tasks: Collection[str]
) -> tuple[LearnerState, dict[str, Vector]]:
    """Return the next state and the changed paths, where `state` has the new heads of `tasks`.

    A head that trains again loses the path that it was finished with.
    """
    plan, code_count = sealed.plan, len(sealed.definition.features)
    planned, states, paths = get_directive(plan).path_states, dict[str, PathState](), {}
    for task in tasks:
        site_ids = sealed.task_sites[task]
        # A privacy budget pays for no path.
        counts = (
            sealed.member_counts[task][site]
            for site in site_ids
            if plan.members[site].noise_scope != "budget"
        )
        if task in planned and (subject_count := sum(counts)):
            states[task], paths[task] = advance_path(
                planned[task],
                sealed.parent.linear_paths.get(task),
                sealed.sums.tasks[task],
                task_type=create_task_type(plan.settings.tasks[task]),
                head=state.get_task(task),
                squared_error=state.squared_errors[task],
                subject_count=subject_count,
                noise_ratio=compute_noise_ratio(plan, task, site_ids),
                code_count=code_count,
            )
        elif task in sealed.parent.linear_paths and not state.get_path(task):
            paths[task] = create_path(0, code_count)
    return state.replace_task_fields("path", states), paths
