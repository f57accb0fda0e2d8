"""The sites' registered label counts, lowered to what the sums of training rounds have confirmed."""

import math
from collections.abc import Iterable, Mapping

from mtfed.learning.directive import get_state
from mtfed.learning.weights import MAXIMUM_LABEL_COUNT
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks.statistics import NOISE_RATIO

_MINIMUM_NOISE_VARIANCE = 0.1
"""Noise also damps the steps that follow from a sum, so one without any counts as having this much."""
_TOLERATED_COUNT_RATIO = 1.1
"""A site's data can shrink between a plan and its update."""


def index_subject_counts(plan: RoundPlan) -> dict[str, dict[str, int]]:
    """Return the members' uncapped counts, by task and site. A head's sum has every subject."""
    counts: dict[str, dict[str, int]] = {task: {} for task in plan.settings.tasks}
    for site_id, member in plan.members.items():
        for task, count in (member.label_counts | member.uncapped_counts).items():
            counts[task][site_id] = min(count, MAXIMUM_LABEL_COUNT)
    return counts


def compute_noise_ratio(plan: RoundPlan, task: str, site_ids: Iterable[str]) -> float:
    """Return the standard deviation of the noise of `site_ids` in a sum of `task`, over the sum's bound."""
    counts = {
        "all": plan.reporting_site_counts,
        "training": plan.noise_site_counts,
        "budget": plan.noise_site_counts,
    }
    scopes = (plan.members[site_id].noise_scope for site_id in site_ids)
    variance = math.fsum(1 / counts[scope][task] for scope in scopes if scope != "none")
    return NOISE_RATIO * math.sqrt(max(variance, _MINIMUM_NOISE_VARIANCE))


def limit_counts(counts: Mapping[str, int], limits: Mapping[str, int]) -> dict[str, int]:
    """Return the sites' registered `counts` of a task, under its `LearnerState.count_limits`."""
    return {
        site_id: min(count, limits.get(site_id, MAXIMUM_LABEL_COUNT)) for site_id, count in counts.items()
    }


def compute_count_limits(
    plan: RoundPlan, delivered_counts: Mapping[str, Mapping[str, int]], summed_counts: Mapping[str, float]
) -> dict[str, dict[str, int]]:
    """Return the `count_limits` after a round whose sums have `summed_counts` of `delivered_counts`.

    A site with a privacy budget adds a weight to the sum instead of its count, so it gets no limit.
    """
    limits = dict(get_state(plan).count_limits or {})
    for task, summed_count in summed_counts.items():
        counts = delivered_counts[task]
        kept = {site_id: limit for site_id, limit in limits.get(task, {}).items() if site_id not in counts}
        exact_counts = {
            site_id: count
            for site_id, count in counts.items()
            if plan.members[site_id].noise_scope != "budget"
        }
        limits[task] = kept | _lower_largest_counts(exact_counts, summed_count)
    return {task: limits[task] for task in delivered_counts if limits.get(task)}


def _lower_largest_counts(counts: Mapping[str, int], total: float) -> dict[str, int]:
    """Return the common limit of the largest `counts` under which all add up to `total`, by site."""
    if sum(counts.values()) <= _TOLERATED_COUNT_RATIO * total:
        return {}
    site_ids = sorted(counts, key=lambda site_id: (counts[site_id], site_id))
    for index, site_id in enumerate(site_ids):
        if (limit := total / (len(site_ids) - index)) < counts[site_id]:
            return dict.fromkeys(site_ids[index:], max(round(limit), 1))
        total -= counts[site_id]
    return {}
