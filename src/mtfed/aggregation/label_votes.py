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
from mtfed.protocol.label_checks import LabelCheck, LabelReference
from mtfed.protocol.learning import CycleReason
from mtfed.protocol.manifest import Manifest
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

    def __init__(self, label_counts: LabelCounts, policies: Mapping[str, SitePolicy]) -> None:
        self._site_counts = Counter(task for counts in label_counts.values() for task in counts)
        self._withheld_tasks = {
            site_id: counts.keys() & policies.get(site_id, SitePolicy()).withheld_tasks
            for site_id, counts in label_counts.items()
        }
        self._withholding_counts = Counter(task for tasks in self._withheld_tasks.values() for task in tasks)
        # The median site has changed its labels, so these tasks have no reference until all sites have voted.
        self._overruled_tasks = {
            task for task, count in self._withholding_counts.items() if 2 * count >= self._site_counts[task]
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
        for task in sorted(task for task, count in self._site_counts.items() if count >= MINIMUM_VOTE_COUNT):
            head_version = base.heads[task].changed_version if task in base.heads else 0
            outputs = list(split_tasks({task: context.settings.tasks[task]}))
            references = {} if task in self._overruled_tasks else directive.state.label_references
            reference = references.get(outputs[0])
            is_voting_age = cycle.has_ended or age in _VOTING_AGES or task not in context.exact_tasks
            is_due = (
                reference is None or age == 0 or (reference.head_version != head_version and is_voting_age)
            )
            for output in outputs:
                head = directive.state.get_served_record(output).head
                checks[output] = LabelCheck(
                    head_version=head_version,
                    collects_votes=is_due,
                    reference=references.get(output),
                    is_overruled=task in self._overruled_tasks,
                    label_threshold=head.label_mean or 0.0,
                    output_threshold=head.output_mean,
                )
            if is_due:
                extra_fields[task] = extra_fields.get(task, {}) | {VOTE_FIELD: VOTE_LENGTH}
        return replace(
            directive,
            state=self._record_withholding(directive, base),
            label_checks=checks,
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
            and (not cycle.has_ended or base.version - base.heads[task].changed_version <= _VERDICT_DELAY)
        }
        if tasks:
            cycle = replace(
                cycle,
                next_reason=CycleReason.WITHHOLDING,
                changed_tasks=tuple(sorted(tasks.union(cycle.changed_tasks))),
            )
        return replace(state, cycle=cycle, withholding_counts=dict(sorted(self._withholding_counts.items())))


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
            previous = check.reference or LabelReference(head_version=0)
            references[output] = LabelReference(
                head_version=check.head_version,
                log_odds=previous.log_odds if odds is None else odds,
                log_odds_ratio=previous.log_odds_ratio if ratio is None else ratio,
            )
    return references
