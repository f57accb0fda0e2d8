"""The coordinator's part of the label check: when the sites vote, and the medians of their votes.

The sites decide for themselves, in `mtfed.site.rounds.label_check`. See journal/contradicting-labels.md.
"""

from collections import Counter
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from mtfed.aggregation.protection import LabelCounts, SitePolicy
from mtfed.learning.directive import Directive, get_directive
from mtfed.learning.learner import PlanningContext
from mtfed.learning.state import LearnerState
from mtfed.learning.sums import RoundSums
from mtfed.learning.training_phase import TrainingPhase
from mtfed.protocol.label_checks import LabelCheck, LabelReference
from mtfed.protocol.learning import CycleReason
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.outputs import get_task_name
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks import split_tasks
from mtfed.tasks.votes import (
    LOG_ODDS_RATIO_SCALE,
    LOG_ODDS_SCALE,
    MINIMUM_VOTE_COUNT,
    VOTE_FIELD,
    VOTE_LENGTH,
)

_VOTING_AGES = (2, 4, 6, 10)
"""The rounds of a cycle that vote on a changing head. Later, the model has memorized wrong labels too.
Privacy budgets prevent that, and make the evidence grow slowly, so with only those every round votes."""
_FIRST_LATE_AGE = 3
"""If a plan sees a withholding before this round of a cycle, the labels have entered at most one update,
which has no measurable effect."""
_VERDICT_DELAY = 3
"""The most versions from a head's last change until a plan sees the verdicts on it."""


class LabelVoting:
    """One round's view of the sites that withhold a task. `label_counts` has the round's members."""

    def __init__(
        self,
        label_counts: LabelCounts,
        policies: Mapping[str, SitePolicy],
        quorums: Mapping[str, int],
        state: LearnerState,
        retraining_count: int,
    ) -> None:
        self._site_counts = Counter(task for counts in label_counts.values() for task in counts)
        self._withheld_tasks = {
            site_id: counts.keys() & policies.get(site_id, SitePolicy()).withheld_tasks
            for site_id, counts in label_counts.items()
        }
        self._withholding_counts = Counter(task for tasks in self._withheld_tasks.values() for task in tasks)
        # Without its quorum, a task gets neither another head nor votes, which could refute the verdicts.
        self._blocked_tasks = {
            task
            for task, count in self._withholding_counts.items()
            if self._site_counts[task] - count < quorums[task]
        }
        # If half of the sites withhold, the median site has changed its labels.
        self._overruled_tasks = {
            task
            for task, count in self._withholding_counts.items()
            if 2 * count >= self._site_counts[task]
            or (task in self._blocked_tasks and _can_retry(state, task, retraining_count))
        }
        self._label_counts = label_counts

    def remove_withheld_tasks(self) -> dict[str, Mapping[str, int]]:
        """Return the counts to train on. A site that withholds all tasks keeps them, to get assignments."""
        selected: dict[str, Mapping[str, int]] = {}
        for site_id, counts in self._label_counts.items():
            removed_tasks = self._withheld_tasks[site_id] - self._overruled_tasks
            selected[site_id] = {task: counts[task] for task in counts if task not in removed_tasks} or counts
        return selected

    def add_checks(self, directive: Directive, context: PlanningContext) -> Directive:
        """Return `directive` with a check of each task that has enough sites, and with its votes' field."""
        cycle, checks, extra_fields = directive.cycle, {}, dict(directive.extra_fields)
        base, age = context.base, context.base.version - cycle.base_version
        outputs_by_task = {
            task: list(split_tasks({task: context.settings.tasks[task]}))
            for task, count in sorted(self._site_counts.items())
            if count >= MINIMUM_VOTE_COUNT
        }
        pair_count = sum(self._site_counts[task] * len(outputs) for task, outputs in outputs_by_task.items())
        for task, outputs in outputs_by_task.items():
            head_version = _get_scored_version(directive.state, base, task)
            references = {} if task in self._overruled_tasks else directive.state.label_references
            reference = references.get(outputs[0])
            is_voting_age = cycle.has_ended or age in _VOTING_AGES or task not in context.exact_tasks
            is_due = (
                reference is None
                or age == 0
                or (not reference.head_version and head_version > 0 and age >= _VOTING_AGES[0])
                or (
                    is_voting_age
                    and any(_is_outdated(references.get(name), head_version) for name in outputs)
                )
            )
            for output in outputs:
                head = directive.state.get_served_record(output).head
                checks[output] = LabelCheck(
                    head_version=head_version,
                    collects_votes=is_due,
                    reference=references.get(output),
                    is_reference_final=age > _VOTING_AGES[-1] and not (is_voting_age or is_due),
                    is_overruled=task in self._overruled_tasks,
                    pair_count=pair_count,
                    label_threshold=head.label_mean or 0.0,
                    output_threshold=head.output_mean,
                )
            if is_due:
                extra_fields[task] = extra_fields.get(task, {}) | {VOTE_FIELD: VOTE_LENGTH}
        return replace(
            directive,
            state=self._record_withholding(directive, base),
            label_checks=checks,
            withholding_sites={
                task: tuple(
                    sorted(site_id for site_id, tasks in self._withheld_tasks.items() if task in tasks)
                )
                for task in sorted(self._withholding_counts)
            },
            extra_fields=extra_fields,
        )

    def _record_withholding(self, directive: Directive, base: Manifest) -> LearnerState:
        """Have a challenger follow a cycle that has trained on labels which are withheld now."""
        state, cycle = directive.state, directive.cycle
        tasks = {
            task
            for task, count in self._withholding_counts.items()
            if count > state.withholding_counts.get(task, 0)
            and base.version - cycle.base_version >= _FIRST_LATE_AGE
            and task in base.heads
            and task not in self._blocked_tasks
            and (not cycle.has_ended or base.version - base.heads[task].changed_version <= _VERDICT_DELAY)
        }
        if tasks:
            cycle = replace(
                cycle,
                next_reason=CycleReason.WITHHOLDING,
                changed_tasks=tuple(sorted(tasks.union(cycle.changed_tasks))),
            )
        return replace(
            state,
            cycle=cycle,
            withholding_counts=dict(sorted(self._withholding_counts.items())),
            overruled_cycles=state.overruled_cycles
            | dict.fromkeys(sorted(self._overruled_tasks), cycle.base_version),
        )


