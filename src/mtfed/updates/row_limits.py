"""How many rows the sites use in a training round at continuous pace. See journal/planned-row-limits.md.

The limits follow from the plan alone, so a site's CPU and link change its time and never its update.
A round therefore waits longer for a slow site where its rows take long, or its absence would last.
"""

import math
from collections import Counter

from msgspec.structs import replace

from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.finishing_phase import FinishingPhase
from mtfed.learning.workload import estimate_step_seconds, find_typical_subject_count
from mtfed.protocol.definition import Layout
from mtfed.protocol.learning import MAXIMUM_BATCH_FACTOR
from mtfed.protocol.rounds import Member, RoundPlan
from mtfed.updates.target_time import estimate_transfer_seconds

_MINIMUM_BATCH_FACTOR = 2
"""No limit is below this multiple of `batch_size`."""
_FULL_SAMPLE_SITE_COUNT = 16
"""A task's sites together draw at least as many subjects as this many sites with full samples."""
_FULL_SAMPLE_SHARE = 0.25
"""A site with this share of a task's subjects draws a full sample, because its noise dominates the sum's."""
_MINIMUM_SAMPLE_FRACTION = 0.25
_SLOW_SITE_FACTOR = 2
"""With added steps, a round waits this multiple of its target time for a slow core."""


def add_row_limits(plan: RoundPlan, layout: Layout) -> RoundPlan:
    """Fit the local steps of a typical core at 1 Mbps into `target_seconds`, and reduce the samples.

    The steps still cover the median subject's site once, because the smaller batches of most subjects' sites
    cost more rounds than they save time.
    """
    if plan.target_seconds is None:
        return plan
    if plan.code is None:  # A head's calibration lacks each site that misses the finishing rounds.
        is_finishing = get_directive(plan).cycle.phase == FinishingPhase.name
        return replace(plan, slow_site_seconds=plan.settings.deadline_seconds if is_finishing else 0.0)
    training, seconds, step_factor = plan.settings.training, plan.target_seconds, get_state(plan).step_factor
    seconds -= estimate_transfer_seconds(layout, plan.code)
    factor = int(MAXIMUM_BATCH_FACTOR * seconds / estimate_step_seconds(layout, training))
    label_counts = {site_id: member.label_counts for site_id, member in plan.members.items()}
    row_count = training.batch_size * max(training.step_count, 1)
    factor = max(
        factor, math.ceil(find_typical_subject_count(label_counts) / row_count), _MINIMUM_BATCH_FACTOR
    )
    site_counts = Counter(task for counts in label_counts.values() for task in counts)
    return replace(
        plan,
        slow_site_seconds=_SLOW_SITE_FACTOR * plan.target_seconds if step_factor > 1 else 0.0,
        batch_size_limit=min(factor, MAXIMUM_BATCH_FACTOR) * training.batch_size,
        sample_fractions={
            task: max(_FULL_SAMPLE_SITE_COUNT / count, _MINIMUM_SAMPLE_FRACTION)
            for task, count in site_counts.items()
            if count > _FULL_SAMPLE_SITE_COUNT
        },
    )


def select_sample_fractions(plan: RoundPlan, member: Member) -> dict[str, float]:
    """Return the `sample_fractions` of the directive for `member`."""
    fractions = {
        task: max(plan.sample_fractions[task], count / plan.total_label_counts[task] / _FULL_SAMPLE_SHARE)
        for task, count in (member.label_counts | member.uncapped_counts).items()
        if task in plan.sample_fractions
    }
    return {task: fraction for task, fraction in fractions.items() if fraction < 1}