def _can_retry(state: LearnerState, task: str, retraining_count: int) -> bool:
    """Return whether a blocked task trains with all sites: once in each cycle, while its head can change."""
    cycle = state.cycle
    if cycle is None or retraining_count != cycle.retraining_count:
        return True
    return cycle.phase == TrainingPhase.name and state.overruled_cycles.get(task) != cycle.base_version


def _get_scored_version(state: LearnerState, base: Manifest, task: str) -> int:
    """Return `LabelCheck.head_version`. A stale head's predictions change with the encoder."""
    if task not in base.heads or not base.heads[task].changed_version:
        return 0
    if state.is_migrating:  # The sites score the challenger.
        return base.version
    return max(base.heads[task].changed_version, state.served.encoder_version)


def _is_outdated(reference: LabelReference | None, head_version: int) -> bool:
    return reference is None or reference.head_version != head_version


def count_label_votes(plan: RoundPlan, sums: RoundSums) -> dict[str, LabelReference]:
    """Return the next `LearnerState.label_references`. A task without a sum keeps its own."""
    directive = get_directive(plan)
    references = dict(directive.state.label_references)
    for output, check in directive.label_checks.items():
        if check.collects_votes and output in sums.records:
            odds_votes, ratio_votes = np.split(sums.records[output][VOTE_FIELD], 2)
            odds, ratio = (
                LOG_ODDS_SCALE.estimate_median(odds_votes),
                LOG_ODDS_RATIO_SCALE.estimate_median(ratio_votes),
            )
            # Too few votes must not end a withholding, which can itself leave too few.
            reference = check.reference or LabelReference(head_version=0)
            # The head of an overruled round is the one that caused the verdicts, so the next one is awaited.
            if not check.is_overruled and (ratio is not None or reference.log_odds_ratio is None):
                reference = replace(reference, head_version=check.head_version, log_odds_ratio=ratio)
            if plan.settings.tasks[get_task_name(output)].type != "binary":
                reference = replace(reference, log_odds=None)
            elif odds is not None:
                reference = replace(reference, log_odds=odds)
            references[output] = reference
    return references
